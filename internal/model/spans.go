package model

import (
	"encoding/binary"
	"slices"

	"github.com/kobaltline/twin/internal/model/traffic"
	"github.com/kobaltline/twin/internal/model/vec"
)

// spanRecord is a decoded span. Spans are most of a run's output, so they are stored and hashed encoded.
type spanRecord struct {
	// at is the last tick of the span. It is not encoded.
	at        tick
	hostTicks int64
	// The sums are those of traffic.Sums.
	demand, failedDemand, offeredDemand, cpu vec.Float
}

// An encoded span is a varint of hostTicks and these flags, then cpu, and then the sums that the flags name.
const (
	spanHasDemand        = 1 << iota // otherwise it is 1, which suffices to derive the SpanMetrics
	spanHasFailedDemand              // otherwise it is 0
	spanHasOfferedDemand             // otherwise it equals demand
	spanFlagCount        = iota
)

func cutFloat(data []byte) (value vec.Float, rest []byte) {
	return decodeFloat(int32(binary.LittleEndian.Uint32(data))), data[4:]
}

// maxSpanBytes is the largest length of an encoded span.
const maxSpanBytes = binary.MaxVarintLen64 + 4*4

// encodeSpan writes a lane's span to buffer, and returns its length. It writes each sum and then keeps it or not, because
// the flags are too hard to predict for branches.
func encodeSpan(buffer *[maxSpanBytes]byte, hostTicks int32, sums *traffic.Sums, lane int) int {
	demand, failed, offered := sums.Demand[lane], sums.FailedDemand[lane], sums.OfferedDemand[lane]
	hasFailed, hasOffered := int(encodeBool(encodeFloat(failed) != 0)), int(encodeBool(encodeFloat(offered) != encodeFloat(demand)))
	hasDemand := hasFailed | hasOffered | int(encodeBool(demand < 1))
	flags := hasDemand*spanHasDemand | hasFailed*spanHasFailedDemand | hasOffered*spanHasOfferedDemand
	length := binary.PutUvarint(buffer[:], uint64(hostTicks)<<spanFlagCount|uint64(flags))
	values := (*[4 * 4]byte)(buffer[length:])
	putFloat := func(index int, value vec.Float) {
		binary.LittleEndian.PutUint32(values[index%4*4:], uint32(encodeFloat(value)))
	}
	putFloat(0, sums.CPU[lane])
	putFloat(1, demand)
	putFloat(2, failed)
	putFloat(2+hasFailed, offered)
	return length + 4*(1+hasDemand+hasFailed+hasOffered)
}

// spanSumCounts holds the count of the sums that each value of the flags names.
var spanSumCounts = [1 << spanFlagCount]uint8{0, 1, 1, 2, 1, 2, 2, 3}

// measureEncodedSpan returns the length of the span at the start of data, which exceeds that of data if it is incomplete.
func measureEncodedSpan(data []byte) int {
	for index, value := range data {
		if value < 0x80 { // the last byte of a varint
			return index + 1 + 4 + 4*int(spanSumCounts[data[0]%(1<<spanFlagCount)])
		}
	}
	return len(data) + 1
}

// cutEncoded overwrites all but at with the span at the start of data. It reports false if that is incomplete.
func (r *spanRecord) cutEncoded(data []byte) (rest []byte, isValid bool) {
	flags, length := binary.Uvarint(data)
	if length <= 0 || len(data) < length+4+4*int(spanSumCounts[flags%(1<<spanFlagCount)]) {
		return nil, false
	}
	r.hostTicks, r.demand, r.failedDemand = int64(flags>>spanFlagCount), 1, 0
	r.cpu, rest = cutFloat(data[length:])
	if flags&spanHasDemand != 0 {
		r.demand, rest = cutFloat(rest)
	}
	if flags&spanHasFailedDemand != 0 {
		r.failedDemand, rest = cutFloat(rest)
	}
	r.offeredDemand = r.demand
	if flags&spanHasOfferedDemand != 0 {
		r.offeredDemand, rest = cutFloat(rest)
	}
	return rest, true
}

// countSpanTicks returns the count of ticks from first to the end of its span.
func (s *shard) countSpanTicks(first tick) int32 {
	return int32(min(spanTicks-first%spanTicks, s.tickCount-first))
}

// updateHostTicks counts the current machines from this tick on.
func (s *service) updateHostTicks() {
	b, count := s.block, s.countMachines()
	b.hostTicks[s.lane] += (count - b.machineCounts[s.lane]) * s.shard.countSpanTicks(s.shard.now)
	b.machineCounts[s.lane] = count
}

// recordSpans ends the current span, in its last tick. The checksums of the last span name the services, in the order
// of their encoded spans.
func (s *shard) recordSpans() {
	var sums traffic.Sums
	writeRecord(s, &valueRecord{}) // is overwritten once the length is known
	records, start, nextTickCount := s.output.Records, len(s.output.Records), s.countSpanTicks(s.now+1)
	for index, b := range s.blocks {
		if index+2 < len(s.blocks) {
			s.blocks[index+2].prefetchSums()
		}
		b.TakeSums(int(s.now+1), &sums)
		records = slices.Grow(records, vec.LaneCount*maxSpanBytes)
		for lanes := b.ownedLanes; lanes != 0; lanes &= lanes - 1 {
			lane, end := lanes.First(), len(records)
			records = records[:end+encodeSpan((*[maxSpanBytes]byte)(records[end:cap(records)]), b.hostTicks[lane], &sums, lane)]
			b.hostTicks[lane] = b.machineCounts[lane] * nextTickCount
		}
	}
	header := recordHeader{service: NoService, at: s.now, kind: recordSpan}
	appendRecord(records[:start-recordSize], &valueRecord{recordHeader: header, value: uint64(len(records) - start)})
	s.output.Records = records
	for index := 0; s.now+1 == s.tickCount && index < s.serviceCount; index++ {
		service := s.getService(s.positions[index])
		header := recordHeader{service: service.id, at: s.now, kind: recordChecksum}
		writeRecord(s, &valueRecord{recordHeader: header, value: service.checksum})
	}
}
