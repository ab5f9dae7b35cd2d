package promimport

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

// scrapeRecentEvents has one situation in each namespace.
func scrapeRecentEvents(minute int) map[string]float64 {
	values := map[string]float64{}
	for _, source := range []testPod{
		{"rollback", "web-0", "StatefulSet/web", "n1", 0.5, 2, -10, 999, -1}, {"rollback", "web-1", "StatefulSet/web", "n1", 0.5, 1, 50, 60, -1},
		{"moved", "db-0", "StatefulSet/db", "n1", 0.5, 1, -10, 999, -1}, {"moved", "cache-0", "StatefulSet/cache", "n1", 0.5, 1, -10, 999, -1},
		{"moved", "new-0", "StatefulSet/new", "n1", 0.5, 1, -10, 999, -1}, {"moved", "old-0", "StatefulSet/old", "n1", 0.5, 1, -10, 999, -1},
		{"shard", "web-0", "StatefulSet/web", "n1", 0.5, 1, -10, 999, -1}, {"shard", "unlisted", "StatefulSet/web", "n1", 0.5, 1, -10, 999, -1},
		{"draining", "web-0", "StatefulSet/web", "n1", 0.5, 1, -10, 999, -1}, {"draining", "web-1", "StatefulSet/web", "n1", 0.5, 1, -10, 999, -1},
		{"sidecar", "web-0", "StatefulSet/web", "n1", 0.5, 1, -10, 999, -1},
	} {
		maps.Copy(values, source.scrapePod(minute))
	}
	if minute > 320 {
		maps.DeleteFunc(values, func(series string, _ float64) bool {
			return strings.Contains(series, `"unlisted"`) && strings.Contains(series, "kube_pod")
		})
		values[`__name__="kube_pod_deletion_timestamp",namespace="draining",pod="web-1"`] = 1
	}
	copyWithLabels(values, map[string]float64{
		`__name__="kube_horizontalpodautoscaler_spec_max_replicas"`:                                                     9,
		`__name__="kube_horizontalpodautoscaler_spec_target_metric",metric_name="cpu",metric_target_type="utilization"`: 90,
	}, `namespace="rollback",horizontalpodautoscaler="web"`)
	copyWithLabels(values, map[string]float64{
		`__name__="kube_pod_container_resource_limits",resource="cpu"`: 0.5, `__name__="container_cpu_usage_seconds_total"`: 12 * float64(minute+10),
	}, `namespace="sidecar",pod="web-0",container="istio-proxy"`)
	// new takes over the calls to db, but not those to cache. Nor does a burst of a job take over those to old.
	for call, minuteCount := range map[[2]string]int{
		{"old", "db"}: min(minute, 330) + 10, {"new", "db"}: max(minute-330, 0), {"old", "cache"}: min(minute, 179) + 10, {"new", "cache"}: minute + 10,
		{"new", "old"}: minute + 10, {"job", "old"}: 10 * max(minute-355, 0),
	} {
		values[fmt.Sprintf(`__name__="istio_requests_total",namespace="moved",reporter="destination",source_workload=%q,destination_workload=%q`,
			call[0], call[1])] = 600 * float64(minuteCount)
	}
	return values
}

func TestKubernetesPresetDescribesThePresentCluster(t *testing.T) {
	url := startPrometheusWith(t, scrapeRecentEvents)
	const base = "{apiVersion: apps/v1, kind: StatefulSet, metadata: {name: web}, spec: {template: {spec: {containers: [{name: app}]}}}}"
	importNamespace := func(t *testing.T, namespace, manifests string) (Result, error) {
		return runImport(t, url, func(o *Options) {
			o.Preset, o.Selector, o.ManifestPath = PresetKubernetes, `namespace="`+namespace+`"`, writeTestFile(t, t.TempDir(), "web.yaml", manifests)
		})
	}
	t.Run("rolled back pod", func(t *testing.T) {
		config := testsupport.RequireValue(importNamespace(t, "rollback", base)).Snapshot.Config
		testsupport.AssertEqual(t, "target", config.Imported["web"]["autoscaler.target_cpu"], "0.45")
	})
	t.Run("moved calls", func(t *testing.T) {
		fleet, shares := testsupport.RequireValue(importNamespace(t, "moved", base)).Snapshot, map[string]int{}
		for _, call := range fleet.Calls {
			shares[fleet.Services[call.Caller].Name+" "+fleet.Services[call.Callee].Name] = int(call.Share / 10_000)
		}
		testsupport.AssertEqual(t, "percent", [3]int{shares["new cache"], shares["old cache"], shares["new old"]}, [3]int{66, 33, 90})
		testsupport.AssertEqual(t, "call count", len(shares), 5)
		testsupport.AssertEqual(t, "db has both callers", shares["new db"] >= 8 && shares["new db"]+shares["old db"] >= 99, true)
		testsupport.AssertEqual(t, "the only caller of db has at least 95%", shares["new db"] >= 95, true)
		testsupport.AssertEqual(t, "missing share of that caller", fleet.Config.Imported["new"]["missing_call_share"], "")
		testsupport.AssertEqual(t, "missing share of the former caller, which may return", fleet.Config.Imported["old"]["missing_call_share"], "0.91")
	})
	t.Run("lost shard", func(t *testing.T) {
		testsupport.RequireValue(importNamespace(t, "draining", base))
		if _, err := importNamespace(t, "shard", base); !errors.Is(err, errPartialResult) || !strings.Contains(err.Error(), "unlisted") {
			t.Errorf("the error is %v; expected a partial result that names the pod", err)
		}
	})
	t.Run("patch", func(t *testing.T) {
		const other = base + "\n---\n{apiVersion: apps/v1, kind: StatefulSet, metadata: {name: web, namespace: rollback}, spec: "
		testsupport.RequireValue(importNamespace(t, "rollback", other+"{selector: {matchLabels: {app: web}}}}"))
		if _, err := importNamespace(t, "rollback", other+"{replicas: 3}}"); err == nil || !strings.Contains(err.Error(), "defined twice") {
			t.Errorf("the error is %v; expected the refusal of a patch", err)
		}
	})
	t.Run("busy sidecar", func(t *testing.T) {
		config := testsupport.RequireValue(importNamespace(t, "sidecar", base)).Snapshot.Config
		testsupport.AssertEqual(t, "ratio", config.Imported["web"]["sidecar_cpu_ratio"], "0.8")
		result := testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset, o.Selector = PresetKubernetes, `namespace="sidecar"` }))
		testsupport.AssertEqual(t, "ratio without manifests", result.Snapshot.Config.Imported["web"]["sidecar_cpu_ratio"], "0.8")
	})
}

func TestBurstOffThePeakTakesNoShareFromAnotherCaller(t *testing.T) {
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := map[string]float64{}
		for _, name := range []string{"batch", "db", "web"} {
			maps.Copy(values, testPod{"shop", name + "-0", "StatefulSet/" + name, "n1", 0.5, 1, -10, 999, -1}.scrapePod(minute))
		}
		webCount := minute + 10 + 4*min(minute+10, 200)
		for call, count := range map[[2]string]int{{"unknown", "web"}: webCount, {"web", "db"}: webCount, {"batch", "db"}: 5 * max(minute-345, 0)} {
			values[fmt.Sprintf(`__name__="istio_requests_total",reporter="destination",source_workload=%q,destination_workload=%q`, call[0], call[1])] = float64(count)
		}
		return values
	})
	calls := testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset = PresetKubernetes })).Snapshot.Calls
	testsupport.AssertEqual(t, "percent of web", int(calls[1].Share/10_000), 94) // 1,124 of 1,194 requests
}

func TestRisingLoadTakesNoShareFromAPeriodicCaller(t *testing.T) {
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := map[string]float64{}
		for _, name := range []string{"batch", "db", "web"} {
			maps.Copy(values, testPod{"shop", name + "-0", "StatefulSet/" + name, "n1", 0.5, 1, -10, 999, -1}.scrapePod(minute))
		}
		for caller, count := range map[string]int{"batch": 60 * ((minute + 30) / 60), "web": minute + 10 + 3*max(minute-299, 0)} {
			values[`__name__="istio_requests_total",reporter="destination",destination_workload="db",source_workload="`+caller+`"`] = float64(count)
		}
		return values
	})
	calls := testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset = PresetKubernetes })).Snapshot.Calls
	testsupport.AssertEqual(t, "percent of batch", int((calls[0].Share+5000)/10_000), 40) // 360 of 900 requests
}

func TestStartupTimeIsThatOfTheCurrentPods(t *testing.T) {
	for _, owner := range []string{"StatefulSet/web", "ReplicaSet/web"} {
		url := startPrometheusWith(t, func(minute int) map[string]float64 {
			values := map[string]float64{}
			maps.Copy(values, testPod{"shop", "web-new", owner, "n1", 0.5, 1, 200, 999, -1}.scrapePod(minute))
			for _, name := range []string{"web-0", "web-1"} {
				for series, value := range (testPod{"shop", name, owner, "n1", 0.5, 1, -10, 205, -1}).scrapePod(minute) {
					if values[series] = value; strings.Contains(series, "ready_time") {
						values[series] -= 80
					}
				}
			}
			return values
		})
		config := testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset = PresetKubernetes })).Snapshot.Config
		testsupport.AssertEqual(t, "startup_time of "+owner, config.Imported["web"]["startup_time"], "1m30s")
	}
}

func TestAutoscalerThatAMissingRequestStopsIsMarked(t *testing.T) {
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := map[string]float64{`__name__="kube_pod_container_info",namespace="shop",pod="stopped-0",container="proxy"`: 1}
		for _, name := range []string{"stopped", "interrupted"} {
			maps.Copy(values, testPod{"shop", name + "-0", "StatefulSet/" + name, "n1", 0.5, 1, -10, 999, -1}.scrapePod(minute))
			copyWithLabels(values, map[string]float64{
				`__name__="kube_horizontalpodautoscaler_spec_max_replicas"`:                                                     9,
				`__name__="kube_horizontalpodautoscaler_spec_target_metric",metric_name="cpu",metric_target_type="utilization"`: 60,
				`__name__="kube_horizontalpodautoscaler_status_condition",condition="ScalingActive",status="false"`:             1,
			}, `namespace="shop",horizontalpodautoscaler="`+name+`"`)
		}
		return values
	})
	imported := testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset = PresetKubernetes })).Snapshot.Config.Imported
	testsupport.AssertEqual(t, "without a request", imported["stopped"]["pod.lacks_cpu_request"], "true")
	testsupport.AssertEqual(t, "with all requests", imported["interrupted"]["pod.lacks_cpu_request"], "")
	testsupport.AssertEqual(t, "limit of the stopped one", imported["stopped"]["autoscaler.max_hosts"], "9")
}

func TestPauseOfAnotherCallerIsNoMissingShare(t *testing.T) {
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := scrapeRecentEvents(minute)
		maps.DeleteFunc(values, func(series string, _ float64) bool { return strings.Contains(series, `destination_workload="db"`) })
		return values
	})
	fleet := testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset, o.Selector = PresetKubernetes, `namespace="moved"` })).Snapshot
	testsupport.AssertEqual(t, "missing share of the steady caller of cache", fleet.Config.Imported["new"]["missing_call_share"], "")
}

func TestStartupTimeIncludesRemovedPodsOfTheCurrentReplicaSet(t *testing.T) {
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := map[string]float64{}
		for _, source := range []testPod{
			{"shop", "web-a-oldest", "ReplicaSet/web-a", "n1", 0.5, 1, -10, 999, -1},
			{"shop", "web-a-1", "ReplicaSet/web-a", "n1", 0.5, 1, 100, 205, -1}, {"shop", "web-a-2", "ReplicaSet/web-a", "n1", 0.5, 1, 100, 205, -1},
		} {
			for series, value := range source.scrapePod(minute) {
				if values[series] = value; strings.Contains(series, "ready_time") && strings.Contains(series, "oldest") {
					values[series] += 400
				}
			}
		}
		return values
	})
	config := testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset = PresetKubernetes })).Snapshot.Config
	testsupport.AssertEqual(t, "startup_time", config.Imported["web-a"]["startup_time"], "1m30s")
}

func TestAutoscalerThatIgnoresRequestsIsMarked(t *testing.T) {
	const target = `__name__="kube_horizontalpodautoscaler_spec_target_`
	const queue, utilization = target + `metric",metric_name="queue",metric_target_type="average"`, `metric",metric_target_type="utilization",metric_name=`
	tests := map[string]struct {
		targets  []string
		isMarked bool
	}{
		"queue": {[]string{queue}, true}, "cpu": {[]string{queue, target + utilization + `"cpu"`}, false}, "memory": {[]string{target + utilization + `"memory"`}, false},
		"container": {[]string{queue, target + "container_" + utilization + `"cpu"`}, false}, "unknown": {nil, false}, "stated": {nil, true}, "defaulted": {nil, false},
	}
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := map[string]float64{}
		for name, test := range tests {
			maps.Copy(values, testPod{"shop", name + "-0", "StatefulSet/" + name, "n1", 0.5, 1, -10, 999, -1}.scrapePod(minute))
			for _, series := range append(test.targets, `__name__="kube_horizontalpodautoscaler_spec_max_replicas"`) {
				values[series+`,namespace="shop",horizontalpodautoscaler="`+name+`"`] = 9
			}
		}
		return values
	})
	var manifests strings.Builder
	for name, metrics := range map[string]string{"stated": "{type: External}", "cpu": "{type: External}", "defaulted": ""} {
		fmt.Fprintf(&manifests, "---\n{apiVersion: autoscaling/v2, kind: HorizontalPodAutoscaler, spec: {scaleTargetRef: {name: %s}, maxReplicas: 9, metrics: [%s]}}\n", name, metrics)
	}
	imported := testsupport.RequireValue(runImport(t, url, func(o *Options) {
		o.Preset, o.ManifestPath = PresetKubernetes, writeTestFile(t, t.TempDir(), "autoscalers.yaml", manifests.String())
	})).Snapshot.Config.Imported
	for name, test := range tests {
		testsupport.AssertEqual(t, name, imported[name]["hpa.ignores_requests"] == "true", test.isMarked)
		testsupport.AssertEqual(t, "metric of "+name, string(imported[name]["hpa.non_cpu_metric"]), map[string]string{"queue": "custom", "stated": "custom", "memory": "memory"}[name])
		testsupport.AssertEqual(t, name+" is autoscaled", imported[name]["autoscaler.enabled"] == "true", name != "memory")
	}
}

func TestStartThatOutlastsItsProbesIsLiveBeforeReady(t *testing.T) {
	url := startPrometheusWith(t, testPod{"shop", "web-0", "StatefulSet/web", "n1", 0.5, 1, -10, 999, -1}.scrapePod) // It starts in 90 s.
	for probes, expected := range map[string]string{
		"livenessProbe: {timeoutSeconds: 1}": "true", "livenessProbe: {initialDelaySeconds: 80}": "", "readinessProbe: {timeoutSeconds: 1}": "",
		"startupProbe: {failureThreshold: 6}": "true", "livenessProbe: {timeoutSeconds: 1}, startupProbe: {failureThreshold: 30}": "",
		"livenessProbe: {grpc: {port: 1}, initialDelaySeconds: 70}, readinessProbe: {grpc: {port: 1}}":                          "",
		"livenessProbe: {grpc: {port: 1}, initialDelaySeconds: 65}, readinessProbe: {grpc: {port: 2}}":                          "true",
		"livenessProbe: {grpc: {port: 1}, initialDelaySeconds: 65}, readinessProbe: {grpc: {port: 1}, initialDelaySeconds: 90}": "true",
	} {
		manifest := "{apiVersion: apps/v1, kind: StatefulSet, metadata: {name: web}, spec: {template: {spec: {containers: [{name: app, " + probes + "}]}}}}"
		config := testsupport.RequireValue(runImport(t, url, func(o *Options) {
			o.Preset, o.ManifestPath = PresetKubernetes, writeTestFile(t, t.TempDir(), "web.yaml", manifest)
		})).Snapshot.Config
		testsupport.AssertEqual(t, probes, string(config.Imported["web"]["live_before_ready"]), expected)
	}
}

func TestIdlePodWithoutALimitHasAMinimalCapacity(t *testing.T) {
	idle := &workload{}
	idle.pods = []*pod{{workload: idle, cpuRequests: amounts{"app": 0.01}, usedCores: []float32{0.012}}}
	testsupport.AssertEqual(t, "cores", idle.measurePodSize().capacity, 0.25)
}

func TestRecordedCountDecidesAnUpdateStrategy(t *testing.T) {
	url := startPrometheusWith(t, scrapeCluster) // web has two pods.
	for limit, expected := range map[string]string{"1": "true", "2": "false"} {
		manifest := "{apiVersion: apps/v1, kind: Deployment, metadata: {name: web}, spec: {replicas: 1, strategy: {rollingUpdate: {maxUnavailable: " + limit + "}}}}"
		config := testsupport.RequireValue(runImport(t, url, func(o *Options) {
			o.Preset, o.ManifestPath = PresetKubernetes, writeTestFile(t, t.TempDir(), "web.yaml", manifest)
		})).Snapshot.Config
		testsupport.AssertEqual(t, "restart_overlaps with "+limit, string(config.Imported["web"]["restart_overlaps"]), expected)
	}
}

func TestImportReportsAMissingReadinessProbe(t *testing.T) {
	url := startPrometheusWith(t, testPod{"shop", "web-0", "StatefulSet/web", "n1", 0.5, 1, -10, 999, -1}.scrapePod)
	for probe, expected := range map[string]bool{"livenessProbe": true, "readinessProbe": false, "startupProbe": false} {
		manifest := "{apiVersion: apps/v1, kind: StatefulSet, metadata: {name: web}, spec: {template: {spec: {containers: [{name: app, " + probe + ": {timeoutSeconds: 1}}]}}}}"
		path := writeTestFile(t, t.TempDir(), "web.yaml", manifest)
		imported := testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset, o.ManifestPath = PresetKubernetes, path })).Snapshot.Config.Imported
		testsupport.AssertEqual(t, probe, imported["web"]["pod.lacks_readiness_probe"] == "true", expected)
	}
}
