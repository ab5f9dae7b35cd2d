package gate

import (
	"slices"

	"github.com/kobaltline/twin/internal/push/plan"
)

// maxPredecessorCount bounds the untaken stages that one rehearsal assumes, and so the work that the failure of a stage voids.
const maxPredecessorCount = 4

// findPredecessors returns the rehearsals of the earlier stages that conflict with the step at index, whose mixes must therefore have their writes.
// isBlocked is true if it conflicts with any other earlier step, with a later one whose rehearsal has begun, or with a stage that hosts are applying.
func (g *Gate) findPredecessors(index int) (predecessors []*rehearsal, isBlocked bool) {
	e := g.queue[index]
	for otherIndex, other := range g.queue {
		isAhead := otherIndex < index && other.step != nil || otherIndex > index && other.rehearsal != nil
		if !isAhead || g.canPreempt(e, other) || !other.step.Footprint.ConflictsWith(e.step.Footprint) {
			continue
		}
		if otherIndex > index || other.rehearsal == nil || !e.step.CanAssume(other.step) || len(predecessors) == maxPredecessorCount {
			return nil, true
		}
		predecessors = append(predecessors, other.rehearsal)
	}
	return predecessors, g.state.EndsPermits(e.step)
}

func (g *Gate) isBlocked(index int) bool {
	_, isBlocked := g.findPredecessors(index)
	return isBlocked
}

func (r *rehearsal) listAssumedSteps() (steps []*plan.Step) {
	for _, predecessor := range r.predecessors {
		steps = append(steps, predecessor.step)
	}
	return steps
}

// isConclusive reports whether r has ended, and every stage that it assumes has started. Only then does a pass or a failure count.
func (r *rehearsal) isConclusive() bool {
	return r.result != nil && !slices.ContainsFunc(r.predecessors, func(predecessor *rehearsal) bool { return !predecessor.hasStartedStage })
}

// cancelOrphanedRehearsals voids each rehearsal that assumes a stage which has failed, changed or left the queue. Its entry keeps its turn.
func (g *Gate) cancelOrphanedRehearsals() {
	isPending := map[*rehearsal]bool{}
	isDropped := func(predecessor *rehearsal) bool { return !predecessor.hasStartedStage && !isPending[predecessor] }
	for _, e := range g.queue {
		if e.rehearsal != nil && slices.ContainsFunc(e.rehearsal.predecessors, isDropped) {
			g.cancelRehearsal(e)
		}
		isPending[e.rehearsal] = true
	}
}

func (g *Gate) cancelRehearsal(e *entry) {
	if e.rehearsal != nil && e.rehearsal.result == nil {
		g.output.Canceled = append(g.output.Canceled, e.rehearsal.id)
	}
	e.rehearsal = nil
}
