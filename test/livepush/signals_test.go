package livepush

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func TestServiceWithoutSeriesStartsOnlyWithAnExemptionOrAnApproval(t *testing.T) {
	c := startCluster(t, 1, 1)
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"status": "success", "data": {"resultType": "vector", "result": []}}`)
	}))
	defer store.Close()
	applySignals := func(exemptServices string) {
		c.applyPolicy(fmt.Sprintf("%s\nsignals: {prometheus: %q, error_rate: errors, exempt_services: [%s]}", requiredScenarios, store.URL, exemptServices))
	}
	c.waitUntil("all agents are connected", func() bool {
		return testsupport.RequireValue(c.Client.GetStatus(t.Context())).AgentCount > apiHostCount+webHostCount
	})
	rehearsal := c.rehearseChange("services: [web]\nset: {flag0: a}\n"+fastPlan, api.RehearsalRequest{}, api.StatusPass)
	approve := func() api.Approval {
		return clustertest.RunJSON[api.Approval](t, c.Cluster, 0, "approve", rehearsal, "--reason", "a batch job")
	}
	approve() // It precedes the signals, so it does not cover their absence.
	applySignals("api")
	c.assertRefusal("no host of service web has a series", "start", rehearsal)
	testsupport.AssertEqual(t, "approved services", approve().UnmonitoredServices, []string{"web"})
	c.waitForStatus(c.runRolloutCommand("start", rehearsal).ID, api.RolloutComplete)
	applySignals(`"w*"`)
	c.waitForStatus(c.pushChange("services: [web]\nset: {flag1: a}\n"+fastPlan), api.RolloutComplete)
}
