package manifest

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	corev1 "k8s.io/api/core/v1"
)

// heapPattern matches the heap size of a JVM, Go or Node.js process. Its groups are the option, the number and the first letter of the unit.
var heapPattern = regexp.MustCompile(`(-Xm[xs]|-XX:\w+HeapSize=|-XX:\w+RAMPercentage=|GOMEMLIMIT=|--max[-_]old[-_]space[-_]size[= ])(\d+)([kKmMgGtT]?)`)

// resolveEnvironment returns a container's variables, with the values from the ConfigMaps that the manifests have.
func (w *Workload) resolveEnvironment(c container) map[string]string {
	getData := func(name string) map[string]any {
		return getMember[map[string]any](w.findReferenced(reference{ConfigMapKind, name}).tree, "data")
	}
	variables := map[string]string{}
	for _, source := range c.EnvFrom {
		if source.ConfigMapRef != nil {
			for name, value := range getData(source.ConfigMapRef.Name) {
				variables[source.Prefix+name] = formatScalar(value)
			}
		}
	}
	for _, variable := range c.Env {
		if variables[variable.Name] = variable.Value; variable.ValueFrom != nil && variable.ValueFrom.ConfigMapKeyRef != nil {
			variables[variable.Name] = formatScalar(getData(variable.ValueFrom.ConfigMapKeyRef.Name)[variable.ValueFrom.ConfigMapKeyRef.Key])
		}
	}
	return variables
}

// computeHeapShare returns the largest heap that the container's arguments and environment allow, as a fraction of its memory limit. It is 0 without either.
func (w *Workload) computeHeapShare(c container) (share float64) {
	limit := c.getLimit(corev1.ResourceMemory)
	if limit == 0 {
		return 0
	}
	texts := slices.Concat(c.Command, c.Args)
	for name, value := range w.resolveEnvironment(c) {
		texts = append(texts, name+"="+value)
	}
	for _, match := range heapPattern.FindAllStringSubmatch(strings.Join(texts, " "), -1) {
		number, _ := strconv.ParseFloat(match[2], 64)
		switch option := match[1]; {
		case strings.HasSuffix(option, "Percentage="):
			share = max(share, number/100)
		case strings.HasPrefix(option, "--"):
			share = max(share, number*(1<<20)/limit)
		default:
			share = max(share, number*math.Pow(1024, float64(strings.Index("bkmgt", cmp.Or(strings.ToLower(match[3]), "b"))))/limit)
		}
	}
	return share
}

// getThreadLimit returns a container's GOMAXPROCS, which is infinite unless it is stated.
func (w *Workload) getThreadLimit(c container) float64 {
	if count, err := strconv.ParseFloat(w.resolveEnvironment(c)["GOMAXPROCS"], 64); err == nil && count > 0 {
		return count
	}
	return math.Inf(1)
}

// listResourceConflicts returns why the edited resources of a container would not do what their keys say.
func listResourceConflicts(before, after *Workload, current container) (names []string) {
	previous := before.findContainer(current.prefix)
	addName := func(applies bool, name string) {
		if applies {
			names = append(names, current.prefix+name)
		}
	}
	heapShare := after.computeHeapShare(current)
	addName(heapShare >= 1 && heapShare > before.computeHeapShare(previous), "resources.limits.memory, which the heap size reaches")
	for _, name := range measuredResources {
		requestField, limitField := "resources.requests."+string(name), "resources.limits."+string(name)
		oldRequest, request, oldLimit, limit := previous.getRequest(name), current.getRequest(name), previous.getLimit(name), current.getLimit(name)
		addName(limit > 0 && request > limit && (request != oldRequest || limit != oldLimit), requestField+", which exceeds the limit")
		// Pods that use more memory than they request are evicted first. MissingRequestKey reports a removed CPU request.
		const maxCutFactor = 100
		addName(request*maxCutFactor < oldRequest && (request > 0 || name == corev1.ResourceMemory), requestField+", which falls by over 99%")
		addName(!after.hasSelector && oldLimit > 0 && limit == 0, limitField+", for which a patch leaves that of its base")
		addName(!current.isInit && oldRequest != request && slices.Contains(after.utilizedResources, name), requestField+", to which the autoscaler's target refers")
		// Without a limit, the variable has the node's capacity.
		addName(request < oldRequest && after.exposesResource("requests."+string(name)), requestField+", which the environment reads")
		addName(oldLimit > 0 && limit == 0 && after.exposesResource("limits."+string(name)), limitField+", which the environment reads")
	}
	oldCores, cores := previous.getLimit(corev1.ResourceCPU), current.getLimit(corev1.ResourceCPU)
	threadLimit := after.getThreadLimit(current)
	isThreadCut := previous.Name != "" && threadLimit < min(before.getThreadLimit(previous), math.Floor(cores))
	addName(oldCores > 0 && cores > max(oldCores, threadLimit) || isThreadCut, "resources.limits.cpu, which exceeds GOMAXPROCS")
	return names
}

// exposesResource reports whether a variable or a file of the pod has the value of a resource, such as limits.cpu.
func (w *Workload) exposesResource(resource string) (isExposed bool) {
	visitMappings(w.source.getTemplate(), "", func(field string, members map[string]any) {
		isExposed = isExposed || field == "resourceFieldRef" && getMember[string](members, "resource") == resource
	})
	return isExposed
}
