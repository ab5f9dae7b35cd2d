package model_test

import (
	"flag"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
)

var (
	fleetScale   = flag.Int("fleet-scale", 1, "size of the fleet of a benchmark, in reference fleets")
	fleetSeed    = flag.Uint64("fleet-seed", 1, "seed of the fleet of a benchmark")
	fleetProfile = flag.String("fleet-profile", "busy", "profile of the fleet of a benchmark")
)

func generateBenchmarkFleet(b *testing.B) *snapshot.Snapshot {
	source, err := generator.GenerateSnapshot(b.Context(), generator.Options{
		HostCount: 40_000 * *fleetScale, ServiceCount: 3000 * *fleetScale, CallCount: 60_000 * *fleetScale,
		Profile: generator.Profile(*fleetProfile), Seed: *fleetSeed, End: time.Date(2027, 1, 1, 18, 0, 0, 0, time.UTC),
	})
	checkError(b, err)
	return source
}

// BenchmarkRun times whole runs on one shard.
func BenchmarkRun(b *testing.B) {
	source := generateBenchmarkFleet(b)
	fleet := prepareFleet(b, source)
	_, err := fleet.newSimulation(model.RunSpec{}, model.Options{}).NewShard(0) // transposes the telemetry
	checkError(b, err)
	for _, fault := range []model.Fault{
		{Kind: spec.FaultHang, Services: []int{0}, At: hour},
		{Kind: spec.FaultHostLoss, Zones: []int{0}, At: hour, Duration: 30 * minute},
		{Kind: spec.FaultTrafficSurge, Factor: spec.One * 3 / 2, At: hour, Duration: hour},
	} {
		b.Run(string(fault.Kind), func(b *testing.B) {
			var run testRun
			b.ReportAllocs()
			for b.Loop() {
				run = fleet.executeSimulation(fleet.newSimulation(model.RunSpec{Faults: []model.Fault{fault}, LoadJitter: true}, model.Options{}))
			}
			var requests, failed, lastRequests, lastFailed int64
			for service := range source.Services {
				spans := fleet.DecodeService(service, run.GetRecords(service)).Spans
				for _, span := range spans {
					requests, failed = requests+span.Requests, failed+span.FailedRequests
				}
				lastRequests, lastFailed = lastRequests+spans[len(spans)-1].Requests, lastFailed+spans[len(spans)-1].FailedRequests
			}
			b.ReportMetric(100*float64(failed)/float64(requests), "%failed")
			b.ReportMetric(100*float64(lastFailed)/float64(lastRequests), "%failed-at-end")
			b.ReportMetric(float64(run.eventCount), "events")
		})
	}
}
