package accuracy

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// scenarioBatchSize is the count of scenarios whose controls are computed and used at the same time.
const scenarioBatchSize = 5

// caseProgress collects the results of one case, whose scenarios are evaluated concurrently.
type caseProgress struct {
	outcome *Outcome
	// pairCounts and blockers are indexed by scenario.
	pairCounts   []int
	blockers     []*verdict.Violation
	isPerturbing atomic.Bool
	// contexts[index] is the parent of contexts[index+1], so cancels[index] ends all scenarios from index on.
	contexts []context.Context
	cancels  []context.CancelFunc
}

func newCaseProgress(ctx context.Context, outcome *Outcome, scenarioCount int) *caseProgress {
	progress := &caseProgress{outcome: outcome, pairCounts: make([]int, scenarioCount), blockers: make([]*verdict.Violation, scenarioCount)}
	for range scenarioCount + 1 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		progress.contexts, progress.cancels = append(progress.contexts, ctx), append(progress.cancels, cancel)
	}
	return progress
}

// rehearseCases takes each case through the scenarios until one fails. Twice as many evaluations as
// cores are under way, because some wait for a control.
func (b *benchmark) rehearseCases(ctx context.Context, outcomes []Outcome) error {
	scenarios := scenario.ListBuiltIn()
	group, ctx := errgroup.WithContext(ctx)
	cases := make([]*caseProgress, len(outcomes))
	for index := range cases {
		cases[index] = newCaseProgress(ctx, &outcomes[index], len(scenarios))
	}
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for first := 0; first < len(scenarios); first += scenarioBatchSize {
		for _, progress := range cases {
			for index := first; index < min(first+scenarioBatchSize, len(scenarios)); index++ {
				group.Go(func() error {
					err := b.evaluateScenario(progress.contexts[index], progress, index, &scenarios[index])
					if progress.contexts[index].Err() != nil {
						return ctx.Err() // nil if only an earlier scenario of this case has blocked
					}
					return err
				})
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

// evaluateScenario cancels the case's later scenarios if this one blocks it.
func (b *benchmark) evaluateScenario(ctx context.Context, progress *caseProgress, scenarioIndex int, source *spec.Scenario) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	change, victim := &progress.outcome.Change, progress.outcome.Victim
	evaluated, err := b.getExecutor(change).Evaluate(ctx, b.fleet, change, source)
	result := evaluated.Verdict
	if err != nil {
		return err
	}
	progress.pairCounts[scenarioIndex] = result.Replicates
	if index := slices.IndexFunc(result.Violations, func(v verdict.Violation) bool { return victim == "" || v.Service == victim }); index >= 0 {
		progress.blockers[scenarioIndex] = &result.Violations[index]
		progress.cancels[scenarioIndex+1]()
		progress.isPerturbing.Store(true)
	}
	if progress.isPerturbing.Load() || source.Mode != spec.ModeDeployed || result.TraceDigest == result.ControlDigest {
		return nil
	}
	progress.isPerturbing.Store(true)
	return nil
}

// completeOutcome ignores the scenarios after the first that blocked, so that timing has no effect on the outcome.
func (p *caseProgress) completeOutcome(scenarios []spec.Scenario) {
	outcome := p.outcome
	outcome.IsPerturbing = p.isPerturbing.Load()
	for index := range scenarios {
		outcome.ScenarioCount++
		outcome.PairCount += p.pairCounts[index]
		if outcome.Violation = p.blockers[index]; outcome.Violation != nil {
			outcome.BlockedBy = scenarios[index].Name
			return
		}
	}
}
