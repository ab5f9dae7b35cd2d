package gate

import (
	"cmp"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/pushlink"
	"github.com/kobaltline/twin/internal/rpc/trustlink"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// prepareMachine returns the flags of an agent whose image has only the authority's certificate, and a token.
func (c *testCluster) prepareMachine(token string) []string {
	directory := c.TempDir()
	authority := testsupport.RequireValue(os.ReadFile(filepath.Join(c.Directory.AuthorityPath(), pki.CAFile)))
	testsupport.RequireNoError(c, os.WriteFile(filepath.Join(directory, pki.CAFile), authority, 0o600))
	testsupport.RequireNoError(c, os.WriteFile(filepath.Join(directory, "token"), []byte(token), 0o600))
	return []string{"--credentials", directory, "--enroll-token-file", filepath.Join(directory, "token")}
}

func (c *testCluster) assertAgentExit(expectedExitCode int, expectedMessage, host, service string, flags ...string) {
	c.Helper()
	output := clustertest.RunCommand(c, nil, append([]string{
		"agent", "--data-dir", c.TempDir(), "--relays", c.ListProcesses(pki.RoleRelay)[0].Address, "--host", host, "--service", service,
	}, flags...)...)
	if output.ExitCode != expectedExitCode || !strings.Contains(output.Stderr, expectedMessage) {
		c.Errorf("the agent of %s gives %+v; expected exit code %d and %q", host, output, expectedExitCode, expectedMessage)
	}
}

func (c *testCluster) waitForAgentCount(expected int) {
	c.Helper()
	c.waitUntil("the count of agents is the expected one", func() bool { return c.getStatus().AgentCount == expected })
}

func TestANewHostEnrollsRenewsAndIsRevoked(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.applyPolicy(teamsPolicy)
	c.newMember("bob", "--team", "frontend").expectExit(4, "certificate", "token", "--service", "api")
	token := c.newMember("ann", "--team", "backend").expectExit(0, "certificate", "token", "--service", "api")
	member{c, []string{"TWIN_TOKEN=" + token}}.expectExit(4, "status")
	c.waitForStatus(c.startRollout(c.rehearseChange("services: [api], set: {db_password: hunter2}", fastPlan).ID), api.RolloutComplete)
	machine := c.prepareMachine(token)
	c.startAgent("api-new", "api", machine...)
	c.waitForValue("db_password", `"hunter2"`, "api-new")
	if output := c.runCommand("status"); strings.Contains(output, "expires") {
		t.Errorf("the status warns of a certificate that is renewed in time:\n%s", output)
	}

	c.assertAgentExit(4, "is enrolled with another key", "api-new", "api", c.prepareMachine(token)...)
	c.assertAgentExit(4, "is connected", "api-0000", "api", c.prepareMachine(token)...)
	c.assertAgentExit(4, `in service "web"`, "web-0000", "api", c.prepareMachine(token)...)
	c.assertAgentExit(4, "only if the latest recording lists it", "api-new/other", "api", c.prepareMachine(token)...)
	c.assertAgentExit(4, `the token is for service "api"`, "web-new", "web", c.prepareMachine(token)...)
	c.assertAgentExit(4, "needs a valid token", "api-other", "api", c.prepareMachine(strings.TrimSpace(token)+"A")...)
	c.assertAgentExit(2, "--controller needs", "api-new", "api", machine[0], machine[1], "--controller")
	c.assertAgentExit(2, "does not cover host", "api-new/other", "api", machine[:2]...)

	first := testsupport.RequireValue(pki.ReadSubject(machine[1]))
	c.agents["api-new"].Kill()
	c.waitForAgentCount(hostsPerService)
	testsupport.RequireNoError(t, os.Remove(machine[3]))
	time.Sleep(time.Until(first.IssuedAt.Add(trustlink.EnrollmentTimeout)))
	c.startAgent("api-new", "api", machine...)
	c.waitUntil("the agent has renewed its certificate without a token", func() bool {
		return testsupport.RequireValue(pki.ReadSubject(machine[1])).Serial != first.Serial
	})
	c.waitForAgentCount(hostsPerService + 1)

	c.runCommand("certificate", "revoke", machine[1])
	c.waitForAgentCount(hostsPerService)
	c.assertAgentExit(4, "needs a new token", "api-new", "api", c.prepareMachine(token)...)
	c.agents["api-new"].Kill()
	c.startAgent("api-new", "api", c.prepareMachine(c.runCommand("certificate", "token", "--service", "api"))...)
	c.waitForAgentCount(hostsPerService + 1)
	assertContains(t, c.runCommand("history"), "for the service api", "certificate_revoked")
}

// copyCredentials returns the flags of a machine that has a copy of the credentials in directory, and no token.
func (c *testCluster) copyCredentials(directory string) []string {
	copied := c.TempDir()
	testsupport.RequireNoError(c, os.CopyFS(copied, os.DirFS(directory)))
	return []string{"--credentials", copied}
}

func TestARevocationEndsTheKeyThroughRenewalsAndEnrollments(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	machine := c.prepareMachine(c.runCommand("certificate", "token", "--service", "api"))
	c.startAgent("host", "api", machine...)
	c.waitForAgentCount(1)
	first, copied := testsupport.RequireValue(pki.ReadSubject(machine[1])), c.copyCredentials(machine[1])
	renewKey := func(directory, service string) *api.Error {
		key, config := testsupport.RequireValue(pki.Enrollee(directory).ReadCertifiedKey()), pushlink.AgentConfig
		config.HelloNames = []string{trustlink.EnrollmentHelloName}
		token, _ := os.ReadFile(filepath.Join(directory, "current-token"))
		return trustlink.ExchangeEnrollment(t.Context(), []string{c.ListProcesses(pki.RoleRelay)[0].Address}, func(ctx context.Context, address string) (*link.Conn, error) {
			return link.Dial(ctx, address, testsupport.RequireValue(pki.Enrollee(directory).NewDialerConfig()), config)
		}, trustlink.EnrollmentRequest{SigningRequest: testsupport.RequireValue(key.NewSigningRequest("host")), Service: service, Token: string(token)}).Error
	}
	assertRenewal := func(description, directory, service string, expected api.ErrorCode) {
		t.Helper()
		testsupport.AssertEqual(t, description, cmp.Or(renewKey(directory, service), &api.Error{}).Code, expected)
	}
	assertRenewal("a renewal", machine[1], "api", "")
	c.runCommand("certificate", "revoke", "--serial", first.Serial)
	c.waitForAgentCount(0)
	assertRenewal("a renewal after the revocation of an earlier serial number", copied[1], "api", api.CodeUnauthenticated)

	// The host moves to another service, with its credentials directory.
	token := []byte(strings.TrimSpace(c.runCommand("certificate", "token", "--service", "web")))
	withToken := c.copyCredentials(machine[1])[1]
	testsupport.RequireNoError(t, errors.Join(os.WriteFile(machine[3], token, 0o600), os.WriteFile(filepath.Join(withToken, "current-token"), token, 0o600)))
	assertRenewal("an enrollment of the revoked key", withToken, "web", trustlink.CodeRevokedKey)
	c.agents["host"].Kill()
	c.startAgent("host", "web", machine...)
	c.waitForAgentCount(1)
	assertRenewal("a renewal of the revoked key after a new enrollment", copied[1], "web", api.CodeUnauthenticated)
	assertRenewal("a renewal of the new key", machine[1], "web", "")
}

func TestRevocationsOutlastARestartAndTheirSigner(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	c.runCommand("certificate", "revoke", "--name", "old-relay")
	relay, signedLists := c.ListProcesses(pki.RoleRelay)[0], make(chan []byte, 100)
	identity := testsupport.RequireValue(pki.Load(c.Directory.CredentialsPath(pki.RoleRelay)))
	go trustlink.FollowServers(t.Context(), identity, c.Client.ListServers(), slog.New(slog.DiscardHandler), func(update trustlink.Update) { signedLists <- update.ForAgents })
	c.runCommand("certificate", "issue", "--authority", c.Directory.AuthorityPath(), "--role", "server", "--addresses", "127.0.0.1", "--out", c.Directory.CredentialsPath(pki.RoleServer))
	signer := testsupport.RequireValue(pki.ReadSubject(c.Directory.CredentialsPath(pki.RoleServer)))
	c.waitUntil("the renewed certificate has signed the agents' list", func() bool {
		var signed struct{ Certificate []byte }
		if len(signedLists) == 0 || json.Unmarshal(<-signedLists, &signed) != nil {
			return false
		}
		return testsupport.RequireValue(x509.ParseCertificate(signed.Certificate)).SerialNumber.Text(16) == signer.Serial
	})

	agent := testsupport.RequireValue(pki.Load(c.Directory.CredentialsPath(pki.RoleAgent)))
	isRefused := func() bool {
		socket, err := net.Dial("tcp", relay.Address)
		if err != nil {
			return false
		}
		conn := pki.NewClientConn(socket, agent.ClientTLS(pki.RoleRelay))
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(time.Second))
		_, err = conn.Read(make([]byte, 1))
		return err != nil && strings.Contains(err.Error(), "bad certificate")
	}
	c.runCommand("certificate", "revoke", c.Directory.CredentialsPath(pki.RoleAgent))
	c.waitUntil("the relay refuses the revoked agent", isRefused)
	c.ListProcesses(pki.RoleServer)[0].Kill()
	relay.Stop()
	testsupport.RequireNoError(t, relay.Start())
	c.waitUntil("the restarted relay refuses the revoked agent without a server", isRefused)
}

func TestARecordedNameWithASlashEnrollsInItsService(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	const host = "machine/api"
	testsupport.RequireValue(c.Client.UploadSnapshot(c.Context(), snapshottest.New(c, snapshottest.Fleet{
		End: c.recordingEnd.Add(time.Minute),
		Services: []snapshottest.Service{
			{Name: "api", HostCount: 1, CPU: 0.1, EditSlot: func(_ int, slot *snapshot.Slot) { slot.Name = host }}, {Name: "web", HostCount: 1, CPU: 0.1},
		},
	})))
	c.assertAgentExit(4, `in service "api"`, host, "web", c.prepareMachine(c.runCommand("certificate", "token", "--service", "web"))...)
	c.startAgent(host, "api", c.prepareMachine(c.runCommand("certificate", "token", "--service", "api"))...)
	c.waitForAgentCount(1)
}

func TestARevokedWorkerOrRelayLosesItsConnectionsUntilItsRenewal(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	clustertest.RunJSON[api.ErrorDocument](t, c.Cluster, api.CodeConflict.ExitCode(), "certificate", "revoke", c.Directory.CredentialsPath(pki.RoleServer))
	for role, isConnected := range map[pki.Role]func(api.Status) bool{
		pki.RoleWorker: func(status api.Status) bool { return len(status.Workers) > 0 },
		pki.RoleRelay:  func(status api.Status) bool { return status.AgentCount > 0 },
	} {
		c.waitUntil("the process is connected", func() bool { return isConnected(c.getStatus()) })
		assertContains(t, c.runCommand("certificate", "revoke", "--name", string(role)), "cannot know whether any certificate has that name")
		c.waitUntil("the revoked process is disconnected", func() bool { return !isConnected(c.getStatus()) })
		time.Sleep(2 * time.Second)
		testsupport.AssertEqual(t, "connection of the revoked "+string(role), isConnected(c.getStatus()), false)
		c.runCommand("certificate", "issue", "--authority", c.Directory.AuthorityPath(), "--role", string(role), "--out", c.Directory.CredentialsPath(role))
		c.waitUntil("the renewed process is connected", func() bool { return isConnected(c.getStatus()) })
	}
}
