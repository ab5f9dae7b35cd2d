package gate

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/trustlink"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func (c *testCluster) restartRelays() {
	for _, relay := range c.ListProcesses(pki.RoleRelay) {
		relay.Stop()
		testsupport.RequireNoError(c, relay.Start())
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
	time.Sleep(time.Until(first.IssuedAt.Add(trustlink.EnrollmentTimeout)))
	c.startAgent("host", "api", machine...)
	c.waitUntil("the agent has renewed its certificate", func() bool { return testsupport.RequireValue(pki.ReadSubject(machine[1])).Serial != first.Serial })
	c.waitForAgentCount(1)
	c.runCommand("certificate", "revoke", "--serial", first.Serial)
	c.waitForAgentCount(0)
}

func TestAgentEnrollsAgainIfTheBackupLacksItsIssuer(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	backup, server := c.Directory.Join("backup.zip"), c.ListProcesses(pki.RoleServer)[0]
	server.Stop()
	c.runCommand("backup", "create", backup, "--data-dir", server.DataDirectory)
	testsupport.RequireNoError(t, server.Start())
	machine := c.prepareMachine(c.runCommand("certificate", "token", "--service", "api"))
	c.startAgent("host", "api", machine...)
	c.waitForAgentCount(1)
	first := testsupport.RequireValue(pki.ReadSubject(machine[1]))
	c.restoreBackup(backup)
	testsupport.RequireNoError(t, os.WriteFile(machine[3], []byte(c.runCommand("certificate", "token", "--service", "api")), 0o600))
	c.restartRelays()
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
	c.waitUntil("a relay has stored both revocations", func() bool { return c.hasStoredRevocation("leaked") })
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

func (c *testCluster) hasStoredRevocation(host string) bool {
	content, _ := os.ReadFile(filepath.Join(c.ListProcesses(pki.RoleRelay)[0].DataDirectory, "signed-revocations.json"))
	var signed struct{ Payload []byte }
	return json.Unmarshal(content, &signed) == nil && strings.Contains(string(signed.Payload), host)
}
