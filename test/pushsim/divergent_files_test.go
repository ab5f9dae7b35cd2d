package pushsim

import (
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

const flatPoolImage = "db:\n  pool.max: high\n  pool.min: low\n  size: old\n"

func (f fleet) addHostPair(content string) (first, second *agent) {
	return f.addHostWithContent("h0", content), f.addHostWithContent("h1", content)
}

// runWithoutHost disconnects a during steps, and then waits for its catch-up.
func (f fleet) runWithoutHost(a *agent, steps func()) {
	a.setConnected(false)
	steps()
	a.setConnected(true)
	f.advanceTime(4 * pollInterval)
	f.waitUntilIdle()
}

// readSortedLines returns the file of a without quotes, whatever the order of its names.
func (a *agent) readSortedLines() string {
	return sortLines(strings.ReplaceAll(a.readContent(), `"`, ""))
}

// hasKnownDifference fails the test unless other has either the file of first or the lines of known.
func hasKnownDifference(t *testing.T, first, other *agent, known string) bool {
	t.Helper()
	actual, correct := other.readSortedLines(), first.readSortedLines()
	return hasKnownResult(t, actual, correct, sortLines(known)) && actual != correct
}

func sortLines(text string) string { return strings.Join(slices.Sorted(strings.Lines(text)), "") }

func TestAbsentHostGetsThePushOfADottedNameBesideItsPrefix(t *testing.T) {
	f := newFleet(t, "", 0)
	first, absent := f.addHostPair("level:\n  root: info\n  org.hibernate: warn\n  org.spring: info\n")
	f.pushValues("A", "level.org=warn", atOnce)
	f.runWithoutHost(absent, func() { f.pushValues("B", "level.org.spring=debug", atOnce) })
	testsupport.AssertEqual(t, "file of the absent host", absent.readSortedLines(), first.readSortedLines())
	f.requireDriftedHosts("")
}

func TestAbsentHostGetsTheFormOfANameThatWasRemovedAndSetAgain(t *testing.T) {
	f := newFleet(t, "", 0)
	first, absent := f.addHostPair("level:\n  root: info\n  org.hibernate: warn\n")
	f.runWithoutHost(absent, func() {
		f.pushValues("A", "level.org.hibernate=", atOnce)
		f.pushValues("B", "level.org.hibernate=debug", atOnce)
	})
	isPresent := hasKnownDifference(t, first, absent, "level:\n  root: info\n  org.hibernate: debug\n")
	knownbug.Expect(t, "absent-host-keeps-flat-name-that-others-nest", isPresent, "only the absent host has the dotted name")
}

func TestAbsentHostLosesTheTagOfARemovedMapping(t *testing.T) {
	f := newFleet(t, "", 0)
	first, absent := f.addHostPair("first: 1\nstore: !Vault\n  path: db\n")
	f.runWithoutHost(absent, func() {
		f.pushValues("A", "store=", atOnce)
		f.pushValues("B", "store.path=data", atOnce)
	})
	isPresent := hasKnownDifference(t, first, absent, "first: 1\nstore: !Vault\n  path: data\n")
	knownbug.Expect(t, "absent-host-keeps-tag-of-removed-mapping", isPresent, "the absent host keeps the tag")
}

func TestRevertOfARemovedPrefixGivesAJoinedHostTheDottedNames(t *testing.T) {
	f := newFleet(t, "", 0)
	first, _ := f.addHostPair(flatPoolImage)
	f.pushValues("A", "db.pool=", atOnce)
	added := f.addHostWithContent("new", first.readContent())
	f.revertRollouts("A")
	isPresent := hasKnownDifference(t, first, added, "db:\n  size: old\n  pool:\n    max: high\n    min: low\n")
	knownbug.Expect(t, "revert-nests-flat-names-of-joined-host", isPresent, "the names are nested")
}

func TestRevertOfAPushedPrefixKeepsTheDottedNamesOfAJoinedHost(t *testing.T) {
	f := newFleet(t, "", 0)
	first, _ := f.addHostPair(flatPoolImage)
	f.pushValues("A", "db.pool=auto", atOnce)
	added := f.addHostWithContent("new", first.readContent())
	f.revertRollouts("A")
	isPresent := hasKnownDifference(t, first, added, "db:\n  size: old\n  pool:\n    max: high\n    min: low\n")
	knownbug.Expect(t, "revert-of-prefix-nests-unpushed-names", isPresent, "the names are nested")
}

func TestRevertsGiveAJoinedHostTheDottedName(t *testing.T) {
	f := newFleet(t, "", 0)
	first, _ := f.addHostPair("pool.max: low\npool.min: low\n")
	f.pushValues("A", "pool.max=high", atOnce)
	image := first.readContent()
	f.pushValues("B", "pool.max=", atOnce)
	added := f.addHostWithContent("new", image)
	f.pushValues("C", "pool.max=low", atOnce)
	f.revertRollouts("C", "B", "A")
	isPresent := hasKnownDifference(t, first, added, "pool.min: low\npool:\n  max: low\n")
	knownbug.Expect(t, "reverts-nest-flat-name-of-joined-host", isPresent, "pool.max is nested")
}

func TestNewHostGetsAPushedTopLevelNameBesideItsPrefix(t *testing.T) {
	f := newFleet(t, "", 0)
	const image = "pool.max: low\npool.min: low\n"
	first, _ := f.addHostPair(image)
	f.pushValues("A", "pool.min=high", atOnce)
	f.pushValues("B", "pool=auto", atOnce)
	added := f.addHostWithContent("new", image)
	isPresent := hasKnownDifference(t, first, added, "pool.max: low\npool.min: low\npool: auto\n")
	knownbug.Expect(t, "top-level-prefix-drops-pushed-flat-name", isPresent, "pool.min has the image's value")
}

func TestHostThatMissesTheRevertOfAPrefixKeepsTheNamesBesideIt(t *testing.T) {
	f := newFleet(t, "", 0)
	first, _ := f.addHostPair(flatPoolImage)
	f.pushValues("A", "db.pool.max=", atOnce)
	f.pushValues("B", "db.pool=auto", atOnce)
	added := f.addHostWithContent("new", first.readContent())
	f.runWithoutHost(added, func() { f.revertRollouts("B", "A") })
	testsupport.AssertEqual(t, "file of the absent host", added.readSortedLines(), first.readSortedLines())
	f.requireDriftedHosts("")
}

func TestCatchUpRemovesARevertedPrefixWithoutTheNamesBesideIt(t *testing.T) {
	f := newFleet(t, "", 0)
	first, absent := f.addHostPair(flatPoolImage)
	f.pushValues("A", "db.pool=auto", atOnce)
	f.runWithoutHost(absent, func() {
		f.revertRollouts("A")
		f.pushValues("B", "db.pool.max=low", atOnce)
	})
	testsupport.AssertEqual(t, "file of the absent host", absent.readSortedLines(), first.readSortedLines())
	f.requireDriftedHosts("")
}

func TestRevertGivesAnOlderAgentThePrefixOfADottedName(t *testing.T) {
	f := newFleet(t, "", 0)
	a := f.addHostWithContent("h0", "level:\n  root: info\n  org.a: warn\n  org.a.b: error\n")
	a.omitsDottedNames = true
	f.setOlderAgents(true)
	f.pushValues("A", "level.org.a.b=debug", atOnce)
	f.revertRollouts("A")
	f.pushValues("B", "level.org.a=", atOnce)
	f.revertRollouts("B")
	isLost := hasKnownResult(t, a.parseFile()["level.org.a"], "warn", "")
	knownbug.Expect(t, "revert-loses-prefix-on-old-agent", isLost, "org.a has lost its value")
}
