package pushsim

import (
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestDisconnectedHostsCountAgainstTheDefaultOfANewKey(t *testing.T) {
	for absentCount, expected := range map[int]string{1: "mode=old", 3: "mode=image"} {
		f := newFleet(t, "mode=old", 5)
		f.storeRecording(nil)
		f.setHostsConnected(false, []string{"h2", "h3", "h4"}[:absentCount]...)
		f.startValues("A", "mode=new", slowSerial)
		f.connectAgents()
		f.addWebHost("new", "mode=image")
		f.advanceTime(pollInterval)
		f.revertRollouts("A")
		f.requireFiles("mode=old", "new", expected)
	}
}

func TestAdoptedDefaultReplacesOwnValuesAfterACompletion(t *testing.T) {
	f := newFleet(t, "mode=first", 2)
	for _, name := range []string{"h2", "h3", "away"} {
		f.addWebHost(name, "mode=second")
	}
	f.advanceTime(2)
	f.setHostsConnected(false, "away")
	f.pushValues("A", "mode=new", atOnce)
	for _, value := range []string{"edited", "last"} {
		f.editHosts("mode", value, "h0", "h1", "h2", "h3")
		testsupport.RequireNoError(t, f.adoptDrift("web"))
	}
	f.connectAgents()
	f.addWebHost("new", "mode=first")
	f.findAgent("h0").reimage(parseDocument("mode=first"))
	f.requireFiles("mode=last")
	f.requireDriftedHosts("")
}

func TestAdoptionGivesADefaultToAKeyThatHadNone(t *testing.T) {
	f := newFleet(t, "mode=first", 1)
	f.addWebHost("h1", "mode=second")
	f.advanceTime(2)
	f.pushValues("A", "mode=new", atOnce)
	f.revertRollouts("A")
	f.editHosts("mode", "edited", "h0", "h1")
	testsupport.RequireNoError(t, f.adoptDrift("web"))
	f.addWebHost("new", "mode=first")
	f.requireFiles("mode=edited")
}

func TestRevertUnderAHaltReachesImagesWithItsValue(t *testing.T) {
	f := newFleet(t, "mode=old", 3)
	f.pushValues("A", "mode=first", atOnce)
	f.pushValues("B", "mode=broken", atOnce)
	f.haltRollout("")
	f.revertRollouts("B")
	f.addWebHost("new", "mode=broken")
	f.addWebHost("other", "mode=old")
	f.findAgent("h0").reimage(parseDocument("mode=broken"))
	f.requireFiles("mode=first", "other", "mode=old")
}
