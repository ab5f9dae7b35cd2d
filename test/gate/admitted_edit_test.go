package gate

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// admitCPULimit reviews and admits an edit of the CPU limit of api from one core.
func (c *testCluster) admitCPULimit(millicores int) {
	testsupport.AssertEqual(c, "refusal of the edit", c.requestCPULimit(millicores, false).Reason, "")
}

// requestCPULimit has addedObjects in its review, and does not apply them.
func (c *testCluster) requestCPULimit(millicores int, isStaged bool, addedObjects ...string) api.ObjectDecision {
	formatDeployment := func(millicores int) string {
		return fmt.Sprintf(`{"apiVersion": "apps/v1", "kind": "Deployment", "metadata": {"name": "api"},
			"spec": {"template": {"spec": {"containers": [{"name": "api", "image": "api:1", "resources": {"limits": {"cpu": "%dm"}}}]}}}}`, millicores)
	}
	before, after := formatDeployment(1000), formatDeployment(millicores)
	manifests := &api.Manifests{Base: before, Head: after + strings.Join(addedObjects, "")}
	if len(addedObjects) > 0 {
		manifests.ChangeFields = map[string]json.RawMessage{"accept": []byte(`[{"service": "api", "check": "cost", "up_to": 1000}]`)}
	}
	id := testsupport.RequireValue(c.Client.SubmitRehearsal(c.Context(), api.RehearsalRequest{Manifests: manifests})).ID
	testsupport.RequireValue(c.Client.WaitForRehearsal(c.Context(), id, nil))
	c.runCommand("approve", id, "--reason", "test")
	return c.requestAdmission(api.ObjectAdmissionRequest{OldObject: before, NewObject: after, IsStaged: isStaged})
}

func (c *testCluster) requestAdmission(request api.ObjectAdmissionRequest) (decision api.ObjectDecision) {
	c.waitUntil("the gate has rehearsed the edit", func() bool {
		decision = testsupport.RequireValue(c.Client.AdmitObject(c.Context(), request))
		return decision.RetryAfterSeconds == 0
	})
	return decision
}

func TestFirstStageWaitsForAnAutoscalerThatItsEditNeeds(t *testing.T) {
	const autoscaler = `{"apiVersion": "autoscaling/v2", "kind": "HorizontalPodAutoscaler", "metadata": {"name": "api"},
		"spec": {"scaleTargetRef": {"apiVersion": "apps/v1", "kind": "Deployment", "name": "api"}, "minReplicas": 9, "maxReplicas": 9}}`
	for millicores, isExpectedToWait := range map[int]bool{950: false, 600: true} {
		t.Run(fmt.Sprint(millicores), func(t *testing.T) {
			c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.55}, "")
			decision := c.requestCPULimit(millicores, true, autoscaler)
			if !decision.Allowed {
				t.Fatalf("the edit is refused: %s", decision.Reason)
			}
			if isExpectedToWait {
				c.waitUntil("the gate decides on the stage", func() bool {
					r := c.getRollout(decision.Rollout.ID)
					return len(r.Stages) > 0 || strings.Contains(r.WaitingFor, "HorizontalPodAutoscaler/api")
				})
				testsupport.AssertEqual(t, "stages without the autoscaler", len(c.getRollout(decision.Rollout.ID).Stages), 0)
				testsupport.AssertEqual(t, "refusal of the autoscaler", c.requestAdmission(api.ObjectAdmissionRequest{NewObject: autoscaler}).Reason, "")
			}
			c.waitUntil("the first stage has started", func() bool { return len(c.getRollout(decision.Rollout.ID).Stages) > 0 })
		})
	}
}

func TestStageIsAlsoRehearsedWithTheAdmittedEditsThatNoRecordingHas(t *testing.T) {
	for millicores, isExpectedToStart := range map[int]bool{950: true, 400: false} {
		t.Run(fmt.Sprint(millicores), func(t *testing.T) {
			c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.2}, "")
			c.admitCPULimit(millicores)
			c.assertTripledCalls(isExpectedToStart)
		})
	}
}

func TestRevertIsAlsoRehearsedWithTheAdmittedEditsThatNoRecordingHas(t *testing.T) {
	c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.55}, "")
	saving := c.waitForStatus(c.pushCallFactor("0.2"), api.RolloutComplete).ID
	c.completeChange("set: {cpu_cost: 0.99}")
	c.admitCPULimit(400)
	c.assertRefusal("the change fails", "rollout", "revert", saving)
}

func TestRevertIsRehearsedIfOnlyAnAdmittedEditDependsOnIt(t *testing.T) {
	c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.55}, "")
	saving := c.waitForStatus(c.pushCallFactor("0.2"), api.RolloutComplete).ID
	c.admitCPULimit(400)
	c.assertRefusal("the change fails", "rollout", "revert", saving)
}

func TestHarmlessRevertPassesBesideAnAdmittedEdit(t *testing.T) {
	c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.2}, "")
	id := c.waitForStatus(c.pushCallFactor("1.1"), api.RolloutComplete).ID
	c.admitCPULimit(950)
	clustertest.RunCommand(c, c.Cluster, "rollout", "revert", id)
	c.waitForStatus(id, api.RolloutReverted)
}

func TestStageOfAnIncidentIsAlsoRehearsedWithTheAdmittedEdits(t *testing.T) {
	c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.2}, "")
	c.admitCPULimit(400)
	c.assertStageDecision(c.pushCallFactor("3", "--incident", "4711"), 0, false)
}

func TestAdmissionIsAlsoRehearsedWithTheRunningRollouts(t *testing.T) {
	c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.2}, "")
	c.restartWithBlockableReloads("web")
	defer c.blockReloads()()
	c.pushCallFactor("3")
	c.waitForValue("call_factor", "3", listHosts("web")...)
	assertContains(t, c.requestCPULimit(400, false).Reason, "a running rollout")
	c.admitCPULimit(950)
}

func TestReversedTemplateDoesNotCountForOtherChanges(t *testing.T) {
	c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.2}, "")
	id := c.requestCPULimit(400, true).Rollout.ID
	c.waitUntil("the rollout has started", func() bool { return c.getRollout(id).Phase != api.PhaseQueued })
	clustertest.RunCommand(c, c.Cluster, "rollout", "revert", id)
	c.waitForStatus(id, api.RolloutReverted)
	c.assertTripledCalls(true)
}

func TestRecordingBeforeTheFirstPodKeepsAnAdmittedEdit(t *testing.T) {
	c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.2}, "")
	testsupport.AssertEqual(t, "refusal of the edit", c.requestCPULimit(400, true).Reason, "")
	c.recordingEnd = time.Now().Truncate(time.Minute) // The next one ends a minute later.
	c.storeRecordingWithCaller(snapshottest.Service{CPU: 0.2}, "")
	c.assertTripledCalls(false)
}
