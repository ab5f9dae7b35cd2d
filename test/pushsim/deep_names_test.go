package pushsim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

// deepSection has three dotted names of which each extends the one before it.
var deepSection = yamlSection{
	"level:\n  org.a: warn\n  org.a.b: info\n  org.a.b.c: info\n  root: info\n", "level.org.a level.org.a.b level.org.a.b.c level.org.a.b.c.d",
}

func TestHistoriesOfDeepDottedNamesThatFailedOnce(t *testing.T) {
	// 20 restores a position, and 79 and 144 edit the prefix of a removed name. 100 lost values in a rejected fix.
	for _, seed := range []uint64{20, 79, 100, 144} {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			testsupport.AssertEqual(t, "failure", runSectionHistory(t, seed, deepSection).failure, "")
		})
	}
}

func TestRevertsOfThreeNestedDottedNamesSucceed(t *testing.T) {
	isStuck := strings.Contains(runSectionHistory(t, 197, deepSection).failure, "does not end")
	isRefused := strings.Contains(runSectionHistory(t, 69, deepSection).failure, `org.a.b.c: \"value1\"`)
	knownbug.Expect(t, "deep-dotted-names-block-revert", isStuck || isRefused, "a revert does not end, or is refused")
}

func TestRevertsRestoreTheCommentsOfAnEmptiedSectionOnce(t *testing.T) {
	const comment = "# Keep this last."
	f := newFleet(t, "", 0)
	a := f.addHostWithContent("h0", "rules:\n  # Probes.\n  health: allow\n  "+comment+"\n  default: allow\nlast: 1\n")
	f.pushValues("A", "rules.health=", atOnce)
	f.pushValues("B", "rules.default=", atOnce)
	f.revertRollouts("A", "B")
	isDoubled := hasKnownResult(t, fmt.Sprint(strings.Count(a.readContent(), comment)), "1", "2")
	knownbug.Expect(t, "reverts-duplicate-comment-of-emptied-section", isDoubled, "the file has the comment twice")
}
