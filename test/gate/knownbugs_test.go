package gate

import (
	"os"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestTokenThatWasRevokedAfterTheBackupIsRefusedBeforeARelayConnects(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	backup, revoked := c.Directory.Join("backup.zip"), c.newMember("ann", "--role", "viewer")
	c.runCommand("backup", "create", backup)
	c.runCommand("token", "revoke", "ann")
	revoked.expectExit(4, "history")
	for _, relay := range c.ListProcesses(pki.RoleRelay) {
		relay.Stop()
	}
	server := c.ListProcesses(pki.RoleServer)[0]
	server.Kill()
	testsupport.RequireNoError(t, os.RemoveAll(server.DataDirectory))
	c.runCommand("backup", "restore", backup, "--data-dir", server.DataDirectory)
	testsupport.RequireNoError(t, server.Start())
	c.runCommand("history")
	knownbug.Expect(t, "revoked-token-works-after-restore", revoked.newCommand("history").Run() == nil, "the revoked token reads the history")
}

func TestExportHasTheValueOfAZone(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.completeChange("zones: [east-1], set: {threads: 137}")
	testsupport.AssertEqual(t, "the committed config has the value", strings.Contains(c.runCommand("config", "show"), "137"), true)
	knownbug.Expect(t, "export-omits-zone-values", !strings.Contains(c.runCommand("config", "export"), "137"), "a local rehearsal of the export lacks the zone's value")
}
