package snapshot

import (
	"github.com/cespare/xxhash/v2"
)

// A telemetry chunk holds the samples of one service range in a few time blocks. Their boundaries are
// absolute times and range boundaries depend on service names, so a later window of the same fleet
// reproduces most chunks byte for byte. See journal/snapshot-format.md.
const (
	blockMillis = 5 * 60 * 1000
	chunkMillis = 3 * blockMillis
)

// rangeLimits determines the boundaries of service ranges.
type rangeLimits struct {
	// meanServiceCount is the expected distance between services whose name ends a range.
	meanServiceCount uint64
	// maxSlotCount ends a range early, to bound the size of a chunk.
	maxSlotCount int
}

// sampleBlock is the half-open range of samples in one time block.
type sampleBlock struct{ start, end int }

func (b sampleBlock) contains(sample int) bool { return b.start <= sample && sample < b.end }

func (w Window) splitIntoBlocks() []sampleBlock { return w.splitAtMultiples(blockMillis) }

// splitAtMultiples splits the window at the Unix times that are multiples of periodMillis.
func (w Window) splitAtMultiples(periodMillis int64) []sampleBlock {
	var blocks []sampleBlock
	previousBlockNumber := int64(-1)
	for sample := range w.SampleCount {
		if blockNumber := w.SampleTime(sample).UnixMilli() / periodMillis; blockNumber != previousBlockNumber {
			blocks = append(blocks, sampleBlock{start: sample})
			previousBlockNumber = blockNumber
		}
		blocks[len(blocks)-1].end = sample + 1
	}
	return blocks
}

// membership is the half-open range of samples in which a slot has a host. It is a sixteenth of a
// Slot, which matters to loops that visit every slot for every time block.
type membership struct{ start, end uint16 }

func (s *Slot) getMembership() membership {
	return membership{uint16(s.FirstSample), uint16(s.LastSample + 1)}
}

// intersectMembership returns the part of the block in which a slot is a member. Other samples are
// not encoded, so a host that joins later leaves earlier chunks unchanged.
func (b sampleBlock) intersectMembership(member membership) sampleBlock {
	start := max(b.start, int(member.start))
	return sampleBlock{start, max(start, min(b.end, int(member.end)))}
}

func (l rangeLimits) splitIntoRanges(services []Service) [][]Service {
	var ranges [][]Service
	start, slotCount := 0, 0
	for i := range services {
		slotCount += len(services[i].Slots)
		isBoundary := xxhash.Sum64String(services[i].Name)%l.meanServiceCount == 0
		if isBoundary || slotCount >= l.maxSlotCount || i == len(services)-1 {
			ranges = append(ranges, services[start:i+1])
			start, slotCount = i+1, 0
		}
	}
	return ranges
}
