package server

import (
	"context"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// loadRolloutRehearsal is for supervisor.Supervisor.LoadRehearsal.
func (l *leaderState) loadRolloutRehearsal(ctx context.Context, r *rollout.Rollout) (change *spec.Change, topology *snapshot.Snapshot, err error) {
	snapshotID := r.Snapshot
	var configs mix.Configs
	var edits []ledger.RolloutEdit
	err = l.ledger.ReadLocal(func(view *ledger.View) error {
		if _, isStored := view.GetSnapshot(r.Snapshot); !isStored {
			latest, _ := view.GetLatestRecording()
			snapshotID, configs, edits = latest.ID, l.readCommitted(view).configs, view.ListRolloutEdits(r.ID)
		}
		record, err := readRehearsal(view, r.Rehearsal)
		if err == nil {
			change, err = record.decodeChange()
		}
		return err
	})
	if err != nil || snapshotID == "" {
		return change, nil, err
	}
	topology, err = l.topologies.getTopology(ctx, snapshotID)
	if err != nil || snapshotID == r.Snapshot {
		return change, topology, err
	}
	topology, err = mix.DerivePrevious(topology, configs, change, edits)
	if err != nil {
		l.logger.Warn("a catch-up has only the envelope as its limit, because its change does not fit the newest recording", "rollout", r.ID, "error", err)
	}
	return change, topology, nil
}
