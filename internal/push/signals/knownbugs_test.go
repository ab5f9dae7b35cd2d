package signals

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

// hasEvidence reports whether host a counts as measured at the end of a bake of 2 minutes.
func hasEvidence(t *testing.T, signals spec.Signals, appliedAt time.Time) bool {
	query := newQuery(signals)
	query.BaselineAt, query.AppliedAt, query.Now, query.Bake = appliedAt, appliedAt.Add(time.Second), appliedAt.Add(121*time.Second), 2*time.Minute
	result := testsupport.RequireValue(query.ReadSignals(t.Context()))
	return result.ErrorRates["a"].IsKnown && !result.IsMissing["a"]
}

func returnZero(int) float64 { return 0 }

func countRequests(perSecond int) func(int) float64 {
	return func(second int) float64 { return float64(perSecond * (600 + second)) }
}

func TestRuleWhoseInputsHaveEndedIsNoEvidence(t *testing.T) {
	series := []testSeries{
		{`failures_total{instance="a:80"}`, -15, returnZero}, {`requests_total{instance="a:80"}`, -15, countRequests(2)},
		{`known:ratio{instance="a:80"}`, 120, returnZero}, {`external:ratio{instance="a:80"}`, 120, returnZero},
	}
	// Another program evaluates the same expression as external:ratio.
	url, appliedAt := startPrometheus(t, series, `{record: "known:ratio", expr: "rate(failures_total[5m]) / rate(requests_total[5m])"}`)
	testsupport.AssertEqual(t, "evidence from the store's own rule", hasEvidence(t, spec.Signals{Prometheus: url, ErrorRate: "known:ratio"}, appliedAt), false)
	knownbug.Expect(t, "stalled-rule-passes-stages", hasEvidence(t, spec.Signals{Prometheus: url, ErrorRate: "external:ratio"}, appliedAt), "samples of data from before the apply are evidence")
}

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
