package pushleader

import (
	"context"

	"github.com/kobaltline/twin/internal/push/outcome"
	"github.com/kobaltline/twin/internal/push/recordstore"
	"github.com/kobaltline/twin/internal/store/ledger"
)

func (s *Service) newOutcomeMonitor() *outcome.Monitor {
	return outcome.NewMonitor(outcome.Config{
		Ledger: s.ledger.Ledger, Logger: s.logger, LoadTopology: s.catalog.GetTopology, LoadInferred: s.catalog.GetInferred,
		LoadRehearsal: s.loadRolloutRehearsal, ReadPolicy: s.ledger.ReadPolicyFields,
		CommitDecision: func(ctx context.Context, decide recordstore.Decider) error {
			return s.rollouts.CommitDecision(ctx, "", decide)
		},
	})
}

// ReadOutcomes calls read once the stored outcomes cover the newest recording. If they cannot, it gets the earlier ones, and the log has the cause.
func (s *Service) ReadOutcomes(ctx context.Context, read func(*ledger.View) error) error {
	if err := s.ledger.ReadWithTimeout(ctx, func(*ledger.View) error { return nil }); err != nil {
		return err
	}
	if err := s.outcomes.UpdateOutcomes(ctx); err != nil && ctx.Err() == nil {
		s.logger.Warn("the outcomes of some rollouts are out of date", "error", err)
	}
	return s.ledger.ReadWithTimeout(ctx, read)
}
