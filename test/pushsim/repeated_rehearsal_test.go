package pushsim

import (
	"testing"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestRecordingVoidsAPassAlsoAfterAnIntervention(t *testing.T) {
	f := newFleet(t, "", 2)
	f.addHost(checker.Host{Name: "b0", Service: "batch", Zone: zones[0]}, nil)
	unrelated := newChange("unrelated", "banner=1", atOnce, "")
	unrelated.Services = []string{"batch"}
	f.startChange(unrelated)
	f.waitUntilIdle()
	countRehearsals := func() int {
		return f.countEvents("rehearsal", func(entry logEntry) bool { return entry.subject == "slow" && entry.details[0] == plan.StepStart })
	}
	f.slowDownRehearsals("slow")
	f.queueValues("slow", "mode=slow", plan.Request{})
	f.runLoad(nil, 0, func() bool { return countRehearsals() == 1 })
	testsupport.RequireNoError(t, f.revertRollout("unrelated"))
	f.runLoad(nil, 0, func() bool { return countRehearsals() == 2 })
	f.storeRecording(nil)
	f.runLoad(nil, 0, func() bool { return f.statuses["slow"] == plan.StatusForward })
	testsupport.AssertEqual(t, "rehearsals of the start", countRehearsals(), 3)
}

func TestPassWaitsWhileTheLeaderLoadsANewRecording(t *testing.T) {
	f := newFleet(t, "", 2)
	f.leader.gate.SetLoadingRecording(true)
	f.queueValues("waiting", "mode=new", plan.Request{})
	deadline := f.now + 60
	f.runLoad(nil, 0, func() bool { return f.now >= deadline })
	testsupport.AssertEqual(t, "status while the recording loads", f.statuses["waiting"], plan.StatusQueued)
	f.storeRecording(nil)
	f.leader.gate.SetLoadingRecording(false)
	f.runLoad(nil, 0, func() bool { return f.statuses["waiting"] == plan.StatusForward })
	testsupport.AssertEqual(t, "rehearsals of the start", f.countEvents("rehearsal", func(entry logEntry) bool { return entry.details[0] == plan.StepStart }), 2)
}
