package supervisor

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/evidence"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	// recentRolloutCount bounds a new leader's search for ended rollouts whose stages a CPU reading still covers.
	recentRolloutCount = 16
	// writeRetention bounds how far back a CPU reading is corrected.
	writeRetention = 6 * time.Hour
)

// recentWrite is one source of a write that a stage has listed.
type recentWrite struct {
	host     string
	source   plan.Source
	listedAt time.Time
}

// recentWrites indexes the writes of recent stages by service. It is safe for concurrent use.
type recentWrites struct {
	mutex     sync.Mutex
	byService map[string][]recentWrite
	// lastStageID is that of the newest stage in byService.
	lastStageID string
}

// loadStages adds the stages that an earlier leader has started.
func (w *recentWrites) loadStages(view *ledger.View, state *plan.State) error {
	var rolloutIDs []string
	for id := range records.ScanRolloutIDs(view) {
		if rolloutIDs = append(rolloutIDs, id); len(rolloutIDs) == recentRolloutCount {
			break
		}
	}
	for _, rollout := range state.ListRollouts() {
		rolloutIDs = append(rolloutIDs, rollout.ID)
	}
	stages := state.ListStages()
	for _, id := range slices.Compact(slices.Sorted(slices.Values(rolloutIDs))) {
		summaries, err := records.ListStageSummaries(view, id)
		for _, summary := range summaries {
			if err == nil && summary.ID != "" && time.Since(summary.StartedAt) < min(writeRetention, 4*summary.Bake+time.Hour) {
				var stage *plan.Stage
				if stage, err = records.ReadStage(view, &summary); stage != nil {
					stages = append(stages, stage)
				}
			}
		}
		if err != nil {
			return err
		}
	}
	slices.SortFunc(stages, func(a, b *plan.Stage) int { return cmp.Compare(a.ID, b.ID) })
	w.addStages(stages)
	return nil
}

// addStages ignores those of the sorted stages that it has had.
func (w *recentWrites) addStages(stages []*plan.Stage) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.byService == nil {
		w.byService = map[string][]recentWrite{}
	}
	for _, stage := range stages {
		if stage.ID <= w.lastStageID {
			continue
		}
		w.lastStageID = stage.ID
		for _, write := range stage.Writes {
			kept := w.byService[write.Service]
			for len(kept) > 0 && stage.StartedAt.Sub(kept[0].listedAt) > writeRetention {
				kept = kept[1:]
			}
			for _, source := range write.Sources {
				kept = append(kept, recentWrite{write.Host, source, stage.StartedAt})
			}
			w.byService[write.Service] = kept
		}
	}
}

// listWrites returns a slice that stays valid.
func (w *recentWrites) listWrites(service string) []recentWrite {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.byService[service]
}

// replacedValues holds the values that a forward stage replaces on one host, where they were not those of its zone.
type replacedValues struct {
	service string
	values  spec.Settings
}

// listReplacedValues returns them by host. They come from an adoption, an aborted rollout or the host's own config.
func listReplacedValues(state *plan.State, stage *plan.Stage) map[string]replacedValues {
	replaced := map[string]replacedValues{}
	if stage.Rollout == "" {
		return replaced
	}
	for _, write := range stage.Writes {
		committed, values := state.GetService(write.Service).Committed.SelectConfig(revision.Scope{Zone: write.Zone}), spec.Settings{}
		for _, change := range write.Changes {
			if change.From != "" && change.From != committed.GetValue(change.Path) && !state.IsSecret(write.Service, change.Path) {
				values[string(change.Path)] = change.From.Decode()
			}
		}
		if len(values) > 0 {
			replaced[write.Host] = replacedValues{write.Service, values}
		}
	}
	return replaced
}

// computeCPUCorrections returns what, beside the stage's own values, explains the CPU readings of its services at now.
func (s *Supervisor) computeCPUCorrections(
	ctx context.Context, stage *plan.Stage, replaced map[string]replacedValues, policy *spec.Policy, now time.Time,
) (map[string]evidence.CPUCorrection, error) {
	corrections := map[string]evidence.CPUCorrection{}
	if len(replaced) > 0 {
		rehearsal, err := s.LoadRehearsal(ctx, stage.Rollout)
		if err != nil {
			return nil, err
		}
		for host, own := range replaced {
			// A modelled cost is an upper bound, so its removal need not save anything.
			corrections[host] = evidence.CPUCorrection{Factor: max(spec.One, computeReplacedFactor(rehearsal, own))}
		}
	}
	// An agent compares the time since the start of the stage with as much time before it.
	age := max(1, now.Sub(stage.StartedAt))
	for _, service := range stage.ListServices() {
		for _, write := range s.writes.listWrites(service) {
			id := write.source.Rollout
			if id == "" || id == stage.Rollout || stage.Rollout == "" && stage.Writes[0].HasRollout(id) || !write.listedAt.After(stage.StartedAt.Add(-age)) {
				continue
			}
			limits, err := s.loadCachedLimits(ctx, id, policy)
			if err != nil {
				return nil, err
			}
			effect := cmp.Or(limits.Services[service].Envelope.CPUCost*spec.One/cmp.Or(policy.Envelope.CPUCost, spec.One), spec.One)
			if write.source.IsReverse {
				effect = spec.One * spec.One / effect
			}
			if effect != spec.One {
				// A modelled decrease need not occur. pastShare is the part of the past reading that follows the write.
				increase, pastShare := max(0, effect-spec.One), float64(max(0, stage.StartedAt.Sub(write.listedAt)))/float64(age)
				factor := scaleFactor(corrections[write.host].Factor, int64(spec.One+increase), int64(spec.One)+int64(pastShare*float64(increase)))
				corrections[write.host] = evidence.CPUCorrection{Factor: factor, IsUpperBound: true}
			}
		}
	}
	return corrections, nil
}

// computeReplacedFactor returns the CPU of a service under the committed config, divided by that with the replaced values. It is 0 if unknown.
func computeReplacedFactor(rehearsal *Rehearsal, replaced replacedValues) spec.Ratio {
	if rehearsal.Topology == nil {
		return 0
	}
	fleet, edits := &rehearsal.Topology.Config, rehearsal.listCurrentEdits(replaced.service)
	committed, committedError := fleet.Resolve(replaced.service, spec.Inferred{}, edits...)
	held, heldError := fleet.Resolve(replaced.service, spec.Inferred{}, append(edits, spec.Edit{Set: replaced.values})...)
	if committedError != nil || heldError != nil || held.CPUCost == 0 {
		return 0
	}
	return committed.CPUCost * spec.One / held.CPUCost
}
