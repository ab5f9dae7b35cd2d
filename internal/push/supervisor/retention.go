package supervisor

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// maxExpiredWriteCount bounds the permits, and separately the writes of closed stages, that one hour deletes. It exceeds those of a rollout to 470,000 hosts.
const maxExpiredWriteCount = 1_000_000

// repeatEachFullHour calls action until ctx ends. The times are those of the wall clock, so they do not depend on the start of a term.
func repeatEachFullHour(ctx context.Context, action func(context.Context)) {
	for sleepUnlessDone(ctx, time.Until(time.Now().Truncate(time.Hour).Add(time.Hour))) {
		action(ctx)
	}
}

// deleteExpiredHistory searches outside the store's mutex. After an error, the next search finds the remaining records.
func (s *Supervisor) deleteExpiredHistory(ctx context.Context) {
	var batches [][]plan.Attachment
	var stagesError error
	err := s.Hub.ledger.ReadLocal(func(view *ledger.View) error {
		batches, stagesError = records.ListStageCompactions(view, time.Now(), maxRemovalCount, maxExpiredWriteCount)
		batches = slices.AppendSeq(batches, slices.Chunk(records.ListExpiredPermits(view, maxExpiredWriteCount), maxRemovalCount))
		return nil
	})
	for index := 0; index < len(batches) && err == nil && sleepUnlessDone(ctx, planningInterval); index++ {
		err = s.Hub.store.CommitDecision(ctx, "", removalTimeout, func(_ *ledger.View, _ *records.Mirror, decision *plan.Decision) error {
			decision.Attachments = batches[index]
			return nil
		})
	}
	if err = errors.Join(err, stagesError); err != nil && ctx.Err() == nil {
		s.Hub.logger.Warn("cannot delete the expired permits and stages", "error", err)
	}
}
