// Package partitioning assigns a model's LPs to partitions.
//
// It balances cost first, because the most loaded partition sets the pace of GVT,
// and within that limit reduces the cut: an engine sends a publication once to
// each partition that holds one of its subscribers.
package partitioning

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
)

const (
	// imbalanceDivisor lets a partition exceed the mean cost by 1/imbalanceDivisor.
	imbalanceDivisor = 50
	// fixedOne is 1.0 in the fixed-point affinity arithmetic.
	fixedOne = 1 << 12
)

// Assign returns the partition index of each LP. costs holds the measured cost of
// each LP; if it is nil, the model's estimates are used. The result is a
// deterministic function of the arguments.
func Assign(model *sim.Model, partitionCount int, costs []int64) []int {
	if partitionCount == 1 {
		return make([]int, model.LPCount)
	}
	if costs == nil && model.Cost == nil && len(model.Subscribers) == 0 {
		return assignBlocks(model.LPCount, partitionCount)
	}
	if costs == nil {
		costs = listModelCosts(model)
	}
	order := make([]sim.LPID, model.LPCount)
	var totalCost int64
	for id := range order {
		order[id] = sim.LPID(id)
		totalCost += max(costs[id], 1)
	}
	slices.SortFunc(order, func(left, right sim.LPID) int {
		return cmp.Or(cmp.Compare(costs[right], costs[left]), cmp.Compare(left, right))
	})
	meanCost := totalCost / int64(partitionCount)
	assigner := greedyAssigner{
		capacity:          meanCost + meanCost/imbalanceDivisor + 1,
		loads:             make([]int64, partitionCount),
		affinities:        make([]int64, partitionCount),
		subscribers:       model.Subscribers,
		partitionsByTopic: make([][]int, len(model.Subscribers)),
	}
	topicsByLP := listTopicsByLP(model)
	assignment := make([]int, model.LPCount)
	for _, id := range order {
		assignment[id] = assigner.assignLP(max(costs[id], 1), topicsByLP[id])
	}
	return assignment
}

// assignBlocks gives each partition a contiguous range of LPs, of equal size.
func assignBlocks(lpCount, partitionCount int) []int {
	assignment := make([]int, lpCount)
	for id := range assignment {
		assignment[id] = id * partitionCount / lpCount
	}
	return assignment
}

func listModelCosts(model *sim.Model) []int64 {
	costs := make([]int64, model.LPCount)
	if model.Cost != nil {
		for id := range costs {
			costs[id] = model.Cost(sim.LPID(id))
		}
	}
	return costs
}

func listTopicsByLP(model *sim.Model) [][]sim.TopicID {
	topicsByLP := make([][]sim.TopicID, model.LPCount)
	for topic, subscribers := range model.Subscribers {
		for _, id := range subscribers {
			topicsByLP[id] = append(topicsByLP[id], sim.TopicID(topic))
		}
	}
	return topicsByLP
}

// greedyAssigner is linear deterministic greedy partitioning on the hypergraph of
// topics: an LP goes where affinity times remaining capacity is greatest.
type greedyAssigner struct {
	capacity          int64
	loads             []int64
	affinities        []int64
	subscribers       [][]sim.LPID
	partitionsByTopic [][]int
}

func (a *greedyAssigner) assignLP(cost int64, topics []sim.TopicID) int {
	clear(a.affinities)
	for _, topic := range topics {
		// A topic with many subscribers reaches every partition in any case.
		weight := int64(fixedOne / len(a.subscribers[topic]))
		for _, partition := range a.partitionsByTopic[topic] {
			a.affinities[partition] += weight
		}
	}
	best, bestScore := slices.Index(a.loads, slices.Min(a.loads)), int64(0)
	for partition, load := range a.loads {
		remainingFraction := (a.capacity - load - cost) * fixedOne / a.capacity
		if score := a.affinities[partition] * remainingFraction; score > bestScore {
			best, bestScore = partition, score
		}
	}
	a.loads[best] += cost
	for _, topic := range topics {
		if !slices.Contains(a.partitionsByTopic[topic], best) {
			a.partitionsByTopic[topic] = append(a.partitionsByTopic[topic], best)
		}
	}
	return best
}
