package verdict

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

// Each of many small steps can stay within its margin. So a change that makes a subject worse is judged together with the
// earlier pushes to its services, against their baseline: the values in fleet.yaml, with the mix's baseline edits.

// noEnvelopeStep is the PairKey.EnvelopeStep of a change whose opaque keys have no effect. An envelope is no known step, and has
// wider margins in an outage. So the other edits of an opaque change are judged in a trial of their own.
const noEnvelopeStep = -1

// removeEnvelope returns a copy of e with the effects of noEnvelopeStep.
func (e *Evaluation) removeEnvelope() *Evaluation {
	modelled, change := *e, *e.run.Change
	change.Envelope = spec.Envelope{}
	modelled.effects = e.resolver.GetEffects(e.prepared, &change)
	return &modelled
}

// newStepTrial returns nil unless the change has opaque keys beside modelled edits.
func (e *Evaluation) newStepTrial() *trial {
	if len(e.envelopes) == 0 || len(e.removeEnvelope().effects.Services) == 0 {
		return nil
	}
	return e.newTrial(noEnvelopeStep)
}

// chargesSteps reports whether the trial adds earlier pushes. The restarts of a push are no lasting step.
func (t *trial) chargesSteps() bool {
	return t.isDeployed() && (len(t.envelopes) == 0 || t.envelopeStep == noEnvelopeStep)
}

// addBaseline adds the change that gives the changed services their baseline, unless they have it, and the one that
// undoes only the earlier steps that the change continues.
func (e *Evaluation) addBaseline(analysis *changeAnalysis) {
	fleet, services := &e.prepared.Snapshot.Fleet, e.listBaselineServices()
	// The rehearsal of a whole change has covered its stages, except for the pushes that it lacked.
	if e.isStage() && !slices.ContainsFunc(services, func(service int) bool { return fleet.HasConcurrentPush(e.getServiceName(service)) }) {
		return
	}
	analysis.earlierEffects, analysis.continuedEffects, analysis.isContinued = map[int]*scenario.Effect{}, map[int]*scenario.Effect{}, map[int]bool{}
	baseline, continued, equalCount, addsOnlyHosts := &spec.Change{}, &spec.Change{}, 0, e.addsOnlyHosts()
	isRevert := fleet.Mix.LacksApproval && !e.isUnapprovedStage()
	var steps []continuedSteps
	for _, service := range services {
		name, effect := e.getServiceName(service), e.effects.Find(service)
		edit, earlier := e.buildBaselineEdit(service)
		if earlier != nil {
			addServiceEdit(baseline, name, edit)
			analysis.earlierEffects[service] = earlier
		}
		if effect == nil {
			continue
		}
		if earlier != nil && *earlier.Before == *effect.After {
			equalCount++
		}
		restored := edit.Set
		edit = edit.FilterKeys(func(key string) bool { return e.isBehind(effect, key, earlier, effect.Before) })
		var extremes []snapshot.Extreme
		if !addsOnlyHosts && !isRevert {
			// PairBaseline has the others, beside the baseline of all keys.
			extremes = slices.DeleteFunc(fleet.ListExtremeValues(name), func(extreme snapshot.Extreme) bool {
				return spec.EqualValues(extreme.Key, extreme.Set[extreme.Key], restored[extreme.Key])
			})
		}
		steps = append(steps, continuedSteps{effect, edit, extremes})
		undone := e.addContinuedEdits(continued, effect, edit, slices.DeleteFunc(slices.Clone(extremes), isBundled))
		if undone == nil {
			continue
		}
		analysis.continuedEffects[service], analysis.isContinued[service] = undone, true
		for _, call := range listOutgoingCalls(fleet.Calls, service) {
			analysis.isContinued[call.Callee] = analysis.isContinued[call.Callee] || addsCalls(effect)
		}
	}
	baseline, continued = completeBaseline(fleet, baseline), completeBaseline(fleet, continued)
	e.addBundledBaselines(analysis, steps, continued)
	// Added hosts are the remedy for other steps, so they add up only with earlier added hosts.
	if addsOnlyHosts {
		baseline = continued
	}
	analysis.setBaselines(baseline, continued)
	analysis.restoresBaseline = equalCount > 0 && equalCount == len(e.effects.Services)
}

func (a *changeAnalysis) setBaselines(baseline, continued *spec.Change) {
	baseline = cmp.Or(baseline, continued)
	a.baseline, a.continuedBaseline, a.hasOtherEarlierSteps = baseline, continued, continued != nil && !reflect.DeepEqual(baseline, continued)
}

// listBaselineServices returns the sorted changed services, the callees to which they add calls, and the callers whose
// pushes added calls to any of those. The steps of all of them add up in one service's load.
func (e *Evaluation) listBaselineServices() (services []int) {
	fleet := &e.prepared.Snapshot.Fleet
	isLoaded := e.findLoadedServices()
	for service := range fleet.Services {
		isListed := isLoaded[service]
		if !isListed && slices.ContainsFunc(listOutgoingCalls(fleet.Calls, service), func(call snapshot.Call) bool { return isLoaded[call.Callee] }) {
			_, earlier := e.buildBaselineEdit(service)
			isListed = earlier != nil && earlier.After.CallFactor > earlier.Before.CallFactor
		}
		if isListed && !fleet.HasAcceptedPush(e.getServiceName(service)) {
			services = append(services, service)
		}
	}
	return services
}

// findLoadedServices returns, by service, whether the change alters its settings or adds calls to it.
func (e *Evaluation) findLoadedServices() []bool {
	isLoaded := make([]bool, len(e.prepared.Snapshot.Services))
	for index := range e.effects.Groups {
		group := &e.effects.Groups[index]
		if *group.Before == *group.After {
			continue
		}
		isLoaded[group.Service] = true
		for _, call := range listOutgoingCalls(e.prepared.Snapshot.Calls, group.Service) {
			isLoaded[call.Callee] = isLoaded[call.Callee] || addsCalls(group)
		}
	}
	return isLoaded
}

func (e *Evaluation) buildBaselineEdit(service int) (spec.Edit, *scenario.Effect) {
	name, inferred := e.getServiceName(service), e.prepared.GetBaselineInferred(service)
	kept := e.prepared.Snapshot.ListBaselineEdits(name)
	for index := range kept {
		kept[index] = e.removeOutdatedSizes(name, inferred, kept[index])
	}
	return e.buildRestoringEdit(service, inferred, kept...)
}

// removeOutdatedSizes returns baseline without the limits that a later import contradicts, and without the sizes that the
// service has outgrown. An invalid or overloaded baseline would hide the cost of every other step.
func (e *Evaluation) removeOutdatedSizes(service string, inferred spec.Inferred, baseline spec.Edit) spec.Edit {
	const minKey, maxKey = "autoscaler.min_hosts", "autoscaler.max_hosts"
	config := &e.prepared.Snapshot.Config
	if _, err := config.Resolve(service, inferred, spec.Edit{Set: baseline.Set}); err != nil {
		baseline = baseline.FilterKeys(func(key string) bool { return key != minKey && key != maxKey })
	}
	stated, statedError := config.Resolve(service, inferred)
	original, originalError := config.Resolve(service, inferred, baseline)
	if statedError != nil || originalError != nil {
		return baseline
	}
	return baseline.FilterKeys(func(key string) bool {
		isOutgrown := key == "replicas" && original.Replicas < stated.Replicas || key == maxKey && original.Autoscaler.MaxHosts < stated.Autoscaler.MaxHosts
		return !isOutgrown || e.addsOnlyHosts()
	})
}

func (e *Evaluation) addsOnlyHosts() bool {
	return !slices.ContainsFunc(e.effects.Groups, func(group scenario.Effect) bool { return !raisesOnlySize(group.Before, group.After) })
}

// buildRestoringEdit returns the edit that gives a service's pushed keys their values from fleet.yaml and kept, and
// the effect that it undoes. That is nil if there is none.
func (e *Evaluation) buildRestoringEdit(service int, inferred spec.Inferred, kept ...spec.Edit) (spec.Edit, *scenario.Effect) {
	fleet, name, edit := &e.prepared.Snapshot.Fleet, e.getServiceName(service), spec.Edit{Set: spec.Settings{}}
	pushes := append(fleet.ListServiceEdits(name), kept...)
	if len(pushes) == 0 {
		return edit, nil
	}
	// After an error every value is empty, and the service has no baseline.
	values, _ := fleet.Config.ResolveValues(name, inferred, kept...)
	for _, push := range pushes {
		for _, key := range push.ListKeys() {
			switch value := values[key].Value; {
			case fleet.Config.IsOpaque(key) || fleet.Config.IsSecret(key):
			case value != "":
				edit.Set[key] = value
			case len(fleet.Config.Keys[key].Effects) > 0 && !slices.Contains(edit.Unset, key):
				edit.Unset = append(edit.Unset, key)
			}
		}
	}
	// A narrower layer of fleet.yaml may override the effect of a key.
	for _, key := range edit.ListKeys() {
		for _, target := range fleet.Config.ListAffectedKeys(key) {
			if value := values[target].Value; target != "cpu_cost" && value != "" {
				edit.Set[target] = value
			}
		}
	}
	if undone := e.resolveRestoringEdit(service, edit); undone != nil {
		return edit, undone
	}
	return spec.Edit{}, nil
}

// resolveRestoringEdit returns the effect that edit undoes, or nil if there is none. Separate pushes can override each
// other's effects and limits, which one proposed change cannot, so edit counts as held.
func (e *Evaluation) resolveRestoringEdit(service int, edit spec.Edit) *scenario.Effect {
	change := spec.NewChange(spec.ServiceSet{Names: []string{e.getServiceName(service)}}, edit)
	change.IsHeld = true
	groups, err := e.prepared.ListTargetGroups(service, change)
	index := slices.IndexFunc(groups, func(group model.TargetGroup) bool { return *group.Before != *group.After })
	if err != nil || index < 0 {
		return nil
	}
	return &scenario.Effect{TargetGroup: model.TargetGroup{Before: groups[index].After, After: groups[index].Before}}
}

// completeBaseline returns nil for a change without edits.
func completeBaseline(fleet *snapshot.Fleet, baseline *spec.Change) *spec.Change {
	switch {
	case len(baseline.Edits) == 0:
		return nil
	case len(baseline.Services.Names) == len(fleet.Services):
		// Only an edit of all services reaches the platform.* keys. The narrower edits override its other keys.
		platform := baseline.Edits[0].FilterKeys(spec.IsPlatformKey)
		baseline.Services = spec.ServiceSet{Group: spec.GroupAll}
		baseline.Edits = slices.Insert(baseline.Edits, 0, spec.ScopedEdit{Edit: platform})
	}
	return baseline
}

// addServiceEdit lets services with equal values share one edit. Calls must be in the order of the names.
func addServiceEdit(change *spec.Change, name string, edit spec.Edit, zones ...string) {
	index := slices.IndexFunc(change.Edits, func(other spec.ScopedEdit) bool {
		return maps.Equal(other.Set, edit.Set) && slices.Equal(other.Unset, edit.Unset) && slices.Equal(other.Zones, zones)
	})
	if index < 0 {
		index = len(change.Edits)
		change.Edits = append(change.Edits, spec.ScopedEdit{Zones: zones, Edit: edit})
	}
	change.Edits[index].Services.Names = append(change.Edits[index].Services.Names, name)
	if names := change.Services.Names; len(names) == 0 || names[len(names)-1] != name {
		change.Services.Names = append(names, name)
	}
}

// measureEarlierSteps returns what earlier pushes have cost a subject, with the measurement of the pair that undoes them.
func (t *trial) measureEarlierSteps(subject Subject, replicate int) (baseline Measurement, earlierExcess spec.Ratio) {
	baseline = findMeasurement(t.getPair(PairBaseline, replicate).Measurements, subject)
	earlierExcess = t.computeEarlierExcess(baseline, cmp.Or(t.analysis.earlierEffects[subject.Service], t.analysis.continuedEffects[subject.Service]))
	// The demand may have outgrown the baseline of another key, which then hides what the steps of the change's keys have cost.
	if t.analysis.isContinued[subject.Service] && t.analysis.hasOtherEarlierSteps {
		continued := findMeasurement(t.getPair(PairContinuedBaseline, replicate).Measurements, subject)
		if excess := t.computeEarlierExcess(continued, t.analysis.continuedEffects[subject.Service]); excess > earlierExcess {
			return continued, excess
		}
	}
	return baseline, earlierExcess
}

// addEarlierSteps extends an excess by what earlier pushes have cost the subject. It extends an improvement alike,
// so that noise keeps its mean of zero.
func (t *trial) addEarlierSteps(m *Measurement, replicate int) {
	baseline, earlierExcess := t.measureEarlierSteps(m.Subject, replicate)
	if earlierExcess <= 0 || t.endsErrors(m.Service) {
		return
	}
	m.Margin = min(m.Margin, baseline.Margin)
	if m.getExcess() > 0 {
		m.Control = max(m.Control-earlierExcess, 0)
	} else {
		m.Allowance += earlierExcess
	}
}

// endsErrors reports whether the whole change lowers failed requests that a changed service has without any fault.
// Such a repair must not be charged with the outage that it partly ends. One edit must not hide the steps of another,
// so in a change of several that holds only for a service whose own errors fall, and that has at most one.
func (t *trial) endsErrors(service int) bool {
	kind := PairFaultFree
	if t.isStage() {
		kind = PairWholeChange
	}
	isRelieved := func(service int) bool {
		m := findMeasurement(t.getPair(kind, 0).Measurements, Subject{service, CheckFailedRequests})
		return m.ComputeScore() < -spec.One
	}
	if t.isSingleEdit() {
		return isRelieved(t.effects.Services[0].Service)
	}
	effect := t.effects.Find(service)
	return (effect == nil || t.altersOneSetting(effect)) && isRelieved(service)
}

// computeEarlierExcess returns the cost of effect, which the candidate of baseline undoes. effect is nil for an unchanged service.
func (t *trial) computeEarlierExcess(baseline Measurement, effect *scenario.Effect) spec.Ratio {
	excess := -baseline.getExcess()
	if effect != nil && baseline.Check == CheckCost {
		cost := Measurement{Control: baseline.Candidate, Candidate: baseline.Control}
		excess -= max(computeRequestedCost(effect, &cost, t.prepared.Snapshot.Duration())-cost.Control, 0)
	}
	return excess
}

// listContinuedSteps returns what the earlier steps of the change's keys cost the services that it moves further.
func (t *trial) listContinuedSteps(replicate int) []Measurement {
	if t.bundle != nil {
		return t.getPair(PairBundledKey, replicate).Measurements
	}
	if t.analysis.continuedBaseline == nil || t.kind != PairChange || !t.chargesSteps() {
		return nil
	}
	return t.getPair(PairContinuedBaseline, replicate).Measurements
}

// measureContinuedSteps judges a step without a measurable effect by the earlier steps that it continues. If those make the
// subject worse, it is charged with the whole distance from the baseline, which any number of such steps could otherwise cover.
func (t *trial) measureContinuedSteps(subject Subject, replicate int) Measurement {
	if !t.analysis.isContinued[subject.Service] {
		return Measurement{Subject: subject}
	}
	m := findMeasurement(t.listContinuedSteps(replicate), subject)
	excess := t.computeEarlierExcess(m, t.analysis.continuedEffects[subject.Service])
	if excess > 0 {
		m, excess = t.measureEarlierSteps(subject, replicate)
	} else {
		excess = min(-m.getExcess(), 0) // Requested hosts are no improvement.
	}
	m.Control, m.Candidate = m.Candidate, max(m.Control, m.Candidate+excess)
	m.Allowance = m.Candidate - m.Control - excess
	return m
}
