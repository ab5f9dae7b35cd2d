package pushsim

import (
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestRevertOfARemovalQuotesAPushedValueThatAnImageHasPlain(t *testing.T) {
	for _, removal := range []string{"mode=", "mode=auto"} {
		const image, pushed = "size: 1\nmode: off\n", "size: 1\nmode: \"off\"\n"
		f := newFleet(t, "", 0)
		first, _ := f.addHostPair(image)
		f.pushValues("A", "mode=on", atOnce)
		f.pushValues("B", "mode=off", atOnce)
		f.pushValues("C", removal, atOnce)
		added := f.addHostWithContent("new", image)
		f.revertRollouts("C")
		f.advanceTime(4 * pollInterval)
		testsupport.AssertEqual(t, "files after "+removal, []string{first.readContent(), added.readContent()}, []string{pushed, pushed})
	}
}

func (f fleet) setOlderAgents(isOlder bool) {
	for _, a := range f.agents {
		a.omitsStyles, a.omitsSources = isOlder, isOlder
	}
	f.advanceTime(2 * pollInterval)
}

func TestRevertsAfterAnUpgradeRestoreTheOwnPlainValue(t *testing.T) {
	const image = "db:\n  ssl: no\n  pool: small\n"
	for _, values := range [][]string{{"db.ssl=yes", "db.ssl=no"}, {"db=", `db={"ssl":"no","pool":"small"}`}} {
		for _, isPushedAgain := range []bool{false, true} {
			f := newFleet(t, "", 0)
			first, _ := f.addHostPair(image)
			f.setOlderAgents(true)
			f.pushValues("A", values[0], atOnce)
			f.pushValues("B", values[1], atOnce)
			pushed := first.readContent()
			if f.setOlderAgents(false); isPushedAgain {
				f.pushValues("C", "db.ssl=auto", atOnce)
				f.revertRollouts("C")
				testsupport.AssertEqual(t, "file after the revert of C", first.readContent(), pushed)
			}
			f.revertRollouts("B", "A")
			testsupport.AssertEqual(t, "file after the revert of "+values[0], first.readContent(), image)
		}
	}
}

func TestRevertAfterAnUpgradeGivesAJoinedHostThePlainValueOfTheOthers(t *testing.T) {
	const image = "size: 1\ndb:\n  ssl: no\n  pool: small\n"
	f := newFleet(t, "", 0)
	first, _ := f.addHostPair(image)
	f.setOlderAgents(true)
	f.pushValues("A", `db={"ssl":"no","pool":"large"}`, atOnce)
	pushed := first.readContent()
	f.pushValues("B", "db=", atOnce)
	f.setOlderAgents(false)
	added := f.addHostWithContent("new", image)
	f.revertRollouts("B")
	f.advanceTime(4 * pollInterval)
	testsupport.AssertEqual(t, "files", []string{first.readContent(), added.readContent()}, []string{pushed, pushed})
	f.requireDriftedHosts("")
}
