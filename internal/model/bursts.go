package model

import (
	"math"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model/vec"
)

// computeBurstTicks returns how long a burst lasts. The recording already has the variation between its samples, so a
// burst is taken back after a third of one. The accumulated work then varies as a random walk does that is pinned at
// both ends of each sample.
func computeBurstTicks(sampleInterval spec.Duration) tick { return (ceilTicks(sampleInterval) + 1) / 3 }

// addBursts varies the work that reaches each live host in this tick. Near saturation a long queue can thus reach a
// timeout although the mean load would not.
func (s *service) addBursts() {
	burst, isRelevant := s.block.ComputeBurst(int(s.lane))
	if !isRelevant || s.shard.burstTicks == 0 {
		return
	}
	common := burst.Arrivals.Mul(s.drawBurst(0, purposeArrivals))
	for _, slot := range s.listSlots(classLive) {
		s.block.AddBurst(int(s.lane), slot, burst, common.Add(burst.Service.Mul(s.drawBurst(slot, purposeServiceTimes))))
	}
}

// drawBurst returns the burst that starts in this tick less the one that ends, with a variance of 1.
func (s *service) drawBurst(slot int, use purpose) vec.Float {
	now := s.shard.now
	return s.random.drawScore(slot, use, now+s.shard.burstTicks).Sub(s.random.drawScore(slot, use, now)).Mul(1 / math.Sqrt2)
}
