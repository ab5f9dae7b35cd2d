package promimport

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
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
