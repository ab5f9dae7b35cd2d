package manifest

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"

	"github.com/kobaltline/twin/api/spec"
)

const (
	cpuCostKey     = "cpu_cost"
	memoryLimitKey = "memory_limit"
	targetCPUKey   = "autoscaler.target_cpu"
)

var measuredResources = []corev1.ResourceName{corev1.ResourceCPU, corev1.ResourceMemory}

// getLimit returns cores or bytes, or 0 without a limit.
func (c container) getLimit(name corev1.ResourceName) float64 {
	return getQuantity(c.Resources.Limits, name)
}

// getRequest returns cores or bytes. A request defaults to the limit.
func (c container) getRequest(name corev1.ResourceName) float64 {
	if _, isStated := c.Resources.Requests[name]; !isStated {
		return c.getLimit(name)
	}
	return getQuantity(c.Resources.Requests, name)
}

func (w *Workload) translateResources() error {
	for _, source := range w.containers {
		for section, resources := range map[string]corev1.ResourceList{"limits": source.Resources.Limits, "requests": source.Resources.Requests} {
			for name, quantity := range resources {
				field := source.prefix + "resources." + section + "." + string(name)
				if quantity.Sign() < 0 {
					return fmt.Errorf("%s is negative", field)
				}
				w.translate(field, getQuantity(resources, name))
			}
		}
	}
	return nil
}

// sumRequests returns the request of the running containers, to which an autoscaler's target refers.
func (w *Workload) sumRequests(name corev1.ResourceName) (sum float64) {
	for _, source := range w.listRunningContainers() {
		sum += source.getRequest(name)
	}
	return math.Round(sum*1000) / 1000
}

// computeScheduledRequest returns what a pod needs of a node. An init container runs beside the native sidecars before it.
func (w *Workload) computeScheduledRequest(name corev1.ResourceName) float64 {
	request, sidecarRequest := w.sumRequests(name), 0.0
	for _, source := range w.containers[len(w.Pod.Containers):] {
		if request = max(request, sidecarRequest+source.getRequest(name)); !source.isInit {
			sidecarRequest += source.getRequest(name)
		}
	}
	return request
}

// sumCPULimits returns 0 unless every running container has a limit.
func (w *Workload) sumCPULimits() (sum float64) {
	for _, source := range w.listRunningContainers() {
		if source.getLimit(corev1.ResourceCPU) == 0 {
			return 0
		}
		sum += source.getLimit(corev1.ResourceCPU)
	}
	return sum
}

// lacksCPURequest is true if a running container has neither a CPU request nor a limit, or if all requests are 0.
func (w *Workload) lacksCPURequest() bool {
	return slices.ContainsFunc(w.listRunningContainers(), func(c container) bool {
		_, isStated := c.Resources.Requests[corev1.ResourceCPU]
		return !isStated && c.getLimit(corev1.ResourceCPU) == 0 || w.sumRequests(corev1.ResourceCPU) == 0
	})
}

// addFactor multiplies key, and reports whether the factor differs from 1.
func (d *difference) addFactor(key string, factor float64) bool {
	rounded := spec.Ratio(math.Round(factor * float64(spec.One)))
	if rounded != spec.One {
		d.Multiply[key] = rounded
	}
	return rounded != spec.One
}

// addResources adds the keys that are relative to a pod's size, and returns which fields of the main container they
// represent. Kubernetes enforces each container's limit, and the recording does not show which container is nearest
// to its own, so the deepest cut counts. Only a raise of the main container's limit is a gain, or of all if the
// manifest does not say which is the main one.
func (d *difference) addResources(before, after *Workload) (isRepresented map[string]bool) {
	computeFactors := func(current container) (cost, memory float64) {
		previous := before.findContainer(current.prefix)
		return divideStated(previous.getLimit(corev1.ResourceCPU), current.getLimit(corev1.ResourceCPU)),
			divideStated(current.getLimit(corev1.ResourceMemory), previous.getLimit(corev1.ResourceMemory))
	}
	mainCostFactor, mainMemoryFactor := computeFactors(after.findContainer(""))
	costFactor, memoryFactor := max(mainCostFactor, min(divideStated(before.sumCPULimits(), after.sumCPULimits()), 1)), mainMemoryFactor
	podCostFactor := costFactor
	for _, current := range after.listRunningContainers() {
		cost, memory := computeFactors(current)
		if cost > 1 || !after.isMainStated {
			costFactor = max(costFactor, cost)
		}
		if memory < 1 || !after.isMainStated {
			memoryFactor = min(memoryFactor, memory)
		}
	}
	hasCost, hasMemory := d.addFactor(cpuCostKey, costFactor), d.addFactor(memoryLimitKey, memoryFactor)
	isRepresented = map[string]bool{
		"resources.limits.cpu":    hasCost && mainCostFactor != 1 && costFactor == podCostFactor,
		"resources.limits.memory": hasMemory && memoryFactor == mainMemoryFactor,
	}
	if added := listAddedLimits(before, after); len(added) > 0 {
		d.Set[spec.AddedLimitsKey] = spec.EncodeValue(strings.Join(added, ", "))
	}
	d.addCPUTarget(before, after, costFactor, isRepresented)
	if len(d.Multiply) > 0 {
		d.previous[spec.OldResourcesKey] = spec.EncodeValue(before.describeResources())
	}
	if description := after.describeResources(); description != before.describeResources() {
		d.previous[spec.NewResourcesKey] = spec.EncodeValue(description)
	}
	return isRepresented
}

// addCPUTarget adds the keys of the autoscaler's CPU target, and marks the fields that they represent.
func (d *difference) addCPUTarget(before, after *Workload, costFactor float64, isRepresented map[string]bool) {
	oldRequest, newRequest := before.sumRequests(corev1.ResourceCPU), after.sumRequests(corev1.ResourceCPU)
	oldLimit, newLimit := before.findContainer("").getLimit(corev1.ResourceCPU), after.findContainer("").getLimit(corev1.ResourceCPU)
	requestFactor, hasCost := divideStated(newRequest, oldRequest), d.Multiply[cpuCostKey] != 0
	switch {
	case after.kind == "DaemonSet" || before.Autoscaler != nil && after.Autoscaler == nil:
	case hasUnknownFirstTarget(before, after):
	case after.targetUtilization > 0 && before.targetUtilization == 0:
		// This is an estimate, so the target's own field stays opaque: the running pod may have injected containers.
		capacity := cmp.Or(oldLimit, oldRequest)
		d.Set[targetCPUKey], _ = FormatTargetCPU(after.targetUtilization * divideStated(newRequest, capacity) * costFactor)
		if oldLimit == 0 {
			d.Set[spec.AssumedCoresKey] = formatCores(capacity) // An import may have assumed more than the request.
		}
	case after.Autoscaler != nil && after.targetUtilization == 0 && after.targetContainer != "":
		d.addFactor(targetCPUKey, costFactor)
	case after.Autoscaler != nil && after.targetUtilization == 0:
		d.addFactor(targetCPUKey, max(costFactor, 1)) // An autoscaler of another metric adds no pods for a lower limit.
	default:
		// A target refers to the request, and the model's to the recorded capacity, so only a factor is right for every
		// recording. The autoscaler may be in another file, whether or not the workload states its replicas.
		isChanged := d.addFactor(targetCPUKey, divideStated(after.targetUtilization, before.targetUtilization)*requestFactor*costFactor)
		// Only the fleet knows the requests of injected containers, with which it corrects even a factor of 1.
		if d.addFactor(spec.InjectedRequestKey, 1/requestFactor) && !isChanged {
			d.Multiply[targetCPUKey] = spec.One
		}
		if (oldLimit == 0) != (newLimit == 0) {
			// Later imports have another capacity, so a target of an earlier push must be pushed again, with the limit.
			d.Multiply[targetCPUKey], d.Set[spec.AssumedCoresKey] = cmp.Or(d.Multiply[targetCPUKey], spec.One), formatCores(oldLimit+newLimit)
		} else if d.Multiply[targetCPUKey] != 0 && after.sumCPULimits() == 0 && !hasCost {
			// Each import assumes another capacity for pods without a limit, so the push must save the current one.
			d.Multiply[spec.AssumedCoresKey] = spec.One
		}
		if isChanged && before.targetUtilization > 0 && before.sumCPULimits() > 0 {
			// With this estimate, a fleet that does not state the target refuses the change.
			d.previous[targetCPUKey], _ = FormatTargetCPU(before.targetUtilization * divideStated(oldRequest, oldLimit))
		}
		isRepresented[targetPercentField] = isChanged
		isRepresented["resources.requests.cpu"] = (after.Autoscaler != nil || !after.hasReplicas) && (isChanged || hasCost) && requestFactor != 1
	}
}

// hasUnknownFirstTarget reports whether a workload gets its first CPU target, which refers to requests that the file lacks.
func hasUnknownFirstTarget(before, after *Workload) bool {
	return after.targetUtilization > 0 && before.targetUtilization == 0 && after.sumRequests(corev1.ResourceCPU) == 0
}

// describeResources returns the values to which the factors of addResources refer.
func (w *Workload) describeResources() string {
	description := fmt.Sprintf("CPU request %g, target %g", w.sumRequests(corev1.ResourceCPU), w.targetUtilization)
	for _, c := range slices.SortedFunc(slices.Values(w.listRunningContainers()), func(a, b container) int { return cmp.Compare(a.Name, b.Name) }) {
		description += fmt.Sprintf("; %s: CPU limit %g, memory limit %.0f", c.Name, c.getLimit(corev1.ResourceCPU), c.getLimit(corev1.ResourceMemory))
	}
	return description
}

// listAddedLimits returns the limits that running containers get for the first time. No factor represents such a cut.
func listAddedLimits(before, after *Workload) (added []string) {
	for _, current := range after.listRunningContainers() {
		for _, name := range measuredResources {
			if previous := before.findContainer(current.prefix); previous.Name != "" && previous.getLimit(name) == 0 && current.getLimit(name) > 0 {
				added = append(added, current.Name+"."+string(name))
			}
		}
	}
	slices.Sort(added)
	return added
}

// FormatTargetCPU returns the value of autoscaler.target_cpu that is nearest to a fraction of a pod's CPU limit.
// isInRange is false if that value behaves differently.
func FormatTargetCPU(fraction float64) (value spec.Value, isInRange bool) {
	const minFraction = 0.0001
	clamped := min(max(fraction, minFraction)*float64(spec.One), float64(spec.MaxTargetCPU))
	return spec.Value(spec.Ratio(math.Round(clamped)).String()), fraction >= minFraction
}

func formatCores(cores float64) spec.Value {
	return spec.Value(spec.Ratio(math.Round(cores * float64(spec.One))).String())
}

// divideStated returns 1 if either number is 0, which means that it is not stated.
func divideStated(numerator, denominator float64) float64 {
	if numerator == 0 || denominator == 0 {
		return 1
	}
	return numerator / denominator
}
