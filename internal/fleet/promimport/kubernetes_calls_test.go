package promimport

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
)

// scrapeHomonymCalls has the calls of web to a Deployment and a StatefulSet that are both named db, and between those.
// The proxies' series have no pod label in the namespace unlabeled, and callers report none in the namespace unreported.
func scrapeHomonymCalls(minute int) map[string]float64 {
	values := map[string]float64{}
	for _, namespace := range []string{"labeled", "unlabeled", "unreported"} {
		for name, owner := range map[string]string{"web-0": "StatefulSet/web", "db-0": "StatefulSet/db", "db-x-0": "ReplicaSet/db-x"} {
			maps.Copy(values, testPod{namespace, name, owner, "n1", 0.5, 1, -10, 999, -1}.scrapePod(minute))
		}
		series := map[string]float64{`__name__="kube_replicaset_owner",owner_kind="Deployment",owner_name="db",replicaset="db-x"`: 1}
		for pods, rate := range map[[2]string]float64{{"web-0", "db-x-0"}: 64, {"web-0", "db-0"}: 16, {"db-x-0", "db-0"}: 32} {
			caller, _, _ := strings.Cut(pods[0], "-")
			for reporter, pod := range map[string]string{"source": pods[0], "destination": pods[1]} {
				labels := fmt.Sprintf(`__name__="istio_requests_total",reporter=%q,instance=%q,source_workload=%q,source_workload_namespace=%q,`+
					`destination_workload="db",destination_workload_namespace=%[4]q`, reporter, pod, caller, namespace)
				if namespace != "unlabeled" {
					labels += `,pod="` + pod + `"`
				}
				if namespace != "unreported" || reporter != "source" {
					series[labels] += rate * 60 * float64(minute+10)
				}
			}
		}
		copyWithLabels(values, series, `namespace="`+namespace+`"`)
	}
	return values
}

func TestCallsOfWorkloadsWithOneNameAreSplitOrRefused(t *testing.T) {
	url := startPrometheusWith(t, scrapeHomonymCalls)
	importNamespace := func(namespace string, allowPartial bool) (Result, error) {
		return runImport(t, url, func(o *Options) {
			o.Preset, o.Selector, o.AllowPartial = PresetKubernetes, `namespace="`+namespace+`"`, allowPartial
		})
	}
	fleet := testsupport.RequireValue(importNamespace("labeled", false)).Snapshot
	var calls []string
	for _, call := range fleet.Calls {
		calls = append(calls, fmt.Sprintf("%s %s %d%%", fleet.Services[call.Caller].Name, fleet.Services[call.Callee].Name, call.Share/10_000))
	}
	testsupport.AssertEqual(t, "calls", calls, []string{"deployment.db statefulset.db 66%", "web deployment.db 100%", "web statefulset.db 33%"})
	for _, namespace := range []string{"unlabeled", "unreported"} {
		if _, err := importNamespace(namespace, false); !errors.Is(err, errPartialResult) || !strings.Contains(err.Error(), namespace+"/db to "+namespace+"/db") {
			t.Errorf("namespace %s gives the error %v; expected a partial result that names the call", namespace, err)
		}
		partial := testsupport.RequireValue(importNamespace(namespace, true)).Snapshot
		for _, service := range []string{"deployment.db", "statefulset.db"} {
			testsupport.AssertEqual(t, "missing share of "+service, partial.Config.Imported[service]["missing_call_share"], "1")
			testsupport.AssertEqual(t, "missing share with all calls", fleet.Config.Imported[service]["missing_call_share"], "")
		}
		testsupport.AssertEqual(t, "web lacks calls", partial.Config.Imported["web"]["missing_call_share"] == "1", namespace == "unlabeled")
	}
}

func TestCallCountsOnceWhicheverProxiesReportIt(t *testing.T) {
	namespaces := []string{"source", "waypoint", "source-waypoint", "destination-source"}
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := map[string]float64{}
		for _, namespace := range namespaces {
			for _, name := range []string{"web", "cache"} {
				maps.Copy(values, testPod{namespace, name + "-0", "StatefulSet/" + name, "n1", 0.5, 1, -10, 999, -1}.scrapePod(minute))
			}
			const format = `__name__="istio_requests_total",namespace=%q,destination_workload_namespace=%[1]q,destination_workload="cache",reporter=%q,source_workload=%q`
			reporters := strings.Split(namespace, "-")
			values[fmt.Sprintf(format, namespace, reporters[0], "gateway")] = 60 * float64(minute+10)
			for _, reporter := range reporters {
				values[fmt.Sprintf(format, namespace, reporter, "web")] = 60 * float64(minute+10)
			}
		}
		return values
	})
	for _, namespace := range namespaces {
		fleet := testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset, o.Selector = PresetKubernetes, `namespace="`+namespace+`"` })).Snapshot
		share, missingShare := spec.One/2, spec.Value("")
		if namespace == "source" { // The callee's total is unknown.
			share, missingShare = 0, "0.5"
		}
		testsupport.AssertEqual(t, "calls in "+namespace, fleet.Calls, []snapshot.Call{{Caller: 1, Share: share, CallerFraction: spec.One}})
		testsupport.AssertEqual(t, "missing share in "+namespace, fleet.Config.Imported["web"]["missing_call_share"], missingShare)
	}
}

func TestNewCounterOfFailuresGivesAnErrorRateOfAtMostOne(t *testing.T) {
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := map[string]float64{}
		for phase := range 5 { // The burst of one service ends at a step of the query.
			name := fmt.Sprint("web", phase)
			maps.Copy(values, testPod{"shop", name + "-0", "StatefulSet/" + name, "n1", 0.5, 1, -10, 999, -1}.scrapePod(minute))
			failureCount := []float64{0, 1, 31}[min(max(minute-180-phase, 0), 2)]
			values[`__name__="traces_service_graph_request_total",client="user",server="`+name+`"`] = 500 + failureCount/2 // The halving stands for a shorter extrapolation.
			if failureCount > 0 {
				values[`__name__="traces_service_graph_request_failed_total",client="user",server="`+name+`"`] = failureCount
			}
		}
		return values
	})
	fleet := testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset = PresetKubernetes })).Snapshot
	testsupport.AssertEqual(t, "service count", len(fleet.Services), 5)
}

func TestCallsOfAnotherSystemAreUsedOrMissing(t *testing.T) {
	const trace = `__name__="traces_service_graph_request_total",client="web",server="db"`
	formatCall := func(metric, reporter, caller, callee string) string {
		return fmt.Sprintf(`__name__="istio_%s_total",reporter=%q,source_workload=%q,destination_workload=%q`, metric, reporter, caller, callee)
	}
	inMesh := formatCall("requests", "destination", "gateway", "web")
	tests := map[string]struct {
		series       []string
		callee       int
		missingShare spec.Value
	}{
		"gateway": {[]string{formatCall("requests", "source", "gateway", "web"), trace}, 0, ""},
		"partial": {[]string{inMesh, trace}, 2, "0.99"},
		"both":    {[]string{formatCall("requests", "destination", "web", "db"), trace}, 0, ""},
		"two-ports": {[]string{
			formatCall("requests", "destination", "web", "db"), formatCall("requests", "destination", "unknown", "db"), formatCall("tcp_received_bytes", "destination", "web", "db"),
		}, 0, "0.5"},
		"tcp": {[]string{inMesh, formatCall("tcp_received_bytes", "destination", "web", "db")}, 2, "0.99"},
	}
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := map[string]float64{}
		for namespace, test := range tests {
			for _, name := range []string{"db", "gateway", "web"} {
				maps.Copy(values, testPod{namespace, name + "-0", "StatefulSet/" + name, "n1", 0.5, 1, -10, 999, -1}.scrapePod(minute))
			}
			for _, series := range test.series {
				values[series+`,namespace="`+namespace+`"`] = float64(minute + 10)
			}
		}
		return values
	})
	for namespace, test := range tests {
		fleet := testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset, o.Selector = PresetKubernetes, `namespace="`+namespace+`"` })).Snapshot
		testsupport.AssertEqual(t, "call count and callee in "+namespace, [2]int{len(fleet.Calls), fleet.Calls[0].Callee}, [2]int{1, test.callee})
		testsupport.AssertEqual(t, "missing share in "+namespace, fleet.Config.Imported["web"]["missing_call_share"], test.missingShare)
	}
}

func TestCallsOutlastALongOutageOfTheirMetrics(t *testing.T) {
	fleet := testsupport.RequireValue(runImport(t, startPrometheusWithout(t, "istio_", 240), func(o *Options) { o.Preset = PresetKubernetes })).Snapshot
	testsupport.AssertEqual(t, "call count", len(fleet.Calls), 1)
}
