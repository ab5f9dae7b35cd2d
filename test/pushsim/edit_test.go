package pushsim

import (
	"testing"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestEditToAValueThatARollbackHasWithdrawnIsDrift(t *testing.T) {
	f := newFleet(t, "banner=old mode=old size=old", 1)
	f.pushValues("A", "banner=new", atOnce)
	f.startValues("B", "mode=new size=new", observableSerial)
	f.waitForHolders("mode=new size=new", 1)
	f.advanceTime(2)
	f.haltRollout("B")
	f.editHosts("size", "edited", "h0")
	f.revertRollouts("A")
	f.requireFiles("banner=old mode=old size=edited")
	f.editHosts("size", "new", "h0")
	f.requireDriftedHosts("h0")
	testsupport.RequireNoError(t, f.abortRollout("B"))
	f.requireFiles("banner=old mode=old size=new")
	f.editHosts("size", "old", "h0")
	f.requireDriftedHosts("")
}

// listAdoptions returns the rollout and the detail of each such event.
func (f fleet) listAdoptions() (adoptions []string) {
	f.readLedger(func(view *ledger.View) {
		for event := range view.ScanHistory("") {
			if event.Kind == ledger.EventAdopted {
				adoptions = append(adoptions, event.Rollout+" "+event.Detail)
			}
		}
	})
	return adoptions
}

func TestHistoryHasTheEditsThatAStartSaves(t *testing.T) {
	f := newFleet(t, "mode=old size=old", 4)
	f.pushValues("A", "mode=first size=first", atOnce)
	f.editHosts("mode", "edited", "h0")
	f.editHosts("size", "edited", "h1")
	f.pushValues("B", "mode=second", atOnce)
	testsupport.AssertEqual(t, "adoptions", f.listAdoptions(), []string{"B web: mode"})
	f.revertRollouts("B")
	f.requireFiles("mode=first size=first", "h0", "mode=edited size=first", "h1", "mode=first size=edited")
	f.requireDriftedHosts("h1")
}

func TestStartKeepsTheDriftOfOtherZones(t *testing.T) {
	f := newFleet(t, "mode=old", 4)
	f.pushValues("A", "mode=first", atOnce)
	f.editHosts("mode", "edited", "h0", "h1")
	f.pushToZone("B", "mode=second", zones[0])
	f.requireDriftedHosts("h1")
	f.revertRollouts("B")
	f.requireFiles("mode=first", "h0 h1", "mode=edited")
	f.requireDriftedHosts("h1")
	f.editHosts("mode", "first", "h1")
	f.requireDriftedHosts("")
}

func TestStartCoversOnlyTheDriftThatItsAdmissionHasSeen(t *testing.T) {
	f := newFleet(t, "mode=old", 4)
	f.pushValues("A", "mode=first", atOnce)
	f.editHosts("mode", "approved", "h0")
	f.isWorkerDown = true
	testsupport.RequireNoError(t, f.queueRollout(newChange("B", "mode=second", atOnce, ""), plan.Request{ApprovedDrift: []string{"web"}}))
	f.advanceTime(2)
	rollout, targets := f.getState().GetRollout("B")
	start := &plan.Start{Request: rollout.Request, Targets: targets, Drift: map[string][]plan.Difference{"web": f.getState().ListDrift("web")}}
	takeStart := func() error { return f.getState().BeginDecision(f.getWallTime()).TakeStart(start, nil) }
	testsupport.RequireNoError(t, takeStart())
	f.editHosts("mode", "later", "h1")
	testsupport.RequireError(t, takeStart(), plan.ErrOutdated)
}
