package rollouts

import (
	"context"
	"time"

	"github.com/kobaltline/twin/internal/push/document"
	"github.com/kobaltline/twin/internal/push/gate"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const reportPollInterval = 100 * time.Millisecond

// CollectMultipliedValues precedes a dry run. It has the agents report the keys that targets multiply, and waits for them as long as a start would.
func (s *Service) CollectMultipliedValues(ctx context.Context, targets []plan.Target) error {
	for deadline := (time.Time{}); ; {
		isAwaited := false
		err := s.ReadDocuments(ctx, func(reader *document.Reader) error {
			isAwaited = reader.Mirror.State.AwaitsMultipliedValues(targets)
			return nil
		})
		if err == nil && isAwaited && deadline.IsZero() {
			err = s.CommitDecision(ctx, "", func(_ *ledger.View, _ *records.Mirror, decision *plan.Decision) error {
				decision.WatchMultipliedPaths(targets)
				return nil
			})
			deadline = time.Now().Add(gate.NewDefaultTimeouts().Report)
		}
		if err != nil || !isAwaited || time.Now().After(deadline) {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(reportPollInterval):
		}
	}
}
