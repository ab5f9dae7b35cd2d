package phold

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/sim/sequential"
	"github.com/kobaltline/twin/internal/sim/timewarp"
	"github.com/kobaltline/twin/test/testsupport"
)

// Other kernels that use the same generator commit these numbers of events.
func TestCommitsTheReferenceCounts(t *testing.T) {
	for parameters, expected := range map[Parameters]int64{{16384, 0.25, 0.01, 256}: 4_151_479, {16384, 0.25, 1, 512}: 4_187_824} {
		outcome := testsupport.RequireValue(sequential.Execute(testsupport.RequireValue(NewSimulation(parameters, 3)), nil))
		testsupport.AssertEqual(t, fmt.Sprint("events of ", parameters), outcome.EventCount, expected)
	}
}

func TestDigestIsIndependentOfShardsAndRollbacks(t *testing.T) {
	parameters := Parameters{LPCount: 50, RemoteProbability: 0.25, Lookahead: 0.01, EndTime: 20}
	expected := testsupport.RequireValue(sequential.Execute(testsupport.RequireValue(NewSimulation(parameters, 1)), nil))
	for _, shardCount := range []int{2, 7, 64} {
		result := testsupport.RequireValue(timewarp.Run(testsupport.RequireValue(NewSimulation(parameters, shardCount)), timewarp.Options{}))
		testsupport.AssertEqual(t, "digest", ComputeDigest(result.Outcome), ComputeDigest(expected))
		if result.Stats.Rollbacks == 0 {
			t.Errorf("the run on %d shards had no rollback", shardCount)
		}
	}
}

func TestFastDelaysEqualTheirDefinition(t *testing.T) {
	successors := []successor{{delayDraw: 0}, {delayDraw: 0.5}, {delayDraw: 1 - 0x1p-53}}
	for state := range uint64(1_000_000) {
		successors = append(successors, successor{delayDraw: drawUniform(state * randomIncrement)})
	}
	for _, lookahead := range []float64{1e-6, 0.01, 1, maxTime} {
		computed := slices.Clone(successors)
		addDelays(computed, lookahead)
		for _, next := range computed {
			if expected := computeDelay(lookahead, next.delayDraw); next.time != expected {
				t.Fatalf("lookahead %g and draw %g give delay %d, expected %d", lookahead, next.delayDraw, next.time, expected)
			}
		}
	}
}

func TestInvalidParametersAreRejected(t *testing.T) {
	for _, parameters := range []Parameters{
		{0, 0.25, 1, 1}, {1, 1.5, 1, 1}, {1, math.NaN(), 1, 1}, {1, 0.25, -1, 1}, {1, 0.25, 0, 1}, {1, 0.25, 1e-9, 100}, {1, 0.25, 1, 1e7},
	} {
		if _, err := NewSimulation(parameters, 1); err == nil {
			t.Errorf("NewSimulation accepted %+v", parameters)
		}
	}
}

func BenchmarkThreads(b *testing.B) {
	for _, lpCount := range []int{16384, 131072} {
		for _, threadCount := range []int{1, 2, 4, 8, 16} {
			b.Run(fmt.Sprintf("lps=%d/threads=%d", lpCount, threadCount), func(b *testing.B) {
				simulation := testsupport.RequireValue(NewSimulation(Parameters{lpCount, 0.25, 0.01, 256}, threadCount))
				var eventCount int64
				for b.Loop() {
					eventCount += testsupport.RequireValue(timewarp.Run(simulation, timewarp.Options{ThreadCount: threadCount})).EventCount
				}
				b.ReportMetric(float64(eventCount)/b.Elapsed().Seconds()/1e6, "Mevents/s")
			})
		}
	}
}
