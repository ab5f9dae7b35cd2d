package rehearsal

import (
	"context"
	"errors"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/spec"
	"github.com/kobaltline/twin/internal/verdict"
)

// ControlCache stores control runs of any number of snapshots within a memory limit.
type ControlCache struct{}

// NewControlCache returns a cache that holds at most maxBytes.
func NewControlCache(maxBytes int64) *ControlCache { return &ControlCache{} }

// LocalRunner executes every partition of a run in this process.
type LocalRunner struct{}

// Run implements Runner.
func (LocalRunner) Run(context.Context, *Fleet, RunRequest, Options) (*sim.Result, verdict.Stats, error) {
	return nil, verdict.Stats{}, errors.ErrUnsupported
}

// Evaluate returns the verdict of one scenario. An error that wraps *spec.InputError or *sim.Failure is permanent.
func Evaluate(ctx context.Context, runner Runner, fleet *Fleet, change *spec.Change, scenario *spec.Scenario, options Options) (verdict.Verdict, verdict.Stats, error) {
	return verdict.Verdict{}, verdict.Stats{}, errors.ErrUnsupported
}

// Prewarm stores the first control run of a scenario in options.Cache, unless it depends on the change.
func Prewarm(ctx context.Context, runner Runner, fleet *Fleet, scenario *spec.Scenario, options Options) (verdict.Stats, error) {
	return verdict.Stats{}, errors.ErrUnsupported
}

// Outcome is a verdict with the statistics of its runs.
type Outcome struct {
	Verdict verdict.Verdict
	Stats   verdict.Stats
}

// RehearseLocally evaluates the scenarios on all cores and returns their outcomes in order.
func RehearseLocally(ctx context.Context, fleet *Fleet, change *spec.Change, scenarios []spec.Scenario, options Options, onOutcome func(Outcome)) ([]Outcome, error) {
	return nil, errors.ErrUnsupported
}
