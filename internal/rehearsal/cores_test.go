package rehearsal

import (
	"testing"

	"github.com/kobaltline/twin/internal/base/runqueue"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestRunThatSavesMemoryLeavesIdleCoresUnused(t *testing.T) {
	for savesMemory, expected := range map[bool]int{false: 8, true: 1} {
		x := &execution{Executor: Executor{SavesMemory: savesMemory}}
		testsupport.AssertEqual(t, "core count", x.claimCores(runqueue.New(8).NewTicket(0).Enqueue(false), 8, nil), expected)
	}
}
