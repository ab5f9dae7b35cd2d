package manifest

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"

	autoscalingv2 "k8s.io/api/autoscaling/v2"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"

	"github.com/kobaltline/twin/api/spec"
)

// listNeighbors returns the objects of a kind in the workload's namespace.
func (w *Workload) listNeighbors(kind string) (objects []object) {
	for _, other := range w.neighbors.getByKind()[kind] {
		if mayShareNamespace(other.WorkloadID, w.source.WorkloadID) {
			objects = append(objects, other)
		}
	}
	return objects
}

// listControllers returns the objects of a kind that refer to the workload.
func (w *Workload) listControllers(kind string) []object {
	return slices.DeleteFunc(w.listNeighbors(kind), func(other object) bool { return other.getTargetName() != w.source.Name || other.isInert() })
}

// findRunningID returns the workload that runs the pod template of id: Flagger's copy, an Argo Rollout that refers to it, or itself.
func (w *Workload) findRunningID(id WorkloadID) WorkloadID {
	if len(w.listControllers("Canary")) > 0 {
		id.Name += "-primary"
	} else if rollouts := w.listControllers("Rollout"); len(rollouts) > 0 {
		id.Name = rollouts[0].Name
	}
	return id
}

// addContextSettings adds what the verdict needs for a diff of a file that lacks the workload's other objects.
func (w *Workload) addContextSettings(selected labelSet) {
	var labelNames []string
	for name, value := range getMember[map[string]any](w.source.getTemplate(), "metadata", "labels") {
		if selected.contains(name, value) {
			labelNames = append(labelNames, name)
		}
	}
	if slices.Sort(labelNames); len(labelNames) > 0 {
		w.Settings[spec.SelectedLabelsKey] = spec.EncodeValue(strings.Join(labelNames, " "))
	}
	if w.hasPods && len(w.listNeighbors("ResourceQuota")) > 0 {
		w.Settings[spec.QuotaKey] = "true"
	}
	for _, source := range w.listNeighbors("LimitRange") {
		limitRange, _ := decodeSpec[corev1.LimitRangeSpec](source)
		for _, item := range limitRange.Limits {
			if item.Type == corev1.LimitTypePersistentVolumeClaim || !w.hasPods {
				continue
			}
			if w.Settings[spec.DefaultedKey] = "true"; len(item.Min)+len(item.Max)+len(item.MaxLimitRequestRatio) > 0 {
				w.Settings[spec.BoundedKey] = "true"
			}
		}
	}
	if w.hasPods && w.stopsMoreThanAStage() {
		w.Settings[spec.BulkUpdateKey] = "true"
	}
	if slices.Contains(w.utilizedResources, corev1.ResourceMemory) {
		w.Settings[spec.MemoryTargetKey] = "true"
	}
	if len(w.listControllers("VerticalPodAutoscaler")) > 0 {
		w.Settings[spec.ResizedKey] = "true"
	}
	if w.isCountReset() {
		w.Settings[spec.ManifestReplicasKey] = formatNumber(w.replicas)
	}
}

// scalesByCustomMetrics reports whether an autoscaler may read what monitors and rules record.
func (w *Workload) scalesByCustomMetrics() bool {
	return len(w.listControllers("ScaledObject")) > 0 || w.Autoscaler != nil &&
		slices.ContainsFunc(w.Autoscaler.Metrics, func(metric autoscalingv2.MetricSpec) bool { return getResourceMetric(metric).Name == "" })
}

// readScaledObjects records KEDA's target for memory. The import has its CPU target, from the autoscaler that KEDA creates.
func (w *Workload) readScaledObjects() {
	for _, source := range w.listControllers("ScaledObject") {
		if slices.ContainsFunc(getMember[[]any](source.tree, "spec", "triggers"), func(trigger any) bool {
			return getMember[string](trigger, "type") == "memory" && getMember[string](trigger, "metricType") != string(autoscalingv2.AverageValueMetricType)
		}) {
			w.utilizedResources = append(w.utilizedResources, corev1.ResourceMemory)
		}
	}
}

// strategyTypePattern's group is the prefix of the fields of a chart's workload, or of one of another kind.
var strategyTypePattern = regexp.MustCompile(`^(.*\.|)(strategy|updateStrategy|deploymentStrategy)(\.type)?$`)

// recreatesUntranslatedPods reports whether the difference edits a workload that is not translated, and whose update stops several pods together.
func (d *difference) recreatesUntranslatedPods(after *Workload) bool {
	for name, value := range after.fields {
		if text, _ := value.(string); text != "Recreate" || after.sources[name].object == nil || after.sources[name].isWorkload() {
			continue
		}
		if match := strategyTypePattern.FindStringSubmatch(name); match != nil {
			count, _ := strconv.Atoi(cmp.Or(formatScalar(after.fields[match[1]+"replicas"]), formatScalar(after.fields[match[1]+"replicaCount"])))
			if count > 1 && slices.ContainsFunc(d.ListKeys(), func(key string) bool { return strings.HasPrefix(key, match[1]) }) {
				return true
			}
		}
	}
	return false
}

// isCountReset reports whether an apply overwrites the count of an autoscaler. A controller's copy keeps its count.
func (w *Workload) isCountReset() bool {
	return w.hasReplicas && (w.Autoscaler != nil || len(w.listControllers("ScaledObject")) > 0) &&
		len(w.listControllers("Canary"))+len(w.listControllers("Rollout")) == 0
}

// stopsMoreThanAStage reports whether an update may stop more pods together than a default stage does, which is one pod or a quarter.
func (w *Workload) stopsMoreThanAStage() bool {
	counts := []int{4, unknownPodCount}
	if w.kind == "DaemonSet" {
		counts = counts[1:]
	} else if w.Autoscaler != nil {
		counts = []int{int(*w.Autoscaler.MinReplicas), int(w.Autoscaler.MaxReplicas)}
	} else if w.hasReplicas {
		counts = []int{int(w.replicas)}
	}
	return slices.ContainsFunc(counts, w.HasBulkUpdate)
}

// HasBulkUpdate reports whether an update of podCount pods may stop more than one, and more than a quarter.
func (w *Workload) HasBulkUpdate(podCount int) bool {
	return w.countUnavailable(podCount) > max(podCount/4, 1)
}

// listResizers returns what keeps the edited resources of a workload from being those that run.
func listResizers(before, after *Workload) (names []string) {
	var edited []container
	for _, current := range after.containers {
		if previous := before.findContainer(current.prefix); !equality.Semantic.DeepEqual(previous.Resources, current.Resources) {
			edited = append(edited, previous, current)
		}
	}
	var resizers []object
	if len(edited) > 0 {
		resizers = slices.Concat(after.listControllers("VerticalPodAutoscaler"), slices.DeleteFunc(after.listNeighbors("LimitRange"), func(source object) bool {
			limitRange, err := decodeSpec[corev1.LimitRangeSpec](source)
			return err == nil && !slices.ContainsFunc(edited, func(c container) bool { return c.isAffectedBy(limitRange) })
		}))
		if after.Pod.Resources != nil {
			names = append(names, "resources beside the pod's own")
		}
	}
	if len(edited) > 0 || after.getMaxCount() > before.getMaxCount() {
		resizers = append(resizers, after.listNeighbors("ResourceQuota")...) // Its use by other workloads is unknown.
	}
	for _, resizer := range resizers {
		names = append(names, "resources under "+resizer.formatName())
	}
	return names
}

func (w *Workload) getMaxCount() float64 {
	if w.Autoscaler != nil {
		return float64(w.Autoscaler.MaxReplicas)
	}
	return w.replicas
}

// isAffectedBy reports whether a LimitRange may give the container a default, or refuse it.
func (c container) isAffectedBy(limitRange corev1.LimitRangeSpec) bool {
	for _, item := range limitRange.Limits {
		for _, name := range measuredResources {
			limit, request := c.getLimit(name), c.getRequest(name)
			maximum, maxRatio := getQuantity(item.Max, name), getQuantity(item.MaxLimitRequestRatio, name)
			if item.Type == corev1.LimitTypePod || limit == 0 && cmp.Or(getQuantity(item.Default, name), maximum, maxRatio) > 0 ||
				request == 0 && getQuantity(item.DefaultRequest, name) > 0 || request < getQuantity(item.Min, name) ||
				maximum > 0 && limit > maximum || maxRatio > 0 && limit > maxRatio*request {
				return true
			}
		}
	}
	return false
}

// addContext adds the context keys, and returns what makes the cluster do other than the keys of the difference say.
func (d *difference) addContext(before, after *Workload) []string {
	names := append(listResizers(before, after), listMissingKeys(before, after)...)
	addName := func(applies bool, name string) {
		if applies {
			names = append(names, name)
		}
	}
	for name, key := range map[corev1.ResourceName]string{corev1.ResourceCPU: spec.CPURequestKey, corev1.ResourceMemory: spec.MemoryRequestKey} {
		if request := after.computeScheduledRequest(name); request > before.computeScheduledRequest(name) {
			d.Set[key] = formatNumber(request)
		}
	}
	if after.isCountReset() && d.Set["replicas"] == "" {
		d.Set[spec.AppliedReplicasKey] = formatNumber(after.replicas)
	}
	for _, current := range after.containers {
		previous := before.findContainer(current.prefix)
		names = append(names, listResourceConflicts(before, after, current)...)
		// An update then does not wait for the start.
		addName(previous.gatesReadiness() && !current.gatesReadiness() && (current.prefix == "" || !after.isMainStated), "the missing "+current.prefix+"readinessProbe")
	}
	// Only an import knows the size of a DaemonSet, so a higher count may be most of its pods.
	widensUpdate := after.kind == "DaemonSet" && after.HasBulkUpdate(4) && after.countUnavailable(unknownPodCount) > before.countUnavailable(unknownPodCount)
	addName(widensUpdate || d.recreatesUntranslatedPods(after) || after.stopsMoreThanAStage() && (before.isRecreated != after.isRecreated ||
		!equality.Semantic.DeepEqual(before.update, after.update) || !equality.Semantic.DeepEqual(before.source.getTemplate(), after.source.getTemplate())),
		"the update strategy, which stops more pods together than a stage")
	isLowered := func(key string) bool { return d.Multiply[key] != 0 && d.Multiply[key] < spec.One }
	hasGain := isLowered(cpuCostKey) || d.Multiply[memoryLimitKey] > spec.One || d.Multiply[spec.InjectedRequestKey] > spec.One
	addName(hasGain && after.isHeld, "resources of a paused, partitioned or manual update")
	// Kubernetes requires a selector, so an object without one is a patch, which can omit the main container.
	addName(hasGain && !after.hasSelector && !after.isMainNamed, "resources of "+after.mainName+", which may be a sidecar in a patch")
	addName(hasUnknownFirstTarget(before, after), "the first CPU target, because the file lacks the pods' requests")
	// The autoscaler may be in another file, and a LimitRange may supply the request.
	mayUseRequests := after.targetUtilization > 0 || after.Autoscaler == nil && before.Autoscaler == nil && after.kind != "DaemonSet"
	if after.lacksCPURequest() && mayUseRequests && (!before.lacksCPURequest() || before.targetUtilization == 0 && after.targetUtilization > 0) {
		d.Set[spec.MissingRequestKey] = "true"
	}
	return names
}
