package pushsim

import (
	"testing"

	"github.com/kobaltline/twin/internal/push/gate"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/pushsim/checker"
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

func TestRehearsedRevertKeepsTheRunningRolloutsOfItsHosts(t *testing.T) {
	f := newFleet(t, "banner=old level=old mode=old size=old", 1)
	f.pushValues("A", "mode=new", atOnce)
	// This later change makes the revert need a rehearsal.
	f.pushValues("B", "banner=new", atOnce)
	for _, started := range [][2]string{{"C", "size=new"}, {"D", "level=new"}} {
		f.startValues(started[0], started[1], observableSerial)
		f.waitForHolders(started[1], 1)
		f.advanceTime(2)
		f.haltRollout(started[0])
	}
	f.revertRollouts("A")
	f.requireFiles("banner=new level=new mode=old size=new")
}

func TestRevertKeepsNoValueThatAStageDeliveredDuringItsRehearsal(t *testing.T) {
	f := newFleet(t, "banner=old level=old size=old", 1)
	f.pushValues("A", "level=new", atOnce)
	f.pushValues("B", "banner=new", atOnce)
	f.getRehearsalDuration = func(rehearsal gate.Rehearsal) int {
		if rehearsal.Step.Kind == plan.StepRevert {
			return 40
		}
		return 1
	}
	testsupport.RequireNoError(t, f.revertRollout("A"))
	f.startValues("C", "version=new", observableSerial)
	f.waitForHolders("level=new version=new", 1)
	f.advanceTime(2)
	f.haltRollout("C")
	f.waitUntil("the end of the revert", func() bool { return f.statuses["A"] == plan.StatusReverted })
	f.requireFiles("banner=new level=old size=old")
}

func TestRevertUnderAHaltReachesImagesWithItsRemoval(t *testing.T) {
	for _, removal := range []string{"size=", "db="} {
		f := newFleet(t, "db.host=old mode=old size=old", 3)
		f.pushValues("A", "mode=broken "+removal, atOnce)
		image := f.findAgent("h0").file
		f.haltRollout("")
		f.revertRollouts("A")
		f.addHost(checker.Host{Name: "new", Service: "web", Zone: zones[0]}, image)
		f.requireFiles("db.host=old mode=old size=old")
	}
}
