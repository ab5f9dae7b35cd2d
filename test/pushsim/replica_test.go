package pushsim

import (
	"testing"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestReplicaIsAHostOfItsOwnRolloutOnly(t *testing.T) {
	f := newFleet(t, "", 3)
	replica := plan.FormatReplicaName("web", 0)
	f.addWebHost(replica, "")
	f.advanceTime(4 * pollInterval)
	f.startValues("A", "mode=new", atOnce)
	f.waitUntil("the stage has started", func() bool { return len(f.getState().ListStages()) > 0 })
	for _, write := range f.getState().ListStages()[0].Writes {
		testsupport.AssertEqual(t, "the stage has the replica", write.Host == replica, false)
	}
}
