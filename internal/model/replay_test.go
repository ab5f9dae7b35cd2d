package model_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

var allControllers = []spec.ControllerName{spec.Autoscaler, spec.Repair, spec.Pusher}

// The random fleets include hosts at 0% and 100% utilization, and call cycles.
func TestUnchangedReplaySendsNoMessage(t *testing.T) {
	for seed := range uint64(100) {
		description := drawFleet(rand.New(rand.NewPCG(seed, 1)), 7, 1)
		description.ConfigYAML = "defaults: {load_shedding: false, cpu_cost: 3, autoscaler.algorithm: target_tracking}"
		for index := range description.Services {
			description.Services[index].Failures, description.Services[index].GetMembership = nil, nil
		}
		description.Services = append(description.Services, snapshottest.Service{Name: "saturated", HostCount: 3, CPU: 1})
		description.Calls = append(description.Calls, snapshottest.Call{Caller: "s0", Callee: "saturated", Share: 1})
		fleet := newTestFleet(t, description)
		for _, frozen := range [][]spec.ControllerName{allControllers, nil} {
			if run := fleet.executeRun(model.RunSpec{Frozen: frozen}); len(run.messages) > 0 {
				t.Fatalf("seed %d with %v frozen sent %d messages, first %+v", seed, frozen, len(run.messages), run.messages[0])
			}
		}
	}
}

func TestReplayFollowsRecordedScaling(t *testing.T) {
	// Demand grows from 10 to 20 hosts' worth, and a host joins every 18 minutes to hold 50%.
	const joinInterval = 18 * time.Minute
	fleet := newTestFleet(t, snapshottest.Fleet{Services: []snapshottest.Service{{
		Name: "api", HostCount: 39,
		GetCPU:        func(_ int, at time.Duration) float64 { return (10 + at.Hours()*10/6) / float64(20+at/joinInterval) },
		GetMembership: func(slot int) (int, int) { return max(slot-19, 0) * int(joinInterval/(30*time.Second)), 719 },
	}}})
	inferred := fleet.GetInferred(0)
	if inferred.MinHosts != 20 || inferred.MaxHosts != 78 {
		t.Errorf("inferred %+v: expected 20 to 78 hosts", inferred)
	}
	expectBetween(t, "inferred target", inferred.TargetCPU.Float64(), 0.47, 0.53)
	replayed := fleet.executeRun(model.RunSpec{}).getReport("api").Spans
	for index, recorded := range fleet.GetRecordedSpans(0) {
		expectBetween(t, "utilization error", (replayed[index].Utilization - recorded.Utilization).Float64(), -0.06, 0.06)
		expectBetween(t, "host ratio", float64(replayed[index].HostTicks)/float64(recorded.HostTicks), 0.88, 1.12)
	}
}

func TestRecordedFailureIsRepairedWithoutDeviation(t *testing.T) {
	fleet := newTestFleet(t, snapshottest.Fleet{
		Services: []snapshottest.Service{
			{Name: "db", HostCount: 6, CPU: 0.4, Failures: []snapshot.Failure{{Slot: 2, FirstSample: 20, LastSample: 400}}},
			{Name: "web", HostCount: 3, CPU: 0.4},
		},
		Calls:      []snapshottest.Call{{Caller: "web", Callee: "db", Share: 1}},
		ConfigYAML: "defaults: {restart_on_exit: false}",
	})
	run := fleet.injectFaults()
	restarts, recoveries := run.listActivities("db", model.RecordRestart), run.listActivities("db", model.RecordHostsReady)
	if len(restarts) != 1 || restarts[0].Time != 620_000 || restarts[0].Reason != model.ReasonCrashed {
		t.Errorf("restarts are %+v: expected one at the third failed probe", restarts)
	}
	if len(recoveries) != 1 || recoveries[0].Time != 660_000 || len(run.messages) > 0 {
		t.Errorf("recoveries are %+v and %d messages were sent: expected one after startup_time and no message", recoveries, len(run.messages))
	}
}

func TestPendingChangeDeviatesFromRecording(t *testing.T) {
	fleet := newChainFleet(t, "defaults: {autoscaler.enabled: false}")
	change := parseChange(t, "services: [api]\nmultiply: {cpu_cost: 2}")
	pending := fleet.deriveFleet(snapshot.Mix{Pushes: []snapshot.Push{{Service: "api", Edit: change.GetEdit("api", "")}}})
	expectBetween(t, "error rate of the change alone", fleet.executeRun(model.RunSpec{Change: change}).getErrorRate("api", hour), 0, 0)
	expectBetween(t, "error rate of the pending change alone", pending.injectFaults().getErrorRate("api", hour), 0, 0)
	expectBetween(t, "error rate of both", pending.executeRun(model.RunSpec{Change: change}).getErrorRate("api", hour), 0.37, 0.5)
}

func TestSmallChangeStaysInItsService(t *testing.T) {
	fleet := newChainFleet(t, "")
	runSpec := model.RunSpec{Faults: []model.Fault{{Kind: spec.FaultHostLoss, Zones: []int{0}, At: 10 * minute, Duration: 30 * minute}}}
	control := fleet.executeRun(runSpec)
	runSpec.Change = parseChange(t, "services: [api]\nmultiply: {cpu_cost: 1.02}")
	candidate := fleet.executeRun(runSpec)
	if differences := candidate.ListDifferences(control.Result); !slices.Equal(differences, onAPI) {
		t.Errorf("the services %v differ between the control and the candidate: expected %v", differences, onAPI)
	}
}

func TestRetryPolicyIsAParameterOfTheCallees(t *testing.T) {
	for settings, expected := range map[string][]int32{"cpu_cost: 2": {3}, "max_retries: 5": {0, 3}} {
		candidate := model.RunSpec{Change: parseChange(t, "services: [web]\nset: {"+settings+"}")}
		services, err := model.ListDifferingServices(newChainFleet(t, "").Prepared, candidate, model.RunSpec{})
		if err != nil || !slices.Equal(services, expected) {
			t.Errorf("%s: the parameters of the services %v differ (error: %v): expected %v", settings, services, err, expected)
		}
	}
}
