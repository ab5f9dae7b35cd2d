package rollout

import (
	"testing"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestCompletionProposesTheHostsOfARenamedZoneForARehearsal(t *testing.T) {
	f := newTestFleet(t, 6)
	delete(f.agents, "api3")
	f.runFor(1000)
	f.Rollout.Outcome, f.Rollout.Checkpoint.IsStageOpen, f.planner.wasEnded = "", true, false
	// The recording's zone "0" was "east/0" at the start.
	f.Rollout.Zones, f.Recording.Zones = map[string][]string{"api": {"east/0"}}, []snapshot.Zone{{Name: "0", Region: "east"}}
	proposal := f.planner.PlanStep(1000, &f.Observation)
	testsupport.AssertEqual(t, "action and hosts", []any{proposal.Action, proposal.Hosts}, []any{ActionFinish, []Member{{"api3", "api", "0"}}})
}
