package endtoend

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

const fitScenarios = "scenarios: [{name: no-fault, change: staged}, {name: surge, faults: [{kind: traffic_surge, factor: 1.1, at: 1h, duration: 1h}]}]"

// startFitCluster returns a cluster on which busy bears neither 20% more CPU in the surge, nor the restart of a quarter of its hosts.
func startFitCluster(t *testing.T) (*localcluster.Cluster, *rehearsal.Fleet) {
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1})
	recording := snapshottest.New(t, snapshottest.Fleet{
		Services:   []snapshottest.Service{{Name: "busy", HostCount: 80, CPU: 0.8}, {Name: "idle", HostCount: 8, CPU: 0.2}, {Name: "full", HostCount: 4, CPU: 0.9}},
		ConfigYAML: "{defaults: {autoscaler.enabled: false}, services: {busy: {reload: restart, startup_time: 2m}}}", SparesPerZone: 2,
	})
	testsupport.RequireValue(cluster.Client.UploadSnapshot(t.Context(), recording))
	clustertest.RunJSON[any](t, cluster, 0, "policy", "apply", writeTemporaryFile(t, []byte("{max_snapshot_age: 100000h, "+fitScenarios+"}")))
	return cluster, testsupport.RequireValue(rehearsal.NewFleet(recording))
}

func listPureVerdicts(result api.Rehearsal) (verdicts []string) {
	for _, judged := range result.Verdicts {
		verdicts = append(verdicts, string(testsupport.RequireValue(json.Marshal(judged.Verdict))))
	}
	return verdicts
}

func TestAClusterFitsAChangeAsALocalRehearsalDoes(t *testing.T) {
	cluster, fleet := startFitCluster(t)
	const fields = "services: [busy, idle], set: {image: v2}"
	path := writeTemporaryFile(t, []byte("{"+fields+"}"))
	result := clustertest.RunJSON[api.Rehearsal](t, cluster, 0, "rehearse", path)
	testsupport.AssertEqual(t, "fitted values", result.Fitted, []string{"cpu_cost", "rollout", "startup_time"})
	testsupport.AssertEqual(t, "envelope of idle", *result.Envelope, spec.NewDefaultPolicy().Envelope)
	testsupport.AssertEqual(t, "evidence", result.Evidence, verdict.EvidenceBounded)
	if own := result.ServiceEnvelopes["busy"]; own.CPUCost <= spec.One || own.CPUCost >= result.Envelope.CPUCost {
		t.Errorf("the envelope of busy is %+v: expected a CPU factor between 1 and the policy's", own)
	}

	stated := testsupport.RequireValue(spec.LoadChange(path))
	scenarios := testsupport.RequireValue(spec.LoadScenarios(writeTemporaryFile(t, []byte(fitScenarios))))
	fitted, outcomes, err := rehearsal.Executor{}.FitAndRehearse(t.Context(), fleet, fleet.Snapshot.Config.StartFit(&stated, spec.NewDefaultPolicy().Envelope), scenarios, nil)
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "digest of the local fit", fitted.Digest(), result.Change)
	for index, outcome := range outcomes {
		testsupport.AssertEqual(t, "local verdict", string(testsupport.RequireValue(json.Marshal(outcome.Verdict))), listPureVerdicts(result)[index])
	}
	clustertest.RunJSON[any](t, cluster, 0, "replay", result.ID, "--scenario=no-fault")

	repeated := clustertest.RunJSON[api.Rehearsal](t, cluster, 0, "rehearse", path, "--no-reuse")
	testsupport.AssertEqual(t, "verdicts without reuse", listPureVerdicts(repeated), listPureVerdicts(result))
	largeStages := "rollout: [{budget: 1}, {budget: 25%}], envelope: " + string(testsupport.RequireValue(json.Marshal(result.ServiceEnvelopes["busy"])))
	for _, field := range []string{"envelope: {cpu_cost: 1.2}", largeStages} {
		clustertest.RunJSON[any](t, cluster, 1, "rehearse", writeTemporaryFile(t, []byte("{"+fields+", "+field+"}")))
	}

	request := api.RolloutRequest{Rehearsal: result.ID, Change: stated.Digest(), DryRun: true}
	testsupport.AssertEqual(t, "change that would start", testsupport.RequireValue(cluster.Client.StartRollout(t.Context(), request)).Change, result.Change)
}

func TestAnEnvelopeThatIsTooNarrowToMeasureNeedsAnApproval(t *testing.T) {
	cluster, _ := startFitCluster(t)
	output := clustertest.RunCommand(t, cluster, "rehearse", writeTemporaryFile(t, []byte("{services: [full], set: {image: v2}}")))
	for _, expected := range []string{"no headroom for a wider envelope", "raise replicas from 4 to 5", "approval"} {
		if output.ExitCode != 0 || !strings.Contains(output.Stdout, expected) || strings.Contains(output.Stderr, "failed") {
			t.Errorf("the result is %+v: expected a pass with %q, and no failure", output, expected)
		}
	}
	clustertest.RunJSON[any](t, cluster, 0, "rehearse", writeTemporaryFile(t, []byte("{services: [idle], set: {image: v2}}")))
	listed := clustertest.RunCommand(t, cluster, "rehearsal", "list").Stdout
	testsupport.AssertEqual(t, "statuses in "+listed, [2]int{strings.Count(listed, "needs approval"), strings.Count(listed, "pass")}, [2]int{1, 1})
}

func TestANewLeaderContinuesAFit(t *testing.T) {
	cluster, _ := startFitCluster(t)
	request := api.RehearsalRequest{ChangeFile: &api.SourceFile{Text: "{services: [busy, full], set: {image: v2}}"}, Scenarios: scenario.ListBuiltIn()}
	id := testsupport.RequireValue(cluster.Client.SubmitRehearsal(t.Context(), request)).ID
	hasKilledLeader, servers := false, cluster.ListProcesses(pki.RoleServer)
	ctx := t.Context()
	var result api.Rehearsal
	testsupport.WaitUntil(t, "the rehearsal has ended", func() bool {
		result = testsupport.RequireValue(cluster.Client.GetRehearsal(ctx, id))
		if !result.Status.IsFinal() && slices.ContainsFunc(result.ListFinalVerdicts(), func(judged api.Verdict) bool { return judged.Result == verdict.Fail }) {
			t.Fatalf("the running rehearsal shows a failure of twin's assumption: %+v", result)
		}
		if len(result.Verdicts) > 0 && !hasKilledLeader {
			leaderAddress := testsupport.RequireValue(cluster.Client.GetStatus(ctx)).Leader
			servers[slices.IndexFunc(servers, func(server *localcluster.Process) bool { return server.Address == leaderAddress })].Kill()
			hasKilledLeader = true
		}
		return result.Status.IsFinal()
	})
	testsupport.AssertEqual(t, "status", result.Status, api.StatusPass)
	request.NoReuse = true
	repeated := testsupport.RequireValue(cluster.Client.WaitForRehearsal(ctx, testsupport.RequireValue(cluster.Client.SubmitRehearsal(ctx, request)).ID, nil))
	testsupport.AssertEqual(t, "verdicts", listPureVerdicts(repeated), listPureVerdicts(result))
}

// newBusyRecording returns a recording of one service at the given utilization, which ends the given time before now.
func newBusyRecording(t *testing.T, utilization float64, age time.Duration) *snapshot.Snapshot {
	return snapshottest.New(t, snapshottest.Fleet{
		Services:   []snapshottest.Service{{Name: "busy", HostCount: 80, CPU: utilization}},
		ConfigYAML: "defaults: {autoscaler.enabled: false}", SparesPerZone: 2, End: time.Now().Add(-age).Truncate(time.Minute),
	})
}

func TestAStartOnANewerRecordingFitsAgain(t *testing.T) {
	cluster, _ := startFitCluster(t)
	testsupport.RequireValue(cluster.Client.UploadSnapshot(t.Context(), newBusyRecording(t, 0.5, 20*time.Minute)))
	paths, rehearsalIDs := map[string]string{}, map[string]string{}
	for name, fields := range map[string]string{
		"version": "set: {image: v2, db_password: x}",
		"stated":  "set: {image: v2}, envelope: {cpu_cost: 1.2, startup_time: 1.25}",
		"costly":  "set: {image: v2, cpu_cost: 1.3}",
	} {
		paths[name] = writeTemporaryFile(t, []byte("{services: [busy], "+fields+"}"))
		result := clustertest.RunJSON[api.Rehearsal](t, cluster, 0, "rehearse", paths[name])
		testsupport.AssertEqual(t, "first envelope of "+name, *result.Envelope, spec.NewDefaultPolicy().Envelope)
		rehearsalIDs[name] = result.ID
	}
	testsupport.RequireValue(cluster.Client.UploadSnapshot(t.Context(), newBusyRecording(t, 0.8, 5*time.Minute)))

	for _, name := range []string{"stated", "costly"} {
		_, err := cluster.Client.StartRollout(t.Context(), api.RolloutRequest{Rehearsal: rehearsalIDs[name]})
		if !api.HasCode(err, api.CodeGateRefused) || api.ConvertError(err).Rehearsal != "" || !strings.Contains(err.Error(), "surge") {
			t.Errorf("the start of %s returned %#v: expected a refusal for the scenario surge, without another rehearsal to start", name, err)
		}
	}
	started := clustertest.RunJSON[api.Rollout](t, cluster, 0, "rollout", "start", rehearsalIDs["version"], "--change", paths["version"])
	refit := testsupport.RequireValue(cluster.Client.GetRehearsal(t.Context(), started.Rehearsal))
	expected := clustertest.RunJSON[api.Rehearsal](t, cluster, 0, "rehearse", paths["version"])
	testsupport.AssertEqual(t, "started change", started.Change, expected.Change)
	testsupport.AssertEqual(t, "submitter of the new fit", refit.Submitter, expected.Submitter)
	if refit.Envelope.CPUCost >= spec.NewDefaultPolicy().Envelope.CPUCost {
		t.Errorf("the started envelope is %+v: expected a lower CPU factor than the policy's", refit.Envelope)
	}
}
