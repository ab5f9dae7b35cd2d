package promimport

import (
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/prometheus/common/model"
	corev1 "k8s.io/api/core/v1"

	"github.com/kobaltline/twin/api/spec"
)

// formatNodeLabel returns the label of kube_node_labels for a label of a node.
func formatNodeLabel(name string) model.LabelName {
	return "label_" + model.LabelName(formatResourceName(model.LabelValue(name)))
}

// selectsNodes reports whether the workload's manifest or pods require labels of a node.
func (s *scheduler) selectsNodes(w *workload) bool {
	stated := w.getStatedPod()
	return len(stated.NodeSelector)+len(s.demands[w].nodeSelector) > 0 ||
		stated.Affinity != nil && stated.Affinity.NodeAffinity != nil && stated.Affinity.NodeAffinity.RequiredDuringSchedulingIgnoredDuringExecution != nil
}

// listEligibleNodes returns the nodes that may take a pod of the workload. The exporter omits most labels of a node, so a
// workload that selects nodes gets those of the pools in which it has run.
func (s *scheduler) listEligibleNodes(w *workload) []*usableNode {
	stated, isTolerated, isOwnPool := w.getStatedPod(), s.listToleratedTaints(w), map[string]bool{}
	required := model.Metric{}
	for name, value := range stated.NodeSelector {
		required[formatNodeLabel(name)] = model.LabelValue(value)
	}
	maps.Copy(required, s.demands[w].nodeSelector)
	selectsNodes := s.selectsNodes(w)
	for host := range s.demands[w].podCounts {
		isOwnPool[host.describePool()] = true
	}
	return slices.DeleteFunc(slices.Clone(s.usableNodes), func(candidate *usableNode) bool {
		for name, value := range required {
			if actual := candidate.labels[name]; actual != "" && actual != value {
				return true
			}
		}
		return selectsNodes && !isOwnPool[candidate.pool] || slices.ContainsFunc(candidate.taints, func(current taint) bool { return !isTolerated[current] })
	})
}

// spreadRule limits a workload's pods in each value of a node label: to one if maxSkew is 0, and otherwise to maxSkew
// more than the value with the fewest has.
type spreadRule struct {
	topologyKey string
	maxSkew     int64
}

func (w *workload) listSpreadRules() (rules []spreadRule) {
	stated := w.getStatedPod()
	for _, container := range stated.Containers {
		if slices.ContainsFunc(container.Ports, func(port corev1.ContainerPort) bool { return port.HostPort > 0 || stated.HostNetwork }) {
			rules = append(rules, spreadRule{corev1.LabelHostname, 0})
		}
	}
	if stated.Affinity != nil && stated.Affinity.PodAntiAffinity != nil {
		for _, term := range stated.Affinity.PodAntiAffinity.RequiredDuringSchedulingIgnoredDuringExecution {
			rules = append(rules, spreadRule{term.TopologyKey, 0})
		}
	}
	for _, constraint := range stated.TopologySpreadConstraints {
		if constraint.WhenUnsatisfiable != corev1.ScheduleAnyway {
			rules = append(rules, spreadRule{constraint.TopologyKey, max(int64(constraint.MaxSkew), 1)})
		}
	}
	return rules
}

// countFurtherPods returns how many more pods the rule allows. A node without the label is a domain of its own.
func (r spreadRule) countFurtherPods(podCounts, fittingCounts map[*node]int64) (count int64) {
	type domain struct {
		value model.LabelValue
		node  *node
	}
	current, fitting := map[domain]int64{}, map[domain]int64{}
	for host, fittingCount := range fittingCounts {
		key := domain{value: host.labels[formatNodeLabel(r.topologyKey)]}
		if key.value == "" {
			key.node = host
		}
		current[key], fitting[key] = current[key]+podCounts[host], fitting[key]+fittingCount
	}
	limit := int64(math.MaxInt32)
	for key := range current {
		limit = min(limit, current[key]+fitting[key]+r.maxSkew)
	}
	// An anti-affinity is about other workloads if this one has several pods in one domain.
	if r.maxSkew == 0 {
		if limit = 1; slices.ContainsFunc(slices.Collect(maps.Values(current)), func(podCount int64) bool { return podCount > 1 }) {
			limit = math.MaxInt32
		}
	}
	for key := range current {
		count += max(min(fitting[key], limit-current[key]), 0)
	}
	return count
}

// countFurtherPods returns how many more pods of the workload nodes can hold without preempting a service.
func (s *scheduler) countFurtherPods(w *workload, nodes []*usableNode) (count int64) {
	own, fittingCounts := s.demands[w], map[*node]int64{}
	for _, candidate := range nodes {
		fittingCounts[candidate.node] = countFitting(candidate.computeFree(min(own.preemptionPriority, s.sparePriority)), own.request, 1, isBasicResource)
		count += fittingCounts[candidate.node]
	}
	for _, rule := range w.listSpreadRules() {
		count = min(count, rule.countFurtherPods(own.podCounts, fittingCounts))
	}
	return count
}

// addPlacementSettings reports the limits of a workload's own pods, which may differ from the mean pod of a spare.
func (s *scheduler) addPlacementSettings(w *workload, settings spec.Settings, spareCount int) {
	own, nodes := s.demands[w], s.listEligibleNodes(w)
	charge := maps.Clone(own.request)
	for _, resource := range []model.LabelValue{"cpu", "memory"} {
		charge["limits_"+resource] = convertToUnits(resource, w.size.newest.getLimit(resource))
	}
	furtherCount := countFitting(s.freeQuotas[w.id.Namespace], charge, 1, func(model.LabelValue) bool { return true })
	canAddNodes := s.server.options.SparePercent > 0
	if !canAddNodes {
		furtherCount = min(furtherCount, s.countFurtherPods(w, nodes), s.countPoolShare(w, nodes, spareCount))
	}
	if w.id.kind != "DaemonSet" && furtherCount < int64(spareCount) {
		settings[spec.UnmodelledHostLimitKey] = spec.EncodeValue(int64(len(w.currentPods)) + furtherCount)
	}
	if cpu := s.computeMaxRequest(w, nodes, "cpu", canAddNodes); cpu > 0 {
		cores := (float64(cpu) - 1000*w.sumInjectedRequests()) / 1000
		settings[spec.MaxCPURequestKey] = formatRatio(cores)
	}
	if bytes := s.computeMaxRequest(w, nodes, "memory", canAddNodes); bytes > 0 {
		settings[spec.MaxMemoryRequestKey] = spec.EncodeValue(bytes)
	}
}

// computeMaxRequest returns the highest request of a resource at which all current pods of a workload fit, or 0 if that is unknown.
func (s *scheduler) computeMaxRequest(w *workload, nodes []*usableNode, resource model.LabelValue, canAddNodes bool) int64 {
	own, podCount := s.demands[w], int64(len(w.currentPods))
	var freeCapacities []int64
	for _, candidate := range nodes {
		free, isKnown := candidate.computeFree(own.preemptionPriority)[resource]
		if canAddNodes {
			free, isKnown = candidate.computeFree(math.MaxInt)[resource] // A new node has only DaemonSets.
		}
		if !canAddNodes || w.id.kind == "DaemonSet" {
			free += own.podCounts[candidate.node] * own.request[resource]
		}
		if isKnown && (w.id.kind != "DaemonSet" || own.podCounts[candidate.node] > 0) {
			freeCapacities = append(freeCapacities, max(free, 0))
		}
	}
	if len(freeCapacities) == 0 {
		return 0
	}
	slices.Sort(freeCapacities)
	switch freeCapacities = freeCapacities[max(len(freeCapacities)-int(podCount), 0):]; {
	case w.id.kind == "DaemonSet":
		return max(freeCapacities[0], own.request[resource])
	case canAddNodes:
		return max(freeCapacities[len(freeCapacities)-1], own.request[resource])
	}
	return max(own.request[resource], int64(sort.Search(int(freeCapacities[len(freeCapacities)-1]), func(index int) bool {
		var count int64
		for _, freeCapacity := range freeCapacities {
			count += freeCapacity / int64(index+1)
		}
		return count < podCount
	})))
}
