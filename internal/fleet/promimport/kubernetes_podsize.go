package promimport

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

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
