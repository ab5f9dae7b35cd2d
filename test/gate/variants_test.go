package gate

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// pushToAllHosts returns a rollout of api that stays in its only stage.
func (c *testCluster) pushToAllHosts(edit string) string {
	id := c.pushChange(edit, "rollout: [{budget: 100%, bake: 1h}]")
	c.waitUntil("all hosts are updated", func() bool { return c.getRollout(id).UpdatedHostCount == hostsPerService })
	return id
}

// restartWithBlockableReloads restarts the agents of service. Their reloads then wait while the file `reloads-block` exists.
func (c *testCluster) restartWithBlockableReloads(service string) {
	for _, host := range listHosts(service) {
		if agent := c.agents[host]; agent != nil {
			agent.Kill()
		}
		c.startAgent(host, service, "--command-timeout", "1h", "--reload-command", "while [ -e "+c.Directory.Join("reloads-block")+" ]; do sleep 0.1; done")
	}
	c.waitForAgents()
}

func (c *testCluster) blockReloads() (unblock func()) {
	marker := c.writeFile("reloads-block", "")
	return func() { testsupport.RequireNoError(c, os.Remove(marker)) }
}

// pushCallFactor starts a rollout of web with one stage.
func (c *testCluster) pushCallFactor(factor string, flags ...string) string {
	rehearsal := c.rehearseChange("services: [web], set: {call_factor: "+factor+"}, accept: [{service: api, check: cost, up_to: 1000}]", "rollout: [{budget: 100%, bake: 0s}]")
	c.runCommand("approve", rehearsal.ID, "--reason", "the calls need more hosts")
	return c.startRollout(rehearsal.ID, flags...)
}

// haltBeforeCompletion returns a rollout that has tripled the calls on all hosts of web.
func (c *testCluster) haltBeforeCompletion() string {
	c.restartWithBlockableReloads("web")
	unblock, id := c.blockReloads(), c.pushCallFactor("3")
	c.waitForValue("call_factor", "3", listHosts("web")...)
	c.runCommand("halt", id)
	unblock()
	return id
}

func (c *testCluster) assertCompletionFails(id string) {
	c.Helper()
	c.runCommand("rollout", "resume", id)
	c.waitUntil("the gate decides on the completion", func() bool {
		r := c.getRollout(id)
		return r.Status == api.RolloutComplete || strings.Contains(r.WaitingFor, "the change fails")
	})
	testsupport.AssertEqual(c, "the rollout is complete", c.getRollout(id).Status == api.RolloutComplete, false)
}

// startClusterWithSaving returns a cluster whose service api bears tripled calls only with the completed rollout saving.
func startClusterWithSaving(t *testing.T) (c *testCluster, saving string) {
	c = startClusterWithCaller(t, snapshottest.Service{CPU: 0.55}, "")
	return c, c.waitForStatus(c.pushChange("set: {cpu_cost: 0.2}", "rollout: [{budget: 1, bake: 0s}]"), api.RolloutComplete).ID
}

func (c *testCluster) completeCutOfCalls() string {
	c.waitForStatus(c.pushCallFactor("3"), api.RolloutComplete)
	cut := c.waitForStatus(c.pushCallFactor("1"), api.RolloutComplete).ID
	// The revert of the cut is rehearsed because of this rollout.
	c.waitForStatus(c.startRollout(c.rehearseChange("services: [web], set: {mode: 1}", fastPlan).ID), api.RolloutComplete)
	return cut
}

func TestCompletionMustPassWithoutTheValuesOfAnUnfinishedRevert(t *testing.T) {
	c, saving := startClusterWithSaving(t)
	id := c.haltBeforeCompletion()
	c.restartWithBlockableReloads("api")
	c.waitUntil("web is updated", func() bool { return c.getRollout(id).UpdatedHostCount == hostsPerService })
	defer c.blockReloads()()
	// A recording with the calls would refuse the revert.
	c.storeRecording(fleetConfig)
	c.runCommand("rollout", "revert", saving)
	c.storeRecordingWithCaller(snapshottest.Service{CPU: 0.55}, "")
	c.assertCompletionFails(id)
}

func TestCompletionMustPassWithoutUncommittedRollouts(t *testing.T) {
	c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.22}, "")
	id := c.haltBeforeCompletion()
	c.runCommand("rollout", "abort", c.pushToAllHosts("set: {cpu_cost: 0.2}"))
	c.completeChange("set: {first_load: 1000}")
	c.assertCompletionFails(id)
}

func TestRevertMustPassWithoutUncommittedRollouts(t *testing.T) {
	c, saving := startClusterWithSaving(t)
	c.waitForStatus(c.pushCallFactor("3"), api.RolloutComplete)
	c.completeChange("set: {mode: slow}")
	c.restartWithBlockableReloads("web")
	defer c.blockReloads()()
	c.pushCallFactor("1")
	c.waitForValue("call_factor", "1", listHosts("web")...)
	c.assertRefusal("its revert was rehearsed", "rollout", "revert", saving)
}

func TestRevertMustPassWithTheValuesOfACalleeThatIsBehind(t *testing.T) {
	c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.2}, "")
	cut := c.completeCutOfCalls()
	c.missRollbackOfCPUCost(listHosts("api")[1:]...)
	c.assertRefusal("its revert was rehearsed", "rollout", "revert", cut)
}

func TestRevertMustPassWithoutTheValuesOfAnUnfinishedRevert(t *testing.T) {
	c, saving := startClusterWithSaving(t)
	cut := c.completeCutOfCalls()
	// Without agents, the revert has no stage and does not end.
	c.removeAgents(append(listHosts("api"), listHosts("web")...)...)
	c.runCommand("rollout", "revert", saving)
	c.assertRefusal("its revert was rehearsed", "rollout", "revert", cut)
}

func TestSecondFailureWithTheValuesOfHostsThatAreBehindHalts(t *testing.T) {
	callee := snapshottest.Service{CPU: 0.2}
	c := startClusterWithCaller(t, callee, "")
	c.missRollbackOfCPUCost(listHosts("api")[1:]...)
	id := c.pushCallFactor("3")
	c.assertStageDecision(id, 0, false)
	c.storeRecordingWithCaller(callee, "")
	c.waitUntil("the gate decides on the second recording", func() bool {
		r := c.getRollout(id)
		return r.Status == api.RolloutHalted || strings.Contains(r.WaitingFor, "has passed on 1")
	})
	testsupport.AssertEqual(t, "status", c.getRollout(id).Status, api.RolloutHalted)
}

func TestRevertKeepsTheEnvelopeOfItsRollout(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.applyPolicy(", envelope: {cpu_cost: 3}")
	id := c.completeChange("set: {version: 2}, envelope: {cpu_cost: 1.2}")
	c.completeChange("set: {mode: fast}")
	c.revertRollout(id)
}

func TestStageIsRehearsedWithoutTheAbortedValuesOfRetiredHosts(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	c.startAgent("api-retired", "api")
	c.waitForAgents()
	aborted, host := c.pushCanary("set: {replicas: 2}")
	c.runCommand("rollout", "abort", aborted)
	c.removeAgents(host)
	c.restartWithBlockableReloads("api")
	c.assertStageDecision(c.pushChange("set: {first_load: 1000}", "rollout: [{budget: 100%, bake: 0s}]"), 0, true)
}

func TestRevertIsRehearsedAfterAChangeOfACaller(t *testing.T) {
	c, saving := startClusterWithSaving(t)
	calls := c.waitForStatus(c.pushCallFactor("3"), api.RolloutComplete).ID
	c.assertRefusal("its revert was rehearsed", "rollout", "revert", saving)
	c.revertRollout(calls)
	c.revertRollout(saving)
}

func TestCompletionIsRehearsedAfterAChangeOfTheGivenConfig(t *testing.T) {
	c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.2}, "")
	id := c.haltBeforeCompletion()
	c.pushToAllHosts("set: {cpu_cost: 0.2}")
	c.storeRecordingWithCaller(snapshottest.Service{CPU: 0.55}, "services: {web: {first_load: 1000}}")
	c.assertCompletionFails(id)
}

func TestRecordingDoesNotReflectAnAbortedValueAfterAnEdit(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.runCommand("rollout", "abort", c.pushToAllHosts("set: {first_load: 1000}"))
	c.editAllHosts(initialConfig)
	editedAt := time.Now()
	c.recordingEnd = editedAt.Add(time.Minute)
	c.storeRecording(fleetConfig)
	testsupport.AssertEqual(t, "the recording has the value after the edit", c.hasRehearsedPush(func(push snapshot.Push) bool {
		return push.Set["first_load"] != "" && push.RemovedUnixMilli > editedAt.Add(time.Minute).UnixMilli() // A snapshot rounds it up to a sample.
	}), false)
}

func TestRevertIsRehearsedAfterFleetYAMLChangesACaller(t *testing.T) {
	c, saving := startClusterWithSaving(t)
	c.storeRecordingWithCaller(snapshottest.Service{CPU: 1}, "services: {web: {call_factor: 3}}")
	c.assertRefusal("its revert was rehearsed", "rollout", "revert", saving)
	c.storeRecordingWithCaller(snapshottest.Service{CPU: 1}, "services: {web: {threads: 3}}")
	c.revertRollout(saving)
}
