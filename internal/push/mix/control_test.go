package mix

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestPushedHostLimitHoldsAgainstAContradictingRecording(t *testing.T) {
	f := newSmallFleet(t)
	f.commitChange("edits: [{services: [api], set: {autoscaler.min_hosts: 10}}, {services: [web], set: {autoscaler.max_hosts: 3}}]")
	f.recording.Config.Defaults["autoscaler.min_hosts"], f.recording.Config.Defaults["autoscaler.max_hosts"] = "4", "8"
	pinned := f.pinCommitted()
	for service, expected := range map[string]int{"api": 10, "web": 3} {
		limits := testsupport.RequireValue(pinned.Config.Resolve(service, spec.Inferred{}, pinned.ListCurrentEdits(service, nil)...)).Autoscaler
		testsupport.AssertEqual(t, "limits of "+service, []int{limits.MinHosts, limits.MaxHosts}, []int{expected, expected})
	}
}

// startOnFiles starts a rollout once the hosts of api have reported the files, in which "" stands for the previous one.
func (f *testFleet) startOnFiles(fields string, files ...string) (id string) {
	change := parseChange(fields)
	targets := testsupport.RequireValue(f.resolveEdits(change).BuildTargets(nil))
	id = fmt.Sprint("rollout-", f.state.GetProgress().Number)
	f.commitDecision(func(d *plan.Decision) error {
		return d.QueueRollout(plan.Request{ID: id, Plan: change.GetStages(), ApprovedDrift: []string{"api"}}, targets)
	})
	for index := range f.recording.Services[0].Slots {
		f.reportValues("api", files[min(index, len(files)-1)], index)
	}
	f.takeStep(plan.StepStart, id)
	return id
}

func TestACapturedValueIsRehearsedOnlyIfItSaysMoreThanFleetYAML(t *testing.T) {
	f := newSmallFleet(t)
	f.startOnFiles("services: [api], set: {threads: 8, hostname: new, drain_time: 1m, injected_cpu_request: 1}", "threads: 16, hostname: own")
	testsupport.AssertEqual(t, "snapshot after the capture of known and of opaque values", f.pinCommitted().ID, f.pinMix(BuildCommitted(&f.recording.Fleet, nil)).ID)
	f.startOnFiles("services: [api], set: {max_retries: 1}", "max_retries: 7", "max_retries: 5")
	testsupport.AssertEqual(t, "modelled values", describeValues(f.pinCommitted(), nil, "max_retries"), "[5 5 5 5 5]")
	_, committed := f.pinStage(f.startRollout("services: [api], set: {flag: 1}"), "api-0000")
	testsupport.AssertEqual(t, "those of a stage", describeValues(committed, nil, "max_retries"), "[7 5 5 5 5]")
}

func TestAValueThatTheModelRejectsIsLeftOut(t *testing.T) {
	f := newSmallFleet(t)
	committed := revision.Revision{Paths: revision.NewPaths("drain_time", "injected_cpu_request", "threads")}
	for path, value := range map[revision.Path]revision.Value{"drain_time": "45", "injected_cpu_request": `"100m"`, "threads": "8"} {
		committed = committed.SetPath("", path, revision.Values{{Path: path, Value: value}}, revision.Source{Rollout: "migrated"})
	}
	f.state.SetService(&plan.Service{Name: "api", Committed: committed})
	testsupport.AssertEqual(t, "edits", f.pinCommitted().ListCurrentEdits("api", nil), []spec.Edit{{Set: spec.Settings{"threads": "8"}, IsHeld: true}})
}

func TestNumericSettingOfAnUpgradedControllerIsNoSecret(t *testing.T) {
	f := newSmallFleet(t)
	f.commitChange("services: all, controllers: {autoscaler: {executable: ./autoscaler, settings: {autoscaler.token_rate: 4}}}")
	f.commitChange("services: [api], set: {autoscaler.token_rate: 6}")
	testsupport.AssertEqual(t, "value", resolveValue(f.pinCommitted(), nil, nil, "autoscaler.token_rate"), "6")
}

func TestAnEscapedKeyKeepsItsName(t *testing.T) {
	f := newTestFleet(t, snapshottest.Fleet{Services: []snapshottest.Service{{Name: "api", HostCount: 1, CPU: 0.4}}, ConfigYAML: "{keys: {.replicas: {}}, defaults: {.replicas: 2}}"})
	f.commitChange("services: [api], set: {.replicas: 5}")
	testsupport.AssertEqual(t, "pushed values", f.pinCommitted().ListCurrentEdits("api", nil)[0].Set, spec.Settings{".replicas": "5"})
}

func TestAMemberFollowsAnEarlierRemovalOfItsMapping(t *testing.T) {
	f := newSmallFleet(t)
	f.commitChange("services: [api], unset: [db]")
	f.commitChange("services: [api], set: {db.user: b}")
	pinned := f.pinCommitted()
	testsupport.AssertEqual(t, "members", []spec.Value{resolveValue(pinned, nil, nil, "db.user"), resolveValue(pinned, nil, nil, "db.pool.max")}, []spec.Value{"b", ""})
}

func TestPlatformIsChangedFromTheFirstStage(t *testing.T) {
	const key, fields = "platform.reimage_time", "services: all, set: {platform.reimage_time: 2h}"
	f := newSmallFleet(t)
	slow, other := f.startOnFiles(fields, ""), f.startRollout("services: [api], set: {flag: 1}")
	live, _ := f.pinStage(other, "api-0001")
	testsupport.AssertEqual(t, "edits before the first stage", len(live.ListCurrentEdits("", nil)), 0)

	f.reportValues("api", key+": 2h", 0)
	live, committed := f.pinStage(other, "api-0001")
	testsupport.AssertEqual(t, "value in another rollout's stage", testsupport.RequireValue(ResolveValues(&live.Fleet, nil, "", ""))[key].Value, "2h")
	testsupport.AssertEqual(t, "edits of its committed mix", len(committed.ListCurrentEdits("", nil)), 0)

	live, _ = f.pinStage(slow, "api-0001")
	edit, _ := live.GetChangeEdit(parseChange(fields), "", nil)
	testsupport.AssertEqual(t, "edits of its own control", len(live.ListCurrentEdits("", nil)), 0)
	testsupport.AssertEqual(t, "value in its own candidate", edit.Set[key], "2h")

	f.abortRollout(slow)
	_, committed = f.pinStage(other, "api-0001")
	testsupport.AssertEqual(t, "value after its abort", testsupport.RequireValue(ResolveValues(&committed.Fleet, nil, "", ""))[key].Value, "2h")
}

func TestAStageHasWhatTheHostsHold(t *testing.T) {
	const fields = "services: [api], multiply: {cpu_cost: 2}"
	f := newSmallFleet(t)
	f.commitRollout(f.startOnFiles("services: [api], set: {max_retries: 1}", "max_retries: 5"))
	f.reportValues("api", "max_retries: 1", 0, 1, 2)
	other := f.startOnFiles("services: [api], set: {memory_cost: 3}", "max_retries: 1", "max_retries: 1", "max_retries: 1", "max_retries: 5")
	id := f.startOnFiles(fields, "max_retries: 1", "max_retries: 1, memory_cost: 3", "max_retries: 9", "max_retries: 5")
	f.reportValues("api", "max_retries: 1, cpu_cost: 2", 0)
	live, committed := f.pinStage(id, "api-0001")
	for key, expected := range map[string][3]string{
		"cpu_cost":    {"[1 1 1 1 1]", "[2 2 1 1 1]", "[2 2 2 2 2]"},
		"memory_cost": {"[1 3 1 1 1]", "[1 3 1 1 1]", "[1 1 1 1 1]"},
		"max_retries": {"[1 1 9 5 1]", "[1 1 9 5 1]", "[1 1 1 1 1]"},
	} {
		actual := [3]string{describeValues(live, nil, key), describeValues(live, parseChange(fields), key), describeValues(committed, parseChange(fields), key)}
		testsupport.AssertEqual(t, key+" in the live control, the live candidate and the committed candidate", actual, expected)
	}
	testsupport.AssertEqual(t, "a concurrent push of "+other, []bool{live.HasConcurrentPush("api"), committed.HasConcurrentPush("api")}, []bool{true, false})
}

func TestALiveControllerHasOnlyTheValuesOfItsAgent(t *testing.T) {
	const key = "autoscaler.max_hosts"
	f := newSmallFleet(t)
	f.commitChange("services: [api], set: {" + key + ": 20}")
	f.startOnFiles("services: [api], set: {"+key+": 40}", key+": 20")
	id := f.startRollout("services: [api], set: {cpu_cost: 2}")
	f.reportValues("api", key+": 40", 0)
	for _, step := range []struct{ file, expected string }{{"", "40"}, {key + ": 20", "20"}, {key + ": 10", "10"}} {
		if step.file != "" {
			f.reportFile(plan.Identity{Name: "controllers", Service: "api", IsController: true}, step.file)
		}
		live, _ := f.pinStage(id, "api-0001")
		config := testsupport.RequireValue(live.Config.Resolve("api", spec.Inferred{}, live.ListServiceEdits("api")...))
		testsupport.AssertEqual(t, "limit with the controller's file "+step.file, fmt.Sprint(config.Autoscaler.MaxHosts), step.expected)
	}
}

func TestACatchUpGivesEachHostItsCommittedValues(t *testing.T) {
	f := newSmallFleet(t)
	f.state.SetPolicy(plan.Policy{MaxStageHosts: 10, MaxActiveHosts: 10, MaxServicePercent: 100 * spec.One})
	f.commitRollout(f.startOnFiles("rollout: [{budget: 100%, bake: 1s}], edits: [{services: [api], set: {max_retries: 1, version: 2}}, "+
		"{services: [api], zones: [east-1], set: {max_retries: 3}}]", "max_retries: 5"))
	step := f.state.PlanStep(plan.Claim{Service: "api"}, func() *plan.Usage { return f.state.NewUsage() }, func(string) bool { return true })
	step.Writes = step.Writes[:3]
	difference, err := BuildCatchUp(&f.recording.Fleet, step, &testsupport.RequireValue(f.state.ListRequiredMixes(step))[0])
	pinned := f.pinMix(difference.Mix, err)
	testsupport.RequireNoError(t, pinned.NewChangeValidator().ValidateChange(difference.Change))
	testsupport.AssertEqual(t, "control", describeValues(pinned, nil, "max_retries"), "[5 5 5 5 1]")
	testsupport.AssertEqual(t, "candidate", describeValues(pinned, difference.Change, "max_retries"), "[3 1 1 5 1]")
	testsupport.AssertEqual(t, "opaque keys", pinned.Config.ListOpaqueKeys(difference.Change), []string{"version"})
}

// BenchmarkPinCommitted measures the leader's work for one mix, once five keys of each of 3,000 services were pushed.
func BenchmarkPinCommitted(b *testing.B) {
	var description snapshottest.Fleet
	for index := range 3000 {
		description.Services = append(description.Services, snapshottest.Service{Name: fmt.Sprintf("service%04d", index), HostCount: 2, CPU: 0.4})
	}
	f := newTestFleet(b, description)
	f.commitChange("services: all, set: {key0: new, key1: new, key2: new, key3: new, max_retries: 1}")
	for b.Loop() {
		f.pinCommitted()
	}
}
