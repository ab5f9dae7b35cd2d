package model

import (
	"unsafe"

	"github.com/kobaltline/twin/internal/base/prefetch"
	"github.com/kobaltline/twin/internal/sim"
)

// trafficKinds are the messages that usually change no host.
const trafficKinds = idleKinds | 1<<messageHealth

// Prefetch implements sim.Prefetcher.
func (s *service) Prefetch(batch *prefetch.Batch, now sim.Time, kinds sim.KindSet, depth int) {
	switch {
	case depth == 0:
		prefetch.AddPrefix(batch, s, unsafe.Sizeof(s.serviceHeader)+unsafe.Sizeof(s.loadState))
	case now < s.idle.until && kinds&^idleKinds == 0:
		s.prefetchCallers(batch, kinds, depth)
	case now == sim.Never:
		s.prefetchState(batch, depth)
	default:
		s.prefetchCallers(batch, kinds, depth)
		s.prefetchTraffic(batch, tick(now/TickLength), kinds, depth)
		if s.wakeTime == now || kinds&^trafficKinds != 0 || !s.census.isUniform {
			s.prefetchHosts(batch, tick(now/TickLength), depth)
		}
	}
}

func (s *service) prefetchState(batch *prefetch.Batch, depth int) {
	switch depth {
	case 1:
		prefetch.AddValue(batch, s)
	case 2:
		prefetch.AddSlice(batch, s.hosts)
		prefetch.AddSlice(batch, s.callerLoads)
		prefetch.AddSlice(batch, s.calleeHealth)
		prefetch.AddSlice(batch, s.controllers[instanceAutoscaler].state)
	}
}

func (s *service) prefetchCallers(batch *prefetch.Batch, kinds sim.KindSet, depth int) {
	switch {
	case kinds&(1<<messageLoad) == 0:
	case depth == 1:
		prefetch.AddPrefix(batch, s.prepared, unsafe.Sizeof(s.prepared.callerList))
		prefetch.AddSlice(batch, s.callerLoads)
	case depth == 2:
		prefetch.AddSlice(batch, s.prepared.callerIDs)
		prefetch.AddSlice(batch, s.prepared.callers)
	}
}

// prefetchTraffic requests what a step reads if it changes no host.
func (s *service) prefetchTraffic(batch *prefetch.Batch, now tick, kinds sim.KindSet, depth int) {
	prepared, hasHealth := s.prepared, kinds&(1<<messageHealth) != 0
	switch depth {
	case 1:
		prefetch.AddValue(batch, s)
		prefetch.AddPrefix(batch, prepared, unsafe.Offsetof(prepared.configSource))
		prefetch.AddValue(batch, s.epoch)
	case 2:
		prefetch.AddValue(batch, s.run.locateSample(s.index, s.run.sampleOfTick[now]))
		prefetch.AddValue(batch, s.run.getEnvelopes(s.index, now/spanTicks))
		prefetch.AddSlice(batch, s.epoch.configs)
		prefetch.AddSlice(batch, prepared.failures)
		if s.isRetried() {
			prefetch.AddSlice(batch, s.groupDeviations)
			prefetch.AddSlice(batch, prepared.callerGroups)
		}
		if hasHealth {
			prefetch.AddSlice(batch, prepared.calleeIDs)
			prefetch.AddSlice(batch, prepared.callees)
			prefetch.AddSlice(batch, s.calleeHealth)
		}
	default:
		if hasHealth || s.controllers[instanceAutoscaler].wake.At != 0 {
			prefetch.AddValue(batch, s.getImageConfig())
		}
	}
}

func (s *service) prefetchHosts(batch *prefetch.Batch, now tick, depth int) {
	switch depth {
	case 2:
		prefetch.AddSlice(batch, s.hosts)
		prefetch.AddSlice(batch, s.census.summaries)
		prefetch.AddSlice(batch, s.controllers[instanceAutoscaler].state)
		prefetch.AddSlice(batch, s.prepared.slots)
		prefetch.AddSlice(batch, s.prepared.servingCapacities)
		if sample := int(s.run.sampleOfTick[now]); s.weights.Contains(sample) {
			prefetch.AddSlice(batch, s.weights.GetRow(sample))
		}
	case 3:
		prefetch.AddValue(batch, s.getImageConfig())
	}
}
