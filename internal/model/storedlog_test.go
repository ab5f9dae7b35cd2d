package model_test

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/spill"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim/sequential"
)

// buildStoredLog returns the log of a full run with its messages in a file.
func (f testFleet) buildStoredLog(runSpec model.RunSpec, shardCount int) *model.Log {
	f.t.Helper()
	outcome, err := sequential.Execute(f.newSimulation(runSpec, model.Options{ShardCount: shardCount, RecordsMessages: true}), nil)
	checkError(f.t, err)
	loadRecords := func(shard int) ([]byte, error) { return outcome.Records[shard], nil }
	_, log, err := model.BuildLog(f.Prepared, runSpec, outcome.EventCount, shardCount, loadRecords, spill.NewFile(f.t.TempDir(), slog.Default()))
	checkError(f.t, err)
	return log
}

func TestALogInAFileGivesTheSameConesAsOneInMemory(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		if seed%2 != 0 {
			return
		}
		random := rand.New(rand.NewPCG(seed, 5))
		fleet := newRandomFleet(t, seed, drawFleet(random, 24, pickOne(random, 2, 8, 20)))
		boundarySpec, serviceCount := drawRunSpec(t, random, fleet), len(fleet.Snapshot.Services)
		runSpec := boundarySpec
		runSpec.Replicate++
		scope := model.MergeServices(random.Perm(serviceCount)[:1+random.IntN(serviceCount)])
		var runs []testRun
		var findings [][]int
		for _, boundary := range []*model.Log{fleet.recordRun(boundarySpec, model.Options{}, nil), fleet.buildStoredLog(boundarySpec, 1+random.IntN(4))} {
			log := fleet.executeScoped(runSpec, boundary, scope)
			comparison := fleet.CompareLogs(log, boundary)
			runs = append(runs, testRun{testFleet: fleet, Result: log.GetResult(), eventCount: log.CountEvents()})
			findings = append(findings, slices.Concat(comparison.ListAffected(scope[0]), comparison.ListCauses(scope[:1]), []int{int(log.ComputeMessageDigest())}))
		}
		expectEqualRuns(t, runs[0], runs[1])
		if !slices.Equal(findings[0], findings[1]) {
			t.Errorf("the neighbors, the causes and the message digest are %v with a file: expected %v", findings[1], findings[0])
		}
	})
}

func TestTheMessagesOfALogInAFileCostLittleMemory(t *testing.T) {
	fleet, runSpec := newChainFleet(t, ""), model.RunSpec{}
	for index := range spec.Duration(30) {
		runSpec.Faults = append(runSpec.Faults, model.Fault{Kind: spec.FaultMassRestart, At: 2 * index * minute})
	}
	expectBetween(t, "size of the log", fleet.buildStoredLog(runSpec, 2).SizeBytes(), 1, fleet.buildLog(runSpec, 2).SizeBytes()/2)
}
