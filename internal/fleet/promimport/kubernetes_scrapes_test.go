package promimport

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestFailedLastScrapeKeepsAutoscalersSparesAndCalls(t *testing.T) {
	for name, test := range map[string]struct {
		// The series that contain missingText end at endMinute.
		missingText   string
		endMinute     int
		hasAutoscaler bool
	}{
		"all exporters":      {`job="exporter"`, 359, true},
		"one shard":          {`instance="first"`, 359, true},
		"deleted autoscaler": {"horizontalpodautoscaler", 359, false},
	} {
		t.Run(name, func(t *testing.T) {
			url := startPrometheusWithout(t, test.missingText, test.endMinute)
			fleet := testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset = PresetKubernetes })).Snapshot
			testsupport.AssertEqual(t, "autoscaler", fleet.Config.Imported["web"]["autoscaler.max_hosts"] == "9", test.hasAutoscaler)
			testsupport.AssertEqual(t, "spares and calls", [2]int{len(fleet.Spares), len(fleet.Calls)}, [2]int{4, 1})
		})
	}
	_, err := runImport(t, startPrometheusWithout(t, `job="exporter"`, 350), func(o *Options) { o.Preset = PresetKubernetes })
	if err == nil || !strings.Contains(err.Error(), "kube-state-metrics has no sample") {
		t.Errorf("a long outage gives the error %v; expected a partial result", err)
	}
}

// startPrometheusWithout serves scrapeCluster from two shards. The series that contain missingText end at endMinute.
func startPrometheusWithout(t *testing.T, missingText string, endMinute int) string {
	return startPrometheusWith(t, func(minute int) map[string]float64 {
		values := map[string]float64{}
		for series, value := range scrapeCluster(minute) {
			switch {
			case strings.HasPrefix(series, `__name__="container_`):
			case strings.Contains(series, `namespace="blog"`):
				series += `,job="exporter",instance="second"`
			default:
				series += `,job="exporter",instance="first"`
			}
			if minute < endMinute || !strings.Contains(series, missingText) {
				values[series] = value
			}
		}
		return values
	})
}

func TestShardOutageOfMinutesIsAPartialResult(t *testing.T) {
	url := startPrometheusWithout(t, `instance="first"`, 353)
	if _, err := runImport(t, url, func(o *Options) { o.Preset = PresetKubernetes }); err == nil || !strings.Contains(err.Error(), "no longer reports") {
		t.Errorf("the error is %v; expected a partial result", err)
	}
	result := testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset, o.AllowPartial = PresetKubernetes, true }))
	testsupport.AssertEqual(t, "autoscaler.max_hosts", result.Snapshot.Config.Imported["web"]["autoscaler.max_hosts"], "9")
}
