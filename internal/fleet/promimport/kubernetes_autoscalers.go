package promimport

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	autoscalingv2 "k8s.io/api/autoscaling/v2"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

const (
	autoscalerLabel, autoscalerPrefix = "horizontalpodautoscaler", "kube_horizontalpodautoscaler_"
	autoscalerLimitMetric             = autoscalerPrefix + "spec_max_replicas"
	// The controller manager's defaults.
	defaultTolerance, syncPeriodSeconds = 0.1, 15
)

// autoscaler is a HorizontalPodAutoscaler. maxReplicas is 0 for a workload without one.
type autoscaler struct {
	target                   workloadID
	minReplicas, maxReplicas float64
	isInactive               bool
	// metrics is empty if the exporter omits them.
	metrics []scalingMetric
	// The tolerances are nil unless the exporter reports them.
	upTolerance, downTolerance *float64
}

// scalingMetric is one target. value is in percent for the type utilization, and in cores for an average of CPU.
type scalingMetric struct {
	name, targetType, container model.LabelValue
	value                       float64
}

func (a *autoscaler) hasMetric(isIncluded func(scalingMetric) bool) bool {
	return slices.ContainsFunc(a.metrics, isIncluded)
}

func (m scalingMetric) isCPU() bool         { return m.name == "cpu" }
func (m scalingMetric) isUtilization() bool { return m.targetType == "utilization" }

func (a *autoscaler) scalesOnlyByMemory() bool {
	return len(a.metrics) > 0 && !a.hasMetric(func(m scalingMetric) bool { return m.name != "memory" })
}

// listAutoscalerQueries returns the queries that fill c.autoscalers, and those for desired counts and vertical autoscalers.
func (c *cluster) listAutoscalerQueries(offset scrapeOffset) (queries []inventoryQuery) {
	addQuery := func(expression string, update func(*autoscaler, model.Metric, float64)) {
		queries = append(queries, inventoryQuery{autoscalerLabel, offset.applyTo(autoscalerPrefix + expression), func(labels model.Metric, value float64) {
			id := getObjectID(labels, autoscalerLabel)
			c.autoscalers[id] = cmp.Or(c.autoscalers[id], &autoscaler{})
			update(c.autoscalers[id], labels, value)
		}})
	}
	addQuery("info{$selector}", func(a *autoscaler, labels model.Metric, _ float64) {
		a.target = workloadID{getObjectID(labels, "scaletargetref_name"), labels["scaletargetref_kind"]}
	})
	addQuery("spec_min_replicas{$selector}", func(a *autoscaler, _ model.Metric, value float64) { a.minReplicas = value })
	addQuery("spec_max_replicas{$selector}", func(a *autoscaler, _ model.Metric, value float64) { a.maxReplicas = value })
	addQuery("spec_behavior_scale_up_tolerance{$selector}", func(a *autoscaler, _ model.Metric, value float64) { a.upTolerance = &value })
	addQuery("spec_behavior_scale_down_tolerance{$selector}", func(a *autoscaler, _ model.Metric, value float64) { a.downTolerance = &value })
	addQuery(`status_condition{condition="ScalingActive",status="false",$selector} == 1`, func(a *autoscaler, _ model.Metric, _ float64) { a.isInactive = true })
	for _, kind := range []string{"", "container_", "object_"} {
		addQuery("spec_target_"+kind+"metric{$selector}", func(a *autoscaler, labels model.Metric, value float64) {
			container := cmp.Or(labels["exported_container"], labels["container"])
			a.metrics = append(a.metrics, scalingMetric{labels["metric_name"], labels["metric_target_type"], container, value})
		})
	}
	for kind, metric := range map[model.LabelValue]string{"Deployment": "kube_deployment_spec_replicas", "StatefulSet": "kube_statefulset_replicas"} {
		label := strings.ToLower(string(kind))
		queries = append(queries, inventoryQuery{label, offset.applyTo(metric + "{$selector}"), func(labels model.Metric, count float64) {
			if target := c.workloads[workloadID{getObjectID(labels, model.LabelName(label)), kind}]; target != nil {
				target.desiredCount = int64(count)
			}
		}})
	}
	// Since version 2.9, kube-state-metrics reports vertical autoscalers only as custom resources.
	for _, prefix := range []string{"kube_", "kube_customresource_"} {
		expression := offset.applyTo(prefix + `verticalpodautoscaler_spec_updatepolicy_updatemode{update_mode!="Off",$selector} == 1`)
		queries = append(queries, inventoryQuery{"verticalpodautoscaler", expression, func(labels model.Metric, _ float64) {
			for _, target := range c.findTargets(workloadID{getObjectID(labels, "target_name"), labels["target_kind"]}, objectID{}) {
				target.isResized = true
			}
		}})
	}
	return queries
}

// findTargets returns the workloads that an autoscaler's reference may stand for. An operator's resource stands for
// those that it owns, or else for the one with its name or the autoscaler's, or else for those whose names contain its own.
func (c *cluster) findTargets(reference workloadID, autoscalerID objectID) []*workload {
	if target := cmp.Or(c.workloads[reference], c.revisions[reference]); target != nil {
		return []*workload{target}
	}
	if reference.Name == "" { // Older exporters report no target, which usually has the autoscaler's name.
		return c.workloadsByName[autoscalerID]
	}
	if slices.Contains(builtInKinds, reference.kind) { // The target has no pods, or another kind runs them under its name.
		return c.workloadsByName[reference.objectID]
	}
	var owned, similar []*workload
	for id, candidate := range c.revisions {
		if c.owners[id] == reference && !slices.Contains(owned, candidate) {
			owned = append(owned, candidate)
		}
		if id.Namespace == reference.Namespace && strings.Contains("-"+id.Name+"-", "-"+reference.Name+"-") && !slices.Contains(similar, candidate) {
			similar = append(similar, candidate)
		}
	}
	for _, candidates := range [][]*workload{owned, c.workloadsByName[reference.objectID], c.workloadsByName[autoscalerID]} {
		if len(candidates) == 1 && (len(owned) == 0 || slices.Contains(owned, candidates[0])) {
			return candidates
		}
	}
	if len(owned) > 0 {
		return owned
	}
	return similar
}

// attachAutoscalers gives each autoscaler to its workload.
func (c *cluster) attachAutoscalers() {
	var unattached []string
	for _, id := range slices.SortedFunc(maps.Keys(c.autoscalers), func(a, b objectID) int { return cmp.Compare(a.Name, b.Name) }) {
		source := c.autoscalers[id]
		if c.isReplaced[source.target] {
			continue
		}
		targets := c.findTargets(source.target, id)
		if len(targets) != 1 {
			unattached = append(unattached, id.Namespace+"/"+id.Name)
		}
		for _, target := range targets {
			if len(targets) > 1 {
				target.scalingUncertainty = "an autoscaler's target may be this workload or another"
				continue
			}
			if target.maxReplicas > 0 {
				target.scalingUncertainty = "several autoscalers target the workload"
			}
			target.autoscaler = *source
		}
	}
	c.server.warnAboutNames("autoscalers whose target is not one workload with pods", unattached)
}

// getTargetFraction returns the autoscaler's lowest CPU target as a fraction of a pod's capacity, or 0 if it has none.
func (w *workload) getTargetFraction() (fraction float64) {
	for _, metric := range w.metrics {
		if cores := w.computeTargetCores(metric); metric.isCPU() && cores > 0 && (fraction == 0 || cores/w.size.capacity < fraction) {
			fraction = cores / w.size.capacity
		}
	}
	return fraction
}

// computeTargetCores returns the pod's use at which a CPU metric reaches its target.
func (w *workload) computeTargetCores(metric scalingMetric) float64 {
	newest, container := w.size.newest, metric.container
	// The label may be that of the exporter's own container.
	if _, isOfPod := newest.cpuLimits[container]; !isOfPod && w.manifest != nil {
		container = model.LabelValue(w.manifest.GetTargetContainer())
	}
	getCores := func(request float64) float64 {
		if metric.isUtilization() {
			return metric.value / 100 * request
		}
		return metric.value
	}
	if cores := newest.computeUseAtLimits(amounts{container: getCores(newest.cpuRequests[container])}); !math.IsInf(cores, 0) {
		return cores
	}
	return getCores(w.size.request)
}

// addAutoscalerSettings overrides the manifest's settings with what the metrics show.
func (r *recording) addAutoscalerSettings(w *workload, settings spec.Settings) error {
	if len(w.metrics) == 0 && w.manifest != nil && w.manifest.HasOnlyCustomMetrics() {
		w.metrics = []scalingMetric{{name: "custom"}}
	}
	// In the model, memory does not depend on the load.
	settings["autoscaler.enabled"] = spec.EncodeValue(w.maxReplicas > 0 && !w.scalesOnlyByMemory())
	if uncertainty := w.describeScalingUncertainty(); uncertainty != "" {
		r.addUnmodelled(w.service, spec.UnmodelledAutoscalerKey, uncertainty)
	} else if w.maxReplicas == 0 && w.desiredCount > 0 {
		settings[spec.DesiredReplicasKey] = spec.EncodeValue(w.desiredCount)
	}
	if w.maxReplicas == 0 {
		return nil
	}
	r.addMetricSettings(w, settings)
	return cmp.Or(r.addBehaviorSettings(w, settings),
		setMeasurement(settings, "autoscaler.min_hosts", w.minReplicas), setMeasurement(settings, "autoscaler.max_hosts", w.maxReplicas))
}

func (w *workload) describeScalingUncertainty() string {
	var kinds []string
	if w.manifest != nil {
		kinds = w.manifest.ListScalerKinds()
	}
	// The other kinds set the count or an autoscaler's limits by rules of their own.
	kinds = slices.DeleteFunc(kinds, func(kind string) bool {
		return kind == "HorizontalPodAutoscaler" || kind == "ScaledObject" && w.maxReplicas > 0
	})
	switch {
	case len(kinds) > 0:
		return "the manifests have a " + kinds[0] + " that the metrics lack"
	case w.maxReplicas > 0 || w.scalingUncertainty != "":
		return w.scalingUncertainty
	case w.isKnative:
		return "Knative scales the workload"
	case w.statedAutoscaler != nil:
		return "the manifests have an autoscaler that the metrics lack"
	}
	return ""
}

func (r *recording) addMetricSettings(w *workload, settings spec.Settings) {
	hasCPUUtilization := w.hasMetric(func(m scalingMetric) bool { return m.isCPU() && m.isUtilization() })
	// The condition alone can be a brief outage of the metrics server.
	if w.isInactive && hasCPUUtilization && w.size.newest.lacksCPURequest() {
		settings[spec.MissingRequestKey] = "true"
		r.addWarnedService("services whose autoscaler is inactive because a container has no CPU request", w.service)
	} else if w.isInactive {
		r.addUnmodelled(w.service, spec.UnmodelledScaleUpKey, "the autoscaler is inactive")
	}
	if len(w.metrics) > 0 && !w.hasMetric(scalingMetric.isUtilization) {
		settings[spec.IgnoredRequestsKey] = "true"
	}
	if w.hasMetric(func(m scalingMetric) bool { return m.name == "memory" && m.isUtilization() }) {
		settings[spec.MemoryTargetKey] = "true"
	}
	fraction := w.getTargetFraction()
	switch {
	case w.scalesOnlyByMemory():
		settings[spec.NonCPUMetricKey] = "memory"
		r.addWarnedService("services whose autoscaler follows only memory, so they are replayed at a fixed size", w.service)
		return
	case len(w.metrics) > 0 && !w.hasMetric(scalingMetric.isCPU):
		settings[spec.NonCPUMetricKey] = "custom"
		r.addUnmodelled(w.service, spec.UnmodelledScaleUpKey, "the autoscaler reads no CPU")
	case w.hasMetric(func(m scalingMetric) bool { return !m.isCPU() }):
		r.addUnmodelled(w.service, spec.UnmodelledScaleDownKey, "the autoscaler has metrics besides CPU")
	}
	if fraction == 0 {
		r.addWarnedService("services whose autoscaler has no target for CPU utilization, so one is inferred", w.service)
		return
	}
	if w.hasMetric(func(m scalingMetric) bool { return m.isCPU() && !m.isUtilization() }) {
		r.addUnmodelled(w.service, spec.UnmodelledTargetKey, "the autoscaler's target is in cores")
	}
	var isInRange bool
	if settings["autoscaler.target_cpu"], isInRange = manifest.FormatTargetCPU(fraction); !isInRange {
		r.addWarnedService("services whose autoscaler's target is below 0.01% of a pod's capacity, and is replayed at that bound", w.service)
	}
}

// addBehaviorSettings imports the tolerance and the scale-down window, and reports the rules that the model lacks. No metric shows the policies.
func (r *recording) addBehaviorSettings(w *workload, settings spec.Settings) (err error) {
	if w.scalesOnlyByMemory() {
		return nil
	}
	var up, down autoscalingv2.HPAScalingRules
	if w.statedAutoscaler == nil {
		r.addUnmodelled(w.service, spec.UnmodelledScaleUpKey, "--manifests lacks the autoscaler, whose policies no metric shows")
	} else if behavior := w.statedAutoscaler.Behavior; behavior != nil {
		up, down = *cmp.Or(behavior.ScaleUp, &up), *cmp.Or(behavior.ScaleDown, &down)
	}
	if up.StabilizationWindowSeconds != nil && *up.StabilizationWindowSeconds > 0 || limitsRate(up, w.maxReplicas/2) {
		r.addUnmodelled(w.service, spec.UnmodelledScaleUpKey, "the autoscaler's behavior.scaleUp is slower than the default")
	}
	if limitsRate(down, w.maxReplicas-w.minReplicas) {
		r.addUnmodelled(w.service, spec.UnmodelledScaleDownKey, "the autoscaler's behavior.scaleDown is slower than the default")
	}
	getTolerance := func(reported *float64, rules autoscalingv2.HPAScalingRules) float64 {
		if reported == nil && rules.Tolerance != nil {
			reported = new(rules.Tolerance.AsApproximateFloat64())
		}
		return snapshot.RoundToRatio(*cmp.Or(reported, new(defaultTolerance))).Float64()
	}
	// The model has one tolerance.
	upTolerance, downTolerance := getTolerance(w.upTolerance, up), getTolerance(w.downTolerance, down)
	if downTolerance < upTolerance || upTolerance > 1 {
		r.addUnmodelled(w.service, spec.UnmodelledScaleUpKey, "the autoscaler's tolerance is higher for a scale-up than for a scale-down")
	} else if downTolerance > upTolerance {
		r.addUnmodelled(w.service, spec.UnmodelledScaleDownKey, "the autoscaler's tolerance is higher for a scale-down than for a scale-up")
	}
	if seconds := down.StabilizationWindowSeconds; seconds != nil {
		err = setMeasurement(settings, "autoscaler.scale_down_window", float64(*seconds))
	}
	if w.upTolerance == nil && up.Tolerance == nil { // The controller manager's own value is assumed, not observed.
		return err
	}
	return cmp.Or(err, setMeasurement(settings, "autoscaler.tolerance", min(upTolerance, 1)))
}

// limitsRate reports whether rules may forbid a step of 100% in each decision, where such a step has up to podCount pods.
func limitsRate(rules autoscalingv2.HPAScalingRules, podCount float64) bool {
	isFast := func(policy autoscalingv2.HPAScalingPolicy) bool {
		if policy.Type == autoscalingv2.PercentScalingPolicy {
			return policy.Value >= 100 && policy.PeriodSeconds <= syncPeriodSeconds
		}
		return float64(policy.Value) >= podCount && policy.PeriodSeconds <= syncPeriodSeconds
	}
	switch *cmp.Or(rules.SelectPolicy, new(autoscalingv2.MaxChangePolicySelect)) {
	case autoscalingv2.DisabledPolicySelect:
		return true
	case autoscalingv2.MinChangePolicySelect: // Of the default policies for a scale-up, that takes four pods.
		return len(rules.Policies) == 0 || slices.ContainsFunc(rules.Policies, func(policy autoscalingv2.HPAScalingPolicy) bool { return !isFast(policy) })
	default:
		return len(rules.Policies) > 0 && !slices.ContainsFunc(rules.Policies, isFast)
	}
}
