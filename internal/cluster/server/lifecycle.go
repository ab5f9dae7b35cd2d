package server

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// unfinishedRehearsal is a rehearsal that the scheduler knows.
type unfinishedRehearsal struct {
	// ended is closed once the ledger holds the rehearsal's final status.
	ended         chan struct{}
	scenarioCount int
	// cancelTimeout is nil if the rehearsal has no timeout.
	cancelTimeout context.CancelFunc
}

// syncRehearsals makes the scheduler's rehearsals equal to the ledger's unfinished ones. It serves
// a new leader, and finds the commands that committed after their proposer had stopped waiting.
func (l *leaderState) syncRehearsals() error {
	// The clone precedes the read, so a rehearsal that is only in the clone has ended.
	l.unfinishedMutex.Lock()
	ended := maps.Clone(l.unfinished)
	l.unfinishedMutex.Unlock()
	var ids []string
	err := l.ledger.ReadLocal(func(view *ledger.View) error {
		ids = view.ListUnfinishedIDs()
		return nil
	})
	var loads errgroup.Group
	loads.SetLimit(runtime.GOMAXPROCS(0))
	for _, id := range ids {
		if ended[id] == nil {
			loads.Go(func() error { return l.loadRehearsal(id) })
		}
		delete(ended, id)
	}
	if err := cmp.Or(err, loads.Wait()); err != nil {
		return err
	}
	for id := range ended {
		l.unloadRehearsal(id)
	}
	return nil
}

// followRehearsals calls syncRehearsals after changes of the ledger, until the term ends.
func (l *leaderState) followRehearsals() {
	// A call takes time in proportion to the queue, and the pause bounds its share of a core.
	const pauseFactor = 50
	l.watchTable(ledger.TableRehearsals, func() error {
		start := time.Now()
		err := l.syncRehearsals()
		select {
		case <-time.After(min(time.Second, pauseFactor*time.Since(start))):
		case <-l.term.Done():
		}
		return err
	})
}

// loadRehearsal gives the scheduler an accepted rehearsal, unless it has it or the rehearsal has
// ended. It is the only path into the scheduler, for a submission as for a new leader.
func (l *leaderState) loadRehearsal(id string) error {
	if l.findUnfinished(id) != nil {
		return nil
	}
	var plan plannedRehearsal
	err := l.ledger.ReadLocal(func(view *ledger.View) error {
		plan = planRehearsal(view, id)
		return nil
	})
	// The watcher of the alarms can lag. No task of the rehearsal may reuse a run from before an alarm that preceded it.
	if err = cmp.Or(err, l.syncAlarms()); err != nil {
		return err
	}
	l.unfinishedMutex.Lock()
	defer l.unfinishedMutex.Unlock()
	// Under the mutex, the unloadRehearsal of an unfinished rehearsal is still to come.
	return l.ledger.ReadLocal(func(view *ledger.View) error {
		if l.unfinished[id] == nil && view.IsUnfinished(plan.sequence) {
			l.startRehearsal(plan)
		}
		return nil
	})
}

// unloadRehearsal removes a rehearsal that has ended in the ledger, and wakes its waiting clients.
func (l *leaderState) unloadRehearsal(id string) {
	l.unfinishedMutex.Lock()
	defer l.unfinishedMutex.Unlock()
	if entry := l.unfinished[id]; entry != nil {
		l.updateScheduler(func(time.Time) { l.scheduler.RemoveJob(id) })
		delete(l.unfinished, id)
		close(entry.ended)
		if entry.cancelTimeout != nil {
			entry.cancelTimeout()
		}
	}
}

func (l *leaderState) findUnfinished(id string) *unfinishedRehearsal {
	l.unfinishedMutex.Lock()
	defer l.unfinishedMutex.Unlock()
	return l.unfinished[id]
}

// plannedRehearsal is the remaining work of an unfinished rehearsal.
type plannedRehearsal struct {
	scheduler.Rehearsal
	sequence uint64
	timeout  time.Duration
	// scenarioCount includes the scenarios that have a verdict.
	scenarioCount int
	// err says why this server cannot execute the rehearsal.
	err error
}

func planRehearsal(view *ledger.View, id string) (plan plannedRehearsal) {
	stored, _ := view.GetRehearsal(id)
	plan.ID, plan.sequence = id, stored.Sequence
	var record *rehearsalRecord
	if record, plan.err = decodeRehearsal(stored); plan.err != nil {
		return plan
	}
	if reason := view.FindNondeterminism(&record.Rehearsal); reason != "" {
		plan.err = api.Errorf(api.CodeIncomplete, "%s", reason)
		return plan
	}
	return record.planMissingVerdicts(view.RemoveSuspects(record.readVerdicts(view)))
}

// planMissingVerdicts takes the saved verdicts by scenario digest.
func (r *rehearsalRecord) planMissingVerdicts(verdicts map[string]ledger.Verdict) (plan plannedRehearsal) {
	plan.ID, plan.sequence, plan.scenarioCount = r.ID, r.Sequence, len(r.Scenarios)
	plan.Input, plan.Submitter, plan.Priority, plan.AcceptedAt = r.getSchedulerInput(), r.getSubmitter().GetShare(), r.request.Priority, r.AcceptedAt
	plan.timeout = time.Duration(r.request.TimeoutSeconds * float64(time.Second))
	for _, reference := range r.Scenarios {
		if saved, found := verdicts[reference.Digest]; found {
			if r.request.Options.NoReuse || saved.SavedAt.After(r.AcceptedAt) {
				plan.CPUSeconds += decodeStats(saved.Stats).CPUSeconds
			}
			continue
		}
		var remaining scheduler.Scenario
		if remaining, plan.err = r.getScenario(reference); plan.err != nil {
			return plan
		}
		plan.Scenarios = append(plan.Scenarios, remaining)
	}
	return plan
}

// startRehearsal needs c.unfinishedMutex.
func (l *leaderState) startRehearsal(plan plannedRehearsal) {
	entry := &unfinishedRehearsal{ended: make(chan struct{}), scenarioCount: plan.scenarioCount}
	l.unfinished[plan.ID] = entry
	id, timeout := plan.ID, plan.timeout // The closures must not retain plan.Scenarios.
	abort := func(cause *api.Error) {
		_ = l.retryLedger(func(ctx context.Context) error { return l.abortRehearsal(ctx, id, cause) })
	}
	if plan.err != nil {
		go abort(api.Errorf(api.CodeIncomplete, "%v", plan.err))
		return
	}
	l.updateScheduler(func(now time.Time) { l.scheduler.AddRehearsal(now, plan.Rehearsal) })
	if timeout == 0 {
		return
	}
	var deadline context.Context
	deadline, entry.cancelTimeout = context.WithDeadline(l.term, plan.AcceptedAt.Add(timeout))
	context.AfterFunc(deadline, func() {
		if errors.Is(deadline.Err(), context.DeadlineExceeded) {
			abort(api.Errorf(api.CodeTimeout, "the rehearsal exceeded its timeout of %v", timeout))
		}
	})
}

// completeRehearsal records the end of a rehearsal that the scheduler has no more work for, unless its fit needs more.
func (l *leaderState) completeRehearsal(completion scheduler.Completion) {
	if completion.IncompleteReason == "" {
		isFinished, err := l.continueFit(l.term, completion)
		if l.term.Err() != nil || err == nil && !isFinished {
			return
		}
		if err != nil {
			completion.IncompleteReason = "fit the envelope and the stages: " + err.Error()
		}
	}
	finish := func(ctx context.Context) error {
		summary := storedSummary{CPUSeconds: completion.CPUSeconds, NeedsApproval: l.needsApproval(completion.RehearsalID)}
		return l.finishRehearsal(ctx, completion.RehearsalID, completion.IncompleteReason, summary)
	}
	if err := l.retryLedger(finish); err != nil && l.term.Err() == nil {
		completion.IncompleteReason = err.Error()
		_ = l.retryLedger(finish)
	}
}

// needsApproval reports whether a user's rehearsal has an unverified key or an `accept`, or cannot be read. It serves only lists; a start decides anew.
func (l *leaderState) needsApproval(id string) (isNeeded bool) {
	err := l.ledger.ReadLocal(func(view *ledger.View) error {
		record, err := readRehearsal(view, id)
		if err != nil || record.Submitter == gateSubmitter {
			return err
		}
		change, changeError := record.decodeChange()
		saved, encoded := view.GetVerdicts(record.Change, record.Snapshot), make([][]byte, len(record.Scenarios))
		for index, reference := range record.Scenarios {
			encoded[index] = saved[reference.Digest].Canonical
		}
		assessment, err := verdict.AssessEncoded(encoded)
		isNeeded = changeError == nil && assessment.RequiresApproval(change)
		return cmp.Or(changeError, err)
	})
	return isNeeded || err != nil
}

// abortRehearsal ends a rehearsal as incomplete, unless it has already ended.
func (l *leaderState) abortRehearsal(ctx context.Context, id string, cause *api.Error) error {
	return l.finishRehearsal(ctx, id, cause.Message, storedSummary{CPUSeconds: l.getProgress(id).CPUSeconds, ErrorCode: cause.Code})
}

// finishRehearsal ends a rehearsal in the ledger, which derives pass or fail from
// the saved verdicts if incompleteReason is empty.
func (l *leaderState) finishRehearsal(ctx context.Context, id, incompleteReason string, summary storedSummary) error {
	encoded, err := json.Marshal(summary)
	if err != nil {
		return fmt.Errorf("encode the summary of rehearsal %s: %w", id, err)
	}
	record, err := l.ledger.FinishRehearsal(ctx, ledger.Completion{ID: id, IncompleteReason: incompleteReason, Summary: encoded})
	if err != nil {
		return err
	}
	l.unloadRehearsal(id)
	elapsedSeconds := record.FinishedAt.Sub(record.AcceptedAt).Seconds()
	l.metrics.rehearsalSeconds.WithLabelValues(record.Status).Observe(elapsedSeconds)
	l.logger.Info("rehearsal ended", "rehearsal", id, "status", record.Status, "reason", record.Reason,
		"elapsed_seconds", elapsedSeconds, "cpu_seconds", summary.CPUSeconds)
	return nil
}

func (l *leaderState) getProgress(id string) scheduler.Progress {
	return readScheduler(l, func(s *scheduler.Scheduler) scheduler.Progress { return s.GetProgress(id) })
}
