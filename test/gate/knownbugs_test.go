package gate

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestWorkerReturnsTheRevocationsOfAClusterWithoutRelays(t *testing.T) {
	t.Parallel()
	c := &testCluster{T: t, Cluster: clustertest.Start(t, localcluster.Options{ServerCount: 1, WorkerCount: 1})}
	backup, revoked, worker := c.Directory.Join("backup.zip"), c.newMember("ann", "--role", "viewer"), c.ListProcesses(pki.RoleWorker)[0]
	c.runCommand("backup", "create", backup)
	c.runCommand("token", "revoke", "ann")
	c.waitUntil("the worker has stored the revocation", func() bool { return len(c.readArchiveOf(pki.RoleWorker).TokenIDs) > 0 })
	worker.Stop()
	c.restoreServer(backup)
	c.runCommand("history")
	isAccepted := func() bool { return revoked.newCommand("history").Run() == nil }
	wasAccepted := isAccepted()
	testsupport.RequireNoError(t, worker.Start())
	c.waitUntil("the token is revoked again", func() bool { return !isAccepted() })
	revoked.expectExit(4, "history")
	knownbug.Expect(t, "restore-without-relays-accepts-revoked-token", wasAccepted, "the revoked token works until a worker connects")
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
