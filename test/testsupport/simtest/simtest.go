// Package simtest provides random simulations for tests of the kernel and of distributed runs.
package simtest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/sequential"
)

// Model describes a simulation whose shards send random batches, and record all that they receive.
type Model struct {
	Seed                  uint64
	ShardCount, StepCount int
	// A shard sends in about one of SendInterval steps. About one of EffectInterval received words changes all that the
	// receiver sends afterwards.
	SendInterval, EffectInterval uint64
	// ChangeStep, unless it is 0, changes what shard 0 sends from that step on, as a candidate differs from its control.
	ChangeStep int
}

// NewRandomModel returns a model whose traffic ranges from every step to almost none.
func NewRandomModel(seed uint64, shardCount int) Model {
	random := rand.New(rand.NewPCG(seed, 0))
	return Model{
		Seed: seed, ShardCount: shardCount, StepCount: 1 + random.IntN(300),
		SendInterval: 1 << random.IntN(9), EffectInterval: 1 << random.IntN(6),
	}
}

// NewSimulation returns the model's simulation.
func (m Model) NewSimulation() sim.Simulation {
	return NewScriptedSimulation(m.ShardCount, m.StepCount, m.executeStep)
}

func (m Model) executeStep(shard *ScriptedShard, step int, inputs []sim.Batch, output *sim.Output) error {
	for sender, batch := range inputs {
		for _, word := range batch {
			output.Records = fmt.Appendln(output.Records, step, sender, word)
			output.EventCount++
			if uint64(word)%m.EffectInterval == 0 {
				shard.State = sim.Mix64(shard.State + uint64(word))
			}
		}
	}
	if shard.Index == 0 && step == m.ChangeStep && step > 0 {
		shard.State++
	}
	output.EventCount++
	random := rand.NewPCG(uint64(sim.Seed(m.Seed).Derive(uint64(shard.Index)).Derive(uint64(step))), shard.State)
	if random.Uint64()%m.SendInterval != 0 {
		return nil
	}
	for range 1 + random.Uint64()%4 {
		batch := &output.Batches[random.Uint64()%uint64(m.ShardCount)]
		*batch = append(*batch, uint32(random.Uint64()))
	}
	return nil
}

// Script is the step function of a ScriptedShard.
type Script func(shard *ScriptedShard, step int, inputs []sim.Batch, output *sim.Output) error

// ScriptedShard is a sim.Shard whose whole state is one integer.
type ScriptedShard struct {
	Index  int
	State  uint64
	script Script
}

// NewScriptedSimulation returns a simulation of ScriptedShards.
func NewScriptedSimulation(shardCount, stepCount int, script Script) sim.Simulation {
	return sim.Simulation{ShardCount: shardCount, StepCount: stepCount, NewShard: func(index int) (sim.Shard, error) {
		return &ScriptedShard{Index: index, script: script}, nil
	}}
}

// Step implements sim.Shard.
func (s *ScriptedShard) Step(step int, inputs []sim.Batch, output *sim.Output) error {
	return s.script(s, step, inputs, output)
}

// Save implements sim.Shard.
func (s *ScriptedShard) Save(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(buffer, s.State)
}

// Restore implements sim.Shard.
func (s *ScriptedShard) Restore(state []byte) error {
	s.State = binary.LittleEndian.Uint64(state)
	return nil
}

// CompareWithSequential returns an error unless actual is the sequential engine's outcome of simulation.
func CompareWithSequential(simulation sim.Simulation, actual sim.Outcome) error {
	expected, err := sequential.Execute(simulation, nil)
	if err != nil {
		return err
	}
	if actual.EventCount != expected.EventCount || !slices.EqualFunc(actual.Records, expected.Records, bytes.Equal) {
		return fmt.Errorf("outcome has %d events and records %.200q: expected %d and %.200q",
			actual.EventCount, actual.Records, expected.EventCount, expected.Records)
	}
	return nil
}
