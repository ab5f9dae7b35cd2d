package promimport

import (
	"context"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/telemetry"
)

// recording holds everything that an import fetched.
type recording struct {
	server *server
	hosts  *hostTable
	// fleet has no CPU samples; hosts holds them.
	fleet    *snapshot.Fleet
	settings settingsByService
	defaults spec.Settings
	// findings holds the services of which each is true.
	findings map[finding][]string
	// hasPresetServiceQueries is set if a preset, not the user, gave Options.ServiceQueries.
	hasPresetServiceQueries bool
	// presetCalls is the source of Options.CallsQuery, or nil unless a preset gave it.
	presetCalls *requestMetrics
}

func fetchRecording(ctx context.Context, server *server) (r *recording, err error) {
	options := server.options
	r = &recording{server: server, settings: settingsByService{}, findings: map[finding][]string{}}
	if options.Preset == PresetKubernetes {
		err = r.fetchKubernetes(ctx)
	} else {
		err = r.fetchMachines(ctx)
	}
	r.reportFindings()
	if err == nil && options.Preset != "" {
		err = r.detectRequestMetrics(ctx)
	}
	if err == nil && options.CallsQuery != "" {
		err = r.addCalls(ctx)
	}
	if err == nil && options.ServiceQueries.Rate != "" {
		err = r.fetchServiceMetrics(ctx)
	}
	for index := 0; index < len(options.SettingQueries) && err == nil; index++ {
		err = r.fetchSetting(ctx, options.SettingQueries[index])
	}
	return r, err
}

func (r *recording) fetchMachines(ctx context.Context) (err error) {
	r.hosts, err = fetchHosts(ctx, r.server)
	if err == nil {
		r.fleet, err = r.hosts.resolveTopology()
	}
	if err == nil && r.server.options.CPUQuery == nodeCPUQuery {
		err = r.findStolenCPU(ctx)
	}
	return err
}

// writeFiles writes the files for which the import has data, and leaves the others as they are.
func (r *recording) writeFiles(ctx context.Context) error {
	options := r.server.options
	err := snapshot.WriteTelemetry(ctx, options.OutputDirectory, options.TelemetryFileName, telemetry.Table{
		SampleCount: r.server.window.SampleCount, AppendRows: r.hosts.appendRows,
		HasMemory: slices.ContainsFunc(r.hosts.included, func(source *host) bool { return source.peakMemory > 0 }),
	})
	for _, file := range []struct {
		isWritten bool
		write     func(directory string) error
	}{
		{!options.KeepHosts, r.fleet.WriteHosts},
		{options.CallsQuery != "", r.fleet.WriteCalls},
		{options.ServiceQueries.Rate != "", r.fleet.WriteServiceMetrics},
		{true, r.writeSettings},
		{true, r.writeState},
	} {
		if err == nil && file.isWritten {
			err = file.write(options.OutputDirectory)
		}
	}
	return err
}
