package plan

import (
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/push/revision"
)

// Incident marks a start that is exempt from some halts, and goes first in every queue. journal/incidents.md explains the rules.
type Incident struct {
	Text string `json:"text"`
	// Halts holds the IDs of those that its submitter has seen. A delayed request therefore overrides no later one.
	Halts []string `json:"halts,omitempty"`
	// HasOnlyControllerKeys is true if no host reads a key of the change. A controller that gets it at once then creates the mix of the completion.
	HasOnlyControllerKeys bool `json:"only_controller_keys,omitempty"`
}

// OverridesHalt reports whether a start with the incident, which may be nil, becomes exempt from halt.
func (i *Incident) OverridesHalt(halt Halt) bool {
	return i != nil && halt.AdmitsIncident && slices.Contains(i.Halts, halt.ID)
}

// declareIncident exempts a new rollout from the halts that its incident names, and refuses it under any other.
func (d *Decision) declareIncident(request *Request) error {
	for _, halt := range d.state.halts {
		if request.Incident.OverridesHalt(halt) {
			d.IncidentHalts = append(d.IncidentHalts, Halt{ID: halt.ID, Rollout: request.ID})
		} else if halt.StopsSource(newForwardSource(request.ID)) {
			return newRefusal("halt %s is in force, and the incident is not exempt from it", halt.ID)
		}
	}
	d.recordEvent("incident_declared", request.Actor, request.ID, request.Incident.Text)
	return nil
}

// isIncident reports whether source is an open incident, or an ended one that is exempt from a halt in force.
func (s *State) isIncident(source Source) bool {
	rollout := s.rollouts[source.Rollout]
	return rollout != nil && rollout.Incident != nil || slices.ContainsFunc(s.halts, func(halt Halt) bool { return slices.Contains(halt.Incidents, source.Rollout) })
}

// restrictWrite returns write with only the sources and the changes of kept, or nil if there are none or they overlap one of omitted.
// No stage lists a controller, so it gets no part of a config.
func (v *hostView) restrictWrite(write, kept *Write, omitted []revision.Change) *Write {
	if len(kept.Changes) == 0 || v.IsController {
		return nil
	}
	var unchanged []revision.Leaf
	for _, change := range omitted {
		if slices.ContainsFunc(kept.Changes, func(other revision.Change) bool { return other.Path.Overlaps(change.Path) }) {
			return nil
		}
		unchanged = append(unchanged, v.observed.GetLeaf(change.Path))
	}
	write.Target, write.Sources, write.Changes = write.Target.SetLeaves(unchanged...), kept.Sources, kept.Changes
	return write
}

// precedesRollout orders two queued starts of one path. An incident overtakes the ordinary ones that wait for their locks.
func (r *Rollout) precedesRollout(other *Rollout) bool {
	switch {
	case r.Incident != nil && other.Incident == nil && other.WaitsForLocks:
		return true
	case other.Incident != nil && r.Incident == nil && r.WaitsForLocks:
		return false
	}
	return r.Sequence < other.Sequence
}

// hasYieldedToIncidents reports whether a stage has baked for the policy's min_bake, at a reading of Progress.Clock.
func (s *State) hasYieldedToIncidents(stage *Stage, clock time.Duration) bool {
	return stage.Phase == PhaseBaking && clock-stage.PhaseStart >= s.policy.MinBake
}

// NewIncidentUsage is NewUsage for the stage of an incident, which may take the share and the hosts of a stage that has had its min_bake.
func (s *State) NewIncidentUsage(clock time.Duration, reserved ...*Step) *Usage {
	return s.countUsage(slices.DeleteFunc(s.ListStages(), func(stage *Stage) bool { return s.hasYieldedToIncidents(stage, clock) }), reserved)
}

// ExceedsActiveHosts reports whether not all of the reserved steps fit into the policy's max_active_hosts.
func (u *Usage) ExceedsActiveHosts() bool { return len(u.isTaken) > u.state.policy.MaxActiveHosts }

// SharesService reports whether two steps change the same service.
func (f Footprint) SharesService(other Footprint) bool {
	return intersectSorted(f.Services, other.Services)
}

// beginIncidentStage frees the shares that the stage of step may take. Controllers may then have the config that its committed mix has rehearsed.
func (d *Decision) beginIncidentStage(rollout *rolloutState, step *Step) {
	for _, stage := range d.state.ListStages() {
		if d.state.hasYieldedToIncidents(stage, d.Progress.Clock) {
			d.yieldShare(stage)
		}
	}
	// No mix has two unfinished rollouts on all hosts.
	hasOtherIncident := slices.ContainsFunc(rollout.targets, func(target Target) bool {
		return slices.ContainsFunc(d.state.services[target.Service].locks, func(l lock) bool { return l.rollout != rollout && l.rollout.servesControllers() })
	})
	if rollout.Incident.HasOnlyControllerKeys && !hasOtherIncident {
		d.editRollout(rollout.ID).ControllerNumber = step.Footprint.plannedNumber + 1
	}
}

func (r *Rollout) servesControllers() bool {
	return r.Status == StatusForward && r.ControllerNumber != 0
}

// addControllerIncident adds the values of an incident to the desired config of a controller that has one of files.
func (v *hostView) addControllerIncident(files []revision.Values) {
	for _, l := range v.service.locks {
		isRehearsed := v.service.Number < l.rollout.ControllerNumber
		if l.rollout.servesControllers() && (isRehearsed || v.holdsTarget(l, files...)) {
			v.desired, v.awaitsStage = v.desired.CopyPaths(v.selectAfter(l.Target), l.Paths), !isRehearsed
		}
	}
}
