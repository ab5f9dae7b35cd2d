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
var heapPattern = regexp.MustCompile(`(-Xm[xs]|GOMEMLIMIT=|--max[-_]old[-_]space[-_]size[= ])(\d+)([kKmMgGtT]?)`)

// computeHeapShare returns the largest heap that the container's arguments and environment allow, as a fraction of its memory limit. It is 0 without either.
func (c container) computeHeapShare() (share float64) {
	texts := slices.Concat(c.Command, c.Args)
	for _, variable := range c.Env {
		texts = append(texts, variable.Name+"="+variable.Value)
	}
	limit := c.getLimit(corev1.ResourceMemory)
	for _, match := range heapPattern.FindAllStringSubmatch(strings.Join(texts, " "), -1) {
		number, _ := strconv.ParseFloat(match[2], 64)
		unit := cmp.Or(strings.ToLower(match[3]), "b")
		if strings.HasPrefix(match[1], "--") {
			unit = "m"
		}
		if limit > 0 {
			share = max(share, number*math.Pow(1024, float64(strings.Index("bkmgt", unit)))/limit)
		}
	}
	return share
}

// listResourceConflicts returns why the edited resources of a container would not do what their keys say.
func listResourceConflicts(before, after *Workload, current container) (names []string) {
	previous := before.findContainer(current.prefix)
	addName := func(applies bool, name string) {
		if applies {
			names = append(names, current.prefix+name)
		}
	}
	addName(current.computeHeapShare() >= 1 && current.computeHeapShare() > previous.computeHeapShare(), "resources.limits.memory, which the heap size reaches")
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
	addName(oldCores > 0 && cores > oldCores && slices.ContainsFunc(current.Env, func(variable corev1.EnvVar) bool {
		threadCount, err := strconv.ParseFloat(variable.Value, 64)
		return variable.Name == "GOMAXPROCS" && err == nil && threadCount < cores
	}), "resources.limits.cpu, which exceeds GOMAXPROCS")
	return names
}

// exposesResource reports whether a variable or a file of the pod has the value of a resource, such as limits.cpu.
func (w *Workload) exposesResource(resource string) (isExposed bool) {
	visitMappings(w.source.getTemplate(), "", func(field string, members map[string]any) {
		isExposed = isExposed || field == "resourceFieldRef" && getMember[string](members, "resource") == resource
	})
	return isExposed
}
