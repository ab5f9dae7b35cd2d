package manifest

import (
	"cmp"
	"math"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

const (
	cpuCostKey     = "cpu_cost"
	memoryLimitKey = "memory_limit"
	targetCPUKey   = "autoscaler.target_cpu"
)

// limits holds a container's limits in cores and bytes, or 0 for those that are not stated.
type limits struct{ cpu, memory float64 }

// readResources reads the containers that run for a pod's whole life. Each of containerPaths ends with a dot.
func (w *Workload) readResources(fields *fieldSet, containerPaths []string, mainPath string) {
	isLimited := true
	for _, containerPath := range containerPaths {
		path := containerPath + "resources."
		current := limits{fields.getQuantity(path+"limits.cpu", 0), fields.getQuantity(path+"limits.memory", 0)}
		w.cpuLimit += current.cpu
		w.cpuRequest += fields.getQuantity(path+"requests.cpu", current.cpu)
		isLimited = isLimited && current.cpu > 0
		if containerPath == mainPath {
			w.mainLimits = current
		} else {
			w.sidecarLimits[containerPath] = current
		}
		for _, name := range []string{"limits.cpu", "limits.memory", "requests.cpu"} {
			if fields.values[path+name] != nil {
				fields.translateQuantity(path+name, 0)
			}
		}
	}
	if !isLimited {
		w.cpuLimit = 0
	}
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
// to its own, so the deepest cut counts, and only a raise of the main container's limit is a gain.
func (d *difference) addResources(before, after *Workload) (isRepresented map[string]bool) {
	mainCostFactor := divideStated(before.mainLimits.cpu, after.mainLimits.cpu)
	mainMemoryFactor := divideStated(after.mainLimits.memory, before.mainLimits.memory)
	costFactor, memoryFactor := max(mainCostFactor, divideStated(before.cpuLimit, after.cpuLimit)), mainMemoryFactor
	podCostFactor := costFactor
	for path, current := range after.sidecarLimits {
		if factor := divideStated(before.sidecarLimits[path].cpu, current.cpu); factor > 1 {
			costFactor = max(costFactor, factor)
		}
		if factor := divideStated(current.memory, before.sidecarLimits[path].memory); factor < 1 {
			memoryFactor = min(memoryFactor, factor)
		}
	}
	hasCost, hasMemory := d.addFactor(cpuCostKey, costFactor), d.addFactor(memoryLimitKey, memoryFactor)
	isRepresented = map[string]bool{
		"resources.limits.cpu":    hasCost && mainCostFactor != 1 && costFactor == podCostFactor,
		"resources.limits.memory": hasMemory && memoryFactor == mainMemoryFactor,
	}
	// A workload that states no replicas leaves them to an autoscaler, which may be in another file.
	if after.targetUtilization > 0 || !after.hasAutoscaler && !before.hasAutoscaler && !after.hasReplicas {
		isChanged, isExact := d.addTargetCPU(before, after, costFactor)
		isRepresented[autoscalerPrefix+targetPercentField] = isExact && isChanged
		isRepresented["resources.requests.cpu"] = isExact && (isChanged || hasCost) && divideStated(after.cpuRequest, before.cpuRequest) != 1
	}
	return isRepresented
}

// addTargetCPU converts an autoscaler's target, which refers to the request, to the model's utilization: the recorded
// fraction of the limit, or without a limit of the request, times costFactor.
func (d *difference) addTargetCPU(before, after *Workload, costFactor float64) (isChanged, isExact bool) {
	isChanged = d.addFactor(targetCPUKey,
		divideStated(after.targetUtilization, before.targetUtilization)*divideStated(after.cpuRequest, before.cpuRequest)*costFactor)
	if after.targetUtilization == 0 || before.targetUtilization > 0 && (!isChanged || before.cpuLimit == 0) {
		return isChanged, true
	}
	delete(d.Multiply, targetCPUKey)
	target := after.targetUtilization * divideStated(after.cpuRequest, cmp.Or(before.cpuLimit, before.cpuRequest)) * costFactor
	d.Set[targetCPUKey], isExact = FormatTargetCPU(target)
	if before.targetUtilization > 0 {
		d.previous[targetCPUKey], _ = FormatTargetCPU(before.targetUtilization * divideStated(before.cpuRequest, before.cpuLimit))
	}
	return true, isExact
}

// FormatTargetCPU returns the value of autoscaler.target_cpu that is nearest to a fraction of a pod's CPU limit.
func FormatTargetCPU(fraction float64) (value spec.Value, isInRange bool) {
	clamped := min(max(fraction, 0.01), 1)
	return spec.Value(spec.Ratio(math.Round(clamped * float64(spec.One))).String()), clamped == fraction
}

// divideStated returns 1 if either number is 0, which means that it is not stated.
func divideStated(numerator, denominator float64) float64 {
	if numerator == 0 || denominator == 0 {
		return 1
	}
	return numerator / denominator
}
