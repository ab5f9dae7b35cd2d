package manifest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	autoscalingv2 "k8s.io/api/autoscaling/v2"
	corev1 "k8s.io/api/core/v1"
)

const (
	autoscalerPrefix     = "hpa."
	targetPercentField   = autoscalerPrefix + "targetCPUUtilizationPercentage" // of autoscaling/v1
	autoscalerEnabledKey = "autoscaler.enabled"
	// behaviorAnnotation holds spec.behavior in the API versions that lack that field.
	behaviorAnnotation = "autoscaling.alpha.kubernetes.io/behavior"
)

// HasOnlyCustomMetrics reports whether the manifests have the workload's autoscaler, and it reads neither CPU nor memory.
func (w *Workload) HasOnlyCustomMetrics() bool {
	return w.Autoscaler != nil && !slices.ContainsFunc(w.Autoscaler.Metrics, func(metric autoscalingv2.MetricSpec) bool {
		return getResourceMetric(metric).Name != ""
	})
}

// ListScalerKinds returns the kinds of the objects whose scaleTargetRef names the workload.
func (w *Workload) ListScalerKinds() (kinds []string) {
	for _, other := range w.neighbors.objects {
		if getMember[string](other.tree, "spec", "scaleTargetRef", "name") == w.source.Name && mayShareNamespace(other.WorkloadID, w.source.WorkloadID) {
			kinds = append(kinds, other.kind)
		}
	}
	return kinds
}

// GetTargetContainer returns the container to which the autoscaler's CPU target refers, or "" for the whole pod.
func (w *Workload) GetTargetContainer() string { return w.targetContainer }

// getResourceMetric returns a metric of CPU or memory, whose container is empty for the whole pod. It is zero for any other.
func getResourceMetric(metric autoscalingv2.MetricSpec) autoscalingv2.ContainerResourceMetricSource {
	if metric.Resource != nil {
		return autoscalingv2.ContainerResourceMetricSource{Name: metric.Resource.Name, Target: metric.Resource.Target}
	}
	return getOrDefault(metric.ContainerResource, autoscalingv2.ContainerResourceMetricSource{})
}

func (w *Workload) readAutoscaler(source object) error {
	if w.Autoscaler != nil {
		return fmt.Errorf("its target has another autoscaler, or %w", errDuplicateDefinition)
	}
	decoded, err := decodeSpec[struct {
		autoscalingv2.HorizontalPodAutoscalerSpec
		TargetPercent *int32 `json:"targetCPUUtilizationPercentage"`
	}](source)
	w.Autoscaler = &decoded.HorizontalPodAutoscalerSpec
	if text := getMember[string](source.tree, "metadata", "annotations", behaviorAnnotation); text != "" && decoded.Behavior == nil {
		// The API server matches the annotation's names in any letter case, and ignores an invalid one.
		if json.Unmarshal([]byte(text), &decoded.Behavior) != nil {
			decoded.Behavior = nil
		}
	}
	if len(decoded.Metrics) == 0 {
		target := autoscalingv2.MetricTarget{Type: autoscalingv2.UtilizationMetricType, AverageUtilization: cmp.Or(decoded.TargetPercent, new(int32(80)))}
		decoded.Metrics = []autoscalingv2.MetricSpec{{
			Type: autoscalingv2.ResourceMetricSourceType, Resource: &autoscalingv2.ResourceMetricSource{Name: corev1.ResourceCPU, Target: target},
		}}
	}
	decoded.MinReplicas = cmp.Or(decoded.MinReplicas, new(int32(1)))
	scaleDown := cmp.Or(getOrDefault(decoded.Behavior, autoscalingv2.HorizontalPodAutoscalerBehavior{}).ScaleDown, &autoscalingv2.HPAScalingRules{})
	w.translateSetting(autoscalerPrefix+"minReplicas", float64(*decoded.MinReplicas), "autoscaler.min_hosts")
	w.translateSetting(autoscalerPrefix+"maxReplicas", float64(decoded.MaxReplicas), "autoscaler.max_hosts")
	w.translateSetting(autoscalerPrefix+"behavior.scaleDown.stabilizationWindowSeconds",
		float64(getOrDefault(scaleDown.StabilizationWindowSeconds, 300)), "autoscaler.scale_down_window")
	maps.Copy(w.Settings, w.TranslateStrategy(float64(decoded.MaxReplicas)))
	err = cmp.Or(err, w.addFields(source, func(path string) string { return autoscalerPrefix + strings.TrimPrefix(path, "spec.") }))
	w.translateMetrics()
	return cmp.Or(err, w.err)
}

// translateMetrics moves the target for the pod's CPU utilization from the field of the metrics to that of autoscaling/v1.
func (w *Workload) translateMetrics() {
	const metricsField = autoscalerPrefix + "metrics"
	var container string
	w.Settings[autoscalerEnabledKey] = "false" // As in an import, an autoscaler that follows only memory is a fixed size.
	for index, source := range w.Autoscaler.Metrics {
		metric := getResourceMetric(source)
		if metric.Name != corev1.ResourceMemory {
			w.Settings[autoscalerEnabledKey] = "true"
		}
		switch percent := getOrDefault(metric.Target.AverageUtilization, 0); {
		case percent == 0:
		case source.Type != autoscalingv2.ResourceMetricSourceType || metric.Target.Type != autoscalingv2.UtilizationMetricType ||
			metric.Name != corev1.ResourceCPU || w.targetUtilization > 0:
			w.utilizedResources = append(w.utilizedResources, metric.Name)
			if metric.Name == corev1.ResourceCPU {
				container = cmp.Or(container, metric.Container)
			}
		default:
			w.targetUtilization = float64(percent) / 100
			if items := getMember[[]any](w.fields, metricsField); index < len(items) {
				w.fields[targetPercentField], w.sources[targetPercentField] = getMember[any](items[index], "resource", "target", "averageUtilization"), w.sources[metricsField]
				if w.fields[metricsField] = slices.Concat(items[:index], items[index+1:]); len(items) == 1 {
					delete(w.fields, metricsField)
				}
			}
		}
	}
	if w.translate(targetPercentField, w.targetUtilization); w.targetUtilization == 0 {
		w.targetContainer = container
	}
}
