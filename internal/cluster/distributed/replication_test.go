package distributed

import (
	"slices"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

func TestCheckpointStoreKeepsLatestWithinItsLimit(t *testing.T) {
	store := newCheckpointStore(1500)
	storeCopy := func(key string, step int64) error {
		return store.storeCheckpoint(&twinv1.RunCheckpoint{Key: key, Step: step, Parts: [][]byte{make([]byte, 1000)}})
	}
	for _, step := range []int64{5, 9, 7} {
		if err := storeCopy("a", step); err != nil {
			t.Fatal(err)
		}
	}
	if step := store.loadCheckpoint("a").GetStep(); step != 9 {
		t.Errorf("stored step is %d, expected 9", step)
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
