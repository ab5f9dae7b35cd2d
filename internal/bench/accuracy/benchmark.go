package accuracy

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/sim"
)

const (
	minCacheBytes, cacheBytesPerHost = 4 << 30, 24 << 10
	// Every fleet whose seed is a multiple of incidentSeedStride is recorded during an incident.
	incidentSeedStride = 3
)

// Options describes the benchmark on one generated fleet.
type Options struct {
	// Fleet.Seed also chooses the changes and the time of day of the recording.
	Fleet                       generator.Options
	HarmlessCount, HarmfulCount int
	// Classes, unless it is empty, keeps only the generated cases of those classes.
	Classes []string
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
	cases = slices.DeleteFunc(cases, func(current Case) bool {
		return len(options.Classes) > 0 && !slices.Contains(options.Classes, current.Class)
	})
	b := &benchmark{fleet: fleet, cache: rehearsal.NewControlCache(max(minCacheBytes, cacheBytesPerHost*int64(options.Fleet.HostCount)))}
	outcomes := make([]Outcome, len(cases))
	for index := range cases {
		outcomes[index] = Outcome{Case: cases[index], Seed: seed, DuringIncident: duringIncident}
	}
	if err := b.rehearseCases(ctx, outcomes); err != nil || !options.RecordEvidence {
		return outcomes, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range outcomes {
		group.Go(func() (err error) {
			outcomes[index].Evidence, err = b.recordEvidence(ctx, &outcomes[index].Change)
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
	addOutliers(&generated.Fleet, options.Seed)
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
	fleet *rehearsal.Fleet
	cache *rehearsal.ControlCache
}

// getExecutor keeps no logs for a fleet-wide change, which cannot use them.
func (b *benchmark) getExecutor(change *spec.Change) rehearsal.Executor {
	if change.Services.IsAll() {
		return rehearsal.Executor{Cache: b.cache, Options: rehearsal.ReferenceExecutor.Options}
	}
	return rehearsal.Executor{Cache: b.cache}
}

// altersRecords is stricter than a comparison of digests, which also cover the final states.
func (b *benchmark) altersRecords(ctx context.Context, change *spec.Change, source *spec.Scenario) (bool, error) {
	request, err := b.fleet.PlanCandidate(change, source)
	if err != nil {
		return false, err
	}
	pair, err := b.getExecutor(change).RunPair(ctx, b.fleet, request.RunSpec)
	if err != nil {
		return false, err
	}
	hasEqualRecords := func(a, b sim.LPResult) bool { return bytes.Equal(a.Records, b.Records) }
	return !slices.EqualFunc(pair.Control.Result.LPs, pair.Candidate.LPs, hasEqualRecords), nil
}
