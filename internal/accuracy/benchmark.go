package accuracy

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/internal/generator"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/scenario"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/snapshot"
	"github.com/kobaltline/twin/internal/spec"
	"github.com/kobaltline/twin/internal/verdict"
)

const (
	cacheBytes = 4 << 30
	// Every fleet whose seed is a multiple of incidentSeedStride is recorded during an incident.
	incidentSeedStride = 3
)

// Options describes the benchmark on one generated fleet.
type Options struct {
	// Fleet.Seed also chooses the changes and the time of day of the recording.
	Fleet                       generator.Options
	HarmlessCount, HarmfulCount int
	// Class, unless it is empty, keeps only the generated cases of that class.
	Class string
	// RecordEvidence fills Outcome.Evidence, at several times the cost.
	RecordEvidence bool
}

// Outcome is what the built-in scenarios make of one case.
type Outcome struct {
	Case
	Seed           uint64 `json:"seed"`
	DuringIncident bool   `json:"during_incident"`
	// BlockedBy names the first scenario that failed, and Violation is its first violation.
	BlockedBy string             `json:"blocked_by,omitempty"`
	Violation *verdict.Violation `json:"violation,omitempty"`
	// IsPerturbing is true if the edit itself, without its push, altered a metric or an action.
	IsPerturbing  bool       `json:"perturbing"`
	ScenarioCount int        `json:"scenarios"`
	PairCount     int        `json:"pairs"`
	Evidence      []Evidence `json:"evidence,omitempty"`
}

// RunFleet generates one fleet and its cases, and rehearses each case until a scenario fails.
func RunFleet(ctx context.Context, options Options) ([]Outcome, error) {
	seed := options.Fleet.Seed
	duringIncident := seed%incidentSeedStride == 0
	fleet, err := generateFleet(ctx, options.Fleet, duringIncident)
	if err != nil {
		return nil, err
	}
	cases, err := GenerateCases(fleet, seed, options.HarmlessCount, options.HarmfulCount)
	if err != nil {
		return nil, err
	}
	cases = slices.DeleteFunc(cases, func(current Case) bool { return options.Class != "" && current.Class != options.Class })
	b := &benchmark{fleet: fleet, options: rehearsal.Options{Cache: rehearsal.NewControlCache(cacheBytes)}}
	outcomes := make([]Outcome, len(cases))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range cases {
		group.Go(func() error {
			outcome := &outcomes[index]
			*outcome = Outcome{Case: cases[index], Seed: seed, DuringIncident: duringIncident}
			err := b.rehearseCase(ctx, outcome)
			if err == nil && options.RecordEvidence {
				outcome.Evidence, err = b.recordEvidence(ctx, &outcome.Change)
			}
			return err
		})
	}
	return outcomes, group.Wait()
}

func generateFleet(ctx context.Context, options generator.Options, duringIncident bool) (*rehearsal.Fleet, error) {
	options.End = time.Date(2026, time.January, 5, int(options.Seed*7%24), 0, 0, 0, time.UTC)
	generated, err := generator.Generate(ctx, options)
	if err != nil {
		return nil, err
	}
	if duringIncident {
		addIncident(&generated.Fleet, options.Seed)
	}
	source, err := snapshot.New(generated.Fleet, nil)
	if err != nil {
		return nil, err
	}
	return rehearsal.NewFleet(source)
}

// benchmark rehearses changes on one fleet, with shared controls.
type benchmark struct {
	fleet   *rehearsal.Fleet
	runner  rehearsal.LocalRunner
	options rehearsal.Options
}

func (b *benchmark) rehearseCase(ctx context.Context, outcome *Outcome) error {
	for _, current := range scenario.ListBuiltIn() {
		result, _, err := rehearsal.Evaluate(ctx, b.runner, b.fleet, &outcome.Change, &current, b.options)
		if err != nil {
			return err
		}
		outcome.ScenarioCount++
		outcome.PairCount += result.Replicates
		if result.Result == verdict.Fail {
			outcome.BlockedBy, outcome.Violation, outcome.IsPerturbing = current.Name, &result.Violations[0], true
			return nil
		}
		if !outcome.IsPerturbing && current.Mode == spec.ModeDeployed && result.TraceDigest != result.ControlDigest {
			if outcome.IsPerturbing, err = b.altersRecords(ctx, &outcome.Change, &current); err != nil {
				return err
			}
		}
	}
	return nil
}

// altersRecords is stricter than a comparison of digests, which also cover the final states.
func (b *benchmark) altersRecords(ctx context.Context, change *spec.Change, source *spec.Scenario) (bool, error) {
	request, err := b.fleet.PlanCandidate(change, source)
	if err != nil {
		return false, err
	}
	pair, err := rehearsal.RunPair(ctx, b.runner, b.fleet, request.RunSpec, b.options)
	if err != nil {
		return false, err
	}
	hasEqualRecords := func(a, b sim.LPResult) bool { return bytes.Equal(a.Records, b.Records) }
	return !slices.EqualFunc(pair.Control.Result.LPs, pair.Candidate.LPs, hasEqualRecords), nil
}
