package promimport

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// objectID identifies a pod, a ReplicaSet, an autoscaler or a workload.
type objectID = manifest.WorkloadID

func getObjectID(labels model.Metric, nameLabel model.LabelName) objectID {
	return objectID{Namespace: string(labels["namespace"]), Name: string(labels[nameLabel])}
}

// cluster holds what kube-state-metrics reports about the window. Its metrics are joined here instead of in
// PromQL, where one duplicate series fails a whole query. See journal/kubernetes-import.md.
type cluster struct {
	server      *server
	pods        map[objectID]*pod
	workloads   map[objectID]*workload
	deployments map[objectID]objectID  // by ReplicaSet
	autoscalers map[objectID]*workload // the target of each
	nodeLabels  map[model.LabelValue]model.Metric
	freeCores   map[model.LabelValue]float64 // by node
	nodesByHost map[string]model.LabelValue
}

// pod is a host. CPU is in cores, and times are in Unix seconds.
type pod struct {
	workload *workload
	node     model.LabelValue
	// cpuLimits has an entry for every container, which is 0 if it has no limit.
	cpuLimits                     map[model.LabelValue]float64
	cpuRequest                    float64
	createdAt, startedAt, readyAt float64

	usedCores  []float32 // by sample; missingValue where there is none
	isReady    []float32
	peakMemory float64
}

// workload is a service.
type workload struct {
	service string
	kind    model.LabelValue
	pods    []*pod
	size    podSize
	// These describe the workload's autoscaler. maxReplicas is 0 if it has none.
	minReplicas, maxReplicas, targetPercent float64
}

// inventoryQuery is an instant query, with the function that takes each of its samples.
type inventoryQuery struct {
	expression string
	addSample  func(labels model.Metric, value float64)
}

// selectLatest returns a query for the last value in the window of each series, without replicas' duplicates.
func selectLatest(metric, matchers, labels string) string {
	return fmt.Sprintf("max by (namespace, %s) (last_over_time(%s{%s$selector}[6h]))", labels, metric, matchers)
}

// selectEarliest returns a query for the first time that a timestamp metric reports for all containers of each pod.
func selectEarliest(metric string) string {
	return fmt.Sprintf("max by (namespace, pod) (min by (namespace, pod, container) (min_over_time(%s{$selector}[6h])))", metric)
}

// listQueries returns the queries in the order in which their samples must be added.
func (c *cluster) listQueries() []inventoryQuery {
	const ownerLabels, autoscalerLabel = "owner_kind, owner_name", "horizontalpodautoscaler"
	forPod := func(update func(p *pod, labels model.Metric, value float64)) func(model.Metric, float64) {
		return bindObject(c.pods, "pod", update)
	}
	forTarget := func(getField func(*workload) *float64) func(model.Metric, float64) {
		return bindObject(c.autoscalers, autoscalerLabel, func(w *workload, _ model.Metric, value float64) { *getField(w) = value })
	}
	return []inventoryQuery{
		{selectLatest("kube_replicaset_owner", `owner_kind!~"<none>|",`, "replicaset, "+ownerLabels), func(labels model.Metric, _ float64) {
			c.deployments[getObjectID(labels, "replicaset")] = getObjectID(labels, "owner_name")
		}},
		{selectLatest("kube_pod_owner", `owner_kind!~"Job|Node|<none>|",`, "pod, "+ownerLabels), c.addPod},
		{selectLatest("kube_pod_info", "", "pod, node"), forPod(func(p *pod, labels model.Metric, _ float64) { p.node = max(p.node, labels["node"]) })},
		{selectLatest("kube_pod_container_info", "", "pod, container"),
			forPod(func(p *pod, labels model.Metric, _ float64) { p.cpuLimits[labels["container"]] = 0 })},
		{selectLatest("kube_pod_container_resource_limits", `resource="cpu",`, "pod, container"),
			forPod(func(p *pod, labels model.Metric, cores float64) { p.cpuLimits[labels["container"]] = cores })},
		{"sum by (namespace, pod) (" + selectLatest("kube_pod_container_resource_requests", `resource="cpu",`, "pod, container") + ")",
			forPod(func(p *pod, _ model.Metric, cores float64) { p.cpuRequest = cores })},
		{selectEarliest("kube_pod_created"), forPod(func(p *pod, _ model.Metric, seconds float64) { p.createdAt = seconds })},
		{selectEarliest("kube_pod_container_state_started"), forPod(func(p *pod, _ model.Metric, seconds float64) { p.startedAt = seconds })},
		{selectEarliest("kube_pod_status_ready_time"), forPod(func(p *pod, _ model.Metric, seconds float64) { p.readyAt = seconds })},
		{"kube_horizontalpodautoscaler_info{$selector}", func(labels model.Metric, _ float64) {
			c.autoscalers[getObjectID(labels, autoscalerLabel)] = c.workloads[getObjectID(labels, "scaletargetref_name")]
		}},
		{"kube_horizontalpodautoscaler_spec_min_replicas{$selector}", forTarget(func(w *workload) *float64 { return &w.minReplicas })},
		{"kube_horizontalpodautoscaler_spec_max_replicas{$selector}", forTarget(func(w *workload) *float64 { return &w.maxReplicas })},
		{`kube_horizontalpodautoscaler_spec_target_metric{metric_name="cpu",metric_target_type="utilization",$selector}`,
			forTarget(func(w *workload) *float64 { return &w.targetPercent })},
		// Nodes have no namespace, and hold the pods of all namespaces, so the selector does not apply.
		{"last_over_time(kube_node_labels[6h])", c.addNode},
		{`max by (node) (kube_node_status_allocatable{resource="cpu"})`, func(labels model.Metric, cores float64) { c.freeCores[labels["node"]] = cores }},
		{`sum by (node) (max by (node, namespace, pod, container) (kube_pod_container_resource_requests{resource="cpu"}))`,
			func(labels model.Metric, cores float64) { c.freeCores[labels["node"]] -= cores }},
	}
}

// bindObject returns a function that passes each sample to update, with the object that it is about, if that is known.
func bindObject[T any](objects map[objectID]*T, nameLabel model.LabelName, update func(*T, model.Metric, float64)) func(model.Metric, float64) {
	return func(labels model.Metric, value float64) {
		if object := objects[getObjectID(labels, nameLabel)]; object != nil {
			update(object, labels, value)
		}
	}
}

func (c *cluster) addPod(labels model.Metric, _ float64) {
	podID, ownerID, kind := getObjectID(labels, "pod"), getObjectID(labels, "owner_name"), labels["owner_kind"]
	if c.pods[podID] != nil {
		return
	}
	if deployment, found := c.deployments[ownerID]; found && kind == "ReplicaSet" {
		ownerID, kind = deployment, "Deployment"
	}
	if c.workloads[ownerID] == nil {
		c.workloads[ownerID] = &workload{kind: kind}
		// An autoscaler usually has the name of its target, which older exporters do not report.
		c.autoscalers[ownerID] = c.workloads[ownerID]
	}
	owner := c.workloads[ownerID]
	c.pods[podID] = &pod{workload: owner, cpuLimits: map[model.LabelValue]float64{}}
	owner.pods = append(owner.pods, c.pods[podID])
}

// addNode keeps the node's own labels. The other labels of the series describe the exporter.
func (c *cluster) addNode(labels model.Metric, _ float64) {
	c.nodeLabels[labels["node"]] = labels
	maps.DeleteFunc(labels, func(name model.LabelName, _ model.LabelValue) bool { return !strings.HasPrefix(string(name), "label_") })
}

func fetchCluster(ctx context.Context, server *server) (*cluster, error) {
	c := &cluster{
		server: server, pods: map[objectID]*pod{}, workloads: map[objectID]*workload{}, deployments: map[objectID]objectID{},
		autoscalers: map[objectID]*workload{}, nodeLabels: map[model.LabelValue]model.Metric{}, freeCores: map[model.LabelValue]float64{},
		nodesByHost: map[string]model.LabelValue{},
	}
	queries := c.listQueries()
	results := make([]model.Vector, len(queries))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(server.options.Concurrency)
	for index, query := range queries {
		group.Go(func() (err error) {
			results[index], err = server.fetchVector(ctx, query.expression, query.expression)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index, vector := range results {
		for _, sample := range vector {
			queries[index].addSample(sample.Metric, float64(sample.Value))
		}
	}
	if len(c.pods) == 0 {
		return nil, spec.Errorf("", 0, "kube_pod_owner with --selector %q lists no pod of a workload; --preset %s needs kube-state-metrics",
			server.options.Selector, PresetKubernetes)
	}
	for id, service := range manifest.NameServices(slices.Collect(maps.Keys(c.workloads)), server.options.QualifiesNames) {
		c.workloads[id].service = service
	}
	return c, nil
}

// indexServiceNames maps each workload to its service. One whose name is unique is also found without a namespace.
func (c *cluster) indexServiceNames() map[objectID]string {
	services := map[objectID]string{}
	for id, source := range c.workloads {
		_, isAmbiguous := services[objectID{Name: id.Name}]
		services[id], services[objectID{Name: id.Name}] = source.service, source.service
		if isAmbiguous {
			services[objectID{Name: id.Name}] = ""
		}
	}
	return services
}

// fetchKubernetes sets the hosts, the fleet and the settings.
func (r *recording) fetchKubernetes(ctx context.Context) (err error) {
	var manifests manifest.Workloads
	if path := r.server.options.ManifestPath; path != "" {
		manifests, err = manifest.LoadWorkloads(path)
	}
	if err != nil {
		return err
	}
	c, err := fetchCluster(ctx, r.server)
	if err == nil {
		r.hosts, err = c.fetchHosts(ctx)
	}
	if err == nil {
		r.fleet, err = r.hosts.resolveTopology()
	}
	if err != nil {
		return err
	}
	services := c.indexServiceNames()
	r.server.getServiceName = func(labels model.Metric, label string) string {
		namespace := cmp.Or(labels[model.LabelName(label+"_namespace")], labels["namespace"])
		id := objectID{Namespace: string(namespace), Name: string(labels[model.LabelName(label)])}
		return cmp.Or(services[id], path.Join(id.Namespace, id.Name))
	}
	c.addFreeCapacity(r.fleet)
	return r.addClusterSettings(c, manifests)
}
