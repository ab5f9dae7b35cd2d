package pushsim

import (
	"testing"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestStagesAreRehearsedWithAWriteThatWasUnreportedAtAnAbort(t *testing.T) {
	f := newFleet(t, "mode=old", 3)
	cutOff := f.findAgent("h0")
	cutOff.beforeApply = func() { cutOff.setConnected(false) }
	f.startValues("A", "mode=new", slowSerial)
	f.waitForHolders("mode=new", 1)
	testsupport.RequireNoError(t, f.abortRollout("A"))
	var rehearsedValues []string
	f.failsStep = func(step *plan.Step) bool {
		if step.Kind == plan.StepStage {
			liveMix := testsupport.RequireValue(f.getState().ListRequiredMixes(step))[0]
			rehearsedValues = append(rehearsedValues, listHostConfigs(liveMix.Candidate)["h0"]["mode"])
		}
		return false
	}
	f.startValues("B", "size=large", slowSerial)
	f.waitForHolders("mode=old size=large", 1)
	f.requireHolders("mode=new", 1)
	knownbug.Expect(t, "abort-omits-unreported-write", rehearsedValues[0] == "old", "the live mix has the value from before the host's write")
}
