package pushsim

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/push/gate"
	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
)

// watchLiveValues returns the sorted values of a host's mode in the live mixes of the last rehearsal of a stage or a catch-up.
func (f fleet) watchLiveValues(host string, duration int) *[]string {
	values := new([]string)
	f.getRehearsalDuration = func(rehearsal gate.Rehearsal) int {
		if len(rehearsal.Step.Writes) > 0 {
			*values = nil
			for _, mix := range rehearsal.Mixes {
				if mix.IsLive {
					*values = append(*values, listHostConfigs(mix.Candidate)[host]["mode"])
				}
			}
			slices.Sort(*values)
		}
		return duration
	}
	return values
}

func TestRulesOfUnconfirmedWrites(t *testing.T) {
	for name, endRollout := range map[string]func(f fleet){
		"abort":      func(f fleet) { testsupport.RequireNoError(f.t, f.abortRollout("A")) },
		"revert":     func(f fleet) { f.revertRollouts("A") },
		"completion": fleet.waitUntilIdle,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, "mode=old", 3)
			f.storeRecording(nil)
			cutOff := f.findAgent("h0")
			cutOff.beforeApply = func() { cutOff.setConnected(false) }
			f.startValues("A", "mode=new", slowSerial)
			f.waitForHolders("mode=new", 1)
			endRollout(f)
			values := f.watchLiveValues("h0", 0)
			f.pushValues("B", "version=2", serial)
			testsupport.AssertEqual(t, "rehearsed values", *values, []string{"new", "old"})

			f.pushValues("C", "size=large", serial)
			testsupport.AssertEqual(t, "rehearsed values of an inert key", *values, []string{"old"})

			cutOff.beforeApply = nil
			f.connectAgents()
			f.waitUntilIdle()
			f.pushValues("D", "version=3", serial)
			testsupport.AssertEqual(t, "rehearsed values after the report", *values, []string{cutOff.file["mode"]})
		})
	}
}

func TestRulesOfInterventionsDuringARehearsal(t *testing.T) {
	const rehearsalDuration = 20
	for name, intervene := range map[string]func(f fleet){
		"rollback": func(f fleet) { testsupport.RequireNoError(f.t, f.revertRollout("A")) },
		"adoption": func(f fleet) {
			f.editHosts("mode", "old", "h0", "h1", "h2")
			testsupport.RequireNoError(f.t, f.adoptDrift("web"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, "mode=old", 3)
			f.addHost(checker.Host{Name: "caller", Service: "api"}, nil)
			f.pushValues("A", "mode=new", atOnce)
			values, change := f.watchLiveValues("h0", rehearsalDuration), newChange("B", "version=2", serial, "")
			change.Services = []string{"api"}
			f.startChange(change)
			// The recording uses the one repetition that any intervention gets.
			f.advanceTime(2)
			f.storeRecording(nil)
			f.advanceTime(rehearsalDuration + 2)
			intervene(f)
			f.waitForHolders("version=2", 1)
			testsupport.AssertEqual(t, "rehearsed values", *values, []string{"old"})
		})
	}
}
