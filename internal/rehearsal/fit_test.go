package rehearsal

import (
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// The only surge comes early in the push, when small stages have reached few hosts.
func TestFittedStagesDoNotHideTheHarmOfAValue(t *testing.T) {
	fleet := testsupport.RequireValue(NewFleet(snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "web", HostCount: 200, CPU: 0.5}}, ConfigYAML: "defaults: {autoscaler.enabled: false}",
	})))
	surge := spec.Fault{Kind: spec.FaultTrafficSurge, Factor: spec.One * 3 / 2, At: 50 * spec.Minute, Duration: 10 * spec.Minute}
	scenarios := []spec.Scenario{{Name: "push-during-surge", Mode: spec.ModeStaged, Faults: []spec.Fault{surge}}}
	for fields, expected := range map[string]verdict.Result{"": verdict.Fail, "rollout: [{budget: 1, bake: 1h}, {budget: 1%}]": verdict.Pass} {
		change := testsupport.RequireValue(spec.ParseChange("change", []byte("{services: [web], multiply: {cpu_cost: 1.5}, "+fields+"}")))
		_, outcomes, err := Executor{}.FitAndRehearse(t.Context(), fleet, &change, scenarios, nil)
		testsupport.RequireNoError(t, err)
		testsupport.AssertEqual(t, "result with {"+fields+"}", outcomes[0].Verdict.Result, expected)
	}
}

// Four hosts consume a queue for 30 minutes in every two hours, and none runs in between.
func TestAServiceThatScalesToZeroCanGetANewVersion(t *testing.T) {
	const batchSize, periodSampleCount, activeSampleCount = 4, 240, 60
	worker := snapshottest.Service{Name: "worker", HostCount: 3 * batchSize, CPU: 0.3, GetMembership: func(slot int) (firstSample, lastSample int) {
		firstSample = slot/batchSize*periodSampleCount + activeSampleCount
		return firstSample, firstSample + activeSampleCount - 1
	}}
	fleet := testsupport.RequireValue(NewFleet(snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{worker}, SparesPerZone: 10,
		ConfigYAML: "defaults: {autoscaler.enabled: true, autoscaler.min_hosts: 1, autoscaler.max_hosts: 10, platform.provision_time: 5s}",
	})))
	scenarios := []spec.Scenario{{Name: "no-fault", Mode: spec.ModeStaged}, {Name: "steady-state"}}
	for fields, expected := range map[string]verdict.Result{"": verdict.Pass, "envelope: {cpu_cost: 1.2}": verdict.Fail} {
		change := testsupport.RequireValue(spec.ParseChange("change", []byte("{services: [worker], set: {image: v2}, "+fields+"}")))
		_, outcomes, err := Executor{}.FitAndRehearse(t.Context(), fleet, fleet.Snapshot.Config.StartFit(&change, spec.NewDefaultPolicy().Envelope), scenarios, nil)
		testsupport.RequireNoError(t, err)
		testsupport.AssertEqual(t, "results with {"+fields+"}", [2]verdict.Result{outcomes[0].Verdict.Result, outcomes[1].Verdict.Result}, [2]verdict.Result{expected, expected})
	}
}

func TestTheRemedyForALackOfHeadroomStartsFromTheChangedSize(t *testing.T) {
	fleet := testsupport.RequireValue(NewFleet(snapshottest.New(t, snapshottest.Fleet{
		Services:   []snapshottest.Service{{Name: "web", HostCount: 20, CPU: 0.7}},
		ConfigYAML: "defaults: {autoscaler.enabled: false, replicas: 20}", SparesPerZone: 5,
	})))
	change := testsupport.RequireValue(spec.ParseChange("change", []byte("{services: [web], set: {image: v2, replicas: 26}}")))
	narrow := fleet.Snapshot.Config.StartFit(&change, spec.Envelope{CPUCost: spec.One, StartupTime: 2 * spec.One})
	outcome := testsupport.RequireValue(Executor{}.Evaluate(t.Context(), fleet, narrow, &spec.Scenario{Name: "steady-state"}))
	unverified := verdict.Assess([]verdict.Verdict{outcome.Verdict}).Unverified
	if !slices.ContainsFunc(unverified, func(key verdict.UnverifiedKey) bool {
		return strings.Contains(key.Reason, "raise replicas from 26 to 28")
	}) {
		t.Errorf("the unverified keys are %+v: expected a remedy that raises replicas from 26 to 28", unverified)
	}
}

func TestThePairsOfAVerdictNameTheirEnvelopes(t *testing.T) {
	fleet := testsupport.RequireValue(NewFleet(snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "web", HostCount: 80, CPU: 0.85}}, ConfigYAML: "defaults: {autoscaler.enabled: false}",
	})))
	change := testsupport.RequireValue(spec.ParseChange("change",
		[]byte("{services: [web], set: {image: v2, drain_time: 4m}, envelope: {cpu_cost: 1.2, startup_time: 1.2}}")))
	variants := map[string]bool{}
	for _, pair := range testsupport.RequireValue(Executor{}.Evaluate(t.Context(), fleet, &change, &spec.Scenario{Name: "steady-state"})).Pairs {
		variants[pair.Variant] = true
	}
	for _, expected := range []string{"", "without the envelope", "with the envelope {cpu_cost: 1.1, startup_time: 1.1}"} {
		if !variants[expected] {
			t.Errorf("the pairs have the variants %v: expected %q among them", variants, expected)
		}
	}
}
