package model

import (
	"cmp"
	"math"
	"slices"

	"github.com/kobaltline/twin/internal/fixed"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/spec"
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

	requests []zoneRequest // reusable buffer
}

type zoneRequest struct {
	priority      fixed.Value
	service, slot int
	kind          requestKind
	version       configVersion
}

func newZone(r *run, index int) *zone {
	return &zone{run: r, index: index, spareCount: r.zones[index].spareCount}
}

// Step implements sim.LP. Requests of one tick are served in a random order, so that no service is
// always last when the spares run out.
func (z *zone) Step(ctx *sim.Context, inbox []sim.Event) {
	now := tick(ctx.Now() / TickLength)
	z.requests = z.requests[:0]
	for index := range inbox {
		event := &inbox[index]
		if event.Kind == messageRelease {
			z.returns.addItem(tick(event.Payload[0]))
			continue
		}
		service, slot := int(event.Sender), int(event.Payload[0])
		z.requests = append(z.requests, zoneRequest{
			priority: z.run.getRandomSource(service).drawFraction(slot, purposeQueueOrder, now),
			service:  service, slot: slot, kind: requestKind(event.Payload[1]), version: configVersion(event.Payload[2]),
		})
	}
	z.spareCount += z.returns.takeDue(now)
	z.repairingCount -= z.repairEnds.takeDue(now)
	slices.SortFunc(z.requests, func(a, b zoneRequest) int {
		if a.priority != b.priority {
			return cmp.Compare(a.priority, b.priority)
		}
		return cmp.Or(cmp.Compare(a.service, b.service), cmp.Compare(a.slot, b.slot))
	})
	for index := range z.requests {
		request := &z.requests[index]
		kind, payload := z.answerRequest(now, request)
		ctx.Send(GetServiceLP(request.service), getDelayUntil(ctx, now+1), kind, payload)
	}
	z.provisioner.discardFinished(now)
}

func (z *zone) answerRequest(now tick, request *zoneRequest) (sim.Kind, sim.Payload) {
	platform := z.run.getPlatformConfig(now, request.version)
	timeout := ceilTicks(platform.RequestTimeout)
	needsSpare, isRepair := request.kind != requestReimage, request.kind != requestScaleUp
	duration, delay := platform.ReimageTime, tick(0)
	if needsSpare {
		duration, delay = platform.ProvisionTime, z.provisioner.getDelay(now)
	}
	lacksSpare := needsSpare && !z.hasSpare(now)
	if lacksSpare || delay > timeout || (isRepair && z.repairingCount >= z.getRepairLimit(platform)) {
		return messageDenial, sim.Payload{int64(request.slot), int64(now + timeout), encodeBool(lacksSpare)}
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
	completion := now + delay + z.run.getRandomSource(request.service).drawDuration(request.slot, purposePlatformTime, now, duration, durationSpread)
	return messageGrant, sim.Payload{int64(request.slot), int64(min(completion, neverTick))}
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
		if fault.selectsHost(request.slot, z.index) {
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
