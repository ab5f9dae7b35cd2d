package model_test

import (
	"flag"
	"runtime"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/sim/differential"
)

var (
	fleetScale = flag.Int("fleet-scale", 1, "size of the fleet of BenchmarkRunCost, in reference fleets")
	fleetSeed  = flag.Uint64("fleet-seed", 1, "seed of the fleet of BenchmarkRunCost")
)

// BenchmarkRunCost times three runs of every built-in scenario as a worker executes them: the control
// with its log, a single-service candidate from that log, and a fleet-wide candidate. They have one
// core, so garbage collection counts.
func BenchmarkRunCost(b *testing.B) {
	scale := *fleetScale
	source, err := generator.GenerateSnapshot(b.Context(), generator.Options{
		HostCount: 40_000 * scale, ServiceCount: 3000 * scale, CallCount: 60_000 * scale,
		Seed: *fleetSeed, End: time.Date(2026, 1, 1, 18, 0, 0, 0, time.UTC),
	})
	checkError(b, err)
	fleet, err := rehearsal.NewFleet(source)
	checkError(b, err)
	for _, current := range scenario.ListBuiltIn() {
		single, err := fleet.PlanCandidate(parseChange(b, "services: [catalog]\nmultiply: {cpu_cost: 1.02}"), &current)
		checkError(b, err)
		fleetWide, err := fleet.PlanCandidate(parseChange(b, "services: all\nmultiply: {cpu_cost: 1.01}"), &current)
		checkError(b, err)
		b.Run(current.Name, func(b *testing.B) { timeScenarioRuns(b, fleet, single, fleetWide) })
	}
}

func timeScenarioRuns(b *testing.B, fleet *rehearsal.Fleet, single, fleetWide engine.Request) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	b.ReportAllocs()
	control := single
	control.Change = nil
	var runner engine.Engine
	var log *differential.Log
	var controlTime, singleTime time.Duration
	for b.Loop() {
		start := time.Now()
		outcome, err := runner.Execute(b.Context(), fleet.Prepared, control.RunSpec, engine.Options{KeepLog: true})
		log = outcome.Log
		checkError(b, err)
		controlEnd := time.Now()
		_, err = runner.Execute(b.Context(), fleet.Prepared, single.RunSpec, engine.Options{Base: log})
		checkError(b, err)
		controlTime, singleTime = controlTime+controlEnd.Sub(start), singleTime+time.Since(controlEnd)
		_, err = runner.Execute(b.Context(), fleet.Prepared, fleetWide.RunSpec, engine.Options{})
		checkError(b, err)
	}
	b.ReportMetric(controlTime.Seconds()/float64(b.N), "control-s")
	b.ReportMetric(singleTime.Seconds()/float64(b.N), "single-service-s")
	b.ReportMetric((b.Elapsed()-controlTime-singleTime).Seconds()/float64(b.N), "fleet-wide-s")
	b.ReportMetric(float64(log.SizeBytes())/(1<<20), "log-MiB")
}
