package model

import (
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model/vec"
)

// A process grows to its recorded peak memory during its warm-up. If that is over the limit, it is killed then.

// getMemoryUse returns the peak memory of a slot's process under config, as a fraction of the limit. It is 0 if the
// telemetry has no memory.
func (s *service) getMemoryUse(slot int, config *hostConfig) vec.Float {
	recorded := vec.Divide(int(s.slots[slot%len(s.slots)].peakMemory), snapshot.CPUScale)
	return recorded.Mul(config.memoryCost).Div(config.memoryLimit)
}

func (s *service) exceedsMemoryLimit(slot int, config *hostConfig) bool {
	return s.getMemoryUse(slot, config) > 1
}

// getMeanMemoryUse is the autoscaler's memory metric. It does not depend on the load, so adding hosts does not lower it.
func (s *service) getMeanMemoryUse(config *hostConfig) (mean vec.Float) {
	for slot := range s.slots {
		mean = mean.Add(s.getMemoryUse(slot, config))
	}
	return mean.Div(vec.Float(len(s.slots)))
}
