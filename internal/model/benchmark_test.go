package model_test

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/sim/sequential"
)

// BenchmarkReferenceFleet times Prepare, and the candidate run of a single-service change in every
// built-in scenario on the sequential engine.
func BenchmarkReferenceFleet(b *testing.B) {
	source, err := generator.GenerateSnapshot(b.Context(), generator.Options{
		HostCount: 40_000, ServiceCount: 3000, CallCount: 60_000, Seed: 1, End: time.Date(2026, 1, 1, 18, 0, 0, 0, time.UTC),
	})
	checkError(b, err)
	b.Run("prepare", func(b *testing.B) {
		for b.Loop() {
			prepareFleet(b, source)
		}
	})
	fleet, resolver := prepareFleet(b, source), scenario.NewResolver(&source.Fleet)
	change := parseChange(b, "services: [catalog]\nmultiply: {cpu_cost: 1.02}")
	timeRun := func(name string, runSpec model.RunSpec) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				result, err := sequential.Run(b.Context(), *fleet.buildModel(runSpec), sequential.Options{})
				checkError(b, err)
				b.ReportMetric(float64(result.Stats.EventsCommitted), "events")
			}
		})
	}
	timeRun("exhaustive", model.RunSpec{}.WithoutFastPaths())
	timeRun("fidelity", model.RunSpec{MeasureUtilization: true})
	var runSpecs []model.RunSpec
	for _, current := range scenario.ListBuiltIn() {
		faults, err := resolver.ResolveFaults(&current, change, nil)
		checkError(b, err)
		runSpecs = append(runSpecs, model.RunSpec{Change: change, Mode: current.Mode, Faults: faults})
		timeRun("scenario="+current.Name, runSpecs[len(runSpecs)-1])
	}
	b.Run("build-all-models", func(b *testing.B) {
		for b.Loop() {
			for _, runSpec := range runSpecs {
				fleet.buildModel(runSpec)
			}
		}
	})
}
