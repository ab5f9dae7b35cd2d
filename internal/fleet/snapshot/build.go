package snapshot

import (
	"context"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/internal/fleet/csvtable"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/fleet/telemetry"
)

// Names of the files in a fleet directory.
const (
	HostsFileName  = "hosts.csv"
	CallsFileName  = "calls.csv"
	ConfigFileName = "fleet.yaml"
)

// TelemetryFileNames lists the names that the one telemetry file of a fleet directory may have.
var TelemetryFileNames = []string{"telemetry.csv", "telemetry.csv.gz", "telemetry.parquet"}

// fleetFiles holds the paths of a fleet directory's files; an absent optional file has an empty path.
type fleetFiles struct{ hosts, calls, telemetry, config string }

// Build reads a fleet directory. Invalid input yields a *spec.InputError.
func Build(ctx context.Context, fleetDirectory string) (*Snapshot, telemetry.Coverage, error) {
	files, err := findFleetFiles(fleetDirectory)
	if err != nil {
		return nil, telemetry.Coverage{}, err
	}
	fleet, err := readTopology(files)
	if err != nil {
		return nil, telemetry.Coverage{}, err
	}
	executables, err := readExecutables(files.config, &fleet.Config)
	if err != nil {
		return nil, telemetry.Coverage{}, err
	}
	coverage, err := fleet.readTelemetry(ctx, files.telemetry)
	if err != nil {
		return nil, telemetry.Coverage{}, err
	}
	coverage.AddWarning("services or zones that are treated as distinct but differ only in letter case", fleet.findCaseCollisions())
	built, err := New(*fleet, executables)
	return built, coverage, err
}

// ReadHosts reads only the hosts.csv of a fleet directory: the result has zones, spares, and
// services whose slots have no membership.
func ReadHosts(fleetDirectory string) (*Fleet, error) {
	path, err := findFile(fleetDirectory, true, HostsFileName)
	if err != nil {
		return nil, err
	}
	return readHostsFile(path)
}

func findFleetFiles(directory string) (files fleetFiles, err error) {
	if files.hosts, err = findFile(directory, true, HostsFileName); err != nil {
		return files, err
	}
	if files.calls, err = findFile(directory, false, CallsFileName); err != nil {
		return files, err
	}
	if files.config, err = findFile(directory, false, ConfigFileName, "fleet.yml"); err != nil {
		return files, err
	}
	files.telemetry, err = findFile(directory, true, TelemetryFileNames...)
	return files, err
}

// findFile returns the path of the one file in directory that has one of names, in any letter case.
func findFile(directory string, isRequired bool, names ...string) (string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return "", spec.Errorf("", 0, "cannot read the fleet directory: %v", err)
	}
	var matches []string
	for _, entry := range entries {
		if slices.Contains(names, strings.ToLower(entry.Name())) {
			matches = append(matches, entry.Name())
		}
	}
	switch {
	case len(matches) == 1:
		return filepath.Join(directory, matches[0]), nil
	case len(matches) > 1:
		return "", spec.Errorf(directory, 0, "the fleet directory has %s; keep one", strings.Join(matches, " and "))
	case isRequired:
		return "", spec.Errorf(directory, 0, "the fleet directory has no %s", strings.Join(names, " or "))
	}
	return "", nil
}

func readTopology(files fleetFiles) (*Fleet, error) {
	fleet, err := readHostsFile(files.hosts)
	if err == nil && files.calls != "" {
		fleet.Calls, err = readCallsFile(files.calls, fleet)
	}
	if err == nil && files.config != "" {
		fleet.Config, err = spec.LoadFleetConfig(files.config, fleet.ServiceNames())
	}
	return fleet, err
}

func readExecutables(configPath string, config *spec.FleetConfig) (map[spec.ControllerName][]byte, error) {
	executables := map[spec.ControllerName][]byte{}
	for name, process := range config.Controllers {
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

// readTelemetry sets the window and the services' telemetry, and removes the hosts and services
// that have no samples in the window.
func (f *Fleet) readTelemetry(ctx context.Context, path string) (telemetry.Coverage, error) {
	options := telemetry.Options{LatestTime: time.Now().Add(maxClockSkew)}
	options.Hosts, options.Spares = f.ListHostNames()
	recording, err := telemetry.ReadFile(ctx, path, options)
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
		members = append(members, Slot{s.Slots[i].Host, host.FirstSample, host.FirstSample + len(host.CPU) - 1})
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
