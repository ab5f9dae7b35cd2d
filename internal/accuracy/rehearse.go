package accuracy

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/scenario"
	"github.com/kobaltline/twin/internal/spec"
	"github.com/kobaltline/twin/internal/verdict"
)

// scenarioBatchSize is the count of scenarios whose controls are computed and used at the same time.
const scenarioBatchSize = 5

// caseProgress collects the results of one case, whose scenarios are evaluated concurrently.
type caseProgress struct {
	outcome *Outcome
	// pairCounts and blockers are indexed by scenario.
	pairCounts   []int
	blockers     []atomic.Pointer[verdict.Violation]
	isPerturbing atomic.Bool
}

// rehearseCases takes each case through the scenarios until one fails. Twice as many evaluations as
// cores are under way, because some wait for a control.
func (b *benchmark) rehearseCases(ctx context.Context, outcomes []Outcome) error {
	scenarios := scenario.ListBuiltIn()
	cases := make([]*caseProgress, len(outcomes))
	for index := range cases {
		cases[index] = &caseProgress{
			outcome: &outcomes[index], pairCounts: make([]int, len(scenarios)), blockers: make([]atomic.Pointer[verdict.Violation], len(scenarios)),
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for first := 0; first < len(scenarios); first += scenarioBatchSize {
		for _, progress := range cases {
			for index := first; index < min(first+scenarioBatchSize, len(scenarios)); index++ {
				group.Go(func() error { return b.evaluateScenario(ctx, progress, index, &scenarios[index]) })
			}
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, progress := range cases {
		progress.completeOutcome(scenarios)
	}
	return nil
}

// evaluateScenario does nothing if a scenario before scenarioIndex has blocked the case.
func (b *benchmark) evaluateScenario(ctx context.Context, progress *caseProgress, scenarioIndex int, source *spec.Scenario) error {
	for earlier := range scenarioIndex {
		if progress.blockers[earlier].Load() != nil {
			return nil
		}
	}
	change, victim := &progress.outcome.Change, progress.outcome.Victim
	result, _, err := rehearsal.Evaluate(ctx, b.runner, b.fleet, change, source, b.getOptions(change))
	if err != nil {
		return err
	}
	progress.pairCounts[scenarioIndex] = result.Replicates
	if index := slices.IndexFunc(result.Violations, func(v verdict.Violation) bool { return victim == "" || v.Service == victim }); index >= 0 {
		progress.blockers[scenarioIndex].Store(&result.Violations[index])
		progress.isPerturbing.Store(true)
	}
	if progress.isPerturbing.Load() || source.Mode != spec.ModeDeployed || result.TraceDigest == result.ControlDigest {
		return nil
	}
	isPerturbing, err := b.altersRecords(ctx, change, source)
	progress.isPerturbing.CompareAndSwap(false, isPerturbing)
	return err
}

// completeOutcome ignores the scenarios after the first that blocked, so that timing has no effect on the outcome.
func (p *caseProgress) completeOutcome(scenarios []spec.Scenario) {
	outcome := p.outcome
	outcome.IsPerturbing = p.isPerturbing.Load()
	for index := range scenarios {
		outcome.ScenarioCount++
		outcome.PairCount += p.pairCounts[index]
		if outcome.Violation = p.blockers[index].Load(); outcome.Violation != nil {
			outcome.BlockedBy = scenarios[index].Name
			return
		}
	}
}
