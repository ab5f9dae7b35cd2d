package supervisor

import (
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/health"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestEndedErrorSpikeLeavesTheBaseline(t *testing.T) {
	agents := rollout.NewAgents(2)
	agents.AddAgent(&twinv1.HostPresence{Host: "canary", Service: "api"})
	agents.AddAgent(&twinv1.HostPresence{Host: "control", Service: "api"})
	for name, test := range map[string]struct{ before, controlBefore, controlAfter, expected int64 }{
		"shared spike":         {400, 400, 0, 0},
		"spike of the control": {200, 900, 200, 200},
		"continuing errors":    {400, 400, 400, 400},
	} {
		rates := map[string]health.Reading{
			"canary":  {IsKnown: true, Before: test.before, After: 300},
			"control": {IsKnown: true, Before: test.controlBefore, After: test.controlAfter},
		}
		lowerBaselines(rates, agents, map[string]rollout.HostRecord{"canary": {Status: rollout.HostConfirmed}})
		testsupport.AssertEqual(t, name, rates["canary"].Before, test.expected)
	}
}
