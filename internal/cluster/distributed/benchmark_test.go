package distributed

import (
	"context"
	"log/slog"
	"strconv"
	"sync"
	"testing"

	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/partitioning"
	"github.com/kobaltline/twin/internal/sim/phold"
	"github.com/kobaltline/twin/internal/sim/timewarp"
	"github.com/kobaltline/twin/test/testsupport"
)

// takeCheckpoint returns the parts of the first checkpoint after half of the model's end time.
func takeCheckpoint(ctx context.Context, model sim.Model, layout timewarp.Layout) (parts [][]byte) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	_, _ = timewarp.RunLocal(ctx, model, layout, timewarp.Options{
		IsCheckpointRequested: func() bool { return true },
		OnCheckpoint: func(cutTime sim.Time, part []byte) {
			mutex.Lock()
			defer mutex.Unlock()
			if len(parts) == layout.PartitionCount {
				cancel()
			} else if cutTime > model.EndTime/2 {
				parts = append(parts, part)
			}
		},
	})
	return parts
}

// BenchmarkPlanRecovery measures the coordinator's work from the last part of a checkpoint of
// 200,000 LPs to the plan of an attempt without one of 200 workers.
func BenchmarkPlanRecovery(b *testing.B) {
	const partitionCount = 200
	model := testsupport.RequireValue(phold.NewModel(phold.Parameters{LPCount: 200_000, EndTime: 1, RemoteProbability: 0.25, Lookahead: 0.1}))
	layout := timewarp.Layout{PartitionCount: partitionCount, Assignment: partitioning.Assign(&model, partitionCount, nil)}
	parts := takeCheckpoint(b.Context(), model, layout)
	addresses := make([]string, partitionCount-1)
	for index := range addresses {
		addresses[index] = strconv.Itoa(index)
	}
	node := &Node{config: Config{Logger: slog.New(slog.DiscardHandler)}}
	job := Job{Model: model, PlacePartitions: PlaceRoundRobin(addresses, len(addresses)), Account: cpumeter.New(cpumeter.ReadProcessTime).NewAccount()}
	b.ReportAllocs()
	for b.Loop() {
		r := &run{node: node, job: job, assignment: layout.Assignment, replicator: node.startReplicator(Replication{})}
		testsupport.RequireNoError(b, r.adoptCheckpoint(parts, 1))
		planned := r.newAttempt(b.Context(), 2)
		b.ReportMetric(float64(len(planned.encodedAssignment)+len(planned.resumeSlices[0])), "bytes/worker")
		r.replicator.stop(false)
	}
}
