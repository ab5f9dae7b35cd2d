package pushsim

import (
	"testing"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
)

// stateValues stores a recording whose fleet.yaml gives web values.
func (f fleet) stateValues(values string) {
	f.storeRecording(map[string]plan.RecordedService{"web": {Given: newValues(values)}})
	f.advanceTime(pollInterval)
}

func TestRecordedHostWithALateAgentKeepsItsValueAfterAnAdoption(t *testing.T) {
	f := newFleet(t, "size=actual", 2)
	for _, name := range []string{"h2", "h3"} {
		f.addWebHost(name, "size=actual")
	}
	f.removeRecords("h2", "h3")
	f.stateValues("size=stated")
	// The agents have connected, and have yet to report.
	f.connectAgents()
	testsupport.RequireNoError(t, f.adoptDrift("web"))
	f.advanceTime(pollInterval)
	f.requireFiles("size=actual")
	f.requireDriftedHosts("h2 h3")
	testsupport.RequireNoError(t, f.adoptDrift("web"))
	f.requireCommitted("size=actual")
}

func TestLateVotesGiveAKeyItsDefault(t *testing.T) {
	for name, pushAgain := range map[string]func(f fleet) (id string){
		"revert of the first rollout": func(f fleet) string { return "A" },
		"later rollout": func(f fleet) string {
			f.revertRollouts("A")
			f.pushValues("B", "mode=new", atOnce)
			return "B"
		},
	} {
		for absentValue, expected := range map[string]string{"old": "mode=old", "other": ""} {
			t.Run(name+" with "+absentValue, func(t *testing.T) {
				t.Parallel()
				f := newFleet(t, "mode=old", 1)
				f.addWebHost("away", "mode="+absentValue)
				f.stateValues("")
				f.setHostsConnected(false, "away")
				f.pushValues("A", "mode=new", atOnce)
				f.connectAgents()
				f.requireFiles("mode=new")
				id := pushAgain(f)
				f.addWebHost("n0", "mode=new")
				f.addWebHost("n1", "mode=new")
				f.advanceTime(pollInterval)
				f.revertRollouts(id)
				f.requireFiles("mode=old", "away", "mode="+absentValue, "n0 n1", expected)
			})
		}
	}
}

func TestLaterRevertCountsTheHostsThatReturnedAfterTheFirst(t *testing.T) {
	f := newFleet(t, "mode=old", 2)
	f.stateValues("")
	f.setHostsConnected(false, "h1")
	f.pushValues("A", "mode=new", atOnce)
	f.revertRollouts("A")
	f.connectAgents()
	f.advanceTime(pollInterval)
	f.startValues("B", "mode=last", slowSerial)
	f.revertRollouts("B")
	f.requireCommitted("mode=old")
}

func TestRevertKeepsTheAdoptedValueOfAnAbsentHost(t *testing.T) {
	f := newFleet(t, "mode=old size=old", 4)
	f.pushValues("A", "mode=new size=new", atOnce)
	f.editHosts("mode", "edited", "h3")
	testsupport.RequireNoError(t, f.adoptDrift("web"))
	f.setHostsConnected(false, "h3")
	f.advanceTime(2 * pollInterval)
	f.revertRollouts("A")
	f.connectAgents()
	f.requireFiles("mode=old size=old", "h3", "mode=edited size=old")
}

func TestFirstStartInOneZoneLeavesTheDriftOfAnother(t *testing.T) {
	f := newFleet(t, "size=stated", 4)
	f.stateValues("size=stated")
	f.editHosts("size", "edited", "h1")
	f.pushToZone("A", "size=new", zones[0])
	f.requireFiles("size=new", "h1", "size=edited", "h3", "size=stated")
	f.requireDriftedHosts("h1")
	f.editHosts("size", "stated", "h1")
	f.requireFiles("size=new", "h1 h3", "size=stated")
	f.requireDriftedHosts("")
}

func TestLostRevertCanBeRepeatedWithTheOwnValueOfAJoinedHost(t *testing.T) {
	f := newFleet(t, "mode=first", 1)
	f.addWebHost("h1", "mode=second")
	f.advanceTime(2)
	f.pushValues("A", "mode=new", atOnce)
	f.addWebHost("joined", "mode=third")
	f.requireFiles("mode=new")
	f.createBackup()
	f.revertRollouts("A")
	f.restoreAndWait()
	f.revertRollouts("A")
	f.requireFiles("mode=first", "h1", "mode=second", "joined", "mode=third")
	f.requireDriftedHosts("")
}

func TestHostThatMissedALostFirstRolloutShowsDrift(t *testing.T) {
	f := newFleet(t, "mode=old", 4)
	f.addHost(checker.Host{Name: "away", Service: "web", Zone: zones[0]}, parseDocument("mode=old"))
	f.advanceTime(2)
	f.createBackup()
	f.setHostsConnected(false, "away")
	f.pushValues("A", "mode=new", atOnce)
	f.restoreAndWait()
	testsupport.RequireNoError(t, f.adoptDrift("web"))
	f.resumeRollout("")
	f.connectAgents()
	f.requireFiles("mode=new", "away", "mode=old")
	f.requireDriftedHosts("away")
	f.editHosts("mode", "new", "away")
	f.requireFiles("mode=new")
	f.requireDriftedHosts("")
}

func TestLastHostGivesAHostSpecificKeyNoDefault(t *testing.T) {
	for _, isAway := range []bool{false, true} {
		f := newFleet(t, "node=first", 1)
		second := f.addWebHost("h1", "node=second")
		f.stateValues("")
		f.setHostsConnected(!isAway, "h1")
		f.pushValues("A", "node=pushed", atOnce)
		f.removeHost(second)
		f.stateValues("")
		f.revertRollouts("A")
		f.editHosts("node", "edited", "h0")
		testsupport.RequireNoError(t, f.adoptDrift("web"))
		f.addWebHost("new", "node=third")
		f.requireFiles("node=edited", "new", "node=third")
		f.requireDriftedHosts("")
	}
}
