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

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/health"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

// testSeries has a sample every 15 s from -600 to endSecond. The value is applied at second 0.
type testSeries struct {
	name      string
	endSecond int
	getValue  func(second int) float64
}

// startPrometheus returns the URL of a real Prometheus that has series, and the time of their second 0.
func startPrometheus(t *testing.T, series []testSeries) (url string, appliedAt time.Time) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("this test needs Debian's prometheus package")
	}
	directory, appliedAt := t.TempDir(), time.Now().Add(-4*time.Hour).Truncate(time.Second)
	var text strings.Builder
	for _, s := range series {
		for second := -600; second <= s.endSecond; second += 15 {
			fmt.Fprintln(&text, s.name, s.getValue(second), appliedAt.Unix()+int64(second))
		}
	}
	samplePath, configPath, dataDirectory := filepath.Join(directory, "samples"), filepath.Join(directory, "config"), filepath.Join(directory, "data")
	testsupport.RequireNoError(t, os.WriteFile(samplePath, []byte(text.String()+"# EOF\n"), 0o600))
	testsupport.RequireNoError(t, os.WriteFile(configPath, nil, 0o600))
	testsupport.RequireValue(exec.Command("promtool", "tsdb", "create-blocks-from", "openmetrics", samplePath, dataDirectory).Output())
	listener := transporttest.Listen(t)
	testsupport.RequireNoError(t, listener.Close())
	url = "http://" + listener.Addr().String()
	process := exec.CommandContext(t.Context(), "prometheus", "--web.listen-address", listener.Addr().String(), "--storage.tsdb.path", dataDirectory, "--config.file", configPath)
	testsupport.RequireNoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	testsupport.WaitUntil(t, "Prometheus is ready", func() bool {
		response, err := http.Get(url + "/-/ready")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	return url, appliedAt
}

func TestOnlySamplesFromAfterTheApplyAreEvidence(t *testing.T) {
	// Each host fails half of its requests from the apply on. The samples of b end before it, and those of c early in the bake.
	var series []testSeries
	for host, endSecond := range map[string]int{"a": 120, "b": -15, "c": 45} {
		labels := fmt.Sprintf(`{instance="%s:80"}`, host)
		series = append(series,
			testSeries{"requests_total" + labels, endSecond, func(second int) float64 { return float64(600 + second) }},
			testSeries{"failures_total" + labels, endSecond, func(second int) float64 { return float64(1000 + max(0, second)/15*15/2) }},
			testSeries{"errors:ratio" + labels, endSecond, func(second int) float64 { return min(0.5, float64(max(0, second))) }},
		)
	}
	url, appliedAt := startPrometheus(t, series)
	for _, errorRate := range []string{
		`errors:ratio`,
		`max by (host) (label_replace({__name__=~"errors:.*"}, "host", "$1", "instance", "(.*):.*")) # a comment`,
		`errors:ratio offset 30s`,
		`avg_over_time(errors:ratio[10m])`,
		`max_over_time(sum by (instance) (errors:ratio)[10m:15s])`,
		`sum by (instance) (rate(failures_total[5m])) / sum by (instance) (rate(requests_total[5m]))`,
		`-(-errors:ratio) - (errors:ratio offset 10m)`,
	} {
		query := newQuery(spec.Signals{Prometheus: url, ErrorRate: errorRate})
		query.BaselineAt, query.AppliedAt, query.Now, query.Bake = appliedAt, appliedAt.Add(time.Second), appliedAt.Add(121*time.Second), 2*time.Minute
		result := testsupport.RequireValue(query.ReadSignals(t.Context()))
		if rate := result.ErrorRates["a"]; !rate.IsKnown || rate.Before != 0 || rate.After < 490_000 || rate.After > 510_000 {
			t.Errorf("query %s: host a has %+v; expected an increase from 0 to a half", errorRate, rate)
		}
		testsupport.AssertEqual(t, errorRate+": missing hosts", result.IsMissing, map[string]bool{"b": true, "c": true})
	}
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
