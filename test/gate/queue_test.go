package gate

import (
	"net/http"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func (c *testCluster) queueChange(edit string) string {
	c.Helper()
	id := c.rehearseChange("services: [api]", edit, fastPlan).ID
	queued := clustertest.RunJSON[api.Rollout](c, c.Cluster, 0, "rollout", "start", id, "--queue")
	testsupport.AssertEqual(c, "status and phase", []any{queued.Status, queued.Phase}, []any{api.RolloutRunning, api.PhaseQueued})
	return queued.ID
}

func TestQueuedRolloutsStartInOrderOnTheConfigOfTheirTime(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	owner := c.pushHaltedCanary("set: {threads: 20}")
	second, withdrawn, multiplied, last := c.queueChange("set: {threads: 24}"), c.queueChange("set: {threads: 25}"), c.queueChange("multiply: {threads: 2}"), c.queueChange("set: {threads: 28}")
	if waitingFor := c.getRollout(second).WaitingFor; !strings.Contains(waitingFor, owner) {
		t.Errorf("rollout %s waits for %q; expected rollout %s", second, waitingFor, owner)
	}
	c.assertRefusal("already has rollout "+second, "rollout", "start", c.getRollout(second).Rehearsal, "--queue")
	c.runCommand("rollout", "abort", withdrawn)
	testsupport.AssertEqual(t, "phase of the withdrawn start", c.getRollout(withdrawn).Phase, api.Phase(api.RolloutAborted))
	c.runCommand("rollout", "resume", owner)
	c.waitForStatus(last, api.RolloutComplete)

	var loaded []string
	for _, reload := range c.readReloads("api-0000") {
		loaded = append(loaded, string(reload.Config["threads"]))
	}
	testsupport.AssertEqual(t, "loaded values", loaded, []string{"20", "24", "28"})
	testsupport.AssertEqual(t, "edit", c.getRollout(last).Edits[0].String(), "threads of api from 24 to 28")
	if refused := c.getRollout(multiplied); refused.Status != api.RolloutAborted || refused.Phase != api.PhaseRefused || !strings.Contains(refused.Reason, "from 24 to 48") {
		t.Errorf("rollout %+v; expected a refusal of the product of another value", refused.RolloutSummary)
	}
	c.revertRollout(last)
	c.waitForValue("threads", "24", listHosts("api")...)
}

func TestQueuedRolloutNeedsAnApprovalOfItsNewOldValues(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	owner := c.pushHaltedCanary("set: {first_load: 1}")
	id := c.rehearseChange("services: [api], set: {first_load: 1000}", fastPlan).ID
	c.assertRefusal("needs an operator's approval", "rollout", "start", id, "--queue")
	c.runCommand("approve", id, "--reason", "test")
	queued := c.startRollout(id, "--queue")
	c.runCommand("rollout", "resume", owner)
	if refused := c.waitForStatus(queued, api.RolloutAborted); !strings.Contains(refused.Reason, "approval") {
		t.Errorf("rollout %+v; expected it to need an approval", refused.RolloutSummary)
	}
	c.waitForValue("first_load", "1", listHosts("api")...)
}

func TestQueueWithoutALockStartsAtOnce(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	id := c.rehearseChange("services: [api], set: {mode: fast}", fastPlan).ID
	clustertest.RunJSON[api.ErrorDocument](t, c.Cluster, 2, "rollout", "start", id, "--queue", "--supersede")
	if output := c.runCommand("rollout", "start", id, "--queue"); !strings.Contains(output, "Started rollout") {
		t.Errorf("rollout start printed %q; expected a start", output)
	}
}

func TestRetryOfAQueuedStartGetsItsRefusal(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	c.storeRecording(fleetConfig + "services: {api: {request_timeout: 1s}}")
	c.startAgentsWithFile("config.json", `{"request_timeout": "5s"}`, listHosts("api")...)
	id := c.rehearseChange("services: [api], multiply: {request_timeout: 2}", fastPlan).ID
	c.runCommand("approve", id, "--reason", "test")
	for range 2 {
		_, response := c.sendWithKey("start", http.MethodPost, "/v1/rollouts", `{"queue": true, "rehearsal": "`+id+`"}`)
		assertContains(t, response, string(api.CodeGateRefused), "its hosts have another value")
	}
}

func TestRevertWithdrawsAQueuedStart(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.pushHaltedCanary("set: {threads: 20}")
	queued := c.queueChange("set: {threads: 24}")
	c.runCommand("rollout", "revert", queued)
	testsupport.AssertEqual(t, "status", c.getRollout(queued).Status, api.RolloutAborted)
	if history := strings.Join(strings.Fields(c.runCommand("history", queued)), " "); !strings.Contains(history, "aborted operator") {
		t.Errorf("history = %q; expected an abort by the operator", history)
	}
	c.assertRefusal("never started", "rollout", "revert", queued)
}
