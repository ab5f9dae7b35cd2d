package verdict

import (
	"testing"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
)

const minute sim.Time = 60_000

// listRound returns a restart at start, a scale-up, and the push of hosts that took 20 minutes to arrive.
func listRound(start sim.Time, scalingReason model.Reason) []model.Activity {
	return []model.Activity{
		{Time: start, Kind: model.RecordRestart, Reason: model.ReasonStarting, HostCount: 1},
		{Time: start + minute, Kind: model.RecordScaleUp, Reason: scalingReason, HostCount: 2},
		{Time: start + 21*minute, Kind: model.RecordHostsStarted, HostCount: 2},
		{Time: start + 22*minute, Kind: model.RecordMembershipPush},
	}
}

func TestChainsFollowReasonsReloadsAndTime(t *testing.T) {
	reload := []model.Activity{{Time: 23 * minute, Kind: model.RecordReload, Source: 0, SourceTime: 22 * minute}}
	for name, test := range map[string]struct {
		caller   []model.Activity
		expected chainCount
	}{
		"a reload closes the cycle":         {append(reload, listRound(25*minute, model.ReasonUnreadyHosts)...), chainCount{1, 1}},
		"no reload":                         {listRound(25*minute, model.ReasonUnreadyHosts), chainCount{1, 0}},
		"a restart long after the reload":   {append(reload, listRound(40*minute, model.ReasonUnreadyHosts)...), chainCount{1, 0}},
		"a scale-up that is due to traffic": {append(reload, listRound(25*minute, model.ReasonDemand)...), chainCount{}},
	} {
		graph := &causeGraph{actions: map[int][]action{0: linkActions(0, listRound(0, model.ReasonUnreadyHosts)), 1: linkActions(1, test.caller)}}
		var actual chainCount
		if count := graph.countChains(1)[chain([]byte{byte(kindRestart), byte(kindScaleUp), byte(kindMembershipPush)})]; count != nil {
			actual = *count
		}
		if actual != test.expected {
			t.Errorf("%s: count is %+v, expected %+v", name, actual, test.expected)
		}
	}
}
