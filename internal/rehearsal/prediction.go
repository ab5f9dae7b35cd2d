package rehearsal

import (
	"sync"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// A differential run whose cost is unknown, and the cones of a change that spreads, cost these shares of a full run.
const differentialCostShare, spreadingConeCostShare = 0.1, 0.05

// minLongControlSeconds is the cost of a control from which a verdict requests the pairs of all its later rounds.
const minLongControlSeconds = 1

// maxCosts holds the highest costs of some pairs. It is safe for concurrent use.
type maxCosts struct {
	mutex sync.Mutex
	costs PairCosts
}

func (m *maxCosts) add(controlSeconds, candidateSeconds float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.costs.Control.Seconds = max(m.costs.Control.Seconds, controlSeconds)
	m.costs.Candidate.Seconds = max(m.costs.Candidate.Seconds, candidateSeconds)
}

func (m *maxCosts) get() PairCosts {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.costs
}

// predictControlSeconds returns the cost of a full run, or 0 until a pair has ended in this process.
func (e *evaluation) predictControlSeconds() float64 {
	return max(e.costs.Control.Seconds, e.coneCosts.get().Control.Seconds)
}

// isShort reports whether a pair costs less in this process than a round trip through the leader.
func (e *evaluation) isShort(request verdict.PairRequest) bool {
	if e.isOversized[request.Key] {
		return false
	}
	costs, maxSeconds := e.predictCosts(request), e.MaxInlineCost.Seconds()
	switch {
	case costs.Candidate.Seconds > maxSeconds:
		return false
	case costs.Control.Seconds+costs.Candidate.Seconds <= maxSeconds:
		return true
	case request.Run.Cone != nil:
		return e.hasBoundaries(request.Run)
	}
	return e.Cache.contains(e.computeKey(verdict.ControlOf(request.Run), true))
}

// hasLongRuns reports whether one round fewer is worth the runs that a wrong prediction wastes.
func (e *evaluation) hasLongRuns() bool { return e.predictControlSeconds() >= minLongControlSeconds }

// resemblesFirstPair reports whether the first pair has measured an exact run of the services that request changes.
func (e *evaluation) resemblesFirstPair(request verdict.PairRequest) bool {
	return e.hasExactCosts && !request.Key.IsPartAlone
}

// predictFullRuns expects a replicate of the first pair to spread where that did. A part alone has other faults and targets.
func (e *evaluation) predictFullRuns(request verdict.PairRequest) FullRuns {
	if request.Run.Cone != nil {
		return FullRuns{}
	}
	full := FullRuns{Candidate: !e.isDifferential(request.Run)}
	if !request.Key.IsPartAlone {
		full.Control = e.costs.Control.IsFull || e.FullRuns.Control
		full.Candidate = full.Candidate || request.Key.Kind == verdict.PairChange && (e.costs.Candidate.IsFull || e.FullRuns.Candidate)
	}
	return full
}

// predictCosts gives a cone the cost of its boundaries as that of its control. With the first pair's costs, the leader would
// have further workers execute those boundaries instead of waiting for a few short runs.
func (e *evaluation) predictCosts(request verdict.PairRequest) PairCosts {
	controlSeconds, cone := e.predictControlSeconds(), request.Run.Cone
	costs := PairCosts{Control: RunCost{Seconds: controlSeconds}}
	switch {
	case cone != nil:
		costs.Candidate.Seconds = e.predictConeSeconds(request)
		if cone.IsWide {
			costs.Control.Seconds += max(e.costs.Candidate.Seconds, controlSeconds)
		}
	case !e.isDifferential(request.Run):
		costs.Candidate.Seconds = max(e.costs.Candidate.Seconds, controlSeconds)
	case e.resemblesFirstPair(request):
		costs.Candidate.Seconds = e.costs.Candidate.Seconds
	default:
		costs.Candidate.Seconds = differentialCostShare * controlSeconds
	}
	return costs
}

// predictConeSeconds takes the highest of the cost of the cone's own services, of any earlier cone, and of its likely growth.
func (e *evaluation) predictConeSeconds(request verdict.PairRequest) float64 {
	const runCount = 2
	controlSeconds, cone := e.predictControlSeconds(), request.Run.Cone
	seconds := max(runCount*e.computeHostShare(cone)*controlSeconds, e.coneCosts.get().Candidate.Seconds)
	if !cone.IsFixed && e.resemblesFirstPair(request) {
		seconds = max(seconds, min(e.costs.Candidate.Seconds, spreadingConeCostShare*controlSeconds))
	}
	return seconds
}

func (e *evaluation) computeHostShare(cone *model.Cone) float64 {
	hostCount := 0
	for _, service := range cone.Services {
		hostCount += len(e.fleet.Snapshot.Services[service].Slots)
	}
	return float64(hostCount) / float64(max(1, e.fleet.Snapshot.HostCount()))
}
