package agent

import (
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestLaterReloadKeepsTheStartupTimesOfAStage(t *testing.T) {
	h, now := history{attemptCount: 1, startupTime: 2 * time.Second}, time.Hour
	for _, id := range []string{"slow", "inert"} {
		h.recordReload(now)
		h.watchStartups(&twinv1.Permit{Stages: []*twinv1.PermitStage{{Rollout: id}}})
		now += 5 * time.Second
		h.recordCheck(now, true)
	}
	var restored history
	testsupport.RequireNoError(t, restored.decodeHistory(h.encodeHistory(now, time.Unix(0, 0)), now, time.Unix(0, 0)))
	for id, expected := range map[string][]int64{"slow": {2000, 5000}, "inert": {5000, 5000}} {
		report := restored.buildReport(now, &twinv1.Invitation{Rollout: id})
		testsupport.AssertEqual(t, id, []int64{report.GetPastStartupMillis(), report.GetStartupMillis()}, expected)
	}
}
