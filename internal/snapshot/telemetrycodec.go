package snapshot

import (
	"github.com/cespare/xxhash/v2"
)

// A telemetry chunk holds the samples of one service range in one time block. Block boundaries are
// absolute times and range boundaries depend on service names, so a later window of the same fleet
// reproduces most chunks byte for byte. See journal/snapshot-format.md.
const (
	blockMillis = 5 * 60 * 1000
	// meanServicesPerRange is the expected distance between services whose name ends a range.
	meanServicesPerRange = 512
	// maxSlotsPerRange ends a range early, to bound the size of a chunk.
	maxSlotsPerRange = 100_000
)

// sampleBlock is the half-open range of samples in one time block.
type sampleBlock struct{ start, end int }

func (w Window) splitIntoBlocks() []sampleBlock {
	var blocks []sampleBlock
	previousBlockNumber := int64(-1)
	for sample := range w.SampleCount {
		if blockNumber := w.SampleTime(sample).UnixMilli() / blockMillis; blockNumber != previousBlockNumber {
			blocks = append(blocks, sampleBlock{start: sample})
			previousBlockNumber = blockNumber
		}
		blocks[len(blocks)-1].end = sample + 1
	}
	return blocks
}

// intersectMembership returns the part of the block in which slot is a member. Other samples are
// not encoded, so a host that joins later leaves earlier chunks unchanged.
func (b sampleBlock) intersectMembership(slot *Slot) sampleBlock {
	start := max(b.start, slot.FirstSample)
	return sampleBlock{start, max(start, min(b.end, slot.LastSample+1))}
}

func splitIntoRanges(services []Service) [][]Service {
	var ranges [][]Service
	start, slotCount := 0, 0
	for i := range services {
		slotCount += len(services[i].Slots)
		isBoundary := xxhash.Sum64String(services[i].Name)%meanServicesPerRange == 0
		if isBoundary || slotCount >= maxSlotsPerRange || i == len(services)-1 {
			ranges = append(ranges, services[start:i+1])
			start, slotCount = i+1, 0
		}
	}
	return ranges
}

func countMemberSamples(services []Service, block sampleBlock) int {
	count := 0
	for i := range services {
		for slot := range services[i].Slots {
			member := block.intersectMembership(&services[i].Slots[slot])
			count += member.end - member.start
		}
	}
	return count
}

// encodeTelemetry writes, slot by slot, the zigzag difference of each sample from the one before:
// first all low bytes, then all high bytes, so that each half gets its own entropy coding.
func encodeTelemetry(services []Service, block sampleBlock) []byte {
	count := countMemberSamples(services, block)
	content := make([]byte, 2*count)
	position, previous := 0, uint16(0)
	for i := range services {
		cpu, slots := services[i].CPU, services[i].Slots
		for slot := range slots {
			member := block.intersectMembership(&slots[slot])
			for sample := member.start; sample < member.end; sample++ {
				value := cpu[sample*len(slots)+slot]
				difference := int16(value - previous)
				zigzag := uint16(difference<<1 ^ difference>>15)
				content[position], content[count+position] = byte(zigzag), byte(zigzag>>8)
				position, previous = position+1, value
			}
		}
	}
	return content
}

// decodeTelemetry reverses encodeTelemetry into the allocated CPU columns of services.
func decodeTelemetry(content []byte, services []Service, block sampleBlock) error {
	count := countMemberSamples(services, block)
	if len(content) != 2*count {
		return errMalformedChunk
	}
	position, value := 0, uint16(0)
	for i := range services {
		cpu, slots := services[i].CPU, services[i].Slots
		for slot := range slots {
			member := block.intersectMembership(&slots[slot])
			for sample := member.start; sample < member.end; sample++ {
				zigzag := uint16(content[position]) | uint16(content[count+position])<<8
				value += zigzag>>1 ^ -(zigzag & 1)
				if value > CPUScale {
					return errMalformedChunk
				}
				cpu[sample*len(slots)+slot] = value
				position++
			}
		}
	}
	return nil
}
