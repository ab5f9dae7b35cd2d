package stagesim

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestFailureAfterTheWriteOfAnotherRolloutWaitsForItsStage(t *testing.T) {
	for name, test := range map[string]struct {
		isCaller, wasHealthy bool
		stageNumber          uint64
		expectsWait          bool
	}{
		"a later stage": {false, true, 1000, true}, "an earlier stage": {false, true, 0, false},
		"a host that failed before": {false, false, 1000, false}, "a later stage of a caller": {true, true, 1000, true},
		"an earlier stage of a caller": {true, true, 0, false},
	} {
		f := newTestFleet(t, 1, 3)
		f.watchCaller()
		for _, host := range []string{"web4", "web5", "web6", "web7", "web8", "web9", "web10", "web11", "web3", "web2"} {
			delete(f.agents, host)
		}
		f.runFor(200)
		failed := "web0"
		for host, record := range f.Records {
			if record.Stage == 0 && !test.isCaller {
				failed = host
			}
		}
		f.otherStages = []*plan.Stage{{ID: plan.FormatStageID(test.stageNumber), Writes: []plan.Write{{Scope: revision.Scope{Host: failed}, WasHealthy: test.wasHealthy}}}}
		f.failHost(failed, true)
		f.runFor(300)
		actual := []bool{f.Rollout.IsReversed, strings.Contains(f.describeState(), "another rollout has changed")}
		testsupport.AssertEqual(t, name+": "+f.describeState(), actual, []bool{!test.expectsWait, test.expectsWait})
		f.otherStages = nil
		f.runFor(30)
		testsupport.AssertEqual(t, name+": IsReversed after the other stage", f.Rollout.IsReversed, true)
	}
}
