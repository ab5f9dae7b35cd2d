package promimport

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/test/testsupport"
)

const testTargetLabels = `_metric",metric_name="cpu",metric_target_type="utilization"`

// importAutoscaledPod imports a pod that requests and uses one core. It has an autoscaler unless targetPercent is 0.
func importAutoscaledPod(t *testing.T, limitCores, targetPercent float64) *snapshot.Snapshot {
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := testPod{"shop", "web-0", "StatefulSet/web", "n1", 1, limitCores, -10, 999, -1}.scrapePod(minute)
		if targetPercent > 0 {
			copyWithLabels(values, map[string]float64{
				`__name__="kube_horizontalpodautoscaler_spec_max_replicas"`: 9, `__name__="kube_horizontalpodautoscaler_spec_target` + testTargetLabels: targetPercent,
			}, `namespace="shop",horizontalpodautoscaler="web"`)
		}
		return values
	})
	return testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset = PresetKubernetes })).Snapshot
}

func TestPushedResourcesLeaveTheTargetOfALaterImport(t *testing.T) {
	const limited, unlimited = "requests: {cpu: 1}, limits: {cpu: 8}", "requests: {cpu: 1}"
	const autoscaler = "\n---\n{apiVersion: autoscaling/v1, kind: HorizontalPodAutoscaler, spec: {scaleTargetRef: {name: web}, maxReplicas: 9}}"
	writeManifest := func(resources, otherObjects string) string {
		return writeTestFile(t, t.TempDir(), "web.yaml",
			"{apiVersion: apps/v1, kind: StatefulSet, metadata: {name: web}, spec: {template: {spec: {containers: [{name: web, resources: {"+resources+"}}]}}}}"+otherObjects)
	}
	limitedFleet, unlimitedFleet := importAutoscaledPod(t, 8, 80), importAutoscaledPod(t, 0, 80)
	for name, test := range map[string]struct {
		before, after    *snapshot.Snapshot
		oldPath, newPath string
		committed        spec.Settings
	}{
		"removed limit":    {limitedFleet, unlimitedFleet, writeManifest(limited, ""), writeManifest(unlimited, ""), spec.Settings{"autoscaler.target_cpu": "0.1"}},
		"first limit":      {unlimitedFleet, limitedFleet, writeManifest(unlimited, ""), writeManifest(limited, ""), spec.Settings{"autoscaler.target_cpu": "0.4", "assumed_cpu_cores": "2"}},
		"imported target":  {limitedFleet, importAutoscaledPod(t, 0, 50), writeManifest(limited, ""), writeManifest(unlimited, ""), spec.Settings{"image": "a"}},
		"no autoscaler":    {importAutoscaledPod(t, 8, 0), limitedFleet, writeManifest("requests: {cpu: 2}, limits: {cpu: 8}", ""), writeManifest(limited, ""), spec.Settings{"image": "a"}},
		"first autoscaler": {importAutoscaledPod(t, 0, 0), unlimitedFleet, writeManifest(unlimited, ""), writeManifest(unlimited, autoscaler), spec.Settings{"image": "a"}},
	} {
		committed := spec.Edit{Set: test.committed}
		pushChange := func(change *spec.Change) {
			before := testsupport.RequireValue(test.before.DeriveMix(snapshot.Mix{Pushes: []snapshot.Push{{Service: "web", Edit: committed}}}))
			edits := testsupport.RequireValue(mix.ResolveEdits(&before.Fleet, mix.Inferred{"web": {TargetCPU: spec.One / 2, MinHosts: 1, MaxHosts: 2}}, change))
			for _, edit := range listPushedEdits(edits) {
				committed = committed.Override(edit)
			}
		}
		change := testsupport.RequireValue(manifest.DiffFiles(test.oldPath, test.newPath, "", nil))
		pushChange(change)
		getTarget := func(fleet *snapshot.Snapshot) spec.Value {
			return spec.Value(testsupport.RequireValue(fleet.Config.Resolve("web", spec.Inferred{}, committed)).Autoscaler.TargetCPU.String())
		}
		testsupport.AssertEqual(t, name, getTarget(test.after), test.after.Config.Imported["web"]["autoscaler.target_cpu"])
		if expected := map[string]spec.Value{"removed limit": "0.1", "first limit": "0.4", "first autoscaler": "0.4"}[name]; expected != "" {
			testsupport.AssertEqual(t, name+" on the old recording", getTarget(test.before), expected)
		}
		if expected, found := map[string][2]spec.Value{"removed limit": {"0.05", "0.2"}, "imported target": {"0.05", "0.2"}, "first limit": {"0.2", "0.05"}}[name]; found {
			pushChange(spec.NewChange(change.Services, spec.Edit{Multiply: map[string]spec.Ratio{"autoscaler.target_cpu": spec.One / 2, spec.AssumedCoresKey: spec.One}}))
			testsupport.AssertEqual(t, name+", and then half the target", [2]spec.Value{getTarget(test.before), getTarget(test.after)}, expected)
		}
	}
}

func TestTargetOfAContainerRefersToItsOwnRequest(t *testing.T) {
	const autoscaler = "{apiVersion: autoscaling/v2, kind: HorizontalPodAutoscaler, spec: {scaleTargetRef: {name: web}, maxReplicas: 9, metrics: " +
		"[{type: ContainerResource, containerResource: {name: cpu, container: app, target: {type: Utilization, averageUtilization: 60}}}]}}"
	for suffix, manifestPath := range map[string]string{"": writeTestFile(t, t.TempDir(), "web.yaml", autoscaler), "_container": ""} {
		url := startPrometheusWith(t, func(minute int) map[string]float64 {
			values := testPod{"shop", "web-0", "StatefulSet/web", "n1", 1, 2, -10, 999, -1}.scrapePod(minute)
			copyWithLabels(values, map[string]float64{
				`__name__="kube_pod_container_resource_limits",resource="cpu"`: 3, `__name__="kube_pod_container_resource_requests",resource="cpu"`: 3,
				`__name__="container_cpu_usage_seconds_total"`: 6 * float64(minute+10),
			}, `namespace="shop",pod="web-0",container="proxy"`)
			target := fmt.Sprintf(`__name__="kube_horizontalpodautoscaler_spec_target%s%s,container=%q`, suffix, testTargetLabels, map[string]string{"": "exporter", "_container": "app"}[suffix])
			copyWithLabels(values, map[string]float64{`__name__="kube_horizontalpodautoscaler_spec_max_replicas"`: 9, target: 60}, `namespace="shop",horizontalpodautoscaler="web"`)
			return values
		})
		config := testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset, o.ManifestPath = PresetKubernetes, manifestPath })).Snapshot.Config
		testsupport.AssertEqual(t, "target from spec_target"+suffix, config.Imported["web"]["autoscaler.target_cpu"], "0.3")
	}
}
