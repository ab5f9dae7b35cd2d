package rehearsal

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// newTestFleet returns a fleet in which web calls api, batch is saturated for an hour, and cron
// restarts on a push but cannot spare a host.
func newTestFleet(t *testing.T, defaults string) *Fleet {
	t.Helper()
	fleet, err := NewFleet(snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{
			{Name: "api", HostCount: 12, CPU: 0.4}, {Name: "cron", HostCount: 4, CPU: 0.95}, {Name: "web", HostCount: 12, CPU: 0.4},
			{Name: "batch", HostCount: 6, GetCPU: func(_ int, at time.Duration) float64 {
				if at/time.Hour == 4 {
					return 1
				}
				return 0.5
			}},
		},
		Calls:         []snapshottest.Call{{Caller: "web", Callee: "api", Share: 0.8}},
		SparesPerZone: 10,
		ConfigYAML:    "defaults: {" + defaults + "}\nservices: {cron: {reload: restart, startup_time: 60s, autoscaler.enabled: false}, batch: {autoscaler.enabled: false}}",
	}))
	testsupport.RequireNoError(t, err)
	return fleet
}

func parseInput(t *testing.T, changeFields, scenarioFields string) (*spec.Change, *spec.Scenario) {
	t.Helper()
	change, err := spec.ParseChange("change", []byte("{"+changeFields+"}"))
	testsupport.RequireNoError(t, err)
	scenarios, err := spec.ParseScenarios("scenarios", []byte("scenarios: [{name: test, "+scenarioFields+"}]"))
	testsupport.RequireNoError(t, err)
	return &change, &scenarios[0]
}

const (
	harmlessChange = "services: [api], multiply: {cpu_cost: 1.02}"
	apiHostLoss    = "faults: [{kind: host_loss, services: [api], fraction: 0.25, at: 1h, duration: 30m}]"
)

func TestVerdictsNameTheViolatedCheckOrTheLimitOfTheirEvidence(t *testing.T) {
	fleet := newTestFleet(t, "")
	for _, test := range []struct {
		name, change, scenario string
		check                  verdict.Check
		service                string
		note                   verdict.NoteCode
	}{
		{name: "harmless", change: harmlessChange, scenario: apiHostLoss},
		{name: "harm to a caller", change: "services: [api], set: {crash: always}", check: verdict.CheckRecovery, service: "web"},
		{name: "slow leak", change: "services: [api], set: {crash_after: 1h}", check: verdict.CheckFailedRequests, service: "api"},
		{name: "leak without a supervisor", change: "services: [api], set: {crash_after: 2h, restart_on_exit: false}", check: verdict.CheckChurn, service: "api"},
		{name: "lower target", change: "services: [api], set: {autoscaler.target_cpu: 0.1}"},
		{name: "raised min_hosts", change: "services: [api], set: {autoscaler.min_hosts: 24}"},
		{name: "health gate", change: "services: [api], set: {crash: always}", scenario: "change: staged", check: verdict.CheckRollout, service: "api"},
		{name: "unavoidable restart", change: "services: [cron], multiply: {cpu_cost: 1.02}", scenario: "change: staged", note: verdict.NoteUnavoidablePushCost},
		{
			name: "avoidable restart", change: "services: [api], set: {reload: restart, startup_time: 90s}, rollout: [{budget: 100%}]",
			scenario: "change: staged", check: verdict.CheckErrorSpike, service: "api",
		},
		{name: "negligible at saturation", change: "services: [batch], multiply: {cpu_cost: 1.002}"},
		{name: "harmful at saturation", change: "services: [batch], multiply: {cpu_cost: 1.1}", check: verdict.CheckFailedRequests, service: "batch"},
		{
			name: "fault in the last minutes", change: "services: [api], multiply: {cpu_cost: 1.5}, set: {autoscaler.enabled: false}",
			scenario: "faults: [{kind: traffic_surge, factor: 2.2, at: 5h57m}]", check: verdict.CheckErrorSpike, service: "api",
		},
		{name: "missed fault", change: harmlessChange, scenario: "faults: [{kind: host_loss, zone_ranks: [7]}]", note: verdict.NoteFaultHitNothing},
		{name: "series beyond the last zone", change: harmlessChange, scenario: "faults: [{kind: slowdown, latency: 1ms, zone_ranks: [3]}, {kind: slowdown, latency: 1ms, zone_ranks: [4]}]"},
		{name: "broken control", change: harmlessChange, scenario: "faults: [{kind: errors, services: [api], rate: 1}]", note: verdict.NoteControlSaturated},
	} {
		t.Run(test.name, func(t *testing.T) {
			change, source := parseInput(t, test.change, test.scenario)
			result, _, err := evaluateScenario(t.Context(), fleet, change, source, Executor{})
			testsupport.RequireNoError(t, err)
			isViolated := slices.ContainsFunc(result.Violations, func(v verdict.Violation) bool { return v.Check == test.check && v.Service == test.service })
			hasNote := slices.ContainsFunc(result.Notes, func(note verdict.Note) bool { return note.Code == cmp.Or(test.note, verdict.NoteFaultHitNothing) })
			if expected := test.check != ""; isViolated != expected || (result.Result == verdict.Fail) != expected || hasNote != (test.note != "") {
				t.Errorf("verdict is %+v", result)
			}
		})
	}
}

func TestWeaknessesOfTheControlDoNotBlock(t *testing.T) {
	change, source := parseInput(t, harmlessChange, "faults: [{kind: errors, services: [web], rate: 0.5, at: 1h, duration: 36m}]")
	result, _, err := evaluateScenario(t.Context(), newTestFleet(t, ""), change, source, Executor{})
	testsupport.RequireNoError(t, err)
	isExpected := func(w verdict.Weakness) bool {
		return w.Check == verdict.CheckFailedRequests && w.Service == "web" && (w.Control+500)/1000 == 50
	}
	if result.Result != verdict.Pass || !slices.ContainsFunc(result.Weaknesses, isExpected) {
		t.Errorf("verdict is %+v, expected a pass in which 5%% of web's requests fail", result)
	}
}

func TestFidelityRevealsControllerSettingsThatWereNotRunning(t *testing.T) {
	change, source := parseInput(t, harmlessChange, "change: staged")
	for defaults, hasHighFidelity := range map[string]bool{"": true, "autoscaler.target_cpu: 0.25": false} {
		fleet := newTestFleet(t, defaults)
		fidelity, err := Executor{}.CheckFidelity(t.Context(), fleet)
		testsupport.RequireNoError(t, err)
		if fidelity.FollowsRecording != hasHighFidelity || (fidelity.HostCountError == 0) != hasHighFidelity {
			t.Errorf("defaults {%s}: fidelity is %+v", defaults, fidelity)
		}
		result, _, err := evaluateScenario(t.Context(), fleet, change, source, Executor{})
		testsupport.RequireNoError(t, err)
		if len(result.Fidelity) != 1 || result.Fidelity[0].Service != "api" || !slices.Contains(fidelity.Services, result.Fidelity[0]) {
			t.Errorf("defaults {%s}: verdict has fidelity %+v", defaults, result.Fidelity)
		}
	}
}

func TestStoredControlsAreReusedUnlessNoReuseIsSet(t *testing.T) {
	fleet, cache := newTestFleet(t, ""), NewControlCache(1<<30)
	// The fault fails no request, so the verdict needs only the four screening pairs.
	change, source := parseInput(t, harmlessChange, "faults: [{kind: traffic_surge, services: [api], factor: 1.01, at: 1h, duration: 30m}]")
	for replicate := range 4 {
		control := scenario.DeriveReplicate(testsupport.RequireValue(fleet.PlanControl(change, source)), replicate, source.Vary, fleet.Snapshot.Duration())
		_, _, err := Executor{Cache: cache}.StoreControl(t.Context(), fleet, control)
		testsupport.RequireNoError(t, err)
	}
	_, stats, err := evaluateScenario(t.Context(), fleet, change, source, Executor{Cache: cache})
	if err != nil || stats.Runs != 4 || stats.EventsReused == 0 {
		t.Errorf("with stored controls: statistics %+v, error %v; expected four differential runs", stats, err)
	}
	_, stats, err = evaluateScenario(t.Context(), fleet, change, source, Executor{Cache: cache, NoReuse: true})
	if err != nil || stats.Runs != 8 || stats.EventsReused != 0 {
		t.Errorf("with NoReuse: statistics %+v, error %v; expected eight full runs", stats, err)
	}
}

func TestACanceledRunNeverPasses(t *testing.T) {
	fleet := newTestFleet(t, "")
	change, source := parseInput(t, harmlessChange, "")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if result, _, err := evaluateScenario(ctx, fleet, change, source, Executor{}); !errors.Is(err, context.Canceled) || result.Result != "" {
		t.Errorf("cancellation: verdict %+v, error %v", result, err)
	}
}

func TestRunRequestsKeepTheirKeyThroughJSON(t *testing.T) {
	change, _ := parseInput(t, "services: [api], set: {startup_time: 40s}, multiply: {cpu_cost: 1.1}, rollout: [{budget: 5%}]", "")
	fleet := newTestFleet(t, "")
	inertPush := &spec.Change{Services: change.Services, Rollout: change.Rollout}
	for _, current := range []*spec.Change{nil, change, inertPush} {
		request := engine.Request{SnapshotID: "id", RunSpec: model.RunSpec{Change: current, Replicate: 2, Faults: []model.Fault{{Kind: spec.FaultHostLoss, Zones: []int{}}}}}
		encoded, err := json.Marshal(request)
		testsupport.RequireNoError(t, err)
		var decoded engine.Request
		if err := json.Unmarshal(encoded, &decoded); err != nil || fleet.ComputeRunID(decoded.RunSpec) != fleet.ComputeRunID(request.RunSpec) {
			t.Errorf("%s decodes to %+v with error %v", encoded, decoded, err)
		}
	}
}

func FuzzRunRequest(f *testing.F) {
	f.Add([]byte(`{"snapshot":"id","change":{"services":["api"],"rollout":[{"budget":"2%","bake":"1m"}]},"faults":[{"kind":"errors"}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var request engine.Request
		if json.Unmarshal(data, &request) == nil {
			_, err := json.Marshal(request)
			testsupport.RequireNoError(t, err)
		}
	})
}

func TestASecondHostIsNotLostWithTheRackOfTheFirst(t *testing.T) {
	source := snapshottest.New(t, snapshottest.Fleet{Services: []snapshottest.Service{{Name: "api", HostCount: 1, CPU: 0.2}}, SparesPerZone: 3}).Fleet
	source.Services[0].Slots[0].Rack = "rack-1"
	withRack, err := snapshot.New(source, nil)
	testsupport.RequireNoError(t, err)
	fleet, err := NewFleet(withRack)
	testsupport.RequireNoError(t, err)
	change, rackLoss := parseInput(t, "services: [api], set: {autoscaler.min_hosts: 2}", "faults: [{kind: host_loss, racks: [rack-1], at: 1h, duration: 1h}]")
	if result, _, err := evaluateScenario(t.Context(), fleet, change, rackLoss, Executor{}); err != nil || result.Result != verdict.Pass {
		t.Errorf("violations %+v, error %v; expected a pass", result.Violations, err)
	}
}

func TestUnrequestedHostsNeedAnApprovalEvenWithoutSpares(t *testing.T) {
	for _, spareCount := range []int{0, 10} {
		fleet, err := NewFleet(snapshottest.New(t, snapshottest.Fleet{Services: []snapshottest.Service{{Name: "api", HostCount: 12, CPU: 0.4}}, SparesPerZone: spareCount}))
		testsupport.RequireNoError(t, err)
		for edit, expected := range map[string]bool{
			"multiply: {cpu_cost: 2}":    true,
			"multiply: {cpu_cost: 1.15}": false,
			"multiply: {cpu_cost: 1.15}, set: {autoscaler.algorithm: target_tracking}": false,
			"set: {autoscaler.min_hosts: 24}":                                          false,
			"multiply: {cpu_cost: 2}, set: {autoscaler.min_hosts: 24}":                 false,
		} {
			change, source := parseInput(t, "services: [api], "+edit, "")
			result, _, err := evaluateScenario(t.Context(), fleet, change, source, Executor{})
			testsupport.RequireNoError(t, err)
			isListed := slices.ContainsFunc(result.Assessment.Unverified, func(key verdict.UnverifiedKey) bool { return strings.Contains(key.Reason, "violates cost") })
			if result.Result != verdict.Pass || isListed != expected {
				t.Errorf("%s with %d spares: verdict is %+v; expected a pass, with an approval for its cost: %t", edit, spareCount, result, expected)
			}
		}
	}
}
