package checker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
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
func (c *checker) regenerateFleets(ctx context.Context) error {
	c.fleets = map[string]*rehearsal.Fleet{}
	for _, read := range c.rehearsals {
		id := read.document.Snapshot
		if c.fleets[id] != nil {
			continue
		}
		source, err := c.regenerateSnapshot(ctx, id)
		if err == nil && source.ID != id {
			err = fmt.Errorf("the result has ID %s; the checker must be built from the cluster's commit", source.ID)
		}
		if err == nil {
			source.Config.Controllers = nil
			c.fleets[id], err = rehearsal.NewFleet(source)
		}
		if err != nil {
			return fmt.Errorf("regenerate snapshot %s: %w", id, err)
		}
	}
	return nil
}

// regenerateSnapshot builds an uploaded snapshot from its generator options, and a derived one from
// its downloaded manifest.
func (c *checker) regenerateSnapshot(ctx context.Context, id string) (*snapshot.Snapshot, error) {
	for _, uploaded := range c.Snapshots {
		if uploaded.ID == id {
			return uploaded.Generate(ctx)
		}
	}
	for _, download := range c.Exchanges {
		if download.ResponseDigest != id {
			continue
		}
		manifest := decodeDocument[snapshot.Manifest](c, download.Response)
		base, err := c.regenerateSnapshot(ctx, manifest.BaseID)
		if err != nil {
			return nil, err
		}
		return base.Derive(manifest.PendingChanges)
	}
	return nil, fmt.Errorf("the history has neither the options nor the manifest of snapshot %q", id)
}

// checkAlarms reports the mismatches that the cluster found itself, in audits and repeated attempts.
func (c *checker) checkAlarms() {
	for _, read := range listReplies[api.Status](c, "GET /v1/status") {
		if status := read.document; len(status.Alarms)+len(status.Quarantines) > 0 {
			c.addViolation(history.CheckDeterminism, "server %s reports alarms %+v and quarantines %+v", read.Server, status.Alarms, status.Quarantines)
		}
	}
}
