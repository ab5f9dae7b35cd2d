package accuracy

import (
	"context"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// Series holds the violations of each replicate that bear on those of replicate 0.
type Series [][]verdict.Measurement

// Evidence holds every replicate of one scenario in which replicate 0 had a violation, so that
// verdict rules can be compared without further runs.
type Evidence struct {
	Scenario string `json:"scenario"`
	// Reseeded replicates differ only in their random numbers; Varied ones are those of a rehearsal.
	Reseeded Series `json:"reseeded"`
	Varied   Series `json:"varied"`
	// BeyondPlacebo is Varied without what the placebo changes explain.
	BeyondPlacebo Series `json:"beyond_placebo"`
}

// recordEvidence stops after a scenario that fails under every rule.
func (b *benchmark) recordEvidence(ctx context.Context, change *spec.Change) (all []Evidence, err error) {
	for _, current := range scenario.ListBuiltIn() {
		request, err := b.fleet.PlanCandidate(change, &current)
		if err != nil {
			return nil, err
		}
		first, err := b.getExecutor(change).RunPair(ctx, b.fleet, request.RunSpec)
		if err != nil {
			return nil, err
		}
		if len(first.BeforePlacebo) == 0 {
			continue
		}
		evidence := Evidence{Scenario: current.Name}
		if evidence.Reseeded, _, err = b.recordSeries(ctx, request.RunSpec, first, false); err != nil {
			return nil, err
		}
		if evidence.Varied, evidence.BeyondPlacebo, err = b.recordSeries(ctx, request.RunSpec, first, true); err != nil {
			return nil, err
		}
		all = append(all, evidence)
		if !slices.ContainsFunc(rules, func(candidate rule) bool { return !candidate.blocks(&evidence) }) {
			break
		}
	}
	return all, nil
}

func (b *benchmark) recordSeries(
	ctx context.Context, run model.RunSpec, first *rehearsal.Pair, isVaried bool,
) (beforePlacebo, beyondPlacebo Series, err error) {
	isNominated := map[verdict.Subject]bool{}
	for _, measurement := range first.BeforePlacebo {
		isNominated[measurement.GetSubject()] = true
	}
	listRelevant := func(violations []verdict.Measurement) []verdict.Measurement {
		return slices.DeleteFunc(slices.Clone(violations), func(m verdict.Measurement) bool { return !isNominated[m.GetSubject()] && !m.IsPooled })
	}
	beforePlacebo, beyondPlacebo = Series{first.BeforePlacebo}, Series{first.Violations}
	for replicate := 1; replicate < verdict.MaxReplicateCount; replicate++ {
		derived := scenario.DeriveReplicate(run, replicate, isVaried, b.fleet.Snapshot.Duration())
		pair, err := b.getExecutor(run.Change).RunPair(ctx, b.fleet, derived)
		if err != nil {
			return nil, nil, err
		}
		beforePlacebo, beyondPlacebo = append(beforePlacebo, listRelevant(pair.BeforePlacebo)), append(beyondPlacebo, listRelevant(pair.Violations))
	}
	return beforePlacebo, beyondPlacebo, nil
}
