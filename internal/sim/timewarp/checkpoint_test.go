package timewarp

import (
	"testing"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/phold"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestCutFollowsTheExecutedStepsWithinReachOfGVT(t *testing.T) {
	state := gvtState{bounds: timeBounds{minimum: 90, horizon: 95}}
	for latestStep, expected := range map[sim.Time]sim.Time{0: 105, 120: 121, 1000: 141} {
		result := gvtSummary{timeBounds: timeBounds{minimum: 100, horizon: 105}, latestStep: latestStep}
		testsupport.AssertEqual(t, "cut time", state.chooseCutTime(&result), expected)
	}
}

func TestResumedPartitionStartsWithHalfOfTheSavedWindow(t *testing.T) {
	model := testsupport.RequireValue(phold.NewModel(phold.Parameters{LPCount: 1, EndTime: 32, Lookahead: 0.01}))
	layout := Layout{PartitionCount: 1, Assignment: []int{0}}
	original := testsupport.RequireValue(NewPartition(model, layout, 0, nil, Options{}))
	original.throttle.window *= 64
	checkpoint := testsupport.RequireValue(DecodeCheckpoint([][]byte{original.encodeCheckpointPart(0)}))
	slice := testsupport.RequireValue(DecodeCheckpointSlice(checkpoint.EncodeSlices(&model, layout.Assignment, 1)[0]))
	resumed := testsupport.RequireValue(NewPartition(model, layout, 0, nil, Options{Resume: slice}))
	testsupport.AssertEqual(t, "window", resumed.throttle.window, original.throttle.window/2)
}
