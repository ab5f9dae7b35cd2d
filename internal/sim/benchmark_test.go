package sim_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/phold"
	"github.com/kobaltline/twin/internal/sim/sequential"
	"github.com/kobaltline/twin/internal/sim/timewarp"
	"github.com/kobaltline/twin/test/testsupport/simtest"
)

// newEmptyStepModel returns 3,000 LPs that do nothing but tick 2,160 times and publish to 20
// subscribers every publishPeriod ticks, so that all measured time is the kernel's.
func newEmptyStepModel(publishPeriod int64) sim.Model {
	const lpCount, tick, tickCount, fanOut = 3000, 10_000, 2160, 20
	lps := make([]simtest.ScriptedLP, lpCount)
	for id := range lps {
		lps[id] = simtest.ScriptedLP{Value: int64(id % 4), OnStep: func(lp *simtest.ScriptedLP, ctx *sim.Context, _ []sim.Event) {
			if lp.Timer, lp.Value = ctx.Now()+tick, lp.Value+1; lp.Value == publishPeriod {
				lp.Value = 0
				ctx.Publish(sim.TopicID(ctx.Self()), tick, 0, sim.Payload{1})
			}
		}}
	}
	model, random := simtest.NewScriptedModel(tick*tickCount, lps...), simtest.NewRandom(1)
	model.Subscribers = make([][]sim.LPID, lpCount)
	for topic := range model.Subscribers {
		for _, id := range random.Perm(lpCount)[:fanOut] {
			model.Subscribers[topic] = append(model.Subscribers[topic], sim.LPID(id))
		}
	}
	return model
}

// runOnPartitions runs model on Time Warp, or on the sequential engine if partitionCount is 0.
func runOnPartitions(ctx context.Context, model sim.Model, partitionCount int) (*sim.Result, error) {
	if partitionCount == 0 {
		return sequential.Run(ctx, model, sequential.Options{})
	}
	return timewarp.RunLocal(ctx, model, simtest.NewBlockLayout(model.LPCount, partitionCount), timewarp.Options{})
}

func benchmarkEngines(b *testing.B, model sim.Model) {
	for _, partitionCount := range []int{0, 1, 4, 16} {
		b.Run(fmt.Sprintf("partitions=%d", partitionCount), func(b *testing.B) {
			var stats sim.Stats
			for b.Loop() {
				result, err := runOnPartitions(b.Context(), model, partitionCount)
				if err != nil {
					b.Fatal(err)
				}
				stats.Add(result.Stats)
			}
			b.ReportMetric(float64(stats.EventsCommitted)/b.Elapsed().Seconds()/1e6, "Mevents/s")
			b.ReportMetric(100*float64(stats.EventsCommitted)/float64(stats.EventsExecuted), "%committed")
			b.ReportMetric(float64(stats.GVTRounds), "rounds")
		})
	}
}

func BenchmarkTimers(b *testing.B)       { benchmarkEngines(b, newEmptyStepModel(0)) }
func BenchmarkPublications(b *testing.B) { benchmarkEngines(b, newEmptyStepModel(4)) }

func BenchmarkPHOLD(b *testing.B) {
	for _, parameters := range []phold.Parameters{
		{LPCount: 16_384, RemoteProbability: 0.25, Lookahead: 0.01, EndTime: 2048},
		{LPCount: 131_072, RemoteProbability: 0.25, Lookahead: 0.01, EndTime: 256},
	} {
		model, err := phold.NewModel(parameters)
		if err != nil {
			b.Fatal(err)
		}
		b.Run(fmt.Sprintf("lps=%d", parameters.LPCount), func(b *testing.B) { benchmarkEngines(b, model) })
	}
}
