package model_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

var allControllers = []spec.ControllerName{spec.Autoscaler, spec.Repair, spec.Pusher}

// The random fleets include hosts at 0% and 100% utilization, and call cycles.
func TestUnchangedReplaySendsNoMessage(t *testing.T) {
	for seed := range uint64(100) {
		description := drawFleet(rand.New(rand.NewPCG(seed, 1)))
		description.ConfigYAML = "defaults: {load_shedding: false, cpu_cost: 3, autoscaler.algorithm: target_tracking}"
		for index := range description.Services {
			description.Services[index].Failures, description.Services[index].GetMembership = nil, nil
		}
		description.Services = append(description.Services, snapshottest.Service{Name: "saturated", HostCount: 3, CPU: 1})
		description.Calls = append(description.Calls, snapshottest.Call{Caller: "s0", Callee: "saturated", Share: 1})
		fleet := newTestFleet(t, description)
		for _, frozen := range [][]spec.ControllerName{allControllers, nil} {
			if run := fleet.executeRun(model.RunSpec{Frozen: frozen}); len(run.events) > 0 {
				t.Fatalf("seed %d with %v frozen sent %d messages, first %+v", seed, frozen, len(run.events), run.events[0])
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
	replayed := fleet.executeRun(model.RunSpec{MeasureUtilization: true}).getReport("api").Spans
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
		Calls: []snapshottest.Call{{Caller: "web", Callee: "db", Share: 1}},
	})
	run := fleet.injectFaults()
	restarts, recoveries := run.listActivities("db", model.RecordRestart), run.listActivities("db", model.RecordHostsReady)
	if len(restarts) != 1 || restarts[0].Time != 620_000 || restarts[0].Reason != model.ReasonCrashed {
		t.Errorf("restarts are %+v: expected one at the third failed probe", restarts)
	}
	if len(recoveries) != 1 || recoveries[0].Time != 640_000 || len(run.events) > 0 {
		t.Errorf("recoveries are %+v and %d messages were sent: expected one after startup_time and no message", recoveries, len(run.events))
	}
}

func TestPendingChangeDeviatesFromRecording(t *testing.T) {
	fleet := newChainFleet(t, "defaults: {autoscaler.enabled: false}")
	change := parseChange(t, "services: [api]\nmultiply: {cpu_cost: 2}")
	derived, err := fleet.Snapshot.Derive([]spec.Change{*change})
	checkError(t, err)
	pending := prepareFleet(t, derived)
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
	for _, service := range fleet.findServices("web", "db") {
		if len(control.LPs[service].Records) == 0 || control.LPs[service].Digest != candidate.LPs[service].Digest ||
			!bytes.Equal(control.LPs[service].Records, candidate.LPs[service].Records) {
			t.Errorf("service %d has no record, or differs between the control and the candidate", service)
		}
	}
}

func TestStateRejoinsControlAfterRecovery(t *testing.T) {
	fleet := newChainFleet(t, "")
	collectFinalStates := func(faults ...model.Fault) (states []byte) {
		built := fleet.buildModel(model.RunSpec{Faults: faults})
		newLP, lps := built.NewLP, make([]sim.LP, built.LPCount)
		built.NewLP = func(id sim.LPID) sim.LP {
			lps[id] = newLP(id)
			return lps[id]
		}
		fleet.executeModel(built)
		for _, lp := range lps {
			states = lp.AppendState(states)
		}
		return states
	}
	disturbed := collectFinalStates(
		model.Fault{Kind: spec.FaultMassRestart, At: 5 * minute},
		model.Fault{Kind: spec.FaultTrafficSurge, Factor: 2 * spec.One, At: 10 * minute, Duration: 20 * minute})
	if !bytes.Equal(disturbed, collectFinalStates()) {
		t.Error("the final states after a restart and a surge differ from those of an undisturbed run")
	}
}
