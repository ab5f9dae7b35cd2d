package server

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/ledger"
	"github.com/kobaltline/twin/internal/scheduler"
)

// unfinishedRehearsal is a rehearsal that the scheduler knows.
type unfinishedRehearsal struct {
	// ended is closed once the ledger holds the rehearsal's final status.
	ended         chan struct{}
	scenarioCount int
}

// restoreHolders rebuilds the scheduler's affinity from the reporters of recent verdicts.
func (c *coordinator) restoreHolders(view *ledger.View) error {
	const recentRehearsalCount = 24
	for _, stored := range view.ListRehearsals("", recentRehearsalCount) {
		record, err := decodeRehearsal(stored)
		if err != nil {
			continue
		}
		for _, reference := range record.Scenarios {
			saved, found := view.GetVerdict(record.GetVerdictKey(reference.Digest))
			if held, err := record.getScenario(reference); found && err == nil {
				c.updateScheduler(func(now time.Time) { c.scheduler.RestoreHolder(now, record.getSchedulerInput(), held, saved.Reporter) })
			}
		}
	}
	return nil
}

// syncRehearsals makes the scheduler's rehearsals equal to the ledger's unfinished
// ones. It is the only path into the scheduler, for a submission as for a new leader.
func (c *coordinator) syncRehearsals() error {
	c.syncMutex.Lock()
	defer c.syncMutex.Unlock()
	// Only this function writes c.unfinished, so it may read the map without c.mutex.
	ended := maps.Clone(c.unfinished)
	var added []plannedRehearsal
	err := c.ledger.ReadLocal(func(view *ledger.View) error {
		for _, id := range view.ListUnfinishedIDs() {
			if ended[id] == nil {
				added = append(added, planRehearsal(view, id))
			}
			delete(ended, id)
		}
		return nil
	})
	if err != nil {
		return err
	}
	c.updateScheduler(func(now time.Time) {
		for _, plan := range added {
			c.startRehearsal(now, plan)
		}
		for id, entry := range ended {
			c.scheduler.RemoveRehearsal(id)
			delete(c.unfinished, id)
			close(entry.ended)
		}
	})
	return nil
}

// plannedRehearsal is the remaining work of an unfinished rehearsal.
type plannedRehearsal struct {
	scheduler.Rehearsal
	timeout time.Duration
	// scenarioCount includes the scenarios that have a verdict.
	scenarioCount int
	// err says why this server cannot execute the rehearsal.
	err error
}

func planRehearsal(view *ledger.View, id string) (plan plannedRehearsal) {
	plan.ID = id
	var record *rehearsalRecord
	if record, plan.err = readRehearsal(view, id); plan.err != nil {
		return plan
	}
	plan.Input, plan.Submitter, plan.Priority, plan.AcceptedAt = record.getSchedulerInput(), record.Submitter, record.request.Priority, record.AcceptedAt
	plan.scenarioCount = len(record.Scenarios)
	plan.timeout = time.Duration(record.request.TimeoutSeconds * float64(time.Second))
	if reason := view.FindNondeterminism(&record.Rehearsal); reason != "" {
		plan.err = api.Errorf(api.CodeIncomplete, "%s", reason)
		return plan
	}
	for _, reference := range record.Scenarios {
		if saved, found := record.readVerdict(view, reference.Digest); found {
			if record.request.Options.NoReuse || saved.SavedAt.After(record.AcceptedAt) {
				plan.CPUSeconds += decodeStats(saved.Stats).CPUSeconds
			}
			continue
		}
		var remaining scheduler.Scenario
		if remaining, plan.err = record.getScenario(reference); plan.err != nil {
			return plan
		}
		plan.Scenarios = append(plan.Scenarios, remaining)
	}
	return plan
}

// startRehearsal needs c.mutex.
func (c *coordinator) startRehearsal(now time.Time, plan plannedRehearsal) {
	entry := &unfinishedRehearsal{ended: make(chan struct{}), scenarioCount: plan.scenarioCount}
	c.unfinished[plan.ID] = entry
	abort := func(cause *api.Error) {
		_ = c.retryLedger(func(ctx context.Context) error { return c.abortRehearsal(ctx, plan.ID, cause) })
	}
	if plan.err != nil {
		go abort(api.Errorf(api.CodeIncomplete, "%v", plan.err))
		return
	}
	c.scheduler.AddRehearsal(now, plan.Rehearsal)
	if plan.timeout == 0 {
		return
	}
	go func() {
		select {
		case <-time.After(time.Until(plan.AcceptedAt.Add(plan.timeout))):
			abort(api.Errorf(api.CodeTimeout, "the rehearsal exceeded its timeout of %v", plan.timeout))
		case <-entry.ended:
		case <-c.term.Done():
		}
	}()
}

// completeRehearsal records the end of a rehearsal that the scheduler has no more work for.
func (c *coordinator) completeRehearsal(completion scheduler.Completion) {
	finish := func(ctx context.Context) error {
		return c.finishRehearsal(ctx, completion.RehearsalID, completion.IncompleteReason, storedSummary{CPUSeconds: completion.CPUSeconds})
	}
	if err := c.retryLedger(finish); err != nil && c.term.Err() == nil {
		completion.IncompleteReason = err.Error()
		_ = c.retryLedger(finish)
	}
}

// abortRehearsal ends a rehearsal as incomplete, unless it has already ended.
func (c *coordinator) abortRehearsal(ctx context.Context, id string, cause *api.Error) error {
	return c.finishRehearsal(ctx, id, cause.Message, storedSummary{CPUSeconds: c.getProgress(id).CPUSeconds, ErrorCode: cause.Code})
}

// finishRehearsal ends a rehearsal in the ledger, which derives pass or fail from
// the saved verdicts if incompleteReason is empty.
func (c *coordinator) finishRehearsal(ctx context.Context, id, incompleteReason string, summary storedSummary) error {
	encoded, err := json.Marshal(summary)
	if err != nil {
		return fmt.Errorf("encode the summary of rehearsal %s: %w", id, err)
	}
	record, err := c.ledger.FinishRehearsal(ctx, ledger.Completion{ID: id, IncompleteReason: incompleteReason, Summary: encoded})
	if err != nil {
		return err
	}
	elapsedSeconds := record.FinishedAt.Sub(record.AcceptedAt).Seconds()
	c.metrics.rehearsalSeconds.WithLabelValues(record.Status).Observe(elapsedSeconds)
	c.logger.Info("rehearsal ended", "rehearsal", id, "status", record.Status, "reason", record.Reason,
		"elapsed_seconds", elapsedSeconds, "cpu_seconds", summary.CPUSeconds)
	return nil
}

func (c *coordinator) getProgress(id string) scheduler.Progress {
	return readScheduler(c, func(s *scheduler.Scheduler) scheduler.Progress { return s.GetProgress(id) })
}
