package verdict

import (
	"fmt"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/push/health"
)

// maxEnvelopeCount bounds the search for an envelope that passes.
const maxEnvelopeCount = 6

// listEnvelopes returns the envelope of an opaque change, followed by envelopes that each allow half as much,
// down to the narrowest that the live stages can measure.
func (e *Evaluation) listEnvelopes() []spec.Envelope {
	if len(e.prepared.Snapshot.Config.ListOpaqueKeys(e.run.Change)) == 0 {
		return nil
	}
	const precision = spec.One / 1000
	halveFactor := func(factor, minimum spec.Ratio) spec.Ratio {
		return min(factor, max(minimum, (factor+spec.One)/2/precision*precision))
	}
	envelopes, narrowest := []spec.Envelope{e.run.Change.Envelope}, health.GetMinEnvelope(e.effects.TargetHostCount)
	// A stage of a running rollout and an ablation have no use for a suggestion.
	for len(envelopes) < maxEnvelopeCount && !e.isStage() && len(e.run.Frozen) == 0 {
		last := envelopes[len(envelopes)-1]
		next := spec.Envelope{
			CPUCost: halveFactor(last.CPUCost, narrowest.CPUCost), StartupTime: halveFactor(last.StartupTime, narrowest.StartupTime),
		}
		if next == last {
			break
		}
		envelopes = append(envelopes, next)
	}
	return envelopes
}

// isStage reports whether the snapshot limits the change to the hosts of one stage of a live rollout.
func (e *Evaluation) isStage() bool { return len(e.prepared.Snapshot.Mix.Stage) > 0 }

// testsCrash reports whether the verdict includes the check that the first stage stops a crash.
func (e *Evaluation) testsCrash() bool {
	return len(e.envelopes) > 0 && e.isFaultFreePush() && !e.isStage()
}

// newCrashingChange returns the change as it would be if each of its opaque keys crashed the process.
func newCrashingChange(config *spec.FleetConfig, change *spec.Change) *spec.Change {
	return change.MapEdits(func(edit spec.Edit) spec.Edit {
		if !slices.ContainsFunc(edit.ListKeys(), config.IsOpaque) {
			return edit
		}
		return edit.Override(spec.Edit{Set: spec.Settings{"crash": spec.Value(spec.CrashAlways)}})
	})
}

// checkCrash returns a violation if a crashing value would get past the first stage, or reach every one of several hosts.
func (e *Evaluation) checkCrash() (violations []Violation) {
	if !e.testsCrash() {
		return nil
	}
	push, targetCount := e.results[PairKey{Kind: PairCrash}].rollout, e.effects.TargetHostCount
	isStopped := push.stageCount <= 1 && push.status != model.RolloutCompleted
	if push.pushedHostCount == 0 || isStopped && push.pushedHostCount < max(targetCount, 2) {
		return nil
	}
	return []Violation{{
		Check: CheckCrashContainment, Service: e.getRolloutService(push),
		Candidate: convertCount(push.pushedHostCount), Limit: convertCount(push.pushedHostCount - 1),
	}}
}

// suggestEnvelope returns, after a failure, the widest envelope that passes this scenario, if any.
func (e *Evaluation) suggestEnvelope() *spec.Envelope {
	step := slices.IndexFunc(e.trials, func(current *trial) bool { return current.test.result == Pass })
	if step <= 0 {
		return nil
	}
	return &e.envelopes[step]
}

// listUnmeasurableKeys returns the opaque keys if the live stages cannot enforce their envelope.
func (e *Evaluation) listUnmeasurableKeys() (unverified unverifiedList) {
	envelope, narrowest := e.run.Change.Envelope, health.GetMinEnvelope(e.effects.TargetHostCount)
	if envelope.CPUCost >= narrowest.CPUCost && envelope.StartupTime >= narrowest.StartupTime {
		return nil
	}
	reason := fmt.Sprintf("the envelope is narrower than the stages can measure on %d hosts: cpu_cost %s, startup_time %s",
		e.effects.TargetHostCount, narrowest.CPUCost, narrowest.StartupTime)
	for _, key := range e.prepared.Snapshot.Config.ListOpaqueKeys(e.run.Change) {
		for _, service := range truncate(e.effects.Targets, maxUnverifiedServiceCount) {
			unverified = append(unverified, UnverifiedKey{e.getServiceName(service), key, reason})
		}
	}
	return unverified
}
