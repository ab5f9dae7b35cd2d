package distributed

import (
	"slices"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rpc/transport"
)

func TestCheckpointStoreKeepsLatestWithinItsLimit(t *testing.T) {
	store := newCheckpointStore(1500)
	storeCopy := func(key string, cutTime int64) error {
		return store.storeCheckpoint(&twinv1.RunCheckpoint{Key: key, CutTime: cutTime, Parts: [][]byte{make([]byte, 1000)}})
	}
	for _, cutTime := range []int64{5, 9, 7} {
		if err := storeCopy("a", cutTime); err != nil {
			t.Fatal(err)
		}
	}
	if cutTime := store.loadCheckpoint("a").GetCutTime(); cutTime != 9 {
		t.Errorf("stored cut time is %d, expected 9", cutTime)
	}
	if storeCopy("b", 1) == nil {
		t.Error("store exceeded its limit")
	}
	store.deleteCheckpoint("a")
	if err := storeCopy("b", 1); err != nil {
		t.Error(err)
	}
}

func TestCopiesPreferOtherMachines(t *testing.T) {
	expected := []string{"b:1", "c:1", "a:2", "b:2"}
	if ordered := orderByMachine("a:1", []string{"a:2", "b:1", "b:2", "c:1"}); !slices.Equal(ordered, expected) {
		t.Errorf("order is %v, expected %v", ordered, expected)
	}
}

func TestBatchesOfOtherAttemptsAreDropped(t *testing.T) {
	node := &Node{config: Config{Address: "a:1"}}
	hosted := node.hostAttempt(t.Context(), &twinv1.AttemptPlan{RunId: 9, Attempt: 2, Addresses: []string{"a:1", "b:1"}}, nil)
	defer hosted.close()
	for _, route := range []transport.Route{{Run: 9, Attempt: 1}, {Run: 8, Attempt: 2}, {Run: 9, Attempt: 2, Destination: 1}, {Run: 9, Attempt: 2, Destination: 2}} {
		node.deliverBatch(route, []byte("stale"))
	}
	node.deliverBatch(transport.Route{Run: 9, Attempt: 2}, []byte("current"))
	if frames := hosted.mailboxes[0].Poll(); len(frames) != 1 || string(frames[0]) != "current" {
		t.Errorf("mailbox has %q, expected only the current attempt's batch", frames)
	}
}
