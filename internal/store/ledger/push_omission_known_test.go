package ledger

import (
	"testing"

	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestRevertWithOmissionsGivesARehearsedStateToAHostThatLacksAnEarlierRevert(t *testing.T) {
	violation, _ := runHistory(t, drawOperationSeeds(55001927))
	knownbug.Expect(t, "revert-with-omission-meets-missed-revert", violation == "unrehearsed state: api-5 gets map[a:0 b:0 c:4]", "api-5 has c of r4 without a of r2")
}
