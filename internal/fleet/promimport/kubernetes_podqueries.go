package promimport

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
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
