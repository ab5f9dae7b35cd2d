package supervisor

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/internal/push/evidence"
	"github.com/kobaltline/twin/internal/push/plan"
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
		lowerBaselines(rates, agents, map[string]bool{"canary": true})
		testsupport.AssertEqual(t, name, rates["canary"].Before, test.expected)
	}
}

// newObservation returns that of a stage of listedHost, at the end of its bake.
func newObservation(prometheusURL, listedHost string) *evidence.Observation {
	return &evidence.Observation{
		StageState: plan.StageState{Stage: &plan.Stage{Phase: plan.PhaseBaking, Bake: time.Minute}, Listings: []plan.Listing{{Host: listedHost}}},
		Clock:      time.Minute, Agents: rollout.NewAgents(2), Recording: &rollout.Recording{},
		Policy: &spec.Policy{Signals: &spec.Signals{Prometheus: prometheusURL, ErrorRate: "errors"}},
	}
}

func loadErrorRates(t *testing.T, observation *evidence.Observation) map[string]health.Reading {
	return readSignals(t.Context(), observation, time.Now(), time.Unix(1000, 0)).ErrorRates
}

func TestSignalsIncludeListedAndRecordedHostsWithoutAConnection(t *testing.T) {
	prometheus := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		const series = `{"metric": {"host": %q}, "value": [0, "0.5"]}`
		fmt.Fprintf(w, `{"status": "success", "data": {"resultType": "vector", "result": [`+series+","+series+","+series+","+series+"]}}",
			"connected", "listed", "recorded", "unknown")
	}))
	defer prometheus.Close()
	observation := newObservation(prometheus.URL, "listed")
	observation.Agents.AddAgent(&twinv1.HostPresence{Host: "connected", Service: "api"})
	observation.Recording.AddMember(rollout.Member{Name: "recorded", Service: "web"})
	testsupport.AssertEqual(t, "hosts", slices.Sorted(maps.Keys(loadErrorRates(t, observation))), []string{"connected", "listed", "recorded"})
}

// loadRatesAfterSpike returns the error rates of two hosts whose second port has the constant rate secondRate.
func loadRatesAfterSpike(t *testing.T, secondRate float64, instanceReplacements ...string) map[string]health.Reading {
	prometheus := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		rates := map[string]float64{"canary:80": 0.25, "control:80": 0, "canary:81": secondRate, "control:81": secondRate}
		if r.FormValue("time") == "1000" {
			rates["canary:80"], rates["control:80"] = 0.5, 0.5
		}
		var series []string
		for instance, rate := range rates {
			instance = strings.NewReplacer(instanceReplacements...).Replace(instance)
			series = append(series, fmt.Sprintf(`{"metric": {"instance": %q, "rack": %q}, "value": [0, "%v"]}`, instance, instance[:2], rate))
		}
		fmt.Fprintf(w, `{"status": "success", "data": {"resultType": "vector", "result": [%s]}}`, strings.Join(series, ","))
	}))
	defer prometheus.Close()
	observation := newObservation(prometheus.URL, "canary")
	observation.Agents.AddAgent(&twinv1.HostPresence{Host: "canary", Service: "api"})
	observation.Agents.AddAgent(&twinv1.HostPresence{Host: "control", Service: "api"})
	return loadErrorRates(t, observation)
}

func TestEndedErrorSpikeLeavesTheBaselineBesideAFailingSeries(t *testing.T) {
	for _, secondRate := range []float64{0.125, 0.25, 0.5, 0.75} {
		rates := loadRatesAfterSpike(t, secondRate)
		increases := [2]int64{rates["canary"].After - rates["canary"].Before, rates["control"].After - rates["control"].Before}
		testsupport.AssertEqual(t, fmt.Sprint("increases beside a rate of ", secondRate), increases, [2]int64{250_000, 0})
	}
}

func TestEndedErrorSpikeLeavesTheBaselineBesideASecondSeries(t *testing.T) {
	testsupport.AssertEqual(t, "rates", loadRatesAfterSpike(t, 0), map[string]health.Reading{"canary": {IsKnown: true, After: 250_000}, "control": {IsKnown: true}})
}

func TestEndedErrorSpikeLeavesTheBaselineWithDynamicPorts(t *testing.T) {
	for _, secondRate := range []float64{0.125, 0.25, 0.5, 0.75} {
		rates := loadRatesAfterSpike(t, secondRate, "control:8", "control:9")
		canary, control := rates["canary"], rates["control"]
		testsupport.AssertEqual(t, fmt.Sprint("IsKnown and increases beside a rate of ", secondRate),
			[]any{canary.IsKnown, canary.After - canary.Before, control.After - control.Before}, []any{true, int64(250_000), int64(0)})
	}
}
