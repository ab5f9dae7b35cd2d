package pushsim

import (
	"testing"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestNewHostGetsTheValueOfItsZoneBeforeARecording(t *testing.T) {
	f := newFleet(t, "mode=old", 4)
	f.pushToZone("A", "mode=new", zones[0])
	added := f.addWebHost("new", "mode=old")
	added.isRecorded = false
	f.waitUntilIdle()
	unrecorded := added.file["mode"]
	f.storeRecording(nil)
	f.advanceTime(pollInterval)
	f.requireFiles("mode=new", "h1 h3", "mode=old")
	knownbug.Expect(t, "new-host-lacks-value-of-zone", hasKnownResult(t, unrecorded, "new", "old"), "the host has the default until a recording has its zone")
}

func TestTwoZonesRollOutOneKeyAtOnce(t *testing.T) {
	f := newFleet(t, "mode=old", 4)
	f.startChange(newChange("A", "mode=first", slowSerial, zones[0]))
	err := f.queueRollout(newChange("B", "mode=second", serial, zones[1]), plan.Request{})
	knownbug.Expect(t, "zones-share-lock-of-key", err != nil, "the second zone's start is refused")
}

func TestHostCatchesUpAfterARestoreAndTheRemovalOfItsRecord(t *testing.T) {
	f := newFleet(t, "mode=old", 3)
	f.createBackup()
	f.restoreBackup()
	f.resumeRollout("")
	f.pushValues("A", "mode=first", atOnce)
	f.removeRecords("h0")
	f.pushValues("B", "mode=second", atOnce)
	f.connectAgents()
	f.waitUntilIdle()
	knownbug.Expect(t, "removed-record-makes-missed-values-drift", hasKnownResult(t, f.findAgent("h0").file["mode"], "second", "first"), "the outdated value is drift")
}
