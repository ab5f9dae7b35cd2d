// Package sequential is the reference engine: one goroutine executes all steps in order and never rolls back. Every
// other way to execute a run must reproduce its outcome.
package sequential

import "github.com/kobaltline/twin/internal/sim"

// Execute runs all shards of simulation on the calling goroutine, step by step. It calls beforeStep,
// unless that is nil, before each step; an error from it ends the run.
func Execute(simulation sim.Simulation, beforeStep func(step int) error) (sim.Outcome, error) {
	if err := simulation.Validate(); err != nil {
		return sim.Outcome{}, err
	}
	count := simulation.ShardCount
	shards, inputs, outputs := make([]sim.Shard, count), make([][]sim.Batch, count), make([]sim.Output, count)
	for index := range shards {
		shard, err := simulation.NewShard(index)
		if err != nil {
			return sim.Outcome{}, err
		}
		shards[index], inputs[index], outputs[index].Batches = shard, make([]sim.Batch, count), make([]sim.Batch, count)
	}
	for step := range simulation.StepCount {
		if beforeStep != nil {
			if err := beforeStep(step); err != nil {
				return sim.Outcome{}, err
			}
		}
		for index, shard := range shards {
			if err := sim.ExecuteStep(shard, step, inputs[index], &outputs[index]); err != nil {
				return sim.Outcome{}, err
			}
		}
		deliverBatches(outputs, inputs)
	}
	var outcome sim.Outcome
	for _, output := range outputs {
		outcome.Records = append(outcome.Records, output.Records)
		outcome.EventCount += output.EventCount
	}
	return outcome, simulation.VerifyCalls()
}

// deliverBatches swaps each batch with the one that its receiver has consumed, whose memory the sender reuses.
func deliverBatches(outputs []sim.Output, inputs [][]sim.Batch) {
	for sender, output := range outputs {
		for receiver, batch := range output.Batches {
			inputs[receiver][sender], output.Batches[receiver] = batch, inputs[receiver][sender]
		}
	}
}
