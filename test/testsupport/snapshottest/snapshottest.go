// Package snapshottest builds small snapshots in memory for tests.
package snapshottest

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

const hostsPerRack = 4

// Fleet describes a test fleet. Only Services is required.
type Fleet struct {
	Services      []Service
	Calls         []Call
	Zones         []string // default: east-1, east-2, east-3; all are in region "east"
	SparesPerZone int
	// MachinesPerZone, unless it is 0, places the hosts round-robin on shared machines with MachineCapacity, each with a request of 1.
	MachinesPerZone int
	MachineCapacity float64
	ConfigYAML      string                         // the content of fleet.yaml
	Executables     map[spec.ControllerName][]byte // by controller name
	Duration        time.Duration                  // default: 6 h
	Interval        time.Duration                  // default: 30 s
	End             time.Time                      // default: a fixed time in the past
}

// Service describes a service. Its hosts are named NAME-0000, NAME-0001, ... and are assigned to
// zones round-robin.
type Service struct {
	Name      string
	HostCount int
	// CPU is the utilization of every host, from 0 to 1, unless GetCPU is set.
	CPU    float64
	GetCPU func(slot int, at time.Duration) float64
	// EditSlot, unless it is nil, adjusts each slot after the other fields have applied.
	EditSlot func(index int, slot *snapshot.Slot)
	// PeakMemory is that of every host, as a fraction of its limit.
	PeakMemory float64
	Metrics    []snapshot.MetricsPoint
	// GetMembership returns a slot's first and last sample. By default it spans the window.
	GetMembership func(slot int) (firstSample, lastSample int)
	Failures      []snapshot.Failure
}

// Call describes a call edge by service names. A CallerFraction of 0 means 1.
type Call struct {
	Caller, Callee string
	Kind           snapshot.CallKind
	Share          float64
	CallerFraction float64
}

// New builds the snapshot of a test fleet, and fails the test if the fleet is invalid.
func New(t testing.TB, description Fleet) *snapshot.Snapshot {
	t.Helper()
	built, err := Build(description)
	if err != nil {
		t.Fatalf("build test snapshot: %v", err)
	}
	return built
}

// Build is New for callers without a testing.TB.
func Build(description Fleet) (*snapshot.Snapshot, error) {
	config, err := spec.ParseFleetConfig("fleet.yaml", []byte(description.ConfigYAML))
	if err != nil {
		return nil, err
	}
	fleet := snapshot.Fleet{Window: buildWindow(description), Config: config}
	if len(description.Zones) == 0 {
		description.Zones = []string{"east-1", "east-2", "east-3"}
	}
	for _, name := range slices.Sorted(slices.Values(description.Zones)) {
		fleet.Zones = append(fleet.Zones, snapshot.Zone{Name: name, Region: "east"})
	}
	for i := range description.SparesPerZone * len(fleet.Zones) {
		fleet.Spares = append(fleet.Spares, buildHost(&fleet, "spare", i))
	}
	for _, service := range description.Services {
		fleet.Services = append(fleet.Services, buildService(&fleet, service))
	}
	slices.SortFunc(fleet.Services, func(a, b snapshot.Service) int { return cmp.Compare(a.Name, b.Name) })
	placeOnMachines(&fleet, description)
	for _, call := range description.Calls {
		caller, hasCaller := fleet.FindService(call.Caller)
		callee, hasCallee := fleet.FindService(call.Callee)
		if !hasCaller || !hasCallee {
			return nil, fmt.Errorf("call from %q to %q names an unknown service", call.Caller, call.Callee)
		}
		fleet.Calls = append(fleet.Calls, snapshot.Call{
			Caller: caller, Callee: callee, Kind: call.Kind,
			Share: snapshot.RoundToRatio(call.Share), CallerFraction: snapshot.RoundToRatio(cmp.Or(call.CallerFraction, 1)),
		})
	}
	slices.SortFunc(fleet.Calls, snapshot.CompareCalls)
	return snapshot.New(fleet, description.Executables)
}

func placeOnMachines(fleet *snapshot.Fleet, description Fleet) {
	for index := range description.MachinesPerZone * len(fleet.Zones) {
		machine := buildHost(fleet, "machine", index)
		machine.Capacity = snapshot.RoundToRatio(description.MachineCapacity)
		fleet.Machines = append(fleet.Machines, machine)
	}
	placedCounts := make([]int, len(fleet.Zones))
	for index := 0; index < len(fleet.Services) && fleet.HasMachines(); index++ {
		service := &fleet.Services[index]
		service.Request = spec.One
		for slot := range service.Slots {
			host := &service.Slots[slot]
			machine := placedCounts[host.Zone]%description.MachinesPerZone*len(fleet.Zones) + host.Zone
			host.MachineNumber, host.Rack = int32(machine+1), fleet.Machines[machine].Rack
			placedCounts[host.Zone]++
		}
	}
}

func buildWindow(description Fleet) snapshot.Window {
	duration := cmp.Or(description.Duration, 6*time.Hour)
	interval := cmp.Or(description.Interval, 30*time.Second)
	end := cmp.Or(description.End, time.Date(2026, time.January, 5, 12, 0, 0, 0, time.UTC))
	return snapshot.Window{
		StartUnixMilli: end.Add(-duration).Truncate(interval).UnixMilli(),
		Interval:       spec.Duration(interval.Milliseconds()),
		SampleCount:    int(duration / interval),
	}
}

func buildHost(fleet *snapshot.Fleet, prefix string, index int) snapshot.Host {
	zone := index % len(fleet.Zones)
	return snapshot.Host{
		Name:     fmt.Sprintf("%s-%04d", prefix, index),
		Zone:     zone,
		Rack:     fmt.Sprintf("%s-r%d", fleet.Zones[zone].Name, index/len(fleet.Zones)/hostsPerRack),
		Capacity: snapshot.RoundToRatio(1),
	}
}

func buildService(fleet *snapshot.Fleet, description Service) snapshot.Service {
	service := snapshot.Service{
		Name:     description.Name,
		Metrics:  description.Metrics,
		Failures: slices.SortedFunc(slices.Values(description.Failures), snapshot.CompareFailures),
		CPU:      make([]uint16, fleet.SampleCount*description.HostCount),
	}
	for index := range description.HostCount {
		slot := snapshot.Slot{Host: buildHost(fleet, description.Name, index), LastSample: fleet.SampleCount - 1}
		slot.PeakMemory = uint16(math.Round(description.PeakMemory * snapshot.CPUScale))
		if description.GetMembership != nil {
			slot.FirstSample, slot.LastSample = description.GetMembership(index)
		}
		if description.EditSlot != nil {
			description.EditSlot(index, &slot)
		}
		service.Slots = append(service.Slots, slot)
		for sample := slot.FirstSample; sample <= slot.LastSample; sample++ {
			cpu := description.CPU
			if description.GetCPU != nil {
				cpu = description.GetCPU(index, fleet.SampleTime(sample).Sub(fleet.SampleTime(0)))
			}
			service.CPU[sample*description.HostCount+index] = uint16(math.Round(cpu * snapshot.CPUScale))
		}
	}
	return service
}
