package pushsim

import (
	"testing"

	"github.com/kobaltline/twin/internal/push/gate"
	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
)

// incidentRehearsalDuration outlasts several reverse bakes.
const incidentRehearsalDuration = 20

// startCallerIncident starts incident B on a caller of web, after rollout A has given hostCount hosts of web a modelled value, one at a time.
func startCallerIncident(t *testing.T, hostCount int) (f fleet, rehearsedValues *[]string) {
	f = newFleet(t, "mode=old", hostCount)
	f.addHost(checker.Host{Name: "caller", Service: "api"}, nil)
	f.pushValues("A", "mode=new", serial)
	rehearsedValues = f.watchLiveValues("h0", incidentRehearsalDuration)
	change := newChange("B", "version=2", serial, "")
	change.Services, change.IsIncident = []string{"api"}, true
	f.startChange(change)
	f.advanceTime(2)
	return f, rehearsedValues
}

func TestEveryRelatedRollbackVoidsThePassOfAnIncident(t *testing.T) {
	f, values := startCallerIncident(t, 3)
	// The recording uses the one repetition that any intervention gets.
	f.storeRecording(nil)
	f.advanceTime(incidentRehearsalDuration + 2)
	testsupport.RequireNoError(t, f.revertRollout("A"))
	f.waitForHolders("version=2", 1)
	testsupport.AssertEqual(t, "rehearsed values", *values, []string{"old"})
}

func TestIncidentDoesNotWaitForTheEndOfARelatedRollback(t *testing.T) {
	const hostCount = 16
	f, _ := startCallerIncident(t, hostCount)
	testsupport.RequireNoError(t, f.revertRollout("A"))
	f.advanceTime(2*incidentRehearsalDuration + 2)
	f.requireHolders("version=2", 1)
	if count := f.countHolders("mode=old"); count == 0 || count == hostCount {
		t.Errorf("%d of %d hosts are rolled back; expected some", count, hostCount)
	}
	f.requireFiles("mode=old", "caller", "version=2")
}

func TestStalledRehearsalOfAnIncidentDoesNotStopARollback(t *testing.T) {
	const hostCount = 16
	f, _ := startCallerIncident(t, hostCount)
	testsupport.RequireNoError(t, f.revertRollout("A"))
	f.getRehearsalDuration = func(gate.Rehearsal) int { return 1000 }
	f.waitForHolders("mode=old", hostCount)
	f.requireHolders("version=2", 0)
}
