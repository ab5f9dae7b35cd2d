package plan

import (
	"crypto/sha256"
	"fmt"
	"slices"
)

// Footprint is what a step changes, and what its rehearsal depends on. That of a start is empty, because it changes no host.
type Footprint struct {
	// Services is sorted.
	Services []string
	// groups holds the sorted groups of Services, or none if the step has only inert paths.
	groups []string
	// changesCommitted is true for a commit or a revert. readsCommitted is also true if a write delivers committed values.
	changesCommitted, readsCommitted bool
}

// ConflictsWith reports whether taking one of two steps would change the rehearsal of the other.
func (f Footprint) ConflictsWith(other Footprint) bool {
	sharesCommitted := f.changesCommitted && other.readsCommitted || other.changesCommitted && f.readsCommitted
	return f.sharesGroup(other.groups) || sharesCommitted && intersectSorted(f.Services, other.Services)
}

// EndsPermits reports whether taking a step would change the committed values that an open stage is still delivering.
func (s *State) EndsPermits(step *Step) bool {
	return step.Footprint.changesCommitted && slices.ContainsFunc(s.ListStages(), func(stage *Stage) bool {
		return stage.Phase == PhaseApplying && slices.ContainsFunc(stage.Writes, func(write Write) bool {
			_, isShared := slices.BinarySearch(step.Footprint.Services, write.Service)
			return isShared && !write.IsReverse && (stage.Rollout == "" || len(write.Sources) > 1) && !s.isSettled(&write)
		})
	})
}

func (f Footprint) sharesGroup(groups []string) bool {
	return len(f.groups) > 0 && len(groups) > 0 && (f.groups[0] == "" || groups[0] == "" || intersectSorted(f.groups, groups))
}

func intersectSorted(a, b []string) bool {
	if len(a) > len(b) {
		a, b = b, a
	}
	return slices.ContainsFunc(a, func(element string) bool {
		_, found := slices.BinarySearch(b, element)
		return found
	})
}

func (s *State) computeFootprint(step *Step) Footprint {
	if step.Kind == StepStart {
		return Footprint{}
	}
	if !step.isStage() {
		return s.computeCommitFootprint(s.rollouts[step.Rollout].targets)
	}
	var footprint Footprint
	for _, write := range step.Writes {
		footprint.readsCommitted = footprint.readsCommitted || step.Kind == StepCatchUp || len(write.Sources) > 1
		isModelled := false
		for _, change := range write.Changes {
			isModelled = isModelled || !s.recording.InertPaths.Covers(change.Path)
		}
		s.addToFootprint(&footprint, write.Service, isModelled)
	}
	return footprint.sortNames()
}

func (s *State) computeCommitFootprint(targets []Target) Footprint {
	footprint := Footprint{changesCommitted: true, readsCommitted: true}
	for _, target := range targets {
		s.addToFootprint(&footprint, target.Service, !s.recording.InertPaths.CoversAll(target.Paths))
	}
	return footprint.sortNames()
}

func (s *State) addToFootprint(footprint *Footprint, service string, isModelled bool) {
	if footprint.Services = append(footprint.Services, service); isModelled {
		footprint.groups = append(footprint.groups, s.recording.Services[service].Group)
	}
}

func (f Footprint) sortNames() Footprint {
	slices.Sort(f.Services)
	slices.Sort(f.groups)
	f.Services, f.groups = slices.Compact(f.Services), slices.Compact(f.groups)
	return f
}

// computeContext identifies the committed config and the fleet.yaml of the services of targets, and of those that they can affect.
func (d *Decision) computeContext(targets []Target) string {
	footprint, hash := d.state.computeCommitFootprint(targets), sha256.New()
	for _, service := range listSortedValues(d.state.services) {
		recorded, number := d.state.recording.Services[service.Name], d.getService(service.Name).Number
		_, isTarget := slices.BinarySearch(footprint.Services, service.Name)
		if (isTarget || footprint.sharesGroup([]string{recorded.Group})) && (number != 0 || recorded.ConfigDigest != "") {
			fmt.Fprintf(hash, "%q %d %q\n", service.Name, number, recorded.ConfigDigest)
		}
	}
	return fmt.Sprintf("%x", hash.Sum(nil)[:16])
}
