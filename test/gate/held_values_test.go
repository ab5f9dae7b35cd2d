package gate

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
)

func (c *testCluster) waitForQueuedRehearsal() {
	c.waitUntil("a rehearsal is queued", func() bool {
		return slices.ContainsFunc(testsupport.RequireValue(c.Client.ListRehearsals(c.Context(), "", 0)).Rehearsals,
			func(listed api.RehearsalSummary) bool { return !listed.Status.IsFinal() })
	})
}

// editAllHosts gives the hosts of api a config with drift, and waits for their reports.
func (c *testCluster) editAllHosts(content string) {
	for _, host := range listHosts("api") {
		c.writeHostConfig(host, content)
	}
	c.waitUntil("the agents report the edit", func() bool { return c.getStatus().DriftCount == hostsPerService })
}

// startWithPausedRehearsal starts a change, and calls action after the gate has pinned the mix of its first stage and before that has verdicts.
func (c *testCluster) startWithPausedRehearsal(change string, action func()) string {
	rehearsal, worker := c.rehearseChange(change, "rollout: [{budget: 100%, bake: 1h}]").ID, c.ListProcesses(pki.RoleWorker)[0]
	c.runCommand("approve", rehearsal, "--reason", "test")
	c.runCommand("rollout", "start", "--dry-run", rehearsal)
	worker.Kill()
	id := c.startRollout(rehearsal)
	c.waitForQueuedRehearsal()
	action()
	testsupport.RequireNoError(c, worker.Start())
	return id
}

// readFirstCandidate returns the values, by host and key, on which the first stage of a rollout has passed.
func (c *testCluster) readFirstCandidate(id string) map[[2]string]string {
	c.assertStageDecision(id, 0, true)
	started := c.getRollout(id)
	return (&randomRun{testCluster: c}).readCandidate(started, started.Stages[0])
}

func TestStageIsRehearsedAgainWithAnEditDuringItsRehearsal(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.completeChange("set: {first_load: 1}")
	id := c.startWithPausedRehearsal("services: [api], set: {second_load: 1000}", func() { c.editAllHosts(`{"threads": 16, "first_load": 1000}`) })
	c.assertStageDecision(id, 0, false)
}

func TestRevertIsRehearsedAgainWithAnEditDuringItsRehearsal(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.completeChange("set: {second_load: 1000}")
	id, worker := c.completeChange("set: {second_load: 1}"), c.ListProcesses(pki.RoleWorker)[0]
	c.completeChange("set: {first_load: 1}")
	worker.Kill()
	var revert sync.WaitGroup
	defer revert.Wait()
	revert.Go(func() { c.assertRefusal("its revert was rehearsed", "rollout", "revert", id) })
	c.waitForQueuedRehearsal()
	c.editAllHosts(`{"threads": 16, "first_load": 1000, "second_load": 1}`)
	testsupport.RequireNoError(t, worker.Start())
}

func TestRevertIsRehearsedAgainIfThePolicyGainsAScenarioDuringItsRehearsal(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	id, worker := c.completeChange("set: {mode: fast}"), c.ListProcesses(pki.RoleWorker)[0]
	c.completeChange("set: {first_load: 1}")
	worker.Kill()
	var revert sync.WaitGroup
	defer revert.Wait()
	revert.Go(func() { c.runCommand("rollout", "revert", id) })
	c.waitForQueuedRehearsal()
	c.runCommand("policy", "apply", c.writeFile("policy.yaml", "{min_bake: 0s, scenarios: [{name: gained}]}"))
	testsupport.RequireNoError(t, worker.Start())
}

func TestStageIsRehearsedWithoutDriftThatThePermitOfAnAbortedRolloutOverwrote(t *testing.T) {
	const host = "api-0000"
	c := startCluster(t, localcluster.Options{}, "web")
	c.storeRecording(strings.Replace(fleetConfig, "threads: 16", "first_load: 1", 1))
	c.writeHostConfig(host, `{"first_load": 7}`)
	// The agent cannot report its write.
	c.startAgent(host, "api", "--reload-command", "kill -KILL $PPID")
	c.waitUntil("the agent reports the drift", func() bool { return c.getStatus().DriftCount == 1 })
	aborted := c.pushChange("set: {first_load: 8}", canaryPlan)
	c.waitForValue("first_load", "8", host)
	c.runCommand("rollout", "abort", aborted)
	id := c.startRollout(c.rehearseChange("services: [web], set: {mode: 1}", fastPlan).ID)
	testsupport.AssertEqual(t, "rehearsed first_load", c.readFirstCandidate(id)[[2]string{host, "first_load"}], "8")
}
