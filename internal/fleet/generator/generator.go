// Package generator creates synthetic fleets with the skew, hubs and cycles of real ones. Topology
// depends on the sizes and the seed, and telemetry also on absolute time, so two fleets that differ
// only in their end time are two windows of one recording. See journal/fleet-generator.md.
package generator

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// maxHostCount keeps hosts and spares within the snapshot limits at the shortest interval.
const maxHostCount = 800_000

// Options sets the profile and size of a generated fleet.
type Options struct {
	Profile      Profile // default: ProfileCalm
	HostCount    int     // hosts of services; spares are added to these
	ServiceCount int
	CallCount    int
	Seed         uint64
	Interval     time.Duration // default: 30 s, or 10 s for ProfileIncident
	End          time.Time     // the last sample is at or just before it; default: now
	// MachineCount, unless it is 0, makes the hosts instances on that many shared machines, without spares.
	MachineCount int
	// PlatformHostCount is the fleet size for which the platform's rates are sufficient; default: HostCount.
	PlatformHostCount int
}

// Fleet is a generated fleet with the YAML files of its fleet directory.
type Fleet struct {
	snapshot.Fleet
	// Files holds fleet.yaml and the sample changes by relative path, such as "changes/safe.yaml".
	Files map[string]string
}

// Generate creates a fleet in memory. Invalid options yield a *spec.InputError.
func Generate(ctx context.Context, options Options) (*Fleet, error) {
	options.Profile = cmp.Or(options.Profile, ProfileCalm)
	options.Interval = cmp.Or(options.Interval, options.Profile.getDefaultInterval())
	options.PlatformHostCount = cmp.Or(options.PlatformHostCount, options.HostCount)
	if options.End.IsZero() {
		options.End = time.Now()
	}
	if err := options.validate(); err != nil {
		return nil, err
	}
	window, err := snapshot.NewWindow(options.End, options.Interval)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(options.Seed, 0))
	services := drawServices(random, options)
	inventory, err := placeHosts(random, services, options)
	if err != nil {
		return nil, fmt.Errorf("place generated hosts: %w", err)
	}
	fleet := &Fleet{Fleet: *inventory.BuildFleet()}
	fleet.Window = window
	for _, service := range services {
		service.index, _ = fleet.FindService(service.name)
	}
	fleet.Calls = createCalls(random, services, options)
	if options.Profile != ProfileCalm {
		drawBusyDemand(random, services, options.Profile)
	}
	fleet.Files = formatSampleChanges(services)
	fleet.Files[snapshot.ConfigFileName] = formatConfig(random, services, options)
	fleet.Config, err = spec.ParseFleetConfig(snapshot.ConfigFileName, []byte(fleet.Files[snapshot.ConfigFileName]))
	if err != nil {
		return nil, fmt.Errorf("parse generated config: %w", err)
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, service := range services {
		group.Go(func() error {
			if ctx.Err() == nil {
				recordService(service, &fleet.Services[service.index], window)
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	recordMetrics(&fleet.Fleet, services)
	return fleet, nil
}

// GenerateSnapshot returns the snapshot that snapshot.Build would read from the generated directory.
func GenerateSnapshot(ctx context.Context, options Options) (*snapshot.Snapshot, error) {
	fleet, err := Generate(ctx, options)
	if err != nil {
		return nil, err
	}
	return snapshot.New(fleet.Fleet, nil)
}

func (o *Options) validate() error {
	if !slices.Contains(Profiles, o.Profile) {
		return spec.Errorf("", 0, "the profile is %q; expected calm, busy or incident", o.Profile)
	}
	type limit struct {
		name                    string
		value, minimum, maximum int
	}
	limits := []limit{
		{"hosts", o.HostCount, 1, maxHostCount},
		{"services", o.ServiceCount, 1, min(o.HostCount, snapshot.MaxServiceCount)},
		{"calls", o.CallCount, 0, min(o.ServiceCount*o.ServiceCount, snapshot.MaxCallCount)},
		{"platform hosts", o.PlatformHostCount, 1, maxHostCount},
	}
	if o.MachineCount != 0 {
		const maxInstancesPerMachine = 250
		minimum := max(len(listRegions(o.HostCount))*zonesPerRegion, (o.HostCount+maxInstancesPerMachine-1)/maxInstancesPerMachine)
		limits = append(limits, limit{"hosts", o.HostCount, minimum, maxHostCount}, limit{"machines", o.MachineCount, minimum, min(o.HostCount, snapshot.MaxMachineCount)})
	}
	for _, limit := range limits {
		if limit.value < limit.minimum || limit.value > limit.maximum {
			return spec.Errorf("", 0, "the number of %s is %d; expected %d to %d", limit.name, limit.value, limit.minimum, limit.maximum)
		}
	}
	return nil
}

// WriteDirectory writes the fleet directory. telemetryFileName is one of snapshot.TelemetryFileNames.
func (f *Fleet) WriteDirectory(ctx context.Context, outputDirectory, telemetryFileName string) error {
	if err := f.WriteRecording(ctx, outputDirectory, telemetryFileName); err != nil {
		return err
	}
	for path, content := range f.Files {
		err := snapshot.WriteFile(filepath.Join(outputDirectory, path), func(output io.Writer) error {
			_, err := io.WriteString(output, content)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
