package model_test

import (
	"math/rand/v2"
	"testing"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

// executePredictedRun speculates as far as the kernel can, and compares the result with that of the sequential engine.
func executePredictedRun(t *testing.T, fleet testFleet, runSpec model.RunSpec, options model.Options) timewarp.Stats {
	t.Helper()
	simulation := fleet.newSimulation(runSpec, options)
	executed, err := timewarp.Run(simulation, timewarp.Options{Limits: timewarp.Limits{MaxWindow: 4, DisableWindow: true}})
	checkError(t, err)
	result, err := model.BuildResult(fleet.Prepared, executed.Outcome)
	checkError(t, err)
	expected := fleet.executeSimulation(fleet.newSimulation(runSpec, model.Options{}))
	expectEqualRuns(t, expected, testRun{testFleet: fleet, Result: result, eventCount: executed.EventCount})
	return executed.Stats
}

func TestALogPredictsItsOwnRunExactlyAndChangesNoOtherResult(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		if seed%4 != 0 {
			return
		}
		random := rand.New(rand.NewPCG(seed, 2))
		fleet := newRandomFleet(t, seed, drawFleet(random, 24, pickOne(random, 2, 8, 20)))
		runSpec := drawRunSpec(t, random, fleet)
		options := model.Options{ShardCount: pickOne(random, 2, 3, 8), Prediction: fleet.recordRun(runSpec, model.Options{}, nil)}
		expectBetween(t, "corrections of the log's own run", executePredictedRun(t, fleet, runSpec, options).Corrections, 0, 0)
		fleet, runSpec = drawSimilarRun(t, random, fleet, fleet, runSpec)
		executePredictedRun(t, fleet, runSpec, options)
	})
}

func TestOnlyLogsWithEqualMessagesHaveEqualMessageDigests(t *testing.T) {
	fleet := newChainFleet(t, "")
	candidate := model.RunSpec{Change: parseChange(t, "services: [api]\nset: {cpu_cost: 3}")}
	control, full := fleet.recordRun(model.RunSpec{}, model.Options{}, nil), fleet.recordRun(candidate, model.Options{ShardCount: 3}, nil)
	derived, _ := executeCheckedDifferential(t, fleet, candidate, control, model.Options{})
	if digest := full.ComputeMessageDigest(); digest != derived.ComputeMessageDigest() || digest == control.ComputeMessageDigest() {
		t.Errorf("the digests of the full candidate, the differential one and the control are %x, %x and %x: expected only the first two to be equal",
			digest, derived.ComputeMessageDigest(), control.ComputeMessageDigest())
	}
}
