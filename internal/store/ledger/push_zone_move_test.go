package ledger

import (
	"testing"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestHostLosesTheValueOfAZoneThatItHasLeft(t *testing.T) {
	for otherZone, expected := range map[string][2]string{"zone-0": {`{"a":0}`, ""}, "renamed": {`{"a":1}`, "api-0 [a] []"}} {
		f := newFileFleet(t, nil, `{"a":0}`)
		f.endRollout(f.startSettings(rollout.Setting{Key: "a", Zone: "zone-0", Value: "1"}))
		f.recording = &rollout.Recording{ID: "recording", Zones: []snapshot.Zone{{Name: otherZone}, {Name: "zone-1"}}}
		f.recording.AddMember(rollout.Member{Name: "api-0", Service: "api", Zone: "zone-1"})
		f.assertState(f.hosts[0], expected[0], expected[1])
	}
}

func TestUnrecordedHostKeepsTheValueOfARenamedZone(t *testing.T) {
	f := newFileFleet(t, nil, `{"a":0}`)
	f.endRollout(f.startSettings(rollout.Setting{Key: "a", Zone: "zone-0", Value: "1"}))
	f.recording = &rollout.Recording{ID: "recording", Zones: []snapshot.Zone{{Name: "east/zone-0", Region: "east"}}}
	f.runCatchUps()
	f.recording.AddMember(rollout.Member{Name: "api-0", Service: "api", Zone: "east/zone-0"})
	f.assertState(f.hosts[0], `{"a":1}`, "")
	testsupport.AssertEqual(t, "writes", f.hosts[0].writes, []string{"r1"})
}

func TestMovedHostLosesAllValuesOfItsPreviousZoneInOneWrite(t *testing.T) {
	f := newFileFleet(t, nil, historyImage)
	f.endRollout(f.startSettings(rollout.Setting{Key: "a", Zone: "zone-0", Value: "1"}))
	later := f.endRollout(f.startSettings(rollout.Setting{Key: "b", Zone: "zone-0", Value: "2"}))
	f.haltRollout(later)
	f.recording = &rollout.Recording{ID: "recording", Zones: []snapshot.Zone{{Name: "zone-0"}, {Name: "zone-1"}}}
	f.recording.AddMember(rollout.Member{Name: "api-0", Service: "api", Zone: "zone-1"})
	contents := f.hosts[0].recordFiles()
	f.runCatchUps()
	f.resumeRollout(later)
	f.runCatchUps()
	testsupport.AssertEqual(t, "files", *contents, []string{historyImage})
}

func TestRevertListsAHostThatMovedBetweenItsServices(t *testing.T) {
	f := newFileFleet(t, nil, `{"mode":0}`)
	f.services = []string{"api", "web"}
	id, h := f.pushValue("mode", "1"), f.hosts[0]
	h.request.Service = "web"
	f.recordOnly(rollout.Member{Name: "api-0", Service: "web"})
	f.assertState(h, `{"mode":1}`, "")
	f.requireError(f.startRevert(id), nil)
	record := readState(f.stateMachine, func(view *View) map[string]rollout.HostRecord { return view.ListRolloutHosts(id) })["api-0"]
	testsupport.AssertEqual(t, "service, NeedsStage and UpdatedHostCount", []any{record.Service, record.NeedsStage(true), f.getRollout(id).UpdatedHostCount}, []any{"web", true, 1})
}
