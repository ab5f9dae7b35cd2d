package model

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/sim"
)

// compiledFault is a validated Fault with its times in ticks and its lists sorted.
type compiledFault struct {
	Fault
	start, end  tick
	stalledRole controller.Role
	kind        *faultKind
	// layer is changeLayer unless the fault pushes config values.
	layer layer
	// reloads is the result of reloadsProcess for those values.
	reloads bool
}

// serviceFault is a fault together with the hosts of one service that it selects.
type serviceFault struct {
	*compiledFault
	// slots marks the recorded slots that match Racks, Hosts and Fraction; nil marks all.
	slots []bool
	// slotCount counts the true elements of slots.
	slotCount int
	// share is the selected fraction of the service's recorded slots.
	share fixed.Value
}

func compileFaults(faults []Fault) ([]compiledFault, error) {
	compiled, layerCount := make([]compiledFault, len(faults)), changeLayer+1
	for index, fault := range faults {
		if faultKinds[fault.Kind] == nil {
			return nil, fmt.Errorf("fault %d has the unknown kind %q", index, fault.Kind)
		}
		if min(fault.At, fault.Duration, fault.Latency, fault.Delay) < 0 || min(fault.Fraction, fault.Factor, fault.Rate) < 0 {
			return nil, fmt.Errorf("fault %d (%s) has a negative parameter", index, fault.Kind)
		}
		fault.Services, fault.Zones = cloneSorted(fault.Services), cloneSorted(fault.Zones)
		fault.Racks, fault.Hosts = cloneSorted(fault.Racks), cloneSorted(fault.Hosts)
		current := compiledFault{Fault: fault, start: ceilTicks(fault.At), end: neverTick, kind: faultKinds[fault.Kind]}
		if fault.Duration > 0 {
			// The end is rounded like a start, so a fault does not overlap one that begins when it ends.
			current.end = min(max(ceilTicks(fault.At+min(fault.Duration, neverTick.toDuration())), current.start+1), neverTick)
		}
		if fault.Kind == spec.FaultControllerStall {
			var err error
			if current.stalledRole, err = controller.ParseRole(string(fault.Controller)); err != nil {
				return nil, fmt.Errorf("fault %d: %w", index, err)
			}
		}
		if current.kind.hasLayer {
			if layerCount == maxLayerCount {
				return nil, fmt.Errorf("more than %d faults push config values", maxLayerCount-1)
			}
			current.layer, current.reloads = layerCount, reloadsProcess(fault.getEdit())
			layerCount++
		}
		compiled[index] = current
	}
	return compiled, nil
}

// cloneSorted preserves the difference between a nil and an empty list.
func cloneSorted[T int | string](values []T) []T {
	values = slices.Clone(values)
	slices.Sort(values)
	return values
}

// matchesSelector reports whether a sorted selector list, in which nil means all, contains value.
func matchesSelector[T int | string](selector []T, value T) bool {
	_, isFound := slices.BinarySearch(selector, value)
	return isFound || selector == nil
}

func (f *compiledFault) isActive(now tick) bool { return f.start <= now && now < f.end }

func (f *compiledFault) hasFraction() bool { return f.Fraction > 0 && f.Fraction < spec.One }

// roundsFractionUp is true for a fault on a single service, which must not miss it by rounding.
func (f *compiledFault) roundsFractionUp() bool { return f.hasFraction() && len(f.Services) == 1 }

// selectsWholeZones reports whether the fault selects every host of the selected services and zones.
func (f *compiledFault) selectsWholeZones() bool {
	return !f.selectsMachines() && !f.hasFraction()
}

func (f *compiledFault) selectsMachines() bool { return f.Hosts != nil || f.Racks != nil }

func (f *compiledFault) matchesMachine(machine *snapshot.Host) bool {
	return matchesSelector(f.Zones, machine.Zone) && matchesSelector(f.Racks, machine.Rack) && matchesSelector(f.Hosts, machine.Name)
}

// selectHosts returns the fault as it applies to a service, or nil if it cannot affect the service.
func (p *Prepared) selectHosts(fault *compiledFault, service int) *serviceFault {
	if !matchesSelector(fault.Services, service) || fault.start >= p.tickCount || p.actsOnlyOnPools(fault) {
		return nil
	}
	slots, matches := p.recordings[service].slots, make([]int, 0, 64) // Most services fit on the stack.
	for index := range slots {
		if matchesSelector(fault.Zones, int(slots[index].zone)) &&
			(!fault.selectsMachines() || fault.matchesMachine(&p.Snapshot.Services[service].Slots[index].Host)) {
			matches = append(matches, index)
		}
	}
	if fault.hasFraction() {
		matches = p.sampleSlots(fault, service, matches)
	}
	share := fixed.FromFraction(len(matches), len(slots))
	if fault.selectsWholeZones() {
		// A replacement host can be in a selected zone even if no recorded host is.
		return &serviceFault{compiledFault: fault, share: share}
	}
	if len(matches) == 0 {
		return nil
	}
	selected := &serviceFault{compiledFault: fault, share: share, slots: make([]bool, len(slots)), slotCount: len(matches)}
	for _, index := range matches {
		selected.slots[index] = true
	}
	return selected
}

// sampleSlots returns a random Fraction of the initial slots among candidates, and of the others.
// Counts are rounded at random, so that the fraction also holds over many small services.
func (p *Prepared) sampleSlots(fault *compiledFault, service int, candidates []int) []int {
	random := randomSource(sim.Seed(p.recordingSeed).Derive(uint64(service)))
	selectedAt := ceilTicks(cmp.Or(fault.SelectedAt, fault.At))
	fraction, rounding := fixed.FromMillionths(fault.Fraction), random.drawFraction(-1, purposeFaultFraction, selectedAt)
	var sampled []int
	for _, isInitial := range [...]bool{true, false} {
		stratum := slices.DeleteFunc(slices.Clone(candidates), func(slot int) bool {
			return p.recordings[service].slots[slot].isInitial != isInitial
		})
		remaining := int((fraction*fixed.Value(len(stratum)) + rounding) / fixed.One)
		if fault.roundsFractionUp() {
			remaining = int((fault.Fraction*spec.Ratio(len(stratum)) + spec.One - 1) / spec.One)
		}
		for index, slot := range stratum {
			if random.drawFraction(slot, purposeFaultFraction, selectedAt) < fixed.FromFraction(remaining, len(stratum)-index) {
				sampled = append(sampled, slot)
				remaining--
			}
		}
	}
	return sampled
}

// selectsHost reports whether the fault applies to the host in a slot, whose machine is in zone.
func (f *serviceFault) selectsHost(slot, zone int) bool {
	switch {
	case !matchesSelector(f.Zones, zone):
		return false
	case f.slots == nil:
		return true
	case slot < len(f.slots):
		return f.slots[slot]
	}
	// An added host is another machine, in no recorded rack. It is selected if the Fraction of the hosts up to it
	// is one host more than those before it have, so a service that grows never loses a larger share.
	countSelected := func(hostCount int) int { return max(int(f.Fraction*spec.Ratio(hostCount)/spec.One), f.slotCount) }
	return !f.selectsMachines() && countSelected(slot+1) > countSelected(slot)
}
