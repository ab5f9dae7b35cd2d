package snapshot

import (
	"math/bits"
	"slices"
)

// minSummarizedMemberCount is the size from which a record stores its summaries. They then add at
// most a tenth to its size, and spare every worker the unpacking of its samples.
const minSummarizedMemberCount = 64

// SampleSummary describes the serving hosts of a service at one sample.
type SampleSummary struct {
	// Demand sums CPU times capacity, and Capacity the capacities.
	Demand, Capacity int64
	// MeanCPU is ComputeMeanCPU(Demand, Capacity).
	MeanCPU, MaxCPU int64
	// Deficit is the demand that would raise every host to at least MeanCPU.
	Deficit int64
}

// ComputeMeanCPU returns the mean CPU sample of hosts, weighted by capacity, and at least 1.
func ComputeMeanCPU(demand, capacity int64) int64 { return max(demand/max(capacity, 1), 1) }

// UnpackServingCPU overwrites output with the time block of a service that contains sample. A value
// is 0 exactly where a slot had no serving host, so an idle host has 1.
func (f *Fleet) UnpackServingCPU(service, sample int, output *CPUBlock) {
	f.PackedCPU.unpackBlock(service, sample, 1, output)
	output.clearFailures(f.Services[service].Failures)
}

func (b *CPUBlock) clearFailures(failures []Failure) {
	for _, failure := range failures {
		if failure.FirstSample >= b.samples.end {
			break
		}
		for sample := max(failure.FirstSample, b.samples.start); sample < min(failure.LastSample+1, b.samples.end); sample++ {
			b.GetRow(sample)[failure.Slot] = 0
		}
	}
}

// SummarizeSamples sets summaries, which has an element per sample, from the values of
// UnpackServingCPU. capacities has an element per slot, in any unit. It overwrites buffer.
func (f *Fleet) SummarizeSamples(service int, capacities []uint32, buffer *CPUBlock, summaries []SampleSummary) {
	isUniform := slices.Min(capacities) == slices.Max(capacities)
	for index, block := range f.PackedCPU.blocks {
		output := summaries[block.start:block.end]
		if !isUniform || !readSummaries(f.PackedCPU.getRecord(service, index, buffer), int64(len(capacities)), int64(capacities[0]), output) {
			f.UnpackServingCPU(service, block.start, buffer)
			buffer.summarizeRows(capacities, output)
		}
	}
}

func (b *CPUBlock) summarizeRows(capacities []uint32, summaries []SampleSummary) {
	for index := range summaries {
		summarizeRow(b.GetRow(b.samples.start+index), capacities, &summaries[index])
	}
}

func summarizeRow(row []uint16, capacities []uint32, summary *SampleSummary) {
	var demand, totalCapacity, maxCPU, deficit int64
	capacities = capacities[:len(row)]
	for slot := range row {
		if cpu, capacity := int64(row[slot]), int64(capacities[slot]); cpu != 0 {
			demand, totalCapacity, maxCPU = demand+cpu*capacity, totalCapacity+capacity, max(maxCPU, cpu)
		}
	}
	meanCPU := ComputeMeanCPU(demand, totalCapacity)
	for slot, cpu := range row {
		if cpu != 0 {
			deficit += max(meanCPU-int64(cpu), 0) * int64(capacities[slot])
		}
	}
	*summary = SampleSummary{demand, totalCapacity, meanCPU, maxCPU, deficit}
}

// selectCountBits returns recordHeader.countBits for the members in w.extents.
func (w *recordWriter) selectCountBits(slots []Slot) uint {
	hasOtherCapacity := func(extent slotExtent) bool { return slots[extent.slot].Capacity != slots[w.extents[0].slot].Capacity }
	if len(w.extents) < minSummarizedMemberCount || slices.ContainsFunc(w.extents, hasOtherCapacity) {
		return 0
	}
	return uint(bits.Len(uint(len(w.extents))))
}

// countSummaryBits returns the size of one stored summary.
func countSummaryBits(countBits uint) uint { return 3 * (countBits + valueFieldBits) }

// writeSummaries writes a summary for each sample of the block, with a capacity of 1 for every host.
func (w *recordWriter) writeSummaries(service *Service, block sampleBlock, countBits uint) {
	w.servingCPU.reset(block, len(service.Slots))
	for sample := block.start; sample < block.end; sample++ {
		recorded, row := service.CPURow(sample), w.servingCPU.GetRow(sample)
		for index := range w.extents {
			if extent := &w.extents[index]; extent.samples.contains(sample) {
				row[extent.slot] = max(recorded[extent.slot], 1)
			}
		}
	}
	w.servingCPU.clearFailures(service.Failures)
	summaries := make([]SampleSummary, block.end-block.start)
	w.servingCPU.summarizeRows(slices.Repeat([]uint32{1}, len(service.Slots)), summaries)
	for _, summary := range summaries {
		w.writeBits(uint(summary.Capacity), countBits)
		w.writeBits(uint(summary.MaxCPU), valueFieldBits)
		for _, sum := range [...]int64{summary.Demand, summary.Deficit} {
			lowBits, highBits := splitBits(uint64(sum), valueFieldBits)
			w.writeBits(lowBits, valueFieldBits)
			w.writeBits(uint(highBits), countBits)
		}
	}
}

// readSummaries sets summaries for slotCount slots of equal capacity, unless the record stores none.
func readSummaries(record []byte, slotCount, capacity int64, summaries []SampleSummary) (found bool) {
	var header recordHeader
	position, _ := header.decode(record, len(summaries))
	if header.countBits == 0 {
		return false
	}
	readBounded := func(bitCount uint, limit int64) int64 {
		field, _ := splitBits(loadBits(record, position), bitCount)
		position += bitCount
		return min(int64(field), limit)
	}
	for index := range summaries {
		hostCount, maxCPU := readBounded(header.countBits, slotCount), readBounded(valueFieldBits, CPUScale)
		sum := readBounded(header.countBits+valueFieldBits, hostCount*maxCPU)
		deficit := readBounded(header.countBits+valueFieldBits, sum)
		summaries[index] = SampleSummary{sum * capacity, hostCount * capacity, ComputeMeanCPU(sum, hostCount), maxCPU, deficit * capacity}
	}
	return true
}
