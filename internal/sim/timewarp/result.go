package timewarp

import (
	"bytes"
	"fmt"
	"math"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/wire"
)

const partitionResultVersion = 1

// PartitionResult is the committed outcome of one partition at the end time.
type PartitionResult struct {
	LPs []sim.LPResult
	// Costs holds the estimated execution time in nanoseconds of each element of LPs.
	Costs []int64
	Stats sim.Stats
}

// BuildResult commits and verifies the remaining calls and returns the partition's result.
func (p *Partition) BuildResult() (*PartitionResult, error) {
	if !p.IsDone() {
		return nil, fmt.Errorf("partition %d has no result: GVT %d is before the end time %d", p.index, p.GVT(), p.model.EndTime)
	}
	p.cutTime = sim.Never // An unfinished checkpoint must not hold back the commit of calls.
	p.collectAllFossils()
	if err := p.executor.VerifyCalls(); err != nil {
		return nil, err
	}
	result := &PartitionResult{LPs: make([]sim.LPResult, len(p.lps)), Costs: make([]int64, len(p.lps)), Stats: p.Stats()}
	for index := range p.lps {
		lp := &p.lps[index]
		result.LPs[index], result.Costs[index] = lp.BuildResult(&p.encoded), p.costs[index].nanoseconds
		result.Stats.EventsCommitted += lp.Counters.EventCount
	}
	return result, nil
}

// Encode returns the versioned, checksummed encoding of the result.
func (r *PartitionResult) Encode() []byte {
	const lpOverheadBytes = 64
	size := (len(r.LPs) + 2) * lpOverheadBytes
	for index := range r.LPs {
		size += len(r.LPs[index].Records)
	}
	buffer := wire.AppendUint(sim.AppendStats(make([]byte, 0, size), r.Stats), len(r.LPs))
	for index := range r.LPs {
		buffer = wire.AppendUint(sim.AppendLPResult(buffer, &r.LPs[index]), r.Costs[index])
	}
	return wire.Seal(buffer, partitionResultVersion)
}

// DecodePartitionResult decodes the output of Encode. It does not retain data.
func DecodePartitionResult(data []byte) (*PartitionResult, error) {
	reader, err := wire.Open(bytes.Clone(data), partitionResultVersion)
	if err != nil {
		return nil, fmt.Errorf("decode partition result: %w", err)
	}
	result := &PartitionResult{Stats: sim.ReadStats(&reader)}
	count := reader.ReadCount(len(sim.Digest{}))
	result.LPs, result.Costs = make([]sim.LPResult, count), make([]int64, count)
	for index := range count {
		result.LPs[index], result.Costs[index] = sim.ReadLPResult(&reader), reader.ReadBounded(math.MaxInt64)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode partition result: %w", err)
	}
	return result, nil
}

// MergeResults combines the results of all partitions of a run of lpCount LPs, in any order.
// It fails unless every LP appears exactly once.
func MergeResults(lpCount int, parts []*PartitionResult) (*sim.Result, error) {
	lps, seen, seenCount := make([]sim.LPResult, lpCount), make([]bool, lpCount), 0
	var stats sim.Stats
	for _, part := range parts {
		stats.Add(part.Stats)
		for _, lp := range part.LPs {
			if int(lp.ID) >= lpCount || seen[lp.ID] {
				return nil, fmt.Errorf("partition results have duplicate or out-of-range LP %d (LP count %d)", lp.ID, lpCount)
			}
			lps[lp.ID], seen[lp.ID] = lp, true
			seenCount++
		}
	}
	if seenCount != lpCount {
		return nil, fmt.Errorf("partition results cover %d of %d LPs", seenCount, lpCount)
	}
	return sim.NewResult(lps, stats), nil
}

// MergeCosts returns the costs of results that MergeResults accepts, indexed by LPID.
func MergeCosts(lpCount int, parts []*PartitionResult) []int64 {
	costs := make([]int64, lpCount)
	for _, part := range parts {
		for index := range part.LPs {
			costs[part.LPs[index].ID] = part.Costs[index]
		}
	}
	return costs
}
