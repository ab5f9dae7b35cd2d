package gate

import (
	"time"

	"github.com/kobaltline/twin/internal/push/plan"
)

// maxStageTimeoutFactor bounds the wait for a stage's hosts while twin is the slow one, in units of Timeouts.Stage.
const maxStageTimeoutFactor = 5

// deliveryState holds the evidence that the unconfirmed hosts of a stage wait for twin. Its times are readings of plan.Progress.Clock.
type deliveryState struct {
	// delayedAt is the time of the last step that was the gate's first, or that followed steppedAt so late that permits expire.
	steppedAt, delayedAt time.Duration
	// confirmations holds those of the stages whose timeout is near, by ID. It is nil before the first step.
	confirmations map[string]confirmations
}

// confirmations holds the hosts of a stage that have applied it, and the time at which that number last rose.
type confirmations struct {
	hostCount int
	raisedAt  time.Duration
}

func (g *Gate) observeDelivery() {
	delivery, timeouts, current := &g.delivery, g.config.Timeouts, map[string]confirmations{}
	if delivery.confirmations == nil || g.clock-delivery.steppedAt > timeouts.Permit/2 {
		delivery.delayedAt = g.clock
	}
	for _, stage := range g.state.ListStages() {
		if stage.Phase != plan.PhaseApplying || g.clock-stage.PhaseStart < timeouts.Stage-2*timeouts.Delivery {
			continue
		}
		hostCount := 0
		for index := range stage.Writes {
			if g.state.HasApplied(&stage.Writes[index]) {
				hostCount++
			}
		}
		if current[stage.ID] = delivery.confirmations[stage.ID]; hostCount > current[stage.ID].hostCount {
			current[stage.ID] = confirmations{hostCount, g.clock}
		}
	}
	delivery.steppedAt, delivery.confirmations = g.clock, current
}

// hasTimedOut reports whether a stage goes on without its unconfirmed hosts. A forward stage waits beyond Timeouts.Stage until,
// for Timeouts.Delivery, no host has confirmed and the leader has kept up. A rollback's next stage has its remaining hosts, so it does not wait.
func (g *Gate) hasTimedOut(stage *plan.Stage) bool {
	timeouts, age := g.config.Timeouts, g.clock-stage.PhaseStart
	isDelivering := g.clock-max(g.delivery.delayedAt, g.delivery.confirmations[stage.ID].raisedAt) < timeouts.Delivery
	return age >= timeouts.Stage && (stage.IsReverse || !isDelivering || age >= maxStageTimeoutFactor*timeouts.Stage)
}
