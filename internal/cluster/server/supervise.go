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
	if l.migrateLivePush() != nil {
		return
	}
	supervisor := supervisor.Supervisor{
		Hub: l.hub, BuiltIn: getBuiltInReferences(), RehearseStep: l.rehearseStep, LoadRehearsal: l.loadSupervisedRehearsal, OpenPusher: l.openPusher,
		ReadPolicy: l.readPolicyFields,
	}
	supervisor.Run(l.term)
}

func (s *Server) readPolicyFields(view *ledger.View) (*spec.Policy, error) {
	policy, err := s.readPolicy(view)
	return &policy.Policy, err
}

// loadSupervisedRehearsal is for supervisor.Supervisor.LoadRehearsal.
func (l *leaderState) loadSupervisedRehearsal(ctx context.Context, rolloutID string) (rehearsal *supervisor.Rehearsal, err error) {
	rehearsal = &supervisor.Rehearsal{}
	if rolloutID == "" {
		if l.getRecording().ID == "" {
			return rehearsal, nil
		}
		pinned, err := l.pinCommitted(ctx)
		rehearsal.Topology = pinned.Snapshot
		return rehearsal, err
	}
	err = l.ledger.ReadLocal(func(view *ledger.View) error {
		record, err := records.ReadRollout(view, rolloutID)
		if err == nil {
			rehearsal.Details = records.DecodeDetails(record)
			rehearsal.Edits, err = records.ListEdits(view, rolloutID)
		}
		return err
	})
	if err == nil {
		rehearsal.Change, rehearsal.Topology, err = l.loadRolloutRehearsal(ctx, rolloutID)
	}
	return rehearsal, err
}
