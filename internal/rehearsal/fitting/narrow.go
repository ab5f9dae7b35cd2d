package fitting

import (
	"slices"

	"github.com/kobaltline/twin/api/spec"
)

// Narrow continues the fit of Input.Change, which is a result of Fit or of Narrow, on scenarios that Fit has not seen. It returns the widest
// change that fails none of them, and whose factors are no wider. It keeps the stages, and ignores the values of Input.Modes.
// The result is nil if no fitted factor causes the failures, or with an error of Evaluate.
func Narrow(input Input, policyEnvelope spec.Envelope) (*spec.Change, error) {
	f := &fitter{Input: input, space: newSpace(input.Fleet, widenToPolicy(input.Change, policyEnvelope)), tolerated: severityApproval}
	if len(f.services) == 0 {
		return nil, nil
	}
	current, allIndexes := f.findCandidate(input.Change), f.listScenarioIndexes()
	for objections := f.listObjections(current, allIndexes); len(objections) > 0; objections = f.listObjections(current, allIndexes) {
		var probes []int
		for _, result := range objections[:min(len(objections), maxProbeCount)] {
			probes = append(probes, result.scenarioIndex)
		}
		isCausedByCPU := len(f.listObjections(f.removeCPUCost(current), probes)) == 0
		if !isCausedByCPU && len(f.listObjections(f.removeEffect(current), probes)) > 0 {
			return nil, nil
		}
		current = f.narrowEnvelopes(current, probes, isCausedByCPU)
	}
	isNarrower := func(service string) bool {
		return f.evaluated.GetEnvelope(service) != input.Change.GetEnvelope(service)
	}
	if f.err != nil || !slices.ContainsFunc(f.services, isNarrower) {
		return nil, f.err
	}
	return f.evaluated, nil
}

// widenToPolicy returns the change from whose envelope Fit has derived the steps, unless the policy has changed.
func widenToPolicy(fitted *spec.Change, policyEnvelope spec.Envelope) *spec.Change {
	widest := *fitted
	if fitted.IsFitted(spec.FittedCPUCost) {
		widest.Envelope.CPUCost = max(fitted.Envelope.CPUCost, policyEnvelope.CPUCost)
	}
	if fitted.IsFitted(spec.FittedStartupTime) {
		widest.Envelope.StartupTime = max(fitted.Envelope.StartupTime, policyEnvelope.StartupTime)
	}
	return &widest
}

// findCandidate returns the widest candidate that has no factor above that of change.
func (s *space) findCandidate(change *spec.Change) (found candidate) {
	for _, service := range s.services {
		limit, cpuStep, startupStep := change.GetEnvelope(service), 0, 0
		for cpuStep < lastEnvelopeStep && s.buildEnvelope(cpuStep, 0).CPUCost > limit.CPUCost {
			cpuStep++
		}
		for startupStep < lastEnvelopeStep && s.buildEnvelope(0, startupStep).StartupTime > limit.StartupTime {
			startupStep++
		}
		found.cpuSteps, found.startupSteps = append(found.cpuSteps, cpuStep), append(found.startupSteps, startupStep)
	}
	return found
}
