package pushleader

import (
	"context"
	"errors"
	"time"

	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/push/gate"
	"github.com/kobaltline/twin/internal/push/migration"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	migrationRetryInterval = 50 * time.Millisecond
	repairRetryInterval    = 10 * time.Second
	// repairRequestID makes the ledger remember the repair. Repeating it changes nothing.
	repairRequestID = "repair-host-specific-paths"
	// maxMigrationPartBytes keeps each command below replication.MaxCommandBytes, even if its records do not compress.
	maxMigrationPartBytes = 4 << 20
)

// migrateLivePush returns nil once the ledger has the records of the live push, which a new cluster gets in the same way. It returns an error
// if the term ends first. Halts need no such record. Other commands and permits wait for it.
func (s *Service) migrateLivePush() error {
	for loggedError := ""; ; {
		err := s.attemptMigration(s.term)
		if err == nil || s.term.Err() != nil {
			return err
		}
		if !errors.Is(err, ledger.ErrUpgradePending) && err.Error() != loggedError {
			loggedError = err.Error()
			s.logger.Warn("the migration of the live push is pending", "error", err)
		}
		_ = sleepFor(s.term, migrationRetryInterval) // The next attempt reports the end of the term.
	}
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}

func (s *Service) attemptMigration(ctx context.Context) error {
	isMigrated, hasRollouts := false, false
	err := s.ledger.ReadWithTimeout(ctx, func(view *ledger.View) error {
		if isMigrated, hasRollouts = view.HasPushRecords(), len(view.OpenLegacy().ListRollouts(1)) > 0; !view.HasVersion4() {
			return ledger.ErrUpgradePending
		}
		return nil
	})
	if err != nil || isMigrated {
		return err
	}
	if hasRollouts {
		// No server of the previous release runs any more, so its last permits expire in this time.
		err = sleepFor(ctx, gate.NewDefaultTimeouts().Permit)
	}
	if err == nil {
		err = s.catalog.WaitForRecording(ctx)
	}
	if err != nil {
		return err
	}
	var command ledger.Decision
	var overrides []migration.Override
	err = s.ledger.Read(ctx, func(view *ledger.View) (err error) {
		mirror := records.NewMirror(records.DefaultMaxReverseBake)
		decision := mirror.State.BeginDecision(time.Now())
		if overrides, err = migration.Convert(view, s.catalog.GetRecording(), decision); err == nil {
			command, err = mirror.EncodeDecision(decision, scenarioset.GetBuiltInReferences())
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, part := range command.SplitFirst(maxMigrationPartBytes) {
		if err := s.ledger.CommitDecision(ctx, "", part); err != nil {
			return err
		}
	}
	if hasRollouts {
		s.logger.Info("live push migrated", "records", len(command.Records), "kept_host_values", len(overrides))
	}
	return nil
}

// repairMigration corrects a conversion by release 0.5.0, once for each ledger. It returns early if the term ends.
func (s *Service) repairMigration() {
	for {
		err := s.attemptRepair(s.term)
		if err == nil || sleepFor(s.term, repairRetryInterval) != nil {
			return
		}
		s.logger.Debug("the repair of the migration is pending", "error", err)
	}
}

func (s *Service) attemptRepair(ctx context.Context) error {
	isNeeded := false
	err := s.ledger.ReadWithTimeout(ctx, func(view *ledger.View) error {
		isRepaired, _ := view.FindDecision(repairRequestID) // A refusal is final.
		isNeeded = !isRepaired && len(view.OpenLegacy().ListRollouts(1)) > 0
		return nil
	})
	if err != nil || !isNeeded {
		return err
	}
	if err := s.catalog.WaitForRecording(ctx); err != nil {
		return err
	}
	var converted []*plan.Service
	err = s.ledger.ReadLocal(func(view *ledger.View) (err error) {
		converted, err = migration.ListServices(view, s.catalog.GetRecording())
		return err
	})
	if err != nil {
		return err
	}
	return s.rollouts.CommitDecision(ctx, repairRequestID, func(_ *ledger.View, _ *records.Mirror, decision *plan.Decision) error {
		for _, service := range converted {
			decision.RepairHostSpecificPaths(service)
		}
		return nil
	})
}
