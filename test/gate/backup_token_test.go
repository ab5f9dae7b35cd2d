package gate

import (
	"os"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func TestRestoreOfABackupFromBeforeARotationAdmitsTheOperator(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	backup := c.Directory.Join("backup.zip")
	viewerSecret := c.runCommand("token", "create", "--name", "viewer", "--role", "viewer")
	c.runCommand("backup", "create", backup)
	config := testsupport.RequireValue(client.LoadConfig(c.ClientConfigPath))
	config.Token = strings.TrimSpace(c.runCommand("token", "create", "--name", "operator", "--role", "operator"))
	testsupport.RequireNoError(t, config.Save(c.ClientConfigPath))
	c.runCommand("token", "revoke", "bootstrap")

	server := c.ListProcesses(pki.RoleServer)[0]
	server.Kill()
	testsupport.RequireNoError(t, os.RemoveAll(server.DataDirectory))
	restoreWithToken := func(secret string) int {
		return clustertest.RunCommand(t, c.Cluster, "backup", "restore", backup, "--data-dir", server.DataDirectory, "--operator-token-file", c.writeFile("token", secret)).ExitCode
	}
	testsupport.AssertEqual(t, "exit codes", []int{restoreWithToken(""), restoreWithToken(viewerSecret), restoreWithToken(config.Token + "\n")}, []int{2, 2, 0})
	testsupport.RequireNoError(t, server.Start())
	c.waitUntil("the rotated token is an operator's", func() bool { return clustertest.RunCommand(t, c.Cluster, "token", "revoke", "bootstrap").ExitCode == 0 })
}
