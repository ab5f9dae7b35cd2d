package promimport

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

func TestAutoscalerIsModelledOrReported(t *testing.T) {
	const cpuTarget = "spec_target_metric,metric_name=cpu,metric_target_type=utilization"
	// The pod of web requests one core, and has a limit of two.
	withSeries := func(target string, series map[string]float64) func(clusterScrape) {
		return func(s clusterScrape) {
			s.addPod(newSteadyPod("web-0", "StatefulSet/web", "n1", 2))
			addSeries := func(name string, value float64) {
				s.addSeries("kube_horizontalpodautoscaler_"+name+",horizontalpodautoscaler=web", value)
			}
			addSeries("info,scaletargetref_kind="+target, 1)
			addSeries("spec_max_replicas", 30)
			for name, value := range series {
				addSeries(name, value)
			}
		}
	}
	const web = "StatefulSet,scaletargetref_name=web"
	plain := withSeries(web, map[string]float64{cpuTarget: 80})
	formatAutoscaler := func(behavior string) string {
		return "{apiVersion: autoscaling/v2, kind: HorizontalPodAutoscaler, spec: {scaleTargetRef: {name: web}, maxReplicas: 30, behavior: {" + behavior + "}}}"
	}
	const doubling, onePod = "{type: Percent, value: 100, periodSeconds: 15}", "{type: Pods, value: 1, periodSeconds: 300}"
	defaults := formatAutoscaler("")
	withoutAutoscaler := func(s clusterScrape) { s.addPod(newSteadyPod("web-0", "StatefulSet/web", "n1", 2)) }
	formatScaler := func(kind, target string) string {
		return formatStatefulSet("web", "") + "{apiVersion: example.com/v1, kind: " + kind + ", metadata: {name: a}, spec: {scaleTargetRef: {name: " + target + "}}}\n---\n"
	}
	checkSituations(t, map[string]importCase{
		"default":         {plain, defaults, "true 0.4 0.1 []"},
		"no-manifest":     {plain, "", "true 0.4 0.1 [scale_up]"},
		"fast-policy":     {plain, formatAutoscaler("scaleUp: {policies: [" + doubling + ", " + onePod + "]}"), "true 0.4 0.1 []"},
		"slow-policy":     {plain, formatAutoscaler("scaleUp: {selectPolicy: Min, policies: [" + doubling + ", " + onePod + "]}"), "true 0.4 0.1 [scale_up]"},
		"scale-up-window": {plain, formatAutoscaler("scaleUp: {stabilizationWindowSeconds: 600}"), "true 0.4 0.1 [scale_up]"},
		"no-scale-down":   {plain, formatAutoscaler("scaleDown: {selectPolicy: Disabled}"), "true 0.4 0.1 [scale_down]"},
		"one-tolerance":   {plain, formatAutoscaler("scaleUp: {tolerance: 0.3}, scaleDown: {tolerance: 300m}"), "true 0.4 0.3 []"},
		"two-tolerances":  {withSeries(web, map[string]float64{cpuTarget: 80, "spec_behavior_scale_up_tolerance": 0.5}), defaults, "true 0.4 0.5 [scale_up]"},
		"keda": {plain, formatStatefulSet("web", "") + "{apiVersion: keda.sh/v1alpha1, kind: ScaledObject, metadata: {name: web}, spec: {scaleTargetRef: {name: web}, " +
			"advanced: {horizontalPodAutoscalerConfig: {behavior: {scaleDown: {policies: [" + onePod + "]}}}}}}", "true 0.4 0.1 [scale_down]"},
		"behavior-annotation": {plain, `{apiVersion: autoscaling/v1, kind: HorizontalPodAutoscaler, spec: {scaleTargetRef: {name: web}, maxReplicas: 30}, metadata: {annotations:
  {autoscaling.alpha.kubernetes.io/behavior: '{"ScaleUp": {"Policies": [{"Type": "Pods", "Value": 1, "PeriodSeconds": 300}]}}'}}}`, "true 0.4 0.1 [scale_up]"},
		"paused-keda":      {withoutAutoscaler, formatScaler("ScaledObject", "web"), "false 0 0.1 [autoscaler]"},
		"other-scaler":     {withoutAutoscaler, formatScaler("WatermarkPodAutoscaler", "web"), "false 0 0.1 [autoscaler]"},
		"scheduled-scaler": {plain, formatScaler("CronHorizontalPodAutoscaler", "web") + defaults, "true 0.4 0.1 [autoscaler]"},
		"unrelated-scaler": {withoutAutoscaler, formatScaler("ScaledObject", "db"), "false 0 0.1 []"},
		"target-in-cores":  {withSeries(web, map[string]float64{"spec_target_metric,metric_name=cpu,metric_target_type=average": 0.6}), defaults, "true 0.3 0.1 [target]"},
		"second-metric": {withSeries(web, map[string]float64{cpuTarget: 80, "spec_target_metric,metric_name=queue,metric_target_type=value": 5}),
			defaults, "true 0.4 0.1 [scale_down]"},
		"inactive":     {withSeries(web, map[string]float64{cpuTarget: 80, "status_condition,condition=ScalingActive,status=false": 1}), defaults, "true 0.4 0.1 [scale_up]"},
		"operator":     {withSeries("Collector,scaletargetref_name=traces", map[string]float64{cpuTarget: 80}), "", "true 0.4 0.1 [scale_up]"},
		"other-target": {withSeries("Deployment,scaletargetref_name=idle", map[string]float64{cpuTarget: 80}), "", "false 0 0.1 []"},
		"second-autoscaler": {func(s clusterScrape) {
			plain(s)
			s.addSeries("kube_horizontalpodautoscaler_info,horizontalpodautoscaler=old,scaletargetref_kind="+web, 1)
			s.addSeries("kube_horizontalpodautoscaler_spec_max_replicas,horizontalpodautoscaler=old", 5)
		}, defaults, "true 0.4 0.1 [autoscaler]"},
	}, func(fleet *snapshot.Snapshot) string {
		config, _ := fleet.Config.Resolve("web", spec.Inferred{})
		return fmt.Sprint(config.Autoscaler.Enabled, config.Autoscaler.TargetCPU, config.Autoscaler.Tolerance, listUnmodelled(fleet, "web"))
	})
}

func TestScaledObjectSetsTheScaleDownWindow(t *testing.T) {
	checkSituations(t, map[string]importCase{"keda": {func(s clusterScrape) {
		s.addPod(newSteadyPod("web-0", "StatefulSet/web", "n1", 2))
		s.addSeries("kube_horizontalpodautoscaler_spec_max_replicas,horizontalpodautoscaler=web", 30)
	}, formatStatefulSet("web", "") + "{apiVersion: keda.sh/v1alpha1, kind: ScaledObject, metadata: {name: web}, spec: {scaleTargetRef: {name: web}, " +
		"advanced: {horizontalPodAutoscalerConfig: {behavior: {scaleDown: {stabilizationWindowSeconds: 30}}}}}}", "30s"},
	}, func(fleet *snapshot.Snapshot) string {
		return string(fleet.Config.Imported["web"]["autoscaler.scale_down_window"])
	})
}

func TestImportReportsTheValuesThatAPushCanContradict(t *testing.T) {
	withSeries := func(owner string, series map[string]float64) func(clusterScrape) {
		return func(s clusterScrape) {
			s.addPod(newSteadyPod("web-0", owner, "n1", 2))
			s.addSeries("kube_replicaset_owner,replicaset=web-1,owner_kind=Deployment,owner_name=web", 1)
			for name, value := range series {
				s.addSeries(name, value)
			}
		}
	}
	const autoscaler, statefulSetCount = "kube_horizontalpodautoscaler_spec_", "kube_statefulset_replicas,statefulset=web"
	checkSituations(t, map[string]importCase{
		"statefulset": {withSeries("StatefulSet/web", map[string]float64{statefulSetCount: 3}), "", "replicas 3, tolerance "},
		"deployment":  {withSeries("ReplicaSet/web-1", map[string]float64{"kube_deployment_spec_replicas,deployment=web": 2, statefulSetCount: 3}), "", "replicas 2, tolerance "},
		"autoscaled": {withSeries("StatefulSet/web", map[string]float64{statefulSetCount: 3, autoscaler + "max_replicas,horizontalpodautoscaler=web": 9,
			autoscaler + "behavior_scale_up_tolerance,horizontalpodautoscaler=web": 0.1}), "", "replicas , tolerance 0.1"},
	}, func(fleet *snapshot.Snapshot) string {
		observed := fleet.Config.SelectObserved("web")
		return fmt.Sprintf("replicas %s, tolerance %s", observed["replicas"], observed["autoscaler.tolerance"])
	})
}

func TestStartThatTheModelLacksIsReported(t *testing.T) {
	const started, ready = "kube_pod_container_state_started", "kube_pod_status_ready_time"
	createdAt := float64(testStart.Unix() - 600)
	// The pod of db starts after 8 s. A delay of 0 omits the series.
	withDelays := func(startSeconds, readySeconds float64, firstMinute int) func(clusterScrape) {
		return func(s clusterScrape) {
			s.addPod(newSteadyPod("db-0", "StatefulSet/db", "n1", 1))
			s.addPod(testPod{"", "web-0", "StatefulSet/web", "n1", 0.5, 1, firstMinute, 999, -1}, started, ready)
			s.addSeries("kube_pod_container_status_restarts_total,pod=web-0,container=app", 0)
			for series, seconds := range map[string]float64{started + ",container=app": startSeconds, ready: readySeconds} {
				if seconds > 0 {
					s.addSeries(series+",pod=web-0", createdAt+60*float64(firstMinute+10)+seconds)
				}
			}
		}
	}
	checkSituations(t, map[string]importCase{
		"usual":               {withDelays(20, 50, -10), "", "8s 30s []"},
		"init-container":      {withDelays(590, 605, -10), "", "8s 15s [start]"},
		"init-for-an-hour":    {withDelays(3600, 3615, -10), "", "8s 15s [start]"},
		"readiness-gate":      {withDelays(8, 608, -10), "", "8s 10m []"},
		"unknown":             {withDelays(8, 0, -10), "", "8s  [start]"},
		"ready-in-the-window": {withDelays(8, 0, 100), "", "8s 1m52s []"},
	}, func(fleet *snapshot.Snapshot) string {
		return fmt.Sprintf("%s %s %v", fleet.Config.ImportedDefaults["platform.provision_time"], fleet.Config.Imported["web"]["startup_time"], listUnmodelled(fleet, "web"))
	})
}
