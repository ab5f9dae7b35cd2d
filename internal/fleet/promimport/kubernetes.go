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

// workloadID distinguishes workloads of different kinds that have one name.
type workloadID struct {
	objectID
	kind model.LabelValue
}

// clusterLabels are the labels with which a store for several clusters usually marks their series.
const clusterLabels = "cluster, k8s_cluster, k8s_cluster_name"

const autoscalerLabel, autoscalerLimitMetric = "horizontalpodautoscaler", "kube_horizontalpodautoscaler_spec_max_replicas"

// getClusterName returns the value of the first of clusterLabels that a series has.
func getClusterName(labels model.Metric) (name model.LabelValue) {
	for label := range strings.SplitSeq(clusterLabels, ", ") {
		name = cmp.Or(name, labels[model.LabelName(label)])
	}
	return name
}

// cluster holds what kube-state-metrics reports about the window. Its metrics are joined here instead of in
// PromQL, where one duplicate series fails a whole query. See journal/kubernetes-import.md.
type cluster struct {
	server          *server
	pods            map[objectID][]*pod // oldest first; a StatefulSet gives a new pod the name of its predecessor
	workloads       map[workloadID]*workload
	workloadsByName map[objectID][]*workload
	deployments     map[objectID]workloadID // by ReplicaSet
	autoscalers     map[objectID]*workload  // the target of each
	nodeLabels      map[model.LabelValue]model.Metric
	nodeLastSeen    map[model.LabelValue]float64 // the time of nodeLabels, in Unix seconds
	freeCores       map[model.LabelValue]float64 // by node
	nodeTaints      map[model.LabelValue][]taint
	isSchedulable   map[model.LabelValue]bool // by node, whatever its taints
	nodesByHost     map[string]model.LabelValue
	// deferredCPU holds the series that count only if another pod shows their container to be a sidecar.
	deferredCPU model.Matrix
	// outages is the result of fetchOutages.
	outages []exporterScrape
}

// pod is a host. CPU is in cores, and times are in Unix seconds.
type pod struct {
	workload  *workload
	uid, node model.LabelValue
	// replicaSet is empty for a pod with another kind of owner.
	replicaSet model.LabelValue
	// cpuLimits has an entry for every container, which is 0 if it has no limit.
	cpuLimits                     map[model.LabelValue]float64
	cpuRequest                    float64
	cpuRequests                   map[model.LabelValue]float64 // by container
	initContainers                []initContainer
	createdAt, startedAt, readyAt float64
	// hasContainerList is false without kube_pod_container_info. cpuLimits then lacks the containers without a limit.
	hasContainerList bool
	// isDeleted is true if the pod had a deletion timestamp, and hasFinalCPU if cAdvisor reports its name at the last sample.
	isDeleted, hasFinalCPU bool
	// isUnreported is true if the pod runs, and its exporter has been down for over maxSampleAge.
	isUnreported bool

	usedCores  []float32 // by sample; missingValue where there is none
	isReady    []float32
	peakMemory float64
}

// initContainer ends before its pod is ready, unless it is a sidecar. isSidecar is true if the exporter says so.
type initContainer struct {
	name                 model.LabelValue
	cpuLimit, cpuRequest float64
	isSidecar            bool
}

// addSidecars adds the init containers that isSidecar accepts to the pod's containers, and returns their CPU request.
func (p *pod) addSidecars(isSidecar func(initContainer) bool) (cores float64) {
	for _, container := range p.initContainers {
		if _, isAdded := p.cpuLimits[container.name]; !isAdded && isSidecar(container) {
			p.cpuLimits[container.name], p.cpuRequests[container.name] = container.cpuLimit, container.cpuRequest
			cores += container.cpuRequest
		}
	}
	p.cpuRequest += cores
	return cores
}

// workload is a service.
type workload struct {
	service        string
	hasReplicaSets bool
	pods           []*pod
	currentPods    []*pod // those of the workload's last sample
	size           podSize
	containerUse   map[model.LabelValue][]containerUse // by name and sample
	clusters       map[string]bool                     // the values of clusterLabels
	// unlistedSidecars holds the containers that cpuLimits lacks, but that ran in a ready pod for over maxCPUDelay.
	unlistedSidecars []model.LabelValue
	// These describe the workload's autoscaler. maxReplicas is 0 if it has none.
	minReplicas, maxReplicas, targetPercent float64
	isScalingInactive                       bool
	// targetContainer is the container to which targetPercent refers, or empty for the whole pod.
	targetContainer model.LabelValue
	// targetNames and targetTypes have an entry for each metric. They are empty if the exporter omits the targets.
	targetNames, targetTypes model.LabelValues
}

// inventoryQuery is an instant query, with the function that takes each of its samples.
type inventoryQuery struct {
	splitLabel, expression string
	addSample              func(labels model.Metric, value float64)
}

// selectLatest returns a query for the last value in the window of each series, without replicas' duplicates.
func selectLatest(metric, matchers, labels string) string {
	return fmt.Sprintf("max by (namespace, %s) (%s{%s$selector}) or max by (namespace, %[1]s) (last_over_time(%s{%s$selector}[6h]))", labels, metric, matchers)
}

// selectEarliest returns a query for the first time that a timestamp metric reports for all containers of each pod.
func selectEarliest(metric string) string {
	return fmt.Sprintf("max by (namespace, pod, uid) (min by (namespace, pod, uid, container) (min_over_time(%s{$selector}[6h])))", metric)
}

// listQueries returns the queries for pods, in the order in which their samples must be added.
func (c *cluster) listQueries() []inventoryQuery {
	const ownerLabels = "owner_kind, owner_name"
	forPod := func(update func(p *pod, labels model.Metric, value float64)) func(model.Metric, float64) {
		return func(labels model.Metric, value float64) {
			for _, target := range c.findPods(labels) {
				update(target, labels, value)
			}
		}
	}
	const containerLabels, isCPU = "pod, uid, container", `resource="cpu",`
	setLimit := func(p *pod, labels model.Metric, cores float64) { p.cpuLimits[labels["container"]] = cores }
	addRequest := func(p *pod, labels model.Metric, cores float64) {
		p.cpuRequest += cores
		p.cpuRequests[labels["container"]] += cores
	}
	forInitContainer := func(update func(*initContainer, model.Metric, float64)) func(model.Metric, float64) {
		return forPod(func(p *pod, labels model.Metric, value float64) {
			index := slices.IndexFunc(p.initContainers, func(other initContainer) bool { return other.name == labels["container"] })
			if index < 0 {
				index, p.initContainers = len(p.initContainers), append(p.initContainers, initContainer{name: labels["container"]})
			}
			update(&p.initContainers[index], labels, value)
		})
	}
	return []inventoryQuery{
		{"replicaset", selectLatest("kube_replicaset_owner", `owner_kind!~"<none>|",`, "replicaset, "+ownerLabels), func(labels model.Metric, _ float64) {
			c.deployments[getObjectID(labels, "replicaset")] = workloadID{getObjectID(labels, "owner_name"), labels["owner_kind"]}
		}},
		{"pod", selectLatest("kube_pod_owner", `owner_kind!~"Job|Node|<none>|",`, "pod, uid, exported_namespace, exported_pod, "+clusterLabels+", "+ownerLabels), c.addPod},
		{"pod", selectLatest("kube_pod_info", "", "pod, uid, node"), forPod(func(p *pod, labels model.Metric, _ float64) { p.node = max(p.node, labels["node"]) })},
		{"pod", selectLatest("kube_pod_container_info", "", containerLabels), forPod(func(p *pod, labels model.Metric, _ float64) {
			p.cpuLimits[labels["container"]], p.hasContainerList = 0, true
		})},
		{"pod", selectLatest("kube_pod_container_resource_limits", isCPU, containerLabels), forPod(setLimit)},
		{"pod", selectLatest("kube_pod_container_resource_requests", isCPU, containerLabels), forPod(addRequest)},
		{"pod", selectLatest("kube_pod_init_container_info", "", containerLabels+", restart_policy"),
			forInitContainer(func(i *initContainer, labels model.Metric, _ float64) {
				i.isSidecar = i.isSidecar || labels["restart_policy"] == "Always"
			})},
		{"pod", selectLatest("kube_pod_init_container_resource_limits", isCPU, containerLabels),
			forInitContainer(func(i *initContainer, _ model.Metric, cores float64) { i.cpuLimit = cores })},
		{"pod", selectLatest("kube_pod_init_container_resource_requests", isCPU, containerLabels),
			forInitContainer(func(i *initContainer, _ model.Metric, cores float64) { i.cpuRequest = cores })},
		{"pod", selectEarliest("kube_pod_deletion_timestamp"), forPod(func(p *pod, _ model.Metric, _ float64) { p.isDeleted = true })},
		{"pod", selectEarliest("kube_pod_created"), forPod(func(p *pod, _ model.Metric, seconds float64) { p.createdAt = seconds })},
		{"pod", selectEarliest("kube_pod_container_state_started"), forPod(func(p *pod, _ model.Metric, seconds float64) { p.startedAt = seconds })},
		{"pod", selectEarliest("kube_pod_status_ready_time"), forPod(func(p *pod, _ model.Metric, seconds float64) { p.readyAt = seconds })},
	}
}

// listAutoscalerQueries is listQueries for the autoscalers of the pods' workloads.
func (c *cluster) listAutoscalerQueries(offset scrapeOffset) []inventoryQuery {
	forTarget := func(getField func(*workload) *float64) func(model.Metric, float64) {
		return bindObject(c.autoscalers, autoscalerLabel, func(w *workload, _ model.Metric, value float64) { *getField(w) = value })
	}
	return []inventoryQuery{
		{autoscalerLabel, offset.applyTo("kube_horizontalpodautoscaler_info{$selector}"), func(labels model.Metric, _ float64) {
			targetID := workloadID{getObjectID(labels, "scaletargetref_name"), labels["scaletargetref_kind"]}
			c.autoscalers[getObjectID(labels, autoscalerLabel)] = cmp.Or(c.workloads[targetID], c.findOnlyWorkload(targetID.objectID))
		}},
		{autoscalerLabel, offset.applyTo("kube_horizontalpodautoscaler_spec_min_replicas{$selector}"), forTarget(func(w *workload) *float64 { return &w.minReplicas })},
		{autoscalerLabel, offset.applyTo(autoscalerLimitMetric + "{$selector}"), forTarget(func(w *workload) *float64 { return &w.maxReplicas })},
		{autoscalerLabel, offset.applyTo(`kube_horizontalpodautoscaler_spec_target_metric{metric_name="cpu",metric_target_type="utilization",$selector}`),
			forTarget(func(w *workload) *float64 { return &w.targetPercent })},
		{autoscalerLabel, offset.applyTo(`{__name__=~"kube_horizontalpodautoscaler_spec_target_(container_|object_)?metric",$selector}`),
			bindObject(c.autoscalers, autoscalerLabel, func(w *workload, labels model.Metric, value float64) {
				w.targetNames, w.targetTypes = append(w.targetNames, labels["metric_name"]), append(w.targetTypes, labels["metric_target_type"])
				// The previous query has returned any target for the whole pod.
				if labels["metric_name"] == "cpu" && labels["metric_target_type"] == "utilization" && w.targetPercent == 0 {
					w.targetPercent, w.targetContainer = value, labels["container"]
				}
			})},
		{autoscalerLabel, offset.applyTo(`kube_horizontalpodautoscaler_status_condition{condition="ScalingActive",status="false",$selector} == 1`),
			bindObject(c.autoscalers, autoscalerLabel, func(w *workload, _ model.Metric, _ float64) { w.isScalingInactive = true })},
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

// findPods returns the pod that a series is about or, if it has no uid, all pods that had its name.
func (c *cluster) findPods(labels model.Metric) []*pod {
	return slices.DeleteFunc(slices.Clone(c.pods[getObjectID(labels, "pod")]), func(p *pod) bool {
		return labels["uid"] != "" && p.uid != "" && p.uid != labels["uid"]
	})
}

func (c *cluster) listPods() []*pod { return slices.Concat(slices.Collect(maps.Values(c.pods))...) }

// findOnlyWorkload returns nil unless exactly one workload has a name.
func (c *cluster) findOnlyWorkload(id objectID) *workload {
	if len(c.workloadsByName[id]) != 1 {
		return nil
	}
	return c.workloadsByName[id][0]
}

func (c *cluster) addPod(labels model.Metric, _ float64) {
	podID, ownerID := getObjectID(labels, "pod"), workloadID{getObjectID(labels, "owner_name"), labels["owner_kind"]}
	if len(c.findPods(labels)) > 0 {
		return
	}
	deployment, hasDeployment := c.deployments[ownerID.objectID]
	if hasDeployment = hasDeployment && ownerID.kind == "ReplicaSet"; hasDeployment {
		ownerID = deployment
	}
	owner := c.workloads[ownerID]
	if owner == nil {
		owner = &workload{hasReplicaSets: hasDeployment, containerUse: map[model.LabelValue][]containerUse{}, clusters: map[string]bool{}}
		c.workloads[ownerID], c.workloadsByName[ownerID.objectID] = owner, append(c.workloadsByName[ownerID.objectID], owner)
		// An autoscaler usually has the name of its target, which older exporters do not report.
		c.autoscalers[ownerID.objectID] = c.findOnlyWorkload(ownerID.objectID)
	}
	if name := getClusterName(labels); name != "" {
		owner.clusters[string(name)] = true
	}
	added := &pod{workload: owner, uid: labels["uid"], cpuLimits: map[model.LabelValue]float64{}, cpuRequests: map[model.LabelValue]float64{}}
	if labels["owner_kind"] == "ReplicaSet" {
		added.replicaSet = labels["owner_name"]
	}
	c.pods[podID], owner.pods = append(c.pods[podID], added), append(owner.pods, added)
}

func fetchCluster(ctx context.Context, server *server) (*cluster, error) {
	c := &cluster{
		server: server, pods: map[objectID][]*pod{}, workloads: map[workloadID]*workload{}, deployments: map[objectID]workloadID{},
		autoscalers: map[objectID]*workload{}, nodeLabels: map[model.LabelValue]model.Metric{}, freeCores: map[model.LabelValue]float64{},
		nodesByHost: map[string]model.LabelValue{}, nodeLastSeen: map[model.LabelValue]float64{}, workloadsByName: map[objectID][]*workload{},
		nodeTaints: map[model.LabelValue][]taint{}, isSchedulable: map[model.LabelValue]bool{},
	}
	outages, hasRecentScrape, err := server.fetchOutages(ctx)
	if err != nil {
		return nil, err
	}
	c.outages = outages
	if err := fetchInventory(ctx, server, server.options.Selector, c.listQueries()); err != nil {
		return nil, err
	}
	for _, pods := range c.pods {
		slices.SortStableFunc(pods, func(a, b *pod) int { return cmp.Compare(a.createdAt, b.createdAt) })
	}
	for _, source := range c.listPods() {
		source.addSidecars(func(container initContainer) bool { return container.isSidecar })
	}
	if len(c.pods) == 0 {
		return nil, spec.Errorf("", 0, "kube_pod_owner with --selector %q lists no pod of a workload; --preset %s needs kube-state-metrics",
			server.options.Selector, PresetKubernetes)
	}
	if err := c.fetchReadiness(ctx); err != nil {
		return nil, err
	}
	if err := c.fetchAutoscalersAndNodes(ctx); err != nil {
		return nil, err
	}
	for id, source := range c.workloads {
		if len(source.clusters) > 1 && source.maxReplicas > 0 {
			return nil, spec.Errorf("", 0, "workload %s/%s runs in the clusters %q, but a service has only one autoscaler; select one cluster with --selector",
				id.Namespace, id.Name, slices.Sorted(maps.Keys(source.clusters)))
		}
	}
	if !hasRecentScrape {
		err = server.checkWarnings("kube_pod_owner", []string{"kube-state-metrics has no sample in the last seven minutes, so autoscalers and spares are unknown"})
	}
	return c, err
}

// fetchAutoscalersAndNodes reads those objects at the last time before c.outages, which fetchReadiness completes.
func (c *cluster) fetchAutoscalersAndNodes(ctx context.Context) error {
	offset := c.server.computeScrapeOffset(c.outages)
	autoscalerOffset := c.server.computeScrapeOffset(slices.DeleteFunc(slices.Clone(c.outages), exporterScrape.hasOnlyPods))
	nodeSelector, err := c.server.fetchNodeSelector(ctx, offset)
	if err == nil {
		err = fetchInventory(ctx, c.server, c.server.options.Selector, c.listAutoscalerQueries(autoscalerOffset))
	}
	if err == nil {
		err = fetchInventory(ctx, c.server, nodeSelector, c.listNodeQueries(nodeSelector, offset))
	}
	return err
}

// nameServices names the workloads, after fetchSamples. Of several kinds with one name, the one that outlasts the
// others, as after a migration, is the only workload of that name.
func (c *cluster) nameServices() {
	for id, candidates := range c.workloadsByName {
		if len(candidates) > 1 {
			slices.SortFunc(candidates, func(a, b *workload) int { return b.findLastSample() - a.findLastSample() })
			if candidates[0].findLastSample() > candidates[1].findLastSample() {
				c.workloadsByName[id] = candidates[:1]
			}
		}
	}
	serviceNames := manifest.NameServices(slices.Collect(maps.Keys(c.workloadsByName)), c.server.options.QualifiesNames)
	for id, source := range c.workloads {
		if source.service = serviceNames[id.objectID]; c.findOnlyWorkload(id.objectID) != source {
			source.service = strings.ToLower(string(id.kind)) + "." + source.service
		}
	}
}

// findLastSample returns the last sample at which the workload has a pod, ready or not.
func (w *workload) findLastSample() (last int) {
	for _, member := range w.pods {
		last = max(last, member.findLastSample(0))
	}
	return last
}

func fetchInventory(ctx context.Context, server *server, selector string, queries []inventoryQuery) error {
	results := make([]model.Vector, len(queries))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(server.options.Concurrency)
	for index, query := range queries {
		group.Go(func() (err error) {
			selector := selector
			if query.splitLabel != "pod" {
				selector = removePodMatchers(selector)
			}
			results[index], err = server.fetchInstant(ctx, instantQuery{query.expression, query.expression, selector, query.splitLabel}, nil)
			// Floating-point sums depend on the order.
			slices.SortFunc(results[index], func(a, b *model.Sample) int { return cmp.Compare(a.Metric["container"], b.Metric["container"]) })
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index, vector := range results {
		for _, sample := range vector {
			for _, label := range []model.LabelName{"pod", "namespace"} {
				if original := sample.Metric[model.ExportedLabelPrefix+label]; original != "" && original != sample.Metric[label] {
					return spec.Errorf("", 0, "the label %s of kube-state-metrics was renamed to exported_%[1]s, so its series name the exporter's own pod; "+
						"scrape it with honor_labels: true", label)
				}
			}
			queries[index].addSample(sample.Metric, float64(sample.Value))
		}
	}
	return nil
}

// indexServiceNames maps each workload's name to its service, or to "" if several workloads have that name. A name
// is also found without a namespace, and a service KIND.NAME by its own name.
func (c *cluster) indexServiceNames() map[objectID]string {
	services := map[objectID]string{}
	for id := range c.workloadsByName {
		_, isAmbiguous := services[objectID{Name: id.Name}]
		service := cmp.Or(c.findOnlyWorkload(id), &workload{}).service
		services[id], services[objectID{Name: id.Name}] = service, service
		if isAmbiguous {
			services[objectID{Name: id.Name}] = ""
		}
	}
	for id, source := range c.workloads {
		if c.findOnlyWorkload(id.objectID) != source {
			services[objectID{Namespace: id.Namespace, Name: source.service}] = source.service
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
		id := getWorkloadName(labels, label)
		return cmp.Or(services[id], path.Join(id.Namespace, id.Name))
	}
	r.server.callSplitter = &callSplitter{c, services, map[callEnd]map[string]float64{}, map[objectID]bool{}}
	c.addFreeCapacity(r.fleet)
	return r.addClusterSettings(c, manifests)
}
