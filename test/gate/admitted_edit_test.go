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
	"github.com/kobaltline/twin/test/testsupport/knownbug"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// admitCPULimit reviews and admits an edit of the CPU limit of api from one core.
func (c *testCluster) admitCPULimit(millicores int) {
	testsupport.AssertEqual(c, "refusal of the edit", c.requestCPULimit(millicores, false).Reason, "")
}

// requestCPULimit has addedObjects in its review, and does not apply them.
func (c *testCluster) requestCPULimit(millicores int, isStaged bool, addedObjects ...string) api.ObjectDecision {
	request := c.reviewCPULimit(millicores, addedObjects...)
	request.IsStaged = isStaged
	return c.requestAdmission(request)
}

// reviewCPULimit returns the request that applies the reviewed edit of the workload.
func (c *testCluster) reviewCPULimit(millicores int, addedObjects ...string) api.ObjectAdmissionRequest {
	return c.reviewDeployment(formatLimitedDeployment(millicores), addedObjects...)
}

func formatLimitedDeployment(millicores int) string {
	return fmt.Sprintf(`{"apiVersion": "apps/v1", "kind": "Deployment", "metadata": {"name": "api"},
		"spec": {"template": {"spec": {"containers": [{"name": "api", "image": "api:1", "resources": {"limits": {"cpu": "%dm"}}}]}}}}`, millicores)
}

func (c *testCluster) reviewDeployment(after string, addedObjects ...string) api.ObjectAdmissionRequest {
	before := formatLimitedDeployment(1000)
	manifests := &api.Manifests{Base: before, Head: after + strings.Join(addedObjects, "")}
	if len(addedObjects) > 0 {
		manifests.ChangeFields = map[string]json.RawMessage{"accept": []byte(`[{"service": "api", "check": "cost", "up_to": 1000}]`)}
	}
	id := testsupport.RequireValue(c.Client.SubmitRehearsal(c.Context(), api.RehearsalRequest{Manifests: manifests})).ID
	testsupport.RequireValue(c.Client.WaitForRehearsal(c.Context(), id, nil))
	c.runCommand("approve", id, "--reason", "test")
	return api.ObjectAdmissionRequest{OldObject: before, NewObject: after}
}

func (c *testCluster) requestAdmission(request api.ObjectAdmissionRequest) (decision api.ObjectDecision) {
	c.waitUntil("the gate has rehearsed the edit", func() bool {
		decision = testsupport.RequireValue(c.Client.AdmitObject(c.Context(), request))
		return decision.RetryAfterSeconds == 0
	})
	return decision
}

const reviewedAutoscaler = `{"apiVersion": "autoscaling/v2", "kind": "HorizontalPodAutoscaler", "metadata": {"name": "api"},
	"spec": {"scaleTargetRef": {"apiVersion": "apps/v1", "kind": "Deployment", "name": "api"}, "minReplicas": 9, "maxReplicas": 9}}`

func TestFirstStageWaitsForAnAutoscalerThatItsEditNeeds(t *testing.T) {
	for millicores, isExpectedToWait := range map[int]bool{950: false, 600: true} {
		t.Run(fmt.Sprint(millicores), func(t *testing.T) {
			c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.55}, "")
			decision := c.requestCPULimit(millicores, true, reviewedAutoscaler)
			if !decision.Allowed {
				t.Fatalf("the edit is refused: %s", decision.Reason)
			}
			if isExpectedToWait {
				c.waitUntil("the gate decides on the stage", func() bool {
					r := c.getRollout(decision.Rollout.ID)
					return len(r.Stages) > 0 || strings.Contains(r.WaitingFor, "HorizontalPodAutoscaler/api")
				})
				testsupport.AssertEqual(t, "stages without the autoscaler", len(c.getRollout(decision.Rollout.ID).Stages), 0)
				testsupport.AssertEqual(t, "refusal of the autoscaler", c.requestAdmission(api.ObjectAdmissionRequest{NewObject: reviewedAutoscaler}).Reason, "")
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

func TestStageOfAnIncidentIsAlsoRehearsedWithTheEditsThatHaveAStage(t *testing.T) {
	c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.2}, "")
	c.assertStageDecision(c.requestCPULimit(400, true).Rollout.ID, 0, true)
	c.assertStageDecision(c.pushCallFactor("3", "--incident", "4711"), 0, false)
}

func TestEditThatMayNotBeStoredHoldsNoIncident(t *testing.T) {
	c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.2}, "")
	c.admitCPULimit(400)
	c.assertStageDecision(c.pushCallFactor("3", "--incident", "4711"), 0, true)
}

func TestAbortedTemplateCountsUnlessItWasNeverStored(t *testing.T) {
	for _, isUnstored := range []bool{true, false} {
		t.Run(fmt.Sprint(isUnstored), func(t *testing.T) {
			c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.2}, "")
			testsupport.RequireNoError(t, c.Client.AbortWorkloadRollout(c.Context(), c.requestCPULimit(400, true).Rollout.ID, isUnstored))
			c.assertTripledCalls(isUnstored)
		})
	}
}

func TestFirstStageStartsOnceARecordingHasItsAutoscaler(t *testing.T) {
	c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.55}, "")
	id := c.requestCPULimit(600, true, reviewedAutoscaler).Rollout.ID
	c.waitUntil("the stage waits", func() bool { return strings.Contains(c.getRollout(id).WaitingFor, "HorizontalPodAutoscaler/api") })
	c.storeRecordingWithCaller(snapshottest.Service{CPU: 0.2}, "")
	c.waitUntil("the first stage has started", func() bool { return len(c.getRollout(id).Stages) > 0 })
}

// startTripledCalls returns the ID of a running rollout whose call_factor all hosts of web have. Their reloads block until the test ends.
func (c *testCluster) startTripledCalls() string {
	c.restartWithBlockableReloads("web")
	c.Cleanup(c.blockReloads())
	id := c.pushCallFactor("3")
	c.waitForValue("call_factor", "3", listHosts("web")...)
	return id
}

func TestPartlyAdmittedReviewIsAlsoRehearsedWithTheRunningRollouts(t *testing.T) {
	const configMap = `{"apiVersion": "v1", "kind": "ConfigMap", "metadata": {"name": "banner"}, "data": {"text": "a"}}`
	c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.2}, "")
	cut := c.reviewCPULimit(400, configMap)
	testsupport.AssertEqual(t, "refusal of the ConfigMap", c.requestAdmission(api.ObjectAdmissionRequest{NewObject: configMap}).Reason, "")
	c.startTripledCalls()
	assertContains(t, c.requestAdmission(cut).Reason, "a running rollout")
}

func TestAdmissionIsAlsoRehearsedWithTheValuesThatHostsKeep(t *testing.T) {
	for _, command := range []string{"abort", "revert"} {
		t.Run(command, func(t *testing.T) {
			c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.2}, "")
			clustertest.RunCommand(c, c.Cluster, "rollout", command, c.startTripledCalls())
			assertContains(t, c.requestCPULimit(400, false).Reason, "a running rollout")
			c.admitCPULimit(950)
		})
	}
}

func TestRecordingDuringTheFirstBakeHasAnAdmittedEdit(t *testing.T) {
	c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.27}, "")
	id := c.requestCPULimit(500, true).Rollout.ID
	c.waitUntil("the first stage bakes", func() bool {
		r := c.getRollout(id)
		return len(r.Stages) > 0 && r.NextStageInSeconds != nil && *r.NextStageInSeconds < r.Stages[0].BakeSeconds
	})
	c.recordingEnd = time.Now().Truncate(30 * time.Second) // The next one ends a minute later, and its last sample follows the bake's start.
	c.storeRecordingWithCaller(snapshottest.Service{CPU: 0.54}, "")
	c.assertStageDecision(c.pushCallFactor("1.05"), 0, true)
}

func TestAdmissionIsAlsoRehearsedWithTheRunningRollouts(t *testing.T) {
	c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.2}, "")
	c.startTripledCalls()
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
	c.restartWithBlockableReloads("api")
	defer c.blockReloads()()
	testsupport.AssertEqual(t, "refusal of the edit", c.requestCPULimit(400, true).Reason, "")
	c.recordingEnd = time.Now().Truncate(time.Minute) // The next one ends a minute later.
	c.storeRecordingWithCaller(snapshottest.Service{CPU: 0.2}, "")
	c.assertTripledCalls(false)
}

// waitForFirstStage reports whether the first stage of a rollout starts, rather than fails its rehearsal.
func (c *testCluster) waitForFirstStage(id string) (hasStarted bool) {
	c.waitUntil("the gate decides on the stage", func() bool {
		r := c.getRollout(id)
		hasStarted = len(r.Stages) > 0
		return hasStarted || strings.Contains(r.WaitingFor, "the change fails")
	})
	return hasStarted
}

// The webhook makes the same requests whether or not the API server then stores an edit that is not staged.
func TestOnlyAStoredEditCounts(t *testing.T) {
	t.Run("refused write", func(t *testing.T) {
		c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.2}, "")
		c.admitCPULimit(400)
		knownbug.Expect(t, "refused-write-counts-until-recording", !c.waitForFirstStage(c.pushCallFactor("3")), "a stage fails on a cut that the cluster lacks")
	})
	t.Run("stored write", func(t *testing.T) {
		c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.2}, "")
		c.admitCPULimit(400)
		knownbug.Expect(t, "incident-ignores-unstaged-edit", c.waitForFirstStage(c.pushCallFactor("3", "--incident", "4711")), "an incident overloads the pods of a cut")
	})
}

func TestReversedTemplateDoesNotCountBesideAnotherField(t *testing.T) {
	c := startClusterWithCaller(t, snapshottest.Service{CPU: 0.2}, "")
	request := c.reviewDeployment(strings.Replace(formatLimitedDeployment(400), `"template"`, `"minReadySeconds": 1, "template"`, 1))
	request.IsStaged = true
	id := c.requestAdmission(request).Rollout.ID
	c.assertStageDecision(id, 0, true)
	c.revertRollout(id)
	knownbug.Expect(t, "reversed-template-counts-beside-other-field", !c.waitForFirstStage(c.pushCallFactor("3")), "a stage fails on a reversed cut")
}
