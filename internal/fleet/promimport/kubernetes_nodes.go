package promimport

import (
	"cmp"
	"context"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
)

// resources holds millicores, bytes and counts, by kube-state-metrics's name of each resource. Integer sums do not depend on their order.
type resources map[model.LabelValue]int64

func convertToUnits(resource model.LabelValue, value float64) int64 {
	if resource == "cpu" {
		value *= 1000
	}
	return int64(math.Round(value))
}

var nonLabelCharacterPattern = regexp.MustCompile(`\W`)

// formatResourceName spells nvidia.com/gpu as kube-state-metrics does in most metrics.
func formatResourceName(name model.LabelValue) model.LabelValue {
	return model.LabelValue(nonLabelCharacterPattern.ReplaceAllString(string(name), "_"))
}

func (r resources) addResources(other resources, factor int64) {
	for name, amount := range other {
		r[name] += factor * amount
	}
}

func (r resources) raiseResources(other resources) {
	for name, amount := range other {
		r[name] = max(r[name], amount)
	}
}

// node is a node at the end of the window, or the labels of an earlier one.
type node struct {
	labels   model.Metric
	lastSeen float64 // the time of labels, in Unix seconds
	// allocatable has no CPU if the node is gone.
	allocatable     resources
	isUnschedulable bool
	taints          []taint
	pods            []*scheduledPod
}

func (n *node) acceptsPods() bool { return n.allocatable["cpu"] > 0 && !n.isUnschedulable }

// taint keeps the pods that do not tolerate it from being scheduled on a node.
type taint struct{ key, value, effect model.LabelValue }

// scheduledPod is any pod that holds resources of a node at the end of the window, whether or not it is a host.
type scheduledPod struct {
	node, priorityClass model.LabelValue
	priority            *int
	// nodeSelector has the names of kube_node_labels. It is empty unless the exporter is configured to report it.
	nodeSelector model.Metric
	// containers holds the requests of all but the init containers.
	containers     resources
	initContainers map[model.LabelValue]resources
	sidecars       []model.LabelValue
	// volumeClaims holds the names of its PersistentVolumeClaims.
	volumeClaims []model.LabelValue
	// overhead is that of the runtime, and total is kube-scheduler's own result.
	overhead, total resources
	hasEnded        bool
	// hasUnknownPriority is true if the manifests lack priorityClass, which may be above that of any service.
	hasUnknownPriority bool
	// workload is nil unless the pod is a host.
	workload *workload
}

// computeRequest returns what the scheduler reserves for the pod.
func (p *scheduledPod) computeRequest() resources {
	request, initRequest := maps.Clone(p.containers), resources{}
	for name, requests := range p.initContainers {
		if slices.Contains(p.sidecars, name) || p.workload != nil && slices.Contains(p.workload.unlistedSidecars, name) {
			request.addResources(requests, 1)
		} else {
			initRequest.raiseResources(requests)
		}
	}
	request.raiseResources(initRequest)
	if p.workload != nil {
		request.raiseResources(p.workload.getStatedRequest())
	}
	request.addResources(p.overhead, 1)
	request.raiseResources(p.total)
	request["pods"] = 1
	return request
}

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

func (c *cluster) findOrAddNode(name model.LabelValue) *node {
	if c.nodes[name] == nil {
		c.nodes[name] = &node{allocatable: resources{}}
	}
	return c.nodes[name]
}

func (c *cluster) listNodeQueries(offset scrapeOffset) []inventoryQuery {
	newQuery := func(expression string, update func(*node, model.Metric, float64)) inventoryQuery {
		return inventoryQuery{"node", offset.applyTo(expression), func(labels model.Metric, value float64) { update(c.findOrAddNode(labels["node"]), labels, value) }}
	}
	return []inventoryQuery{
		{"node", "max_over_time(timestamp(kube_node_labels{$selector})[6h:1m])", c.addNodeLabels},
		newQuery("max by (node, resource) (kube_node_status_allocatable{$selector})", func(n *node, labels model.Metric, value float64) {
			n.allocatable[labels["resource"]] = convertToUnits(labels["resource"], value)
		}),
		newQuery(`group by (node) (kube_node_spec_unschedulable{$selector} == 1 or kube_node_deletion_timestamp{$selector} > 0 or `+
			`kube_node_status_condition{condition="Ready",status="true",$selector} == 0)`, func(n *node, _ model.Metric, _ float64) { n.isUnschedulable = true }),
		newQuery(`max by (node, key, value, effect) (kube_node_spec_taint{effect=~"NoSchedule|NoExecute",$selector})`, func(n *node, labels model.Metric, _ float64) {
			n.taints = append(n.taints, taint{labels["key"], labels["value"], labels["effect"]})
		}),
	}
}

// addNodeLabels keeps the node's own labels from its latest series. The other labels of the series describe the exporter.
func (c *cluster) addNodeLabels(labels model.Metric, lastSeen float64) {
	target := c.findOrAddNode(labels["node"])
	maps.DeleteFunc(labels, func(name model.LabelName, _ model.LabelValue) bool { return !strings.HasPrefix(string(name), "label_") })
	if lastSeen > target.lastSeen {
		target.labels, target.lastSeen = labels, lastSeen
	}
}

// listScheduledPodQueries returns the queries that fill c.scheduledPods.
func (c *cluster) listScheduledPodQueries(offset scrapeOffset) (queries []inventoryQuery) {
	addQuery := func(labels, expression string, update func(*scheduledPod, model.Metric, float64)) {
		queries = append(queries, inventoryQuery{"pod", offset.applyTo("max by (namespace, pod" + labels + ") (" + expression + ")"), func(labels model.Metric, value float64) {
			id := getObjectID(labels, "pod")
			if c.scheduledPods[id] == nil {
				c.scheduledPods[id] = &scheduledPod{containers: resources{}, initContainers: map[model.LabelValue]resources{}, overhead: resources{}, total: resources{}}
			}
			c.scheduledPods[id].node = cmp.Or(c.scheduledPods[id].node, labels["node"])
			update(c.scheduledPods[id], labels, value)
		}})
	}
	parseRequest := func(labels model.Metric, value float64) resources {
		return resources{formatResourceName(labels["resource"]): convertToUnits(labels["resource"], value)}
	}
	addQuery(", node, priority_class", "kube_pod_info{$selector}", func(p *scheduledPod, labels model.Metric, _ float64) { p.priorityClass = labels["priority_class"] })
	addQuery("", podEndedQuery, func(p *scheduledPod, _ model.Metric, _ float64) { p.hasEnded = true })
	addQuery(", node, resource", "sum by (namespace, pod, node, resource) (max by (namespace, pod, node, container, resource) (kube_pod_container_resource_requests{$selector}))",
		func(p *scheduledPod, labels model.Metric, value float64) {
			p.containers.addResources(parseRequest(labels, value), 1)
		})
	addQuery(", container, resource", "kube_pod_init_container_resource_requests{$selector}", func(p *scheduledPod, labels model.Metric, value float64) {
		request := parseRequest(labels, value)
		request.raiseResources(p.initContainers[labels["container"]])
		p.initContainers[labels["container"]] = request
	})
	addQuery(", container", `kube_pod_init_container_info{restart_policy="Always",$selector}`, func(p *scheduledPod, labels model.Metric, _ float64) {
		p.sidecars = append(p.sidecars, labels["container"])
	})
	addQuery(", persistentvolumeclaim", `kube_pod_spec_volumes_persistentvolumeclaims_info{ephemeral!="true",$selector}`, func(p *scheduledPod, labels model.Metric, _ float64) {
		p.volumeClaims = append(p.volumeClaims, labels["persistentvolumeclaim"])
	})
	for resource, metric := range map[model.LabelValue]string{"cpu": "kube_pod_overhead_cpu_cores", "memory": "kube_pod_overhead_memory_bytes"} {
		addQuery("", metric+"{$selector}", func(p *scheduledPod, _ model.Metric, value float64) {
			p.overhead[resource] = convertToUnits(resource, value)
		})
	}
	addQuery(", resource, priority", "kube_pod_resource_request{$selector}", func(p *scheduledPod, labels model.Metric, value float64) {
		p.total.raiseResources(parseRequest(labels, value))
		if priority, err := strconv.Atoi(string(labels["priority"])); err == nil {
			p.priority = &priority
		}
	})
	return append(queries, inventoryQuery{"pod", offset.applyTo("kube_pod_nodeselectors{$selector}"), c.addNodeSelector})
}

func (c *cluster) addNodeSelector(labels model.Metric, _ float64) {
	target, selector := c.scheduledPods[getObjectID(labels, "pod")], model.Metric{}
	for label, value := range labels {
		if name, isSelector := strings.CutPrefix(string(label), "nodeselector_"); isSelector {
			selector[formatNodeLabel(name)] = value
		}
	}
	if target != nil {
		target.nodeSelector = selector
	}
}

// newQuotaQuery returns the query that fills c.freeQuotas.
func (c *cluster) newQuotaQuery(offset scrapeOffset) inventoryQuery {
	const format = `max by (namespace, resourcequota, resource) (kube_resourcequota{type="TYPE",$selector})`
	expression := "min by (namespace, resource) (" + strings.Replace(format, "TYPE", "hard", 1) + " - " + strings.Replace(format, "TYPE", "used", 1) + ")"
	return inventoryQuery{"resourcequota", offset.applyTo(expression), func(labels model.Metric, value float64) {
		namespace := string(labels["namespace"])
		name := formatResourceName(model.LabelValue(strings.TrimPrefix(strings.TrimPrefix(string(labels["resource"]), "requests."), "count/")))
		amount := convertToUnits(model.LabelValue(strings.TrimPrefix(string(name), "limits_")), value)
		if c.freeQuotas[namespace] == nil {
			c.freeQuotas[namespace] = resources{}
		}
		if other, found := c.freeQuotas[namespace][name]; !found || amount < other {
			c.freeQuotas[namespace][name] = amount
		}
	}}
}
