package promimport

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	corev1 "k8s.io/api/core/v1"
)

// amounts holds numbers by name, such as cores by container.
type amounts map[model.LabelValue]float64

func (a amounts) computeSum() (sum float64) {
	for _, amount := range slices.Sorted(maps.Values(a)) { // Floating-point sums depend on the order.
		sum += amount
	}
	return sum
}

// limitRange is a namespace's default CPU limit of a container. createdAt is 0 if it is unknown.
type limitRange struct{ cores, createdAt float64 }

// initContainer ends before its pod is ready, unless it is a sidecar. isSidecar is true if the exporter says so.
type initContainer struct {
	name             model.LabelValue
	limits, requests amounts // by resource
	isSidecar        bool
}

// addSidecars adds the init containers that isSidecar accepts to the pod's containers.
func (p *pod) addSidecars(isSidecar func(initContainer) bool) {
	for _, container := range p.initContainers {
		if _, isAdded := p.cpuLimits[container.name]; !isAdded && isSidecar(container) {
			p.cpuLimits[container.name], p.cpuRequests[container.name] = container.limits["cpu"], container.requests["cpu"]
			p.memoryLimits[container.name] = container.limits["memory"]
		}
	}
}

// listLimitQueries returns the queries for the pods' containers, limits and requests, in the order in which their samples must be added.
func (c *cluster) listLimitQueries() (queries []inventoryQuery) {
	addQuery := func(metric, matchers, labels string, update func(*pod, model.Metric, float64)) {
		queries = append(queries, inventoryQuery{"pod", selectLatest(metric, matchers, "pod, uid, container"+labels), c.bindPods(update)})
	}
	const isCPU, isCPUOrMemory = `resource="cpu",`, `resource=~"cpu|memory",`
	addQuery("kube_pod_container_info", "", "", func(p *pod, labels model.Metric, _ float64) {
		p.cpuLimits[labels["container"]], p.hasContainerList = 0, true
	})
	addQuery("kube_pod_init_container_info", "", ", restart_policy", func(p *pod, labels model.Metric, _ float64) {
		container := p.findOrAddInitContainer(labels["container"])
		container.isSidecar = container.isSidecar || labels["restart_policy"] == "Always"
	})
	// The status has the values in force while a resize in place is pending.
	for _, source := range []string{"resource", "status_resource"} {
		addQuery("kube_pod_container_"+source+"_limits", isCPUOrMemory, ", resource", func(p *pod, labels model.Metric, value float64) {
			p.getContainerLimits(labels["resource"])[labels["container"]], c.hasResourceSeries = value, true
		})
		addQuery("kube_pod_container_"+source+"_requests", isCPU, "", func(p *pod, labels model.Metric, cores float64) {
			p.cpuRequests[labels["container"]], c.hasResourceSeries = cores, true
		})
		addQuery("kube_pod_init_container_"+source+"_limits", isCPUOrMemory, ", resource", func(p *pod, labels model.Metric, value float64) {
			p.findOrAddInitContainer(labels["container"]).limits[labels["resource"]] = value
		})
		addQuery("kube_pod_init_container_"+source+"_requests", isCPU, "", func(p *pod, labels model.Metric, cores float64) {
			p.findOrAddInitContainer(labels["container"]).requests["cpu"] = cores
		})
	}
	return queries
}

func (p *pod) findOrAddInitContainer(name model.LabelValue) *initContainer {
	index := slices.IndexFunc(p.initContainers, func(other initContainer) bool { return other.name == name })
	if index < 0 {
		index, p.initContainers = len(p.initContainers), append(p.initContainers, initContainer{name: name, limits: amounts{}, requests: amounts{}})
	}
	return &p.initContainers[index]
}

func (p *pod) getContainerLimits(resource model.LabelValue) amounts {
	if resource == "cpu" {
		return p.cpuLimits
	}
	return p.memoryLimits
}

// sumLimits returns the sum of the containers' limits, and whether each has one.
func (p *pod) sumLimits(resource model.LabelValue) (sum float64, isComplete bool) {
	limits := p.getContainerLimits(resource)
	sum = limits.computeSum()
	return sum, sum > 0 && !slices.ContainsFunc(slices.Collect(maps.Keys(p.cpuLimits)), func(name model.LabelValue) bool { return limits[name] == 0 })
}

// getLimit returns the most of a resource that the whole pod can use, or 0 if that is unlimited.
func (p *pod) getLimit(resource model.LabelValue) float64 {
	if sum, isComplete := p.sumLimits(resource); isComplete {
		return min(sum, cmp.Or(p.ownLimits[resource], sum))
	}
	return p.ownLimits[resource]
}

func (p *pod) getCPULimit() float64 { return p.getLimit("cpu") }

// getCPURequest returns the request to which an autoscaler's utilization refers.
func (p *pod) getCPURequest() float64 { return cmp.Or(p.ownCPURequest, p.cpuRequests.computeSum()) }

func (p *pod) lacksCPURequest() bool {
	return p.ownCPURequest == 0 && slices.ContainsFunc(slices.Collect(maps.Keys(p.cpuLimits)), func(name model.LabelValue) bool { return p.cpuRequests[name] == 0 })
}

// isOwnAmount reports whether kube-scheduler's total for a pod must come from the pod's own resources. Without those, it is
// the containers' sum or an init container's amount, even if some containers have no limit, plus the runtime's overhead.
func (p *pod) isOwnAmount(total, containerSum float64, getAmount func(initContainer) float64) bool {
	const tolerance = 1.001
	bound := containerSum
	for _, container := range p.initContainers {
		bound += getAmount(container)
	}
	return total > 0 && total*tolerance < containerSum || !p.hasOverhead && total > bound*tolerance
}

// fetchOtherLimits reads the limits that kube-state-metrics lacks: a pod's own, and those that only its cgroups show.
func (c *cluster) fetchOtherLimits(ctx context.Context) error {
	// These exporters report no uid. A cgroup's path has it, and any other series is about the last pod of its name.
	bindLastPod := func(update func(*pod, model.Metric, float64)) func(model.Metric, float64) {
		return func(labels model.Metric, value float64) {
			pods, path := c.findPods(labels), strings.ReplaceAll(string(labels["id"]), "_", "-")
			if index := slices.IndexFunc(pods, func(p *pod) bool { return p.uid != "" && strings.Contains(path, string(p.uid)) }); index >= 0 {
				update(pods[index], labels, value)
			} else if len(pods) > 0 && value > 0 {
				update(pods[len(pods)-1], labels, value)
			}
		}
	}
	bindCgroup := func(resource model.LabelValue) func(model.Metric, float64) {
		return bindLastPod(func(p *pod, labels model.Metric, value float64) {
			limits, name := p.getContainerLimits(resource), labels["container"]
			if _, isListed := p.cpuLimits[name]; name == "" {
				p.ownLimits[resource] = value
			} else if limits[name] == 0 && (isListed || !p.hasContainerList) {
				limits[name] = value
			}
		})
	}
	const byCgroup, format = "max by (namespace, pod, container, id) ", `last_over_time(container_spec_%s{pod!="",container!="POD",$selector}[6h])`
	return fetchInventory(ctx, c.server, c.server.options.Selector, []inventoryQuery{
		{"pod", selectLatest("kube_pod_overhead_cpu_cores", "", "pod, uid"), c.bindPods(func(p *pod, _ model.Metric, _ float64) { p.hasOverhead = true })},
		{"pod", selectLatest("kube_pod_resource_request", `resource="cpu",`, "pod"), bindLastPod(func(p *pod, _ model.Metric, cores float64) {
			if p.isOwnAmount(cores, p.cpuRequests.computeSum(), func(container initContainer) float64 { return container.requests["cpu"] }) {
				p.ownCPURequest = cores
			}
		})},
		{"pod", selectLatest("kube_pod_resource_limit", `resource=~"cpu|memory",`, "pod, resource"), bindLastPod(func(p *pod, labels model.Metric, value float64) {
			resource := labels["resource"]
			if p.isOwnAmount(value, p.getContainerLimits(resource).computeSum(), func(container initContainer) float64 { return container.limits[resource] }) {
				p.ownLimits[resource] = value
			}
		})},
		{"pod", byCgroup + fmt.Sprintf("("+format+" / "+format+") > 0", "cpu_quota", "cpu_period"), bindCgroup("cpu")},
		// cgroup v1 reports a huge number for no limit.
		{"pod", byCgroup + fmt.Sprintf("("+format+") > 0 < 1e15", "memory_limit_bytes"), bindCgroup("memory")},
		{"limitrange", `max by (namespace) (kube_limitrange{resource="cpu",type="Container",constraint="default",$selector})`, func(labels model.Metric, cores float64) {
			c.limitRanges[string(labels["namespace"])] = limitRange{cores: cores}
		}},
		{"limitrange", `max by (namespace) (kube_limitrange_created{$selector})`, func(labels model.Metric, seconds float64) {
			namespace := string(labels["namespace"])
			c.limitRanges[namespace] = limitRange{c.limitRanges[namespace].cores, seconds}
		}},
	})
}

// addStatedLimits gives the workload's pods the limits of its manifest and its namespace that no exporter could have shown.
func (c *cluster) addStatedLimits(w *workload) {
	defaults, stated := c.limitRanges[w.id.Namespace], w.getStatedPod()
	for _, member := range w.pods {
		if own := stated.Resources; own != nil {
			member.ownLimits["cpu"] = cmp.Or(member.ownLimits["cpu"], own.Limits.Cpu().AsApproximateFloat64())
			member.ownLimits["memory"] = cmp.Or(member.ownLimits["memory"], own.Limits.Memory().AsApproximateFloat64())
			member.ownCPURequest = cmp.Or(member.ownCPURequest, own.Requests.Cpu().AsApproximateFloat64())
		}
		if !c.hasResourceSeries {
			member.addStatedContainers(stated.Containers)
		}
		// The API server applies a default when it admits a pod.
		wasDefaulted := defaults.createdAt > 0 && defaults.createdAt < member.createdAt || defaults.createdAt == 0 && !c.hasResourceSeries
		for name, limit := range member.cpuLimits {
			if limit == 0 && wasDefaulted {
				member.cpuLimits[name] = defaults.cores
			}
		}
	}
}

func (p *pod) addStatedContainers(containers []corev1.Container) {
	for _, container := range containers {
		name, stated := model.LabelValue(container.Name), container.Resources
		p.cpuLimits[name] = cmp.Or(p.cpuLimits[name], stated.Limits.Cpu().AsApproximateFloat64())
		p.memoryLimits[name] = cmp.Or(p.memoryLimits[name], stated.Limits.Memory().AsApproximateFloat64())
		p.cpuRequests[name] = stated.Requests.Cpu().AsApproximateFloat64()
	}
}

// differsFromManifest reports whether a container runs with another CPU request or limit than the stated one.
func (w *workload) differsFromManifest() bool {
	return slices.ContainsFunc(w.getStatedPod().Containers, func(container corev1.Container) bool {
		differs := func(stated corev1.ResourceList, running amounts) bool {
			cores := running[model.LabelValue(container.Name)]
			return !stated.Cpu().IsZero() && cores > 0 && stated.Cpu().MilliValue() != convertToUnits("cpu", cores)
		}
		return differs(container.Resources.Requests, w.size.newest.cpuRequests) || differs(container.Resources.Limits, w.size.newest.cpuLimits)
	})
}
