package promimport

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/test/testsupport"
)

// scrapeNamespaces has one situation in each namespace.
func scrapeNamespaces(minute int) map[string]float64 {
	seconds, values := 60*float64(minute+10), map[string]float64{}
	addPod := func(namespace, name, owner, labels string, failedMinute int) {
		copyWithLabels(values, testPod{namespace, name, owner, "n1", 0.8, 1, -10, 999, failedMinute}.scrapePod(minute), labels)
	}
	addAutoscaler := func(namespace, kind string) {
		copyWithLabels(values, map[string]float64{
			`__name__="kube_horizontalpodautoscaler_info",scaletargetref_name="web",scaletargetref_kind="` + kind + `"`: 1,
			`__name__="kube_horizontalpodautoscaler_spec_max_replicas"`:                                                 9,
		}, `horizontalpodautoscaler="web",namespace="`+namespace+`"`)
	}
	addPod("mesh", "web-0", "StatefulSet/web", `uid="a"`, -1)
	copyWithLabels(values, map[string]float64{
		`__name__="kube_pod_container_resource_limits",resource="cpu"`:                                            2,
		`__name__="container_cpu_usage_seconds_total"`:                                                            0.01 * seconds,
		`__name__="istio_requests_total",reporter="destination",source_workload="web",destination_workload="web"`: 5,
	}, `namespace="mesh",pod="web-0",container="proxy"`)
	addPod("kinds", "web-0", "StatefulSet/web", `uid="a"`, -1)
	addPod("kinds", "web-x-0", "ReplicaSet/web-x", `uid="a"`, -1)
	values[`__name__="kube_replicaset_owner",namespace="kinds",owner_kind="Deployment",owner_name="web",replicaset="web-x"`] = 1
	addAutoscaler("kinds", "Deployment")
	addPod("evicted", "web-0", "StatefulSet/web", `uid="a"`, -1)
	addPod("evicted", "web-1", "StatefulSet/web", `uid="a"`, 359)
	values[`__name__="kube_pod_status_phase",namespace="evicted",pod="web-1",uid="a",phase="Failed"`] = float64(minute / 359)
	for _, name := range []string{"east", "west"} {
		addPod("homonyms", "web-0", "StatefulSet/web", `site="`+name+`",uid="`+name+`"`, -1)
		addPod("clusters", "web-"+name, "DaemonSet/web", `cluster="`+name+`"`, -1)
	}
	addAutoscaler("clusters", "DaemonSet")
	addPod("unmeasured", "web-0", "StatefulSet/web", `uid="a"`, -1)
	maps.DeleteFunc(values, func(series string, _ float64) bool {
		return minute > 352 && strings.Contains(series, `cpu_usage_seconds_total",namespace="unmeasured"`)
	})
	return values
}

func TestKubernetesPresetIdentifiesWorkloadsAndTheirLimits(t *testing.T) {
	url := startPrometheusWith(t, scrapeNamespaces)
	setSelector := func(selector string) func(*Options) {
		return func(o *Options) { o.Preset, o.Selector = PresetKubernetes, selector }
	}
	t.Run("idle sidecar and idle calls", func(t *testing.T) {
		result, err := runImport(t, url, setSelector(`namespace="mesh"`))
		testsupport.RequireNoError(t, err)
		testsupport.AssertEqual(t, "CPU", result.Snapshot.Services[0].CPURow(359), []uint16{8000})
	})
	t.Run("two kinds and a selector of pods", func(t *testing.T) {
		result, err := runImport(t, url, setSelector(`namespace="kinds",pod=~"web-.+"`))
		testsupport.RequireNoError(t, err)
		testsupport.AssertEqual(t, "services", result.Snapshot.ServiceNames(), []string{"deployment.web", "statefulset.web"})
		testsupport.AssertEqual(t, "autoscaler of the Deployment", result.Snapshot.Config.Imported["deployment.web"]["autoscaler.max_hosts"], "9")
		testsupport.AssertEqual(t, "autoscaler of the StatefulSet", result.Snapshot.Config.Imported["statefulset.web"]["autoscaler.enabled"], "false")
	})
	t.Run("eviction", func(t *testing.T) {
		result, err := runImport(t, url, setSelector(`namespace="evicted"`))
		testsupport.RequireNoError(t, err)
		testsupport.AssertEqual(t, "last sample", result.Snapshot.Services[0].Slots[1].LastSample, 358)
	})
	for namespace, expected := range map[string]string{
		"homonyms": "at the same time", "clusters": `in the clusters ["east" "west"]`, "unmeasured": "without samples of cAdvisor",
	} {
		if _, err := runImport(t, url, setSelector(`namespace="`+namespace+`"`)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("namespace %s gives the error %v; expected one with %q", namespace, err, expected)
		}
	}
}

func TestRestartedContainerLosesItsPredecessorsCPU(t *testing.T) {
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := testPod{"shop", "web-0", "StatefulSet/web", "n1", 0.8, 1, -10, 999, -1}.scrapePod(minute)
		if minute >= 100 {
			maps.DeleteFunc(values, func(series string, _ float64) bool { return strings.Contains(series, "cpu_usage") })
			values[`__name__="container_cpu_usage_seconds_total",namespace="shop",pod="web-0",container="app",id="second"`] = 6 * float64(minute-100)
		}
		return values
	})
	result := testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset = PresetKubernetes }))
	service := &result.Snapshot.Services[0]
	testsupport.AssertEqual(t, "CPU before the restart", service.CPURow(99), []uint16{8000})
	testsupport.AssertEqual(t, "CPU after the restart", service.CPURow(101), []uint16{1000})
}

func TestOutageOfPrometheusIsAGap(t *testing.T) {
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		if minute >= 100 && minute < 110 {
			return nil
		}
		values := scrapeTarget(testTarget{labels: `instance="a",service="web",zone="a"`, cpu: 0.5}, minute)
		maps.Copy(values, testPod{"shop", "web-0", "StatefulSet/web", "n1", 0.8, 1, -10, 999, -1}.scrapePod(minute))
		maps.Copy(values, testPod{"shop", "db-0", "StatefulSet/db", "n1", 0.8, 1, -10, 105, -1}.scrapePod(minute))
		return values
	})
	for _, upQuery := range []string{"max by (instance) (up{$selector})", `up{job="node",$selector}`} {
		result, err := runImport(t, url, func(o *Options) { o.UpQuery = upQuery })
		testsupport.RequireNoError(t, err)
		testsupport.AssertEqual(t, "filled samples with --up-query "+upQuery, result.Coverage.FilledSampleCount, 9)
	}
	for _, preset := range []string{"", PresetKubernetes} {
		result, err := runImport(t, url, func(o *Options) { o.Preset = preset })
		testsupport.RequireNoError(t, err)
		// The first two repeated values are within twice the scrape interval, and a rate needs two new ones.
		testsupport.AssertEqual(t, "filled samples of preset "+preset, result.Coverage.FilledSampleCount, 9)
	}
}

func TestScaleDownOfMachinesIsNoFailure(t *testing.T) {
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := map[string]float64{}
		maps.Copy(values, scrapeTarget(testTarget{`instance="replacement",service="crashed"`, 0.5, scrapeAbsent, -10, 106}, minute))
		for service, removalMinute := range map[string]int{"crashed": 102, "dead": 130, "scaled": 102} {
			labels := fmt.Sprintf(`service=%q,instance="%[1]s-`, service)
			maps.Copy(values, scrapeTarget(testTarget{labels: labels + `0"`, cpu: 0.5}, minute))
			if minute < removalMinute {
				maps.Copy(values, scrapeTarget(testTarget{labels + `1"`, 0.5, scrapeDown, 100, 360}, minute))
			}
		}
		return values
	})
	result, err := runImport(t, url, func(*Options) {})
	testsupport.RequireNoError(t, err)
	failureCounts := map[string]int{}
	for _, service := range result.Snapshot.Services {
		failureCounts[service.Name] = len(service.Failures)
	}
	testsupport.AssertEqual(t, "failure counts", failureCounts, map[string]int{"crashed": 1, "dead": 1, "scaled": 0})
}

func TestKubernetesPresetHandlesSteadySidecarsMigrationsAndDuplicateSeries(t *testing.T) {
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		seconds, values := 60*float64(minute+10), map[string]float64{}
		for _, source := range []testPod{
			{"peak", "web-0", "StatefulSet/web", "n1", 0.2, 2, -10, 999, -1}, {"duplicate", "web-0", "StatefulSet/web", "n1", 0.8, 1, -10, 999, -1},
			{"migration", "web-a", "DaemonSet/web", "n1", 0.8, 1, -10, 100, -1}, {"migration", "web-0", "StatefulSet/web", "n1", 0.8, 1, 90, 999, -1},
		} {
			maps.Copy(values, source.scrapePod(minute))
		}
		for series := range values {
			if strings.Contains(series, `cpu_usage_seconds_total",namespace="peak"`) {
				values[series] += 0.6 * 60 * float64(max(minute-300, 0))
			}
		}
		copyWithLabels(values, map[string]float64{
			`__name__="kube_pod_container_resource_limits",resource="cpu"`: 0.1, `__name__="container_cpu_usage_seconds_total"`: 0.06 * seconds,
		}, `namespace="peak",pod="web-0",container="logs"`)
		if minute >= 50 {
			values[`__name__="container_cpu_usage_seconds_total",namespace="duplicate",pod="web-0",container="app",id="idle"`] = 0
		}
		return values
	})
	importNamespace := func(namespace string) Result {
		return testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset, o.Selector = PresetKubernetes, `namespace="`+namespace+`"` }))
	}
	testsupport.AssertEqual(t, "peak CPU", importNamespace("peak").Snapshot.Services[0].CPURow(359), []uint16{6000})
	testsupport.AssertEqual(t, "CPU of two series", importNamespace("duplicate").Snapshot.Services[0].CPURow(359), []uint16{8000})
	testsupport.AssertEqual(t, "services", importNamespace("migration").Snapshot.ServiceNames(), []string{"daemonset.web", "web"})
}

func TestUnevenScrapeTimesAreNoOutage(t *testing.T) {
	scrapeTimes := []float64{0}
	for range 100 {
		last := scrapeTimes[len(scrapeTimes)-1]
		scrapeTimes = append(scrapeTimes, last+5, last+10, last+60)
	}
	testsupport.AssertEqual(t, "period", findScrapePeriod(append(scrapeTimes, 9000)), 50.0)
}

func TestEditedRequestCountsInjectedContainers(t *testing.T) {
	url, directory := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := testPod{"shop", "web-0", "StatefulSet/web", "n1", 0.4, 1, -10, 999, -1}.scrapePod(minute)
		maps.DeleteFunc(values, func(series string, _ float64) bool { return strings.Contains(series, "resource_requests") })
		for container, cores := range map[string]float64{"app": 0.4, "proxy": 0.1} {
			values[`__name__="kube_pod_container_resource_requests",resource="cpu",namespace="shop",pod="web-0",container="`+container+`"`] = cores
		}
		copyWithLabels(values, map[string]float64{
			`__name__="kube_horizontalpodautoscaler_spec_max_replicas"`:                                                     9,
			`__name__="kube_horizontalpodautoscaler_spec_target_metric",metric_name="cpu",metric_target_type="utilization"`: 100,
		}, `namespace="shop",horizontalpodautoscaler="web"`)
		return values
	}), t.TempDir()
	writeManifest := func(name, request, limit string) string {
		return writeTestFile(t, directory, name, "{apiVersion: apps/v1, kind: StatefulSet, metadata: {name: web}, spec: {template: {spec: "+
			"{containers: [{name: app, resources: {requests: {cpu: "+request+"}, limits: {cpu: "+limit+"}}}]}}}}")
	}
	oldPath := writeManifest("old.yaml", "400m", "1")
	config := testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset, o.ManifestPath = PresetKubernetes, oldPath })).Snapshot.Config
	// The target is the new request plus the proxy's 100m, over the new limit.
	for limit, expected := range map[string]spec.Ratio{"1": 300_000, "500m": 600_000} {
		change := testsupport.RequireValue(manifest.DiffFiles(oldPath, writeManifest("new.yaml", "200m", limit), "", nil))
		resolved := testsupport.RequireValue(config.Resolve("web", spec.Inferred{}, change.GetEdit("web", "")))
		testsupport.AssertEqual(t, "target with a limit of "+limit, resolved.Autoscaler.TargetCPU, expected)
	}
}
