package accuracy

import (
	"context"
	"slices"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/scenario"
	"github.com/kobaltline/twin/internal/spec"
	"github.com/kobaltline/twin/internal/verdict"
)

// Series holds, per replicate, the measurements of the violations that replicate 0 nominated.
type Series [][]verdict.Measurement

// Evidence holds every replicate of one scenario in which replicate 0 had a violation, so that
// verdict rules can be compared without further runs.
type Evidence struct {
	Scenario string `json:"scenario"`
	// Reseeded replicates differ only in their random numbers; Varied ones are those of a rehearsal.
	Reseeded Series `json:"reseeded"`
	Varied   Series `json:"varied"`
	// BeyondPlacebo holds the violations of replicate 0 that the placebo change does not explain.
	BeyondPlacebo []verdict.Measurement `json:"beyond_placebo"`
}

// recordEvidence stops after a scenario that fails under every rule.
func (b *benchmark) recordEvidence(ctx context.Context, change *spec.Change) (all []Evidence, err error) {
	for _, current := range scenario.ListBuiltIn() {
		request, err := b.fleet.PlanCandidate(change, &current)
		if err != nil {
			return nil, err
		}
		first, err := rehearsal.RunPair(ctx, b.runner, b.fleet, request.RunSpec, b.options)
		if err != nil {
			return nil, err
		}
		nominated := verdict.ListViolated(first.Measurements)
		if len(nominated) == 0 {
			continue
		}
		evidence := Evidence{Scenario: current.Name, BeyondPlacebo: verdict.ListViolated(verdict.AllowSensitivity(nominated, first.Placebo))}
		if evidence.Reseeded, err = b.recordSeries(ctx, request.RunSpec, nominated, false); err != nil {
			return nil, err
		}
		if evidence.Varied, err = b.recordSeries(ctx, request.RunSpec, nominated, true); err != nil {
			return nil, err
		}
		all = append(all, evidence)
		if !slices.ContainsFunc(rules, func(candidate rule) bool { return !candidate.blocks(&evidence) }) {
			break
		}
	}
	return all, nil
}

func (b *benchmark) recordSeries(ctx context.Context, run model.RunSpec, nominated []verdict.Measurement, variesFaults bool) (Series, error) {
	isNominated := map[verdict.Subject]bool{}
	for _, measurement := range nominated {
		isNominated[measurement.GetSubject()] = true
	}
	series := Series{nominated}
	for replicate := 1; replicate < verdict.MaxReplicateCount; replicate++ {
		pair, err := rehearsal.RunPair(ctx, b.runner, b.fleet, scenario.DeriveReplicate(run, replicate, variesFaults), b.options)
		if err != nil {
			return nil, err
		}
		kept := slices.DeleteFunc(pair.Measurements, func(m verdict.Measurement) bool { return !isNominated[m.GetSubject()] && !m.IsPooled })
		series = append(series, slices.Clone(kept))
	}
	return series, nil
}
