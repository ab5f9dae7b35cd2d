package ledger

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestOnlyEventsAfterARestoreMayRepeatASequenceNumber(t *testing.T) {
	m := newStateMachine(t, "{}")
	for _, halt := range []rollout.HaltRecord{
		{ID: "before", CreatedBy: "operator"}, {ID: rollout.RestoreHaltPrefix + "1", CreatedBy: restoreActor}, {ID: "after", CreatedBy: "operator"},
	} {
		m.wallTime = m.wallTime.Add(time.Second)
		m.requireError(commitCommand(m, haltCommand, halt), nil)
	}
	testsupport.AssertEqual(t, "FollowsRestore by halt", readState(m, func(view *View) map[string]bool {
		results := map[string]bool{}
		for event := range view.ScanHistory("") {
			if event.Kind == EventHalted {
				results[event.Halt] = view.FollowsRestore(event)
			}
		}
		return results
	}), map[string]bool{"before": false, "restore-1": true, "after": true})
}
