package model

import (
	"math"
	"slices"

	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/sim"
)

// zonePlan holds the faults that a zone's LP reads.
type zonePlan struct {
	losses     []spareLoss
	parameters []byte
}

// spareLoss makes count spares unavailable while a host_loss fault is active.
type spareLoss struct {
	*compiledFault
	count int64
}

func (r *run) planZones(faults []compiledFault) {
	r.zonePlans = make([]zonePlan, len(r.zones))
	for index := range r.zonePlans {
		current := &r.zonePlans[index]
		for faultIndex := range faults {
			switch fault := &faults[faultIndex]; {
			case !matchesSelector(fault.Zones, index):
			case fault.Kind == spec.FaultHostLoss && fault.Services == nil:
				current.losses = append(current.losses, spareLoss{compiledFault: fault, count: r.countLostSpares(fault, index)})
				current.parameters = append(current.parameters, fault.parameters...)
			case fault.Kind == spec.FaultProvisioningSlowdown:
				current.parameters = append(current.parameters, hashParameters("slowdown", fault.Fault)...)
			}
		}
	}
}

func (r *run) countLostSpares(fault *compiledFault, zone int) (count int64) {
	if fault.selectsWholeZones() {
		return math.MaxInt32
	}
	for index := range r.Snapshot.Spares {
		spare := &r.Snapshot.Spares[index]
		count += encodeBool(spare.Zone == zone && fault.matchesMachine(spare))
	}
	if fault.hasFraction() {
		count = count * int64(fault.Fraction) / int64(spec.One)
	}
	return count
}

// zone is the LP of one zone: its spare pool, its provisioner and its repair limit. Spares are
// interchangeable, and the zone answers every request at once, so its state names no host.
type zone struct {
	run   *run
	index int

	spareCount, repairingCount int32
	// returns lists machines that will be spares, and repairEnds the repairs under way.
	returns, repairEnds schedule
	provisioner         workQueue
}

// zoneBuffers is valid during one step of a zone.
type zoneBuffers struct {
	// requests is sorted by service and slot, and replies by service and then by priority.
	requests []zoneRequest
	replies  []zoneReply
	// order holds a request's priority in the high 32 bits and its index in the low ones.
	order []uint64
}

type zoneRequest struct {
	service, slot int32
	// firstIndex is the index of the service's first request, which counts the service's replies.
	firstIndex, replyCount int32
	kind                   requestKind
	version                uint8
}

type zoneReply struct {
	slot int32
	// at is the tick of completion of a grant, or the timeout of a denial.
	at         tick
	kind       sim.Kind
	lacksSpare bool
}

func newZone(r *run, index int) *zone {
	return &zone{run: r, index: index, spareCount: r.zones[index].spareCount}
}

// Step implements sim.LP. Requests of one tick are served in a random order, so that no service is
// always last when the spares run out.
func (z *zone) Step(ctx *sim.Context, inbox []sim.Event) {
	now := tick(ctx.Now() / TickLength)
	buffers := &getScratch(ctx).zone
	z.receiveRequests(now, inbox, buffers)
	z.spareCount += z.returns.takeDue(now)
	z.repairingCount -= z.repairEnds.takeDue(now)
	slices.Sort(buffers.order)
	requests := buffers.requests
	buffers.replies = slices.Grow(buffers.replies[:0], len(requests))[:len(requests)]
	for _, key := range buffers.order {
		request := &requests[uint32(key)]
		first := &requests[request.firstIndex]
		buffers.replies[request.firstIndex+first.replyCount] = z.answerRequest(now, request)
		first.replyCount++
	}
	// This is the order of sim.CompareEvents, so the engine need not sort the replies.
	for _, kind := range [...]sim.Kind{messageGrant, messageDenial} {
		for index, reply := range buffers.replies {
			if reply.kind == kind {
				payload := sim.Payload{int64(reply.slot), int64(reply.at), encodeBool(reply.lacksSpare)}
				ctx.Send(sim.LPID(requests[index].service), getDelayUntil(ctx, now+1), kind, payload)
			}
		}
	}
	z.provisioner.discardFinished(now)
}

func (z *zone) receiveRequests(now tick, inbox []sim.Event, buffers *zoneBuffers) {
	requests, order := slices.Grow(buffers.requests[:0], len(inbox)), slices.Grow(buffers.order[:0], len(inbox))
	firstIndex := 0
	for index := range inbox {
		event := &inbox[index]
		if event.Kind == messageRelease {
			z.returns.addItem(tick(event.Payload[0]))
			continue
		}
		if len(requests) > 0 && requests[firstIndex].service != int32(event.Sender) {
			firstIndex = len(requests)
		}
		priority := z.run.getRandomSource(int(event.Sender)).drawFraction(int(event.Payload[0]), purposeQueueOrder, now)
		order = append(order, uint64(priority)<<32|uint64(len(requests)))
		requests = append(requests, zoneRequest{
			service: int32(event.Sender), slot: int32(event.Payload[0]), firstIndex: int32(firstIndex),
			kind: requestKind(event.Payload[1]), version: uint8(event.Payload[2]),
		})
	}
	buffers.requests, buffers.order = requests, order
}

func (z *zone) answerRequest(now tick, request *zoneRequest) zoneReply {
	platform := z.run.getPlatformConfig(now, configVersion(request.version))
	timeout := ceilTicks(platform.RequestTimeout)
	needsSpare, isRepair := request.kind != requestReimage, request.kind != requestScaleUp
	duration, delay := platform.ReimageTime, tick(0)
	if needsSpare {
		duration, delay = platform.ProvisionTime, z.provisioner.getDelay(now)
	}
	lacksSpare := needsSpare && !z.hasSpare(now)
	if lacksSpare || delay > timeout || (isRepair && z.repairingCount >= z.getRepairLimit(platform)) {
		return zoneReply{kind: messageDenial, slot: request.slot, at: now + timeout, lacksSpare: lacksSpare}
	}
	slowdown := z.getSlowdown(now, request)
	if needsSpare {
		z.spareCount--
		z.provisioner.addWork(now, slowdown.MulDiv(int64(spec.Minute)/int64(TickLength), int64(platform.ProvisionRate)))
	}
	if isRepair {
		// A repair is charged for the longest possible duration. The limit then holds exactly, and
		// the time at which it admits the next repair does not depend on which host got this one.
		z.repairingCount++
		z.repairEnds.addItem(now + delay + scaleDuration(duration, slowdown.Mul(fixed.One+durationSpread)))
	}
	duration = spec.Duration(slowdown.MulDiv(int64(duration), int64(fixed.One)))
	random := z.run.getRandomSource(int(request.service))
	completion := now + delay + random.drawDuration(int(request.slot), purposePlatformTime, now, duration, durationSpread)
	return zoneReply{kind: messageGrant, slot: request.slot, at: min(completion, neverTick)}
}

func (z *zone) hasSpare(now tick) bool {
	available := int64(z.spareCount)
	for _, loss := range z.run.zonePlans[z.index].losses {
		if loss.isActive(now) {
			available -= loss.count
		}
	}
	return available > 0
}

// getRepairLimit is at least one host unless platform.max_repairing is 0.
func (z *zone) getRepairLimit(platform *spec.PlatformConfig) int32 {
	limit := int32(spec.Ratio(z.run.zones[z.index].hostCount) * platform.MaxRepairing / spec.One)
	return max(limit, int32(encodeBool(platform.MaxRepairing > 0)))
}

func (z *zone) getSlowdown(now tick, request *zoneRequest) fixed.Value {
	slowdown := fixed.One
	for _, fault := range z.run.plans[request.service].findEpoch(now).provisioningSlowdowns {
		if fault.selectsHost(int(request.slot), z.index) {
			slowdown = slowdown.MulClamped(fixed.FromMillionths(fault.Factor))
		}
	}
	return slowdown
}

// WakeTime implements sim.LP. The timer only keeps the state canonical.
func (z *zone) WakeTime() sim.Time {
	return min(z.returns.getNextTick(), z.repairEnds.getNextTick(), z.provisioner.getIdleTick()).toTime() + controlDelay
}

// AppendState implements sim.LP.
func (z *zone) AppendState(buffer []byte) []byte {
	c := codec{buffer: buffer}
	z.codeState(&c)
	return c.buffer
}

// RestoreState implements sim.LP.
func (z *zone) RestoreState(state []byte) error {
	c := codec{buffer: state, isDecoding: true}
	z.codeState(&c)
	return c.finishDecoding()
}

func (z *zone) codeState(c *codec) {
	codeIntegers(c, &z.spareCount, &z.repairingCount)
	codeInteger(c, &z.provisioner.busyUntil)
	c.codeSchedule(&z.returns)
	c.codeSchedule(&z.repairEnds)
}
