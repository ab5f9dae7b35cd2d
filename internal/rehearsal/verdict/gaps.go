package verdict

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
)

// OpaqueKeys stands for all opaque keys in Gap.Keys.
const OpaqueKeys = "opaque keys"

// Gap is a setting or a metric that the fleet lacks, and without which the edits of some keys need an approval.
type Gap struct {
	// Kind is "setting" or "metric".
	Kind string `json:"kind"`
	Name string `json:"name"`
	// ApprovalCount counts the combinations of one of ServiceCount services and one of Keys in which an edit can need one.
	ApprovalCount int      `json:"approval_count"`
	ServiceCount  int      `json:"service_count"`
	Keys          []string `json:"keys"`
}

type gapID struct{ kind, name string }

var telemetryNames = map[telemetryKind]string{
	telemetryCalls: "calls.csv", telemetryMemory: "memory in the telemetry",
	telemetryOwnLatency: "requests_per_second and latency_p50_ms", telemetryCalleeLatency: "requests_per_second and latency_p50_ms",
}

// ListGaps returns the gaps that cause the most approvals first.
func ListGaps(prepared *model.Prepared) []Gap {
	gapsByID, rowsByKey := map[gapID]*Gap{}, map[string][]*keyDependency{}
	for _, key := range spec.ListEffectiveKeys(prepared.Snapshot.HasMachines()) {
		rowsByKey[key.Name] = listAllDependencies(key.Name)
	}
	for service := range prepared.Snapshot.Services {
		keysByID := mapServiceGaps(prepared, service, rowsByKey)
		for _, id := range sortGapIDs(keysByID) {
			if gapsByID[id] == nil {
				gapsByID[id] = &Gap{Kind: id.kind, Name: id.name}
			}
			gap := gapsByID[id]
			gap.ApprovalCount, gap.ServiceCount = gap.ApprovalCount+len(keysByID[id]), gap.ServiceCount+1
			gap.Keys = slices.Compact(slices.Sorted(slices.Values(slices.Concat(gap.Keys, keysByID[id]))))
		}
	}
	gaps := []Gap{}
	for _, id := range sortGapIDs(gapsByID) {
		gaps = append(gaps, *gapsByID[id])
	}
	slices.SortStableFunc(gaps, func(a, b Gap) int { return cmp.Compare(b.ApprovalCount, a.ApprovalCount) })
	return gaps
}

func sortGapIDs[Value any](values map[gapID]Value) []gapID {
	return slices.SortedFunc(maps.Keys(values), func(a, b gapID) int { return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.name, b.name)) })
}

// mapServiceGaps returns the keys that each gap makes unverified in one service.
func mapServiceGaps(prepared *model.Prepared, service int, rowsByKey map[string][]*keyDependency) map[gapID][]string {
	fleet, keysByID := &prepared.Snapshot.Fleet, map[gapID][]string{}
	name := fleet.Services[service].Name
	// Prepare has resolved the same layers, so there is no error.
	values, _ := fleet.Config.ResolveValues(name, prepared.GetInferred(service), fleet.ListCurrentEdits(name, nil)...)
	addKey := func(id gapID, key string) {
		if !slices.Contains(keysByID[id], key) {
			keysByID[id] = append(keysByID[id], key)
		}
	}
	addSettings := func(key string, settings ...string) {
		for _, setting := range settings {
			if values[setting].Origin == spec.OriginDefault {
				addKey(gapID{"setting", setting}, key)
			}
		}
	}
	if needsAutoscaler(prepared, service, spec.NewDefaultPolicy().Envelope.CPUCost) {
		addSettings(OpaqueKeys, "autoscaler.enabled")
	}
	for _, key := range slices.Sorted(maps.Keys(rowsByKey)) {
		for _, row := range rowsByKey[key] {
			// An edit that sets a key states it, unless twin also needs its old value.
			addSettings(key, slices.DeleteFunc(slices.Clone(row.settings), func(setting string) bool { return setting == key && !spec.IsFittedKey(key) })...)
			if describeMissingTelemetry(fleet, service, row.telemetry) != "" {
				addKey(gapID{"metric", telemetryNames[row.telemetry]}, key)
			}
		}
	}
	return keysByID
}
