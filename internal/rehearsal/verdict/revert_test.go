package verdict_test

import (
	"testing"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestARevertThatUsesUnrequestedHostsFails(t *testing.T) {
	recorded := newShop(t, 12, 0.3, "services: {db: {autoscaler.target_cpu: 0.3, autoscaler.max_hosts: 60}}")
	for _, isRevert := range []bool{false, true} {
		fleet := deriveFleet(recorded, snapshot.Mix{LacksApproval: isRevert})
		result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], multiply: {cpu_cost: 2}"), "steady-state")
		testsupport.AssertEqual(t, "plain pass", result.isPlainPass(), false)
		testsupport.AssertEqual(t, "failure", len(result.failed) > 0 && result.hasNote(verdict.NoteNeedsApproval), isRevert)
	}
}
