package promimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/fleet/telemetry"
)

const (
	containerMatchers = `{container!="",container!="POD",$selector}`
	// A terminating pod is not ready, but has not failed. The object of a completed or evicted one remains for long.
	podReadyQuery = `max by (namespace, pod, uid) (kube_pod_status_ready{condition="true",$selector})` +
		` unless on (namespace, pod, uid) (kube_pod_deletion_timestamp{$selector} or ` + podEndedQuery + `)`
	podEndedQuery        = `kube_pod_status_phase{phase=~"Succeeded|Failed",$selector} == 1`
	usedMemoryQuery      = `max by (namespace, pod, container) (max_over_time(container_memory_working_set_bytes` + containerMatchers + `[5m]))`
	containerMemoryQuery = usedMemoryQuery + ` / (` +
		`max by (namespace, pod, container) (kube_pod_container_status_resource_limits{resource="memory",$selector}) or ` +
		`max by (namespace, pod, container) (kube_pod_container_resource_limits{resource="memory",$selector}` +
		` or kube_pod_init_container_resource_limits{resource="memory",$selector}) or ` +
		`max by (namespace, pod, container) (container_spec_memory_limit_bytes` + containerMatchers + `) > 0 < 1e15)`

	// unlimitedHeadroom is the assumed capacity of a pod without a CPU limit, relative to its workload's highest use.
	unlimitedHeadroom = 2
	// minUnlimitedCores is the CPU that such a pod is assumed to find on its node, however little it has used.
	minUnlimitedCores = 0.25
	// maxCPUDelay is how long an ended container has CPU values: five minutes by a range function, and up to two by cAdvisor.
	maxCPUDelay = 7 * time.Minute
)

// buildCPUQuery returns a query for the cores that each selected cgroup uses. An exporter reports a total, or else each
// mode or CPU. Series that differ in any other label come from several scrapes of the cgroup.
func buildCPUQuery(matchers string) string {
	const format = `max by (namespace, pod, container, id) (sum without (cpu, mode) (irate(container_cpu_usage_seconds_total{%s,cpu%s"total|",mode%s"total|",$selector}[5m])))`
	var alternatives []string
	for _, operators := range [][2]string{{"=~", "=~"}, {"=~", "!~"}, {"!~", "=~"}, {"!~", "!~"}} {
		alternatives = append(alternatives, fmt.Sprintf(format, matchers, operators[0], operators[1]))
	}
	return strings.Join(alternatives, " or ")
}

func (c *cluster) listPodNames() (names model.LabelValues) {
	for id := range c.pods {
		names = append(names, model.LabelValue(id.Name))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// findMeasuredPods is findPods, but returns none for the series of a short-lived init or debug container.
func (c *cluster) findMeasuredPods(labels model.Metric) []*pod {
	return slices.DeleteFunc(c.findPods(labels), func(p *pod) bool {
		_, isListed := p.cpuLimits[labels["container"]]
		return labels["container"] != "" && p.hasContainerList && !isListed && !slices.Contains(p.workload.unlistedSidecars, labels["container"])
	})
}

// newPodQuery returns a query that passes each value to store, with its pod.
func (c *cluster) newPodQuery(metric, expression string, store func(p *pod, sample int, value float64)) *rangeQuery {
	return &rangeQuery{flag: metric, expression: expression, addSeries: func(stream *model.SampleStream) error {
		for _, target := range c.findMeasuredPods(stream.Metric) {
			for sample, value := range c.server.listFiniteValues(stream) {
				store(target, sample, value)
			}
		}
		return nil
	}}
}

// fetchReadiness fills the pods' isReady.
func (c *cluster) fetchReadiness(ctx context.Context) error {
	for _, source := range c.listPods() {
		source.usedCores = slices.Repeat([]float32{missingValue}, c.server.window.SampleCount)
		source.isReady = slices.Clone(source.usedCores)
	}
	query := c.newPodQuery("kube_pod_status_ready", podReadyQuery, func(p *pod, sample int, value float64) { p.isReady[sample] = float32(value) })
	if err := c.server.fetchRange(ctx, query, c.listPodNames()); err != nil {
		return err
	}
	if err := c.addOutagesOfUnknownExporters(ctx); err != nil {
		return err
	}
	return c.extendReadiness(ctx)
}

// fetchCPU fills the pods' usedCores.
func (c *cluster) fetchCPU(ctx context.Context) error {
	query := &rangeQuery{
		flag: "container_cpu_usage_seconds_total", expression: buildCPUQuery(`container!="",container!="POD"`), prepareSeries: truncatePredecessors, addSeries: c.addOrDeferCPU,
	}
	if err := c.server.fetchRange(ctx, query, c.listPodNames()); err != nil {
		return err
	}
	for _, stream := range c.deferredCPU {
		c.addContainerCPU(stream)
	}
	for _, source := range c.listPods() {
		source.addSidecars(func(container initContainer) bool {
			return slices.Contains(source.workload.unlistedSidecars, container.name)
		})
	}
	return cmp.Or(c.checkDisjointLifetimes(), c.fetchSandboxCPU(ctx))
}

// fetchSandboxCPU reads the pod's own cgroup for the pods whose containers have none, as under gVisor and Kata.
func (c *cluster) fetchSandboxCPU(ctx context.Context) error {
	var names model.LabelValues
	isUnmeasured := map[*pod]bool{}
	for id, pods := range c.pods {
		for _, source := range pods {
			if slices.Max(source.usedCores) == missingValue && slices.Contains(source.isReady, 1) {
				isUnmeasured[source], names = true, append(names, model.LabelValue(id.Name))
			}
		}
	}
	if len(names) == 0 {
		return nil
	}
	// A pod's cgroup includes those of its sandbox, which have no container label either.
	expression := "max by (namespace, pod) (" + buildCPUQuery(`container=""`) + ")"
	slices.Sort(names)
	return c.server.fetchRange(ctx, c.newPodQuery("container_cpu_usage_seconds_total", expression, func(p *pod, sample int, cores float64) {
		if isUnmeasured[p] && p.isReady[sample] == 1 {
			p.usedCores[sample] = float32(cores)
		}
		p.hasFinalCPU = p.hasFinalCPU || isUnmeasured[p] && sample == len(p.usedCores)-1
	}), slices.Compact(names))
}

// fetchMemory fills the pods' peakMemory, from each container's limit and from the pod's own.
func (c *cluster) fetchMemory(ctx context.Context) error {
	fetchPeaks := func(expression string, names model.LabelValues, getUnit func(*pod) float64) error {
		query := c.newPodQuery("container_memory_working_set_bytes", expression, func(p *pod, sample int, value float64) {
			// An earlier value is a predecessor's.
			if unit := getUnit(p); unit > 0 && !c.server.window.SampleTime(sample).Before(time.Unix(int64(p.createdAt), 0)) {
				p.peakMemory = max(p.peakMemory, value/unit)
			}
		})
		query.isCoarse, query.includesEnd = true, true
		return c.server.fetchRange(ctx, query, names)
	}
	err := fetchPeaks(containerMemoryQuery, c.listPodNames(), func(*pod) float64 { return 1 })
	var names model.LabelValues
	for id, pods := range c.pods {
		if slices.ContainsFunc(pods, func(p *pod) bool {
			sum, _ := p.sumLimits("memory")
			return p.ownLimits["memory"] > 0 && p.ownLimits["memory"] != sum
		}) {
			names = append(names, model.LabelValue(id.Name))
		}
	}
	if slices.Sort(names); err != nil || len(names) == 0 {
		return err
	}
	return fetchPeaks("sum by (namespace, pod) ("+usedMemoryQuery+")", slices.Compact(names), func(p *pod) float64 { return p.ownLimits["memory"] })
}

// addOrDeferCPU detects the native sidecars that an older kube-state-metrics does not mark with restart_policy.
func (c *cluster) addOrDeferCPU(stream *model.SampleStream) error {
	pods, name := c.findPods(stream.Metric), stream.Metric["container"]
	for _, target := range pods {
		if _, isListed := target.cpuLimits[name]; isListed || slices.Contains(target.workload.unlistedSidecars, name) {
			continue
		}
		readyCount := 0
		for sample := range c.server.listFiniteValues(stream) {
			if target.isReady[sample] == 1 {
				readyCount++
			}
		}
		if window := c.server.window; window.SampleTime(max(readyCount-1, 0)).Sub(window.SampleTime(0)) > maxCPUDelay {
			target.workload.unlistedSidecars = append(target.workload.unlistedSidecars, name)
		}
	}
	if len(c.findMeasuredPods(stream.Metric)) > 0 {
		c.addContainerCPU(stream)
	} else if len(pods) > 0 {
		c.deferredCPU = append(c.deferredCPU, stream)
	}
	return nil
}

// addContainerCPU adds a container's use to its pod's, after the readiness is known: the CPU of a pod that starts or
// stops is not demand.
func (c *cluster) addContainerCPU(stream *model.SampleStream) {
	for _, target := range c.findMeasuredPods(stream.Metric) {
		uses := target.workload.containerUse[stream.Metric["container"]]
		if uses == nil {
			uses = make([]containerUse, c.server.window.SampleCount)
		}
		for sample, cores := range c.server.listFiniteValues(stream) {
			target.hasFinalCPU = target.hasFinalCPU || sample == len(uses)-1
			if target.isReady[sample] == 1 {
				target.usedCores[sample] = max(target.usedCores[sample], 0) + float32(cores)
				uses[sample] = containerUse{uses[sample].microcores + int64(cores*1e6), uses[sample].sampleCount + 1}
			}
		}
		target.workload.containerUse[stream.Metric["container"]] = uses
	}
}

// truncatePredecessors removes the points that a later series of the same container covers. cAdvisor has a series for
// each start of a container, and a range function prolongs the ended ones. Series that overlap for longer are
// concurrent, and the later one gets the higher value.
func truncatePredecessors(matrix model.Matrix) model.Matrix {
	matrix = slices.DeleteFunc(matrix, func(series *model.SampleStream) bool { return len(series.Values) == 0 })
	slices.SortStableFunc(matrix, func(a, b *model.SampleStream) int {
		return cmp.Or(cmp.Compare(b.Values[0].Timestamp, a.Values[0].Timestamp),
			cmp.Compare(b.Values[len(b.Values)-1].Timestamp, a.Values[len(a.Values)-1].Timestamp))
	})
	successors := map[[3]model.LabelValue]model.Matrix{}
	for _, series := range matrix {
		id := [3]model.LabelValue{series.Metric["namespace"], series.Metric["pod"], series.Metric["container"]}
		for _, successor := range successors[id] {
			first, last := successor.Values[0].Timestamp, successor.Values[len(successor.Values)-1].Timestamp
			isConcurrent := len(series.Values) > 0 && series.Values[len(series.Values)-1].Timestamp.Sub(first) > 5*time.Minute
			series.Values = slices.DeleteFunc(series.Values, func(point model.SamplePair) bool {
				index, isFound := slices.BinarySearchFunc(successor.Values, point.Timestamp, func(other model.SamplePair, at model.Time) int {
					return cmp.Compare(other.Timestamp, at)
				})
				if !isConcurrent {
					return point.Timestamp >= first && point.Timestamp <= last
				}
				if isFound {
					successor.Values[index].Value = max(successor.Values[index].Value, point.Value)
				}
				return isFound
			})
		}
		if len(series.Values) > 0 {
			successors[id] = append(successors[id], series)
		}
	}
	return matrix
}

// checkDisjointLifetimes refuses pods that have one name at the same time, which no single cluster has.
func (c *cluster) checkDisjointLifetimes() error {
	for id, pods := range c.pods {
		if len(pods) == 1 {
			continue
		}
		length := 0
		for sample := range c.server.window.SampleCount {
			isReady := func(p *pod) bool { return p.isReady[sample] == 1 }
			if length++; !slices.ContainsFunc(pods[slices.IndexFunc(pods, isReady)+1:], isReady) {
				length = 0
			}
			if length > c.server.countLookbackSamples() {
				return spec.Errorf("", 0, "several pods are called %s/%s at the same time, so the server has the series of several clusters; "+
					"select one with --selector", id.Namespace, id.Name)
			}
		}
	}
	return nil
}

// containerUse sums the CPU of a workload's containers of one name at one sample, as integers, whose order does not matter.
type containerUse struct{ microcores, sampleCount int64 }

func (u containerUse) getMean() float64 {
	return float64(u.microcores) / float64(max(u.sampleCount, 1))
}

// computeCapacity returns the pod's total use at which its first container reaches its limit, because Kubernetes
// enforces each container's. It assumes that the containers' uses grow in proportion from the workload's busiest sample.
func (p *pod) computeCapacity(unlimitedCapacity float64) float64 {
	return min(cmp.Or(p.getCPULimit(), unlimitedCapacity), p.computeSaturatingUse(func(string) bool { return true }))
}

// computeSaturatingUse is computeCapacity for the containers that isIncluded accepts. It is infinite if none of them has a limit.
func (p *pod) computeSaturatingUse(isIncluded func(container string) bool) float64 {
	limits := maps.Clone(p.cpuLimits)
	maps.DeleteFunc(limits, func(name model.LabelValue, _ float64) bool { return !isIncluded(string(name)) })
	return p.computeUseAtLimits(limits)
}

// computeUseAtLimits returns the pod's total use at which a container first reaches its positive value in limits, or else infinity.
func (p *pod) computeUseAtLimits(limits amounts) float64 {
	var totalUses []float64
	for _, name := range slices.Sorted(maps.Keys(p.cpuLimits)) {
		for sample, use := range p.workload.containerUse[name] {
			if sample == len(totalUses) {
				totalUses = append(totalUses, 0)
			}
			totalUses[sample] += use.getMean()
		}
	}
	capacity := math.Inf(1)
	if len(totalUses) == 0 {
		return capacity
	}
	peak := slices.Index(totalUses, slices.Max(totalUses))
	for name, limit := range limits {
		if uses := p.workload.containerUse[name]; uses != nil && uses[peak].microcores > 0 && limit > 0 {
			capacity = min(capacity, limit*(totalUses[peak]/uses[peak].getMean()))
		}
	}
	return capacity
}

// lacksContainerCPU reports whether a container of the newest pod has no CPU series in any pod, although another has one.
func (w *workload) lacksContainerCPU() bool {
	return len(w.containerUse) > 0 &&
		slices.ContainsFunc(slices.Collect(maps.Keys(w.size.newest.cpuLimits)), func(name model.LabelValue) bool { return w.containerUse[name] == nil })
}

// computePeakUse returns the highest CPU of all pods together, in microcores.
func (w *workload) computePeakUse() (peak int64) {
	totals := map[int]int64{}
	for _, uses := range w.containerUse {
		for sample, use := range uses {
			totals[sample] += use.microcores
			peak = max(peak, totals[sample])
		}
	}
	return peak
}

// podSize is the CPU of a workload's pods, in cores.
type podSize struct {
	// request and capacity are those of the newest pod that served last. Capacity is the CPU at which a host is fully utilized.
	request, capacity float64
	newest            *pod
	// unlimitedCapacity is the capacity of a pod without a limit, and peakCores the highest use of any pod.
	unlimitedCapacity, peakCores float64
	// isAssumed is true if no limit determines capacity.
	isAssumed bool
}

// findLastSample returns the last sample at which the pod's isReady is at least minReadiness, or -1.
func (p *pod) findLastSample(minReadiness float32) int {
	for sample, value := range slices.Backward(p.isReady) {
		if value != missingValue && value >= minReadiness {
			return sample
		}
	}
	return -1
}

// hasLostExporter reports whether the pod still runs, although kube-state-metrics has long ceased to report it.
func (p *pod) hasLostExporter(window snapshot.Window) bool {
	last := p.findLastSample(0)
	return p.hasFinalCPU && !p.isDeleted && last >= 0 && window.SampleTime(window.SampleCount-1).Sub(window.SampleTime(last+1)) > maxCPUDelay
}

func (w *workload) measurePodSize() podSize {
	newest := slices.MaxFunc(w.pods, func(a, b *pod) int {
		return cmp.Or(a.findLastSample(1)-b.findLastSample(1),
			cmp.Compare(a.createdAt, b.createdAt), cmp.Compare(a.getCPURequest(), b.getCPURequest()), cmp.Compare(a.getCPULimit(), b.getCPULimit()))
	})
	size := podSize{request: newest.getCPURequest(), newest: newest}
	for _, member := range w.pods {
		size.peakCores = max(size.peakCores, float64(slices.Max(member.usedCores)))
	}
	size.unlimitedCapacity = max(size.request, minUnlimitedCores, unlimitedHeadroom*size.peakCores)
	size.capacity = newest.computeCapacity(size.unlimitedCapacity)
	size.isAssumed = newest.getCPULimit() == 0 && size.capacity == size.unlimitedCapacity
	return size
}

// measureWorkloads reads the pods' use and limits, and names and sizes the workloads.
func (c *cluster) measureWorkloads(ctx context.Context) error {
	if err := c.fetchCPU(ctx); err != nil {
		return err
	}
	c.nameServices()
	if err := cmp.Or(c.attachManifests(), c.fetchOtherLimits(ctx)); err != nil {
		return err
	}
	for _, source := range c.workloads {
		c.addStatedLimits(source)
		source.size = source.measurePodSize()
		lastSample := source.findLastSample()
		source.currentPods = slices.DeleteFunc(slices.Clone(source.pods), func(p *pod) bool { return p.findLastSample(0) < lastSample })
		for _, member := range source.pods {
			c.noteRecordedStart(member)
		}
	}
	return c.fetchMemory(ctx)
}

// fetchHosts returns the pods as the series that a machine's exporter would have.
func (c *cluster) fetchHosts(ctx context.Context) (*hostTable, error) {
	if err := c.measureWorkloads(ctx); err != nil {
		return nil, err
	}
	table := newHostTable(c.server)
	if err := table.fetchStaleSamples(ctx, `kube_pod_status_ready{condition="true",$selector}`, c.listPodNames()); err != nil {
		return nil, err
	}
	var unlimitedServices, unmeasuredPods, unlistedPods []string
	for id, pods := range c.pods {
		for index, source := range pods {
			name := id.Name
			if strings.HasSuffix(source.workload.service, "."+id.Namespace) {
				name += "." + id.Namespace
			}
			if index < len(pods)-1 {
				name = formatPredecessorName(name, index)
			} else if source.isUnreported || source.hasLostExporter(c.server.window) {
				unlistedPods = append(unlistedPods, name)
			}
			// A range function outlasts its series, so any trailing sample without a value follows a long outage.
			if leadingCount, trailingCount := source.countUnmeasuredSamples(table.isStale); leadingCount > c.server.countLookbackSamples() || trailingCount > 0 {
				unmeasuredPods = append(unmeasuredPods, name)
			}
			if err := c.addHost(table, id, name, source); err != nil {
				return nil, spec.Errorf("", 0, "pod %s: %v", name, err)
			}
			if source.getCPULimit() == 0 {
				unlimitedServices = append(unlimitedServices, source.workload.service)
			}
		}
	}
	if len(table.byLabel) == 0 {
		return nil, spec.Errorf("", 0, "none of the %d pods has container_cpu_usage_seconds_total (from cAdvisor) while kube_pod_status_ready is 1", len(c.pods))
	}
	c.server.warnAboutNames("services without a CPU limit, assumed to saturate at their request, twice their highest use or 0.25 cores", unlimitedServices)
	c.server.warnAboutNames("pods left out because they have no CPU sample while they are ready", table.upOnly)
	return table, cmp.Or(
		c.checkMissingPods("container_cpu_usage_seconds_total", "pods without samples of cAdvisor at the start or the end of their readiness", unmeasuredPods),
		c.checkMissingPods("kube_pod_status_ready", "running pods that kube-state-metrics no longer reports", unlistedPods))
}

// checkMissingPods reports a partial result, unless names is empty.
func (c *cluster) checkMissingPods(metric, problem string, names []string) error {
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	return c.server.checkWarnings(metric, []string{problem + ": " + telemetry.SummarizeNames(names)})
}

// countUnmeasuredSamples returns the numbers of samples at which the pod is ready before its first CPU sample, and
// after its last. The recording would lack the pod at those.
func (p *pod) countUnmeasuredSamples(isStale map[int]bool) (leadingCount, trailingCount int) {
	hasCPU := false
	for sample, cores := range p.usedCores {
		switch {
		case cores != missingValue:
			hasCPU, trailingCount = true, 0
		case p.isReady[sample] != 1 || isStale[sample]:
		case hasCPU:
			trailingCount++
		default:
			leadingCount++
		}
	}
	return leadingCount, trailingCount
}

func (c *cluster) addHost(table *hostTable, id objectID, name string, source *pod) error {
	size := source.workload.size
	labels := model.Metric{"pod": model.LabelValue(name), "workload": model.LabelValue(source.workload.service), "node": source.node}
	if table.byLabel[labels["pod"]] != nil {
		return errors.New("several namespaces have a pod of that name; pass --qualify-names")
	}
	maps.Copy(labels, c.findOrAddNode(source.node).labels)
	capacity := source.computeCapacity(size.unlimitedCapacity)
	err := cmp.Or(table.addCPUSeries(c.buildStream(labels, source.usedCores, capacity)), table.addUpSeries(c.buildStream(labels, source.isReady, 1)))
	source.usedCores, source.isReady = nil, nil
	c.nodesByHost[name] = source.node
	if added := table.byLabel[labels["pod"]]; added != nil {
		added.peakMemory, added.capacity = telemetry.QuantizeCPU(source.peakMemory), min(snapshot.RoundToRatio(capacity/size.capacity), snapshot.MaxCapacity)
		added.podID = id.Namespace + "/" + id.Name
		added.hasBooted = source.createdAt > 0 && source.createdAt+maxMeasuredDelaySeconds < float64(c.server.window.SampleTime(0).Unix())
	}
	return err
}

// buildStream returns a series with the present values as fractions of unit, at most 1.
func (c *cluster) buildStream(labels model.Metric, values []float32, unit float64) *model.SampleStream {
	stream := &model.SampleStream{Metric: labels, Values: make([]model.SamplePair, 0, len(values))}
	for sample, value := range values {
		if value != missingValue {
			timestamp := model.Time(c.server.window.SampleTime(sample).UnixMilli())
			stream.Values = append(stream.Values, model.SamplePair{Timestamp: timestamp, Value: model.SampleValue(min(float64(value)/unit, 1))})
		}
	}
	return stream
}
