package checker

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/test/faults/history"
)

// verdictKey holds the digests of a change and a snapshot, and the name of a built-in scenario.
type verdictKey struct{ change, snapshot, scenario string }

// collectVerdicts returns the distinct encodings of the pure fields that clients saw for each key.
func (c *checker) collectVerdicts() map[verdictKey]map[string]bool {
	encodings := map[verdictKey]map[string]bool{}
	for _, read := range c.rehearsals {
		if c.fleets[read.document.Snapshot] == nil {
			continue
		}
		for _, saved := range read.document.Verdicts {
			key := verdictKey{read.document.Change, read.document.Snapshot, saved.Scenario}
			if encodings[key] == nil {
				encodings[key] = map[string]bool{}
				c.report.Counts["verdicts"]++
				c.report.Counts["verdicts with result "+string(saved.Result)]++
				c.countIf(saved.Stats.Attempts > 1, "verdicts after a failed attempt")
				c.countIf(saved.Replicates > 1, "verdicts from several replicates")
				c.countIf(saved.Stats.Workers > 1, "verdicts from several workers")
				c.countIf(saved.Stats.EventsReused > 0, "verdicts from differential runs")
				c.countIf(len(c.fleets[key.snapshot].Snapshot.ControllerDigests) > 0, "verdicts from process controllers")
			}
			encoded, _ := json.Marshal(saved.Verdict)
			encodings[key][string(encoded)] = true
		}
	}
	return encodings
}

// checkVerdicts compares every verdict, its trace digest included, with a run of the sequential
// engine in this process.
func (c *checker) checkVerdicts(ctx context.Context) error {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for key, encodings := range c.collectVerdicts() {
		group.Go(func() error {
			expected, err := evaluateSequentially(ctx, c.fleets[key.snapshot], c.changes[key.change], key.scenario)
			if err != nil {
				return fmt.Errorf("compute the reference verdict of %+v: %w", key, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for actual := range encodings {
				if actual != string(expected) {
					c.addViolation(history.CheckDeterminism, "%+v: the cluster's verdict is %.400s; the sequential engine's is %.400s", key, actual, expected)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func evaluateSequentially(ctx context.Context, fleet *rehearsal.Fleet, change *spec.Change, scenarioName string) ([]byte, error) {
	scenarios, err := spec.SelectScenarios(scenario.ListBuiltIn(), []string{scenarioName})
	if err != nil || change == nil {
		return nil, errors.New("no client submitted this change and scenario")
	}
	outcome, err := rehearsal.ReferenceExecutor.Evaluate(ctx, fleet, change, &scenarios[0])
	if err != nil {
		return nil, err
	}
	return json.Marshal(outcome.Verdict)
}

// regenerateFleets builds the fleet of each rehearsed snapshot, always with linked controllers.
func (c *checker) regenerateFleets(ctx context.Context) (firstErr error) {
	c.fleets = map[string]*rehearsal.Fleet{}
	generated := map[string]*snapshot.Snapshot{}
	for _, read := range c.rehearsals {
		id := read.document.Snapshot
		if c.fleets[id] != nil {
			continue
		}
		source, err := c.regenerateSnapshot(ctx, id, generated)
		if err == nil && source.ID != id {
			err = fmt.Errorf("the result has ID %s; the checker must be built from the cluster's commit", source.ID)
		}
		if err == nil {
			source.Config.Controllers = nil
			c.fleets[id], err = rehearsal.NewFleet(source)
		}
		if err != nil {
			firstErr = cmp.Or(firstErr, fmt.Errorf("regenerate snapshot %s: %w", id, err))
		}
	}
	return firstErr
}

// regenerateSnapshot builds an uploaded snapshot from its generator options, and a derived one from
// its downloaded mix.
func (c *checker) regenerateSnapshot(ctx context.Context, id string, generated map[string]*snapshot.Snapshot) (source *snapshot.Snapshot, err error) {
	index := slices.IndexFunc(c.Snapshots, func(recorded history.Snapshot) bool { return recorded.ID == id })
	if index < 0 {
		return nil, fmt.Errorf("the history has neither the options nor the mix of snapshot %q", id)
	}
	recorded := c.Snapshots[index]
	if recorded.BaseID != "" {
		source, err = c.regenerateSnapshot(ctx, recorded.BaseID, generated)
	} else if generated[id] == nil {
		generated[id], err = recorded.Generate(ctx)
	}
	if err != nil {
		return nil, err
	}
	// The result is a copy also for an empty mix, so the caller may change it.
	return cmp.Or(source, generated[id]).DeriveMix(recorded.Mix)
}

// checkAlarms reports the mismatches that the cluster found itself, in audits and repeated attempts.
func (c *checker) checkAlarms() {
	for _, read := range listReplies[api.Status](c, "GET /v1/status") {
		if status := read.document; len(status.Alarms)+len(status.Quarantines) > 0 {
			c.addViolation(history.CheckDeterminism, "server %s reports alarms %+v and quarantines %+v", read.Server, status.Alarms, status.Quarantines)
		}
	}
}
