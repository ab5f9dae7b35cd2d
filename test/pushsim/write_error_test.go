package pushsim

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestWriteErrorEndsWithTheRevertOfItsRollout(t *testing.T) {
	f := newFleet(t, "", 3)
	f.editHosts("db", "scalar", "h2")
	f.startValues("A", "db.pool=new", atOnce)
	describeError := func() string { return f.getState().DescribeHostError(f.getState().GetHost("h2")) }
	f.waitUntil("h2 reports its write error", func() bool { return describeError() != "" })
	f.revertRollouts("A")
	f.advanceTime(4 * pollInterval)
	f.requireFiles("", "h2", "db=scalar")
	testsupport.AssertEqual(t, "error after the revert", describeError(), "")
	f.startValues("B", "db.pool=new", slowSerial)
	testsupport.AssertEqual(t, "the error is shown while the key is pushed again", strings.Contains(describeError(), "is not a mapping"), true)
}
