package accuracy

import (
	"context"
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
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
	IsPerturbing  bool `json:"perturbing"`
	ScenarioCount int  `json:"scenarios"`
	PairCount     int  `json:"pairs"`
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
	return outcomes, b.rehearseCases(ctx, outcomes)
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
