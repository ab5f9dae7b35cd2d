package signals

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

// readAfterBake returns the signals at the end of a bake of 2 minutes.
func readAfterBake(t *testing.T, signals spec.Signals, appliedAt time.Time) Result {
	query := newQuery(signals)
	query.BaselineAt, query.AppliedAt, query.Now, query.Bake = appliedAt, appliedAt.Add(time.Second), appliedAt.Add(121*time.Second), 2*time.Minute
	return testsupport.RequireValue(query.ReadSignals(t.Context()))
}

// hasEvidence reports whether host a then counts as measured.
func hasEvidence(t *testing.T, signals spec.Signals, appliedAt time.Time) bool {
	result := readAfterBake(t, signals, appliedAt)
	return result.ErrorRates["a"].IsKnown && !result.IsMissing["a"] && !result.IsUnconfirmed["a"]
}

func returnZero(int) float64 { return 0 }

func countRequests(perSecond int) func(int) float64 {
	return func(second int) float64 { return float64(perSecond * (600 + second)) }
}

func TestRuleWhoseInputsHaveEndedIsNoEvidence(t *testing.T) {
	series := []testSeries{
		{`failures_total{instance="a:80"}`, -15, returnZero}, {`requests_total{instance="a:80"}`, -15, countRequests(2)},
		{`known:ratio{instance="a:80"}`, 120, returnZero},
		{`external:ratio{instance="a:80"}`, 270, returnZero}, {`external:ratio{instance="b:80"}`, 390, returnZero},
	}
	// Another program evaluates the same expression as external:ratio.
	url, appliedAt := startPrometheus(t, series, `{record: "known:ratio", expr: "rate(failures_total[5m]) / rate(requests_total[5m])"}`)
	testsupport.AssertEqual(t, "evidence from the store's own rule", hasEvidence(t, spec.Signals{Prometheus: url, ErrorRate: "known:ratio"}, appliedAt), false)
	testsupport.AssertEqual(t, "evidence from another program's rule", hasEvidence(t, spec.Signals{Prometheus: url, ErrorRate: "external:ratio"}, appliedAt), false)

	query := newQuery(spec.Signals{Prometheus: url, ErrorRate: "external:ratio"})
	query.BaselineAt, query.AppliedAt, query.Now, query.Bake = appliedAt, appliedAt, appliedAt.Add(390*time.Second), 2*time.Minute
	result := testsupport.RequireValue(query.ReadSignals(t.Context()))
	testsupport.AssertEqual(t, "unconfirmed hosts after the rule's window", result.IsUnconfirmed, map[string]bool{"a": true})
	testsupport.AssertEqual(t, "host b has a rate", result.ErrorRates["b"].IsKnown, true)
}

func TestRuleWindowFollowsTheNameOfARecordedMetric(t *testing.T) {
	for query, expected := range map[string]time.Duration{
		`rate(errors_total{instance="a:80"}[10m])`:                     0,
		`rate(vllm:failures_total[1m]) / rate(vllm:latency_count[1m])`: 0,
		`host:errors:rate1m_total`:                                     time.Minute,
		`host:errors:ratio`:                                            5 * time.Minute,
		`host:errors:rate1m / host:requests:rate30s`:                   time.Minute,
		`host:errors:rate1m - host:errors:rate1h offset 1d`:            time.Minute,
		`{__name__="host:errors:ratio_rate10m"} default 0`:             10 * time.Minute,
	} {
		testsupport.AssertEqual(t, query, findRuleWindow(query), expected)
	}
}
