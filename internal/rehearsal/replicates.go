package rehearsal

import (
	"context"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// The replicates before firstBatchSize are prefetched together, and then all others. The
// sequential test ends within the first batch for a severe violation and for most chance ones.
const firstBatchSize = 3

func (e *evaluation) deriveReplicate(index int) model.RunSpec {
	return scenario.DeriveReplicate(e.candidate, index, e.source.Vary, e.fleet.Snapshot.Duration())
}

// getReplicate compares the pair of runs of a replicate after the first.
func (e *evaluation) getReplicate(ctx context.Context, index int) (*Pair, error) {
	switch index {
	case 1:
		e.prefetchReplicates(ctx, index, firstBatchSize)
	case firstBatchSize:
		e.prefetchReplicates(ctx, index, verdict.MaxReplicateCount)
	}
	return e.runReplicate(ctx, e.judge, e.deriveReplicate(index), &e.test)
}

// prefetchFirstPair offers the runs that are likely to be needed before any result is known.
func (e *evaluation) prefetchFirstPair(ctx context.Context) {
	e.prefetchPair(ctx, e.candidate)
	if e.reportsFidelity() && !e.newJob(e.candidate, false).IsDifferential {
		e.prefetchRun(ctx, fidelityRun, true)
	}
	if change := e.candidate.Change; e.candidate.Mode != spec.ModeDeployed && !e.options.NoReuse && (change.Services.IsAll() || e.options.ExpectsViolation) {
		for _, stages := range [][]spec.Stage{change.Rollout, smallestStages} {
			e.prefetchReference(ctx, e.candidate, &spec.Change{Services: change.Services, Rollout: stages}, e.candidate.Mode)
		}
	}
	if e.options.ExpectsViolation {
		e.prefetchConfirmation(ctx, nil)
	} else if e.candidate.Change.Services.IsAll() && e.options.isDifferential() {
		// About a third of a fleet-wide change's long runs have a chance violation.
		e.offerSpeculatively(func() { e.prefetchConfirmation(ctx, nil) })
	}
}

// offerSpeculatively gives the offers of prefetch the lowest urgency.
func (e *evaluation) offerSpeculatively(prefetch func()) {
	e.urgency = UrgencySpeculative
	prefetch()
	e.urgency = UrgencyLikely
}

// prefetchConfirmation offers the runs that confirm or dismiss most violations of the first pair.
func (e *evaluation) prefetchConfirmation(ctx context.Context, violations []verdict.Measurement) {
	e.prefetchPlacebos(ctx, e.candidate)
	isLasting := func(m verdict.Measurement) bool { return !m.MeasuresErrors() }
	if e.candidate.Change.IsBroad() && !e.options.ExpectsViolation && !slices.ContainsFunc(violations, isLasting) {
		// Transient errors of a broad change are mostly chance, which the placebos or one more pair dismiss.
		e.prefetchPair(ctx, e.deriveReplicate(1))
		if len(violations) > 0 {
			e.offerSpeculatively(func() { e.prefetchPlacebos(ctx, e.deriveReplicate(1)) })
		}
		return
	}
	e.prefetchReplicates(ctx, 1, firstBatchSize)
}

func (e *evaluation) prefetchPlacebos(ctx context.Context, run model.RunSpec) {
	for _, placebo := range listPlaceboRuns(run) {
		e.prefetchRun(ctx, placebo, true)
	}
}

// prefetchReplicates offers the replicates from first to before end, with their placebos and the inert pushes that earlier ones needed.
func (e *evaluation) prefetchReplicates(ctx context.Context, first, end int) {
	for index := first; index < end && e.options.Delegator != nil; index++ {
		run := e.deriveReplicate(index)
		e.prefetchPair(ctx, run)
		for _, push := range e.inertPushes {
			e.prefetchReference(ctx, run, push, run.Mode)
		}
		e.prefetchPlacebos(ctx, run)
	}
}

func (e *evaluation) prefetchReference(ctx context.Context, run model.RunSpec, change *spec.Change, mode spec.ChangeMode) {
	run.Change, run.Mode = change, mode
	e.prefetchRun(ctx, run, true)
}
