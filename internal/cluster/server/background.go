package server

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// auditSampleSize is the number of most recent rehearsals from which an audit draws.
const auditSampleSize = 200

// runPrewarmer starts the control runs of the latest recording, and of each later one.
func (c *coordinator) runPrewarmer() {
	var prewarmedSequence uint64
	c.watchTable(ledger.TableSnapshots, func() error {
		return c.ledger.ReadLocal(func(view *ledger.View) error {
			// The control runs of a derived snapshot are cheap differences from those of its recording.
			newest, found := view.GetLatestRecording()
			if !found || newest.Sequence == prewarmedSequence {
				return nil
			}
			prewarmedSequence = newest.Sequence
			return c.prewarmSnapshot(view, newest)
		})
	})
}

func (c *coordinator) prewarmSnapshot(view *ledger.View, record ledger.Snapshot) error {
	target, snapshotError := describeSnapshot(record)
	policy, policyError := c.readPolicy(view)
	if err := cmp.Or(snapshotError, policyError); err != nil || checkModelVersion(target) != nil {
		return err
	}
	var scenarios []scheduler.Scenario
	for _, required := range policy.required {
		scenarios = append(scenarios, required.Scenario)
	}
	input := scheduler.Input{SnapshotID: target.ID, HostCount: target.HostCount}
	c.updateScheduler(func(now time.Time) { c.scheduler.Prewarm(now, input, scenarios) })
	return nil
}

// runAuditor executes one saved verdict again whenever the cluster has been idle
// for Config.AuditInterval. The ledger raises an alarm if the result differs.
func (c *coordinator) runAuditor() {
	for delay := c.config.AuditInterval; delay > 0; {
		select {
		case <-c.term.Done():
			return
		case <-time.After(delay):
		}
		delay = c.config.AuditInterval - readScheduler(c, func(s *scheduler.Scheduler) time.Duration { return s.GetIdleDuration(time.Now()) })
		if delay > 0 {
			continue
		}
		delay = c.config.AuditInterval
		if err := c.ledger.ReadLocal(c.startAudit); err != nil {
			c.logger.Debug("audit skipped", "cause", err)
		}
	}
}

// startAudit draws a verdict of a recent rehearsal, and queues it with a
// partition count other than that of its saved execution.
func (c *coordinator) startAudit(view *ledger.View) error {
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
	c.updateScheduler(func(now time.Time) { c.scheduler.AddAudit(now, input, audited) })
	return nil
}
