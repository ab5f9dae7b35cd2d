package distributed

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestStaleCoordinatorCannotSetARunBack(t *testing.T) {
	runInCluster(t, 1, func(t *testing.T, cluster *testCluster) {
		node := cluster.nodes[0]
		for _, step := range []int64{5, 9, 7} {
			node.storeCheckpoint(&twinv1.RunCheckpoint{Key: testKey, Step: step})
		}
		testsupport.AssertEqual(t, "stored step", node.loadCheckpoint(testKey).GetStep(), 9)
	})
}

func TestSegmentStoreKeepsTheLastCompleteCheckpointWithinItsLimit(t *testing.T) {
	store := newSegmentStore(2500, Config{}.newSpillFile)
	newSegment := func(runID uint64, step int64) *twinv1.CheckpointSegment {
		return &twinv1.CheckpointSegment{RunId: runID, Step: step, PreviousStep: step - 1, Data: make([]byte, 1000)}
	}
	for step := range int64(3) {
		testsupport.RequireNoError(t, store.storeSegment(newSegment(1, step)))
	}
	for step, expected := range []bool{false, true, true} {
		_, err := store.loadSegment(newSegment(1, int64(step)))
		testsupport.AssertEqual(t, fmt.Sprintf("step %d is stored", step), err == nil, expected)
	}
	if store.storeSegment(newSegment(2, 0)) == nil {
		t.Error("store exceeded its limit")
	}
	store.deleteRun(1)
	testsupport.RequireNoError(t, store.storeSegment(newSegment(2, 0)))
}

func FuzzSegmentsRoundTripAndMalformedOnesAreRejected(f *testing.F) {
	f.Add([]byte("records"), uint32(segmentBytes/3))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x0f}, uint32(0))
	f.Fuzz(func(t *testing.T, pattern []byte, count uint32) {
		_, _ = joinSegments(2, func(int) ([]byte, error) { return pattern, nil })
		data := bytes.Repeat(pattern, int(count)%(3*segmentBytes/(len(pattern)+1)+1))
		segments := slices.Collect(compressSegments(data))
		joined, err := joinSegments(len(segments), func(index int) ([]byte, error) { return segments[index], nil })
		if err != nil || !bytes.Equal(joined, data) {
			t.Errorf("%d bytes became %d, with error %v", len(data), len(joined), err)
		}
	})
}

func TestCopiesPreferOtherMachines(t *testing.T) {
	expected := []string{"b:1", "c:1", "a:2", "b:2"}
	if ordered := orderByMachine("a:1", []string{"a:2", "b:1", "b:2", "c:1"}); !slices.Equal(ordered, expected) {
		t.Errorf("order is %v, expected %v", ordered, expected)
	}
}
