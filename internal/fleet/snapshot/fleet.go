// Package snapshot pins everything that a rehearsal reads about a fleet: topology, telemetry,
// config, pending changes and controller executables. A snapshot is stored as a manifest plus
// compressed chunks, each addressed by its SHA-256 digest; the manifest's digest is the snapshot ID.
package snapshot

import (
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/telemetry"
)

// CPUScale is the CPU sample value of a fully utilized host.
const CPUScale = telemetry.CPUScale

// Window is the sampling grid of a recording. Sample i applies from i*Interval after the start
// until the next sample.
type Window struct {
	StartUnixMilli int64         `json:"start_unix_ms"`
	Interval       spec.Duration `json:"interval"`
	SampleCount    int           `json:"sample_count"`
}

// NewWindow returns the six-hour window whose last sample is at or just before end. Invalid
// arguments yield a *spec.InputError.
func NewWindow(end time.Time, interval time.Duration) (Window, error) {
	step := spec.Duration(interval.Milliseconds())
	if step < telemetry.MinInterval || step > telemetry.MaxInterval || interval%time.Second != 0 {
		return Window{}, spec.Errorf("", 0, "interval is %v; expected whole seconds from %v to %v",
			interval, telemetry.MinInterval, telemetry.MaxInterval)
	}
	sampleCount := telemetry.CountWindowSamples(step)
	start := (end.UnixMilli()/int64(step) - int64(sampleCount-1)) * int64(step)
	if start < 0 || start > maxStartUnixMilli {
		return Window{}, spec.Errorf("", 0, "end time %s is out of range", end.UTC().Format(time.RFC3339))
	}
	return Window{StartUnixMilli: start, Interval: step, SampleCount: sampleCount}, nil
}

// Duration returns the virtual time that the window covers.
func (w Window) Duration() spec.Duration { return spec.Duration(w.SampleCount) * w.Interval }

// SampleTime returns the wall-clock time of a sample.
func (w Window) SampleTime(sample int) time.Time {
	return time.UnixMilli(w.StartUnixMilli + int64(sample)*int64(w.Interval)).UTC()
}

// EndTime returns the wall-clock time of the last sample.
func (w Window) EndTime() time.Time { return w.SampleTime(w.SampleCount - 1) }

// Fleet is the decoded content of a snapshot.
type Fleet struct {
	Window
	Zones    []Zone    // sorted by name
	Services []Service // sorted by name
	Spares   []Host    // sorted by name
	// Machines is sorted by name. If there are any, the hosts are instances on them, and the fleet has no spares.
	Machines []Host
	Calls    []Call // sorted by caller, callee and kind
	Config   spec.FleetConfig
	// Mix holds the values that were pushed on top of Config. Read it with ListCurrentEdits. DeriveMix sets it.
	Mix Mix
	// ControllerDigests maps the name of each process controller to the chunk that holds its executable.
	ControllerDigests map[spec.ControllerName]string
	// PackedCPU holds the samples of every Service.CPU in the form that runs read. New sets it. It is
	// nil in a snapshot from OpenTopology.
	PackedCPU *PackedCPU

	// pushIndex and stageIndex index Mix.Pushes and Mix.Stage. recordedIndex also has the removed pushes.
	pushIndex, recordedIndex, stageIndex pushIndex
}

// Zone is a failure domain with its own spare pool. Region is empty if the fleet names none.
type Zone struct {
	Name   string
	Region string
}

// Host is a recorded machine.
type Host struct {
	Name     string
	Zone     int        // index into Fleet.Zones
	Rack     string     // empty if unknown
	Capacity spec.Ratio // relative to a standard host
}

// Slot is a recorded member of a service. Replacement hosts inherit its share and its failures.
type Slot struct {
	Host
	// The host is a member from FirstSample to LastSample, both inclusive.
	FirstSample int
	LastSample  int
	// PeakMemory is the host's highest recorded memory use, where CPUScale is its limit. It is 0 if unknown.
	PeakMemory uint16
	// MachineNumber is 1 plus the index of the host's machine in Fleet.Machines, or 0 if it is unknown.
	MachineNumber int32
}

// IsMember reports whether the slot's host belonged to the service at the given sample.
func (s *Slot) IsMember(sample int) bool { return s.FirstSample <= sample && sample <= s.LastSample }

// Failure is a run of samples in which a host was recorded as down, both ends inclusive.
// FirstSample is the onset.
type Failure struct {
	Slot        int
	FirstSample int
	LastSample  int
}

// Service is a group of interchangeable hosts with their telemetry.
type Service struct {
	Name     string
	Slots    []Slot    // sorted by host name; never empty
	Failures []Failure // sorted by first sample, then slot
	// CPU holds utilization from 0 to CPUScale at index sample*len(Slots)+slot. It is 0 outside
	// a slot's membership, and nil in a snapshot from OpenTopology or OpenPacked.
	CPU []uint16
	// Metrics is sorted by FirstSample, which is 0 in the first point. It is nil if none were recorded.
	Metrics []MetricsPoint
	// Request is the part of a machine's capacity that a host occupies. It is 0 in a fleet without machines.
	Request spec.Ratio
}

// CPURow returns the utilization of every slot at one sample.
func (s *Service) CPURow(sample int) []uint16 {
	return s.CPU[sample*len(s.Slots) : (sample+1)*len(s.Slots)]
}

// ReadCPURow is Service.CPURow for any fleet. It returns nil if the fleet has no telemetry.
func (f *Fleet) ReadCPURow(service, sample int) []uint16 {
	switch {
	case f.Services[service].CPU != nil:
		return f.Services[service].CPURow(sample)
	case f.PackedCPU != nil:
		var block CPUBlock
		f.PackedCPU.unpackBlock(service, sample, 0, &block)
		return block.GetRow(sample)
	}
	return nil
}

// CallKind says how a caller depends on a callee.
type CallKind uint8

// The call kinds of calls.csv.
const (
	CallHard  CallKind = iota // callee errors fail the request
	CallSoft                  // a request waits for the call until its timeout, and survives its failure
	CallBoot                  // needed to start a host
	CallAsync                 // load only: no request waits for it
)

var callKindNames = []string{"hard", "soft", "boot", "async"}

// String returns the kind as calls.csv spells it.
func (k CallKind) String() string { return callKindNames[k] }

// Call is an edge of the call graph. Cycles and self-calls are legal.
type Call struct {
	Caller         int // index into Fleet.Services
	Callee         int // index into Fleet.Services
	Kind           CallKind
	Share          spec.Ratio // fraction of the callee's recorded demand that comes from this caller
	CallerFraction spec.Ratio // fraction of the caller's requests that make this call
}

// FindService returns the index of the service with the given name.
func (f *Fleet) FindService(name string) (int, bool) {
	return slices.BinarySearchFunc(f.Services, name, func(service Service, name string) int {
		return strings.Compare(service.Name, name)
	})
}

// FindZone returns the index of the zone with the given name.
func (f *Fleet) FindZone(name string) (int, bool) {
	return slices.BinarySearchFunc(f.Zones, name, func(zone Zone, name string) int {
		return strings.Compare(zone.Name, name)
	})
}

// ServiceNames returns the names of all services, sorted.
func (f *Fleet) ServiceNames() []string {
	names := make([]string, len(f.Services))
	for i := range f.Services {
		names[i] = f.Services[i].Name
	}
	return names
}

// HostCount returns the number of recorded hosts, spares included.
func (f *Fleet) HostCount() int {
	count := len(f.Spares)
	for i := range f.Services {
		count += len(f.Services[i].Slots)
	}
	return count
}

// ListHostNames returns the names of the services' hosts, by service and slot, and of the spares.
func (f *Fleet) ListHostNames() (hosts, spares []string) {
	for _, service := range f.Services {
		for _, slot := range service.Slots {
			hosts = append(hosts, slot.Name)
		}
	}
	for _, spare := range f.Spares {
		spares = append(spares, spare.Name)
	}
	return hosts, spares
}

// NewChangeValidator returns a validator of changes to the fleet's services and zones. It retains the fleet.
func (f *Fleet) NewChangeValidator() *spec.ChangeValidator {
	validator := spec.NewChangeValidator(&f.Config, f.ServiceNames())
	validator.ListZones = f.listZones
	if len(f.Mix.Pushes) > 0 {
		validator.ListPushedEdits = f.ListZoneEdits
	}
	return validator
}

// ListZoneEdits is ListCurrentEdits for a new host in zone, which may be empty.
func (f *Fleet) ListZoneEdits(service, zone string) []spec.Edit {
	if index := slices.IndexFunc(f.Zones, func(other Zone) bool { return other.Name == zone }); zone != "" && index >= 0 {
		return f.ListCurrentEdits(service, &Host{Zone: index})
	}
	return f.ListCurrentEdits(service, nil)
}

// listZones returns the sorted names of the zones in which some of services have hosts.
func (f *Fleet) listZones(services spec.ServiceSet) (names []string) {
	hasHost := make([]bool, len(f.Zones))
	for index := range f.Services {
		if service := &f.Services[index]; services.Contains(service.Name) {
			for _, slot := range service.Slots {
				hasHost[slot.Zone] = true
			}
		}
	}
	for index, zone := range f.Zones {
		if hasHost[index] {
			names = append(names, zone.Name)
		}
	}
	return names
}
