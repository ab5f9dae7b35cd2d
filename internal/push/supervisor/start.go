package supervisor

import (
	"context"
	"slices"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// inferredKeys are the keys whose defaults come from telemetry.
var inferredKeys = []string{"autoscaler.target_cpu", "autoscaler.min_hosts", "autoscaler.max_hosts"}

// ResolveStart fixes what a rollout pushes: exactly the values that its change has on
// topology, which is the snapshot that it is rehearsed on.
func ResolveStart(ctx context.Context, definition rollout.Definition, topology *snapshot.Snapshot) (ledger.RolloutStart, error) {
	change := &definition.Change
	start := ledger.RolloutStart{Definition: definition, MultipliedValues: map[string]spec.Settings{}}
	getInferred, err := loadInferredDefaults(ctx, change, topology)
	if err != nil {
		return start, err
	}
	pusher := &start.Definition.Pusher
	pusher.MaxErrorRate = controller.One
	for index, service := range topology.Services {
		if !change.TargetsService(service.Name) {
			continue
		}
		var edits []spec.Edit
		for _, pending := range topology.PendingChanges {
			if pending.TargetsService(service.Name) {
				edits = append(edits, pending.GetEdit(service.Name, ""))
			}
		}
		previous, err := topology.Config.Resolve(service.Name, getInferred(index), edits...)
		if err != nil {
			return start, err
		}
		pusher.MaxErrorRate = min(pusher.MaxErrorRate, int64(previous.Pusher.MaxErrorRate))
		pusher.AutoRollback = pusher.AutoRollback || previous.Pusher.AutoRollback
		start.TargetHostCount += countMembers(&service, topology.SampleCount-1)
		edit := change.GetEdit(service.Name, "")
		if len(edit.Multiply) == 0 {
			continue
		}
		settings, err := topology.Config.ResolveSettings(service.Name, getInferred(index), append(edits, edit)...)
		if err != nil {
			return start, err
		}
		start.MultipliedValues[service.Name] = spec.Settings{}
		for key := range edit.Multiply {
			start.MultipliedValues[service.Name][key] = settings[key]
		}
	}
	return start, nil
}

func countMembers(service *snapshot.Service, sample int) (count int) {
	for index := range service.Slots {
		if service.Slots[index].IsMember(sample) {
			count++
		}
	}
	return count
}

// loadInferredDefaults reads the telemetry only if the change multiplies a value that may come from it.
func loadInferredDefaults(ctx context.Context, change *spec.Change, topology *snapshot.Snapshot) (func(service int) spec.Inferred, error) {
	multipliedKeys := change.MapEdits(func(edit spec.Edit) spec.Edit { return spec.Edit{Multiply: edit.Multiply} }).ListKeys()
	if !slices.ContainsFunc(multipliedKeys, func(key string) bool { return slices.Contains(inferredKeys, key) }) {
		return func(int) spec.Inferred { return spec.Inferred{} }, nil
	}
	full, err := snapshot.Open(ctx, topology.ID, topology.FetchChunk)
	if err != nil {
		return nil, err
	}
	prepared, err := model.Prepare(full)
	if err != nil {
		return nil, err
	}
	return prepared.GetInferred, nil
}
