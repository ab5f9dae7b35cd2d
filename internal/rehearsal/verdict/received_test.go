package verdict_test

import (
	"fmt"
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

func TestAddedCallsDoNotRelyOnTheAssumedAutoscalerOfAnyCallee(t *testing.T) {
	fleet := testsupport.RequireValue(rehearsal.NewFleet(snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "web", HostCount: 6, CPU: 0.1}, {Name: "api", HostCount: 6, CPU: 0.1}, {Name: "db", HostCount: 6, CPU: 0.4}},
		Calls:    []snapshottest.Call{{Caller: "web", Callee: "api", Share: 1}, {Caller: "api", Callee: "db", Share: 1}}, SparesPerZone: 8,
		ConfigYAML: "defaults: {load_shedding: true}\nservices: {web: {autoscaler.enabled: false}, api: {autoscaler.enabled: false}}",
	})))
	for factor, isUnverified := range map[string]bool{"1.35": true, "1.02": false} {
		unverified := fmt.Sprint(rehearseChange(t, fleet, parseChange(fleet, "services: [web], set: {call_factor: "+factor+"}"), "steady-state").Unverified)
		testsupport.AssertEqual(t, "entry for db in "+unverified, strings.Contains(unverified, "it adds load to db"), isUnverified)
	}
}

func TestAnotherVersionDoesNotClearTheCrashTest(t *testing.T) {
	fleet := newStatedFleet(t, snapshottest.Fleet{Services: []snapshottest.Service{{Name: "web", HostCount: 24, CPU: 0.1}, {Name: "db", HostCount: 6, CPU: 0.1}}})
	change := parseChange(fleet, "edits: [{services: [db], set: {image: v2}}, {services: [web], set: {banner: sale}}], rollout: [{budget: 1}, {budget: 100%}]")
	violations := rehearseChange(t, fleet, change, "no-fault").verdicts[0].Violations
	if len(violations) == 0 || violations[0].Check != verdict.CheckCrashContainment || violations[0].Service != "db" {
		t.Errorf("the violations are %+v; expected %s of db", violations, verdict.CheckCrashContainment)
	}
}

func TestTheHostsOfAReturnDoNotMakeAnEnvelopeMeasurable(t *testing.T) {
	fleet := newStatedFleet(t, snapshottest.Fleet{Services: []snapshottest.Service{{Name: "web", HostCount: 24, CPU: 0.1}, {Name: "db", HostCount: 2, CPU: 0.1}}})
	change := parseChange(fleet, "services: [db, web], set: {image: v1}, envelope: {cpu_cost: 1.1}")
	testsupport.AssertEqual(t, "unverified keys without a return", len(rehearseChange(t, fleet, change, "no-fault").Unverified), 0)
	returning := *change
	returning.Returns = map[string]spec.Return{"web": {Rollout: "earlier", Effect: spec.Envelope{CPUCost: spec.One, StartupTime: spec.One}}}
	testsupport.AssertEqual(t, "evidence", rehearseChange(t, fleet, &returning, "no-fault").Evidence, verdict.EvidenceUnverified)
}

func TestAModelledEditBesideServiceEnvelopesHasValidPairs(t *testing.T) {
	fleet := newChainFleet(t)
	change := parseChange(fleet, "services: [api, db], set: {image: v2, drain_time: 5m}, envelope: {cpu_cost: 1.1, startup_time: 1.25}, service_envelopes: {db: {cpu_cost: 1.04}}")
	evaluation := testsupport.RequireValue(verdict.NewEvaluation(fleet.Prepared, scenario.NewResolver(&fleet.Snapshot.Fleet), change, &scenario.ListBuiltIn()[0]))
	request := evaluation.NewRequest(verdict.PairKey{EnvelopeStep: -1})
	testsupport.RequireNoError(t, fleet.Snapshot.NewChangeValidator().ValidateChange(request.Run.Change))
	testsupport.AssertEqual(t, "service envelopes of the pair without an envelope", len(request.Run.Change.ServiceEnvelopes), 0)
}

func TestTheBaselineHasTheControllersBeforeEveryUpgrade(t *testing.T) {
	recorded := newChainFleet(t)
	executable := []byte("upgraded autoscaler")
	digest := snapshot.ComputeDigest(executable)
	recorded.Snapshot.AddChunks(map[string][]byte{digest: executable})
	fleet := deriveFleet(recorded, snapshot.Mix{Controllers: map[spec.ControllerName]spec.ControllerProcess{spec.Autoscaler: {Executable: "autoscaler", Digest: digest}}})
	change, source := parseChange(fleet, "services: [db], multiply: {cpu_cost: 1.01}"), &spec.Scenario{Name: "steady"}
	evaluation := testsupport.RequireValue(verdict.NewEvaluation(fleet.Prepared, scenario.NewResolver(&fleet.Snapshot.Fleet), change, source))
	testsupport.AssertEqual(t, "controllers of the baseline", evaluation.NewRequest(verdict.PairKey{Kind: verdict.PairBaseline}).Run.Change.Controllers,
		map[spec.ControllerName]spec.ControllerProcess{spec.Autoscaler: {}})
}

func TestTheBaselineHasAnAcceptedController(t *testing.T) {
	recorded := newChainFleet(t)
	newControllers := func(executable string) map[spec.ControllerName]spec.ControllerProcess {
		digest := snapshot.ComputeDigest([]byte(executable))
		recorded.Snapshot.AddChunks(map[string][]byte{digest: []byte(executable)})
		return map[spec.ControllerName]spec.ControllerProcess{spec.Autoscaler: {Executable: executable, Digest: digest}}
	}
	accepted := newControllers("accepted")
	for current, expected := range map[string]map[spec.ControllerName]spec.ControllerProcess{"accepted": nil, "later": accepted} {
		fleet := deriveFleet(recorded, snapshot.Mix{Controllers: newControllers(current), AcceptedControllers: accepted})
		change, source := parseChange(fleet, "services: [db], multiply: {cpu_cost: 1.01}"), &spec.Scenario{Name: "steady"}
		evaluation := testsupport.RequireValue(verdict.NewEvaluation(fleet.Prepared, scenario.NewResolver(&fleet.Snapshot.Fleet), change, source))
		testsupport.AssertEqual(t, "restored controllers under "+current, evaluation.NewRequest(verdict.PairKey{Kind: verdict.PairBaseline}).Run.Change.Controllers, expected)
	}
}

// Its restarts would excuse errors of db that the edit of its controller causes.
func TestTheInertPushRestartsOnlyTheHostsThatTheChangeRestarts(t *testing.T) {
	fleet := newStatedFleet(t, snapshottest.Fleet{
		Services:   []snapshottest.Service{{Name: "db", HostCount: 1, CPU: 0.3}, {Name: "web", HostCount: 1, CPU: 0.3}},
		ConfigYAML: "services: {db: {reload: restart}, web: {reload: restart}}",
	})
	for _, controlled := range []string{"[db]", "all"} {
		change := parseChange(fleet, "edits: [{services: "+controlled+", set: {repair.backoff: 2m}}, {services: [web], multiply: {cpu_cost: 0.99}}]")
		evaluation := testsupport.RequireValue(verdict.NewEvaluation(fleet.Prepared, scenario.NewResolver(&fleet.Snapshot.Fleet), change, &scenario.ListBuiltIn()[0]))
		pair, _, err := rehearsal.Executor{}.ExecutePair(t.Context(), fleet, evaluation.NewRequest(verdict.PairKey{Kind: verdict.PairPlannedPush}).Run)
		testsupport.RequireNoError(t, err)
		var failing []string
		for _, m := range pair.Measurements {
			if m.Check == verdict.CheckFailedRequests && m.Candidate > m.Control {
				failing = append(failing, fleet.Snapshot.Services[m.Service].Name)
			}
		}
		testsupport.AssertEqual(t, "services with errors in the inert push", failing, []string{"web"})
	}
}

func TestTheGroupingOfACostAndATargetDoesNotAlterAVerdict(t *testing.T) {
	fleet := newStatedFleet(t, snapshottest.Fleet{
		Services:   []snapshottest.Service{{Name: "web", HostCount: 24, CPU: 0.5}},
		ConfigYAML: "services: {web: {autoscaler.enabled: true, autoscaler.target_cpu: 0.5, autoscaler.min_hosts: 3, autoscaler.max_hosts: 60}}",
	})
	encodeWith := func(fields string) []string {
		return encodeVerdicts(t, rehearsal.Executor{}, fleet, parseChange(fleet, fields), "no-fault", "rollback", "push-without-metrics")
	}
	testsupport.AssertEqual(t, "verdicts of two edits",
		encodeWith("edits: [{services: [web], multiply: {cpu_cost: 0.3}}, {services: [web], multiply: {autoscaler.target_cpu: 0.3}}]"),
		encodeWith("services: [web], multiply: {cpu_cost: 0.3, autoscaler.target_cpu: 0.3}"))
}

func TestAReturnWithoutAnEffectNeedsNoFidelity(t *testing.T) {
	fleet := newShop(t, 12, 0.4, "services: {db: {autoscaler.enabled: true, load_shedding: true, autoscaler.target_cpu: 0.2}}")
	for cpuCost, needsFidelity := range map[spec.Ratio]bool{spec.One: false, spec.One * 11 / 10: true} {
		returns := map[string]spec.Return{"db": {Rollout: "earlier", Effect: spec.Envelope{CPUCost: cpuCost, StartupTime: spec.One}}}
		change := fleet.Snapshot.Config.AddReturns(parseChange(fleet, "services: [db], set: {image: v1}"), returns, []string{"db"})
		unverified := fmt.Sprint(rehearseChange(t, fleet, change, "no-fault").Unverified)
		testsupport.AssertEqual(t, "deviation in "+unverified, strings.Contains(unverified, "does not follow the recording"), needsFidelity)
	}
}

func TestALocalReferenceHasTheControllerBeforeEveryUpgrade(t *testing.T) {
	recorded := newChainFleet(t)
	newControllers := func(executable string) map[spec.ControllerName]spec.ControllerProcess {
		digest := snapshot.ComputeDigest([]byte(executable))
		recorded.Snapshot.AddChunks(map[string][]byte{digest: []byte(executable)})
		return map[spec.ControllerName]spec.ControllerProcess{spec.Autoscaler: {Executable: executable, Digest: digest}}
	}
	upgrade := &spec.Change{Services: spec.ServiceSet{Group: spec.GroupAll}, Controllers: newControllers("later")}
	fleet := deriveFleet(recorded, snapshot.Mix{Controllers: newControllers("current"), Pushes: []snapshot.Push{newPush("api", "call_factor", "0.7")}})
	evaluation := testsupport.RequireValue(verdict.NewEvaluation(fleet.Prepared, scenario.NewResolver(&fleet.Snapshot.Fleet), upgrade, &spec.Scenario{Name: "steady"}))
	local := evaluation.NewRequest(verdict.PairKey{Kind: verdict.PairLocalBaseline}).Run.Change
	testsupport.AssertEqual(t, "controllers", local.Controllers, map[spec.ControllerName]spec.ControllerProcess{spec.Autoscaler: {}})
	testsupport.AssertEqual(t, "restored keys", local.ListKeys(), nil)
}
