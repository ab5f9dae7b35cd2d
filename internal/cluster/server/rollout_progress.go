package server

import (
	"cmp"
	"context"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// loadRolloutRehearsal returns the change of an open or an ended rollout, and the snapshot of its start without telemetry.
// If that is deleted, it returns the result of mix.DerivePrevious, or a nil snapshot if there is none.
func (l *leaderState) loadRolloutRehearsal(ctx context.Context, id string) (change *spec.Change, topology *snapshot.Snapshot, err error) {
	var details records.Details
	var started, latest ledger.Snapshot
	var edits []records.ServiceEdits
	err = l.ledger.ReadLocal(func(view *ledger.View) error {
		record, err := records.ReadRollout(view, id)
		if err != nil {
			return err
		}
		details = records.DecodeDetails(record)
		if started, _ = view.GetSnapshot(cmp.Or(record.Snapshot, details.Snapshot)); started.ID == "" {
			latest, _ = view.GetLatestRecording()
			edits, err = records.ListEdits(view, id)
		}
		return err
	})
	if err == nil {
		change, err = l.readRolloutChange(details)
	}
	if err != nil || started.ID == "" && latest.ID == "" {
		return change, nil, err
	}
	if started.ID != "" {
		topology, err = l.topologies.getTopology(ctx, started.ID)
		return change, topology, err
	}
	pinned, err := l.pinCommitted(ctx)
	if err != nil {
		return change, nil, err
	}
	if topology, err = mix.DerivePrevious(pinned.Snapshot, change, edits); err != nil {
		l.logger.Warn("a catch-up has only the envelope as its limit, because its change does not fit the newest recording", "rollout", id, "error", err)
	}
	return change, topology, nil
}
