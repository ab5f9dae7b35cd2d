package pushsim

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

// hasKnownResult fails the test unless actual is either the correct result or that of the known bug.
func hasKnownResult(t *testing.T, actual, correct, known string) bool {
	t.Helper()
	if actual != correct && actual != known {
		t.Fatalf("the result is %q; expected %q, or %q with the known bug", actual, correct, known)
	}
	return actual == known
}

func TestRevertRestoresThePositionOfANameThatAnImageLacks(t *testing.T) {
	const content = "mode: old\nsize: old\n"
	f := newFleet(t, "", 0)
	first := f.addHostWithContent("h0", content)
	f.pushValues("A", "mode=", atOnce)
	added := f.addHostWithContent("new", first.readContent())
	f.revertRollouts("A")
	testsupport.AssertEqual(t, "file of h0", first.readContent(), content)
	unquoted := strings.ReplaceAll(added.readContent(), `"`, "")
	knownbug.Expect(t, "push-changes-order-of-mapping", hasKnownResult(t, unquoted, content, "size: old\nmode: old\n"), "mode is appended")
}

func TestRevertOfARunningRemovalReachesAnImageThatHasIt(t *testing.T) {
	revertRemoval := func(f fleet) (mode string) {
		f.startValues("A", "mode=", observableSerial)
		f.waitForHolders("mode=", 1)
		added := f.addWebHost("new", "size=old")
		f.advanceTime(5)
		f.revertRollouts("A")
		return added.file["mode"]
	}
	testsupport.AssertEqual(t, "mode with a default", revertRemoval(newFleet(t, "mode=old size=old", 3)), "old")
	f := newFleet(t, "mode=first size=old", 1)
	f.addWebHost("h1", "mode=second size=old")
	f.advanceTime(5)
	isHidden := revertRemoval(f) == "" && len(f.getState().ListDrift("web")) == 0
	knownbug.Expect(t, "revert-leaves-new-host-without-unset-key", isHidden, "the new host lacks a key without a default, and has no drift")
}

func TestHostThatMovesAndLosesItsAgentsDataGetsItsOwnValueBack(t *testing.T) {
	f := newFleet(t, "mode=old", 3)
	f.pushValues("A", "mode=pushed", atOnce)
	a := f.findAgent("h0")
	a.setConnected(false)
	a.eraseDataDirectory()
	a.moveToService("api")
	a.setConnected(true)
	f.advanceTime(4 * pollInterval)
	f.waitUntilIdle()
	isHidden := len(f.getState().ListDrift("api")) == 0
	knownbug.Expect(t, "moved-host-with-erased-data-keeps-values", hasKnownResult(t, a.file["mode"], "old", "pushed") && isHidden, "a host of api has web's value, and no drift")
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
	f.advanceTime(2 * pollInterval)
	f.resumeRollout("")
	f.waitUntilIdle()
	testsupport.AssertEqual(t, "mode of h1", f.findAgent("h1").file["mode"], "lost")
	knownbug.Expect(t, "lost-write-forgotten-with-agent-data", hasKnownResult(t, a.file["mode"], "lost", "first"), "the host gets the backup's value")
}

func TestHostThatMissesARevertAfterARestoreRollsBack(t *testing.T) {
	f := prepareBackup(t, false)
	f.setHostsConnected(false, "h5")
	f.restoreAndWait()
	f.revertRollouts("A")
	f.resumeRollout("")
	f.setHostsConnected(true, "h5")
	f.advanceTime(4 * pollInterval)
	f.waitUntilIdle()
	testsupport.AssertEqual(t, "mode of h4", f.findAgent("h4").file["mode"], "old")
	knownbug.Expect(t, "host-misses-revert-after-restore", hasKnownResult(t, f.findAgent("h5").file["mode"], "old", "new"), "the host keeps the reverted value")
}

func TestImageKeepsItsOwnValueOfARevertedKey(t *testing.T) {
	f := newFleet(t, "mode=common", 3)
	reimaged := f.addWebHost("own", "mode=own")
	f.advanceTime(5)
	f.pushValues("A", "mode=new", atOnce)
	f.revertRollouts("A")
	reimaged.reimage(parseDocument("mode=own"))
	added := f.addWebHost("new", "mode=own")
	f.advanceTime(4 * pollInterval)
	f.waitUntilIdle()
	testsupport.AssertEqual(t, "mode of the reimaged host", reimaged.file["mode"], "own")
	knownbug.Expect(t, "reverted-key-overwrites-new-host", hasKnownResult(t, added.file["mode"], "own", "common"), "the new host gets the majority's value")
}

func TestRollbackKeepsTheValuesOfAnotherRunningRollout(t *testing.T) {
	f := newFleet(t, "mode=old size=old", 4)
	f.pushValues("A", "mode=new", atOnce)
	f.startValues("B", "size=new", observableSerial)
	f.waitForHolders("size=new", 1)
	f.advanceTime(2)
	f.haltRollout("B")
	f.revertRollouts("A")
	f.requireHolders("mode=old", 4)
	knownbug.Expect(t, "rollback-withdraws-other-rollout", f.countHolders("size=new") == 0, "the host of B has lost its value")
}
