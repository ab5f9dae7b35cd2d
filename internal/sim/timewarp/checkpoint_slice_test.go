package timewarp_test

import (
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/timewarp"
	"github.com/kobaltline/twin/internal/sim/wire"
	"github.com/kobaltline/twin/test/testsupport/simtest"
)

// resumeFromSlices finishes a run on three partitions, each from its own slice.
func resumeFromSlices(t *testing.T, model sim.Model, parts [][]byte) (*sim.Result, error) {
	checkpoint, err := timewarp.DecodeCheckpoint(parts)
	if err != nil {
		return nil, err
	}
	layout := simtest.NewBlockLayout(model.LPCount, 3)
	encoded := checkpoint.EncodeSlices(&model, layout.Assignment, layout.PartitionCount)
	results := make([]*timewarp.PartitionResult, layout.PartitionCount)
	group, ctx := errgroup.WithContext(t.Context())
	for index, link := range timewarp.NewLocalLinks(layout.PartitionCount) {
		group.Go(func() error {
			slice, err := timewarp.DecodeCheckpointSlice(encoded[index])
			if err == nil {
				results[index], err = timewarp.RunPartition(ctx, model, layout, index, link, timewarp.Options{Resume: slice})
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return timewarp.MergeResults(model.LPCount, results)
}

func TestRunsResumeFromCheckpointSlices(t *testing.T) {
	resumeCount := 0
	for seed := range uint64(200) {
		model := simtest.NewRandomModel(seed)
		outcome, err := simtest.NewRandomNetwork(seed, model.LPCount).Run(model)
		if err == nil && len(outcome.Checkpoints) > 0 {
			var resumed *sim.Result
			if resumed, err = resumeFromSlices(t, model, outcome.Checkpoints[len(outcome.Checkpoints)/2]); err == nil {
				err = simtest.CompareResults(outcome.Result, resumed)
			}
			resumeCount++
		}
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	if resumeCount == 0 {
		t.Error("no run had a checkpoint")
	}
}

func FuzzDecodeCheckpointSlice(f *testing.F) {
	f.Add([]byte{5, 0, 0})
	f.Fuzz(func(t *testing.T, body []byte) {
		slice, err := timewarp.DecodeCheckpointSlice(wire.Seal(body, 2))
		if err == nil && len(slice.ListEventCounts()) > len(body) {
			t.Errorf("slice has more LPs than its %d bytes", len(body))
		}
	})
}
