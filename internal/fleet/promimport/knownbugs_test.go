package promimport

import (
	"maps"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestCrashedHostThatIsRemovedIsAFailure(t *testing.T) {
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := scrapeTarget(testTarget{labels: `service="web",instance="web-0"`, cpu: 0.5}, minute)
		if minute < 102 {
			maps.Copy(values, scrapeTarget(testTarget{`service="web",instance="web-1"`, 0.5, scrapeDown, 100, 360}, minute))
		}
		return values
	})
	failures := testsupport.RequireValue(runImport(t, url, func(*Options) {})).Snapshot.Services[0].Failures
	knownbug.Expect(t, "removed-crashed-host-is-scale-down", len(failures) == 0, "the recording lacks the crash")
}

func TestPushedTargetFollowsTheShareOfASidecar(t *testing.T) {
	importFleet := func(sidecarCores float64) *snapshot.Snapshot {
		url := startPrometheusWith(t, func(minute int) map[string]float64 {
			values := testPod{"shop", "web-0", "StatefulSet/web", "n1", 0.5, 1, -10, 999, -1}.scrapePod(minute)
			copyWithLabels(values, map[string]float64{
				`__name__="kube_pod_container_info"`: 1, `__name__="container_cpu_usage_seconds_total"`: sidecarCores * 60 * float64(minute+10),
				`__name__="kube_pod_container_resource_requests",resource="cpu"`: 1, `__name__="kube_pod_container_resource_limits",resource="cpu"`: 1,
			}, `namespace="shop",pod="web-0",container="istio-proxy"`)
			copyWithLabels(values, map[string]float64{
				`__name__="kube_horizontalpodautoscaler_spec_max_replicas"`:                                                     9,
				`__name__="kube_horizontalpodautoscaler_spec_target_metric",metric_name="cpu",metric_target_type="utilization"`: 40,
			}, `namespace="shop",horizontalpodautoscaler="web"`)
			return values
		})
		return testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset = PresetKubernetes })).Snapshot
	}
	getTarget := func(imported *snapshot.Snapshot, pushed ...spec.Edit) spec.Ratio {
		return testsupport.RequireValue(imported.Config.Resolve("web", spec.Inferred{}, pushed...)).Autoscaler.TargetCPU
	}
	earlier, later := importFleet(0.1), importFleet(0.4)
	edit := spec.Edit{Set: spec.Settings{"autoscaler.target_cpu": spec.Value(getTarget(earlier).String())}}
	edits := testsupport.RequireValue(mix.ResolveEdits(&earlier.Fleet, nil, spec.NewChange(spec.ServiceSet{Names: []string{"web"}}, edit)))
	pushedTarget, realTarget := getTarget(later, listPushedEdits(edits)...), getTarget(later)
	t.Logf("the pushed target is %v, and the imported one %v", pushedTarget, realTarget)
	knownbug.Expect(t, "pushed-target-shifts-with-sidecar", pushedTarget > realTarget*11/10, "rehearsals use the target of the sidecar's earlier share")
}
