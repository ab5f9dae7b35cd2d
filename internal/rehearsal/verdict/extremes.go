package verdict

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

// Steps back from an improvement end at the baseline, which the service may have outgrown. So a step is also charged
// with the way from the extreme of its key: the earlier value that is furthest behind it.

// addContinuedEdits adds to continued the edits that undo the steps before effect, and returns the effect of those, or nil.
// edit has the baseline of the keys that effect moves further from it.
func (e *Evaluation) addContinuedEdits(continued *spec.Change, effect *scenario.Effect, edit spec.Edit, extremes []snapshot.Extreme) (undone *scenario.Effect) {
	name, extremesByZone := e.getServiceName(effect.Service), map[string][]snapshot.Extreme{}
	for _, extreme := range extremes {
		extremesByZone[extreme.Zone] = append(extremesByZone[extreme.Zone], extreme)
	}
	resolveEdit := func(edit spec.Edit) *scenario.Effect { return e.resolveRestoringEdit(effect.Service, edit) }
	if edit = e.extendToExtremes(effect, edit, extremesByZone[""], resolveEdit); !edit.IsEmpty() {
		addServiceEdit(continued, name, edit)
		undone = resolveEdit(edit)
	}
	for index, zone := range e.prepared.Snapshot.Zones {
		if len(extremesByZone[zone.Name]) == 0 {
			continue
		}
		resolveZoneEdit := func(narrower spec.Edit) *scenario.Effect {
			return e.resolveRestoringZoneEdit(effect.Service, index, edit.Override(narrower))
		}
		step := e.run.Change.GetEdit(name, zone.Name)
		inverse := e.resolveRestoringZoneEdit(effect.Service, index, step)
		if inverse == nil {
			continue
		}
		zoneEffect := &scenario.Effect{TargetGroup: model.TargetGroup{Edit: step, Before: inverse.After, After: inverse.Before}}
		if narrower := e.extendToExtremes(zoneEffect, spec.Edit{}, extremesByZone[zone.Name], resolveZoneEdit); !narrower.IsEmpty() {
			addServiceEdit(continued, name, narrower, zone.Name)
			undone = cmp.Or(undone, resolveZoneEdit(narrower))
		}
	}
	return undone
}

// resolveRestoringZoneEdit is resolveRestoringEdit for the hosts of one zone.
func (e *Evaluation) resolveRestoringZoneEdit(service, zone int, edit spec.Edit) *scenario.Effect {
	fleet, name, inferred := &e.prepared.Snapshot.Fleet, e.getServiceName(service), e.prepared.GetInferred(service)
	edit.Envelope, edit.IsHeld = spec.Envelope{}, true
	edits := fleet.ListCurrentEdits(name, &snapshot.Host{Zone: zone})
	current, currentError := fleet.Config.Resolve(name, inferred, edits...)
	restored, restoredError := fleet.Config.Resolve(name, inferred, append(edits, edit)...)
	if currentError != nil || restoredError != nil || current == restored {
		return nil
	}
	return &scenario.Effect{TargetGroup: model.TargetGroup{Before: &restored, After: &current}}
}

// isBehind reports whether undone started further behind effect than reference, in the direction in which effect moves key.
func (e *Evaluation) isBehind(effect *scenario.Effect, key string, undone *scenario.Effect, reference *spec.Config) bool {
	return undone != nil && slices.ContainsFunc(e.prepared.Snapshot.Config.ListAffectedKeys(key), func(affected string) bool {
		return spec.IsMonotonic(affected, undone.Before, effect.Before, effect.After) && spec.IsMonotonic(affected, undone.Before, reference, effect.After)
	})
}

// extendToExtremes returns edit with each extreme of a key of effect that is further behind. resolveEdit returns the effect that its argument undoes.
func (e *Evaluation) extendToExtremes(effect *scenario.Effect, edit spec.Edit, extremes []snapshot.Extreme, resolveEdit func(spec.Edit) *scenario.Effect) spec.Edit {
	keys, selected := effect.Edit.ListKeys(), spec.Settings{}
	for _, extreme := range extremes {
		if !slices.Contains(keys, extreme.Key) {
			continue
		}
		reference, effects := effect.Before, e.prepared.Snapshot.Config.Keys[extreme.Key].Effects
		if undone := resolveEdit(edit); undone != nil {
			reference = undone.Before
		}
		added := extreme.FilterKeys(func(key string) bool { return key == extreme.Key || selected[key] == "" })
		extended := edit.FilterKeys(func(key string) bool { return key == "cpu_cost" || effects[key] == "" }).Override(added)
		if e.isBehind(effect, extreme.Key, resolveEdit(extended), reference) {
			edit, selected[extreme.Key] = extended, extreme.Set[extreme.Key]
		}
	}
	return edit
}

// continuedSteps is the input of addContinuedEdits for one service.
type continuedSteps struct {
	effect   *scenario.Effect
	edit     spec.Edit
	extremes []snapshot.Extreme
}

// restoration is a change that undoes earlier steps, with their effects by service.
type restoration struct {
	change  *spec.Change
	effects map[int]*scenario.Effect
}

// bundledRestoration has the changes of PairBundledKey and PairBundledConfig.
type bundledRestoration struct {
	index       int
	key, config restoration
}

func isBundled(extreme snapshot.Extreme) bool {
	return extreme.Rank > 0 || len(extreme.Set)+len(extreme.Unset) > 1
}

// addBundledBaselines adds a bundledRestoration for each rank of extremes, unless its key's change equals continued.
func (e *Evaluation) addBundledBaselines(analysis *changeAnalysis, services []continuedSteps, continued *spec.Change) {
	rankCount := 0
	for _, steps := range services {
		for _, extreme := range steps.extremes {
			if isBundled(extreme) {
				rankCount = max(rankCount, extreme.Rank+1)
			}
		}
	}
	buildRestoration := func(rank int, includesOtherKeys bool) restoration {
		change, effects := &spec.Change{}, map[int]*scenario.Effect{}
		for _, steps := range services {
			extremes := slices.DeleteFunc(slices.Clone(steps.extremes), func(extreme snapshot.Extreme) bool { return isBundled(extreme) && extreme.Rank != rank })
			for index, extreme := range extremes {
				extremes[index].Edit = extreme.FilterKeys(func(key string) bool { return includesOtherKeys || key == extreme.Key })
			}
			effects[steps.effect.Service] = e.addContinuedEdits(change, steps.effect, steps.edit, extremes)
		}
		return restoration{completeBaseline(&e.prepared.Snapshot.Fleet, change), effects}
	}
	for rank := range rankCount {
		key := buildRestoration(rank, false)
		if key.change == nil || reflect.DeepEqual(key.change, continued) {
			continue
		}
		if config := buildRestoration(rank, true); config.change != nil {
			analysis.bundles = append(analysis.bundles, &bundledRestoration{len(analysis.bundles), key, config})
		}
	}
}
