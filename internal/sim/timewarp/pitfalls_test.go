package timewarp

// Each test in this file reproduces a defect that another simulation kernel has shipped. The random runs cover an order
// that depends on the placement, and checkpoints of a resumed run. The fleet model's golden digests cover map order and
// differences between architectures.

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/simtest"
)

// stragglerStep is the step in which the subject receives its only input.
const stragglerStep = 5

// runWithStraggler executes 10 steps without limits. Shard 0 sends 7 to the subject, shard 1, which has by then run to
// the end with State 0, and now sets State to 7. Shard 2 records what the subject sends.
func runWithStraggler(subject simtest.Script) (clusterResult, error) {
	simulation := simtest.NewScriptedSimulation(3, 10, func(shard *simtest.ScriptedShard, step int, inputs []sim.Batch, output *sim.Output) error {
		switch {
		case shard.Index == 0 && step == stragglerStep-1:
			output.Batches[1] = append(output.Batches[1], 7)
		case shard.Index == 1:
			for _, word := range inputs[0] {
				shard.State += uint64(word)
			}
			return subject(shard, step, inputs, output)
		case shard.Index == 2 && len(inputs[1]) > 0:
			output.Records = fmt.Append(output.Records, step, inputs[1])
		}
		return nil
	})
	return runNodes(simulation, Options{Placement: []int{0, 1, 2}, Limits: Limits{DisableWindow: true, DisableCredits: true}})
}

func TestCorrectionReplacesExactlyTheBatchThatChanged(t *testing.T) {
	for name, test := range map[string]struct {
		speculative, final   sim.Batch
		expectedRecords      string
		expectedAntiMessages int64
	}{
		"resent with another value":  {sim.Batch{1}, sim.Batch{2}, "7 [2]9 [1]", 1},
		"canceled":                   {sim.Batch{1}, nil, "9 [1]", 1},
		"added before a later batch": {nil, sim.Batch{2}, "7 [2]9 [1]", 0},
		"one of equal words altered": {sim.Batch{1, 1, 1}, sim.Batch{1, 2, 1}, "7 [1 2 1]9 [1]", 1},
		"reproduced":                 {sim.Batch{1}, sim.Batch{1}, "7 [1]9 [1]", 0},
	} {
		result, err := runWithStraggler(func(shard *simtest.ScriptedShard, step int, _ []sim.Batch, output *sim.Output) error {
			batches := map[[2]uint64]sim.Batch{{6, 0}: test.speculative, {6, 7}: test.final, {8, 0}: {1}, {8, 7}: {1}}
			output.Batches[2] = append(output.Batches[2], batches[[2]uint64{uint64(step), shard.State}]...)
			return nil
		})
		testsupport.RequireNoError(t, err)
		testsupport.AssertEqual(t, name+": records", string(result.Records[2]), test.expectedRecords)
		testsupport.AssertEqual(t, name+": anti-messages", result.Stats.AntiMessages, test.expectedAntiMessages)
	}
}

func TestRollbackFromTheEndUndoesTheLastStep(t *testing.T) {
	result, err := runWithStraggler(func(shard *simtest.ScriptedShard, step int, _ []sim.Batch, output *sim.Output) error {
		if step == 9 {
			shard.State += 100
			output.Batches[2] = append(output.Batches[2], 1)
			output.Records = fmt.Append(output.Records, shard.State)
			output.EventCount++
		}
		return nil
	})
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "outcome", fmt.Sprintf("%q %d", result.Records, result.EventCount), `["" "107" ""] 1`)
}

func TestCoastForwardDetectsUnsavedState(t *testing.T) {
	var unsavedCount uint32
	_, err := runWithStraggler(func(_ *simtest.ScriptedShard, _ int, _ []sim.Batch, output *sim.Output) error {
		unsavedCount++
		output.Batches[2] = append(output.Batches[2], unsavedCount)
		return nil
	})
	if err == nil || !strings.Contains(err.Error(), "shard 1 sent other batches") {
		t.Errorf("error = %v; expected one that names shard 1", err)
	}
}

func TestOnlyAFailureOnFinalInputsEndsTheRun(t *testing.T) {
	errAssertion := errors.New("assertion failed")
	for name, fail := range map[string]func() error{"error": func() error { return errAssertion }, "panic": func() error { panic(errAssertion) }} {
		for _, failingStep := range []int{stragglerStep, 8} {
			for failingState, isFinal := range map[uint64]bool{0: false, 7: true} {
				_, err := runWithStraggler(func(shard *simtest.ScriptedShard, step int, _ []sim.Batch, _ *sim.Output) error {
					if step == failingStep && shard.State == failingState || shard.State > 7 {
						shard.State = 1000
						return fail()
					}
					return nil
				})
				if (err != nil) != isFinal || isFinal && !strings.Contains(err.Error(), errAssertion.Error()) {
					t.Errorf("%s in step %d with State %d: error = %v", name, failingStep, failingState, err)
				}
			}
		}
	}
}

func TestUnverifiedCallsYieldNeitherCheckpointNorResult(t *testing.T) {
	errUnverified := errors.New("a repeated call had another reply")
	simulation := simtest.Model{ShardCount: 2, StepCount: 10, SendInterval: 1, EffectInterval: 1}.NewSimulation()
	simulation.Verify = func() error { return errUnverified }
	_, err := Run(simulation, Options{})
	testsupport.RequireError(t, err, errUnverified)
	result, err := runNodes(simulation, Options{Placement: []int{0, 1}, BeforeRound: func(node *Node) error {
		node.RequestCheckpoint()
		return nil
	}})
	testsupport.RequireError(t, err, errUnverified)
	testsupport.AssertEqual(t, "checkpoint count", len(result.checkpoints), 0)
}
