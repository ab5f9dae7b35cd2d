package promimport

import (
	"context"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
)

// fetchNodeSelector returns the matchers of the selector that select a cluster. A node holds the pods of all
// namespaces, so the matchers that select pods do not apply, nor do those that no node satisfies.
func (s *server) fetchNodeSelector(ctx context.Context, offset scrapeOffset) (string, error) {
	var err error
	selector := removeMatchers(removePodMatchers(s.options.Selector), func(m matcher) bool {
		if m.label == "namespace" || err != nil {
			return true
		}
		var nodes model.Vector
		nodes, err = s.fetchVector(ctx, "--selector", "count(kube_node_status_allocatable{"+m.text+"}"+string(offset)+")")
		return len(nodes) == 0
	})
	return selector, err
}

func (c *cluster) listNodeQueries(selector string, offset scrapeOffset) []inventoryQuery {
	const byContainer = "max by (node, namespace, pod, container) "
	// These series have no node label, so they do not take the matcher of a batch of nodes.
	isSidecar := replaceSelector(offset.applyTo(`kube_pod_init_container_info{restart_policy="Always",$selector}`), selector)
	hasEnded := replaceSelector(offset.applyTo(podEndedQuery), selector)
	return []inventoryQuery{
		{"node", "max_over_time(timestamp(kube_node_labels{$selector})[6h:1m])", c.addNode},
		{"node", offset.applyTo(`max by (node) (kube_node_status_allocatable{resource="cpu",$selector}) unless on (node) kube_node_spec_unschedulable{$selector} == 1`),
			func(labels model.Metric, cores float64) {
				c.freeCores[labels["node"]], c.isSchedulable[labels["node"]] = cores, true
			}},
		{"node", offset.applyTo(`max by (node, key, value, effect) (kube_node_spec_taint{effect=~"NoSchedule|NoExecute",$selector})`),
			func(labels model.Metric, _ float64) {
				c.nodeTaints[labels["node"]] = append(c.nodeTaints[labels["node"]], taint{labels["key"], labels["value"], labels["effect"]})
			}},
		{"node", `sum by (node) ((` + byContainer + offset.applyTo(`(kube_pod_container_resource_requests{resource="cpu",$selector}) or `) +
			byContainer + offset.applyTo(`(kube_pod_init_container_resource_requests{resource="cpu",$selector}) and on (namespace, pod, container) `) + isSidecar +
			`) unless on (namespace, pod) ` + hasEnded + `)`,
			func(labels model.Metric, cores float64) { c.freeCores[labels["node"]] -= cores }},
	}
}

// addNode keeps the node's own labels from its latest series. The other labels of the series describe the exporter.
func (c *cluster) addNode(labels model.Metric, lastSeen float64) {
	node := labels["node"]
	maps.DeleteFunc(labels, func(name model.LabelName, _ model.LabelValue) bool { return !strings.HasPrefix(string(name), "label_") })
	if lastSeen > c.nodeLastSeen[node] {
		c.nodeLabels[node], c.nodeLastSeen[node] = labels, lastSeen
	}
}

// taint keeps the pods that do not tolerate it from being scheduled on a node.
type taint struct{ key, value, effect model.LabelValue }

// conditionTaintPattern matches the taints of a failing or draining node, whose pods predate them.
var conditionTaintPattern = regexp.MustCompile(`^(node\.(cloudprovider\.)?kubernetes\.io/|ToBeDeletedByClusterAutoscaler$|karpenter\.sh/disrupt)`)

// findToleratedTaints returns the taints under which every workload has had a pod, because any service can take a spare.
// It ignores DaemonSets, the cluster's own workloads, and those whose nodes are all gone, since their taints are unknown.
func (c *cluster) findToleratedTaints() map[taint]bool {
	workloadCount, counts := 0, map[taint]int{}
	for id, source := range c.workloads {
		hasKnownNode := slices.ContainsFunc(source.pods, func(member *pod) bool { return c.isSchedulable[member.node] })
		if id.kind == "DaemonSet" || id.Namespace == "kube-system" || !hasKnownNode {
			continue
		}
		workloadCount++
		isCounted := map[taint]bool{}
		for _, member := range source.pods {
			for _, current := range c.nodeTaints[member.node] {
				if !isCounted[current] {
					isCounted[current] = true
					counts[current]++
				}
			}
		}
	}
	isTolerated := map[taint]bool{}
	for current, count := range counts {
		isTolerated[current] = count == workloadCount && !conditionTaintPattern.MatchString(string(current.key))
	}
	return isTolerated
}
