package pushsim

import (
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/testsupport"
)

// removeRecords deletes those of hosts that are away, as the leader does after a day.
func (f fleet) removeRecords(names ...string) {
	f.setHostsConnected(false, names...)
	f.advanceTime(2 * pollInterval)
	testsupport.RequireNoError(f.t, f.removeHosts(names...))
}

func TestHostCatchesUpAfterItsRecordWasRemoved(t *testing.T) {
	f := newFleet(t, "banner=old mode=old size=old", 4)
	f.addWebHost("away", "banner=own mode=own size=own")
	f.advanceTime(2)
	f.pushValues("A", "mode=first", atOnce)
	f.pushValues("B", "banner=new", atOnce)
	f.revertRollouts("B")
	f.removeRecords("away")
	f.pushValues("C", "mode=second size=new", atOnce)
	f.connectAgents()
	f.requireFiles("banner=old mode=second size=new", "away", "banner=own mode=second size=new")
	f.requireDriftedHosts("")
	f.revertRollouts("C", "A")
	f.requireFiles("banner=old mode=old size=old", "away", "banner=own mode=own size=own")
}

func TestHostKeepsItsEditsAfterItsRecordWasRemoved(t *testing.T) {
	f := newFleet(t, "banner=old mode=old size=old", 4)
	f.pushValues("A", "mode=first", atOnce)
	f.addWebHost("copied", "banner=old mode=first size=old")
	f.pushValues("B", "size=new", atOnce)
	f.editHosts("mode", "old", "h0", "copied")
	f.editHosts("size", "edited", "h1")
	f.removeRecords("h0", "h1", "copied")
	f.pushValues("C", "banner=new size=last", atOnce)
	f.connectAgents()
	f.requireFiles("banner=new mode=first size=last", "h0 copied", "banner=new mode=old size=last", "h1", "banner=new mode=first size=edited")
	f.requireDriftedHosts("copied h0 h1")
}

func TestReleaseIgnoresTheValuesOfDepartedHosts(t *testing.T) {
	f := newFleet(t, "repair.startup_grace=10s", 3)
	departed := f.addWebHost("departed", "repair.startup_grace=2m")
	f.advanceTime(2)
	f.pushValues("A", "repair.startup_grace=30s", atOnce)
	f.revertRollouts("A")
	releasePath := func() error {
		f.storeRecording(nil)
		f.recording.Fleet.Defaults = spec.Settings{"repair.startup_grace": "10s"}
		return f.releasePath("web", "repair")
	}
	testsupport.RequireError(t, releasePath(), plan.ErrRefused)
	f.removeHost(departed)
	testsupport.RequireNoError(t, releasePath())
}

func TestEditOfADepartedHostRefusesNoRevert(t *testing.T) {
	for _, isAdoptedFirst := range []bool{false, true} {
		f := newFleet(t, "banner=old mode=old", 4)
		f.pushValues("A", "banner=new", atOnce)
		f.pushValues("B", "mode=new", atOnce)
		if f.editHosts("mode", "edited", "h3"); isAdoptedFirst {
			testsupport.RequireNoError(t, f.adoptDrift("web"))
		}
		f.removeHost(f.findAgent("h3"))
		f.editHosts("banner", "edited", "h0", "h1", "h2")
		testsupport.RequireNoError(t, f.adoptDrift("web"))
		testsupport.AssertEqual(t, "last adoption", f.listAdoptions()[0], " web: banner")
		f.revertRollouts("B")
		f.requireFiles("banner=edited mode=old")
	}
}

func TestAdoptionEndsTheDriftOfAMovedHostWithoutPeers(t *testing.T) {
	f := newFleet(t, "mode=old", 2)
	f.pushValues("A", "mode=pushed", atOnce)
	moved := f.findAgent("h0")
	moved.setConnected(false)
	moved.eraseDataDirectory()
	moved.moveToService("api")
	moved.setConnected(true)
	f.advanceTime(4 * pollInterval)
	testsupport.AssertEqual(t, "drift count", len(f.getState().ListDrift("api")), 1)
	testsupport.RequireNoError(t, f.adoptDrift("api"))
	f.requireFiles("mode=pushed")
	testsupport.AssertEqual(t, "drift after the adoption", f.getState().ListDrift("api"), nil)
}

func TestLostValueOfADepartedHostRefusesNoRevert(t *testing.T) {
	f := newFleet(t, "mode=old", 3)
	f.returnToOldDisk()
	f.createBackup()
	f.restoreAndWait()
	f.resumeRollout("")
	f.pushValues("C", "size=new", atOnce)
	f.requireRefusedRevert("C")
	f.removeHost(f.findAgent("h0"))
	f.storeRecording(nil)
	f.revertRollouts("C")
}

func TestHostWithoutARecordTakesNoPushedValueForItsOwn(t *testing.T) {
	runCases(t, map[string]func(t *testing.T){
		"replaced value": func(t *testing.T) {
			f := newFleet(t, "mode=old", 3)
			f.pushValues("A", "mode=first", atOnce)
			f.addWebHost("copied", "mode=first")
			f.pushValues("B", "mode=second", atOnce)
			f.removeRecords("copied")
			f.pushValues("C", "mode=third", atOnce)
			f.connectAgents()
			f.requireFiles("mode=third")
			f.revertRollouts("C", "B", "A")
			f.requireFiles("mode=old")
		},
		"value of another zone": func(t *testing.T) {
			f := newFleet(t, "mode=old", 4)
			f.pushToZone("A", "mode=first", zones[1])
			f.addWebHost("copied", "mode=first")
			f.requireFiles("mode=old", "h1 h3", "mode=first")
			f.pushToZone("B", "mode=second", zones[0])
			f.removeRecords("copied")
			f.revertRollouts("B")
			f.connectAgents()
			f.requireFiles("mode=old", "h1 h3", "mode=first")
		},
	})
}
