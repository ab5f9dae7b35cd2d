package signals

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

// testSeries has a sample every 15 s from -600 to endSecond. The value is applied at second 0.
type testSeries struct {
	name      string
	endSecond int
	getValue  func(second int) float64
}

// formatSeries returns series in the text format, with times in units of 1/ticksPerSecond seconds.
func formatSeries(series []testSeries, appliedAt time.Time, ticksPerSecond int64) string {
	var text strings.Builder
	for _, s := range series {
		for second := -600; second <= s.endSecond; second += 15 {
			fmt.Fprintln(&text, s.name, s.getValue(second), (appliedAt.Unix()+int64(second))*ticksPerSecond)
		}
	}
	return text.String()
}

// startStore returns the URL of a process of program, whose flag addressFlag takes the address.
func startStore(t *testing.T, program, addressFlag string, arguments ...string) (url string) {
	listener := transporttest.Listen(t)
	testsupport.RequireNoError(t, listener.Close())
	url = "http://" + listener.Addr().String()
	process := exec.CommandContext(t.Context(), program, append(arguments, addressFlag, listener.Addr().String())...)
	testsupport.RequireNoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	testsupport.WaitUntil(t, program+" is ready", func() bool {
		response, err := http.Get(url + "/-/ready")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	return url
}

// startPrometheus returns the URL of a real Prometheus that has series, and the time of their second 0. Each rule is a YAML mapping.
func startPrometheus(t *testing.T, series []testSeries, rules ...string) (url string, appliedAt time.Time) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("this test needs Debian's prometheus package")
	}
	directory, appliedAt := t.TempDir(), time.Now().Add(-4*time.Hour).Truncate(time.Second)
	samplePath, configPath, dataDirectory := filepath.Join(directory, "samples"), filepath.Join(directory, "config"), filepath.Join(directory, "data")
	testsupport.RequireNoError(t, os.WriteFile(samplePath, []byte(formatSeries(series, appliedAt, 1)+"# EOF\n"), 0o600))
	testsupport.RequireNoError(t, os.WriteFile(configPath, []byte("rule_files: [rules]"), 0o600))
	testsupport.RequireNoError(t, os.WriteFile(filepath.Join(directory, "rules"), fmt.Appendf(nil, "groups: [{name: all, rules: [%s]}]", strings.Join(rules, ", ")), 0o600))
	testsupport.RequireValue(exec.Command("promtool", "tsdb", "create-blocks-from", "openmetrics", samplePath, dataDirectory).Output())
	return startStore(t, "prometheus", "--web.listen-address", "--storage.tsdb.path", dataDirectory, "--config.file", configPath), appliedAt
}

// listFailingSeries returns hosts that fail half of their requests from the apply on. The samples of b end before it, and those of c early in the bake.
func listFailingSeries() (series []testSeries) {
	for host, endSecond := range map[string]int{"a": 120, "b": -15, "c": 45} {
		labels := fmt.Sprintf(`{instance="%s:80"}`, host)
		series = append(series,
			testSeries{"requests_total" + labels, endSecond, func(second int) float64 { return float64(2 * (600 + second)) }},
			testSeries{"failures_total" + labels, endSecond, func(second int) float64 { return float64(1000 + max(0, second)) }},
			testSeries{"errors:ratio" + labels, endSecond, func(second int) float64 { return min(0.5, float64(max(0, second))) }},
		)
	}
	return series
}

// assertCurrentEvidence reads queries on listFailingSeries at the end of a bake of 2 minutes.
func assertCurrentEvidence(t *testing.T, url string, appliedAt time.Time, queries ...string) {
	t.Helper()
	for _, errorRate := range queries {
		query := newQuery(spec.Signals{Prometheus: url, ErrorRate: errorRate})
		query.BaselineAt, query.AppliedAt, query.Now, query.Bake = appliedAt, appliedAt.Add(time.Second), appliedAt.Add(121*time.Second), 2*time.Minute
		result := testsupport.RequireValue(query.ReadSignals(t.Context()))
		if rate := result.ErrorRates["a"]; !rate.IsKnown || rate.Before != 0 || rate.After < 490_000 || rate.After > 510_000 {
			t.Errorf("query %s: host a has %+v; expected an increase from 0 to a half", errorRate, rate)
		}
		testsupport.AssertEqual(t, errorRate+": missing hosts", result.IsMissing, map[string]bool{"b": true, "c": true})
	}
}

var promQLQueries = []string{
	`errors:ratio`,
	`max by (host) (label_replace({__name__=~"errors:.*"}, "host", "$1", "instance", "(.*):.*")) # a comment`,
	`errors:ratio offset 30s`,
	`avg_over_time(errors:ratio[10m])`,
	`max_over_time(sum by (instance) (errors:ratio)[10m:15s])`,
	`min_over_time(errors:ratio[10m:1s])`,
	`min_over_time((rate(failures_total[5m]) / rate(requests_total[5m]))[5m:])`,
	`rate(sum by (instance) (failures_total)[10m:2m]) / rate(sum by (instance) (requests_total)[10m:2m])`,
	`sum by (instance) (rate(failures_total[5m])) / sum by (instance) (rate(requests_total[5m]))`,
	`-(-errors:ratio) - (errors:ratio offset 10m)`,
}

func TestOnlySamplesFromAfterTheApplyAreEvidence(t *testing.T) {
	url, appliedAt := startPrometheus(t, listFailingSeries())
	assertCurrentEvidence(t, url, appliedAt, promQLQueries...)
}

// assertFallbackNeedsAbsence reads queries whose errors come from a job that has sampled a once since the apply. The series of b and d have ended before it.
func assertFallbackNeedsAbsence(t *testing.T, url string, appliedAt time.Time, queries ...string) {
	t.Helper()
	for _, errorRate := range queries {
		query := newQuery(spec.Signals{Prometheus: url, ErrorRate: strings.ReplaceAll(errorRate, "REQUESTS", "sum by (instance) (rate(served_total[5m]))")})
		query.BaselineAt, query.AppliedAt, query.Now, query.Bake = appliedAt, appliedAt.Add(time.Second), appliedAt.Add(121*time.Second), 2*time.Minute
		testsupport.AssertEqual(t, errorRate+": missing hosts", testsupport.RequireValue(query.ReadSignals(t.Context())).IsMissing, map[string]bool{"a": true})
	}
}

// listSlowErrorSeries also has host c, whose errors have ended before the apply and whose samples go on.
func listSlowErrorSeries() (series []testSeries) {
	for host, endSecond := range map[string]int{"a": 15, "b": -450, "c": 120, "d": -15} {
		labels := fmt.Sprintf(`{instance="%s:80"}`, host)
		series = append(series,
			testSeries{"served_total" + labels, 120, func(second int) float64 { return float64(2 * (600 + second)) }},
			testSeries{"logged_total" + labels, endSecond, func(second int) float64 { return float64(600 + min(0, second)) }},
		)
	}
	return series
}

var fallbackQueries = []string{
	`(sum by (instance) (rate(logged_total[5m])) or 0 * REQUESTS) / REQUESTS`,
	`sum by (instance) (rate(logged_total[5m])) / REQUESTS > 0 or on (instance) 0 * REQUESTS`,
}

func TestFallbackReplacesNoSeriesThatAwaitsItsSample(t *testing.T) {
	url, appliedAt := startPrometheus(t, listSlowErrorSeries())
	assertFallbackNeedsAbsence(t, url, appliedAt, fallbackQueries...)
}

func TestMatcherOfARuleNeedsNoRecordedSample(t *testing.T) {
	// The rule has not been evaluated since the apply, and has never seen a failure.
	series := listFailingSeries()
	for _, host := range []string{"a", "b", "c"} {
		series = append(series, testSeries{fmt.Sprintf(`rate{instance="%s:80",kind="all"}`, host), 0, func(int) float64 { return 2 }})
	}
	url, appliedAt := startPrometheus(t, series,
		`{record: rate, expr: 'label_replace(rate(failures_total[10m]), "kind", "5.0", "", "") or label_replace(rate(requests_total[10m]), "kind", "all", "", "")'}`,
	)
	for _, matcher := range []string{`kind="5.0"`, `kind=~"5.."`, `kind!="all"`, `kind!~"a.*", instance!=""`} {
		assertCurrentEvidence(t, url, appliedAt,
			`(sum by (instance) (rate{`+matcher+`}) or 0 * sum by (instance) (rate)) / sum by (instance) (rate{kind="all"})`)
	}
}

func TestVictoriaMetricsGivesTheSameEvidence(t *testing.T) {
	if _, err := exec.LookPath("victoria-metrics"); err != nil {
		t.Skip("this test needs Debian's victoria-metrics package")
	}
	// The store moves a query within latencyOffset of the present back by up to as much.
	url, appliedAt := startStore(t, "victoria-metrics", "-httpListenAddr", "-storageDataPath", t.TempDir(), "-search.latencyOffset=5m"), time.Now().Add(-6*time.Minute).Truncate(time.Second)
	series := append(listFailingSeries(), listSlowErrorSeries()...)
	response, err := http.Post(url+"/api/v1/import/prometheus", "text/plain", strings.NewReader(formatSeries(series, appliedAt, 1000)))
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, response.Body.Close())
	testsupport.WaitUntil(t, "the samples are searchable", func() bool {
		source := testsupport.RequireValue(newStore(url))
		source.isVictoriaMetrics = true
		vector, _ := source.fetchVector(t.Context(), `last_over_time({instance!=""}[1h])`, appliedAt, nil)
		return len(vector) == len(series)
	})
	assertCurrentEvidence(t, url, appliedAt, promQLQueries...)
	assertCurrentEvidence(t, url, appliedAt,
		`(sum(rate(failures_total)) by (instance) default 0) / sum(rate(requests_total)) by (instance)`,
		`WITH (total(m) = sum(increase(m[5m])) by (instance)) total(failures_total) / total(requests_total)`,
		`median_over_time(errors:ratio[1h:5m]) if requests_total`,
		`min_over_time(sum(errors:ratio) by (instance))`,
	)
	assertFallbackNeedsAbsence(t, url, appliedAt, fallbackQueries...)
	assertFallbackNeedsAbsence(t, url, appliedAt, `WITH (r = REQUESTS) (sum(rate(logged_total[5m])) by (instance) or 0 * r) / r if served_total`)
	for _, errorRate := range []string{
		`(sum(rate(logged_total[5m])) by (instance) default 0) / sum(rate(served_total[5m])) by (instance)`,
		`(sum(rate(logged_total{instance="a:80"}[5m])) by (instance) default 0) / sum(rate(served_total[5m])) by (instance)`,
		`sum(rate(logged_total[5m])) by (instance) / sum(rate(served_total[5m])) by (instance) default 0`,
	} {
		testsupport.AssertEqual(t, errorRate+": evidence of a series that awaits its sample", hasEvidence(t, spec.Signals{Prometheus: url, ErrorRate: errorRate}, appliedAt), false)
	}
	withoutErrors := spec.Signals{Prometheus: url, ErrorRate: `(sum(rate(absent_total[5m])) by (instance) default 0) / sum(rate(served_total[5m])) by (instance)`}
	testsupport.AssertEqual(t, "evidence without any series of errors", hasEvidence(t, withoutErrors, appliedAt), true)
}

func TestRecordedSamplesAreOnlyAsCurrentAsTheirInputs(t *testing.T) {
	series := listFailingSeries()
	// The rules go on for all hosts. Their window of 10 minutes dilutes the errors of a to a tenth.
	for _, host := range []string{"a", "b", "c"} {
		for _, format := range []string{`ratio{instance="%s:80"}`, `rate{instance="%s:80",kind="failed"}`, `rate{instance="%s:80",kind="all"}`} {
			series = append(series, testSeries{fmt.Sprintf(format, host), 120, func(second int) float64 {
				return map[bool]float64{true: 2, false: float64(max(0, second)) / 1200}[strings.Contains(format, "all")]
			}})
		}
	}
	url, appliedAt := startPrometheus(t, series,
		`{record: rate, expr: "rate(failures_total[10m]) # a comment", labels: {kind: failed}}`,
		`{record: rate, expr: "rate(requests_total[10m])", labels: {kind: all}}`,
		`{record: ratio, expr: 'rate{kind="failed"} / ignoring (kind) rate{kind="all"}'}`,
		`{record: "errors:ratio", expr: "rate(metric_of_another_store[1m])"}`,
		`{alert: ratio, expr: "up == 0"}`,
	)
	assertCurrentEvidence(t, url, appliedAt,
		`ratio`,
		`max by (instance) (ratio{instance=~".*:80"}) * 1`,
		`ratio offset 15s + 0`,
		`avg_over_time(ratio[5m] offset 1s)`,
		`sum by (instance) (rate{kind!="all"}) / sum by (instance) (rate{kind="all"})`,
		`errors:ratio`,
	)
}

func TestDesiredSizeAddsTheDecreasesOfAllSeries(t *testing.T) {
	getSteps := func(values ...float64) func(int) float64 {
		return func(second int) float64 { return values[min(max(0, second/60+1), len(values)-1)] }
	}
	url, startedAt := startPrometheus(t, []testSeries{
		{`desired{service="api",zone="0"}`, 240, getSteps(10, 10, 6, 12, 11)},
		{`desired{service="api",zone="1"}`, 240, getSteps(5)},
		{`desired{service="web",zone="0"}`, 0, getSteps(3)},
	})
	query := newQuery(spec.Signals{Prometheus: url, DesiredHosts: "desired"})
	query.StageStartedAt, query.Now = startedAt, startedAt.Add(4*time.Minute)
	testsupport.AssertEqual(t, "desired sizes", testsupport.RequireValue(query.ReadSignals(t.Context())).DesiredSizes, map[string]health.DesiredSize{
		"api": {IsKnown: true, Minimum: 11, Decrease: 5}, "web": {IsKnown: true, Minimum: 3},
	})
	query.DesiredHosts = "sum by (zone) (desired)"
	if _, err := query.ReadSignals(t.Context()); err == nil || !strings.Contains(err.Error(), `lacks the label "service"`) {
		t.Errorf("the error is %v; expected one that names the label", err)
	}
}

func TestAnotherServiceOnTheMachineDilutesNoErrors(t *testing.T) {
	returnConstant := func(value float64) func(int) float64 { return func(int) float64 { return value } }
	url, appliedAt := startPrometheus(t, []testSeries{
		{`errors{instance="a:80",service="api"}`, 120, func(second int) float64 { return min(0.5, float64(max(0, second))) }},
		{`errors{instance="a:81",service="cache"}`, 120, returnZero},
		{`requests{instance="a:80",service="api"}`, 120, returnConstant(1)}, {`requests{instance="a:81",service="cache"}`, 120, returnConstant(99)},
	})
	for hostService, expected := range map[string]int64{"api": 500_000, "web": 5000} {
		query := newQuery(spec.Signals{Prometheus: url, ErrorRate: "errors", RequestsPerSecond: "requests"})
		query.BaselineAt, query.AppliedAt, query.Now, query.Bake = appliedAt, appliedAt.Add(time.Second), appliedAt.Add(121*time.Second), 2*time.Minute
		query.GetService, query.IsService = func(string) string { return hostService }, func(name string) bool { return name != "" }
		testsupport.AssertEqual(t, "error rate of a host of "+hostService, testsupport.RequireValue(query.ReadSignals(t.Context())).ErrorRates["a"].After, expected)
	}
}
