package model_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/base/hugepages"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// planBenchmarkRuns returns the controls of the built-in scenarios that do not depend on a change, and their names.
func planBenchmarkRuns(b *testing.B) (fleet *rehearsal.Fleet, runs []model.RunSpec, names []string) {
	fleet, err := rehearsal.NewFleet(generateBenchmarkFleet(b))
	checkError(b, err)
	checkError(b, fleet.Preload(runtime.NumCPU()))
	for _, builtIn := range scenario.ListBuiltIn() {
		if scenario.IsRelative(&builtIn) {
			continue
		}
		request, err := fleet.PlanCandidate(nil, &builtIn)
		checkError(b, err)
		runs, names = append(runs, request.RunSpec), append(names, builtIn.Name)
	}
	return fleet, runs, names
}

// BenchmarkCores times single runs on one core and on eight.
func BenchmarkCores(b *testing.B) {
	fleet, runs, names := planBenchmarkRuns(b)
	for _, name := range []string{"no-fault", "surge-fleet", "slow-provisioning-surge"} {
		for _, coreCount := range []int{1, 8} {
			b.Run(fmt.Sprintf("%s/cores=%d", name, coreCount), func(b *testing.B) {
				options := engine.Options{ClaimCores: func(maxCount int) int { return min(maxCount, coreCount) }}
				buildWirings(b, fleet.Prepared, coreCount)
				for b.Loop() {
					_, err := new(engine.Engine).Execute(b.Context(), fleet.Prepared, runs[slices.Index(names, name)], options)
					checkError(b, err)
				}
			})
		}
	}
}

// buildWirings does the work that only a snapshot's first run on shardCount shards does.
func buildWirings(b *testing.B, prepared *model.Prepared, shardCount int) {
	simulation, err := model.NewSimulation(prepared, model.RunSpec{}, model.Options{ShardCount: shardCount})
	checkError(b, err)
	for index := range shardCount {
		_, err = simulation.NewShard(index)
		checkError(b, err)
	}
}

// BenchmarkScenarios measures the mean cost of a full run while each of GOMAXPROCS cores executes one, as in a worker.
// An iteration is one replicate of every built-in scenario: a control with its log, and a fleet-wide candidate.
func BenchmarkScenarios(b *testing.B) {
	hugepages.AdviseHeap(int64(runtime.GOMAXPROCS(0)) << 30)
	fleet, _, _ := planBenchmarkRuns(b)
	change, err := spec.ParseChange("change", []byte("{services: all, multiply: {cpu_cost: 1.01}}"))
	checkError(b, err)
	b.Run(*fleetProfile, func(b *testing.B) {
		var group errgroup.Group
		group.SetLimit(runtime.GOMAXPROCS(0))
		scenarios, startTime := scenario.ListBuiltIn(), cpumeter.ReadProcessTime()
		for index := range b.N * len(scenarios) {
			source := &scenarios[index%len(scenarios)]
			request, err := fleet.PlanCandidate(&change, source)
			checkError(b, err)
			candidate := scenario.DeriveReplicate(request.RunSpec, index/len(scenarios), source.Vary, fleet.Snapshot.Duration())
			for _, run := range []model.RunSpec{verdict.ControlOf(candidate), candidate} {
				group.Go(func() error {
					_, err := new(engine.Engine).Execute(b.Context(), fleet.Prepared, run, engine.Options{KeepLog: run.Change == nil})
					return err
				})
			}
		}
		checkError(b, group.Wait())
		b.ReportMetric(1000*(cpumeter.ReadProcessTime()-startTime).Seconds()/float64(2*b.N*len(scenarios)), "core-ms/run")
	})
}
