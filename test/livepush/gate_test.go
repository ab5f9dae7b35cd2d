package livepush

import (
	"fmt"
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func TestGateNamesWhatIsMissing(t *testing.T) {
	c := startCluster(t, 1, 1)
	const change = "services: [api]\nset: {flag0: a}\n"
	c.assertRefusal("failed: the change fails", "start", c.rehearseChange("services: [api]\nset: {crash: always}", api.RehearsalRequest{}, api.StatusFail))
	c.assertRefusal("lacks required scenarios: steady-state", "start", c.rehearseChange(change, api.RehearsalRequest{ScenarioNames: []string{"no-fault"}}, api.StatusPass))
	sameNames := api.RehearsalRequest{Scenarios: []spec.Scenario{{Name: "no-fault"}, {Name: "steady-state"}}}
	c.assertRefusal("no-fault (a different scenario", "start", c.rehearseChange(change, sameNames, api.StatusPass))
	paced := c.submitChange("services: [api]\nset: {flag0: paced}", api.RehearsalRequest{RunOptions: api.RunOptions{Speed: 1}})
	c.assertRefusal("has not finished", "start", paced)
	testsupport.RequireValue(c.Client.CancelRehearsal(t.Context(), paced))
	c.assertRefusal("is incomplete", "start", paced, "--dry-run")

	passed := c.rehearseChange(change, api.RehearsalRequest{}, api.StatusPass)
	c.assertRefusal("edited", "start", passed, "--change", c.writeFile(filepath.Join(t.TempDir(), "edited.yaml"), change+fastPlan))
	c.applyPolicy(requiredScenarios + "max_snapshot_age: 1s")
	c.assertRefusal("max_snapshot_age", "start", passed)
	c.applyPolicy(requiredScenarios)
	c.sendHalt("--all")
	c.assertRefusal("resume --all", "start", passed)
	c.runRolloutCommand("resume", "--all")
	c.runRolloutCommand("start", passed, "--dry-run")
	if rollouts := testsupport.RequireValue(c.Client.ListRollouts(t.Context())).Rollouts; len(rollouts) > 0 {
		t.Fatalf("a refusal or a dry run started %+v", rollouts)
	}

	owner := c.runRolloutCommand("start", passed)
	rival := c.rehearseChange("services: all\nset: {flag0: b}", api.RehearsalRequest{}, api.StatusPass)
	c.assertRefusal(owner.ID+" owns key flag0 of service api", "start", rival)
	if _, err := c.Client.DeleteSnapshot(t.Context(), owner.Snapshot); !api.HasCode(err, api.CodeConflict) {
		t.Errorf("deleting the rollout's snapshot: %v", err)
	}
	c.runRolloutCommand("abort", owner.ID)
	c.runRolloutCommand("start", rival)
}

func TestNextStageIsRehearsedWithAScenarioThatThePolicyGained(t *testing.T) {
	c := startCluster(t, 1, 1)
	const change = "services: [api]\nset: {flag0: a}\nrollout: [{budget: 1, bake: 300ms}]"
	id := c.pushChange(change)
	c.waitForUpdatedHosts(id, 1)
	c.applyPolicy("scenarios: [{name: steady-state}, {name: surge, faults: [{kind: traffic_surge, factor: 1.2, at: 1h, duration: 10m}]}]")
	stageCount := c.getRollout(id).StageCount
	c.waitForUpdatedHosts(id, stageCount+1)
	stage := c.getRollout(id).Stages[stageCount]
	for _, listed := range clustertest.RunJSON[api.RehearsalList](t, c.Cluster, 0, "rehearsal", "list").Rehearsals {
		result := testsupport.RequireValue(c.Client.WaitForRehearsal(t.Context(), listed.ID, nil))
		if result.Snapshot == stage.Snapshot && result.Status == api.StatusPass && len(result.MissingRequired) == 0 {
			return
		}
	}
	t.Errorf("stage %+v has no passed rehearsal of the new policy's scenarios", stage)
}

func TestSecondOfTwoChangesThatFailTogetherNeverStarts(t *testing.T) {
	c := startCluster(t, 1, 1)
	second := c.rehearseChange("services: [api]\nset: {work_factor: 1.8}", api.RehearsalRequest{}, api.StatusPass)
	first := c.pushChange("name: first\nservices: [api]\nmultiply: {cpu_cost: 1.8}\n" + fastPlan)
	c.waitForStatus(first, api.RolloutComplete)
	c.assertRefusal("the change fails", "start", second)
	c.runRolloutCommand("revert", first)
	c.waitForStatus(first, api.RolloutReverted)
	if applyCount := c.assertBudgets(first); applyCount != 2*apiHostCount {
		t.Errorf("%d applies; expected one in each direction on %d hosts", applyCount, apiHostCount)
	}
	c.runRolloutCommand("start", second)
}

func TestHarmlessChangesKeepStartingWithThirtyRolloutsLive(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.applyPolicy(requiredScenarios + "max_active_hosts: 5")
	var starts errgroup.Group
	for index := range 30 {
		id := c.rehearseChange(fmt.Sprintf("services: [api]\nset: {flag%d: a}", index), api.RehearsalRequest{}, api.StatusPass)
		starts.Go(func() error {
			_, err := c.Client.StartRollout(t.Context(), api.RolloutRequest{Rehearsal: id})
			return err
		})
	}
	c.requireNoError(starts.Wait())
	countApplies := func() (count int) {
		for _, listed := range testsupport.RequireValue(c.Client.ListRollouts(t.Context())).Rollouts {
			count += len(c.listEvents(api.EventApplied, listed.ID))
		}
		return count
	}
	c.waitUntil("the rollouts have used the budget of api", func() bool { return countApplies() >= apiHostCount/4 })
	last := c.waitForStatus(c.pushChange("services: [web]\nset: {flag0: a}\n"+fastPlan), api.RolloutComplete)
	if last.StageCount != webHostCount {
		t.Errorf("stages = %+v; max_active_hosts leaves one host for each", last.Stages)
	}
	if count := countApplies(); count != apiHostCount/4+webHostCount {
		t.Errorf("%d applies; the 30 baking rollouts together may touch a quarter of api", count)
	}
}
