package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/store/ledger/schema"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestOnlyEventsAfterARestoreMayRepeatASequenceNumber(t *testing.T) {
	m := newStateMachine(t, "{}")
	for _, halt := range []HaltRecord{
		{ID: "before", CreatedBy: "operator"}, {ID: schema.RestoreHaltPrefix + "1", CreatedBy: restoreActor}, {ID: "after", CreatedBy: "operator"},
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

func TestUpgradeKeepsTheIDOfAnEventAfterARestore(t *testing.T) {
	m := newEmptyStateMachine(t)
	m.wallTime = time.Unix(1_800_000_000, 0)
	m.requireError(commitCommand(m, upgradeCommand, upgradeInput{}), nil)
	commitHalt := func(id, actor string) Event {
		m.wallTime = m.wallTime.Add(time.Second)
		m.requireError(commitCommand(m, haltCommand, HaltRecord{ID: id, CreatedBy: actor}), nil)
		return readState(m, func(view *View) Event { return slices.Collect(view.ScanHistory(""))[0] })
	}
	commitHalt(schema.RestoreHaltPrefix+"1", restoreActor)
	before := commitHalt("before", "operator")
	m.requireError(commitCommand(m, upgradeToVersion3Command, version3Input{}), nil)
	after := commitHalt("after", "operator")
	testsupport.AssertEqual(t, "IDs", readState(m, func(view *View) []string { return []string{view.FormatEventID(before), view.FormatEventID(after)} }),
		[]string{fmt.Sprint("event-", before.Sequence), fmt.Sprint("event-", after.Sequence, "-", after.Time.UnixMilli())})
}
