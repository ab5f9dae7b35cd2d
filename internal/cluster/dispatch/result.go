package dispatch

import (
	"context"
	"fmt"
	"time"

	fastjson "github.com/segmentio/encoding/json"
	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// maxSaveBatchBytes bounds the results of one ledger command, and so the time for which applying it blocks the replica.
const maxSaveBatchBytes = 256 << 10

// startSaves writes the results of one step to the ledger, the verdicts in as few commands as possible.
func (d *Dispatcher) startSaves(saves []scheduler.Save) {
	quarantines, batches := groupSaves(saves)
	for _, save := range quarantines {
		d.term.Go(func() { d.saveQuarantine(save) })
	}
	for _, batch := range batches {
		d.term.Go(func() { d.saveVerdicts(batch) })
	}
}

// groupSaves returns the quarantines, and the verdicts in batches. Only a batch of one exceeds maxSaveBatchBytes.
func groupSaves(saves []scheduler.Save) (quarantines []scheduler.Save, batches [][]scheduler.Save) {
	freeBytes := 0
	for _, save := range saves {
		if save.Result.GetFailure() != nil {
			quarantines = append(quarantines, save)
			continue
		}
		size := proto.Size(save.Result) + len(save.Reporter)
		if size >= freeBytes {
			batches, freeBytes = append(batches, nil), maxSaveBatchBytes
		}
		batches[len(batches)-1], freeBytes = append(batches[len(batches)-1], save), freeBytes-size
	}
	return quarantines, batches
}

// confirmSave lets the scheduler acknowledge a result. If the term has ended, the worker
// reports it to the next leader instead.
func (d *Dispatcher) confirmSave(save scheduler.Save, refusal error) {
	if d.term.Err() == nil {
		d.updateScheduler(func(time.Time) { d.scheduler.ConfirmSave(save, refusal) })
	}
}

func (d *Dispatcher) saveQuarantine(save scheduler.Save) {
	failure := save.Result.GetFailure()
	d.logger.Error("nondeterministic controller", "controller", failure.GetControllerName(), "digest", failure.GetControllerDigest(), "cause", failure.GetMessage())
	d.confirmSave(save, d.term.RetryCall(func(ctx context.Context) error {
		return d.ledger.QuarantineController(ctx, failure.GetControllerDigest(), failure.GetMessage())
	}))
}

func (d *Dispatcher) saveVerdicts(saves []scheduler.Save) {
	validSaves, reports := make([]scheduler.Save, 0, len(saves)), make([]ledger.VerdictReport, 0, len(saves))
	statistics := make([]verdict.Stats, 0, len(saves))
	for _, save := range saves {
		if report, stats, err := buildReport(save); err != nil {
			d.confirmSave(save, fmt.Errorf("worker %s reported an invalid result: %w", save.Reporter, err))
		} else {
			validSaves, reports, statistics = append(validSaves, save), append(reports, report), append(statistics, stats)
		}
	}
	d.metrics.batchSizes.Observe(float64(len(reports)))
	var results []ledger.SaveResult
	err := d.term.RetryCall(func(ctx context.Context) (err error) {
		results, err = d.ledger.SaveVerdicts(ctx, reports)
		return err
	})
	for index, save := range validSaves {
		switch {
		case err != nil:
			d.confirmSave(save, err)
		case results[index].Refusal != nil:
			d.confirmSave(save, results[index].Refusal)
		default:
			d.recordOutcome(save, results[index].Outcome, statistics[index])
			d.confirmSave(save, nil)
		}
	}
}

func (d *Dispatcher) recordOutcome(save scheduler.Save, outcome ledger.SaveOutcome, stats verdict.Stats) {
	task := save.Result.GetTask()
	d.metrics.recordResult(task.GetKind(), outcome, stats)
	d.eventTotals.addStats(stats)
	if outcome == ledger.VerdictMismatch {
		d.logger.Error("determinism alarm: a result differs from the saved verdict",
			"change", task.GetChangeDigest(), "snapshot", task.GetSnapshotId(), "scenario", task.GetScenarioDigest(), "worker", save.Reporter)
	}
}

// buildReport returns the ledger's form of a result, and its statistics.
func buildReport(save scheduler.Save) (report ledger.VerdictReport, stats verdict.Stats, err error) {
	if report.Verdict, err = convertResult(save.Result); err != nil {
		return report, stats, err
	}
	stats = rehearsalrecord.DecodeStats(save.Result.GetStatsJson())
	stats.Attempts += save.InterruptedAttempts
	report.RehearsalID, report.Verdict.Reporter = save.Result.GetTask().GetRehearsalId(), save.Reporter
	report.Verdict.Stats, err = fastjson.Marshal(stats)
	return report, stats, err
}

func getVerdictKey(task *twinv1.TaskIdentity) ledger.VerdictKey {
	return ledger.VerdictKey{Change: task.GetChangeDigest(), Snapshot: task.GetSnapshotId(), Scenario: task.GetScenarioDigest()}
}

// convertResult checks that a reported verdict agrees with its task, because a saved one is permanent.
func convertResult(result *twinv1.TaskResult) (ledger.Verdict, error) {
	record := ledger.Verdict{Key: getVerdictKey(result.GetTask()), Result: ledger.ResultFail, Canonical: result.GetOutput(), AlarmUnixNano: result.GetAlarmUnixNano()}
	if result.GetPassed() {
		record.Result = ledger.ResultPass
	}
	var reported verdict.Verdict
	if err := rehearsalrecord.DecodeWorkerJSON(record.Canonical, &reported); err != nil {
		return record, err
	}
	if string(reported.Result) != record.Result || reported.ScenarioDigest != record.Key.Scenario {
		return record, fmt.Errorf("the verdict is %q for scenario %q; expected %q for scenario %q", reported.Result, reported.ScenarioDigest, record.Result, record.Key.Scenario)
	}
	return record, nil
}
