package gate

import (
	"errors"
	"slices"
	"time"

	"github.com/kobaltline/twin/controller"
)

// maxPusherSleep bounds the pusher's wake time, because hosts and budgets change meanwhile.
const maxPusherSleep = time.Second

// ErrPusherPending means that a later call may have the pusher's decision.
var ErrPusherPending = errors.New("no worker has answered yet")

// pusherProgress is the state of the pusher's decision on one stage.
type pusherProgress struct {
	// deadline is zero until the first call that has had to wait.
	deadline time.Duration
	// state is nil unless a decision without actions has changed the stored one.
	state       []byte
	hasReversed bool
	// waitingFor is empty unless the last call gave no stage.
	waitingFor string
}

// callPusher replaces the reserved step of e with the stage that its pusher chooses, and reports whether it did.
// A pusher that is slow, fails or waits gives up the reservation, so it delays no other rollout.
func (g *Gate) callPusher(e *entry) bool {
	reserved := e.step
	e.step = nil
	rollout, _ := g.state.GetRollout(e.claim.Rollout)
	offer := g.state.BuildOffer(rollout.ID, g.deferEntryUsage(e)())
	input := &controller.PusherInput{
		Now: g.clock.Milliseconds(), Seed: uint32(rollout.Sequence), State: rollout.PusherState,
		Observation: controller.PusherObservation{Rollout: &offer.Observed},
	}
	if e.pusher.state != nil {
		input.State = e.pusher.state
	}
	decision, err := g.config.CallPusher(rollout, input)
	e.retryAt, e.retryRecording = g.clock+maxPusherSleep, g.state.GetRecordingID()
	if err != nil {
		if e.pusher.deadline == 0 {
			e.pusher.deadline = g.clock + g.config.Timeouts.Pusher
		}
		if errors.Is(err, ErrPusherPending) && g.clock < e.pusher.deadline {
			e.step, e.retryAt = reserved, 0
		} else {
			e.pusher.waitingFor = "a decision of the pusher: " + err.Error()
		}
		return false
	}
	isRollback := func(action controller.Action) bool { return action.Kind == controller.Rollback }
	if e.pusher.hasReversed = slices.ContainsFunc(decision.Actions, isRollback); e.pusher.hasReversed {
		return false
	}
	if e.step = offer.PlanStage(decision); e.step != nil {
		e.retryAt, e.pusher.deadline, e.pusher.waitingFor = 0, 0, ""
		return true
	}
	if e.pusher.waitingFor = "the pusher's next stage"; len(decision.Actions) == 0 {
		e.pusher.state = append([]byte{}, decision.State...)
	}
	if wakeAt := time.Duration(decision.Wake.At) * time.Millisecond; wakeAt > g.clock {
		e.retryAt = min(e.retryAt, wakeAt)
	}
	return false
}
