package plan

import (
	"maps"
	"slices"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/revision"
)

// CPUBaseline locates the CPU of a service from before an outage that a rollout has repaired. No verdict has the cost of that rollout
// once another one replaces its values, so the replacement must fit its own envelope against the same baseline.
type CPUBaseline struct {
	// Clock is the reading of Progress.Clock before which the agents look for that CPU.
	Clock time.Duration `json:"clock"`
	// DemandFactor is the growth of the demand during the outage, or 0 if it was within health.DemandTolerance.
	DemandFactor spec.Ratio `json:"demand_factor,omitempty"`
}

// AddCPUBaselines stores those of the last judgement of an open rollout.
func (d *Decision) AddCPUBaselines(rollout *Rollout, baselines map[string]CPUBaseline) {
	if len(baselines) == 0 {
		return
	}
	merged := map[string]CPUBaseline{}
	maps.Copy(merged, rollout.CPUBaselines)
	if maps.Copy(merged, baselines); !maps.Equal(merged, rollout.CPUBaselines) {
		d.editRollout(rollout.ID).CPUBaselines = merged
	}
}

// updateAbortedBaselines follows the commit of a rollout's values in a service. It keeps the baselines of the aborted rollouts whose values hosts still have.
func (service *Service) updateAbortedBaselines(rollout *Rollout, isAborted bool) {
	baselines := map[string]CPUBaseline{}
	maps.Copy(baselines, service.AbortedBaselines)
	if baseline, isKnown := rollout.CPUBaselines[service.Name]; isKnown && isAborted {
		baselines[rollout.ID] = baseline
	}
	maps.DeleteFunc(baselines, func(id string, _ CPUBaseline) bool { return !service.HasOverride(id) })
	if service.AbortedBaselines = baselines; len(baselines) == 0 {
		service.AbortedBaselines = nil
	}
}

// findInheritedBaselines returns, by service, the earliest baseline of the aborted rollouts whose values rollout replaces.
func (s *State) findInheritedBaselines(rollout *rolloutState) map[string]CPUBaseline {
	inherited := map[string]CPUBaseline{}
	for _, target := range rollout.targets {
		service := s.GetService(target.Service)
		for _, id := range slices.Sorted(maps.Keys(service.AbortedBaselines)) {
			isReplaced := slices.ContainsFunc(service.Committed.ListScopes(), func(scope revision.Scope) bool {
				return slices.ContainsFunc(listOwnedPaths(service.Committed.SelectConfig(scope), id), target.Paths.Overlaps)
			})
			if earliest, isKnown := inherited[target.Service]; isReplaced && (!isKnown || service.AbortedBaselines[id].Clock < earliest.Clock) {
				inherited[target.Service] = service.AbortedBaselines[id]
			}
		}
	}
	return inherited
}
