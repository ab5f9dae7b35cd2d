package server

import (
	"context"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/supervisor"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// superviseRollouts runs the gate until the term ends.
func (l *leaderState) superviseRollouts() {
	supervisor := supervisor.Supervisor{
		Hub: l.hub, BuiltIn: getBuiltInReferences(), RehearseStep: l.rehearseStep, LoadRehearsal: l.loadRolloutRehearsal, OpenPusher: l.openPusher,
		ReadPolicy: func(view *ledger.View) (*spec.Policy, error) {
			policy, err := l.readPolicy(view)
			return &policy.Policy, err
		},
	}
	supervisor.Run(l.term)
}

// loadRolloutRehearsal is for supervisor.Supervisor.LoadRehearsal.
func (l *leaderState) loadRolloutRehearsal(ctx context.Context, rolloutID string) (*supervisor.Rehearsal, error) {
	rehearsal, snapshotID := &supervisor.Rehearsal{}, ""
	err := l.ledger.ReadLocal(func(view *ledger.View) (err error) {
		if rolloutID != "" {
			snapshotID, err = readRolloutRehearsal(view, rolloutID, rehearsal)
		}
		if _, isStored := view.GetSnapshot(snapshotID); !isStored {
			latest, _ := view.GetLatestRecording()
			snapshotID, rehearsal.IsSubstituted = latest.ID, true
		}
		return err
	})
	if err == nil && snapshotID != "" {
		rehearsal.Topology, err = l.topologies.getTopology(ctx, snapshotID)
	}
	return rehearsal, err
}

// readRolloutRehearsal fills in all of rehearsal but its topology, and returns the snapshot of the rollout's start.
func readRolloutRehearsal(view *ledger.View, rolloutID string, rehearsal *supervisor.Rehearsal) (snapshotID string, err error) {
	rollout, err := records.ReadRollout(view, rolloutID)
	if err != nil {
		return "", err
	}
	rehearsal.Details = records.DecodeDetails(rollout)
	if rehearsal.Edits, err = records.ListEdits(view, rolloutID); err != nil {
		return "", err
	}
	record, err := readRehearsal(view, rehearsal.Rehearsal)
	if err == nil {
		rehearsal.Change, err = record.decodeChange()
	}
	return rollout.Snapshot, err
}
