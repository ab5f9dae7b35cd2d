package gate

import (
	"os"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
)

// restartServers calls changeDisk for each server while all are down.
func (c *testCluster) restartServers(changeDisk func(dataDirectory string) error) {
	servers := c.ListProcesses(pki.RoleServer)
	for _, server := range servers {
		server.Kill()
	}
	for _, server := range servers {
		testsupport.RequireNoError(c, changeDisk(server.DataDirectory))
	}
	for _, server := range servers {
		testsupport.RequireNoError(c, server.Start())
	}
}

func copyDisk(directory string) error { return os.CopyFS(directory+".copy", os.DirFS(directory)) }

func restoreDisk(directory string) error {
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	return os.Rename(directory+".copy", directory)
}

func TestOldDisksOfAllServersRaiseAnAlarmAndAHalt(t *testing.T) {
	for _, witnessRole := range []pki.Role{pki.RoleAgent, pki.RoleWorker} {
		t.Run(string(witnessRole), func(t *testing.T) {
			c := startCluster(t, localcluster.Options{ServerCount: 3}, "api")
			c.restartServers(copyDisk)
			c.completeChange("set: {mode: fast}")
			testsupport.AssertEqual(t, "alarms after an ordinary restart", len(c.getStatus().Alarms), 0)
			witnesses := append(c.ListProcesses(pki.RoleAgent), c.ListProcesses(pki.RoleWorker)...)
			for _, witness := range witnesses {
				witness.Stop()
			}

			// The ledger passes the lost index, in the lost term, before any witness returns.
			c.restartServers(restoreDisk)
			for range 150 {
				c.runCommand("token", "create", "--name", "viewer", "--role", "viewer")
			}
			for _, witness := range c.ListProcesses(witnessRole) {
				testsupport.RequireNoError(t, witness.Start())
			}
			c.waitUntil("there is an alarm", func() bool { return len(c.getStatus().Alarms) > 0 })
			status := c.getStatus()
			if len(status.Halts) != 1 || !status.Halts[0].All || !strings.Contains(c.runCommand("status"), "old disks") {
				t.Fatalf("halts %+v and alarms %+v; expected one fleet-wide halt, and an alarm that names old disks", status.Halts, status.Alarms)
			}
			if witnessRole == pki.RoleAgent {
				c.waitUntil("the lost values are drift", func() bool { return strings.Contains(c.runCommand("status"), "DRIFT") })
			} else {
				fix := c.rehearseChange("services: [api], set: {mode: safe}", fastPlan).ID
				c.assertRefusal(status.Halts[0].ID, "rollout", "start", fix, "--incident", "4711")
			}

			c.runCommand("rollout", "resume", "--all")
			c.restartServers(func(string) error { return nil })
			c.waitUntil("the witnesses have returned", func() bool { status = c.getStatus(); return status.AgentCount+len(status.Workers) > 0 })
			testsupport.AssertEqual(t, "alarms and halts after the resume", len(status.Alarms)+len(status.Halts), 0)
		})
	}
}

func TestRestoredBackupRaisesNoAlarm(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	backup := c.Directory.Join("backup.zip")
	c.runCommand("backup", "create", backup)
	c.completeChange("set: {mode: fast}")
	c.restoreBackup(backup)
	c.waitUntil("the lost values are drift", func() bool { return strings.Contains(c.runCommand("status"), "DRIFT") })
	testsupport.AssertEqual(t, "alarms", len(c.getStatus().Alarms), 0)
}
