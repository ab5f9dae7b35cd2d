package signals

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/test/testsupport"
)

// newQuery accepts the hosts whose names have one letter.
func newQuery(signals spec.Signals) *Query {
	return &Query{Signals: &signals, HostFilters: []func(string) bool{func(name string) bool { return len(name) == 1 }}}
}

func readFixedValues(t *testing.T, requestsQuery string, values map[string]string) Result {
	return testsupport.RequireValue(serveFixedValues(t, requestsQuery, values).ReadSignals(t.Context()))
}

// serveFixedValues answers from values, which is keyed by a metric and a time such as "errors@1", and has entries such as "a:80=0.5".
// The baseline is at time 1, the earlier reading at 5 and the current one at 6.
func serveFixedValues(t *testing.T, requestsQuery string, values map[string]string) *Query {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var series []string
		metric, _, _ := strings.Cut(strings.TrimPrefix(r.FormValue("query"), "("), " ")
		for entry := range strings.FieldsSeq(values[metric+"@"+r.FormValue("time")]) {
			instance, value, _ := strings.Cut(entry, "=")
			series = append(series, fmt.Sprintf(`{"metric": {"__name__": %q, "instance": %q}, "value": [0, %q]}`, metric, instance, value))
		}
		fmt.Fprintf(w, `{"status": "success", "data": {"resultType": "vector", "result": [%s]}}`, strings.Join(series, ","))
	}))
	t.Cleanup(server.Close)
	query := newQuery(spec.Signals{Prometheus: server.URL, ErrorRate: "errors", RequestsPerSecond: requestsQuery})
	query.BaselineAt, query.AppliedAt, query.Now, query.Bake = time.Unix(1, 0), time.Unix(2, 0), time.Unix(6, 0), 4*time.Second
	return query
}

func TestSignalsNeedTrafficAndASecondReading(t *testing.T) {
	const requests = "a=5 b=5 c=0 d=5"
	result := readFixedValues(t, "requests", map[string]string{
		"errors@1": "a=0.01 b=0 c=0 d=0 e=0", "errors@5": "a=0.5 b=0 c=0 d=NaN", "errors@6": "a=0.25 b=0.9 c=0 d=NaN",
		"requests@1": requests, "requests@5": requests, "requests@6": requests,
	})
	expected := map[string]health.Reading{"a": {IsKnown: true, Before: 10_000, After: 250_000}, "b": {IsKnown: true}, "c": {}, "d": {}, "e": {}}
	testsupport.AssertEqual(t, "error rates", result.ErrorRates, expected)
	testsupport.AssertEqual(t, "missing hosts", result.IsMissing, map[string]bool{"d": true, "e": true})
	testsupport.AssertEqual(t, "IsStalled of d and e", []bool{result.IsStalled["d"], result.IsStalled["e"]}, []bool{true, false})
}

func TestHostHasOneRateOfAllItsRequests(t *testing.T) {
	for name, test := range map[string]struct {
		errorsBefore, requestsBefore, errorsAfter, requestsAfter string
		expectedIncrease                                         int64
	}{
		"steady errors on another port":   {"a:1=0 a:2=0.5", "a:1=30 a:2=10", "a:1=0.2 a:2=0.5", "a:1=30 a:2=10", 150_000},
		"new ports":                       {"a:1=0 a:2=0.125", "a:1=99 a:2=1", "a:3=0.25 a:4=0.125", "a:3=99 a:4=1", 247_500},
		"errors on a port with no weight": {"a:1=0 a:2=0", "a:1=999 a:2=1", "a:1=0 a:2=1", "a:1=999 a:2=1", 1000},
		"further series":                  {"a:1=0.5", "a:1=10", "a:2=0.5 a:3=0.5", "a:2=5 a:3=5", 0},
		"idle port":                       {"a:1=0 a:2=NaN", "a:1=10 a:2=0", "a:1=0.5 a:2=NaN", "a:1=10 a:2=0", 500_000},
		"new ports without weights":       {"a:1=0 a:2=0.125", "", "a:3=0.25 a:4=0.125", "", 250_000},
		"weights with other labels":       {"a:1=0 a:2=0.5", "a=10", "a:1=0.25 a:2=0.5", "a=10", 250_000},
	} {
		requestsQuery := "requests"
		if test.requestsAfter == "" {
			requestsQuery = ""
		}
		rate := readFixedValues(t, requestsQuery, map[string]string{
			"errors@1": test.errorsBefore, "requests@1": test.requestsBefore, "errors@6": test.errorsAfter, "requests@6": test.requestsAfter,
		}).ErrorRates["a"]
		testsupport.AssertEqual(t, name, []any{rate.IsKnown, rate.After - rate.Before}, []any{true, test.expectedIncrease})
	}
}

func TestRateOfAFewRequestsDoesNotReplaceOneThatHasEnded(t *testing.T) {
	result := readFixedValues(t, "requests", map[string]string{
		"errors@1": "a:1=0 a:2=0", "requests@1": "a:1=99 a:2=1", "errors@6": "a:2=0", "requests@6": "a:1=99 a:2=1",
	})
	testsupport.AssertEqual(t, "IsKnown and IsMissing", []bool{result.ErrorRates["a"].IsKnown, result.IsMissing["a"]}, []bool{false, true})
}

func TestHostWhoseBusiestSeriesHasEndedIsMissing(t *testing.T) {
	for _, test := range []struct {
		requestsQuery, errorsAfter, requestsAfter string
		isMissing                                 bool
	}{
		{"requests", "a:2=0", "a:2=1", true}, {"", "a:2=0", "", true},
		{"requests", "a:1=0", "a:1=9", false}, {"requests", "a:2=0 a:3=0", "a:2=1 a:3=9", false},
		{"requests", "a:2=0", "a:2=90", false}, {"requests", "a:2=0 a:3=0", "a:2=1 a:3=0", true},
	} {
		result := readFixedValues(t, test.requestsQuery, map[string]string{
			"errors@1": "a:1=0 a:2=0", "requests@1": "a:1=99 a:2=1", "errors@6": test.errorsAfter, "requests@6": test.requestsAfter,
		})
		testsupport.AssertEqual(t, fmt.Sprint("IsKnown and IsMissing for ", test), []bool{result.ErrorRates["a"].IsKnown, result.IsMissing["a"]}, []bool{!test.isMissing, test.isMissing})
	}
}

func TestPartialResultIsAnError(t *testing.T) {
	for notice, isPartial := range map[string]bool{
		`"isPartial": false`: false, `"infos": ["advice"]`: false, `"warnings": ["PromQL info: metric might not be a counter"]`: false,
		`"isPartial": true`: true, `"warnings": ["receive series from store-1: connection refused"]`: true,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"status": "success", %s, "data": {"resultType": "vector", "result": [{"metric": {"host": "a"}, "value": [0, "0"]}]}}`, notice)
		}))
		result, err := newQuery(spec.Signals{Prometheus: server.URL, ErrorRate: "errors"}).ReadSignals(t.Context())
		server.Close()
		testsupport.AssertEqual(t, notice+": error and IsKnown", []bool{err != nil, result.ErrorRates["a"].IsKnown}, []bool{isPartial, !isPartial})
	}
}

func TestQueriesFollowAStoreWhoseClockIsAhead(t *testing.T) {
	var lastTime float64
	storeTime := time.Now().Add(time.Hour)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = fmt.Sscan(r.FormValue("time"), &lastTime)
		w.Header().Set("Date", storeTime.UTC().Format(http.TimeFormat))
		fmt.Fprint(w, `{"status": "success", "data": {"resultType": "vector", "result": []}}`)
	}))
	defer server.Close()
	query := newQuery(spec.Signals{Prometheus: server.URL, ErrorRate: "errors"})
	query.Now = time.Now()
	testsupport.RequireValue(query.ReadSignals(t.Context()))
	if lag := storeTime.Sub(time.Unix(int64(lastTime), 0)); lag > time.Minute {
		t.Errorf("the last query is %v behind the store's clock", lag)
	}
}

func TestQueryErrorHasNoCredentials(t *testing.T) {
	server := httptest.NewServer(nil)
	server.Close()
	_, err := newQuery(spec.Signals{Prometheus: strings.Replace(server.URL, "//", "//hunter2:@", 1), ErrorRate: "errors"}).ReadSignals(t.Context())
	if err == nil || strings.Contains(err.Error(), "hunter2") || !strings.Contains(err.Error(), server.Listener.Addr().String()) {
		t.Errorf("the error is %v; expected one with the address and without the user name", err)
	}
}

func TestRestrictionKeepsEachDialect(t *testing.T) {
	for query, expected := range map[string]string{
		`histogram_count(rate({"http.duration"}[5m]))`: `histogram_count((rate({__name__="http.duration"}[2m]) and last_over_time({__name__="http.duration"}[1m])))`,
		`a - a offset 1w`:               `(a and last_over_time(a[1m])) - a offset 1w`,
		`sum(rate(a)) ifnot 0`:          `sum((rate(a[120000ms]) and last_over_time(a[60000ms]))) ifnot 0`,
		`rate(a[5m] offset 30s) if b`:   `(rate(a[90000ms] offset 30s) and last_over_time(a[30000ms] offset 30s)) if (b and last_over_time(b[60000ms]))`,
		`median_over_time(sum(a)[5m:])`: `median_over_time(sum((a[60000ms] and last_over_time(a[60000ms] @ end())))[60000ms:15000ms])`,
	} {
		actual, err := restrictQuery(query, sampleLimits{maxRange: 2 * time.Minute, maxAge: time.Minute})
		testsupport.AssertEqual(t, query, []any{actual, err}, []any{expected, nil})
	}
	if _, err := restrictQuery("rate(a[5m]", sampleLimits{}); err == nil {
		t.Error("a query without its closing parenthesis was accepted")
	}
}

func TestRiseOfARateAboveOneIsMeasured(t *testing.T) {
	result := readFixedValues(t, "", map[string]string{"errors@1": "a=2 b=0", "errors@6": "a=90 b=+Inf"})
	testsupport.AssertEqual(t, "error rates", result.ErrorRates, map[string]health.Reading{"a": {IsKnown: true, Before: 2e6, After: 3e6}, "b": {IsKnown: true, After: 1e6}})
}

func TestRulesAreExpandedInAnAggregationsParameter(t *testing.T) {
	rules := ruleSet{"hosts": {{Query: "a"}}, "ratio": {{Query: "b"}}}
	testsupport.AssertEqual(t, "query", rules.expandQuery("topk(scalar(hosts), ratio)", 1), "topk(scalar(((a))), ((b)))")
}

func TestOutageAgePrecedesTheErrorsThatUpdatedHostsNoLongerHave(t *testing.T) {
	const now, baselineAt, outageAt = 100_000, 99_000, 97_000
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		rate := 0.001
		if at := testsupport.RequireValue(strconv.ParseFloat(r.FormValue("time"), 64)); at < outageAt-1000 {
			http.Error(w, "the archive is unavailable", http.StatusServiceUnavailable)
			return
		} else if at >= outageAt && at <= baselineAt {
			rate = 0.6
		}
		fmt.Fprintf(w, `{"status": "success", "data": {"resultType": "vector", "result": [{"metric": {"host": "a"}, "value": [0, "%v"]}]}}`, rate)
	}))
	defer server.Close()
	query := newQuery(spec.Signals{Prometheus: server.URL, ErrorRate: "errors"})
	query.BaselineAt, query.AppliedAt, query.Now, query.Bake = time.Unix(baselineAt, 0), time.Unix(baselineAt, 0), time.Unix(now, 0), 2*time.Minute
	testsupport.AssertEqual(t, "age without an updated host", testsupport.RequireValue(query.ReadSignals(t.Context())).OutageAge, 0)
	query.IsUpdated = map[string]bool{"a": true}
	if age := testsupport.RequireValue(query.ReadSignals(t.Context())).OutageAge.Seconds(); age <= now-outageAt || age > now-outageAt+(baselineAt-outageAt)/8 {
		t.Errorf("OutageAge is %v s; expected a little over %d s", age, now-outageAt)
	}
}

func TestRequestCountCoversTheQueryRangeSinceTheApply(t *testing.T) {
	for errorRate, expected := range map[string]int64{"rate(errors[1m]) / rate(requests[1m])": 30, "rate(errors[1h])": 300, "errors": 300} {
		query := Query{Signals: &spec.Signals{ErrorRate: errorRate}, AppliedAt: time.Unix(0, 0), Now: time.Unix(600, 0)}
		testsupport.AssertEqual(t, errorRate, query.countRequests(map[string]hostRate{"a": {requestRate: 0.5}, "b": {}}), map[string]int64{"a": expected})
	}
}

func TestStageStartErrorRateOmitsASpikeThatHasEnded(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		const series = `{"metric": {"host": %q}, "value": [0, "%v"]}`
		result := fmt.Sprintf(series+","+series, "a", 0, "b", 0.45)
		if r.FormValue("query") == "avg_over_time(errors[1h])" {
			result = fmt.Sprintf(series+","+series+","+series, "a", 0.5, "b", 0.5, "c", 0.5)
		}
		fmt.Fprintf(w, `{"status": "success", "data": {"resultType": "vector", "result": [%s]}}`, result)
	}))
	defer server.Close()
	query := newQuery(spec.Signals{Prometheus: server.URL, ErrorRate: "avg_over_time(errors[1h])"})
	query.BaselineAt, query.StageStartedAt, query.AppliedAt, query.Now, query.Bake = time.Unix(1000, 0), time.Unix(1000, 0), time.Unix(1001, 0), time.Unix(1200, 0), 2*time.Minute
	const half = int64(spec.One / 2)
	testsupport.AssertEqual(t, "rates", testsupport.RequireValue(query.ReadSignals(t.Context())).StageStartErrorRates, map[string]int64{"a": 0, "b": half, "c": half})
}

func TestHostsThatWereDownGetTheirErrorRateFromBeforeTheOutage(t *testing.T) {
	// a and b of web had errors before they crashed. c of db still exported its errors, and e of db is new.
	query := serveFixedValues(t, "", map[string]string{
		"errors@-63": "a=0.04", "errors@-15": "a=0.09 b=0.04 c=0.01", "errors@-7": "a=0.9 b=0.9 c=1", "errors@1": "c=1 d=0.005", "errors@6": "a=0.2 b=0.2 c=0.2 d=0 e=0.2",
	})
	query.GetService = func(host string) string { return map[bool]string{true: "web", false: "db"}[host < "c"] }
	query.IsWatched, query.WasDown = func(string) bool { return true }, map[string]bool{"c": true}
	result := testsupport.RequireValue(query.ReadSignals(t.Context()))
	for host, expected := range map[string]int64{"a": 40_000, "b": 40_000, "c": 10_000, "e": 5000} {
		testsupport.AssertEqual(t, host, result.ErrorRates[host], health.Reading{IsKnown: true, Before: expected, After: 200_000})
	}
	testsupport.AssertEqual(t, "LacksBaseline", result.LacksBaseline, map[string]bool{"a": true, "b": true, "e": true})
}

func TestHostThatWasDownIsNotAllowedTheErrorsOfAnOverloadedPeer(t *testing.T) {
	// a was down, b is overloaded, and c is new.
	query := serveFixedValues(t, "", map[string]string{"errors@-15": "a=0 b=0", "errors@1": "b=0.8", "errors@6": "a=0.7 b=0.7 c=0.7"})
	query.GetService, query.WasDown = func(string) string { return "web" }, map[string]bool{"a": true}
	rates := testsupport.RequireValue(query.ReadSignals(t.Context())).ErrorRates
	testsupport.AssertEqual(t, "baselines of a and c", []int64{rates["a"].Before, rates["c"].Before}, []int64{0, 700_000})
}
