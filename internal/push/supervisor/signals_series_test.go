package supervisor

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/health"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestSteadyErrorsOfOneSeriesHideNoIncreaseInAnother(t *testing.T) {
	// The series of host b has a new port from time 2 on.
	values := map[string]map[string]string{
		"1": {"a:80": "0", "a:81": "0.5", "b:80": "0.25"},
		"2": {"a:80": "0.25", "a:81": "0.5", "b:81": "0.25"},
		"3": {"a:80": "0.5", "a:81": "0.5", "b:81": "0.25"},
	}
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
	testsupport.AssertEqual(t, "error rates", query.readSignals(t.Context()).ErrorRates, map[string]health.Reading{
		"a": {IsKnown: true, After: 250_000}, "b": {IsKnown: true, Before: 250_000, After: 250_000},
	})
}
