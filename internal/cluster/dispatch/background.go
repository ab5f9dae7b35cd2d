package dispatch

import (
	"math/rand/v2"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/catalog"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// auditSampleSize is the number of most recent rehearsals from which an audit draws.
const auditSampleSize = 200

// runPrewarmer starts the control runs of the latest recording with the committed config, and again when either changes.
func (d *Dispatcher) runPrewarmer() {
	snapshotsChanged, unsubscribe := d.ledger.Subscribe(ledger.TableSnapshots)
	defer unsubscribe()
	recordsChanged, unsubscribeRecords := d.ledger.Subscribe(ledger.TablePushRecords)
	defer unsubscribeRecords()
	for prewarmedID := ""; d.term.Err() == nil; {
		version := d.catalog.ReadConfigVersion()
		// A submission reports the error, and starts the runs itself.
		if pinned, err := d.catalog.PinCommitted(d.term); err == nil && pinned.ID != prewarmedID {
			prewarmedID = pinned.ID
			_ = d.startControls(pinned.Snapshot, (*scheduler.Scheduler).Prewarm)
		}
		for hasChanged := false; !hasChanged; {
			select {
			case <-snapshotsChanged:
				hasChanged = true
			case <-recordsChanged:
				hasChanged = d.catalog.ReadConfigVersion() != version
			case <-d.term.Done():
				return
			}
		}
	}
}

// runAuditor executes one saved verdict again whenever the cluster has been idle
// for Config.AuditInterval. The ledger raises an alarm if the result differs.
func (d *Dispatcher) runAuditor() {
	for delay := d.auditInterval; delay > 0; {
		select {
		case <-d.term.Done():
			return
		case <-time.After(delay):
		}
		delay = d.auditInterval - readScheduler(d, func(s *scheduler.Scheduler) time.Duration { return s.GetIdleDuration(time.Now()) })
		if delay > 0 {
			continue
		}
		delay = d.auditInterval
		if err := d.ledger.ReadLocal(d.startAudit); err != nil {
			d.logger.Debug("audit skipped", "cause", err)
		}
	}
}

// startAudit draws a verdict of a recent rehearsal, and queues it with a
// partition count other than that of its saved execution.
func (d *Dispatcher) startAudit(view *ledger.View) error {
	recent := view.ListRehearsals("", auditSampleSize)
	if len(recent) == 0 {
		return nil
	}
	record, err := rehearsalrecord.Decode(recent[rand.N(len(recent))])
	if err != nil {
		return err
	}
	target, err := catalog.FindSnapshot(view, record.Snapshot)
	if err != nil {
		return err
	}
	reference := record.Scenarios[rand.N(len(record.Scenarios))]
	saved, found := view.GetVerdict(record.GetVerdictKey(reference.Digest))
	audited, err := record.GetScenario(reference)
	if err != nil || !found || catalog.CheckModelVersion(target) != nil {
		return err
	}
	input := record.GetSchedulerInput()
	input.Options = api.RunOptions{Partitions: 2 + rand.N(4)}
	if input.Options.Partitions == rehearsalrecord.DecodeStats(saved.Stats).Partitions {
		input.Options.Partitions++
	}
	d.updateScheduler(func(now time.Time) { d.scheduler.AddAudit(now, input, audited) })
	return nil
}

// syncAlarms passes the ledger's determinism alarms to the scheduler.
func (d *Dispatcher) syncAlarms() error {
	return d.ledger.ReadLocal(func(view *ledger.View) error {
		for _, alarm := range view.ListAlarms("") {
			d.enqueueInput(func(time.Time) { d.scheduler.RecordAlarm(alarm.RaisedAt) })
		}
		return nil
	})
}

// NewInput returns the input of a task on target that has no change.
func NewInput(target *snapshot.Snapshot) scheduler.Input {
	return scheduler.Input{SnapshotID: target.ID, BaseID: target.Manifest.BaseID, HostCount: target.Manifest.HostCount}
}
