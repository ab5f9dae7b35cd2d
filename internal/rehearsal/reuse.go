package rehearsal

import (
	"slices"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// FullRuns names the runs of a pair that differ too much from any log to start from it. The zero value tries both.
type FullRuns struct{ Control, Candidate bool }

// SelectSharedControl returns the control whose log or result the pair of run needs from a cache: its own, or the
// fault-free one from which that starts. For a wide cone it returns the candidate's boundary, which far fewer workers hold.
func (full FullRuns) SelectSharedControl(run model.RunSpec) model.RunSpec {
	if run.Cone != nil && run.Cone.IsWide {
		return run.GetBoundary()
	}
	if run.Cone != nil {
		return verdict.ControlOf(run.GetBoundary())
	}
	control := verdict.ControlOf(run)
	// Changes to all services share even the controls whose faults depend on the change.
	if full.Control || !hasOnlyNarrowFaults(control) || run.Change != nil && run.Change.Services.IsAll() {
		return control
	}
	return removeFaults(control)
}

// SpreadError ends a call that has Executor.StopsOnSpread. The caller repeats the call with FullRuns.
type SpreadError struct {
	// Run is the candidate of the pair that needs a full run.
	Run      model.RunSpec
	FullRuns FullRuns
}

func (*SpreadError) Error() string { return engine.ErrSpread.Error() }

// RunCost describes a finished run.
type RunCost struct {
	// Seconds is its CPU time. That of a control is what it costs on a worker that has no other control.
	Seconds float64
	IsFull  bool
}

// PairCosts describes a finished pair.
type PairCosts struct{ Control, Candidate RunCost }

func measureCost(stats verdict.Stats) RunCost {
	return RunCost{Seconds: stats.CPUSeconds, IsFull: stats.Engine != engine.Differential}
}

func removeFaults(run model.RunSpec) model.RunSpec {
	run.Faults = nil
	return run
}

// hasOnlyNarrowFaults reports whether a control run is worth executing as a difference from the fault-free one.
func hasOnlyNarrowFaults(run model.RunSpec) bool {
	reachesEveryService := func(fault model.Fault) bool { return fault.Services == nil && fault.Racks == nil && fault.Hosts == nil }
	return len(run.Faults) > 0 && !slices.ContainsFunc(run.Faults, reachesEveryService)
}
