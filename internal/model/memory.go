package model

import (
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model/vec"
)

// A process grows to its recorded peak memory during its warm-up. If that is over the limit, it is killed then.

// getMemoryUse returns the peak memory of a slot's process under config, as a fraction of the limit. It is 0 if the
// telemetry has no memory.
func (r *reference) getMemoryUse(slot int, config *hostConfig) vec.Float {
	return config.scaleMemoryUse(r.getRecordedMemoryUse(slot % len(r.slots)))
}

func (r *reference) getRecordedMemoryUse(slot int) vec.Float {
	recorded := vec.Divide(int(r.slots[slot].peakMemory), snapshot.CPUScale)
	if r.memoryScales != nil {
		return recorded.Div(r.memoryScales[slot])
	}
	return recorded
}

func (c *hostConfig) scaleMemoryUse(recorded vec.Float) vec.Float {
	return recorded.Mul(c.memoryCost).Div(c.memoryLimit)
}

func (s *service) exceedsMemoryLimit(slot int, config *hostConfig) bool {
	return config.mayExceedMemory && s.getMemoryUse(slot, config) > 1
}

// getMeanMemoryUse is the autoscaler's memory metric. It does not depend on the load, so adding hosts does not lower it.
func (s *service) getMeanMemoryUse(config *hostConfig) (mean vec.Float) {
	for slot := range s.slots {
		mean = mean.Add(s.getMemoryUse(slot, config))
	}
	return mean.Div(vec.Float(len(s.slots)))
}

// getMemoryGrowthTime returns the uptime at which a process reaches its peak memory. It shortens a long warm-up, which
// would otherwise postpone the kill beyond the end of the run.
func (s *service) getMemoryGrowthTime(config *hostConfig) spec.Duration {
	const windowDivisor, minLimit = 12, 5 * spec.Minute
	return min(config.WarmupTime, max(s.shard.tickCount.toDuration()/windowDivisor, minLimit))
}

// addRecordedMemory takes the configs that a slot had in the recording, oldest first. The peak memory has no timestamp,
// so it is attributed to the config with the highest use.
func (r *reference) addRecordedMemory(slot int, config *spec.Config) {
	scale := vec.Divide(config.MemoryCost, r.recorded.MemoryCost).Div(vec.Divide(config.MemoryLimit, r.recorded.MemoryLimit))
	previous := r.memoryScales[slot]
	r.hasMemoryIncrease = r.hasMemoryIncrease || previous > 0 && scale > previous
	r.memoryScales[slot] = previous.Max(scale)
}

// HasMemoryIncrease reports whether a push raised a service's memory use during the recording. The recorded peak may
// then be from before that push.
func (p *Prepared) HasMemoryIncrease(service int) bool {
	return p.baseParameters[service].hasMemoryIncrease
}

// ExceedsReplacedHostMemory reports whether a change from before to after puts the recorded peak of a host with which no run starts above its limit.
func (p *Prepared) ExceedsReplacedHostMemory(service int, before, after *spec.Config) bool {
	if before.MemoryCost == after.MemoryCost && before.MemoryLimit == after.MemoryLimit {
		return false
	}
	r := p.baseParameters[service].reference
	current, changed := r.newHostConfig(*before), r.newHostConfig(*after)
	for index, slot := range r.slots {
		if !slot.isInitial && r.getMemoryUse(index, changed) > r.getMemoryUse(index, current).Max(1) {
			return true
		}
	}
	return false
}
