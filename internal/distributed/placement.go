package distributed

import (
	"slices"
	"time"
)

// placement holds the address of each shard's worker.
type placement []string

// fillUnassignedShards gives each shard that is on none of workers to one that has the fewest shards. The others stay where
// their data and logs are. An empty placement uses the first workers in address order, so that a worker gets the same
// shards whichever of those coordinates.
func (p placement) fillUnassignedShards(workers []string) {
	if p[0] == "" {
		workers = slices.Sorted(slices.Values(workers[:min(len(workers), len(p))]))
		for shard := range p {
			p[shard] = workers[shard%len(workers)]
		}
		return
	}
	// The coordinator, which is first, has the most other work.
	workers = slices.Concat(workers[1:], workers[:1])
	shardCounts := make([]int, len(workers))
	var unassigned []int
	for shard, address := range p {
		if index := slices.Index(workers, address); index >= 0 {
			shardCounts[index]++
		} else {
			unassigned = append(unassigned, shard)
		}
	}
	for _, shard := range unassigned {
		index := slices.Index(shardCounts, slices.Min(shardCounts))
		p[shard] = workers[index]
		shardCounts[index]++
	}
}

// loadModel estimates how long workers take to execute their shards' steps of some interval.
type loadModel struct {
	shardCosts []time.Duration
	// coreCounts is keyed by address. A worker without an entry has one core.
	coreCounts map[string]int
}

func (m loadModel) computeLoad(p placement, address string) time.Duration {
	var total, largest time.Duration
	for shard, cost := range m.shardCosts {
		if p[shard] == address {
			total, largest = total+cost, max(largest, cost)
		}
	}
	return max(total/time.Duration(max(m.coreCounts[address], 1)), largest)
}

func (m loadModel) listLoads(p placement, workers []string) []time.Duration {
	loads := make([]time.Duration, len(workers))
	for index, address := range workers {
		loads[index] = m.computeLoad(p, address)
	}
	return loads
}

// rebalance moves shards from the most loaded of workers to the least loaded, as long as that lowers the larger of
// their loads. So no worker loses its last shard. It returns the result, and by how much the largest load falls.
func (m loadModel) rebalance(current placement, workers []string) (_ placement, gain time.Duration) {
	p, loads := slices.Clone(current), m.listLoads(current, workers)
	initialLoad := slices.Max(loads)
	for {
		source, target := workers[slices.Index(loads, slices.Max(loads))], workers[slices.Index(loads, slices.Min(loads))]
		bestShard, bestLoad := -1, slices.Max(loads)
		for shard := range p {
			if p[shard] != source {
				continue
			}
			p[shard] = target
			if load := max(m.computeLoad(p, source), m.computeLoad(p, target)); load < bestLoad {
				bestShard, bestLoad = shard, load
			}
			p[shard] = source
		}
		if bestShard < 0 {
			return p, initialLoad - bestLoad
		}
		p[bestShard] = target
		loads = m.listLoads(p, workers)
	}
}
