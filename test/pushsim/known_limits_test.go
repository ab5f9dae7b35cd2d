package pushsim

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestEveryRelatedRollbackVoidsThePassOfAnIncident(t *testing.T) {
	const rehearsalDuration = 20
	f := newFleet(t, "mode=old", 3)
	f.addHost(checker.Host{Name: "caller", Service: "api"}, nil)
	f.pushValues("A", "mode=new", atOnce)
	values, change := f.watchLiveValues("h0", rehearsalDuration), newChange("B", "version=2", serial, "")
	change.Services, change.IsIncident = []string{"api"}, true
	f.startChange(change)
	f.advanceTime(2)
	f.storeRecording(nil)
	f.advanceTime(rehearsalDuration + 2)
	testsupport.RequireNoError(t, f.revertRollout("A"))
	f.waitForHolders("version=2", 1)
	f.requireHolders("mode=old", 3)
	knownbug.Expect(t, "step-starts-on-outdated-mix", slices.Equal(*values, []string{"new"}), "the stage was rehearsed with a value that its hosts have lost since")
}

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
