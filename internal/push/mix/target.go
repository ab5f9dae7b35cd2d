package mix

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

const targetCPUKey = "autoscaler.target_cpu"

// prepareTargetPush returns edit with a CPU target that stays right for later imports, which it will override. Such a
// target is a fraction of a capacity that each import may assume anew. Its caller reports errors of resolution.
func prepareTargetPush(fleet *snapshot.Fleet, inferred Inferred, service, zone string, edit spec.Edit) spec.Edit {
	keys := edit.ListKeys()
	if !slices.Contains(keys, targetCPUKey) {
		return edit
	}
	_, isResized := edit.Multiply[spec.InjectedRequestKey]
	_, hasCost := edit.Multiply["cpu_cost"]
	statedCores, _ := spec.ParseRatio(string(edit.Set[spec.AssumedCoresKey])) // 0 without a value
	importedCores := fleet.Config.Imported[service][spec.AssumedCoresKey]
	limitCores := cmp.Or(statedCores, findEditedLimit(fleet.ListZoneEdits(service, zone)))
	if _, isMultiplied := edit.Multiply[targetCPUKey]; isMultiplied && (isResized || hasCost || limitCores > 0) {
		before, _ := ResolveValues(fleet, inferred, service, zone)
		after, err := fleet.Config.Resolve(service, inferred[service], append(fleet.ListZoneEdits(service, zone), edit)...)
		old := before[targetCPUKey]
		// A manifest's diff multiplies the target without knowing whether there is one.
		isUnused := old.Origin == spec.OriginInferred && !after.Autoscaler.Enabled
		isUnchanged := statedCores > 0 && old.Origin != spec.OriginPushed && old.Origin != spec.OriginGiven &&
			spec.EqualValues(targetCPUKey, old.Value, spec.Value(after.Autoscaler.TargetCPU.String()))
		switch {
		case err != nil:
		case isUnused || isUnchanged:
			others := edit.FilterKeys(func(key string) bool { return key != targetCPUKey && (key != spec.AssumedCoresKey || !isUnused) })
			if !others.IsEmpty() {
				return others
			}
		case limitCores > 0:
			target := spec.ConvertTargetCPU(after.Autoscaler.TargetCPU, cmp.Or(after.RecordedCores, limitCores), limitCores)
			return edit.Override(spec.Edit{Set: spec.Settings{targetCPUKey: spec.Value(target.String()), spec.AssumedCoresKey: spec.Value(limitCores.String())}})
		}
	}
	if importedCores != "" && edit.Set[spec.AssumedCoresKey] == "" && !slices.Contains(edit.Unset, spec.AssumedCoresKey) {
		return edit.Override(spec.Edit{Set: spec.Settings{spec.AssumedCoresKey: importedCores}})
	}
	return edit
}

// findEditedLimit returns the capacity that pushes have saved, if one of them added or removed the CPU limit, and otherwise 0.
// The recording may precede that push.
func findEditedLimit(pushed []spec.Edit) spec.Ratio {
	var merged spec.Edit
	for _, edit := range pushed {
		merged = merged.Override(edit)
	}
	if !slices.Contains(merged.ListKeys(), "resources.limits.cpu") {
		return 0
	}
	cores, _ := spec.ParseRatio(string(merged.Set[spec.AssumedCoresKey])) // 0 without a value
	return cores
}
