package model

import (
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/base/prefetch"
	"github.com/kobaltline/twin/internal/sim"
)

// stepData is valid during one step of a service, including its suspension on a process controller.
type stepData struct {
	stepValues
	activities []Activity
	// changedSlots lists the slots whose census is out of date, and requestingSlots those that got flagRequestDue.
	changedSlots, requestingSlots []int
	// overloadedSlots lists the backends whose probes time out in this tick.
	overloadedSlots []int
	loadUpdates     []loadUpdate
	prefetches      prefetch.Batch

	repairInput     controller.RepairInput
	autoscalerInput controller.AutoscalerInput
	pusherInput     controller.PusherInput
	decisions       [instanceCount]controller.Decision
}

// stepValues is the part of stepData that holds no reusable buffer.
type stepValues struct {
	ctx    *sim.Context
	now    tick
	sample sample

	// bootDemand is the demand that booting callers add to this tick.
	bootDemand int64
	// hotReload is the cause of a hot reload of every host, if isReloading is true.
	hotReload   Activity
	isReloading bool
	traffic     traffic
	bootCount   int64
	// observedCPU is the autoscaler's signal, in millionths.
	observedCPU int64
	// needsNextTick is true if an input of traffic changed after traffic was computed.
	needsNextTick   bool
	needsFullCensus bool
}

// scratch holds the buffers that the LPs of a run share through sim.Context.Scratch.
type scratch struct {
	service stepData
	zone    zoneBuffers
}

func getScratch(ctx *sim.Context) *scratch {
	buffers, _ := ctx.Scratch.(*scratch)
	if buffers == nil {
		buffers = new(scratch)
		ctx.Scratch = buffers
	}
	return buffers
}

// beginStep returns the emptied stepData of ctx.
func beginStep(ctx *sim.Context) *stepData {
	step := &getScratch(ctx).service
	step.stepValues = stepValues{}
	step.ctx, step.now = ctx, tick(ctx.Now()/TickLength)
	step.activities, step.changedSlots = step.activities[:0], step.changedSlots[:0]
	step.requestingSlots, step.overloadedSlots = step.requestingSlots[:0], step.overloadedSlots[:0]
	step.loadUpdates = step.loadUpdates[:0]
	return step
}
