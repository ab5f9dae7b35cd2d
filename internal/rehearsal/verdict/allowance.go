package verdict

import (
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

const (
	// inertPushFactor is how far a push may exceed the inert one, which restarts hosts at other times.
	inertPushFactor = 2
	// maxRestartOutage is the most that restarts may cost a service and still count as brief, as the
	// duration of a complete outage that fails as many requests.
	maxRestartOutage = 10 * spec.Minute
)

// smallestStages is the plan of the inert push whose cost no change can avoid.
var smallestStages = []spec.Stage{{Budget: spec.Budget{Fraction: spec.One / 50}, Bake: 10 * spec.Minute}}

// applyChangeTerms adjusts a measurement by what the change itself states: its targets, their scaling settings, and `accept`.
func (e *Evaluation) applyChangeTerms(m Measurement) Measurement {
	if effect := e.effects.Find(m.Service); effect != nil {
		m.Margin = m.ChangedMargin
		if m.Check == CheckCost {
			m.allow(computeRequestedCost(effect, &m, e.prepared.Snapshot.Duration()) - m.Control)
		}
	}
	// A stage of controller settings touches no process, so its hosts' health says no more than the other checks do.
	if m.Check == CheckRollout && !e.reloadsHosts {
		m.allow(m.Candidate)
	}
	if limit, isAccepted := e.acceptedLimits[m.Subject]; isAccepted && m.Candidate <= limit {
		m.allow(m.Candidate)
	} else if isAccepted {
		m.allow(limit - m.getLimit())
	}
	return m
}

// computeRequestedCost returns the host-hours that a service's new scaling settings request. If other settings
// change too, that is only what follows from its smallest size and its target utilization.
func computeRequestedCost(effect *scenario.Effect, cost *Measurement, window spec.Duration) spec.Ratio {
	before, after := effect.Before, effect.After
	rescaled := *before
	rescaled.Autoscaler, rescaled.Replicas = after.Autoscaler, after.Replicas
	switch {
	case rescaled == *after:
		return cost.Candidate
	case !after.Autoscaler.Enabled:
		return convertToHostHours(after.Replicas, window)
	}
	targetFactor := divide(int64(before.Autoscaler.TargetCPU), int64(after.Autoscaler.TargetCPU))
	return max(convertToHostHours(after.Autoscaler.MinHosts, window), multiply(cost.Control, targetFactor))
}

// selectInertPush returns the inert push that can excuse an excess. The staged push without faults judges the plan: errors
// that smaller stages would avoid count against it. Elsewhere the inert push has the same plan, so that its restarts meet
// the same faults. Nothing excuses repairs, cost or a failure to recover.
func (e *Evaluation) selectInertPush(m *Measurement) (kind PairKind, exists bool) {
	switch {
	case e.run.Mode == spec.ModeDeployed || m.ComputeScore() <= nominationScore:
		return 0, false
	case m.Check == CheckRollout:
		return PairPlannedPush, true
	case m.Check == CheckRecovery || m.Check == CheckChurn || m.Check == CheckCost:
		return 0, false
	case m.Check != CheckOscillation && e.isFaultFreePush():
		return PairSmallestPush, e.reloadsHosts
	}
	return PairPlannedPush, e.reloadsHosts
}

// allowInertPush excuses what the restarts of an inert push cost the same subject, unless their effect lasts.
func (e *Evaluation) allowInertPush(m *Measurement, inert *PairResult) {
	failed := findMeasurement(inert.Measurements, Subject{m.Service, CheckFailedRequests})
	isBrief := failed.Candidate-failed.Control <= divide(int64(maxRestartOutage), int64(e.prepared.Snapshot.Duration()))
	if isBrief {
		reference := findMeasurement(inert.Measurements, m.Subject)
		m.allow(inertPushFactor * (reference.Candidate - reference.Control - reference.Allowance))
	}
}
