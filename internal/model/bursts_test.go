package model_test

import (
	"math/rand/v2"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestReplayOmitsRecordedBurstsAndKeepsSpikes(t *testing.T) {
	const hostCount, spikeSample, ticksPerSample = 4, 100, 3
	fleet := snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "db", HostCount: hostCount, CPU: 0.5, Metrics: []snapshot.MetricsPoint{{
			RequestsPerSecond: snapshot.RoundToRatio(20),
			LatencyP50Millis:  snapshot.RoundToRatio(100), LatencyP99Millis: snapshot.RoundToRatio(600),
		}}}},
		ConfigYAML: "defaults: {autoscaler.enabled: false, concurrency: 1, queue_limit: 64}",
	}).Fleet
	// 150 requests per host and sample cause a standard deviation of 4 points.
	random := rand.New(rand.NewPCG(1, 2))
	for index := range fleet.Services[0].CPU {
		cpu := 0.5 + 0.04*random.NormFloat64()
		if index/hostCount == spikeSample {
			cpu = 0.9
		}
		fleet.Services[0].CPU[index] = uint16(cpu * snapshot.CPUScale)
	}
	noisy, err := snapshot.New(fleet, nil)
	checkError(t, err)
	run := prepareFleet(t, noisy).executeRun(model.RunSpec{MeasureTicks: true})
	ticks := run.getReport("db").Ticks
	expectBetween(t, "utilization in the spike", ticks[spikeSample*ticksPerSample].Utilization.Float64(), 0.85, 0.92)
	for _, tick := range ticks[2*spikeSample*ticksPerSample:] {
		expectBetween(t, "utilization after the spike", tick.Utilization.Float64(), 0.47, 0.53)
	}
	expectBetween(t, "messages in the replay", len(run.messages), 0, 0)
}
