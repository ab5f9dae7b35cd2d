package gate

import (
	"os"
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
