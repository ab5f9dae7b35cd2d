package snapshot

import (
	"bytes"
	"math"
	"runtime"
	"slices"

	"github.com/kobaltline/twin/internal/base/spill"
)

// A worker needs the samples of only one range in memory at a time. These limits give chunks of about 200 KB,
// for which the cost of a request is small. See journal/snapshot-ranges.md.
var packedRangeLimits = rangeLimits{meanServiceCount: 512, maxSlotCount: 16_000}

// PackedCPU gives random access to CPU samples in their stored form. A run reads about a twentieth
// of the samples, so they are never held decoded. It is immutable and safe for concurrent use.
type PackedCPU struct {
	blocks        []sampleBlock
	blockOfSample []int32
	services      []packedService
	ranges        []packedRange
}

type packedService struct {
	members    []membership
	rangeIndex int
	// These are offsets into packedRange.spilled.
	extentStart, extentEnd int
}

// packedRange holds the services from firstService to just before endService.
type packedRange struct {
	firstService, endService int
	// blocks is nil if spilled holds the samples.
	blocks  []packedBlock
	spilled spill.Section
}

type packedBlock struct {
	data []byte
	// offsets holds the start of each service's record in data, or of the padding if it has none.
	offsets []uint32
}

// CPUBlock holds the samples of one service in one time block. The zero value holds none.
type CPUBlock struct {
	samples   sampleBlock
	slotCount int
	values    []uint16
	extent    loadedExtent
}

// Contains reports whether the block covers a sample.
func (b *CPUBlock) Contains(sample int) bool { return b.samples.contains(sample) }

// GetRow returns the value of every slot at a sample that the block covers.
func (b *CPUBlock) GetRow(sample int) []uint16 {
	return b.values[(sample-b.samples.start)*b.slotCount:][:b.slotCount]
}

// reset makes the block cover samples, with every value 0.
func (b *CPUBlock) reset(samples sampleBlock, slotCount int) {
	valueCount := (samples.end - samples.start) * slotCount
	b.samples, b.slotCount, b.values = samples, slotCount, slices.Grow(b.values[:0], valueCount)[:valueCount]
	clear(b.values)
}

// newPackedCPU returns a PackedCPU that needs a call of setChunk for every chunk of the ranges that are read.
func newPackedCPU(fleet *Fleet, ranges []ServiceRange) *PackedCPU {
	p := &PackedCPU{blocks: fleet.splitIntoBlocks(), services: make([]packedService, 0, len(fleet.Services))}
	for index, block := range p.blocks {
		p.blockOfSample = append(p.blockOfSample, slices.Repeat([]int32{int32(index)}, block.end-block.start)...)
	}
	members := make([]membership, 0, fleet.HostCount())
	for rangeIndex, serviceRange := range ranges {
		first, end := len(p.services), len(p.services)+serviceRange.ServiceCount
		p.ranges = append(p.ranges, packedRange{firstService: first, endService: end, blocks: make([]packedBlock, len(p.blocks))})
		for _, service := range fleet.Services[first:end] {
			for slot := range service.Slots {
				members = append(members, service.Slots[slot].getMembership())
			}
			p.services = append(p.services, packedService{members: members[len(members)-len(service.Slots):], rangeIndex: rangeIndex})
		}
	}
	return p
}

// setChunk checks the structure of a telemetry chunk, indexes it and retains it. Calls for different
// chunks may be concurrent.
func (p *PackedCPU) setChunk(rangeIndex int, samples sampleBlock, data []byte) (err error) {
	first, end := p.findBlocks(samples)
	for blockIndex := first; blockIndex < end && err == nil; blockIndex++ {
		data, err = p.setBlock(rangeIndex, blockIndex, data)
	}
	if len(data) > 0 {
		return errMalformedChunk
	}
	return err
}

// findBlocks returns the half-open range of the time blocks that make up samples.
func (p *PackedCPU) findBlocks(samples sampleBlock) (first, end int) {
	return int(p.blockOfSample[samples.start]), int(p.blockOfSample[samples.end-1]) + 1
}

// setBlock indexes the records and the padding at the start of data, and returns the bytes after them.
func (p *PackedCPU) setBlock(rangeIndex, blockIndex int, data []byte) (remaining []byte, err error) {
	const noRecord = math.MaxUint32
	target := &p.ranges[rangeIndex]
	services := p.services[target.firstService:target.endService]
	offsets, offset := make([]uint32, len(services)), 0
	for index := range services {
		size, isComplete := measureRecord(data[offset:], services[index].members, p.blocks[blockIndex])
		if !isComplete {
			return nil, errMalformedChunk
		}
		offsets[index], offset = uint32(offset), offset+size
		if size == 0 {
			offsets[index] = noRecord
		}
	}
	remaining, isPadded := bytes.CutPrefix(data[offset:], make([]byte, paddingBytes))
	if !isPadded {
		return nil, errMalformedChunk
	}
	for index := range offsets {
		offsets[index] = min(offsets[index], uint32(offset))
	}
	target.blocks[blockIndex] = packedBlock{data[:offset+paddingBytes], offsets}
	return remaining, nil
}

// getRecord returns a time block from the start of a service's record on. It is valid until buffer is used again.
func (p *PackedCPU) getRecord(service, blockIndex int, buffer *CPUBlock) []byte {
	serviceRange := &p.ranges[p.services[service].rangeIndex]
	if serviceRange.blocks == nil {
		return buffer.extent.getRecord(serviceRange.spilled, &p.services[service], blockIndex)
	}
	block := &serviceRange.blocks[blockIndex]
	return block.data[block.offsets[service-serviceRange.firstService]:]
}

// unpackBlock overwrites output with the time block of a service that contains sample. The samples
// of members are raised to minCPU, and all others are 0.
func (p *PackedCPU) unpackBlock(service, sample int, minCPU uint16, output *CPUBlock) {
	members, blockIndex := p.services[service].members, int(p.blockOfSample[sample])
	output.reset(p.blocks[blockIndex], len(members))
	unpackRecord(p.getRecord(service, blockIndex, output), members, output.samples, minCPU, output.values)
}

// unpackService returns the value of Service.CPU.
func (p *PackedCPU) unpackService(service int) []uint16 {
	cpu := make([]uint16, 0, len(p.blockOfSample)*len(p.services[service].members))
	var unpacked CPUBlock
	for _, block := range p.blocks {
		p.unpackBlock(service, block.start, 0, &unpacked)
		cpu = append(cpu, unpacked.values...)
	}
	return cpu
}

// packTelemetry sets PackedCPU from the services' CPU, and adds the telemetry chunks to chunks.
func (f *Fleet) packTelemetry(chunks *chunkSet) ([]ServiceRange, error) {
	var ranges []ServiceRange
	spans := f.splitAtMultiples(chunkMillis)
	for _, services := range packedRangeLimits.splitIntoRanges(f.Services) {
		ranges = append(ranges, ServiceRange{ServiceCount: len(services), BlockChunks: make([]string, len(spans))})
	}
	packed := newPackedCPU(f, ranges)
	f.PackedCPU = packed
	return ranges, runInParallel(len(ranges)*len(spans), runtime.GOMAXPROCS(0), func(index int) error {
		rangeIndex, chunkIndex := index/len(spans), index%len(spans)
		first, end := packed.findBlocks(spans[chunkIndex])
		var writer recordWriter
		for _, block := range packed.blocks[first:end] {
			for service := packed.ranges[rangeIndex].firstService; service < packed.ranges[rangeIndex].endService; service++ {
				writer.writeRecord(&f.Services[service], packed.services[service].members, block)
			}
			writer.data = append(writer.data, make([]byte, paddingBytes)...)
		}
		data := slices.Clone(writer.data) // without the writer's spare capacity
		ranges[rangeIndex].BlockChunks[chunkIndex] = chunks.addChunk(data)
		return packed.setChunk(rangeIndex, spans[chunkIndex], data)
	})
}
