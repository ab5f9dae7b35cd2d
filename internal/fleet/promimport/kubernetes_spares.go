package promimport

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"

	"github.com/prometheus/common/model"
	corev1 "k8s.io/api/core/v1"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

const zoneLabel = "label_topology_kubernetes_io_zone"

// basicResources exist on every node, so one that a node's series lack is unknown instead of absent.
var basicResources = []model.LabelValue{"cpu", "memory", "pods", "ephemeral_storage"}

// conditionTaintPattern matches the taints of a failing or draining node, whose pods predate them.
var conditionTaintPattern = regexp.MustCompile(`^(node\.(cloudprovider\.)?kubernetes\.io/|ToBeDeletedByClusterAutoscaler$|karpenter\.sh/disrupt)`)

// scheduler computes how many more pods the nodes can hold at the end of the window.
type scheduler struct {
	*cluster
	// usableNodes accept pods, and are of the pools in which the fleet has had some, unless no workload selects nodes.
	usableNodes []*usableNode
	// demands has the workloads whose count of pods can change.
	demands map[*workload]*demand
	// sparePriority is the lowest priority of a service. Only the pods below it yield without harm.
	sparePriority int
	// poolDemands is indexed by formatPoolKey.
	poolDemands map[string]*poolDemand
}

type usableNode struct {
	*node
	zone int
	pool string
	// freeByPriority caches computeFree.
	freeByPriority map[int]resources
}

// demand describes one more pod of a workload.
type demand struct {
	request      resources
	nodeSelector model.Metric
	// Pods below preemptionPriority yield to it.
	priority, preemptionPriority int
	// podCounts holds the workload's pods on each node.
	podCounts map[*node]int64
}

func newScheduler(c *cluster, fleet *snapshot.Fleet) *scheduler {
	s := &scheduler{cluster: c, demands: map[*workload]*demand{}}
	for _, source := range c.workloads {
		s.demands[source] = &demand{request: resources{"cpu": convertToUnits("cpu", source.size.request), "pods": 1}, podCounts: map[*node]int64{}}
	}
	for id, scheduled := range c.scheduledPods {
		if scheduled.hasEnded || scheduled.node == "" {
			continue
		}
		host := c.findOrAddNode(scheduled.node)
		var newest *pod
		if pods := c.pods[id]; len(pods) > 0 {
			newest = pods[len(pods)-1]
			scheduled.workload = newest.workload
			s.demands[newest.workload].podCounts[host]++
		}
		host.pods, scheduled.total = append(host.pods, scheduled), scheduled.computeRequest()
		class := c.findPriorityClass(scheduled)
		scheduled.priority = cmp.Or(scheduled.priority, new(int(class.Value)))
		if newest != nil && newest == newest.workload.size.newest {
			target := s.demands[newest.workload]
			target.request, target.priority, target.preemptionPriority = scheduled.total, *scheduled.priority, *scheduled.priority
			target.nodeSelector = scheduled.nodeSelector
			if class.PreemptionPolicy != nil && *class.PreemptionPolicy == corev1.PreemptNever {
				target.preemptionPriority = math.MinInt
			}
		}
	}
	s.addUsableNodes(fleet)
	s.sparePriority = math.MaxInt
	for _, source := range s.listSpareConsumers() {
		s.sparePriority = min(s.sparePriority, s.demands[source].priority)
	}
	s.addPoolDemands()
	return s
}

// describePool returns equal texts for nodes that the metrics tell apart only by their names and zones.
func (n *node) describePool() string {
	labels := maps.Clone(n.labels)
	for _, name := range []model.LabelName{zoneLabel, "label_kubernetes_io_hostname", "label_failure_domain_beta_kubernetes_io_zone"} {
		delete(labels, name)
	}
	return fmt.Sprint(labels, n.allocatable["cpu"], slices.Sorted(maps.Keys(n.allocatable)))
}

func (s *scheduler) addUsableNodes(fleet *snapshot.Fleet) {
	zonesByNode, zonesByLabel, isUsedPool := map[*node]int{}, map[model.LabelValue]int{}, map[string]bool{}
	for _, service := range fleet.Services {
		for _, slot := range service.Slots {
			zonesByNode[s.findOrAddNode(s.nodesByHost[slot.Name])] = slot.Zone
		}
	}
	for used, zone := range zonesByNode {
		zonesByLabel[used.labels[zoneLabel]], isUsedPool[used.describePool()] = max(zone, zonesByLabel[used.labels[zoneLabel]]), true
	}
	acceptsAnyNode := !slices.ContainsFunc(s.listSpareConsumers(), func(w *workload) bool {
		return w.id.Namespace != "kube-system" && (w.manifest == nil || !w.manifest.HasPods() || s.selectsNodes(w))
	})
	if !acceptsAnyNode || len(fleet.Zones) > 1 {
		delete(zonesByLabel, "")
	}
	var omittedNames []string
	for name, candidate := range s.nodes {
		zone, isUsable := zonesByNode[candidate]
		if !isUsable && (acceptsAnyNode || isUsedPool[candidate.describePool()]) {
			zone, isUsable = zonesByLabel[candidate.labels[zoneLabel]]
		}
		if isUsable && candidate.acceptsPods() {
			s.usableNodes = append(s.usableNodes, &usableNode{candidate, zone, candidate.describePool(), map[int]resources{}})
		} else if candidate.acceptsPods() && len(candidate.taints) == 0 {
			omittedNames = append(omittedNames, string(name))
		}
	}
	s.server.warnAboutNames("nodes that give no spares, because the fleet has had no pod in their pool or zone (see --manifests)", omittedNames)
}

// computeFree returns what remains of the node once the pods below priority are preempted.
func (n *usableNode) computeFree(priority int) resources {
	if n.freeByPriority[priority] == nil {
		free := maps.Clone(n.allocatable)
		for _, scheduled := range n.pods {
			isPreempted := *scheduled.priority < priority && (!scheduled.hasUnknownPriority || priority == math.MaxInt)
			// A DaemonSet's pod would return at once.
			if !isPreempted || scheduled.workload != nil && scheduled.workload.id.kind == "DaemonSet" {
				free.addResources(scheduled.total, -1)
			}
		}
		maps.DeleteFunc(free, func(name model.LabelValue, _ int64) bool { _, isReported := n.allocatable[name]; return !isReported })
		n.freeByPriority[priority] = free
	}
	return n.freeByPriority[priority]
}

// countFitting returns how many pods fit into free, if podCount of them together request total. isUnlimited says
// which of the resources that free lacks set no limit.
func countFitting(free, total resources, podCount int64, isUnlimited func(model.LabelValue) bool) int64 {
	count := int64(math.MaxInt32)
	for name, amount := range total {
		if available, isKnown := free[name]; amount > 0 && (isKnown || !isUnlimited(name)) {
			count = min(count, int64(float64(max(available, 0))*float64(podCount)/float64(amount)+1e-9))
		}
	}
	return count
}

func isBasicResource(name model.LabelValue) bool { return slices.Contains(basicResources, name) }

// listSpareConsumers returns the workloads for which spares stand. It omits DaemonSets, and the placeholders that others
// preempt, which have a negative priority or use no CPU.
func (s *scheduler) listSpareConsumers() []*workload {
	consumers := slices.DeleteFunc(s.listWorkloads(), func(w *workload) bool { return w.id.kind == "DaemonSet" })
	if !slices.ContainsFunc(consumers, func(w *workload) bool { return s.demands[w].request["cpu"] > 0 }) {
		consumers = s.listWorkloads()
	}
	highest := math.MinInt
	for _, source := range consumers {
		if source.id.Namespace != "kube-system" {
			highest = max(highest, s.demands[source].priority)
		}
	}
	return slices.DeleteFunc(consumers, func(w *workload) bool {
		return s.demands[w].priority < highest && (s.demands[w].priority < 0 || w.size.peakCores < w.size.request/100)
	})
}

// listToleratedTaints returns the taints under which the workload has had a pod.
func (s *scheduler) listToleratedTaints(w *workload) map[taint]bool {
	isTolerated := map[taint]bool{}
	for _, member := range w.pods {
		for _, current := range s.findOrAddNode(member.node).taints {
			isTolerated[current] = !conditionTaintPattern.MatchString(string(current.key))
		}
	}
	return isTolerated
}

// newTaintFilter returns whether some service may not tolerate a taint. Any service can take the room on a node, so all
// count, except the cluster's own and those whose nodes are all gone.
func (s *scheduler) newTaintFilter() (isUntolerated func(taint) bool) {
	var tolerations []map[taint]bool
	for _, source := range s.listSpareConsumers() {
		hasKnownNode := slices.ContainsFunc(source.pods, func(member *pod) bool { return s.findOrAddNode(member.node).acceptsPods() })
		if source.id.kind != "DaemonSet" && source.id.Namespace != "kube-system" && hasKnownNode {
			tolerations = append(tolerations, s.listToleratedTaints(source))
		}
	}
	return func(current taint) bool {
		return len(tolerations) == 0 || slices.ContainsFunc(tolerations, func(isTolerated map[taint]bool) bool { return !isTolerated[current] })
	}
}

// countMeanPods returns, by zone, how many further pods of the mean request the nodes without an untolerated taint could hold.
func (s *scheduler) countMeanPods(zoneCount int) []int {
	consumers, total, podCount := s.listSpareConsumers(), resources{}, int64(0)
	for _, source := range consumers {
		total.addResources(s.demands[source].request, int64(len(source.pods)))
		podCount += int64(len(source.pods))
	}
	maps.DeleteFunc(total, func(name model.LabelValue, _ int64) bool {
		return !isBasicResource(name) && slices.ContainsFunc(consumers, func(w *workload) bool { return s.demands[w].request[name] == 0 })
	})
	spareCounts := make([]int, zoneCount)
	if total["cpu"] == 0 {
		return spareCounts
	}
	var untoleratedKeys []string
	isUntolerated := s.newTaintFilter()
	for _, candidate := range s.usableNodes {
		if index := slices.IndexFunc(candidate.taints, isUntolerated); index >= 0 {
			untoleratedKeys = append(untoleratedKeys, string(candidate.taints[index].key))
		} else {
			spareCounts[candidate.zone] += int(countFitting(candidate.computeFree(s.sparePriority), total, podCount, isBasicResource))
		}
	}
	for _, source := range consumers {
		if s.demands[source].preemptionPriority > s.sparePriority && source.id.Namespace != "kube-system" {
			s.addPreemptibleCapacity(source, spareCounts)
		}
	}
	s.server.warnAboutNames("taints whose nodes give no spares, because some workloads may not tolerate them (see --selector)", untoleratedKeys)
	return spareCounts
}

// countExpectedGrowth returns how many more pods the workload may need: up to its autoscaler's maximum, or else as many as it has.
func (w *workload) countExpectedGrowth() int {
	if w.maxReplicas > 0 {
		return int(w.maxReplicas) - len(w.currentPods)
	}
	return len(w.currentPods)
}

// addPreemptibleCapacity raises spareCounts, by zone, until the workload can grow as far as preempting other services allows.
// Rehearsals lack the harm to those, so each service's unmodelled.host_limit excludes this room.
func (s *scheduler) addPreemptibleCapacity(w *workload, spareCounts []int) {
	own, freeCapacities, gainedCount := s.demands[w], make([]int, len(spareCounts)), int64(0)
	for _, candidate := range s.listEligibleNodes(w) {
		count := countFitting(candidate.computeFree(own.preemptionPriority), own.request, 1, isBasicResource)
		gainedCount += count - countFitting(candidate.computeFree(s.sparePriority), own.request, 1, isBasicResource)
		freeCapacities[candidate.zone] += int(count)
	}
	if gainedCount == 0 {
		return
	}
	share := (w.countExpectedGrowth() + len(freeCapacities) - 1) / len(freeCapacities)
	for zone, freeCapacity := range freeCapacities {
		spareCounts[zone] = max(spareCounts[zone], min(freeCapacity, share))
	}
}
