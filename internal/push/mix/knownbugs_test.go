package mix

import (
	"testing"

	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestStageChangesNoRecordedHostThatItDoesNotList(t *testing.T) {
	s := newStepSeries(t, snapshottest.Service{HostCount: 2, CPU: 0.3}, "")
	_, change := s.pinChange("startup_time: 4m")
	omitted := &s.recording.Services[0].Slots[1]
	isTarget := func() bool {
		configs := Configs{"db": newLayerConfig("slow", rollout.Setting{Key: "startup_time", Value: `"4m"`, Sequence: 2}, map[string]int64{"db-0000": 1})}
		pinned := testsupport.RequireValue(s.recording.DeriveMix(testsupport.RequireValue(Build(&s.recording.Fleet, configs, nil, Stage{Rollout: "slow"}))))
		_, isTarget := pinned.GetChangeEdit(change, "db", &omitted.Host)
		return isTarget
	}
	if isTarget() {
		t.Fatalf("the stage changes %s, which is in the last sample", omitted.Name)
	}
	omitted.LastSample--
	knownbug.Expect(t, "departed-host-is-rehearsed-with-staged-value", isTarget(), "a host that the last sample lacks has the value before its stage")
}
