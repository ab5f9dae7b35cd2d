// Package phold is the PHOLD benchmark model: a fixed population of events moves among logical processes (LPs) with
// exponentially distributed delays. It uses the same generator as the kernels that it is compared with, so all commit
// the same number of events.
//
// A shard holds a contiguous block of LPs. A step covers one lookahead of virtual time, so no event causes another
// within its step.
package phold

import (
	"crypto/sha256"
	"fmt"

	"github.com/kobaltline/twin/internal/sim"
)

const (
	// timeScale is the number of virtual time units in 1.0 of PHOLD time.
	timeScale    = 1e12
	maxTime      = 1e6
	maxLPCount   = 1 << 24
	maxStepCount = 1e9
)

// Parameters defines a PHOLD run.
type Parameters struct {
	LPCount int `json:"lps"`
	// RemoteProbability is the probability that an event goes to a random LP.
	RemoteProbability float64 `json:"remote"`
	// Lookahead is the minimum delay. The mean delay is Lookahead + 1.
	Lookahead float64 `json:"lookahead"`
	EndTime   float64 `json:"end"`
}

// NewSimulation returns the model on shardCount shards.
func NewSimulation(parameters Parameters, shardCount int) (sim.Simulation, error) {
	stepLength, endTime := uint64(parameters.Lookahead*timeScale), uint64(parameters.EndTime*timeScale)
	switch {
	case parameters.LPCount < 1 || parameters.LPCount > maxLPCount:
		return sim.Simulation{}, fmt.Errorf("lps is %d, expected 1 to %d", parameters.LPCount, maxLPCount)
	case !isInRange(parameters.RemoteProbability, 1):
		return sim.Simulation{}, fmt.Errorf("remote is %g, expected 0 to 1", parameters.RemoteProbability)
	case !isInRange(parameters.Lookahead, maxTime) || !isInRange(parameters.EndTime, maxTime):
		return sim.Simulation{}, fmt.Errorf("lookahead is %g and end is %g, expected 0 to %g",
			parameters.Lookahead, parameters.EndTime, maxTime)
	case stepLength == 0 || endTime/stepLength > maxStepCount:
		return sim.Simulation{}, fmt.Errorf("lookahead is %g, expected a positive value of at least end / %g",
			parameters.Lookahead, maxStepCount)
	}
	return sim.Simulation{
		ShardCount: shardCount,
		StepCount:  int(endTime/stepLength) + 1,
		FreeWindow: computeFreeWindow(parameters, shardCount),
		NewShard: func(index int) (sim.Shard, error) {
			return newShard(parameters, stepLength, endTime, index, shardCount), nil
		},
	}, nil
}

// computeFreeWindow returns the count of steps that take as long as a round. journal/phold.md has the measurements.
func computeFreeWindow(parameters Parameters, shardCount int) int {
	const eventNanoseconds, batchNanoseconds, roundNanoseconds = 20, 20, 400_000
	// Events more than maxWindowTime ahead are nearly all undone.
	const maxWindowTime = 2.5
	shards := float64(max(shardCount, 1))
	eventCount := float64(parameters.LPCount) / shards * parameters.Lookahead / (parameters.Lookahead + 1)
	return int(min(roundNanoseconds/(eventCount*eventNanoseconds+shards*batchNanoseconds), maxWindowTime/parameters.Lookahead))
}

func isInRange(value, maximum float64) bool { return value >= 0 && value <= maximum }

// ComputeDigest returns a digest of the time of every event, in each LP's order. It does not depend on the shard count.
func ComputeDigest(outcome sim.Outcome) (digest sim.Digest) {
	hasher := sha256.New()
	for _, records := range outcome.Records {
		hasher.Write(records)
	}
	hasher.Sum(digest[:0])
	return digest
}
