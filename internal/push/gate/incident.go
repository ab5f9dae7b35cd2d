package gate

import (
	"sync"
	"time"

	"github.com/kobaltline/twin/internal/push/plan"
)

// maxRollbackDelay bounds entry.rollbackDelay.
const maxRollbackDelay = 2 * time.Minute

// listProtectedSteps returns the steps of incidents whose rehearsals no reverse stage may void now. A rollback whose bakes are
// shorter than a rehearsal would otherwise delay the incident until its end.
func (g *Gate) listProtectedSteps() (steps []*plan.Step) {
	for _, e := range g.queue {
		if e.isIncident && e.rehearsal != nil && !e.rehearsal.hasMissedRollback && g.clock-e.rehearsal.startedAt < e.rollbackDelay {
			steps = append(steps, e.rehearsal.step)
		}
	}
	return steps
}

// moveIncidentsForward puts the entries of incidents before all others, and keeps the order within both groups.
func (g *Gate) moveIncidentsForward() {
	incidentCount := 0
	for index, e := range g.queue {
		rollout, _ := g.state.GetRollout(e.claim.Rollout)
		if e.isIncident = rollout != nil && rollout.Incident != nil && rollout.Status != plan.StatusRevertQueued; e.isIncident {
			copy(g.queue[incidentCount+1:index+1], g.queue[incidentCount:index])
			g.queue[incidentCount] = e
			incidentCount++
		}
	}
}

// canPreempt reports whether e may void the reservation and the rehearsal of other. A decision that is being proposed stands.
func (g *Gate) canPreempt(e, other *entry) bool {
	return e.isIncident && !other.isIncident && other != g.proposed
}

// deferEntryUsage is deferUsage for the step of e. An incident ignores the reservations that it can preempt.
func (g *Gate) deferEntryUsage(e *entry) func() *plan.Usage {
	if !e.isIncident {
		return g.deferUsage()
	}
	return sync.OnceValue(func() *plan.Usage {
		return g.state.NewIncidentUsage(g.clock, g.listReservedSteps(func(other *entry) bool { return !g.canPreempt(e, other) })...)
	})
}

func (g *Gate) listReservedSteps(isListed func(*entry) bool) (steps []*plan.Step) {
	for _, e := range g.queue {
		if e.step != nil && isListed(e) {
			steps = append(steps, e.step)
		}
	}
	return steps
}

// preemptSteps precedes the rehearsal of e. It voids the steps that conflict with that of e, or could take its share first. They keep their turns.
func (g *Gate) preemptSteps(e *entry) {
	if !e.isIncident {
		return
	}
	lacksActiveHosts := len(e.step.Writes) > 0 && g.deferUsage()().ExceedsActiveHosts()
	for _, other := range g.queue {
		if other.step == nil || !g.canPreempt(e, other) {
			continue
		}
		footprint := other.step.Footprint
		if competes := len(other.step.Writes) > 0 && (lacksActiveHosts || footprint.SharesService(e.step.Footprint)); competes || footprint.ConflictsWith(e.step.Footprint) {
			g.cancelRehearsal(other)
			other.step = nil
		}
	}
}
