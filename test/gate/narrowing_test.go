package gate

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

const stageFailurePrefix = "the gate: on the mix that stage"

var fixedRecordingEnd = time.Unix(1799566560, 0)

// waitForEndOrStageFailure returns a rollout once it has ended, or the rehearsal of a stage has failed.
func (c *testCluster) waitForEndOrStageFailure(id string) (current api.Rollout) {
	c.waitUntil("the rollout has ended or failed a stage", func() bool {
		current = c.getRollout(id)
		return current.Status.IsFinal() || strings.HasPrefix(current.WaitingFor, stageFailurePrefix)
	})
	return current
}

// assertLastStagePassedWith checks that the last stage has saved passing verdicts of a change with the given envelope.
func (c *testCluster) assertLastStagePassedWith(pushed api.Rollout, expected spec.Envelope) {
	stage := pushed.Stages[len(pushed.Stages)-1]
	hasPassed := func(listed api.RehearsalSummary) bool {
		return listed.Change == stage.Change && listed.Snapshot == stage.Snapshot && listed.Status == api.StatusPass &&
			*testsupport.RequireValue(c.Client.GetRehearsal(c.Context(), listed.ID)).Envelope == expected
	}
	if listed := testsupport.RequireValue(c.Client.ListRehearsals(c.Context(), "the gate", 100)); !slices.ContainsFunc(listed.Rehearsals, hasPassed) {
		c.Errorf("stage %+v has no passed rehearsal with the envelope %v in %+v", stage, expected, listed)
	}
}

// In a zone loss, ads-queue bears the policy's envelope on all four hosts, and not on two.
func TestAFittedVersionPassesOnTheHostsOfEachStage(t *testing.T) {
	t.Parallel()
	recording := testsupport.RequireValue(generator.GenerateSnapshot(t.Context(), generator.Options{
		Profile: generator.ProfileBusy, HostCount: 400, ServiceCount: 30, CallCount: 120, Seed: 46002, End: fixedRecordingEnd,
	}))
	serviceIndex, _ := recording.FindService("ads-queue")
	targets, directory := snapshot.Fleet{Zones: recording.Zones, Services: recording.Services[serviceIndex:][:1]}, t.TempDir()
	testsupport.RequireNoError(t, targets.WriteHosts(directory))
	c := &testCluster{T: t, Cluster: clustertest.Start(t, localcluster.Options{ServerCount: 1, WorkerCount: 1, RelayCount: 1, AgentFleetDirectory: directory, AgentCount: 1})}
	c.Client.FailoverTimeout = testTimeout
	rules := spec.NewDefaultPolicy()
	rules.MinBake, rules.MaxSnapshotAge = 0, 100_000*spec.Hour
	rules.Scenarios = testsupport.RequireValue(spec.SelectScenarios(scenario.ListBuiltIn(), []string{"zone-loss-1"}))
	testsupport.RequireValue(c.Client.ApplyPolicy(t.Context(), rules))
	testsupport.RequireValue(c.Client.UploadSnapshot(t.Context(), recording))
	const fields = "services: [ads-queue], rollout: [{budget: 1, bake: 0s}]"

	fitted := c.rehearseChange(fields, "set: {image: v2}")
	pushed := c.waitForEndOrStageFailure(c.startRollout(fitted.ID))
	if pushed.Status != api.RolloutComplete || pushed.Narrowed == nil || pushed.Narrowed.Envelope.CPUCost >= fitted.Envelope.CPUCost {
		t.Fatalf("the rollout is %+v; expected a completion with less CPU than %v", pushed, fitted.Envelope)
	}
	c.assertLastStagePassedWith(pushed, pushed.Narrowed.Envelope)

	stated := c.waitForEndOrStageFailure(c.startRollout(c.rehearseChange(fields, "set: {image: v3}, envelope: "+fitted.Envelope.String()).ID))
	if stated.Status != api.RolloutRunning || stated.Narrowed != nil {
		t.Errorf("the rollout with a stated envelope is %+v; expected it to wait with that envelope", stated)
	}
}

// pushAcrossShorterGrace pushes a version that may start four times as slowly. During its first stage, a recording lowers the time after
// which repair restarts a starting process.
func pushAcrossShorterGrace(t *testing.T, startupGrace string) (*testCluster, api.Rollout) {
	t.Parallel()
	// The verdicts are near their margins, and their random numbers depend on the recording's end.
	c := &testCluster{
		T: t, Cluster: clustertest.Start(t, localcluster.Options{ServerCount: 1, WorkerCount: 1, RelayCount: 1}),
		agents: map[string]*localcluster.Process{}, recordingEnd: fixedRecordingEnd,
	}
	c.Client.FailoverTimeout = testTimeout
	const configFormat = "services: {api: {reload: restart, startup_time: 10m, repair.startup_grace: %s, repair.probe_period: 1s, repair.max_unhealthy: 1}}"
	c.storeRecording(fleetConfig + fmt.Sprintf(configFormat, "1h"))
	c.runCommand("policy", "apply", c.writeFile("policy.yaml", "{min_bake: 0s, max_snapshot_age: 100000h, envelope: {startup_time: 4}, "+
		"scenarios: [{name: restart, faults: [{kind: mass_restart, services: changed, fraction: 0.33, at: 30m}]}]}"))
	for _, host := range listHosts("api") {
		c.startAgent(host, "api", "--health-command", "true", "--command-timeout", "5m",
			"--reload-command", fmt.Sprintf("until [ -e %s ]; do sleep 0.1; done; sleep 0.1", c.Directory.Join("started")))
	}
	c.waitForAgents()
	id := c.startRollout(c.rehearseChange("services: [api], set: {version: 2}, rollout: [{budget: 1, bake: 0s}]").ID)
	c.waitUntil("the first stage has started", func() bool { return c.getRollout(id).StageCount == 1 })
	c.storeRecording(fleetConfig + fmt.Sprintf(configFormat, startupGrace))
	c.writeFile("started", "")
	return c, c.waitForEndOrStageFailure(id)
}

func TestLaterStagesEnforceTheEnvelopeThatANewerRecordingNarrows(t *testing.T) {
	c, pushed := pushAcrossShorterGrace(t, "22m")
	expected := spec.Envelope{CPUCost: spec.NewDefaultPolicy().Envelope.CPUCost, StartupTime: spec.One * 205 / 100}
	if pushed.Status != api.RolloutComplete || pushed.Narrowed == nil || pushed.Narrowed.Envelope != expected {
		t.Fatalf("the rollout is %+v; expected a completion with the envelope %v", pushed, expected)
	}
	testsupport.AssertEqual(t, "change of the first stage", pushed.Stages[0].Change, "")
	c.assertLastStagePassedWith(pushed, expected)
	if !slices.ContainsFunc(pushed.Health, func(check api.HealthCheck) bool { return check.Check == "startup_time" && check.Allowed == 2.05 }) {
		t.Errorf("the checks of the last stage are %+v; expected one that allows 2.05 times the startup time", pushed.Health)
	}
	for _, output := range []string{c.runCommand("history"), c.runCommand("rollout", "show", pushed.ID)} {
		testsupport.AssertEqual(t, "narrowed envelopes in "+output, strings.Count(output, expected.String()), 1)
	}
}

func TestAStageGetsNoEnvelopeThatNeedsAnApproval(t *testing.T) {
	c, pushed := pushAcrossShorterGrace(t, "11m")
	const envelope = "envelope: {cpu_cost: 1.2, startup_time: 1}"
	if pushed.StageCount != 1 || pushed.Narrowed != nil || !strings.Contains(pushed.WaitingFor, "`"+envelope+"`, which needs an approval") {
		t.Fatalf("the rollout is %+v; expected it to wait after its first stage, for an approval of %s", pushed, envelope)
	}
	stated := c.rehearseChange("services: [api], set: {version: 2}, rollout: [{budget: 1, bake: 0s}]", envelope).ID
	c.assertRefusal("approval", "rollout", "start", stated, "--supersede")
	c.runCommand("approve", stated, "--reason", "test")
	c.waitForStatus(c.startRollout(stated, "--supersede"), api.RolloutComplete)
}
