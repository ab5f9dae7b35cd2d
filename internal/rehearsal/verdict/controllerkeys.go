package verdict

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

// A simulated stage gives its hosts all keys at once, as a pod template does. The agent of a live controller gets its
// keys only after the last stage, and loses them before the first stage of a revert. A snapshot does not say which
// applies, so a push that passes only with its controller keys is unverified.

// isLiveControllerKey reports whether a service's autoscaler or repair controller reads a key.
func isLiveControllerKey(key string) bool {
	return spec.IsControllerKey(key) && !spec.IsPlatformKey(key) && !strings.HasPrefix(key, "pusher.")
}

// omitLiveControllerKeys returns a change with the same targets, stages and reloads.
func omitLiveControllerKeys(change *spec.Change) *spec.Change {
	return change.MapEdits(func(edit spec.Edit) spec.Edit {
		kept := edit.FilterKeys(func(key string) bool { return !isLiveControllerKey(key) })
		if kept.IsEmpty() && !edit.IsEmpty() { // An edit without keys would reload its hosts.
			kept.Multiply = map[string]spec.Ratio{"repair.probe_period": spec.One}
		}
		return kept
	})
}

// newHostKeysTrial returns the test of the push without its live controller keys, or nil if the change does not also reload hosts.
func (e *Evaluation) newHostKeysTrial() *trial {
	altersController := func(group scenario.Effect) bool {
		return slices.ContainsFunc(e.listEffectiveKeys(&group), isLiveControllerKey)
	}
	if e.run.Mode == spec.ModeDeployed || !e.reloadsHosts || !e.needsAssessment() || !slices.ContainsFunc(e.effects.Groups, altersController) {
		return nil
	}
	result := e.newTrial(0)
	result.omitsControllerKeys, result.faultFree = true, nil
	return result
}

// listEarlyControllerKeys returns an entry for each service that the push harms without its live controller keys.
func (e *Evaluation) listEarlyControllerKeys() (unverified unverifiedList) {
	if e.hostKeysTrial == nil {
		return nil
	}
	keys := slices.DeleteFunc(e.run.Change.ListKeys(), func(key string) bool { return !isLiveControllerKey(key) })
	for _, subject := range e.hostKeysTrial.test.listProbable() {
		unverified.addKeys(e.getServiceName(subject.Service), keys, fmt.Sprintf("%s fails until controllers have the key, "+
			"and an agent with --controller gets it only after the last stage; push it first, as a change of its own", e.source.Name))
	}
	return unverified
}
