package model

import (
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model/vec"
)

// maxBurstTicks bounds the cost of drawBurst for a recording with long samples.
const maxBurstTicks = 6

// computeBurstTicks returns the period over which bursts sum to 0. The recording already has the variation between its
// samples, which independent bursts would count twice.
func computeBurstTicks(sampleInterval spec.Duration) tick {
	return min(ceilTicks(sampleInterval), maxBurstTicks)
}

// addBursts varies the work that reaches each live host in this tick. Near saturation a long queue can thus reach a
// timeout although the mean load would not.
func (s *service) addBursts() {
	burst, isRelevant := s.block.ComputeBurst(int(s.lane))
	if !isRelevant || s.shard.burstTicks < 2 {
		return
	}
	common := burst.Arrivals.Mul(s.drawBurst(0, purposeArrivals))
	for _, slot := range s.listSlots(classLive) {
		s.block.AddBurst(int(s.lane), slot, burst, common.Add(burst.Service.Mul(s.drawBurst(slot, purposeServiceTimes))))
	}
}

// drawBurst returns this tick's score less the mean score of its period.
func (s *service) drawBurst(slot int, use purpose) vec.Float {
	now, period, sum := s.shard.now, s.shard.burstTicks, vec.Float(0)
	for offset := range period {
		sum = sum.Add(s.random.drawScore(slot, use, now-now%period+offset))
	}
	return s.random.drawScore(slot, use, now).Sub(sum.Div(vec.Float(period)))
}
