package dense

import (
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model/vec"
)

// gateDelayTicks is how long an error increase must last before the health gate sees it. The restart of a one-host
// service would otherwise roll back every push that reaches one.
const gateDelayTicks = tick(90 * spec.Second / spec.Duration(TickLength))

// stageWatch follows the health of a service while a rollout moves forward on it.
type stageWatch struct {
	layer layer
	// reportAt is when the gate sees the current error increase; 0 if there is none.
	reportAt          tick
	preStageErrorRate vec.Float
	reportedIncrease  int32
}

func (s *service) watchStage(pushed layer) {
	index := slices.IndexFunc(s.watches, func(watch stageWatch) bool { return watch.layer == pushed })
	if index < 0 {
		index, s.watches = len(s.watches), append(s.watches, stageWatch{layer: pushed})
	}
	if watch := &s.watches[index]; watch.reportAt == 0 {
		watch.preStageErrorRate = s.block.ErrorRate[s.lane]
	}
}

func (s *service) stopWatching(pushed layer) {
	s.watches = slices.DeleteFunc(s.watches, func(watch stageWatch) bool { return watch.layer == pushed })
}

// reportStageHealth tells the distributor how far the error rate is above the pre-stage rate.
func (s *service) reportStageHealth() {
	for index := 0; index < len(s.watches) && s.telemetryDelay != neverTick; index++ {
		watch, now := &s.watches[index], s.shard.now
		increase := int32(roundToRatio(s.block.ErrorRate[s.lane].Sub(watch.preStageErrorRate).Max(0))) / 1000 * 1000
		if increase == 0 {
			watch.reportAt = 0
		} else if watch.reportAt == 0 {
			watch.reportAt = now + gateDelayTicks + s.telemetryDelay
		}
		if now >= watch.reportAt && increase != watch.reportedIncrease {
			watch.reportedIncrease = increase
			s.sendToPlatform(messageStageHealth, uint16(watch.layer), increase, 0)
		}
	}
}
