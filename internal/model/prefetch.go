package model

import (
	"github.com/kobaltline/twin/internal/prefetch"
	"github.com/kobaltline/twin/internal/sim"
)

// Prefetch implements sim.Prefetcher.
func (s *service) Prefetch(now sim.Time, _ sim.KindSet, depth int) {
	switch depth {
	case 0:
		prefetch.Value(s)
	case 1:
		prefetch.Value(s.prepared)
		prefetch.Value(s.epoch)
		prefetch.Slice(s.census.summaries)
		prefetch.Slice(s.callerLoads)
		prefetch.Slice(s.calleeHealth)
		if s.census.nextTimer.toTime() <= now {
			prefetch.Slice(s.hosts)
		}
	default:
		if now == sim.Never {
			return
		}
		prepared, current := s.prepared, tick(now/TickLength)
		sample := s.run.sampleOfTick[current]
		prefetch.Value(s.run.locateSample(s.index, sample))
		prefetch.Value(s.run.getEnvelopes(s.index, current/spanTicks))
		prefetch.Slice(prepared.callerIDs)
		prefetch.Slice(prepared.calleeIDs)
		prefetch.Slice(s.epoch.configs)
	}
}
