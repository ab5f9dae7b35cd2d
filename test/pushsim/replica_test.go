package pushsim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestReplicaIsAHostOfItsOwnRolloutOnly(t *testing.T) {
	f := newFleet(t, "", 3)
	replica := plan.FormatReplicaName("web", 0)
	f.addWebHost(replica, "")
	f.advanceTime(4 * pollInterval)
	f.isUnchecked = true // The checker knows no host that ignores its values.
	f.startValues("A", "mode=new", atOnce)
	f.waitUntil("the rollout and its catch-ups have ended", func() bool {
		for _, stage := range f.getState().ListStages() {
			for _, write := range stage.Writes {
				testsupport.AssertEqual(t, "a stage has the replica", write.Host == replica, false)
			}
		}
		return len(f.getState().ListRollouts()) == 0 && f.countHolders("mode=new") == 4
	})
	// The checker keeps its first violation. The replica's write is the last event.
	if violation := fmt.Sprint(f.check.GetViolation()); !strings.HasSuffix(violation, "budget: no stage lists "+replica) {
		t.Errorf("the first violation is %q; expected the write of %s outside a stage", violation, replica)
	}
}

func TestRevertOfAHostRolloutKeepsTheTemplateOfAReplica(t *testing.T) {
	f := newFleet(t, "", 1)
	f.isUnchecked = true // The checker knows no host that ignores its values.
	f.pushValues("A", "mode=new", atOnce)
	replica := f.addWebHost(plan.FormatReplicaName("web", 0), "")
	replica.diskID = "R"
	f.advanceTime(4 * pollInterval)
	template := api.WorkloadRolloutKey + "=R"
	f.startValues("R", template, []checker.PlanStep{{Budget: 1, Bake: 20}})
	f.waitUntil("the replica has the template", func() bool { return replica.file[api.WorkloadRolloutKey] == "R" })
	f.advanceTime(2)
	f.haltRollout("R")
	f.revertRollouts("A")
	testsupport.AssertEqual(t, "values of the replica", replica.file, parseDocument(template))
}
