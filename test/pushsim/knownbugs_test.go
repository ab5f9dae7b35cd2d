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

func TestResumeAfterARestoreSparesAnEarlierAgentWithoutKeys(t *testing.T) {
	f := newFleet(t, "mode=image", 1)
	f.isUnchecked = true // The checker would fail the test at the write.
	f.pushValues("A", "mode=first", atOnce)
	f.createBackup()
	testsupport.RequireNoError(t, f.releasePath("web", "mode"))
	f.replaceHosts([]string{"h0"}, []string{"n0"}, "mode=image")
	f.findAgent("n0").omitsWasAnswered = true
	f.restoreAndWait()
	f.resumeRollout("")
	f.waitUntilIdle()
	knownbug.Expect(t, "earlier-agent-without-keys-counts-as-new", hasKnownResult(t, f.findAgent("n0").file["mode"], "image", "first"), "the host gets the backup's value")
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

func TestNewHostLosesTheRemovedDottedNamesBesideAValueOfItsImage(t *testing.T) {
	const image = "level:\n  org: warn\n  org.spring: info\n"
	f := newFleet(t, "", 0)
	first := f.addHostWithContent("h0", image)
	f.pushValues("A", "level.org=", atOnce)
	f.pushValues("B", "level.org=error", atOnce)
	actual := f.addHostWithContent("new", image).parseFile()["level.org.spring"]
	knownbug.Expect(t, "new-host-keeps-removed-dotted-names", hasKnownResult(t, actual, first.parseFile()["level.org.spring"], "info"), "org.spring stays")
}

func TestHostThatMissesSeveralRevertsGetsAPlainValueThatOnlyItHad(t *testing.T) {
	const content, quoted = "mode: off\n", "mode: \"off\"\n"
	f := newFleet(t, "", 0)
	f.addHostWithContent("h0", quoted)
	f.addHostWithContent("h1", quoted)
	absent := f.addHostWithContent("h2", content)
	f.pushValues("A", "mode=on", atOnce)
	f.pushValues("B", "mode=off", atOnce)
	f.setHostsConnected(false, "h2")
	f.revertRollouts("B", "A")
	f.setHostsConnected(true, "h2")
	f.advanceTime(4 * pollInterval)
	knownbug.Expect(t, "reverts-quote-own-plain-value", hasKnownResult(t, absent.readContent(), content, quoted), "the absent host keeps the quotes")
}
