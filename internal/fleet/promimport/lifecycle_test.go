package promimport

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"testing"

	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
)

// copyWithLabels copies series, with further labels.
func copyWithLabels(target, source map[string]float64, labels string) {
	for series, value := range source {
		target[series+","+labels] = value
	}
}

func scrapeLifecycles(minute int) map[string]float64 {
	seconds := 60 * float64(minute+10)
	values := map[string]float64{
		`__name__="kube_node_status_allocatable",resource="cpu",node="n1"`:                                                                        10,
		`__name__="istio_requests_total",namespace="shop",reporter="destination",destination_workload="db",destination_workload_namespace="shop"`: 30 * seconds,
	}
	if minute < 5 {
		values[`__name__="kube_node_labels",node="n1"`] = 1
	} else {
		values[`__name__="kube_node_labels",node="n1",label_topology_kubernetes_io_zone="a"`] = 1
	}
	copyWithLabels(values, testPod{"shop", "db-0", "StatefulSet/db", "n2", 0.8, 4, -10, 100, -1}.scrapePod(minute), `uid="old"`)
	copyWithLabels(values, testPod{"shop", "db-0", "StatefulSet/db", "n1", 0.8, 1, 100, 999, -1}.scrapePod(minute), `uid="new"`)
	for _, source := range []testPod{
		{"shop", "mesh-0", "StatefulSet/mesh", "n1", 0.4, 1, -10, 999, -1}, {"shop", "old-0", "StatefulSet/old", "n2", 0.4, 200, -999, 999, 0},
		{"shop", "etl-0", "Workflow/etl", "n1", 0.4, 1, 300, 999, 359}, {"preview", "old-9", "StatefulSet/old", "n2", 0.4, 1, 352, 999, -1},
	} {
		maps.Copy(values, source.scrapePod(minute))
	}
	values[`__name__="kube_pod_status_phase",namespace="shop",pod="etl-0",phase="Succeeded"`] = float64(minute / 359)
	copyWithLabels(values, map[string]float64{
		`__name__="kube_pod_init_container_info",container="proxy",restart_policy="Always"`:     1,
		`__name__="kube_pod_init_container_resource_limits",container="proxy",resource="cpu"`:   1,
		`__name__="kube_pod_init_container_resource_limits",container="migrate",resource="cpu"`: 8,
		`__name__="container_cpu_usage_seconds_total",container="proxy"`:                        0.4 * seconds,
	}, `namespace="shop",pod="mesh-0"`)
	copyWithLabels(values, map[string]float64{
		`__name__="kube_horizontalpodautoscaler_spec_max_replicas"`:                                                     9,
		`__name__="kube_horizontalpodautoscaler_spec_target_metric",metric_name="cpu",metric_target_type="utilization"`: 50,
	}, `namespace="shop",horizontalpodautoscaler="old"`)
	replicated := map[string]float64{
		`__name__="kube_node_labels",cluster="test",node="n1",label_topology_kubernetes_io_zone="test"`:      1,
		`__name__="kube_pod_container_resource_requests",cluster="test",node="n1",pod="load",resource="cpu"`: 9,
	}
	for replica := range 2 {
		copyWithLabels(replicated, values, fmt.Sprintf(`cluster="prod",prometheus_replica="%d"`, replica))
	}
	return replicated
}

func TestKubernetesPresetFollowsPodLifecycles(t *testing.T) {
	url, directory := startPrometheusWith(t, scrapeLifecycles), t.TempDir()
	setOptions := func(o *Options) {
		o.Preset, o.Selector, o.OutputDirectory = PresetKubernetes, `cluster="prod",namespace=~"shop|preview"`, directory
	}
	// The workload in the second namespace, which renames a service and its hosts, does not exist yet.
	_, err := runImport(t, url, func(o *Options) { setOptions(o); o.End = testEnd.Add(-9 * o.Interval) })
	testsupport.RequireNoError(t, err)
	result, err := runImport(t, url, setOptions)
	if err != nil {
		t.Errorf("second import: %v", err)
		directory = t.TempDir()
		result = testsupport.RequireValue(runImport(t, url, setOptions))
	}
	fleet := result.Snapshot
	testsupport.AssertEqual(t, "services", fleet.ServiceNames(), []string{"db", "etl", "mesh", "old.preview", "old.shop"})
	database := &fleet.Services[0]
	var slots []string
	for _, slot := range database.Slots {
		slots = append(slots, fmt.Sprint(slot.Name, " ", fleet.Zones[slot.Zone].Name, " ", slot.Capacity, slot.FirstSample, slot.LastSample))
	}
	testsupport.AssertEqual(t, "recreated pod", slots, []string{"db-0 a 1 102 359", "db-0~1 default 4 0 98"})
	testsupport.AssertEqual(t, "CPU of the recreated pod", database.CPURow(359)[0], 8000)
	testsupport.AssertEqual(t, "failures of recreated and completed pods", len(database.Failures)+len(fleet.Services[1].Failures), 0)
	testsupport.AssertEqual(t, "CPU with a native sidecar", fleet.Services[2].CPURow(359), []uint16{4000})
	testsupport.AssertEqual(t, "failure at the start", fleet.Services[4].Failures, []snapshot.Failure{{}})
	testsupport.AssertEqual(t, "spare count", len(fleet.Spares), 8)
	testsupport.AssertEqual(t, "request rate", database.GetMeanMetrics().RequestsPerSecond, 30*spec.One)
	testsupport.AssertEqual(t, "target below 1%", fleet.Config.Imported["old.shop"]["autoscaler.target_cpu"], "0.0025")
}

func TestTargetAboveCapacityIsKept(t *testing.T) {
	testsupport.AssertEqual(t, "target", importAutoscaledPod(t, 1, 150).Config.Imported["web"]["autoscaler.target_cpu"], "1.5")
}

func TestKubernetesPresetNamesMissingAndRenamedSeries(t *testing.T) {
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := testPod{"shop", "db-1", "StatefulSet/db", "n1", 0.4, 1, -10, 999, -1}.scrapePod(minute)
		maps.DeleteFunc(values, func(series string, _ float64) bool { return strings.Contains(series, "cpu_usage") })
		maps.Copy(values, testPod{"shop", "db-2", "StatefulSet/db", "n1", 0.4, 1, -10, 999, -1}.scrapePod(minute))
		maps.DeleteFunc(values, func(series string, _ float64) bool { return minute > 300 && strings.Contains(series, "cpu_usage") })
		maps.Copy(values, testPod{"shop", "db-0", "StatefulSet/db", "n1", 0.4, 1, -10, 999, -1}.scrapePod(minute))
		copyWithLabels(values, testPod{"metrics", "exporter", "StatefulSet/db", "n1", 0.4, 1, -10, 999, -1}.scrapePod(minute), `exported_pod="db-0"`)
		return values
	})
	for namespace, expected := range map[string]string{"shop": "2 (db-1, db-2); pass --allow-partial", "metrics": "honor_labels"} {
		_, err := runImport(t, url, func(o *Options) { o.Preset, o.Selector = PresetKubernetes, `namespace="`+namespace+`"` })
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v; expected one with %q", err, expected)
		}
	}
}

func TestReusedHostNames(t *testing.T) {
	url := startPrometheus(t, []testTarget{
		{labels: `instance="a",service="web",zone="a"`, cpu: 0.1}, {`instance="b",service="web",zone="a"`, 0.5, scrapeAbsent, 100, 200},
		{labels: `instance="c",service="db",zone="east"`, cpu: 0.1}, {labels: `instance="c",service="db",zone="west"`, cpu: 0.1},
	})
	if _, err := runImport(t, url, nil); err == nil || !strings.Contains(err.Error(), `host "c": it is in zone "east" and "west"`) {
		t.Errorf("got error %v; expected one that names the ambiguous host", err)
	}
	result := testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Selector = `service="web"` }))
	testsupport.AssertEqual(t, "slots", result.Snapshot.Services[0].Slots[1:], []snapshot.Slot{
		{Host: snapshot.Host{Name: "b", Capacity: spec.One}, FirstSample: 201, LastSample: 359},
		{Host: snapshot.Host{Name: "b~1", Capacity: spec.One}, LastSample: 99},
	})
}

func TestGatewayTimeoutIsRetried(t *testing.T) {
	_, _, err := importFromStub(t, &stubServer{failureCodes: []int{http.StatusGatewayTimeout}}, false)
	testsupport.RequireNoError(t, err)
}

func TestQuotedSeriesIsNoServerLimit(t *testing.T) {
	_, err := classifyError("query", &promv1.Error{Type: promv1.ErrExec, Msg: `found duplicate series: [{__name__="resource_limits", pod="timeout"}]`})
	if _, isInput := errors.AsType[*spec.InputError](err); !isInput {
		t.Errorf("got error %v; expected an input error", err)
	}
}
