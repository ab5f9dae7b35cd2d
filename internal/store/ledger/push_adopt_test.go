package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestHostThatIsBehindFollowsAnAdoptedValue(t *testing.T) {
	for _, test := range []struct {
		behindCount int
		adopted     string
	}{{1, `{"mode":0}`}, {1, `{"mode":2}`}, {3, `{"mode":0}`}} {
		f := newFileFleet(t, spec.Settings{"mode": "0"}, slices.Repeat([]string{`{"mode":0}`}, 5)...)
		for _, h := range f.hosts[:test.behindCount] {
			h.isOffline = true
		}
		f.pushValue("mode", "1")
		for _, h := range f.hosts[test.behindCount:] {
			f.writeFile(h, test.adopted)
		}
		f.adoptDrift()
		for _, h := range f.hosts {
			h.isOffline = false
		}
		for _, h := range f.hosts {
			f.assertState(h, test.adopted, "")
		}
	}
}

func TestHostThatIsBehindInItsZonesValueDoesNotFollowAnotherZonesDrift(t *testing.T) {
	f := newFileFleet(t, nil, slices.Repeat([]string{`{"mode":0}`}, 7)...)
	f.pushValue("mode", "1")
	f.hosts[1].isOffline = true
	f.endRollout(f.startSettings(rollout.Setting{Key: "mode", Zone: "zone-1", Value: "2"}))
	for _, h := range f.hosts {
		if !h.isOffline && h.readFile() == `{"mode":1}` {
			f.writeFile(h, `{"mode":3}`)
		}
	}
	f.adoptDrift()
	f.hosts[1].isOffline = false
	f.assertState(f.hosts[1], `{"mode":2}`, "")
}

func TestAdoptionDecidesForEachZoneByItsOwnHosts(t *testing.T) {
	for _, test := range []struct {
		pushedZones, editedZones []string
		expected                 [2]string
	}{
		{[]string{"zone-1"}, []string{"zone-0", "zone-1"}, [2]string{`{"mode":2}`, `{"mode":2}`}},
		{[]string{"zone-0"}, []string{"zone-0", "zone-1"}, [2]string{`{"mode":2}`, `{"mode":2}`}},
		{[]string{"zone-0", "zone-1"}, []string{"zone-0"}, [2]string{`{"mode":2}`, `{"mode":1}`}},
	} {
		f := newFileFleet(t, spec.Settings{"mode": "0"}, slices.Repeat([]string{`{"mode":0}`}, 5)...)
		var settings []rollout.Setting
		for _, zone := range test.pushedZones {
			settings = append(settings, rollout.Setting{Key: "mode", Zone: zone, Value: "1"})
		}
		f.endRollout(f.startSettings(settings...))
		for index, h := range f.hosts {
			if slices.Contains(test.editedZones, fmt.Sprint("zone-", index%2)) {
				f.writeFile(h, `{"mode":2}`)
			}
		}
		f.adoptDrift()
		for index, expected := range test.expected {
			name := fmt.Sprint("api-new", index)
			f.recording.AddMember(rollout.Member{Name: name, Service: "api", Zone: fmt.Sprint("zone-", index)})
			f.assertState(f.addHost(name, `{"mode":2}`), expected, "")
		}
	}
}

func TestOneEditedHostDoesNotSpreadAnotherZonesValue(t *testing.T) {
	f := newFileFleet(t, spec.Settings{"mode": "0"}, slices.Repeat([]string{`{"mode":0}`}, 6)...)
	f.endRollout(f.startSettings(rollout.Setting{Key: "mode", Zone: "zone-0", Value: "1"}))
	f.writeFile(f.hosts[1], `{"mode":1}`)
	f.adoptDrift()
	f.recording.AddMember(rollout.Member{Name: "api-new", Service: "api", Zone: "zone-1"})
	f.assertState(f.addHost("api-new", `{"mode":0}`), `{"mode":0}`, "")
}

func TestAbsentHostCatchesUpAfterItsDriftHasEnded(t *testing.T) {
	const edited = `{"mode":5}`
	for name, test := range map[string]struct {
		isPushed, isAdopted bool
		editedCount         int
	}{
		"committed value": {true, true, 3}, "value of one host": {true, true, 1}, "own value": {false, true, 3}, "corrected fleet.yaml": {false, false, 3},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFileFleet(t, spec.Settings{"mode": "0"}, `{"mode":0}`, `{"mode":0}`, `{"mode":0}`)
			if test.isPushed {
				f.pushValue("mode", "1")
			}
			for _, h := range f.hosts[:test.editedCount] {
				f.writeFile(h, edited)
			}
			f.pollHosts()
			h := f.hosts[0]
			if h.isOffline = true; test.isAdopted {
				f.adoptDrift()
			} else {
				f.recording.Config.Defaults["mode"] = "5"
			}
			id := f.pushValue("mode", "2")
			h.isOffline = false
			testsupport.AssertEqual(t, "drift before the host's report", strings.Contains(f.describeDifferences(), "[mode] []"), !test.isAdopted)
			f.assertState(h, `{"mode":2}`, "")
			f.revertRollouts(id)
			f.assertState(h, edited, "")
		})
	}
}
