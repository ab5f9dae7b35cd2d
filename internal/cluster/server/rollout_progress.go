package server

import (
	"context"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// loadRolloutRehearsal is for supervisor.Supervisor.LoadRehearsal.
func (l *leaderState) loadRolloutRehearsal(ctx context.Context, r *rollout.Rollout) (change *spec.Change, topology *snapshot.Snapshot, err error) {
	err = l.ledger.ReadLocal(func(view *ledger.View) error {
		if _, isStored := view.GetSnapshot(r.Snapshot); !isStored {
			return nil
		}
		record, err := readRehearsal(view, r.Rehearsal)
		if err == nil {
			change, err = record.decodeChange()
		}
		return err
	})
	if err == nil && change != nil {
		topology, err = l.topologies.getTopology(ctx, r.Snapshot)
	}
	return change, topology, err
}
