package snapshot

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/telemetry"
)

// Limits on the size of a fleet.
const (
	MaxHostCount    = 2_000_000
	MaxServiceCount = 200_000
	MaxCallCount    = 10_000_000
	// MaxCapacity bounds Host.Capacity, so that fixed-point sums over a service cannot overflow.
	MaxCapacity = 1000 * spec.One

	maxSampleCount    = 8640
	maxIntervalMillis = 3_600_000
	maxStartUnixMilli = 1 << 46
	maxDurationMillis = 24 * 3_600_000
)

func validateSize(window Window, hostCount, serviceCount, callCount int) error {
	limits := []struct {
		name                    string
		value, minimum, maximum int64
	}{
		{"start time in Unix milliseconds", window.StartUnixMilli, 0, maxStartUnixMilli},
		{"sample interval in milliseconds", int64(window.Interval), 1, maxIntervalMillis},
		{"sample count", int64(window.SampleCount), 1, maxSampleCount},
		{"window duration in milliseconds", int64(window.Duration()), 1, maxDurationMillis},
		{"service count", int64(serviceCount), 1, MaxServiceCount},
		{"host count", int64(hostCount), 1, MaxHostCount},
		{"call count", int64(callCount), 0, MaxCallCount},
		{"host count times sample count", int64(hostCount) * int64(window.SampleCount), 1, telemetry.MaxTotalSampleCount},
	}
	for _, limit := range limits {
		if limit.value < limit.minimum || limit.value > limit.maximum {
			return fmt.Errorf("%s is %d; expected %d to %d", limit.name, limit.value, limit.minimum, limit.maximum)
		}
	}
	return nil
}

// validate checks every invariant that the documentation of Fleet states.
func (f *Fleet) validate() error {
	if err := cmp.Or(validateSize(f.Window, f.HostCount(), len(f.Services), len(f.Calls)), f.validateTopology()); err != nil {
		return err
	}
	return runInParallel(len(f.Services), runtime.GOMAXPROCS(0), func(index int) error { return f.validateSamples(&f.Services[index]) })
}

func (f *Fleet) validateSamples(service *Service) error {
	if expected := f.SampleCount * len(service.Slots); len(service.CPU) != expected {
		return fmt.Errorf("service %q has %d CPU samples; expected %d", service.Name, len(service.CPU), expected)
	}
	if highest := slices.Max(service.CPU); highest > CPUScale {
		return fmt.Errorf("service %q has CPU sample %d; the maximum is %d", service.Name, highest, CPUScale)
	}
	for index := range service.Slots {
		slot := &service.Slots[index]
		if slot.FirstSample == 0 && slot.LastSample == f.SampleCount-1 {
			continue
		}
		for sample := range f.SampleCount {
			if !slot.IsMember(sample) && service.CPURow(sample)[index] != 0 {
				return fmt.Errorf("host %q has nonzero CPU at sample %d, outside its membership", slot.Name, sample)
			}
		}
	}
	return nil
}

// validateTopology checks everything but CPU samples.
func (f *Fleet) validateTopology() error {
	for i := 1; i < len(f.Zones); i++ {
		if f.Zones[i-1].Name >= f.Zones[i].Name {
			return fmt.Errorf("zone %q is duplicated or not sorted by name", f.Zones[i].Name)
		}
	}
	for i := 1; i < len(f.Services); i++ {
		if f.Services[i-1].Name >= f.Services[i].Name {
			return fmt.Errorf("service %q is duplicated or not sorted by name", f.Services[i].Name)
		}
	}
	for i := range f.Services {
		service := &f.Services[i]
		if err := f.validateService(service); err != nil {
			return fmt.Errorf("service %q: %w", service.Name, err)
		}
	}
	previousName := ""
	for _, spare := range f.Spares {
		if err := f.validateHost(spare, previousName); err != nil {
			return err
		}
		previousName = spare.Name
	}
	return cmp.Or(f.validateMachines(), f.validateCalls())
}

func (f *Fleet) validateHost(host Host, previousName string) error {
	switch {
	case host.Name <= previousName:
		return fmt.Errorf("host %q is unnamed, duplicated or not sorted by name", host.Name)
	case host.Zone < 0 || host.Zone >= len(f.Zones):
		return fmt.Errorf("host %q has zone index %d; the fleet has %d zones", host.Name, host.Zone, len(f.Zones))
	case host.Capacity <= 0 || host.Capacity > MaxCapacity:
		return fmt.Errorf("host %q has capacity %v; expected above 0 and at most %v", host.Name, host.Capacity, MaxCapacity)
	}
	return nil
}

func (f *Fleet) validateService(service *Service) error {
	if service.Name == "" || len(service.Slots) == 0 {
		return fmt.Errorf("expected a name and at least one slot, found %d slots", len(service.Slots))
	}
	previousName := ""
	for _, slot := range service.Slots {
		if err := f.validateHost(slot.Host, previousName); err != nil {
			return err
		}
		if slot.FirstSample < 0 || slot.FirstSample > slot.LastSample || slot.LastSample >= f.SampleCount {
			return fmt.Errorf("host %q is a member from sample %d to %d; the window has %d samples",
				slot.Name, slot.FirstSample, slot.LastSample, f.SampleCount)
		}
		if slot.PeakMemory > CPUScale {
			return fmt.Errorf("host %q has peak memory %d; the maximum is %d", slot.Name, slot.PeakMemory, CPUScale)
		}
		previousName = slot.Name
	}
	for i, failure := range service.Failures {
		if i > 0 && CompareFailures(service.Failures[i-1], failure) >= 0 {
			return fmt.Errorf("failure %+v is duplicated or not sorted by first sample and slot", failure)
		}
		if failure.Slot < 0 || failure.Slot >= len(service.Slots) || failure.FirstSample > failure.LastSample ||
			!service.Slots[failure.Slot].IsMember(failure.FirstSample) ||
			!service.Slots[failure.Slot].IsMember(failure.LastSample) {
			return fmt.Errorf("failure %+v is outside the membership of its slot", failure)
		}
	}
	return f.validateMetrics(service.Metrics)
}

func (f *Fleet) validateCalls() error {
	shareSums := make([]spec.Ratio, len(f.Services))
	for i, call := range f.Calls {
		if min(call.Caller, call.Callee) < 0 || max(call.Caller, call.Callee) >= len(f.Services) || call.Kind > CallAsync ||
			min(call.Share, call.CallerFraction) < 0 || max(call.Share, call.CallerFraction) > spec.One {
			return fmt.Errorf("call %d has a service index, kind, share or caller fraction out of range", i)
		}
		if i > 0 && CompareCalls(f.Calls[i-1], call) >= 0 {
			return fmt.Errorf("call %d is duplicated or not sorted by caller, callee and kind", i)
		}
		if call.Kind == CallBoot {
			continue // the share of a boot call is a cost per boot, not a part of the recorded demand
		}
		shareSums[call.Callee] += call.Share
		if shareSums[call.Callee] > spec.One {
			return fmt.Errorf("the shares of calls to service %q sum to more than 1", f.Services[call.Callee].Name)
		}
	}
	return nil
}

// CompareCalls defines the order of Fleet.Calls.
func CompareCalls(a, b Call) int {
	return cmp.Or(cmp.Compare(a.Caller, b.Caller), cmp.Compare(a.Callee, b.Callee), cmp.Compare(a.Kind, b.Kind))
}

// CompareFailures defines the order of Service.Failures.
func CompareFailures(a, b Failure) int {
	return cmp.Or(cmp.Compare(a.FirstSample, b.FirstSample), cmp.Compare(a.Slot, b.Slot))
}
