package livepush

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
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

func TestValueThatRemovesMostRequestsOfItsHostsCompletes(t *testing.T) {
	for name, pastErrorRate := range map[string]float64{"fewer polls": 0, "end of a retry storm": 0.97} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, 1)
			var rolloutID atomic.Value
			store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				query, updatedHosts := r.FormValue("query"), []string(nil)
				// Only a query for the samples since the apply has last_over_time.
				if id, isStarted := rolloutID.Load().(string); isStarted && strings.Contains(query, "last_over_time") {
					rollout, err := c.Client.GetRollout(r.Context(), id, true)
					if err != nil {
						http.Error(w, err.Error(), http.StatusBadGateway)
						return
					}
					for _, stage := range rollout.Stages {
						updatedHosts = append(updatedHosts, stage.Hosts...)
					}
				}
				var samples []string
				for index := range webHostCount {
					host, value, updatedValue := fmt.Sprintf("web-%04d", index), pastErrorRate, 0.0
					if strings.Contains(query, "requests") {
						value, updatedValue = 30_000, 1000
					}
					if slices.Contains(updatedHosts, host) {
						value = updatedValue
					}
					samples = append(samples, fmt.Sprintf(`{"metric": {"host": %q}, "value": [0, "%g"]}`, host, value))
				}
				fmt.Fprintf(w, `{"status": "success", "data": {"resultType": "vector", "result": [%s]}}`, strings.Join(samples, ","))
			}))
			defer store.Close()
			c.applyPolicy(fmt.Sprintf("%s\nsignals: {prometheus: %q, error_rate: errors, requests_per_second: requests}", requiredScenarios, store.URL))
			id := c.pushChange("services: [web]\nset: {flag0: a}\nrollout: [{budget: 2, bake: 1s}]")
			rolloutID.Store(id)
			c.waitForStatus(id, api.RolloutComplete)
		})
	}
}
