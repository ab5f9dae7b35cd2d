package mix

import (
	"math"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
)

// FindReturns returns the services of fleet to which change gives all opaque values of a recently completed revision.
func FindReturns(state *plan.State, fleet *snapshot.Fleet, change *spec.Change, now time.Time) map[string]spec.Return {
	returns := map[string]spec.Return{}
	for index := range fleet.Services {
		name := fleet.Services[index].Name
		if !change.TargetsService(name) || len(state.GetService(name).Completions) == 0 {
			continue
		}
		if edits := listOpaqueEdits(&fleet.Config, change, name); len(edits) > 0 {
			if found, isReturn := state.FindReturn(name, edits, now); isReturn {
				// The rollout that measured the effect may have had any other targets.
				noise := health.GetMinEnvelope(len(fleet.Services[index].Slots), math.MaxInt)
				found.Effect = spec.Envelope{CPUCost: roundFactor(found.Effect.CPUCost, noise.CPUCost), StartupTime: roundFactor(found.Effect.StartupTime, noise.StartupTime)}
				returns[name] = found
			}
		}
	}
	return returns
}

// roundFactor returns 1 for a saving, which a rehearsal must not rely on, and for a factor that stages cannot tell from noise.
func roundFactor(factor, noise spec.Ratio) spec.Ratio {
	const precision = spec.One / 100
	if factor < noise {
		return spec.One
	}
	return min((factor+precision-1)/precision*precision, 100*spec.One)
}

// listOpaqueEdits returns nil if change multiplies an opaque key of service.
func listOpaqueEdits(fleet *spec.FleetConfig, change *spec.Change, service string) (edits []plan.Edit) {
	for _, zone := range append([]string{""}, change.ListZones(service)...) {
		edit := change.GetEdit(service, zone).FilterKeys(fleet.IsOpaque)
		if len(edit.Multiply) > 0 {
			return nil
		}
		for _, key := range edit.ListKeys() {
			edits = append(edits, plan.Edit{Path: revision.ParsePath(key), Value: string(revision.NewValue(edit.Set[key])), Zone: zone})
		}
	}
	return edits
}
