package plan

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/revision"
)

// Footprint is what a step changes, and what its rehearsal depends on. That of a start is empty, because it changes no host.
type Footprint struct {
	// Services is sorted.
	Services []string
	// readGroups holds the sorted groups of the services in which the step has a path that is not inert, and writtenGroups
	// those in which it has a modelled one. An opaque value has an effect only in the rehearsal of its own step.
	readGroups, writtenGroups []string
	// changesCommitted is true for a commit or a revert. readsCommitted is also true if a write delivers committed values.
	changesCommitted, readsCommitted bool
	// plannedNumber is the Progress.Number at which a stage was planned.
	plannedNumber uint64
}

// ConflictsWith reports whether taking one of two steps would change the rehearsal of the other.
func (f Footprint) ConflictsWith(other Footprint) bool {
	return f.CanAffect(other) || other.CanAffect(f) || f.sharesCommitted(other)
}

// CanAffect reports whether f has a modelled value that can change the verdicts of other.
func (f Footprint) CanAffect(other Footprint) bool {
	return sharesGroup(f.writtenGroups, other.readGroups)
}

func (f Footprint) sharesCommitted(other Footprint) bool {
	return (f.changesCommitted && other.readsCommitted || other.changesCommitted && f.readsCommitted) && intersectSorted(f.Services, other.Services)
}

// CanAssume reports whether the mixes of s can include an earlier step that has yet to be taken. The server builds those of a revert again from the records.
func (s *Step) CanAssume(earlier *Step) bool {
	return earlier.isStage() && s.Kind != StepRevert && !s.Footprint.sharesCommitted(earlier.Footprint)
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

// canAffectStep reports whether a modelled value of a service can change the verdicts of step.
func (s *State) canAffectStep(service string, step *Step) bool {
	return sharesGroup(step.Footprint.readGroups, []string{s.recording.Services[service].Group})
}

// ComputeStageFootprint returns that of a stage's writes.
func (s *State) ComputeStageFootprint(stage *Stage) Footprint {
	return s.computeFootprint(&Step{Kind: StepStage, Writes: stage.Writes})
}

// DigestModel identifies the modelled values, committed or in fleet.yaml, that can change the verdicts of step.
func (s *State) DigestModel(step *Step) string {
	return s.BeginDecision(time.Time{}).digestModel(func(service string) bool { return s.canAffectStep(service, step) })
}

func (d *Decision) digestModel(isSelected func(service string) bool) string {
	model := sha256.New()
	for _, state := range d.state.listServices() {
		recorded, service := d.state.recording.Services[state.Name], d.getService(state.Name)
		if (service.ModelNumber != 0 || recorded.ConfigDigest != "") && isSelected(service.Name) {
			fmt.Fprintf(model, "%q %d %q\n", service.Name, service.ModelNumber, recorded.ConfigDigest)
		}
	}
	return fmt.Sprintf("%x", model.Sum(nil)[:16])
}

func sharesGroup(a, b []string) bool {
	return len(a) > 0 && len(b) > 0 && (a[0] == "" || b[0] == "" || intersectSorted(a, b))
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
	builder := s.newFootprintBuilder(Footprint{plannedNumber: s.progress.Number})
	for _, write := range step.Writes {
		builder.readsCommitted = builder.readsCommitted || step.Kind == StepCatchUp || len(write.Sources) > 1
		for _, change := range write.Changes {
			builder.addPath(write.Service, change.Path)
		}
	}
	return builder.sortNames()
}

func (s *State) computeCommitFootprint(targets []Target) Footprint {
	builder := s.newFootprintBuilder(Footprint{changesCommitted: true, readsCommitted: true})
	for _, target := range targets {
		for _, path := range target.Paths {
			builder.addPath(target.Service, path)
		}
	}
	return builder.sortNames()
}

// pathEffect says whether a path counts for Footprint.readGroups and writtenGroups.
type pathEffect struct{ isRead, isWritten bool }

// footprintBuilder classifies each path once, and adds a service's names once for a run of its paths.
type footprintBuilder struct {
	Footprint
	recording *Recording
	effects   map[revision.Path]pathEffect
	// added holds the effects of the last element of Services that the groups include.
	added pathEffect
}

func (s *State) newFootprintBuilder(initial Footprint) *footprintBuilder {
	return &footprintBuilder{Footprint: initial, recording: s.recording, effects: map[revision.Path]pathEffect{}}
}

func (b *footprintBuilder) addPath(service string, path revision.Path) {
	if len(b.Services) == 0 || b.Services[len(b.Services)-1] != service {
		b.Services, b.added = append(b.Services, service), pathEffect{}
	}
	effect, isKnown := b.effects[path]
	if !isKnown {
		effect = pathEffect{!b.recording.isInert(path), b.recording.IsModelled(path)}
		b.effects[path] = effect
	}
	if effect.isRead && !b.added.isRead {
		b.readGroups, b.added.isRead = append(b.readGroups, b.recording.Services[service].Group), true
	}
	if effect.isWritten && !b.added.isWritten {
		b.writtenGroups, b.added.isWritten = append(b.writtenGroups, b.recording.Services[service].Group), true
	}
}

func (f Footprint) sortNames() Footprint {
	for _, names := range []*[]string{&f.Services, &f.readGroups, &f.writtenGroups} {
		slices.Sort(*names)
		*names = slices.Compact(*names)
	}
	return f
}

// Context identifies the config on which the revert of a rollout may depend.
type Context struct {
	// Own covers the committed config of the rollout's services.
	Own string `json:"own"`
	// Model covers the modelled values, committed or in fleet.yaml, of those services, of the platform, and of the services that the rollout can affect.
	Model string `json:"model"`
}

// computeContext returns the Context of a rollout after the decision.
func (d *Decision) computeContext(rollout *Rollout, targets []Target) Context {
	footprint, own := d.state.computeCommitFootprint(targets), sha256.New()
	for _, name := range footprint.Services {
		if d.state.services[name] != nil {
			fmt.Fprintf(own, "%q %d\n", name, d.getService(name).Number)
		}
	}
	return Context{Own: fmt.Sprintf("%x", own.Sum(nil)[:16]), Model: d.digestModel(d.state.buildDependentMatcher(rollout, footprint))}
}

// buildDependentMatcher returns a function that reports whether a service's modelled values may depend on a rollout whose commit has footprint.
// Its opaque keys affect other services only if they were measured to save CPU.
func (s *State) buildDependentMatcher(rollout *Rollout, footprint Footprint) func(service string) bool {
	groups := footprint.writtenGroups
	savesCPU := func(service string) bool {
		factor := rollout.Measurements[service].CPUCost
		return factor > 0 && factor < spec.One
	}
	if slices.ContainsFunc(footprint.Services, savesCPU) {
		groups = footprint.readGroups
	}
	return func(service string) bool {
		_, isTarget := slices.BinarySearch(footprint.Services, service)
		return isTarget || service == "" || sharesGroup(groups, []string{s.recording.Services[service].Group})
	}
}
