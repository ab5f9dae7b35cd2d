package signals

import (
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestSumOfPortsWhoseBusiestHasEndedIsNoEvidence(t *testing.T) {
	url, appliedAt := startPrometheus(t, []testSeries{
		{`failures_total{host="a",instance="a:1"}`, -15, returnZero}, {`requests_total{host="a",instance="a:1"}`, -15, countRequests(99)},
		{`failures_total{host="a",instance="a:2"}`, 120, returnZero}, {`requests_total{host="a",instance="a:2"}`, 120, countRequests(1)},
	})
	hasEvidenceBy := func(label string) bool {
		requests := "sum by (" + label + ") (rate(requests_total[5m]))"
		return hasEvidence(t, spec.Signals{Prometheus: url, ErrorRate: "sum by (" + label + ") (rate(failures_total[5m])) / " + requests, RequestsPerSecond: requests}, appliedAt)
	}
	testsupport.AssertEqual(t, "evidence with a series for each port", hasEvidenceBy("instance"), false)
	knownbug.Expect(t, "ended-port-passes-stages", hasEvidenceBy("host"), "1% of the host's requests are evidence")
}

func TestUnhealthyHostThatKeptServingIsAllowedItsRecentErrorRate(t *testing.T) {
	query := serveFixedValues(t, "", map[string]string{
		"errors@-31": "a=0", "errors@-15": "a=0.06", "errors@-7": "a=0.06", "errors@-3": "a=0.06", "errors@1": "a=0.06", "errors@6": "a=0.06",
	})
	query.WasDown = map[string]bool{"a": true}
	rate := testsupport.RequireValue(query.ReadSignals(t.Context())).ErrorRates["a"]
	knownbug.Expect(t, "unready-hosts-hold-fix", rate.After > rate.Before, "an unchanged error rate counts as an increase")
}
