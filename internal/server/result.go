package server

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/ledger"
	"github.com/kobaltline/twin/internal/scheduler"
	"github.com/kobaltline/twin/internal/verdict"
)

// saveResult writes a worker's result to the ledger, and then lets the scheduler
// acknowledge it. If the term ends first, the worker reports it to the next leader.
func (c *coordinator) saveResult(save scheduler.Save) {
	var refusal error
	if failure := save.Result.GetFailure(); failure != nil {
		c.logger.Error("nondeterministic controller", "controller", failure.GetControllerName(), "digest", failure.GetControllerDigest(), "cause", failure.GetMessage())
		refusal = c.retryLedger(func(ctx context.Context) error {
			return c.ledger.QuarantineController(ctx, failure.GetControllerDigest(), failure.GetMessage())
		})
	} else {
		refusal = c.saveVerdict(save)
	}
	if c.term.Err() == nil {
		c.updateScheduler(func(time.Time) { c.scheduler.ConfirmSave(save, refusal) })
	}
}

func (c *coordinator) saveVerdict(save scheduler.Save) error {
	task := save.Result.GetTask()
	record, err := convertResult(save.Result)
	if err != nil {
		return fmt.Errorf("worker %s reported an invalid result: %w", save.Reporter, err)
	}
	stats := decodeStats(save.Result.GetStatsJson())
	stats.Attempts += save.InterruptedAttempts
	record.Reporter = save.Reporter
	if record.Stats, err = json.Marshal(stats); err != nil {
		return err
	}
	var outcome ledger.SaveOutcome
	err = c.retryLedger(func(ctx context.Context) (err error) {
		if task.GetRehearsalId() != "" {
			outcome, err = c.ledger.SaveExecution(ctx, task.GetRehearsalId(), record)
		} else {
			outcome, err = c.ledger.SaveVerdict(ctx, record)
		}
		return err
	})
	if err != nil {
		return err
	}
	c.metrics.recordResult(task.GetKind(), outcome, stats)
	c.eventTotals.addStats(stats)
	if outcome == ledger.VerdictMismatch {
		c.logger.Error("determinism alarm: a result differs from the saved verdict",
			"change", record.Key.Change, "snapshot", record.Key.Snapshot, "scenario", record.Key.Scenario, "worker", save.Reporter)
	}
	return nil
}

// convertResult checks that a reported verdict agrees with its task, because a saved one is permanent.
func convertResult(result *twinv1.TaskResult) (ledger.Verdict, error) {
	task := result.GetTask()
	record := ledger.Verdict{
		Key:    ledger.VerdictKey{Change: task.GetChangeDigest(), Snapshot: task.GetSnapshotId(), Scenario: task.GetScenarioDigest()},
		Result: ledger.ResultFail, Canonical: result.GetVerdictJson(),
	}
	if result.GetPassed() {
		record.Result = ledger.ResultPass
	}
	var reported verdict.Verdict
	if err := json.Unmarshal(record.Canonical, &reported); err != nil {
		return record, err
	}
	if string(reported.Result) != record.Result || reported.ScenarioDigest != record.Key.Scenario {
		return record, fmt.Errorf("the verdict is %q for scenario %q; expected %q for scenario %q", reported.Result, reported.ScenarioDigest, record.Result, record.Key.Scenario)
	}
	return record, nil
}

// decodeStats ignores malformed statistics, which never affect a verdict.
func decodeStats(encoded []byte) (stats verdict.Stats) {
	_ = json.Unmarshal(encoded, &stats)
	return stats
}
