package model_test

import (
	"runtime"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

// BenchmarkScenarios measures the mean cost of a full run while each of GOMAXPROCS cores executes one. The runs are
// replicates of the controls of the built-in scenarios that do not depend on a change.
func BenchmarkScenarios(b *testing.B) {
	fleet, err := rehearsal.NewFleet(generateBenchmarkFleet(b))
	checkError(b, err)
	checkError(b, fleet.Preload(runtime.NumCPU()))
	var runs []model.RunSpec
	for _, builtIn := range scenario.ListBuiltIn() {
		if scenario.IsRelative(&builtIn) {
			continue
		}
		request, err := fleet.PlanCandidate(nil, &builtIn)
		checkError(b, err)
		runs = append(runs, request.RunSpec)
	}
	b.Run(*fleetProfile, func(b *testing.B) {
		var group errgroup.Group
		group.SetLimit(runtime.GOMAXPROCS(0))
		startTime := cpumeter.ReadProcessTime()
		for index := range b.N * len(runs) {
			run := scenario.DeriveReplicate(runs[index%len(runs)], 1+index/len(runs), false, fleet.Snapshot.Duration())
			group.Go(func() error {
				_, err := new(engine.Engine).Execute(b.Context(), fleet.Prepared, run, engine.Options{})
				return err
			})
		}
		checkError(b, group.Wait())
		b.ReportMetric(1000*(cpumeter.ReadProcessTime()-startTime).Seconds()/float64(b.N*len(runs)), "core-ms/run")
	})
}
