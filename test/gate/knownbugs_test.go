package gate

import (
	"os"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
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

func TestNewHostGetsNoConfigThatFailsALaterPolicy(t *testing.T) {
	const edit, joining = "set: {cpu_cost: 2}", "api-0009"
	c := startCluster(t, localcluster.Options{}, "api")
	surgePolicy := c.writeFile("surge.yaml", "{min_bake: 0s, scenarios: [{name: surge, faults: [{kind: traffic_surge, factor: 2, at: 3h, duration: 30m}]}]}")
	c.runCommand("policy", "apply", surgePolicy)
	testsupport.AssertEqual(t, "status under the later policy", c.rehearseChange("services: [api]", edit).Status, api.StatusFail)
	c.applyPolicy("")
	id := c.completeChange(edit)
	c.runCommand("policy", "apply", surgePolicy)
	c.startAgent(joining, "api")
	c.waitUntil("the gate decides on the new host", func() bool {
		return c.readValue(joining, "cpu_cost") != "" || strings.Contains(c.getRollout(id).WaitingFor, "the change fails")
	})
	knownbug.Expect(t, "new-host-skips-later-policy", c.readValue(joining, "cpu_cost") == "2", "a new host gets a value that fails the current policy")
}
