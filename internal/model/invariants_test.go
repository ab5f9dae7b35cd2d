package model_test

import (
	"bytes"
	"flag"
	"fmt"
	"reflect"
	"testing"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
)

var randomRunCount = flag.Uint64("random-runs", 200, "count of random runs per invariant test")

func forEachRandomRun(t *testing.T, check func(t *testing.T, fleet testFleet, runSpec model.RunSpec)) {
	t.Parallel()
	for seed := uint64(0); seed < *randomRunCount && !t.Failed(); seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			fleet, runSpec := drawRun(t, seed)
			check(t, fleet, runSpec)
		})
	}
}

func expectEqualRuns(t *testing.T, expected, actual testRun) {
	t.Helper()
	if expected.Digest != actual.Digest {
		t.Errorf("digest is %v: expected %v", actual.Digest, expected.Digest)
	}
	for _, name := range expected.Snapshot.ServiceNames() {
		expectedReport, report := expected.getReport(name), actual.getReport(name)
		for index, span := range expectedReport.Spans {
			// Extrapolating over skipped ticks rounds differently.
			expectBetween(t, "utilization difference", (report.Spans[index].Utilization - span.Utilization).Float64(), -0.001, 0.001)
			report.Spans[index].Utilization = span.Utilization
		}
		if !reflect.DeepEqual(expectedReport, report) {
			t.Errorf("the reports of service %s differ", name)
		}
	}
}

func TestSkippedTicksAndHostsHaveNoEffect(t *testing.T) {
	forEachRandomRun(t, func(t *testing.T, fleet testFleet, runSpec model.RunSpec) {
		expected := fleet.executeRun(runSpec.WithoutFastPaths())
		expectEqualRuns(t, expected, fleet.executeRun(runSpec))
		runSpec.MeasureUtilization = true
		measured, exhaustive := fleet.executeRun(runSpec), fleet.executeRun(runSpec.WithoutFastPaths())
		expectEqualRuns(t, exhaustive, measured)
		if expected.Digest != measured.Digest {
			t.Error("MeasureUtilization changes the digest")
		}
	})
}

// restoringLP alternates between two instances of an LP, and moves the state before every step.
type restoringLP struct {
	sim.LP
	standby sim.LP
}

func (r *restoringLP) Step(ctx *sim.Context, inbox []sim.Event) {
	state := r.AppendState(nil)
	r.LP, r.standby = r.standby, r.LP
	if err := r.RestoreState(state); err != nil || !bytes.Equal(r.AppendState(nil), state) {
		ctx.Fail(fmt.Sprintf("the state does not round-trip (error: %v)", err))
		return
	}
	r.LP.Step(ctx, inbox)
}

func TestStateDeterminesBehavior(t *testing.T) {
	forEachRandomRun(t, func(t *testing.T, fleet testFleet, runSpec model.RunSpec) {
		runSpec.MeasureUtilization = runSpec.Replicate == 0
		built := fleet.buildModel(runSpec)
		expected, newLP := fleet.executeModel(built), built.NewLP
		built.NewLP = func(id sim.LPID) sim.LP { return &restoringLP{LP: newLP(id), standby: newLP(id)} }
		actual := fleet.executeModel(built)
		expectEqualRuns(t, expected, actual)
		// A restored service has no idle range, so this also compares the timers of idle and full steps.
		if actual.Stats.EventsCommitted != expected.Stats.EventsCommitted {
			t.Errorf("the run has %d events: expected %d", actual.Stats.EventsCommitted, expected.Stats.EventsCommitted)
		}
	})
}

// Differential execution relies on this: an LP with equal parameters is the same state machine.
func TestLPsWithEqualParametersAreInterchangeable(t *testing.T) {
	forEachRandomRun(t, func(t *testing.T, fleet testFleet, runSpec model.RunSpec) {
		candidate := fleet.buildModel(runSpec)
		expected := fleet.executeModel(candidate)
		runSpec.Change = nil
		for _, faults := range [][]model.Fault{runSpec.Faults, nil} {
			runSpec.Faults = faults
			control, mixed := fleet.buildModel(runSpec), *candidate
			mixed.NewLP = func(id sim.LPID) sim.LP {
				if bytes.Equal(control.AppendParameters(nil, id), candidate.AppendParameters(nil, id)) {
					return control.NewLP(id)
				}
				return candidate.NewLP(id)
			}
			expectEqualRuns(t, expected, fleet.executeModel(&mixed))
		}
	})
}
