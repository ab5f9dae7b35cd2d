package timewarp

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kobaltline/twin/test/testsupport/simtest"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the random runs")
	seedCount = flag.Uint64("seed-count", 300, "count of random runs")
)

func drawOptions(random *rand.Rand, shardCount int) Options {
	options := Options{Placement: placeRoundRobin(shardCount, 1+random.IntN(shardCount))}
	random.Shuffle(shardCount, func(i, j int) {
		options.Placement[i], options.Placement[j] = options.Placement[j], options.Placement[i]
	})
	options.Limits = Limits{
		MaxWindow: 1 << random.IntN(8), MaxHistoryBytes: 1 << (8 + random.IntN(16)),
		DisableWindow: random.IntN(4) == 0, DisableCredits: random.IntN(2) == 0,
	}
	requester, checkpointInterval, maxThreadCount := options.Placement[0], 1+random.IntN(40), 1+random.IntN(3)
	options.BeforeRound = func(node *Node) error {
		node.SetThreadCount(1 + node.GVT()/8%maxThreadCount)
		if node.options.Index == requester && node.GVT()%checkpointInterval == 0 {
			node.RequestCheckpoint()
		}
		return nil
	}
	return options
}

// checkSeed runs a control, and then a candidate that the control's logs may predict. It resumes the candidate twice,
// each time from a checkpoint of the run before. Every run has another placement and other limits.
func checkSeed(seed uint64, maxRoundWords int, total *Stats) error {
	random := rand.New(rand.NewPCG(seed, 1))
	model := simtest.NewRandomModel(seed, 1+random.IntN(1+random.IntN(20)))
	var logs map[int]*BoundaryLog
	var checkpoint map[int][]byte
	for runIndex := range 4 {
		options := drawOptions(random, model.ShardCount)
		options.Limits.MaxRoundWords = maxRoundWords
		options.Resume, options.Predictions = checkpoint, maps.Clone(logs)
		delete(options.Predictions, random.IntN(4*model.ShardCount))
		result, err := runNodes(model.NewSimulation(), options)
		if err == nil {
			err = simtest.CompareWithSequential(model.NewSimulation(), result.Outcome)
		}
		if err != nil {
			return fmt.Errorf("run %d with placement %v and %+v: %w", runIndex, options.Placement, options.Limits, err)
		}
		total.Add(result.Stats)
		if runIndex == 0 {
			logs, model.ChangeStep = result.Logs, random.IntN(model.StepCount)
		} else if steps := slices.Sorted(maps.Keys(result.checkpoints)); len(steps) > 0 {
			checkpoint = result.checkpoints[steps[random.IntN(len(steps))]]
		}
	}
	return nil
}

func TestRandomRunsMatchTheSequentialEngine(t *testing.T) {
	var total Stats
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		err := checkSeed(seed, 0, &total)
		if err == nil && seed%4 == 0 {
			err = checkSeed(seed, 4<<(seed/4%6), &total)
		}
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	if *seedCount >= 100 && (total.Rollbacks == 0 || total.AntiMessages == 0) {
		t.Errorf("the runs have %+v: expected rollbacks and anti-messages", total)
	}
}
