package promimport

import (
	"fmt"
	"maps"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestOnlyALastingTakeoverMovesAShare(t *testing.T) {
	for name, test := range map[string]struct {
		formerRates, otherRates []float64
		expected                float64
	}{
		"switch":           {[]float64{8, 8, 8, 8, 3, 0}, []float64{0, 0, 0, 0, 5, 8}, 1},
		"gradual move":     {[]float64{8, 6, 4, 2, 0, 0}, []float64{1, 3, 5, 7, 9, 9}, 1},
		"half of the load": {[]float64{8, 8, 8, 8, 0, 0}, []float64{1, 1, 1, 1, 5, 5}, 0.5},
		"more load":        {[]float64{8, 8, 8, 8, 0, 0}, []float64{0, 0, 0, 0, 20, 20}, 1},
		"no successor":     {[]float64{8, 8, 8, 0, 0, 0}, []float64{1, 1, 1, 1, 1, 1}, 0},
		"later rise":       {[]float64{8, 8, 8, 0, 0, 0}, []float64{1, 1, 1, 1, 9, 9}, 0},
		"ended burst":      {[]float64{8, 8, 8, 0, 0, 0}, []float64{0, 0, 0, 9, 9, 0}, 0},
		"periodic caller":  {[]float64{8, 8, 0, 8, 8, 0}, []float64{1, 1, 9, 9, 9, 9}, 0},
		"single burst":     {[]float64{0, 0, 8, 8, 0, 0}, []float64{1, 1, 1, 1, 9, 9}, 0},
		"remaining caller": {[]float64{8, 8, 8, 8, 1, 1}, []float64{0, 0, 0, 0, 7, 7}, 0},
	} {
		testsupport.AssertEqual(t, name, computeMovedFractions(test.formerRates, [][]float64{test.formerRates, test.otherRates}), []float64{0, test.expected})
	}
	testsupport.AssertEqual(t, "two successors", computeMovedFractions([]float64{8, 8, 0}, [][]float64{{0, 0, 4}, {0, 0, 12}}), []float64{0.25, 0.75})
}

func TestLateProxyOfACalleeKeepsTheCallerFraction(t *testing.T) {
	for _, firstMinute := range []int{-10, 330, 357} {
		url := startPrometheusWith(t, func(minute int) map[string]float64 {
			const format = `__name__="istio_requests_total",reporter=%q,source_workload=%q,destination_workload=%q`
			values := map[string]float64{
				fmt.Sprintf(format, "destination", "unknown", "web"): 600 * float64(minute+10), fmt.Sprintf(format, "source", "web", "db"): 300 * float64(minute+10),
			}
			if minute >= firstMinute {
				values[fmt.Sprintf(format, "destination", "web", "db")] = 300 * float64(minute-firstMinute)
			}
			for _, name := range []string{"db", "web"} {
				maps.Copy(values, testPod{"shop", name + "-0", "StatefulSet/" + name, "n1", 0.5, 1, -10, 999, -1}.scrapePod(minute))
			}
			return values
		})
		calls := testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset = PresetKubernetes })).Snapshot.Calls
		testsupport.AssertEqual(t, fmt.Sprint("calls with a proxy from minute ", firstMinute), calls, []snapshot.Call{{Caller: 1, Share: spec.One, CallerFraction: spec.One / 2}})
	}
}
