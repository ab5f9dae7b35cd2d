package snapshot

import (
	"runtime"
	"slices"
)

// Chunks of about 500 KB make the cost of a request negligible, and are still forwarded without a
// noticeable delay at each hop between workers.
var packedRangeLimits = rangeLimits{meanServiceCount: 4096, maxSlotCount: 250_000}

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
}

// packedRange holds the services from firstService to just before endService.
type packedRange struct {
	firstService, endService int
	// chunks has one element per time block.
	chunks []packedChunk
}

type packedChunk struct {
	data []byte
	// offsets holds the start of each service's record in data, or of the padding if it has none.
	offsets []uint32
}

// CPUBlock holds the samples of one service in one time block. The zero value holds none.
type CPUBlock struct {
	samples   sampleBlock
	slotCount int
	values    []uint16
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

// newPackedCPU returns a PackedCPU that needs a call of setChunk for every range and time block.
func newPackedCPU(fleet *Fleet, ranges []TelemetryRange) *PackedCPU {
	p := &PackedCPU{blocks: fleet.splitIntoBlocks(), services: make([]packedService, 0, len(fleet.Services))}
	for index, block := range p.blocks {
		p.blockOfSample = append(p.blockOfSample, slices.Repeat([]int32{int32(index)}, block.end-block.start)...)
	}
	members := make([]membership, 0, fleet.HostCount())
	for rangeIndex, serviceRange := range ranges {
		first, end := len(p.services), len(p.services)+serviceRange.ServiceCount
		p.ranges = append(p.ranges, packedRange{first, end, make([]packedChunk, len(p.blocks))})
		for _, service := range fleet.Services[first:end] {
			for slot := range service.Slots {
				members = append(members, service.Slots[slot].getMembership())
			}
			p.services = append(p.services, packedService{members[len(members)-len(service.Slots):], rangeIndex})
		}
	}
	return p
}

// setChunk checks the structure of a telemetry chunk, indexes it and retains it. Calls for different
// chunks may be concurrent.
func (p *PackedCPU) setChunk(rangeIndex, blockIndex int, data []byte) error {
	target := &p.ranges[rangeIndex]
	services := p.services[target.firstService:target.endService]
	offsets, offset := make([]uint32, len(services)), 0
	for index := range services {
		size, isComplete := measureRecord(data[offset:], services[index].members, p.blocks[blockIndex])
		if !isComplete {
			return errMalformedChunk
		}
		offsets[index], offset = uint32(offset), offset+size
		if size == 0 {
			offsets[index] = uint32(len(data) - paddingBytes)
		}
	}
	if !slices.Equal(data[offset:], make([]byte, paddingBytes)) {
		return errMalformedChunk
	}
	target.chunks[blockIndex] = packedChunk{data, offsets}
	return nil
}

// getRecord returns a chunk from the start of a service's record on.
func (p *PackedCPU) getRecord(service, blockIndex int) []byte {
	serviceRange := &p.ranges[p.services[service].rangeIndex]
	chunk := &serviceRange.chunks[blockIndex]
	return chunk.data[chunk.offsets[service-serviceRange.firstService]:]
}

// unpackBlock overwrites output with the time block of a service that contains sample. The samples
// of members are raised to minCPU, and all others are 0.
func (p *PackedCPU) unpackBlock(service, sample int, minCPU uint16, output *CPUBlock) {
	members, blockIndex := p.services[service].members, int(p.blockOfSample[sample])
	output.reset(p.blocks[blockIndex], len(members))
	unpackRecord(p.getRecord(service, blockIndex), members, output.samples, minCPU, output.values)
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
func (f *Fleet) packTelemetry(chunks *chunkSet) ([]TelemetryRange, error) {
	var ranges []TelemetryRange
	blockCount := len(f.splitIntoBlocks())
	for _, services := range packedRangeLimits.splitIntoRanges(f.Services) {
		ranges = append(ranges, TelemetryRange{len(services), make([]string, blockCount)})
	}
	packed := newPackedCPU(f, ranges)
	f.PackedCPU = packed
	return ranges, runInParallel(len(ranges)*blockCount, runtime.GOMAXPROCS(0), func(index int) error {
		rangeIndex, blockIndex := index/blockCount, index%blockCount
		var writer recordWriter
		for service := packed.ranges[rangeIndex].firstService; service < packed.ranges[rangeIndex].endService; service++ {
			writer.writeRecord(&f.Services[service], packed.services[service].members, packed.blocks[blockIndex])
		}
		data := slices.Concat(writer.data, make([]byte, paddingBytes))
		ranges[rangeIndex].BlockChunks[blockIndex] = chunks.addChunk(data)
		return packed.setChunk(rangeIndex, blockIndex, data)
	})
}
