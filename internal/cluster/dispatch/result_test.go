package dispatch

import (
	"slices"
	"strings"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestDeeplyNestedVerdictIsRejected(t *testing.T) {
	nested := []byte(`{"x":` + strings.Repeat("[", 4_000_000))
	if _, err := convertResult(&twinv1.TaskResult{Output: nested}); err == nil {
		t.Error("convertResult accepted the verdict; expected an error")
	}
}

func TestVerdictBatchesAreBoundedInBytes(t *testing.T) {
	const third = maxSaveBatchBytes/3 - 100
	saves := []scheduler.Save{{Result: &twinv1.TaskResult{Failure: &twinv1.TaskFailure{}}}}
	for _, size := range []int{third, third, third, third, 2 * maxSaveBatchBytes, 1, 1} {
		saves = append(saves, scheduler.Save{Result: &twinv1.TaskResult{Output: make([]byte, size)}})
	}
	quarantines, batches := groupSaves(saves)
	if expected := [][]scheduler.Save{saves[1:4], saves[4:5], saves[5:6], saves[6:]}; !slices.EqualFunc(batches, expected, slices.Equal) {
		t.Errorf("%d batches; expected batches of 3, 1, 1 and 2 verdicts in their original order", len(batches))
	}
	testsupport.AssertEqual(t, "quarantine count", len(quarantines), 1)
}
