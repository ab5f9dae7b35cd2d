package pushsim

import (
	"testing"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestCompletionWaitsForTheHostsOfAnotherRolloutsRollback(t *testing.T) {
	for _, isHalted := range []bool{false, true} {
		f := newFleet(t, "mode=old", 8)
		f.pushValues("A", "mode=new", serial)
		f.startValues("B", "size=new", serial)
		f.waitForHolders("size=new", 1)
		testsupport.RequireNoError(t, f.revertRollout("A"))
		if isHalted {
			f.haltRollout("A")
			f.advanceTime(60)
			f.resumeRollout("A")
		}
		f.waitUntil("the end of the revert", func() bool { return f.statuses["A"] == plan.StatusReverted })
		f.requireHolders("mode=new", 0)
		f.waitUntil("the completion", func() bool { return f.statuses["B"] == plan.StatusComplete })
		f.requireHolders("mode=old size=new", 8)
	}
}

func TestRollbackKeepsARunningRolloutThatWasRehearsedAlone(t *testing.T) {
	f := newFleet(t, "mode=old size=old", 1)
	f.startValues("A", "mode=new", observableSerial)
	f.waitForHolders("mode=new", 1)
	f.advanceTime(2)
	f.haltRollout("A")
	f.startValues("B", "size=new", observableSerial)
	f.waitForHolders("mode=new size=new", 1)
	f.advanceTime(2)
	f.haltRollout("B")
	f.revertRollouts("A")
	f.requireFiles("mode=old size=new")
}
