package verdict

import (
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

// sideEffect is the reason for which a violation needs an approval, and does not fail the scenario.
type sideEffect uint8

const (
	noSideEffect sideEffect = iota
	sideEffectOfCost
	sideEffectOfFix
	sideEffectOfAddedHosts
	// sideEffectOfRollback marks a cleared estimate, which needs no approval.
	sideEffectOfRollback
)

// classifySideEffect takes an estimate that is not cleared.
func (t *trial) classifySideEffect(current *estimate) sideEffect {
	switch {
	case current.Check == CheckCost:
		return sideEffectOfCost
	case current.mean <= spec.One:
		return noSideEffect
	case !t.isUnconditionalLoss(current.Subject) && t.isFix(), !current.Check.MeasuresErrors() && t.isImproved(current):
		return sideEffectOfFix
	case current.Service != NoService && t.addsHosts() && t.hasBriefErrors(current) && (current.mean < severeScore || t.failsInPush(current.Service)):
		return sideEffectOfAddedHosts
	}
	return noSideEffect
}

// excuseRollback replaces the estimate of a fix's side effect with that of the deployed fix, if that is cleared under the same faults.
// The violation is then only the harm that the fix ends, which its rollback brings back.
func (t *trial) excuseRollback(current *estimate) {
	if t.run.Mode != spec.ModeReverted || current.sideEffect != sideEffectOfFix || !t.isFix() {
		return
	}
	measurements := make([]Measurement, len(current.measurements))
	for replicate := range measurements {
		measurements[replicate] = t.applyChangeTerms(findMeasurement(t.getPair(PairDeployed, replicate).Measurements, current.Subject))
	}
	if deployed := newEstimate(current.Subject, measurements); deployed.isCleared() {
		deployed.sideEffect = sideEffectOfRollback
		*current = deployed
	}
}

// isUnconditionalLoss reports whether a violation of subject loses requests without any fault or rollback.
func (e *Evaluation) isUnconditionalLoss(subject Subject) bool {
	return len(e.run.Faults) == 0 && e.run.Mode != spec.ModeReverted && (subject.Check.MeasuresErrors() || subject.Check == CheckRollout)
}

// isFix reports whether the change has one edit, whose push without faults is better for its service than an inert push, by more than a margin.
func (t *trial) isFix() bool {
	if !t.isSingleEdit() {
		return false
	}
	effect, push, inert := &t.effects.Services[0], t.getPair(PairFaultFreePush, 0), missingPair
	isRescaled := effect.Before.Autoscaler != effect.After.Autoscaler || effect.Before.Replicas != effect.After.Replicas
	if t.reloadsHosts {
		inert = t.getPair(PairFaultFreeInertPush, 0)
	}
	return slices.ContainsFunc(serviceChecks[:], func(check Check) bool {
		subject := Subject{effect.Service, check}
		own, reference := findMeasurement(push.Measurements, subject), findMeasurement(inert.Measurements, subject)
		return (check != CheckCost || !isRescaled) && own.ComputeScore() <= spec.One && reference.ComputeScore()-own.ComputeScore() > spec.One
	})
}

// isSingleEdit reports whether the change alters one setting of one service, or only raises its size. The benefit of
// any other change may come from one edit and its harm from another, so that benefit excuses nothing.
func (e *Evaluation) isSingleEdit() bool {
	if len(e.effects.Services) != 1 || len(e.envelopes) > 0 || e.run.Change.HasZones() || len(e.run.Change.Controllers) > 0 {
		return false
	}
	effect := &e.effects.Services[0]
	edits := listModelledEdits(&e.prepared.Snapshot.Config, effect)
	hasSeveralKeys := slices.ContainsFunc(edits, func(edit modelledEdit) bool { return edit.key != edits[0].key })
	return !hasSeveralKeys || raisesOnlySize(effect.Before, effect.After)
}

// raisesOnlySize reports whether after differs from before in nothing but higher size limits.
func raisesOnlySize(before, after *spec.Config) bool {
	enlarged := *before
	enlarged.Replicas = max(before.Replicas, after.Replicas)
	enlarged.Autoscaler.MinHosts = max(before.Autoscaler.MinHosts, after.Autoscaler.MinHosts)
	enlarged.Autoscaler.MaxHosts = max(before.Autoscaler.MaxHosts, after.Autoscaler.MaxHosts)
	return enlarged == *after
}

// addsHosts reports whether the change raises the smallest size of a service, and alters nothing but size limits.
func (e *Evaluation) addsHosts() bool {
	raisesMinimum := func(group scenario.Effect) bool {
		return group.After.Replicas > group.Before.Replicas || group.After.Autoscaler.MinHosts > group.Before.Autoscaler.MinHosts
	}
	return len(e.envelopes) == 0 && len(e.run.Change.Controllers) == 0 && e.addsOnlyHosts() && slices.ContainsFunc(e.effects.Groups, raisesMinimum)
}

// estimateFailedRequests returns the estimate of failed_requests for the service and the pairs of current.
func (t *trial) estimateFailedRequests(current *estimate) estimate {
	return t.estimateSubject(Subject{current.Service, CheckFailedRequests}, len(current.measurements), false)
}

// isImproved reports whether the service of current fails fewer requests, by more than a margin.
func (t *trial) isImproved(current *estimate) bool {
	return t.estimateFailedRequests(current).mean < -spec.One
}

// hasBriefErrors reports whether the service of current fails no more additional requests than a brief outage does.
func (t *trial) hasBriefErrors(current *estimate) bool {
	var excess spec.Ratio
	for _, m := range t.estimateFailedRequests(current).measurements {
		excess += m.getExcess()
	}
	return excess/spec.Ratio(len(current.measurements)) <= computeBriefErrorRate(t.prepared.Snapshot.Duration())
}

// failsInPush reports whether service fails requests in the push without faults. A caller that reloads by restart
// does so to learn of added hosts, however they are added.
func (t *trial) failsInPush(service int) bool {
	failed := findMeasurement(t.getPair(PairFaultFreePush, 0).Measurements, Subject{service, CheckFailedRequests})
	return failed.ComputeScore() > spec.One
}

// describeApproval returns why a subject of sequentialTest.probable needs an approval.
func (t *trial) describeApproval(subject Subject) string {
	cause, remedy := "but not consistently enough to exclude chance", "make a smaller change, or first give the service more headroom"
	switch t.test.findEstimate(subject).sideEffect {
	case sideEffectOfCost:
		cause, remedy = "by using hosts that it does not request", "request those hosts with the service's scaling settings, or lower its autoscaler.max_hosts"
	case sideEffectOfFix:
		cause, remedy = "but it also ends other harm", "first give the service more headroom; otherwise this is the price of the fix"
	case sideEffectOfAddedHosts:
		cause, remedy = "as a side effect of its added hosts", "add fewer hosts, add spares to the fleet, give the harmed service and its callees more headroom, "+
			"or let callers reload their host lists without a restart"
	case noSideEffect, sideEffectOfRollback:
	}
	source, violated := "the change", string(subject.Check)
	if subject.Service != NoService {
		violated += " of " + t.getServiceName(subject.Service)
	}
	if t.hasReference() {
		source = "together with earlier pushes, the change"
		remedy = "undo earlier steps, or make the current config the reference with `twin config export >fleet.yaml`"
	}
	return formatReason(fmt.Sprintf("%s violates %s in %s, %s", source, violated, t.source.Name, cause), t.describeRisk(subject), remedy)
}
