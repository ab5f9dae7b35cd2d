package verdict

import (
	"maps"
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

// Each of many small steps can stay within its margin. So a change that makes a subject worse is judged together with the
// earlier pushes to its services, against their baseline: the values in fleet.yaml.

// addBaseline adds the change that gives the changed services their baseline, unless they have it.
func (e *Evaluation) addBaseline(analysis *changeAnalysis) {
	analysis.earlierEffects = map[int]*scenario.Effect{}
	fleet, baseline, equalCount := &e.prepared.Snapshot.Fleet, &spec.Change{}, 0
	for _, effect := range e.effects.Services {
		name := e.getServiceName(effect.Service)
		pushes := fleet.ListServiceEdits(name)
		if len(pushes) == 0 {
			continue
		}
		// After an error every value is empty, and the service has no baseline.
		values, _ := fleet.Config.ResolveValues(name, e.prepared.GetInferred(effect.Service))
		edit := spec.Edit{Set: spec.Settings{}}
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
		groups, err := e.prepared.ListTargetGroups(effect.Service, spec.NewChange(spec.ServiceSet{Names: []string{name}}, edit))
		index := slices.IndexFunc(groups, func(group model.TargetGroup) bool { return *group.Before != *group.After })
		if err != nil || index < 0 {
			continue
		}
		current, restored := groups[index].Before, groups[index].After
		addServiceEdit(baseline, name, edit)
		analysis.earlierEffects[effect.Service] = &scenario.Effect{TargetGroup: model.TargetGroup{Before: restored, After: current}}
		if *restored == *effect.After {
			equalCount++
		}
	}
	switch {
	case len(baseline.Edits) == 0:
		return
	case len(baseline.Services.Names) == len(fleet.Services):
		// Only an edit of all services reaches the platform.* keys. The narrower edits override its other keys.
		platform := baseline.Edits[0].FilterKeys(func(key string) bool { return strings.HasPrefix(key, "platform.") })
		baseline.Services = spec.ServiceSet{Group: spec.GroupAll}
		baseline.Edits = slices.Insert(baseline.Edits, 0, spec.ScopedEdit{Edit: platform})
	}
	analysis.baseline = baseline
	analysis.restoresBaseline = equalCount == len(e.effects.Services)
}

// addServiceEdit lets services with equal values share one edit. Calls must be in the order of the names.
func addServiceEdit(change *spec.Change, name string, edit spec.Edit) {
	index := slices.IndexFunc(change.Edits, func(other spec.ScopedEdit) bool {
		return maps.Equal(other.Set, edit.Set) && slices.Equal(other.Unset, edit.Unset)
	})
	if index < 0 {
		index = len(change.Edits)
		change.Edits = append(change.Edits, spec.ScopedEdit{Edit: edit})
	}
	change.Edits[index].Services.Names = append(change.Edits[index].Services.Names, name)
	change.Services.Names = append(change.Services.Names, name)
}

// addEarlierSteps extends an excess by what earlier pushes have cost the subject. It extends an improvement alike,
// so that noise keeps its mean of zero.
func (t *trial) addEarlierSteps(m *Measurement, replicate int) {
	baseline := findMeasurement(t.getPair(PairBaseline, replicate).Measurements, m.Subject)
	earlierExcess := -baseline.getExcess()
	if effect := t.analysis.earlierEffects[m.Service]; effect != nil && m.Check == CheckCost {
		cost := Measurement{Control: baseline.Candidate, Candidate: baseline.Control}
		earlierExcess -= max(computeRequestedCost(effect, &cost, t.prepared.Snapshot.Duration())-cost.Control, 0)
	}
	// A repair must not be charged with the outage that it partly ends.
	if earlierExcess <= 0 || slices.ContainsFunc(t.listReliefs(), func(relief Measurement) bool { return relief.Check == CheckFailedRequests }) {
		return
	}
	m.Margin = min(m.Margin, baseline.Margin)
	if m.getExcess() > 0 {
		m.Control = max(m.Control-earlierExcess, 0)
	} else {
		m.Allowance += earlierExcess
	}
}
