package dispatch

import (
	"math/rand/v2"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/catalog"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// auditSampleSize is the number of most recent rehearsals from which an audit draws.
const auditSampleSize = 200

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
