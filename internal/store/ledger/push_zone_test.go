package ledger

import (
	"testing"

	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestRenamedZoneKeepsItsLock(t *testing.T) {
	for zones, isLocked := range map[[2]string]bool{
		{"zone-0", "east/zone-0"}: true, {"east/zone-0", "zone-0"}: true, {"east/zone-0", "west/zone-0"}: false, {"zone-0", "east/zone-1"}: false,
	} {
		f := newFileFleet(t, nil, `{}`)
		f.startSettings(rollout.Setting{Key: "a", Zone: zones[0], Value: "1"})
		edits := []ServiceEdit{{[]string{"api"}, []rollout.Setting{{Key: "a", Zone: zones[1], Value: "2"}}}}
		locks := readState(f.stateMachine, func(view *View) []keyLock { return view.listLocks(edits) })
		testsupport.AssertEqual(t, zones[0]+" locks "+zones[1], len(locks) > 0, isLocked)
	}
}

func TestLaterValueOfARenamedZoneRefusesARevert(t *testing.T) {
	f := newFileFleet(t, nil, `{}`)
	id := f.startSettings(rollout.Setting{Key: "a", Zone: "zone-0", Value: "1"})
	f.endRollout(id)
	f.endRollout(f.startSettings(rollout.Setting{Key: "a", Zone: "east/zone-0", Value: "2"}))
	r := f.getRollout(id)
	f.requireError(readState(f.stateMachine, func(view *View) error {
		_, err := view.CheckRevert(r)
		return err
	}), ErrGateRefused)
}

func TestAdoptedMappingGivesItsMemberToHostsOutsideThePushedZone(t *testing.T) {
	f := newFileFleet(t, nil, `{}`, `{}`, `{}`)
	f.pushValue("cache", "")
	// The other hosts send no request during the rollout, so they get no state for its key.
	f.hosts[0].isOffline, f.hosts[2].isOffline = true, true
	f.endRollout(f.startSettings(rollout.Setting{Key: "cache.size", Zone: "zone-1", Value: "5"}))
	f.hosts[0].isOffline, f.hosts[2].isOffline = false, false
	for _, h := range f.hosts {
		f.writeFile(h, `{"cache":{"size":17}}`)
	}
	f.adoptDrift()
	for _, h := range f.hosts {
		f.assertState(h, `{"cache":{"size":17}}`, "")
	}
}
