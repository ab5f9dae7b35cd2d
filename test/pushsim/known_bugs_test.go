package pushsim

import (
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestHostThatIsBehindCatchesUpAfterAnAbortThatHasNotReachedIt(t *testing.T) {
	f := newFleet(t, "", 3)
	f.pushValues("A", "mode=new", atOnce)
	f.slowDownRehearsals("")
	f.findAgent("h0").reimage(parseDocument(""))
	f.advanceTime(2)
	f.startValues("B", "mode", serial)
	testsupport.RequireNoError(t, f.abortRollout("B"))
	testsupport.AssertEqual(t, "writes of h0 before the abort", len(f.listWriteTimes(0, "h0")), 1)
	f.advanceTime(3 * slowDuration)
	isForgotten := f.findAgent("h0").file["mode"] == "" && len(f.getState().ListBehind("web")) == 0
	knownbug.Expect(t, "abort-keeps-value-of-host-that-is-behind", isForgotten, "h0 lacks mode, and is not behind")
}
