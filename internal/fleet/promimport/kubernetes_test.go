package promimport

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
)

// testPod exists from firstMinute until before endMinute. It is not ready in its first two minutes, in its
// last one, in which it terminates, and in failedMinute.
type testPod struct {
	namespace, name, owner, node         string
	usedCores, limitCores                float64
	firstMinute, endMinute, failedMinute int
}

var testPods = []testPod{
	{"shop", "web-old-a", "ReplicaSet/web-old", "n1", 0.4, 1, -10, 100, -1},
	{"shop", "web-new-a", "ReplicaSet/web-new", "n1", 0.4, 2, 95, 999, -1},
	{"shop", "web-new-b", "ReplicaSet/web-new", "n2", 0.6, 2, -10, 999, 200},
	{"shop", "db-0", "StatefulSet/db", "n1", 1.5, 0, -10, 999, -1},
	{"blog", "db-0", "StatefulSet/db", "n2", 0.2, 1, -10, 999, -1},
	{"shop", "backup-x", "Job/backup", "n2", 1, 1, 50, 60, -1},
}

func (p testPod) scrapePod(minute int) map[string]float64 {
	if minute < p.firstMinute || minute >= p.endMinute {
		return nil
	}
	values := map[string]float64{}
	addSeries := func(metric, labels string, value float64) {
		values[fmt.Sprintf(`__name__="%s",namespace="%s",pod="%s"%s`, metric, p.namespace, p.name, labels)] = value
	}
	kind, owner, _ := strings.Cut(p.owner, "/")
	createdAt, uptime := float64(testStart.Unix())+60*float64(p.firstMinute), 60*float64(minute-p.firstMinute)
	addSeries("kube_pod_owner", fmt.Sprintf(`,owner_kind="%s",owner_name="%s"`, kind, owner), 1)
	addSeries("kube_pod_info", `,node="`+p.node+`"`, 1)
	addSeries("kube_pod_container_info", `,container="app"`, 1)
	addSeries("kube_pod_container_resource_requests", `,container="app",resource="cpu",node="`+p.node+`"`, 1)
	addSeries("kube_pod_container_resource_limits", `,container="app",resource="memory"`, 1000)
	addSeries("kube_pod_created", "", createdAt)
	addSeries("kube_pod_container_state_started", `,container="app"`, createdAt+8)
	addSeries("kube_pod_status_ready_time", "", createdAt+98)
	addSeries("kube_pod_status_ready", `,condition="true"`, 1)
	addSeries("container_memory_working_set_bytes", `,container="app"`, 400+float64(minute%100))
	addSeries("container_cpu_usage_seconds_total", `,container="app"`, p.usedCores*uptime)
	addSeries("container_cpu_usage_seconds_total", "", p.usedCores*uptime) // the pod's own cgroup
	if p.limitCores > 0 {
		addSeries("kube_pod_container_resource_limits", `,container="app",resource="cpu"`, p.limitCores)
	}
	if minute < p.firstMinute+2 || minute == p.failedMinute || minute == p.endMinute-1 {
		addSeries("kube_pod_status_ready", `,condition="true"`, 0)
	}
	if minute == p.endMinute-1 {
		addSeries("kube_pod_deletion_timestamp", "", createdAt+uptime)
	}
	return values
}

func scrapeCluster(minute int) map[string]float64 {
	const autoscaler = `namespace="shop",horizontalpodautoscaler="web-hpa"`
	const toWeb = `destination_workload="web",destination_workload_namespace="shop",source_workload="unknown"`
	const toDatabase = `destination_workload="db",destination_workload_namespace="shop",source_workload="web",source_workload_namespace="shop"`
	seconds := 60 * float64(minute+10)
	values := map[string]float64{
		`__name__="kube_horizontalpodautoscaler_info",scaletargetref_name="web",` + autoscaler:                                        1,
		`__name__="kube_horizontalpodautoscaler_spec_min_replicas",` + autoscaler:                                                     2,
		`__name__="kube_horizontalpodautoscaler_spec_max_replicas",` + autoscaler:                                                     9,
		`__name__="kube_horizontalpodautoscaler_spec_target_metric",metric_name="cpu",metric_target_type="utilization",` + autoscaler: 60,
		`__name__="istio_requests_total",reporter="destination",response_code="200",` + toWeb:                                         98 * seconds,
		`__name__="istio_requests_total",reporter="destination",response_code="503",` + toWeb:                                         2 * seconds,
		`__name__="istio_requests_total",reporter="destination",response_code="200",` + toDatabase:                                    25 * seconds,
		`__name__="istio_requests_total",reporter="source",response_code="200",` + toDatabase:                                         25 * seconds,
	}
	for bound, rate := range map[string]float64{"20": 50, "200": 99, "500": 100, "+Inf": 100} {
		values[`__name__="istio_request_duration_milliseconds_bucket",reporter="destination",le="`+bound+`",`+toWeb] = rate * seconds
	}
	for _, name := range []string{"web-old", "web-new"} {
		values[`__name__="kube_replicaset_owner",namespace="shop",owner_kind="Deployment",owner_name="web",replicaset="`+name+`"`] = 1
	}
	for node, zone := range map[string]string{"n1": "a", "n2": "b"} {
		values[`__name__="kube_node_labels",zone="of-the-exporter",node="`+node+`",label_topology_kubernetes_io_zone="`+zone+`"`] = 1
		values[`__name__="kube_node_status_allocatable",resource="cpu",node="`+node+`"`] = 4.5
	}
	for _, source := range testPods {
		maps.Copy(values, source.scrapePod(minute))
	}
	return values
}

const testManifest = `{apiVersion: apps/v1, kind: Deployment, metadata: {name: web}, spec: {template: {spec: {containers: [
  {name: app, livenessProbe: {initialDelaySeconds: 100, failureThreshold: 5}}]}}}}`

func TestKubernetesPresetOnRealPrometheus(t *testing.T) {
	result, err := runImport(t, startPrometheusWith(t, scrapeCluster), func(o *Options) {
		o.Preset, o.ManifestPath = PresetKubernetes, writeTestFile(t, t.TempDir(), "web.yaml", testManifest)
		o.SettingQueries = []string{`request_timeout=label_replace(vector(0.25), "deployment", "web", "", "")`}
		writeTestFile(t, o.OutputDirectory, "fleet.yaml", "defaults: {autoscaler.period: 30s}\nservices: {web: {repair.failure_threshold: 4}}")
	})
	testsupport.RequireNoError(t, err)
	fleet := result.Snapshot
	testsupport.AssertEqual(t, "services", fleet.ServiceNames(), []string{"db.blog", "db.shop", "web"})
	testsupport.AssertEqual(t, "zones", fleet.Zones, []snapshot.Zone{{Name: "a"}, {Name: "b"}})
	testsupport.AssertEqual(t, "spare count", len(fleet.Spares), 4)
	web := &fleet.Services[2]
	testsupport.AssertEqual(t, "slots", web.Slots, []snapshot.Slot{
		{Host: snapshot.Host{Name: "web-new-a", Rack: "n1", Capacity: spec.One}, FirstSample: 97, LastSample: 359, PeakMemory: 4990},
		{Host: snapshot.Host{Name: "web-new-b", Zone: 1, Rack: "n2", Capacity: spec.One}, LastSample: 359, PeakMemory: 4990},
		{Host: snapshot.Host{Name: "web-old-a", Rack: "n1", Capacity: spec.One / 2}, LastSample: 98, PeakMemory: 4950},
	})
	testsupport.AssertEqual(t, "CPU", web.CPURow(98), []uint16{2000, 3000, 4000})
	testsupport.AssertEqual(t, "CPU without a limit", fleet.Services[1].CPURow(0), []uint16{5000})
	testsupport.AssertEqual(t, "failures", web.Failures, []snapshot.Failure{{Slot: 1, FirstSample: 200, LastSample: 200}})
	testsupport.AssertEqual(t, "calls", fleet.Calls, []snapshot.Call{{Caller: 2, Callee: 1, Share: spec.One, CallerFraction: spec.One / 4}})
	testsupport.AssertEqual(t, "metrics", web.GetMeanMetrics(), snapshot.MetricsPoint{
		RequestsPerSecond: 100 * spec.One, LatencyP50Millis: 20 * spec.One, LatencyP99Millis: 200 * spec.One, ErrorRate: spec.One / 50,
	})
	values := testsupport.RequireValue(fleet.Config.ResolveValues("web", spec.Inferred{}))
	for key, expected := range map[string]string{
		"autoscaler.min_hosts": "{2 imported}", "autoscaler.max_hosts": "{9 imported}", "autoscaler.target_cpu": "{0.3 imported}",
		"startup_time": "{1m30s imported}", "platform.provision_time": "{8s imported}", "repair.startup_grace": "{1m40s imported}",
		"request_timeout": "{250ms imported}", "reload": "{restart imported}", "autoscaler.period": "{30s given}",
		"repair.failure_threshold": "{4 given}", "load_shedding": "{true default}",
	} {
		testsupport.AssertEqual(t, key, fmt.Sprint(values[key]), expected)
	}
	testsupport.AssertEqual(t, "autoscaler of db", fleet.Config.Imported["db.shop"]["autoscaler.enabled"], "false")
}

func TestNodeExporterPresetOnRealPrometheus(t *testing.T) {
	for _, name := range []string{"traces_service_graph_request_server_seconds_bucket", "traces_service_graph_request_server_bucket"} {
		t.Run(name, func(t *testing.T) { testNodeExporterPreset(t, name) })
	}
}

func testNodeExporterPreset(t *testing.T, histogramName string) {
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		const edge = `client="web",server="db",connection_type="messaging_system"`
		seconds := 60 * float64(minute+10)
		values := map[string]float64{
			`__name__="node_memory_MemAvailable_bytes",instance="db-1"`: 25,
			`__name__="node_memory_MemTotal_bytes",instance="db-1"`:     100,
			`__name__="traces_service_graph_request_total",` + edge:     10 * seconds,
			`__name__="` + histogramName + `",le="0.1",` + edge:         10 * seconds,
			`__name__="` + histogramName + `",le="+Inf",` + edge:        10 * seconds,
		}
		maps.Copy(values, scrapeTarget(testTarget{labels: `instance="db-1",service="db"`, cpu: 0.5}, minute))
		maps.Copy(values, scrapeTarget(testTarget{labels: `instance="web-1",service="web"`, cpu: 0.5}, minute))
		return values
	})
	result, err := runImport(t, url, func(o *Options) { o.Preset = PresetNodeExporter })
	testsupport.RequireNoError(t, err)
	database := &result.Snapshot.Services[0]
	testsupport.AssertEqual(t, "memory", database.Slots[0].PeakMemory, 7500)
	testsupport.AssertEqual(t, "calls", result.Snapshot.Calls, []snapshot.Call{{Caller: 1, Kind: snapshot.CallAsync, Share: spec.One, CallerFraction: spec.One}})
	testsupport.AssertEqual(t, "metrics", database.GetMeanMetrics(),
		snapshot.MetricsPoint{RequestsPerSecond: 10 * spec.One, LatencyP50Millis: 50 * spec.One, LatencyP99Millis: 99 * spec.One})
}
