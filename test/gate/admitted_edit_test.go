package gate

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// admitCPULimit reviews and admits an edit of the CPU limit of api from one core.
func (c *testCluster) admitCPULimit(millicores int) {
	formatDeployment := func(millicores int) string {
		return fmt.Sprintf(`{"apiVersion": "apps/v1", "kind": "Deployment", "metadata": {"name": "api"},
			"spec": {"template": {"spec": {"containers": [{"name": "api", "image": "api:1", "resources": {"limits": {"cpu": "%dm"}}}]}}}}`, millicores)
	}
	before, after := formatDeployment(1000), formatDeployment(millicores)
	id := testsupport.RequireValue(c.Client.SubmitRehearsal(c.Context(), api.RehearsalRequest{Manifests: &api.Manifests{Base: before, Head: after}})).ID
	testsupport.RequireValue(c.Client.WaitForRehearsal(c.Context(), id, nil))
	c.runCommand("approve", id, "--reason", "test")
	var decision api.ObjectDecision
	c.waitUntil("the gate has rehearsed the edit", func() bool {
		decision = testsupport.RequireValue(c.Client.AdmitObject(c.Context(), api.ObjectAdmissionRequest{OldObject: before, NewObject: after}))
		return decision.RetryAfterSeconds == 0
	})
	testsupport.AssertEqual(c, "refusal of the edit", decision.Reason, "")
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
	isAccepted := clustertest.RunCommand(c, c.Cluster, "rollout", "revert", saving).ExitCode == 0
	knownbug.Expect(t, "revert-ignores-admitted-edit", isAccepted, "the revert of a saving overloads the pods whose CPU was cut")
}
