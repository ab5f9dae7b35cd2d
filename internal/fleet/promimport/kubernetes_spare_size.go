package promimport

import (
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// sparePool holds the spares of all zones. A spare is a pod of the mean request, or a part of one if a workload has more room than that.
type sparePool struct {
	countByZone []int
	// meanPodSize is the count of spares that a pod of the mean request occupies.
	meanPodSize int
	// freeCapacities holds the count of further pods of each workload that the spares of the mean pod would limit too soon.
	freeCapacities map[*workload]int
}

// countPods returns how many pods fit if each occupies size spares of one zone.
func (p *sparePool) countPods(size int) (count int) {
	for _, spareCount := range p.countByZone {
		count += spareCount / size
	}
	return count
}

// getPodSize returns the count of spares that a pod of the workload occupies: the least with which it gets no more room than the nodes have.
func (p *sparePool) getPodSize(w *workload) int {
	freeCapacity, hasMoreCapacity := p.freeCapacities[w]
	for size := 1; hasMoreCapacity && size < p.meanPodSize; size++ {
		if p.countPods(size) <= freeCapacity {
			return size
		}
	}
	return p.meanPodSize
}

// addSpares adds the room on the nodes to fleet. It divides the mean pod until each workload has room for its expected growth, or for as many
// pods as fit. The other workloads keep the room of whole mean pods.
func (s *scheduler) addSpares(fleet *snapshot.Fleet) *sparePool {
	meanCounts, maxZoneCount := s.countMeanPods(len(fleet.Zones)), len(s.pods)*maxSparePercent/100/len(fleet.Zones)
	pool := &sparePool{countByZone: slices.Clone(meanCounts), meanPodSize: 1, freeCapacities: map[*workload]int{}}
	meanCount, neededCounts := pool.countPods(1), make([]int, len(meanCounts))
	for _, source := range s.listSpareConsumers() {
		// Nothing shows how much CPU the nodes have left for a pod without a request.
		if s.lacksSpares(source, meanCount) && s.demands[source].request["cpu"] > 0 {
			pool.freeCapacities[source] = int(s.countFurtherPods(source, s.listEligibleNodes(source)))
			for zone, count := range s.distributeGrowth(source, len(meanCounts), min(pool.freeCapacities[source], source.countExpectedGrowth())) {
				neededCounts[zone] = max(neededCounts[zone], count)
			}
		}
	}
	maxPodSize := min(max(maxZoneCount/(slices.Max(meanCounts)+1), 1), spec.MaxSparesPerPod)
	for zone, count := range neededCounts {
		// The remainder of a zone is less than one mean pod.
		pool.meanPodSize = min(max(pool.meanPodSize, count/(meanCounts[zone]+1)+1), maxPodSize)
	}
	for zone, count := range meanCounts {
		remainder := min(max(neededCounts[zone]-count*pool.meanPodSize, 0), pool.meanPodSize-1)
		pool.countByZone[zone] = min(count, maxZoneCount)*pool.meanPodSize + remainder
		addZoneSpares(fleet, zone, pool.countByZone[zone], "free-capacity")
	}
	return pool
}

// lacksSpares reports whether spareCount limits the workload's expected growth sooner than the nodes do.
func (s *scheduler) lacksSpares(w *workload, spareCount int) bool {
	return s.server.options.SparePercent == 0 && w.id.kind != "DaemonSet" && w.id.Namespace != "kube-system" &&
		spareCount < w.countExpectedGrowth() && int64(spareCount) < s.countFurtherPods(w, s.listEligibleNodes(w))
}

// distributeGrowth divides podCount further pods of the workload over the zones, as evenly as their nodes allow.
func (s *scheduler) distributeGrowth(w *workload, zoneCount, podCount int) []int {
	own, freeCapacities, counts := s.demands[w], make([]int, zoneCount), make([]int, zoneCount)
	for _, candidate := range s.listEligibleNodes(w) {
		freeCapacities[candidate.zone] += int(countFitting(candidate.computeFree(min(own.preemptionPriority, s.sparePriority)), own.request, 1, isBasicResource))
	}
	for level := range min(slices.Max(freeCapacities), podCount) {
		for zone, freeCapacity := range freeCapacities {
			if freeCapacity > level && podCount > 0 {
				counts[zone]++
				podCount--
			}
		}
	}
	return counts
}
