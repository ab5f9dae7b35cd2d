package snapshot

import (
	"context"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/csvtable"
	"github.com/kobaltline/twin/internal/fleet/telemetry"
)

// Build reads a fleet directory as the recording that a cluster stores, which lacks the `overrides` of fleet.yaml. Invalid input yields a *spec.InputError.
func Build(ctx context.Context, fleetDirectory string) (*Snapshot, telemetry.Coverage, error) {
	built, pushes, coverage, err := buildRecording(ctx, fleetDirectory)
	var services []string
	for _, push := range pushes {
		services = append(services, push.Service)
	}
	slices.Sort(services)
	coverage.AddWarning("services whose `overrides` only --local reads, because a cluster has its own committed values", slices.Compact(services))
	return built, coverage, err
}

// BuildLocal is Build for a command without a cluster. The result pins the `overrides` of fleet.yaml, as a cluster pins its committed config.
func BuildLocal(ctx context.Context, fleetDirectory string) (*Snapshot, error) {
	built, pushes, _, err := buildRecording(ctx, fleetDirectory)
	if err != nil || len(pushes) == 0 {
		return built, err
	}
	return built.DeriveMix(Mix{Pushes: pushes})
}

// listOverridePushes returns the pushes of overrides, which hosts have had throughout the recording, for the services and zones of the fleet.
func (f *Fleet) listOverridePushes(overrides []spec.ScopedEdit) (pushes []Push) {
	for _, override := range overrides {
		zones := slices.DeleteFunc(slices.Clone(override.Zones), func(name string) bool {
			return !slices.ContainsFunc(f.Zones, func(zone Zone) bool { return zone.Name == name })
		})
		for _, service := range override.Services.Names {
			if _, isRecorded := f.FindService(service); isRecorded && (len(zones) > 0 || len(override.Zones) == 0) {
				pushes = append(pushes, Push{Service: service, Zones: zones, Edit: override.Edit, AppliedUnixMilli: 1})
			}
		}
	}
	return pushes
}

func buildRecording(ctx context.Context, fleetDirectory string) (*Snapshot, []Push, telemetry.Coverage, error) {
	files, err := findFleetFiles(fleetDirectory)
	if err != nil {
		return nil, nil, telemetry.Coverage{}, err
	}
	fleet, err := readHostsFile(files.hosts, files.machines)
	if err != nil {
		return nil, nil, telemetry.Coverage{}, err
	}
	ctx, cancel := context.WithCancel(ctx) // An error in another file does not wait for the telemetry.
	defer cancel()
	awaitRecording := fleet.startReadingTelemetry(ctx, files.telemetry)
	absentServices, err := fleet.readCallsAndConfig(files)
	if err != nil {
		return nil, nil, telemetry.Coverage{}, err
	}
	executables, err := ReadExecutables(files.config, fleet.Config.Controllers)
	if err != nil {
		return nil, nil, telemetry.Coverage{}, err
	}
	coverage, err := fleet.setTelemetry(ctx, awaitRecording)
	if err != nil {
		return nil, nil, telemetry.Coverage{}, err
	}
	if files.metrics != "" {
		err = fleet.readMetricsFile(files.metrics, &coverage)
	}
	if err != nil {
		return nil, nil, telemetry.Coverage{}, err
	}
	coverage.AddWarning("services whose calls or settings are ignored because hosts.csv has no host of theirs", absentServices)
	coverage.AddWarning("files that are not read, although their names resemble those of fleet files", files.ignored)
	coverage.AddWarning("services or zones that are treated as distinct but differ only in spelling", fleet.findSimilarNames())
	pushes := fleet.listOverridePushes(fleet.Config.Overrides)
	built, err := New(*fleet, executables)
	if err == nil {
		err = built.checkStatedDigests(files.config)
	}
	return built, pushes, coverage, err
}

// checkStatedDigests refuses an executable other than the one that an exported config pins.
func (s *Snapshot) checkStatedDigests(configPath string) error {
	for name, process := range s.Config.Controllers {
		if actual := s.Manifest.ControllerDigests[name]; process.Digest != "" && process.Digest != actual {
			return spec.Errorf(configPath, 0, "controllers.%s.digest is %.12s, but %s has the digest %.12s; put that executable there, or remove `digest`",
				name, process.Digest, process.Executable, actual)
		}
	}
	return nil
}

// ReadHosts reads only the hosts.csv and machines.csv of a fleet directory: the result has zones, spares, machines, and
// services whose slots have no membership.
func ReadHosts(fleetDirectory string) (*Fleet, error) {
	listing, err := listDirectory(fleetDirectory)
	if err != nil {
		return nil, err
	}
	path, machinesPath := listing.takeFile(true, listTableNames(HostsFileName)), listing.takeFile(false, listTableNames(MachinesFileName))
	if listing.err != nil {
		return nil, listing.err
	}
	return readHostsFile(path, machinesPath)
}

// readCallsAndConfig returns the services that those files name and hosts.csv does not, such as retired ones.
func (f *Fleet) readCallsAndConfig(files fleetFiles) (absentServices []string, err error) {
	if files.calls != "" {
		f.Calls, absentServices, err = readCallsFile(files.calls, f)
	}
	if err != nil {
		return nil, err
	}
	config, absentConfigured, err := spec.LoadFleetFiles(files.config, files.imported, f.ServiceNames())
	f.Config, absentServices = config, append(absentServices, absentConfigured...)
	slices.Sort(absentServices)
	return slices.Compact(absentServices), err
}

// ReadExecutables reads the executables of the controllers that the file at configPath names.
func ReadExecutables(configPath string, controllers map[spec.ControllerName]spec.ControllerProcess) (map[spec.ControllerName][]byte, error) {
	executables := map[spec.ControllerName][]byte{}
	for name, process := range controllers {
		path := process.Executable
		if !filepath.IsAbs(path) {
			path = filepath.Join(filepath.Dir(configPath), path)
		}
		info, err := os.Stat(path)
		if err != nil {
			return nil, spec.Errorf(configPath, 0, "controllers.%s.executable: %v", name, err)
		}
		if !info.Mode().IsRegular() || info.Size() == 0 || info.Size() > MaxChunkBytes {
			return nil, spec.Errorf(configPath, 0, "controllers.%s.executable: %s is not a regular file of 1 to %d bytes",
				name, path, MaxChunkBytes)
		}
		if executables[name], err = os.ReadFile(path); err != nil {
			return nil, csvtable.WrapFileError(path, err)
		}
	}
	return executables, nil
}

// startReadingTelemetry reads the samples of the fleet's hosts in the background.
func (f *Fleet) startReadingTelemetry(ctx context.Context, path string) (await func() (*telemetry.Recording, error)) {
	options := telemetry.Options{LatestTime: time.Now().Add(maxClockSkew)}
	options.Hosts, options.Spares = f.ListHostNames()
	await = sync.OnceValues(func() (*telemetry.Recording, error) { return telemetry.ReadFile(ctx, path, options) })
	go func() { _, _ = await() }()
	return await
}

// setTelemetry sets the window and the services' telemetry, and removes the hosts and services
// that have no samples in the window.
func (f *Fleet) setTelemetry(ctx context.Context, awaitRecording func() (*telemetry.Recording, error)) (telemetry.Coverage, error) {
	recording, err := awaitRecording()
	if err != nil {
		return telemetry.Coverage{}, err
	}
	f.Window = Window{recording.StartUnixMilli, recording.Interval, recording.SampleCount}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	remaining := recording.Series
	for i := range f.Services {
		series := remaining[:len(f.Services[i].Slots)]
		remaining = remaining[len(series):]
		group.Go(func() error {
			f.Services[i].SetSeries(series, f.SampleCount)
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return telemetry.Coverage{}, err
	}
	recording.Coverage.AddWarning("services left out, with their calls, because no host has samples", f.removeEmptyServices())
	return recording.Coverage, nil
}

// SetSeries sets the service's membership, failures and CPU samples from one series per slot. It
// removes the slots whose series is empty.
func (s *Service) SetSeries(series []telemetry.Series, sampleCount int) {
	var members []Slot
	var columns [][]uint16
	s.Failures = nil
	for i, host := range series {
		if len(host.CPU) == 0 {
			continue
		}
		for _, outage := range host.Outages {
			s.Failures = append(s.Failures, Failure{len(members), outage.FirstSample, outage.LastSample})
		}
		members = append(members, Slot{s.Slots[i].Host, host.FirstSample, host.FirstSample + len(host.CPU) - 1, host.PeakMemory, s.Slots[i].MachineNumber})
		columns = append(columns, host.CPU)
	}
	slices.SortFunc(s.Failures, CompareFailures)
	s.Slots, s.CPU = members, make([]uint16, sampleCount*len(members))
	for slot, column := range columns {
		for offset, value := range column {
			s.CPU[(members[slot].FirstSample+offset)*len(members)+slot] = value
		}
	}
}

// removeEmptyServices removes the services without slots and their calls, and returns their names.
func (f *Fleet) removeEmptyServices() (removedNames []string) {
	newIndexes := make([]int, len(f.Services))
	for i, service := range f.Services {
		newIndexes[i] = i - len(removedNames)
		if len(service.Slots) == 0 {
			newIndexes[i], removedNames = -1, append(removedNames, service.Name)
		}
	}
	f.Services = slices.DeleteFunc(f.Services, func(service Service) bool { return len(service.Slots) == 0 })
	for i, call := range f.Calls {
		f.Calls[i].Caller, f.Calls[i].Callee = newIndexes[call.Caller], newIndexes[call.Callee]
	}
	f.Calls = slices.DeleteFunc(f.Calls, func(call Call) bool { return min(call.Caller, call.Callee) < 0 })
	return removedNames
}
