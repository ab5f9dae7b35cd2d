package gate

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
)

func startTeamsCluster(t *testing.T) (c *testCluster, ann, bob, fred member) {
	c = startCluster(t, localcluster.Options{}, "api", "web")
	c.applyPolicy(teamsPolicy)
	return c, c.newMember("ann", "--team", "backend"), c.newMember("bob", "--team", "backend"), c.newMember("fred", "--team", "frontend")
}

func (c *testCluster) editHostManually(host, mode string) {
	c.writeHostConfig(host, `{"threads": 16, "local": true, "mode": "`+mode+`"}`)
	c.waitUntil("the edit is drift", func() bool { return strings.Contains(c.runCommand("config", "show", "web"), mode) })
}

func TestAnApprovalCoversNoLaterDrift(t *testing.T) {
	c, ann, bob, fred := startTeamsCluster(t)
	c.waitForStatus(fred.readID("rollout", "start", fred.rehearseFile("services: [web], set: {mode: first}, "+fastPlan)), api.RolloutComplete)
	id := ann.rehearseFile("services: [api, web], set: {mode: new}, " + fastPlan)
	for _, mode := range []string{"manual-fix", "second-fix"} {
		fred.expectExit(0, "approve", id, "--reason", "as shown")
		ann.expectExit(0, "rollout", "start", id, "--dry-run")
		c.editHostManually("web-0000", mode)
		bob.expectExit(0, "approve", id, "--reason", "another team's drift")
		assertContains(t, ann.expectExit(1, "rollout", "start", id), "has drift", "frontend")
	}
}

func TestAQueuedStartNeedsItsOwnersAndItsRecordingAtItsTurn(t *testing.T) {
	c, ann, _, fred := startTeamsCluster(t)
	shared, own := ann.rehearseFile("services: [api, web], set: {mode: new}, "+fastPlan), fred.rehearseFile("services: [web], set: {mode: last}, "+fastPlan)
	fred.expectExit(0, "approve", shared, "--reason", "from no value")
	// Without a relay, the holder of the locks cannot complete.
	relay := c.ListProcesses(pki.RoleRelay)[0]
	relay.Stop()
	c.waitForAgentCount(0)
	holder := fred.readID("rollout", "start", fred.rehearseFile("services: [web], set: {mode: fix}, "+fastPlan))
	sharedRollout, ownRollout := ann.readID("rollout", "start", shared, "--queue"), fred.readID("rollout", "start", own, "--queue")
	c.storeRecording(fleetConfig)
	c.runCommand("snapshot", "prune", "--older-than", "0s")
	testsupport.RequireNoError(t, relay.Start())
	c.waitForStatus(holder, api.RolloutComplete)
	assertContains(t, c.waitForStatus(sharedRollout, api.RolloutAborted).Reason, "until its other owners")
	c.waitForStatus(ownRollout, api.RolloutComplete)
}

func TestNoRehearsalLetsAProposerApproveTheChange(t *testing.T) {
	c, ann, bob, fred := startTeamsCluster(t)
	const change = "services: [api], set: {mode: new}, accept: [{service: api, check: cost, up_to: 2}], " + fastPlan
	id := ann.rehearseFile(change)
	bob.expectExit(0, "approve", id, "--reason", "one start")
	c.storeRecording(fleetConfig)
	bob.expectExit(0, "rollout", "start", id, "--dry-run")
	ann.assertWaiting()
	c.revertRollout(c.waitForStatus(bob.readID("rollout", "start", id), api.RolloutComplete).ID)
	fred.rehearseFile(change)
	for _, rehearsal := range testsupport.RequireValue(c.Client.ListRehearsals(t.Context(), "", 0)).Rehearsals {
		if rehearsal.Submitter != "the gate" && !rehearsal.Partial {
			ann.expectExit(4, "approve", rehearsal.ID, "--reason", "my own")
		}
	}
	ann.expectExit(1, "rollout", "start", id)
	bob.expectExit(0, "approve", id, "--reason", "starting it has not made it mine")
}
