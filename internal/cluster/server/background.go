package server

import (
	"math/rand/v2"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// auditSampleSize is the number of most recent rehearsals from which an audit draws.
const auditSampleSize = 200

// runPrewarmer starts the control runs of the latest recording with the committed config, and again when either changes.
func (l *leaderState) runPrewarmer() {
	snapshotsChanged, unsubscribe := l.ledger.Subscribe(ledger.TableSnapshots)
	defer unsubscribe()
	recordsChanged, unsubscribeRecords := l.ledger.Subscribe(ledger.TablePushRecords)
	defer unsubscribeRecords()
	for prewarmedID := ""; l.term.Err() == nil; {
		version := l.readConfigVersion()
		// A submission reports the error, and starts the runs itself.
		if pinned, err := l.pinCommitted(l.term); err == nil && pinned.ID != prewarmedID {
			prewarmedID = pinned.ID
			_ = l.ledger.ReadLocal(func(view *ledger.View) error { return l.prewarmSnapshot(view, pinned.Snapshot) })
		}
		for hasChanged := false; !hasChanged; {
			select {
			case <-snapshotsChanged:
				hasChanged = true
			case <-recordsChanged:
				hasChanged = l.readConfigVersion() != version
			case <-l.term.Done():
				return
			}
		}
	}
}

// readConfigVersion returns a number that changes with the committed config, or 0 if the replica is unreadable.
func (s *Server) readConfigVersion() (version uint64) {
	_ = s.push.ReadLocal(func(_ *ledger.View, mirror *records.Mirror) error {
		version = mirror.State.GetConfigVersion()
		return nil
	})
	return version
}

func (l *leaderState) prewarmSnapshot(view *ledger.View, target *snapshot.Snapshot) error {
	policy, err := l.readPolicy(view)
	if err != nil {
		return err
	}
	var scenarios []scheduler.Scenario
	for _, required := range policy.required {
		scenarios = append(scenarios, required.Scenario)
	}
	input := scheduler.Input{SnapshotID: target.ID, BaseID: target.Manifest.BaseID, HostCount: target.Manifest.HostCount}
	l.updateScheduler(func(now time.Time) { l.scheduler.Prewarm(now, input, scenarios) })
	return nil
}

// runAuditor executes one saved verdict again whenever the cluster has been idle
// for Config.AuditInterval. The ledger raises an alarm if the result differs.
func (l *leaderState) runAuditor() {
	for delay := l.config.AuditInterval; delay > 0; {
		select {
		case <-l.term.Done():
			return
		case <-time.After(delay):
		}
		delay = l.config.AuditInterval - readScheduler(l, func(s *scheduler.Scheduler) time.Duration { return s.GetIdleDuration(time.Now()) })
		if delay > 0 {
			continue
		}
		delay = l.config.AuditInterval
		if err := l.ledger.ReadLocal(l.startAudit); err != nil {
			l.logger.Debug("audit skipped", "cause", err)
		}
	}
}

// startAudit draws a verdict of a recent rehearsal, and queues it with a
// partition count other than that of its saved execution.
func (l *leaderState) startAudit(view *ledger.View) error {
	recent := view.ListRehearsals("", auditSampleSize)
	if len(recent) == 0 {
		return nil
	}
	record, err := decodeRehearsal(recent[rand.N(len(recent))])
	if err != nil {
		return err
	}
	target, err := findSnapshot(view, record.Snapshot)
	if err != nil {
		return err
	}
	reference := record.Scenarios[rand.N(len(record.Scenarios))]
	saved, found := view.GetVerdict(record.GetVerdictKey(reference.Digest))
	audited, err := record.getScenario(reference)
	if err != nil || !found || checkModelVersion(target) != nil {
		return err
	}
	input := record.getSchedulerInput()
	input.Options = api.RunOptions{Partitions: 2 + rand.N(4)}
	if input.Options.Partitions == decodeStats(saved.Stats).Partitions {
		input.Options.Partitions++
	}
	l.updateScheduler(func(now time.Time) { l.scheduler.AddAudit(now, input, audited) })
	return nil
}

// syncAlarms passes the ledger's determinism alarms to the scheduler.
func (l *leaderState) syncAlarms() error {
	return l.ledger.ReadLocal(func(view *ledger.View) error {
		for _, alarm := range view.ListAlarms("") {
			l.enqueueInput(func(time.Time) { l.scheduler.RecordAlarm(alarm.RaisedAt) })
		}
		return nil
	})
}
