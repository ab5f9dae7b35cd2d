package pushsim

import (
	"testing"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestHostThatMovesAndLosesItsAgentsDataShowsDrift(t *testing.T) {
	f := newFleet(t, "mode=old", 3)
	f.pushValues("A", "mode=pushed", atOnce)
	erased, reimaged := f.findAgent("h0"), f.findAgent("h1")
	f.setHostsConnected(false, "h0", "h1")
	erased.eraseDataDirectory()
	reimaged.reimage(parseDocument("mode=own"))
	erased.moveToService("api")
	reimaged.moveToService("api")
	f.setHostsConnected(true, "h0", "h1")
	f.advanceTime(4 * pollInterval)
	f.requireFiles("mode=pushed", "h1", "mode=own")
	drift := f.getState().ListDrift("api")
	testsupport.AssertEqual(t, "drift count", len(drift), 1)
	testsupport.AssertEqual(t, "drift", []string{drift[0].Host, string(drift[0].From), string(drift[0].To)}, []string{"h0", `"pushed"`, `"old"`})
	erased.editFile("mode", "old")
	f.advanceTime(2 * pollInterval)
	testsupport.AssertEqual(t, "drift after the correction", f.getState().ListDrift("api"), nil)
}

func TestMovedHostWithTheValueOfItsNewServiceShowsNoDrift(t *testing.T) {
	f := newFleet(t, "mode=old", 4)
	for _, name := range []string{"h1", "h2"} {
		f.findAgent(name).reimage(parseDocument("mode=pushed"))
		f.findAgent(name).moveToService("api")
	}
	f.advanceTime(2 * pollInterval)
	f.pushValues("A", "mode=pushed", atOnce)
	f.setHostsConnected(false, "h0")
	f.findAgent("h0").reimage(parseDocument("mode=pushed"))
	f.findAgent("h0").moveToService("api")
	f.setHostsConnected(true, "h0")
	f.advanceTime(4 * pollInterval)
	f.requireFiles("mode=pushed")
	testsupport.AssertEqual(t, "drift", f.getState().ListDrift("api"), nil)
}

func TestLostWriteOutlastsAnErasureBeforeTheFirstReportAfterARestore(t *testing.T) {
	f := newFleet(t, "mode=old", 3)
	f.pushValues("A", "mode=first", atOnce)
	f.createBackup()
	f.pushValues("L", "mode=lost", atOnce)
	a := f.findAgent("h0")
	a.setConnected(false)
	f.restoreAndWait()
	a.eraseDataDirectory()
	a.setConnected(true)
	f.addWebHost("older-image", "mode=old")
	f.advanceTime(2 * pollInterval)
	f.resumeRollout("")
	f.requireFiles("mode=lost", "older-image", "mode=first")
	f.requireDriftedHosts("h0 h1 h2")
}

func TestHostThatMissesARevertAfterARestoreRollsBack(t *testing.T) {
	f := prepareBackup(t, false)
	f.setHostsConnected(false, "h5")
	f.restoreAndWait()
	f.revertRollouts("A")
	f.resumeRollout("")
	f.setHostsConnected(true, "h5")
	f.advanceTime(4 * pollInterval)
	f.requireFiles("mode=old")
	f.requireDriftedHosts("")
}

func TestRevertOfTheBackupWithdrawsNoLaterPushOfItsValue(t *testing.T) {
	f := newFleet(t, "mode=old", 3)
	f.pushValues("A", "mode=new", atOnce)
	f.revertRollouts("A")
	f.createBackup()
	f.pushValues("L", "mode=new", atOnce)
	f.restoreAndWait()
	f.resumeRollout("")
	f.requireFiles("mode=new")
	f.requireDriftedHosts("h0 h1 h2")
}

func TestImageKeepsItsOwnValueOfARevertedKey(t *testing.T) {
	f := newFleet(t, "mode=common", 3)
	reimaged := f.addWebHost("own", "mode=own")
	f.advanceTime(5)
	f.pushValues("A", "mode=first", atOnce)
	f.pushValues("B", "mode=second", atOnce)
	f.revertRollouts("B", "A")
	reimaged.reimage(parseDocument("mode=own"))
	f.addWebHost("new", "mode=own")
	f.addWebHost("copy-a", "mode=first")
	f.addWebHost("copy-b", "mode=second")
	f.addWebHost("lacking", "size=own")
	f.advanceTime(4 * pollInterval)
	f.requireFiles("mode=common", "own new", "mode=own", "lacking", "mode=common size=own")
	f.requireDriftedHosts("")
	f.pushValues("C", "mode=third", atOnce)
	f.requireStatus("C", plan.StatusComplete)
	f.requireHolders("mode=third", 8)
	f.revertRollouts("C")
	f.requireFiles("mode=common", "own new", "mode=own", "lacking", "mode=common size=own")
}

func TestImageKeepsNoAbortedValueOfARevertedKey(t *testing.T) {
	f := newFleet(t, "mode=common", 3)
	f.startValues("A", "mode=aborted", observableSerial)
	f.waitForHolders("mode=aborted", 1)
	f.advanceTime(2)
	testsupport.RequireNoError(t, f.abortRollout("A"))
	for _, a := range f.agents {
		if a.file["mode"] == "aborted" {
			a.reimage(parseDocument("mode=common"))
		}
	}
	f.advanceTime(2 * pollInterval)
	f.pushValues("B", "mode=new", atOnce)
	f.revertRollouts("B")
	f.addWebHost("copy", "mode=aborted")
	f.advanceTime(2 * pollInterval)
	f.requireFiles("mode=common")
}

func TestMovedHostKeepsNoPushedValueInARevertedKey(t *testing.T) {
	f := newFleet(t, "mode=common", 3)
	f.pushValues("A", "mode=pushed", atOnce)
	f.addHost(checker.Host{Name: "api-0", Service: "api", Zone: zones[0]}, parseDocument("mode=api"))
	f.advanceTime(2 * pollInterval)
	change := newChange("B", "mode=reverted", atOnce, "")
	change.Services = []string{"api"}
	testsupport.RequireNoError(t, f.queueRollout(change, plan.Request{}))
	f.waitUntilIdle()
	f.revertRollouts("B")
	f.setHostsConnected(false, "h0")
	f.findAgent("h0").eraseDataDirectory()
	f.findAgent("h0").moveToService("api")
	f.setHostsConnected(true, "h0")
	f.advanceTime(4 * pollInterval)
	f.requireFiles("mode=pushed", "h0 api-0", "mode=api")
}
