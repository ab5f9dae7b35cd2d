package promimport

import (
	"math"
	"slices"

	"github.com/prometheus/common/model"
)

// The model gives any spare to any service. This file finds the workloads that a pool of nodes or a volume confines.

// poolDemand is what the workloads with the same eligible nodes share.
type poolDemand struct {
	// millicores is the request of their expected growth.
	millicores int64
	// hasOtherSpares is true if a node that they cannot use gives spares.
	hasOtherSpares bool
}

// formatPoolKey returns equal texts for equal results of listEligibleNodes.
func (s *scheduler) formatPoolKey(nodes []*usableNode) string {
	key := make([]byte, len(s.usableNodes))
	for index, candidate := range s.usableNodes {
		if len(nodes) > 0 && nodes[0] == candidate {
			key[index], nodes = 1, nodes[1:]
		}
	}
	return string(key)
}

func (s *scheduler) computeGrowthMillicores(w *workload) int64 {
	return int64(max(w.countExpectedGrowth(), 0)) * s.demands[w].request["cpu"]
}

func (s *scheduler) addPoolDemands() {
	s.poolDemands = map[string]*poolDemand{}
	isUntolerated := s.newTaintFilter()
	for _, source := range s.listSpareConsumers() {
		key := s.formatPoolKey(s.listEligibleNodes(source))
		if s.poolDemands[key] == nil {
			s.poolDemands[key] = &poolDemand{}
			for index, candidate := range s.usableNodes {
				if key[index] == 0 && !slices.ContainsFunc(candidate.taints, isUntolerated) && candidate.computeFree(s.sparePriority)["cpu"] > 0 {
					s.poolDemands[key].hasOtherSpares = true
				}
			}
		}
		s.poolDemands[key].millicores += s.computeGrowthMillicores(source)
	}
}

// countPoolShare returns how many more pods the workload gets if all those of its pool grow at once. That is unlimited unless spareCount
// includes the room of other pools, because the spares then run out no later than the pool.
func (s *scheduler) countPoolShare(w *workload, nodes []*usableNode, spareCount int) int64 {
	pool, request := s.poolDemands[s.formatPoolKey(nodes)], s.demands[w].request["cpu"]
	if pool == nil || !pool.hasOtherSpares || request == 0 {
		return math.MaxInt32
	}
	var freeMillicores int64
	for _, candidate := range nodes {
		freeMillicores += max(candidate.computeFree(s.sparePriority)["cpu"], 0)
	}
	if freeMillicores >= pool.millicores || freeMillicores/request >= int64(spareCount) {
		return math.MaxInt32
	}
	return int64(max(w.countExpectedGrowth(), 0)) * freeMillicores / pool.millicores
}

// describeZoneBinding returns why no other zone can replace a lost pod of the workload, or "". A volume may be of one zone unless pods of several mount it.
func (s *scheduler) describeZoneBinding(w *workload, zoneCount int) string {
	if zoneCount == 1 || w.id.kind == "DaemonSet" {
		return ""
	}
	zonesByClaim, isShared := map[model.LabelValue]model.LabelValue{}, map[model.LabelValue]bool{}
	for host := range s.demands[w].podCounts {
		for _, scheduled := range host.pods {
			for _, claim := range scheduled.volumeClaims {
				if zone, isKnown := zonesByClaim[claim]; scheduled.workload == w {
					zonesByClaim[claim], isShared[claim] = host.labels[zoneLabel], isShared[claim] || isKnown && zone != host.labels[zoneLabel]
				}
			}
		}
	}
	for claim := range zonesByClaim {
		if !isShared[claim] {
			return "a volume may bind each pod to its zone"
		}
	}
	if !s.selectsNodes(w) {
		return ""
	}
	if nodes := s.listEligibleNodes(w); len(nodes) > 0 && !slices.ContainsFunc(nodes, func(candidate *usableNode) bool { return candidate.zone != nodes[0].zone }) {
		return "it selects the nodes of one zone"
	}
	return ""
}
