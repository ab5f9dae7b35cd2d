package promimport

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"sort"
	"strings"

	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"
	autoscalingv2 "k8s.io/api/autoscaling/v2"
	schedulingv1 "k8s.io/api/scheduling/v1"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/manifest"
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
	manifests       manifest.Workloads
	pods            map[objectID][]*pod // oldest first; a StatefulSet gives a new pod the name of its predecessor
	workloads       map[workloadID]*workload
	workloadsByName map[objectID][]*workload
	// revisions holds each workload under the IDs that its objects have in the cluster.
	revisions map[workloadID]*workload
	// isReplaced has the IDs of revisions whose pods have ended before those of their workload.
	isReplaced map[workloadID]bool
	// owners has the zero ID for an object that is known to have no owner.
	owners map[workloadID]workloadID
	// endingOwners holds the kinds of the owners of pods that run to completion.
	endingOwners []string
	autoscalers  map[objectID]*autoscaler
	// hasResourceSeries is true if kube-state-metrics reports any container's request or limit.
	hasResourceSeries bool
	limitRanges       map[string]limitRange // by namespace
	freeQuotas        map[string]resources  // by namespace

	nodes         map[model.LabelValue]*node
	nodesByHost   map[string]model.LabelValue
	scheduledPods map[objectID]*scheduledPod
	// priorityClasses has the global default under the empty name.
	priorityClasses map[model.LabelValue]schedulingv1.PriorityClass
	unknownClasses  []string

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
	// These are by container. cpuLimits has an entry for every container, which is 0 if it has no limit.
	cpuLimits, cpuRequests, memoryLimits amounts
	// ownLimits, by resource, and ownCPURequest apply to all containers together. They are 0 if the pod has none.
	ownLimits                     amounts
	ownCPURequest                 float64
	hasOverhead                   bool
	initContainers                []initContainer
	createdAt, startedAt, readyAt float64
	// restartCount is the first in the window, or nil if it is unknown.
	restartCount *float64
	// isStartRecorded is true if the pod started in the window, so that readyAt is its first readiness.
	isStartRecorded bool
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

// workload is a service.
type workload struct {
	id             workloadID
	service        string
	hasReplicaSets bool
	pods           []*pod
	currentPods    []*pod // those of the workload's last sample
	size           podSize
	containerUse   map[model.LabelValue][]containerUse // by name and sample
	clusters       map[string]bool                     // the values of clusterLabels
	// unlistedSidecars holds the containers that cpuLimits lacks, but that ran in a ready pod for over maxCPUDelay.
	unlistedSidecars []model.LabelValue
	// knativeName is the Configuration that the pods' labels name, if the exporter reports those.
	knativeName string
	// isResized is true if a vertical autoscaler sets the pods' resources.
	isKnative, isResized bool

	autoscaler
	// desiredCount is spec.replicas, or 0 if the exporter omits it.
	desiredCount int64
	// scalingUncertainty, unless it is empty, says why autoscaler may not be what scales the workload.
	scalingUncertainty string
	// disruptionSettings is nil unless the workload has a known PodDisruptionBudget.
	disruptionSettings spec.Settings
	// These are nil if --manifests lacks them.
	manifest         *manifest.Workload
	statedAutoscaler *autoscalingv2.HorizontalPodAutoscalerSpec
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

// bindPods returns a function that passes each sample to update, with each pod that it is about.
func (c *cluster) bindPods(update func(p *pod, labels model.Metric, value float64)) func(model.Metric, float64) {
	return func(labels model.Metric, value float64) {
		for _, target := range c.findPods(labels) {
			update(target, labels, value)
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

func newCluster(server *server, manifests manifest.Workloads) *cluster {
	return &cluster{
		server: server, manifests: manifests, pods: map[objectID][]*pod{}, workloads: map[workloadID]*workload{}, workloadsByName: map[objectID][]*workload{},
		owners: map[workloadID]workloadID{}, autoscalers: map[objectID]*autoscaler{}, limitRanges: map[string]limitRange{}, freeQuotas: map[string]resources{},
		nodes: map[model.LabelValue]*node{}, nodesByHost: map[string]model.LabelValue{}, scheduledPods: map[objectID]*scheduledPod{},
	}
}

// fetchPods reads the pods of the window, with their workloads.
func (c *cluster) fetchPods(ctx context.Context) error {
	nodeQuery := inventoryQuery{"pod", selectLatest("kube_pod_info", "", "pod, uid, node"),
		c.bindPods(func(p *pod, labels model.Metric, _ float64) { p.node = max(p.node, labels["node"]) })}
	queries := slices.Concat(c.listOwnerQueries(), []inventoryQuery{nodeQuery}, c.listLimitQueries(), c.listStartQueries())
	if err := fetchInventory(ctx, c.server, c.server.options.Selector, queries); err != nil {
		return err
	}
	if len(c.pods) == 0 {
		return spec.Errorf("", 0, "kube_pod_owner with --selector %q lists no pod of a workload; --preset %s needs kube-state-metrics",
			c.server.options.Selector, PresetKubernetes)
	}
	c.server.warnAboutNames("kinds of owners with pods that are left out, because they run to completion", c.endingOwners)
	for _, pods := range c.pods {
		slices.SortStableFunc(pods, func(a, b *pod) int { return cmp.Compare(a.createdAt, b.createdAt) })
	}
	for _, source := range c.listPods() {
		source.addSidecars(func(container initContainer) bool { return container.isSidecar })
	}
	if err := c.fetchReadiness(ctx); err != nil {
		return err
	}
	c.mergeRevisions()
	return nil
}

func fetchCluster(ctx context.Context, server *server, manifests manifest.Workloads) (*cluster, error) {
	c := newCluster(server, manifests)
	outages, hasRecentScrape, err := server.fetchOutages(ctx)
	if err != nil {
		return nil, err
	}
	c.outages = outages
	if err := c.fetchPods(ctx); err != nil {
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
		err = fetchInventory(ctx, c.server, c.server.options.Selector, append(c.listAutoscalerQueries(autoscalerOffset), c.newQuotaQuery(offset)))
		c.attachAutoscalers()
	}
	if err == nil {
		err = fetchInventory(ctx, c.server, nodeSelector, append(c.listNodeQueries(offset), c.listScheduledPodQueries(offset)...))
	}
	return err
}

// nameServices names the workloads, after fetchCPU. Of several kinds with one name, the one that outlasts the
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
			sort.Sort(results[index]) // Of conflicting series, the same one must count in each import.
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
// is also found without a namespace, a workload by the names of its revisions, and a service KIND.NAME by its own name.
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
	for id, source := range c.revisions {
		for _, name := range []objectID{id.objectID, {Name: id.Name}} {
			if _, isTaken := services[name]; !isTaken {
				services[name] = source.service
			} else if name.Namespace == "" && id.Name != source.id.Name && services[name] != source.service {
				services[name] = ""
			}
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
	c, err := fetchCluster(ctx, r.server, manifests)
	if err == nil {
		r.hosts, err = c.fetchHosts(ctx)
	}
	if err == nil {
		r.fleet, err = r.hosts.resolveTopology()
	}
	if err == nil && r.server.options.ImportsMachines {
		err = c.fetchDisruptionBudgets(ctx)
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
	return r.addClusterSettings(c)
}
