package verdict_test

import (
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// newShop returns a fleet in which web calls db, and idle calls nothing.
func newShop(t *testing.T, hostCount int, databaseCPU float64, configYAML string) *rehearsal.Fleet {
	t.Helper()
	return testsupport.RequireValue(rehearsal.NewFleet(snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{
			{Name: "db", HostCount: hostCount, CPU: databaseCPU}, {Name: "web", HostCount: 12, CPU: 0.3}, {Name: "idle", HostCount: 3, CPU: 0.1},
		},
		Calls: []snapshottest.Call{{Caller: "web", Callee: "db", Share: 1}}, SparesPerZone: 15, ConfigYAML: configYAML,
	})))
}

func parseChange(fleet *rehearsal.Fleet, fields string) *spec.Change {
	change := testsupport.RequireValue(spec.ParseChange("change", []byte("{"+fields+"}")))
	return fleet.Snapshot.Config.PinEnvelope(&change, spec.NewDefaultPolicy().Envelope)
}

type rehearsalResult struct {
	verdict.Assessment
	verdicts []verdict.Verdict
	failed   []string
}

// rehearseChange evaluates the named built-in scenarios, or all of them.
func rehearseChange(t *testing.T, fleet *rehearsal.Fleet, change *spec.Change, scenarioNames ...string) (result rehearsalResult) {
	t.Helper()
	scenarios := testsupport.RequireValue(spec.SelectScenarios(scenario.ListBuiltIn(), scenarioNames))
	outcomes, err := rehearsal.Executor{}.Rehearse(t.Context(), fleet, change, scenarios, nil)
	testsupport.RequireNoError(t, err)
	var encoded [][]byte
	for _, outcome := range outcomes {
		result.verdicts = append(result.verdicts, outcome.Verdict)
		encoded = append(encoded, testsupport.RequireValue(json.Marshal(outcome.Verdict)))
		if outcome.Verdict.Result == verdict.Fail {
			result.failed = append(result.failed, outcome.Verdict.Scenario)
		}
	}
	result.Assessment = verdict.Assess(result.verdicts)
	for _, key := range result.Unverified {
		if !strings.Contains(key.Reason, ". Risk: ") || !strings.Contains(key.Reason, ". Remedy: ") {
			t.Errorf("the reason %q lacks a risk or a remedy; build it with formatReason", key.Reason)
		}
	}
	if decoded, err := verdict.AssessEncoded(encoded); err != nil || !reflect.DeepEqual(decoded, result.Assessment) {
		t.Errorf("assessment from JSON is %+v with error %v, expected %+v", decoded, err, result.Assessment)
	}
	return result
}

func TestRemovingAProtectionFailsTheScenarioThatNeedsIt(t *testing.T) {
	for _, test := range []struct{ settings, edit, scenario string }{
		{"", "autoscaler.enabled: false", "changed-load-ramp"},
		{"", "autoscaler.max_hosts: 13", "changed-load-ramp"},
		{"", "autoscaler.min_hosts: 1", "caller-outage"},
		{"autoscaler.min_hosts: 1, autoscaler.scale_down_window: 1h", "autoscaler.scale_down_window: 0s", "caller-outage"},
		{"autoscaler.enabled: false", "replicas: 5", "changed-load-ramp"},
		{"", "repair.enabled: false", "changed-hangs"},
		{"", "repair.startup_grace: 30s, repair.failure_threshold: 1, repair.restarts_before_reimage: 0", "changed-crashes"},
		{"", "repair.max_unhealthy: 1", "changed-false-health"},
		{"repair.enabled: false", "restart_on_exit: false", "changed-crashes"},
		{"startup_time: 90s", "crash_after: 168h", "aged-hosts"},
		{"autoscaler.enabled: false, replicas: 8", "pusher.auto_rollback: false", "later-bad-push"},
		{"autoscaler.enabled: false", "load_shedding: false", "surge-spike"},
	} {
		fleet := newShop(t, 12, 0.6, "services: {db: {"+test.settings+"}}")
		if result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], set: {"+test.edit+"}"), test.scenario); len(result.failed) == 0 {
			t.Errorf("{%s} passes %s", test.edit, test.scenario)
		}
	}
}

func TestAVerdictDoesNotDependOnHowTheChangeSpellsItsTargets(t *testing.T) {
	fleet := newShop(t, 12, 0.7, "defaults: {cpu_cost: 1.1}\nservices: {db: {cpu_cost: 1, autoscaler.enabled: false}}")
	var expected []string
	for _, services := range []string{"[db]", "[db, idle]", "all"} {
		change := parseChange(fleet, "services: "+services+", set: {cpu_cost: 1.1}")
		failed := rehearseChange(t, fleet, change, "steady-state", "changed-host-loss", "changed-restart", "surge-fleet", "hub-errors").failed
		if expected == nil {
			expected = failed
		}
		if len(failed) == 0 || !slices.Equal(failed, expected) {
			t.Errorf("services %s fail %v, expected the failures %v", services, failed, expected)
		}
	}
}

func TestSmallStepsAreBlockedAboveTheAbsoluteLimit(t *testing.T) {
	scenarios := testsupport.RequireValue(spec.ParseScenarios("test",
		[]byte("scenarios: [{name: surge, faults: [{kind: traffic_surge, factor: 2.5, at: 1h, duration: 1h}]}]")))
	// The surge overloads db by half at least, so each step of 2% is far inside the relative margin.
	for step := range 3 {
		fleet := newShop(t, 12, 0.7*math.Pow(1.02, float64(step)), "services: {db: {autoscaler.enabled: false}}")
		for factor, expected := range map[string]verdict.Result{"1.02": verdict.Fail, "0.98": verdict.Pass} {
			outcome, err := rehearsal.Executor{}.Evaluate(t.Context(), fleet, parseChange(fleet, "services: [db], multiply: {cpu_cost: "+factor+"}"), &scenarios[0])
			if err != nil || outcome.Verdict.Result != expected {
				t.Errorf("step %d, factor %s: result %s with error %v, expected %s", step, factor, outcome.Verdict.Result, err, expected)
			}
		}
	}
}

func TestAnInertPushExcusesOnlyBriefRestarts(t *testing.T) {
	const common = "keys: {mode: {inert: true}}\ndefaults: {autoscaler.enabled: false, reload: restart, membership_push: false, "
	for _, test := range []struct {
		name, settings, rollout string
		hostCount               int
		isBlocked               bool
	}{
		{"the only host restarts", "startup_time: 100s", "", 1, false},
		{"four hosts restart in turn", "startup_time: 100s", "", 4, false},
		{"four hosts restart at once", "startup_time: 100s", ", rollout: [{budget: 100%}]", 4, true},
		{"no host starts again", "startup_time: 8m, repair.restarts_before_reimage: 0, repair.max_unhealthy: 1", "", 4, true},
	} {
		fleet := newShop(t, test.hostCount, 0.3, common+test.settings+"}")
		result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], set: {mode: new}"+test.rollout), "no-fault")
		if (len(result.failed) > 0) != test.isBlocked || test.rollout != "" && !result.hasNote(verdict.NoteHarmOfPush) {
			t.Errorf("%s: verdict is %+v, expected a failure: %t", test.name, result.verdicts[0], test.isBlocked)
		}
	}
}

func TestTheSuggestedAcceptPassesTheChangeButNoWorseOne(t *testing.T) {
	fleet := newShop(t, 12, 0.6, "services: {db: {autoscaler.enabled: false}}")
	change := parseChange(fleet, "services: [db], multiply: {cpu_cost: 1.25}")
	refused := rehearseChange(t, fleet, change)
	if len(refused.failed) == 0 || len(refused.SuggestedAccept) == 0 {
		t.Fatalf("failures %v and suggestion %v, expected both", refused.failed, refused.SuggestedAccept)
	}
	for factor, isBlocked := range map[string]bool{"1.25": false, "3": true} {
		accepted := parseChange(fleet, "services: [db], multiply: {cpu_cost: "+factor+"}")
		accepted.Accept = refused.SuggestedAccept
		if result := rehearseChange(t, fleet, accepted, refused.failed...); (len(result.failed) > 0) != isBlocked {
			t.Errorf("factor %s with %v fails %v, expected a failure: %t", factor, accepted.Accept, result.failed, isBlocked)
		}
	}
	change.Accept = slices.Clone(refused.SuggestedAccept)
	for index := range change.Accept {
		change.Accept[index].Scenarios = refused.failed[:1]
	}
	if result := rehearseChange(t, fleet, change, refused.failed...); !slices.Equal(result.failed, refused.failed[1:]) {
		t.Errorf("an accept for %s leaves the failures %v, expected %v", refused.failed[0], result.failed, refused.failed[1:])
	}
}

func TestOpaqueKeysAreRehearsedAsTheEnvelopeAndAsACrash(t *testing.T) {
	const release = "services: [db], set: {release: v2}"
	relaxed, tight := newShop(t, 12, 0.2, ""), newShop(t, 60, 0.6, "services: {db: {autoscaler.enabled: false}}")
	if result := rehearseChange(t, relaxed, parseChange(relaxed, release)); len(result.failed) > 0 || result.Evidence != verdict.EvidenceBounded {
		t.Errorf("with headroom: failures %v and assessment %+v, expected a bounded pass", result.failed, result.Assessment)
	}
	result := rehearseChange(t, relaxed, parseChange(relaxed, release+", rollout: [{budget: 100%}]"), "no-fault")
	if violations := result.verdicts[0].Violations; len(violations) != 1 || violations[0].Check != verdict.CheckCrashContainment {
		t.Errorf("a single stage has the violations %+v, expected %s", violations, verdict.CheckCrashContainment)
	}
	result = rehearseChange(t, relaxed, parseChange(relaxed, release+", envelope: {cpu_cost: 1.001}"), "no-fault")
	if result.Evidence != verdict.EvidenceUnverified {
		t.Errorf("an envelope that stages cannot measure has the evidence %q", result.Evidence)
	}
	change := parseChange(tight, release)
	result = rehearseChange(t, tight, change, "no-fault", "surge-fleet", "zone-loss-1")
	if len(result.failed) == 0 || result.SuggestedEnvelope == nil {
		t.Fatalf("without headroom: failures %v and assessment %+v, expected a suggested envelope", result.failed, result.Assessment)
	}
	change.Envelope = *result.SuggestedEnvelope
	result = rehearseChange(t, tight, change, "no-fault", "surge-fleet", "zone-loss-1")
	if len(result.failed) > 0 || result.Evidence != verdict.EvidenceBounded {
		t.Errorf("the suggested envelope %+v fails %v, with the evidence %q", change.Envelope, result.failed, result.Evidence)
	}
}

func TestUnverifiedKeysNameWhatIsMissing(t *testing.T) {
	const stated = "autoscaler.enabled: true, load_shedding: true"
	for _, test := range []struct{ settings, edit, scenario, expectedReason string }{
		{"", "set: {repair.startup_grace: 60s}", "changed-restart", "startup_time (assumed 20s)"},
		{"startup_time: 20s", "set: {repair.startup_grace: 60s}", "changed-restart", ""},
		{"startup_time: 20s", "multiply: {repair.startup_grace: 0.5}", "changed-restart", "repair.startup_grace (assumed 2m)"},
		{"startup_time: 20s", "set: {repair.startup_grace: 60s}", "surge-fleet", "no scenario exercises"},
		{"", "multiply: {cpu_cost: 1.01}", "no-fault", "load_shedding"},
		{"", "multiply: {cpu_cost: 0.99}", "no-fault", ""},
		{stated, "multiply: {cpu_cost: 1.01}", "no-fault", ""},
		{stated + ", autoscaler.target_cpu: 0.2", "multiply: {cpu_cost: 1.01}", "no-fault", "does not follow the recording: its host count"},
		{"autoscaler.enabled: false", "set: {autoscaler.max_hosts: 2}", "no-fault", ""},
		{"autoscaler.enabled: false, load_shedding: true", "multiply: {cpu_cost: 1.01, autoscaler.target_cpu: 1.01}", "no-fault", ""},
		{"", "set: {pusher.max_error_rate: 1}", "later-bad-push", "every later change"},
		{"", "set: {concurrency: 4}", "no-fault", "service_metrics.csv"},
		{"", "multiply: {memory_limit: 0.5}", "no-fault", "memory column"},
		{"", "multiply: {memory_limit: 2, memory_cost: 0.9}", "no-fault", ""},
		{"", "multiply: {memory_limit: 2, memory_cost: 1.1}", "no-fault", "memory column"},
		{"autoscaler.metric: memory", "multiply: {memory_limit: 2}", "no-fault", "memory column"},
		{stated, "set: {pod.added_limits: app.cpu}", "no-fault", "first CPU or memory limit"},
	} {
		fleet := newShop(t, 12, 0.4, "services: {db: {"+test.settings+"}}")
		result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], "+test.edit), "no-fault", test.scenario)
		isUnverified := result.Evidence == verdict.EvidenceUnverified
		if isUnverified != (test.expectedReason != "") || !strings.Contains(fmt.Sprint(result.Unverified), test.expectedReason) {
			t.Errorf("{%s} on {%s}: unverified is %+v, expected the reason %q", test.edit, test.settings, result.Unverified, test.expectedReason)
		}
	}
}

func TestAnEditOfAnAutoscalerThatTheImportLacksIsUnverified(t *testing.T) {
	fleet := newShop(t, 12, 0.4, "imported: {db: {autoscaler.enabled: false}}")
	result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], set: {autoscaler.max_hosts: 2}"), "no-fault")
	testsupport.AssertEqual(t, fmt.Sprint("reason in ", result.Unverified), strings.Contains(fmt.Sprint(result.Unverified), "the import found no autoscaler"), true)
}

func TestEditsHaveCurrentValuesInOneSpellingAndNoSecret(t *testing.T) {
	recorded := newShop(t, 12, 0.2, "defaults: {db_password: old-secret}")
	pushed := snapshot.Push{Service: "db", Edit: spec.Edit{Set: spec.Settings{"max_retries": "4"}}}
	fleet := testsupport.RequireValue(recorded.Derive(testsupport.RequireValue(recorded.Snapshot.DeriveMix(snapshot.Mix{Pushes: []snapshot.Push{pushed}}))))
	change := parseChange(fleet, "services: [db], set: {db_password: new-secret, startup_time: 60s}, multiply: {max_retries: 0.5}")
	result := rehearseChange(t, fleet, change, "no-fault")
	expected := []verdict.KeyEdit{
		{Service: "db", Key: "db_password", Old: spec.RedactedValue, New: spec.RedactedValue},
		{Service: "db", Key: "max_retries", Old: "4", New: "2"},
		{Service: "db", Key: "startup_time", Old: "20s", New: "1m"},
	}
	if !slices.Equal(result.Edits, expected) {
		t.Errorf("edits are %+v, expected %+v", result.Edits, expected)
	}
}

func TestAVerdictDoesNotDependOnTheOrderOrTheEncodingOfPairs(t *testing.T) {
	fleet := newShop(t, 4, 0.7, "services: {db: {autoscaler.enabled: false, reload: restart, startup_time: 60s}}")
	change := parseChange(fleet, "services: [db], set: {release: v2}, envelope: {cpu_cost: 1.5}")
	expected := rehearseChange(t, fleet, change, "no-fault").verdicts[0]
	evaluation, err := verdict.NewEvaluation(fleet.Prepared, scenario.NewResolver(&fleet.Snapshot.Fleet), change, &scenario.ListBuiltIn()[0])
	testsupport.RequireNoError(t, err)
	step := evaluation.Next()
	for ; step.Verdict == nil; step = evaluation.Next() {
		requests := slices.Concat(step.Needed, step.Probable)
		request := requests[len(requests)-1]
		control := testsupport.RequireValue(rehearsal.ReferenceExecutor.ExecuteRun(t.Context(), fleet, verdict.ControlOf(request.Run)))
		candidate := testsupport.RequireValue(rehearsal.ReferenceExecutor.ExecuteRun(t.Context(), fleet, request.Run))
		pair := testsupport.RequireValue(verdict.ComparePair(fleet.Prepared, request.Run, verdict.NewControl(control), candidate))
		if !request.Key.IsFirst() {
			testsupport.RequireNoError(t, pair.UnmarshalBinary(testsupport.RequireValue(pair.MarshalBinary())))
		}
		evaluation.Add(request, pair)
	}
	if expected.Result != verdict.Fail || !reflect.DeepEqual(*step.Verdict, expected) {
		t.Errorf("verdict is %+v, expected the failure %+v", *step.Verdict, expected)
	}
}

func TestInteractionsHaveOnlyRealLoops(t *testing.T) {
	for _, test := range []struct{ settings, change, scenario, expectedLoops string }{
		{
			"autoscaler.enabled: false, load_shedding: false, repair.enabled: false", "services: [web], set: {max_retries: 3, retry_budget: 3}",
			"callee-outage", "[[traffic.overload traffic.retry]]",
		},
		{"restart_on_exit: false, repair.max_unhealthy: 1", "services: [db], set: {crash_after: 2h}", "steady-state", "[]"},
	} {
		fleet := newShop(t, 12, 0.5, "services: {db: {"+test.settings+"}}")
		result := rehearseChange(t, fleet, parseChange(fleet, test.change), test.scenario)
		var loops [][]string
		for _, interaction := range result.verdicts[0].Interactions {
			if interaction.Cyclic {
				loops = append(loops, interaction.Chain)
			}
		}
		if len(result.failed) == 0 || fmt.Sprint(loops) != test.expectedLoops {
			t.Errorf("{%s}: verdict is %+v, expected a failure with the loops %s", test.change, result.verdicts[0], test.expectedLoops)
		}
	}
}

func TestClearHarmFailsAtTheFirstDecision(t *testing.T) {
	fleet := newShop(t, 12, 0.6, "services: {db: {autoscaler.enabled: false}}")
	for factor, pairCount := range map[string]int{"2": 2, "1.4": 4} {
		result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], multiply: {cpu_cost: "+factor+"}"), "surge-fleet").verdicts[0]
		if result.Result != verdict.Fail || len(result.Violations) == 0 || result.Replicates != pairCount {
			t.Errorf("factor %s: verdict is %+v, expected a failure after %d pairs", factor, result, pairCount)
		}
	}
}

func TestRestoredTrafficExcusesSheddingButNoCollapse(t *testing.T) {
	scenarios := testsupport.RequireValue(spec.ParseScenarios("test", []byte(`scenarios: [{name: loss, faults: [
		{kind: host_loss, hosts: [uploads-0000, images-0000], at: 1h, duration: 1h}]}]`)))
	for settings, expected := range map[string]verdict.Result{"load_shedding: true": verdict.Pass, "load_shedding: false": verdict.Fail} {
		fleet := testsupport.RequireValue(rehearsal.NewFleet(snapshottest.New(t, snapshottest.Fleet{
			Services: []snapshottest.Service{{Name: "uploads", HostCount: 1, CPU: 0.2}, {Name: "images", HostCount: 3, CPU: 0.85}},
			Calls:    []snapshottest.Call{{Caller: "uploads", Callee: "images", Share: 0.3, Kind: snapshot.CallSoft}}, SparesPerZone: 3,
			ConfigYAML: "defaults: {autoscaler.enabled: false, repair.enabled: false}\nservices: {images: {" + settings + "}}",
		})))
		outcome, err := rehearsal.Executor{}.Evaluate(t.Context(), fleet, parseChange(fleet, "services: [uploads], set: {replicas: 3}"), &scenarios[0])
		if err != nil || outcome.Verdict.Result != expected {
			t.Errorf("{%s}: verdict is %+v with error %v, expected %s", settings, outcome.Verdict, err, expected)
		}
	}
}

func TestAddedHostsPassEveryScenario(t *testing.T) {
	for hostCount := 1; hostCount <= 4; hostCount++ {
		fleet := newShop(t, hostCount, 0.4, "services: {db: {autoscaler.enabled: false}}")
		change := parseChange(fleet, fmt.Sprintf("services: [db], set: {replicas: %d}", 2*hostCount))
		if failed := rehearseChange(t, fleet, change).failed; len(failed) > 0 {
			t.Errorf("twice %d hosts fail %v", hostCount, failed)
		}
	}
}
