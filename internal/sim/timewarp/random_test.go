package timewarp_test

import (
	"flag"
	"testing"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/phold"
	"github.com/kobaltline/twin/internal/sim/sequential"
	"github.com/kobaltline/twin/internal/sim/timewarp"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/simtest"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "seed of the first random model")
	seedCount = flag.Uint64("seed-count", 3000, "count of random models")
)

func runSequential(t testing.TB, model sim.Model) *sim.Result {
	t.Helper()
	result, err := sequential.Run(t.Context(), model, sequential.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// checkNetworkRun runs model on network and requires the expected result.
func checkNetworkRun(t testing.TB, network simtest.Network, model sim.Model, expected *sim.Result) simtest.NetworkOutcome {
	t.Helper()
	outcome, err := network.Run(model)
	if err == nil {
		err = simtest.CompareResults(expected, outcome.Result)
	}
	if err != nil {
		t.Fatalf("network seed %d, %d partitions: %v", network.Seed, network.Layout.PartitionCount, err)
	}
	return outcome
}

func TestRandomModelsMatchSequentialEngine(t *testing.T) {
	t.Parallel()
	var total sim.Stats
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		model := simtest.NewRandomModel(seed)
		var expectedCalls, actualCalls simtest.HashCaller
		model.Caller = &expectedCalls
		expected := runSequential(t, model)
		model.Caller = &actualCalls
		total.Add(checkNetworkRun(t, simtest.NewRandomNetwork(seed, model.LPCount), model, expected).Result.Stats)
		if actualCalls.CommittedChecksum.Load() != expectedCalls.CommittedChecksum.Load() {
			t.Fatalf("seed %d: the committed calls differ from the sequential engine's", seed)
		}
	}
	t.Logf("%+v", total)
	if *seedCount >= 100 && min(total.Rollbacks, total.AntiMessages, total.LazyHits, total.EventsCoasted) < int64(*seedCount) {
		t.Errorf("the runs exercised too little of the protocol: %+v", total)
	}
}

// Each generation resumes from a checkpoint that a resumed run took, on another layout.
func TestCheckpointsOfRestoredRunsResumeOnAnyLayout(t *testing.T) {
	t.Parallel()
	const generationCount = 3
	lastGenerationRuns := uint64(0)
	for seed := *firstSeed; seed < *firstSeed+*seedCount/4; seed++ {
		model := simtest.NewRandomModel(seed)
		expected := runSequential(t, model)
		var checkpoint *timewarp.Checkpoint
		for generation := range uint64(generationCount) {
			network := simtest.NewRandomNetwork(seed*generationCount+generation, model.LPCount)
			network.CheckpointOdds, network.Options.Resume = 10, checkpoint
			checkpoints := checkNetworkRun(t, network, model, expected).Checkpoints
			lastGenerationRuns += generation / (generationCount - 1)
			if len(checkpoints) == 0 {
				break
			}
			var err error
			if checkpoint, err = timewarp.DecodeCheckpoint(checkpoints[len(checkpoints)/3]); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
	}
	if lastGenerationRuns < *seedCount/10 {
		t.Errorf("only %d runs resumed from the checkpoint of a resumed run", lastGenerationRuns)
	}
}

func TestRunLocalMatchesSequentialEngine(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		model := simtest.NewRandomModel(seed)
		expected := runSequential(t, model)
		for _, partitionCount := range []int{1, 4, 16} {
			actual, err := timewarp.RunLocal(t.Context(), model, simtest.NewBlockLayout(model.LPCount, partitionCount), timewarp.Options{})
			if err == nil {
				err = simtest.CompareResults(expected, actual)
			}
			if err != nil {
				t.Fatalf("seed %d, %d partitions: %v", seed, partitionCount, err)
			}
		}
	}
}

// In a ring of tickers all speculation is wrong, so partitions hold their output most of the time.
func TestEveryCheckpointIsCompleteWhileOutputIsHeld(t *testing.T) {
	t.Parallel()
	model := simtest.NewScriptedModel(60, newTicker(1), newTicker(2), newTicker(3), newTicker(0))
	expected := runSequential(t, model)
	for seed := range uint64(150) {
		network := simtest.NewRandomNetwork(seed, model.LPCount)
		network.Options.Throttle, network.CheckpointOdds = timewarp.ThrottleOptions{FixedWindow: 10}, 15
		for _, parts := range checkNetworkRun(t, network, model, expected).Checkpoints {
			checkpoint, err := timewarp.DecodeCheckpoint(parts)
			testsupport.RequireNoError(t, err)
			resumed := simtest.Network{Seed: seed, Layout: simtest.NewBlockLayout(model.LPCount, 1), Options: timewarp.Options{Resume: checkpoint}}
			checkNetworkRun(t, resumed, model, expected)
		}
	}
}

// The random models are too small for the queue's sorted batches.
func TestLargeQueuesMatchSequentialEngine(t *testing.T) {
	t.Parallel()
	model, err := phold.NewStormModel(phold.StormParameters{
		Parameters: phold.Parameters{LPCount: 3000, RemoteProbability: 0.5, Lookahead: 0.01, EndTime: 3}, HotLPCount: 30, Factor: 20,
	})
	testsupport.RequireNoError(t, err)
	expected := runSequential(t, model)
	for seed := *firstSeed; seed <= *firstSeed+*seedCount/100; seed++ {
		checkNetworkRun(t, simtest.NewRandomNetwork(seed, model.LPCount), model, expected)
	}
}
