package model

import (
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/sim"
)

// distributor is the LP that delivers membership pushes and rollout stages, at platform.push_rate.
type distributor struct {
	run   *run
	queue workQueue
	// rollout is nil unless the change is staged.
	rollout *rollout
}

func newDistributor(r *run) *distributor {
	d := &distributor{run: r}
	if r.rolloutPlan != nil {
		d.rollout = newRollout(r.rolloutPlan)
	}
	return d
}

// Step implements sim.LP.
func (d *distributor) Step(ctx *sim.Context, inbox []sim.Event) {
	now := tick(ctx.Now() / TickLength)
	// The pushes of one tick share a delay, so that none depends on the others of its tick.
	delay := d.queue.getDelay(now)
	for index := range inbox {
		if event := &inbox[index]; event.Kind == messagePushRequest {
			d.pushMembership(ctx, event, delay)
		} else {
			d.rollout.setErrorIncrease(event.Sender, event.Payload[0])
		}
	}
	if d.rollout != nil {
		if d.startRolloutDecision(ctx); d.rollout.pusher.status == callSuspended {
			return
		}
	}
	d.finishStep(ctx)
}

// Resume implements sim.Resumer.
func (d *distributor) Resume(ctx *sim.Context, replies [][]byte) {
	pusher := &d.rollout.pusher
	pusher.setOutcome(ctx, d.run.controllers.Pusher.Finish(replies[0], pusher.decision))
	d.finishStep(ctx)
}

func (d *distributor) finishStep(ctx *sim.Context) {
	if d.rollout != nil {
		d.applyRolloutActions(ctx)
	}
	d.queue.discardFinished(tick(ctx.Now() / TickLength))
}

func (d *distributor) getPlatformConfig(now tick) *spec.PlatformConfig {
	return d.run.getPlatformConfig(now, configVersion(encodeBool(d.rollout != nil && d.rollout.outcome.Status == RolloutCompleted)))
}

// addPushWork queues a push to hostCount hosts.
func (d *distributor) addPushWork(now tick, hostCount int64) {
	hostsPerTick := int64(d.getPlatformConfig(now).PushRate) * int64(TickLength) / int64(spec.Second)
	d.queue.addWork(now, fixed.FromFraction(hostCount, hostsPerTick))
}

func (d *distributor) pushMembership(ctx *sim.Context, request *sim.Event, delay tick) {
	now, service := tick(ctx.Now()/TickLength), int(request.Sender)
	if timeout := ceilTicks(d.getPlatformConfig(now).RequestTimeout); delay > timeout {
		ctx.Send(request.Sender, getDelayUntil(ctx, now+timeout), messagePushTimeout, sim.Payload{})
		return
	}
	d.addPushWork(now, d.run.services[service].callerHostCount)
	arrival := getDelayUntil(ctx, now+1+delay)
	ctx.Publish(getTopic(service, topicMembership), arrival, messageMembership, sim.Payload{int64(service), int64(request.SendTime)})
	ctx.Send(request.Sender, arrival, messagePushDelivered, sim.Payload{})
}

// WakeTime implements sim.LP.
func (d *distributor) WakeTime() sim.Time {
	next := d.queue.getIdleTick()
	if d.rollout != nil {
		next = min(next, d.rollout.wakeAt)
	}
	return next.toTime() + controlDelay
}

// AppendState implements sim.LP.
func (d *distributor) AppendState(buffer []byte) []byte {
	c := codec{buffer: buffer}
	d.codeState(&c)
	return c.buffer
}

// RestoreState implements sim.LP.
func (d *distributor) RestoreState(state []byte) error {
	c := codec{buffer: state, isDecoding: true}
	d.codeState(&c)
	return c.finishDecoding()
}

func (d *distributor) codeState(c *codec) {
	codeInteger(c, &d.queue.busyUntil)
	if d.rollout != nil {
		d.rollout.codeState(c)
	}
}
