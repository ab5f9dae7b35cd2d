package timewarp

import (
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/simtest"
)

func runChecked(t *testing.T, model simtest.Model, options Options) clusterResult {
	t.Helper()
	options.Placement = placeRoundRobin(model.ShardCount, model.ShardCount)
	result, err := runNodes(model.NewSimulation(), options)
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, simtest.CompareWithSequential(model.NewSimulation(), result.Outcome))
	return result
}

func TestLockstepNeitherSavesNorRollsBack(t *testing.T) {
	model := simtest.Model{ShardCount: 4, StepCount: 500, SendInterval: 20, EffectInterval: 1}
	result := runChecked(t, model, Options{Limits: Limits{MaxWindow: 1}})
	if stats := result.Stats; stats.StatesSaved != 0 || stats.EventsExecuted != result.EventCount || stats.Rounds != 500 {
		t.Errorf("stats = %+v; expected no saved state, %d events and 500 rounds", stats, result.EventCount)
	}
}

func TestCreditsBoundTheWasteAtEveryTrafficRate(t *testing.T) {
	for sendInterval := uint64(1); sendInterval <= 512; sendInterval *= 2 {
		model := simtest.Model{ShardCount: 8, StepCount: 2000, SendInterval: sendInterval, EffectInterval: 1}
		result := runChecked(t, model, Options{})
		if 100*result.EventCount < 72*result.Stats.EventsExecuted {
			t.Errorf("SendInterval %d: %d of %d events committed; expected 72%%", sendInterval, result.EventCount, result.Stats.EventsExecuted)
		}
	}
}

func TestFrequentCheckpointsDoNotForceLockstep(t *testing.T) {
	model := simtest.Model{ShardCount: 8, StepCount: 4000, SendInterval: 400, EffectInterval: 1}
	plain := runChecked(t, model, Options{})
	checkpointed := runChecked(t, model, Options{BeforeRound: func(node *Node) error {
		if node.Stats().Rounds%10 == 0 {
			node.RequestCheckpoint()
		}
		return nil
	}})
	if stats := checkpointed.Stats; len(checkpointed.checkpoints) < 10 || stats.Rounds > 2*plain.Stats.Rounds {
		t.Errorf("%d checkpoints raised the rounds from %d to %d; expected at least 10, and at most twice as many",
			len(checkpointed.checkpoints), plain.Stats.Rounds, stats.Rounds)
	}
}

func TestFreeWindowSavesRoundsAlthoughEveryStepSends(t *testing.T) {
	simulation := simtest.Model{ShardCount: 4, StepCount: 2000, SendInterval: 1, EffectInterval: 32}.NewSimulation()
	simulation.FreeWindow = 64
	for maxWindow, isLockstep := range map[int]bool{0: false, 1: true} {
		result := testsupport.RequireValue(runNodes(simulation, Options{Placement: placeRoundRobin(4, 4), Limits: Limits{MaxWindow: maxWindow}}))
		testsupport.RequireNoError(t, simtest.CompareWithSequential(simulation, result.Outcome))
		if rounds := result.Stats.Rounds; isLockstep && rounds != 2000 || !isLockstep && rounds > 500 {
			t.Errorf("MaxWindow %d took %d rounds; expected 2000 in lockstep and at most 500 otherwise", maxWindow, rounds)
		}
	}
}

func TestControlLogPredictsACandidateUntilItDiverges(t *testing.T) {
	model := simtest.Model{ShardCount: 8, StepCount: 2000, SendInterval: 1, EffectInterval: 1}
	control := runChecked(t, model, Options{})
	model.ChangeStep = 1900
	candidate := runChecked(t, model, Options{Predictions: control.Logs})
	if control.Stats.Rounds != 2000 || candidate.Stats.Rounds > 200 {
		t.Errorf("the control took %d rounds and the candidate %d; expected 2000 and at most 200", control.Stats.Rounds, candidate.Stats.Rounds)
	}
}

func TestStepsWithManyInputsAreNotExecutedEarly(t *testing.T) {
	model := simtest.Model{ShardCount: 8, StepCount: 500, SendInterval: 1, EffectInterval: 1}
	logs := runChecked(t, model, Options{}).Logs
	unlimited, limited := runChecked(t, model, Options{Predictions: logs}).Stats, runChecked(t, model, Options{Predictions: logs, Limits: Limits{MaxRoundWords: 1}}).Stats
	if unlimited.Rounds > 50 || limited.Rounds != 500 {
		t.Errorf("the run has %+v, and %+v with MaxRoundWords 1; expected at most 50 rounds, and then lockstep", unlimited, limited)
	}
}

func TestHistoryDoesNotGrowWithTheRunAndFollowsItsLimit(t *testing.T) {
	measurePeak := func(stepCount int, limits Limits) int64 {
		model := simtest.Model{ShardCount: 4, StepCount: stepCount, SendInterval: 100, EffectInterval: 1}
		return runChecked(t, model, Options{Limits: limits}).Stats.PeakHistoryBytes
	}
	short, long, limited := measurePeak(1000, Limits{}), measurePeak(20_000, Limits{}), measurePeak(20_000, Limits{MaxHistoryBytes: 1})
	if long > 2*short || limited > long/2 {
		t.Errorf("peak history is %d bytes in 1,000 steps, %d in 20,000, and %d with a limit", short, long, limited)
	}
}

func TestExchangeReachesEveryNodeThroughFewNeighbors(t *testing.T) {
	for nodeCount, expectedNeighborCount := range map[int]int{2: 1, 8: 7, 9: 6, 65: 20, 200: 30} {
		runChecked(t, simtest.Model{ShardCount: nodeCount, StepCount: 20, SendInterval: 1, EffectInterval: 1}, Options{})
		if count := len(ListNeighbors(1, nodeCount)); count > expectedNeighborCount {
			t.Errorf("one of %d nodes has %d neighbors; expected at most %d", nodeCount, count, expectedNeighborCount)
		}
	}
}

func TestLogOverItsLimitIsDropped(t *testing.T) {
	simulation := simtest.Model{ShardCount: 2, StepCount: 100, SendInterval: 1, EffectInterval: 1}.NewSimulation()
	for limit, expectedCount := range map[int]int{1000: 0, 100_000: 2} {
		testsupport.AssertEqual(t, "log count", len(testsupport.RequireValue(Run(simulation, Options{MaxLogBytes: limit})).Logs), expectedCount)
	}
}
