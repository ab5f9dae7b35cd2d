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
	f.waitUntil("the rollout has ended", func() bool {
		for _, stage := range f.getState().ListStages() {
			for _, write := range stage.Writes {
				testsupport.AssertEqual(t, "a stage of the rollout has the replica", stage.Rollout == "A" && write.Host == replica, false)
			}
		}
		return len(f.getState().ListRollouts()) == 0
	})
}
