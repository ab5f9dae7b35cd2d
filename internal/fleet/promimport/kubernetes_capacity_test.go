package promimport

import (
	"fmt"
	"maps"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestPushedTargetFollowsTheAssumedCapacityOfLaterImports(t *testing.T) {
	importFleet := func(usedCores, targetPercent float64) *snapshot.Snapshot {
		url := startPrometheusWith(t, func(minute int) map[string]float64 {
			values := testPod{"shop", "web-0", "StatefulSet/web", "n1", usedCores, 0, -10, 999, -1}.scrapePod(minute)
			copyWithLabels(values, map[string]float64{
				`__name__="kube_horizontalpodautoscaler_spec_max_replicas"`:                                                     9,
				`__name__="kube_horizontalpodautoscaler_spec_target_metric",metric_name="cpu",metric_target_type="utilization"`: targetPercent,
			}, `namespace="shop",horizontalpodautoscaler="web"`)
			return values
		})
		return testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset = PresetKubernetes })).Snapshot
	}
	writeManifest := func(percent string) string {
		return writeTestFile(t, t.TempDir(), "web.yaml", "{apiVersion: autoscaling/v1, kind: HorizontalPodAutoscaler, metadata: {name: web}, "+
			"spec: {scaleTargetRef: {kind: StatefulSet, name: web}, maxReplicas: 9, targetCPUUtilizationPercentage: "+percent+"}}")
	}
	change := testsupport.RequireValue(manifest.DiffFiles(writeManifest("80"), writeManifest("40"), "", nil))
	edits := testsupport.RequireValue(mix.ResolveEdits(&importFleet(0.5, 80).Fleet, nil, change))
	pushed := listPushedEdits(edits)
	// The pod requests one core, and its capacity is twice its use.
	for usedCores, expected := range map[float64]spec.Ratio{0.5: 400_000, 2: 100_000} {
		resolved := testsupport.RequireValue(importFleet(usedCores, 40).Config.Resolve("web", spec.Inferred{}, pushed...))
		testsupport.AssertEqual(t, "target", resolved.Autoscaler.TargetCPU, expected)
	}
	t.Run("change without assumed_cpu_cores", func(t *testing.T) {
		edit := spec.Edit{Set: spec.Settings{"autoscaler.target_cpu": "0.4"}}
		edits := testsupport.RequireValue(mix.ResolveEdits(&importFleet(0.5, 80).Fleet, nil, spec.NewChange(change.Services, edit)))
		resolved := testsupport.RequireValue(importFleet(2, 40).Config.Resolve("web", spec.Inferred{}, listPushedEdits(edits)...))
		testsupport.AssertEqual(t, "target", resolved.Autoscaler.TargetCPU, 100_000)
	})
}

func TestEndedInitContainerIsNoDemand(t *testing.T) {
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := testPod{"shop", "web-0", "StatefulSet/web", "n1", 0.5, 0, -10, 999, -1}.scrapePod(minute)
		maps.Copy(values, testPod{"shop", "web-1", "StatefulSet/web", "n1", 0.5, 0, 100, 999, -1}.scrapePod(minute))
		if minute == 100 || minute == 101 {
			copyWithLabels(values, map[string]float64{
				`__name__="container_cpu_usage_seconds_total"`: 240 * float64(minute-100), `__name__="container_memory_working_set_bytes"`: 990,
			}, `namespace="shop",pod="web-1",container="unpack"`)
		}
		values[`__name__="kube_pod_init_container_resource_limits",resource="memory",namespace="shop",pod="web-1",container="unpack"`] = 1000
		return values
	})
	service := &testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset = PresetKubernetes })).Snapshot.Services[0]
	testsupport.AssertEqual(t, "CPU", service.CPURow(103), []uint16{5000, 5000})
	testsupport.AssertEqual(t, "memory", service.Slots[1].PeakMemory, service.Slots[0].PeakMemory)
}

func TestSidecarWithoutRestartPolicyLabelIsMeasured(t *testing.T) {
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := map[string]float64{}
		for name, firstMinute := range map[string]int{"web-0": -10, "web-1": 355} {
			if minute >= firstMinute {
				maps.Copy(values, testPod{"shop", name, "StatefulSet/web", "n1", 0.25, 1, firstMinute, 999, -1}.scrapePod(minute))
				copyWithLabels(values, map[string]float64{
					`__name__="container_cpu_usage_seconds_total"`: 15 * float64(minute+10), `__name__="container_memory_working_set_bytes"`: 900,
					`__name__="kube_pod_init_container_resource_limits",resource="memory"`: 1000,
				}, `namespace="shop",container="proxy",pod="`+name+`"`)
			}
		}
		return values
	})
	service := &testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset = PresetKubernetes })).Snapshot.Services[0]
	testsupport.AssertEqual(t, "CPU", service.CPURow(359), []uint16{5000, 5000})
	testsupport.AssertEqual(t, "memory", service.Slots[1].PeakMemory, 9000)
}

func TestSidecarHasTheSameSizeWithoutItsRestartPolicyLabel(t *testing.T) {
	namespaces := []string{"labeled", "unlabeled", "unlisted"}
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := map[string]float64{}
		for _, namespace := range namespaces {
			maps.Copy(values, testPod{namespace, "web-0", "StatefulSet/web", namespace, 0.25, 1, -10, 999, -1}.scrapePod(minute))
			info := `__name__="kube_pod_init_container_info"`
			if namespace == "labeled" {
				info += `,restart_policy="Always"`
			}
			copyWithLabels(values, map[string]float64{
				info: 1, `__name__="container_cpu_usage_seconds_total"`: 45 * float64(minute+10),
				`__name__="kube_pod_init_container_resource_limits",resource="cpu"`:                            1,
				`__name__="kube_pod_init_container_resource_requests",resource="cpu",node="` + namespace + `"`: 1,
			}, `container="proxy",pod="web-0",namespace="`+namespace+`"`)
			values[`__name__="kube_node_status_allocatable",resource="cpu",node="`+namespace+`"`] = 9.5
		}
		delete(values, `__name__="kube_pod_container_info",namespace="unlisted",pod="web-0",container="app"`)
		return values
	})
	for _, namespace := range namespaces {
		fleet := testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset, o.Selector = PresetKubernetes, `namespace="`+namespace+`"` })).Snapshot
		testsupport.AssertEqual(t, "CPU in "+namespace, fleet.Services[0].CPURow(359), []uint16{7500})
		testsupport.AssertEqual(t, "spares in "+namespace, len(fleet.Spares), 3)
	}
}

func TestCordonedNodeHasNoSpares(t *testing.T) {
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := scrapeCluster(minute)
		values[`__name__="kube_node_spec_unschedulable",node="n1"`], values[`__name__="kube_node_spec_unschedulable",node="n2"`] = 1, 0
		return values
	})
	testsupport.AssertEqual(t, "spare count", len(testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset = PresetKubernetes })).Snapshot.Spares), 2)
}

func TestLongerIntervalMayMissAShortLivedPod(t *testing.T) {
	url, directory := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := scrapeCluster(minute)
		for index := range 5 { // Each pod is ready for one minute.
			maps.Copy(values, testPod{"shop", fmt.Sprint("web-new-", index), "ReplicaSet/web-new", "n1", 0.4, 2, 200 + index, 204 + index, -1}.scrapePod(minute))
		}
		return values
	}), t.TempDir()
	for _, interval := range []time.Duration{time.Minute, 5 * time.Minute} {
		_, err := runImport(t, url, func(o *Options) { o.Preset, o.OutputDirectory, o.Interval = PresetKubernetes, directory, interval })
		testsupport.RequireNoError(t, err)
	}
}

func TestTaintedNodeHasNoRoomForAWorkloadThatMayNotTolerateIt(t *testing.T) {
	taints := map[string]string{
		"tolerated": `key="pool",effect="NoSchedule"`, "preferred": `key="spot",effect="PreferNoSchedule"`,
		"dedicated": `key="gpu",effect="NoSchedule"`, "unreachable": `key="node.kubernetes.io/unreachable",effect="NoExecute"`,
	}
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := map[string]float64{}
		for namespace, labels := range taints {
			node, otherNode := namespace, namespace
			if namespace == "dedicated" || namespace == "preferred" {
				otherNode = "full"
			}
			maps.Copy(values, testPod{namespace, "web-0", "StatefulSet/web", node, 0.5, 0, -10, 999, -1}.scrapePod(minute))
			maps.Copy(values, testPod{namespace, "db-0", "StatefulSet/db", otherNode, 0.5, 0, -10, 999, -1}.scrapePod(minute))
			values[`__name__="kube_node_status_allocatable",resource="cpu",node="`+node+`"`] = 4.5
			values[`__name__="kube_node_spec_taint",node="`+node+`",`+labels] = 1
		}
		values[`__name__="kube_node_status_allocatable",resource="cpu",node="full"`] = 2
		return values
	})
	for namespace, expected := range map[string]int{"tolerated": 2, "preferred": 3, "dedicated": 0, "unreachable": 0} {
		imported := testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset, o.Selector = PresetKubernetes, `namespace="`+namespace+`"` }))
		testsupport.AssertEqual(t, namespace, len(imported.Snapshot.Spares)/imported.Snapshot.Config.GetSparesPerHost("db"), expected)
	}
}

func TestDaemonSetsDoNotShrinkTheRequestOfASpare(t *testing.T) {
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := map[string]float64{}
		for namespace, requests := range map[string]map[string]float64{
			"stated": {"StatefulSet/web": 1, "DaemonSet/proxy": 0.01}, "unstated": {"StatefulSet/web": 0, "DaemonSet/proxy": 1},
		} {
			for owner, request := range requests {
				for name, value := range (testPod{namespace, path.Base(owner) + "-0", owner, namespace, 0.01, 0, -10, 999, -1}).scrapePod(minute) {
					if values[name] = value; strings.Contains(name, "resource_requests") {
						values[name] = request
					}
				}
			}
			values[`__name__="kube_node_status_allocatable",resource="cpu",node="`+namespace+`"`] = 3.5
		}
		return values
	})
	for namespace, expected := range map[string]int{"stated": 2, "unstated": 5} {
		imported := testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset, o.Selector = PresetKubernetes, `namespace="`+namespace+`"` }))
		testsupport.AssertEqual(t, namespace, len(imported.Snapshot.Spares), expected)
	}
}

func TestRemovedNodeAndSystemPodsLeaveATaintedPoolItsSpares(t *testing.T) {
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := map[string]float64{
			`__name__="kube_node_status_allocatable",resource="cpu",node="pool"`:      3.5,
			`__name__="kube_node_status_allocatable",resource="cpu",node="system"`:    1,
			`__name__="kube_node_spec_taint",node="pool",key="a",effect="NoSchedule"`: 1,
		}
		for _, source := range []testPod{
			{"shop", "web-0", "StatefulSet/web", "pool", 0.5, 0, -10, 999, -1},
			{"shop", "db-0", "StatefulSet/db", "removed", 0.5, 0, -10, 300, -1},
			{"kube-system", "dns-0", "StatefulSet/dns", "system", 0.5, 0, -10, 999, -1},
		} {
			maps.Copy(values, source.scrapePod(minute))
		}
		return values
	})
	testsupport.AssertEqual(t, "spare count", len(testsupport.RequireValue(runImport(t, url, func(o *Options) { o.Preset = PresetKubernetes })).Snapshot.Spares), 2)
}

// listPushedEdits returns the values that a rollout of edits gives to its only service.
func listPushedEdits(edits mix.Edits) []spec.Edit {
	pushed := spec.Edit{Set: spec.Settings{}}
	for _, edit := range edits {
		if edit.Value == "" {
			pushed.Unset = append(pushed.Unset, edit.Key)
		} else {
			pushed.Set[edit.Key] = edit.Value.Decode()
		}
	}
	return []spec.Edit{pushed}
}
