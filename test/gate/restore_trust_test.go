package gate

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func (c *testCluster) restartRelays() {
	for _, relay := range c.ListProcesses(pki.RoleRelay) {
		relay.Stop()
		testsupport.RequireNoError(c, relay.Start())
	}
}

func (c *testCluster) stopRelays() {
	for _, relay := range c.ListProcesses(pki.RoleRelay) {
		relay.Stop()
	}
}

func TestAgentThatEnrolledAfterTheBackupConnectsAndRenews(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	backup := c.Directory.Join("backup.zip")
	c.runCommand("backup", "create", backup)
	machine := c.prepareMachine(c.runCommand("certificate", "token", "--service", "api"))
	c.startAgent("host", "api", machine...)
	c.waitForAgentCount(1)
	first := testsupport.RequireValue(pki.ReadSubject(machine[1]))
	testsupport.RequireNoError(t, os.Remove(machine[3]))
	c.restoreBackup(backup)
	c.agents["host"].Kill()
	c.restartRelays()
	c.startAgent("host", "api", machine...)
	c.waitUntil("the agent has renewed its certificate", func() bool { return testsupport.RequireValue(pki.ReadSubject(machine[1])).Serial != first.Serial })
	c.waitForAgentCount(1)
	c.runCommand("certificate", "revoke", "--serial", first.Serial)
	c.waitForAgentCount(0)
}

func TestAgentEnrollsAgainIfTheBackupAndTheRelaysLackItsIssuer(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	backup, server := c.Directory.Join("backup.zip"), c.ListProcesses(pki.RoleServer)[0]
	server.Stop()
	c.runCommand("backup", "create", backup, "--data-dir", server.DataDirectory)
	testsupport.RequireNoError(t, server.Start())
	machine := c.prepareMachine(c.runCommand("certificate", "token", "--service", "api"))
	c.startAgent("host", "api", machine...)
	c.waitForAgentCount(1)
	first := testsupport.RequireValue(pki.ReadSubject(machine[1]))
	for _, process := range append(c.ListProcesses(pki.RoleRelay), c.ListProcesses(pki.RoleWorker)...) {
		process.Stop()
		testsupport.RequireNoError(t, os.RemoveAll(process.DataDirectory))
	}
	c.restoreServer(backup)
	c.restartRelays()
	testsupport.RequireNoError(t, os.WriteFile(machine[3], []byte(c.runCommand("certificate", "token", "--service", "api")), 0o600))
	c.waitUntil("the agent has another certificate", func() bool { return testsupport.RequireValue(pki.ReadSubject(machine[1])).Serial != first.Serial })
	c.waitForAgentCount(1)
}

func TestRevocationsAfterTheBackupOutlastItsRestore(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	backup := c.Directory.Join("backup.zip")
	revoked, kept := c.newMember("ann", "--role", "viewer"), c.newMember("bob", "--role", "viewer")
	token := c.runCommand("certificate", "token", "--service", "api")
	c.runCommand("backup", "create", backup)
	c.runCommand("token", "revoke", "ann")
	c.runCommand("certificate", "revoke", "--host", "leaked")
	c.waitUntil("a relay has stored both revocations", func() bool { return len(c.readArchive().Certificates) > 0 })
	server := c.ListProcesses(pki.RoleServer)[0]
	server.Kill()
	c.restartRelays()
	testsupport.RequireNoError(t, os.RemoveAll(server.DataDirectory))
	c.runCommand("backup", "restore", backup, "--data-dir", server.DataDirectory)
	testsupport.RequireNoError(t, server.Start())
	c.waitUntil("the history has the revocation", func() bool {
		return strings.Contains(clustertest.RunCommand(c, c.Cluster, "history").Stdout, "certificate_revoked")
	})
	revoked.expectExit(4, "status")
	kept.expectExit(0, "history")
	c.assertAgentExit(4, "needs a new token", "leaked", "api", c.prepareMachine(token)...)
}

func TestTokenThatWasRevokedAfterTheBackupIsRefusedBeforeARelayConnects(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	backup, revoked := c.Directory.Join("backup.zip"), c.Client
	c.waitForArchive()
	c.runCommand("backup", "create", backup)
	successor := c.Client.WithToken(strings.TrimSpace(c.runCommand("token", "create", "--name", "successor", "--role", "operator")))
	c.runCommand("token", "revoke", "bootstrap")
	c.waitUntil("a relay has stored the revocation", func() bool { return len(c.readArchive().TokenIDs) > 0 })
	c.stopRelays()
	c.ListProcesses(pki.RoleWorker)[0].Stop()
	c.restoreServer(backup)
	address := c.ListProcesses(pki.RoleServer)[0].Address
	readHistory := func(caller *client.Client) error {
		_, err := client.CallServer[any](t.Context(), caller, address, http.MethodGet, "/v1/history", nil)
		return err
	}
	c.waitUntil("the server names what it waits for", func() bool {
		err := readHistory(revoked)
		if err == nil {
			t.Fatal("the revoked token reads the history")
		}
		return strings.Contains(err.Error(), "start a relay")
	})
	c.restartRelays()
	c.waitUntil("the successor of the backup's last operator token works", func() bool { return readHistory(successor) == nil })
	testsupport.AssertEqual(t, "the revoked token is refused", api.HasCode(readHistory(revoked), api.CodeUnauthenticated), true)
}

func TestOperatorTokenOfAWorkersOutdatedArchiveWaitsForARelay(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	backup, worker := c.Directory.Join("backup.zip"), c.ListProcesses(pki.RoleWorker)[0]
	c.waitForArchive()
	c.runCommand("backup", "create", backup)
	second := c.Client.WithToken(strings.TrimSpace(c.runCommand("token", "create", "--name", "second", "--role", "operator")))
	c.runCommand("token", "revoke", "bootstrap")
	c.waitUntil("the worker has stored the first rotation", func() bool { return len(c.readArchiveOf(pki.RoleWorker).TokenIDs) == 1 })
	worker.Stop()
	third := c.Client.WithToken(testsupport.RequireValue(second.CreateToken(t.Context(), "third", api.RoleOperator)).Token)
	testsupport.RequireValue(third.RevokeTokens(t.Context(), "second"))
	c.waitUntil("a relay has stored the second rotation", func() bool { return len(c.readArchive().TokenIDs) == 2 })
	c.stopRelays()
	c.restoreServer(backup)
	testsupport.RequireNoError(t, worker.Start())
	readHistory := func(caller *client.Client) error {
		_, err := client.CallServer[any](t.Context(), caller, c.ListProcesses(pki.RoleServer)[0].Address, http.MethodGet, "/v1/history", nil)
		return err
	}
	c.waitUntil("the server knows the worker's token, and waits for a relay", func() bool {
		err := readHistory(second)
		if err == nil {
			t.Fatal("the revoked token reads the history")
		}
		return strings.Contains(err.Error(), "start a relay")
	})
	c.restartRelays()
	c.waitUntil("the last token works", func() bool { return readHistory(third) == nil })
	testsupport.AssertEqual(t, "the revoked token is refused", api.HasCode(readHistory(second), api.CodeUnauthenticated), true)
}

func TestRevocationOutlastsTheRestoreOfABackupThatLacksItsToken(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	older, newer := c.Directory.Join("older.zip"), c.Directory.Join("newer.zip")
	c.waitForArchive()
	c.newMember("ann", "--role", "viewer")
	c.runCommand("backup", "create", older)
	leaked := c.newMember("bob", "--role", "operator")
	c.runCommand("backup", "create", newer)
	c.runCommand("token", "revoke", "ann")
	c.runCommand("token", "revoke", "bob")
	c.waitUntil("a relay has stored both revocations", func() bool { return len(c.readArchive().TokenIDs) == 2 })
	c.restoreBackup(older)
	c.runCommand("certificate", "revoke", "--host", "marker")
	c.waitUntil("a relay has stored the archive of the restored ledger", func() bool { return len(c.readArchive().Certificates) > 0 })
	c.restoreBackup(newer)
	c.runCommand("history")
	leaked.expectExit(4, "history")
}

func TestNewOperatorTokenOfARestoreNeedsNoRelay(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	backup, secret := c.Directory.Join("backup.zip"), ledger.NewTokenSecret()
	c.waitForArchive()
	c.runCommand("backup", "create", backup)
	c.stopRelays()
	c.restoreServer(backup, "--operator-token-file", c.writeFile("token", secret))
	operator := c.Client.WithToken(secret)
	c.waitUntil("the backup's token works after a resume", func() bool {
		status := testsupport.RequireValue(operator.GetStatus(t.Context()))
		var request api.ResumeRequest
		for _, halt := range status.Halts {
			request.Halts = append(request.Halts, halt.ID)
		}
		if len(request.Halts) > 0 {
			testsupport.RequireValue(client.Call[api.HaltList](t.Context(), operator, http.MethodPost, "/v1/rollouts/resume", request))
		}
		_, err := client.CallServer[any](t.Context(), c.Client, c.ListProcesses(pki.RoleServer)[0].Address, http.MethodGet, "/v1/history", nil)
		return err == nil
	})
}

func TestAgentOfAnIssuerThatWasRotatedAfterTheBackupNeedsNoToken(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	backup := c.Directory.Join("backup.zip")
	c.runCommand("backup", "create", backup)
	c.runCommand("certificate", "revoke", "--name", pki.IssuerName)
	machine := c.prepareMachine(c.runCommand("certificate", "token", "--service", "api"))
	c.startAgent("host", "api", machine...)
	c.waitForAgentCount(1)
	c.waitUntil("a relay has stored both issuers", func() bool { return len(c.readArchive().Issuers) == 2 })
	first := testsupport.RequireValue(pki.ReadSubject(machine[1]))
	c.stopRelays()
	c.restoreServer(backup)
	c.restartRelays()
	c.waitForAgentCount(1)
	c.agents["host"].Kill()
	c.startAgent("host", "api", machine...)
	c.waitUntil("the agent has renewed its certificate", func() bool { return testsupport.RequireValue(pki.ReadSubject(machine[1])).Serial != first.Serial })
}

func TestAgentThatRestartsRightAfterItsRevocationEnrollsAgain(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	machine := c.prepareMachine(c.runCommand("certificate", "token", "--service", "api"))
	c.startAgent("host", "api", machine...)
	c.waitForAgentCount(1)
	c.agents["host"].Kill()
	c.runCommand("certificate", "revoke", "--host", "host")
	testsupport.RequireNoError(t, os.WriteFile(machine[3], []byte(c.runCommand("certificate", "token", "--service", "api")), 0o600))
	c.waitForAgentCount(0)
	first := testsupport.RequireValue(pki.ReadSubject(machine[1]))
	c.startAgent("host", "api", machine...)
	c.waitUntil("the agent has another certificate", func() bool { return testsupport.RequireValue(pki.ReadSubject(machine[1])).Serial != first.Serial })
	c.waitForAgentCount(1)
}

// waitForArchive returns once the ledger knows that a relay keeps an archive.
func (c *testCluster) waitForArchive() {
	c.runCommand("certificate", "token", "--service", "api")
	c.waitUntil("a relay has stored the issuer", func() bool { return len(c.readArchive().Issuers) > 0 })
}

func (c *testCluster) readArchive() ledger.CredentialArchive { return c.readArchiveOf(pki.RoleRelay) }

// readArchiveOf returns that of the first process with role, or the zero value.
func (c *testCluster) readArchiveOf(role pki.Role) (archive ledger.CredentialArchive) {
	content, _ := os.ReadFile(filepath.Join(c.ListProcesses(role)[0].DataDirectory, "signed-revocations.json"))
	var signed struct{ Payload []byte }
	if json.Unmarshal(content, &signed) == nil {
		testsupport.RequireNoError(c, json.Unmarshal(signed.Payload, &archive))
	}
	return archive
}
