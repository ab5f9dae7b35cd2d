package supervisor

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/health"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestSteadyErrorsOfOneSeriesHideNoIncreaseInAnother(t *testing.T) {
	// The series of host b has a new port from time 2 on.
	values := map[string]map[string]string{
		"1": {"a:80": "0", "a:81": "0.5", "b:80": "0.25"},
		"2": {"a:80": "0.25", "a:81": "0.5", "b:81": "0.25"},
		"3": {"a:80": "0.5", "a:81": "0.5", "b:81": "0.25"},
	}
	testsupport.AssertEqual(t, "error rates", readErrorRates(t, values), map[string]health.Reading{
		"a": {IsKnown: true, After: 250_000}, "b": {IsKnown: true, Before: 250_000, After: 250_000},
	})
}

// readErrorRates takes the values by time, from "1" to "3", and by instance. Host u is updated, and host o is its comparison group.
func readErrorRates(t *testing.T, values map[string]map[string]string) map[string]health.Reading {
	prometheus := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var series []string
		for instance, value := range values[r.FormValue("time")] {
			series = append(series, fmt.Sprintf(`{"metric": {"instance": %q}, "value": [0, %q]}`, instance, value))
		}
		fmt.Fprintf(w, `{"status": "success", "data": {"resultType": "vector", "result": [%s]}}`, strings.Join(series, ","))
	}))
	defer prometheus.Close()
	query := signalQuery{
		Signals: &spec.Signals{Prometheus: prometheus.URL, ErrorRate: "errors"},
		isHost:  func(name string) bool { return len(name) == 1 }, before: time.Unix(1, 0), confirmedAt: time.Unix(2, 0), now: time.Unix(3, 0),
	}
	query.agents, query.records = *rollout.NewAgents(0), map[string]rollout.HostRecord{"u": {Status: rollout.HostConfirmed}}
	query.agents.AddAgent(&twinv1.HostPresence{Host: "u", Service: "api"})
	query.agents.AddAgent(&twinv1.HostPresence{Host: "o", Service: "api"})
	return query.readSignals(t.Context()).ErrorRates
}

func TestSeriesWithNewPortsAreComparedByRank(t *testing.T) {
	// Only host a has new errors. Host c gains a series, and host d loses one.
	before := map[string]string{
		"a:1": "0", "a:2": "0.5", "b:1": "0.25", "b:2": "0.5", "c:1": "0", "c:2": "0.5", "d:1": "0", "d:2": "0.25", "d:3": "0.5",
	}
	after := map[string]string{
		"a:4": "0.25", "a:5": "0.5", "b:4": "0.5", "b:5": "0.25", "c:4": "0", "c:5": "0.5", "c:6": "0.5", "d:4": "0.25", "d:5": "0.5",
	}
	increases := map[string]int64{}
	for host, rate := range readErrorRates(t, map[string]map[string]string{"1": before, "2": after, "3": after}) {
		increases[host] = rate.After - rate.Before
	}
	testsupport.AssertEqual(t, "increases", increases, map[string]int64{"a": 250_000, "b": 0, "c": 0, "d": 0})
}

func TestEndedSpikeOfAnotherHostIsNoIncreaseWithDynamicPorts(t *testing.T) {
	before := map[string]string{"u:1": "0.25", "u:2": "0", "o:3": "0.25", "o:4": "0.5"}
	after := map[string]string{"u:1": "0.25", "u:2": "0", "o:3": "0.25", "o:4": "0"}
	rate := readErrorRates(t, map[string]map[string]string{"1": before, "2": after, "3": after})["u"]
	testsupport.AssertEqual(t, "increase", rate.After-rate.Before, int64(0))
}

func TestSeriesThatOvertakesAnotherKeepsItsIncreaseWithNewPorts(t *testing.T) {
	before, after := map[string]string{"a:1": "0", "a:2": "0.125"}, map[string]string{"a:3": "0.25", "a:4": "0.125"}
	rate := readErrorRates(t, map[string]map[string]string{"1": before, "2": after, "3": after})["a"]
	increase := rate.After - rate.Before
	testsupport.AssertEqual(t, "at least half of the increase counts", increase >= 125_000, true)
	knownbug.Expect(t, "dynamic-ports-understate-errors", increase < 250_000, fmt.Sprint("an increase of 250000 counts as ", increase))
}
