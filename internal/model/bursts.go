package model

// addBursts varies the work that reaches each live host in this tick. Near saturation a long queue thus takes a random
// walk, which can reach a timeout although the mean load would not.
func (s *service) addBursts() {
	burst, isRelevant := s.block.ComputeBurst(int(s.lane))
	if !isRelevant {
		return
	}
	common := burst.Arrivals.Mul(s.random.drawScore(0, purposeArrivals, s.shard.now))
	for _, slot := range s.listSlots(classLive) {
		own := burst.Service.Mul(s.random.drawScore(slot, purposeServiceTimes, s.shard.now))
		s.block.AddBurst(int(s.lane), slot, burst, common.Add(own))
	}
}
