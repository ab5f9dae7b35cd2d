package model

import (
	"encoding/binary"
	"math/bits"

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

func appendFloat(buffer []byte, value vec.Float) []byte {
	return binary.LittleEndian.AppendUint32(buffer, uint32(encodeFloat(value)))
}

func cutFloat(data []byte) (value vec.Float, rest []byte) {
	return decodeFloat(int32(binary.LittleEndian.Uint32(data))), data[4:]
}

// appendEncoded appends all but at.
func (r *spanRecord) appendEncoded(buffer []byte) []byte {
	flags := encodeBool(r.failedDemand != 0)*spanHasFailedDemand | encodeBool(r.offeredDemand != r.demand)*spanHasOfferedDemand
	flags |= (encodeBool(flags != 0) | encodeBool(r.demand < 1)) * spanHasDemand
	buffer = appendFloat(binary.AppendUvarint(buffer, uint64(r.hostTicks)<<spanFlagCount|uint64(flags)), r.cpu)
	if flags == 0 {
		return buffer
	}
	buffer = appendFloat(buffer, r.demand)
	if flags&spanHasFailedDemand != 0 {
		buffer = appendFloat(buffer, r.failedDemand)
	}
	if flags&spanHasOfferedDemand != 0 {
		buffer = appendFloat(buffer, r.offeredDemand)
	}
	return buffer
}

// measureEncodedSpan returns the length of the span at the start of data, which exceeds that of data if it is incomplete.
func measureEncodedSpan(data []byte) int {
	for index, value := range data {
		if value < 0x80 { // the last byte of a varint
			return index + 1 + 4 + 4*bits.OnesCount8(data[0]%(1<<spanFlagCount))
		}
	}
	return len(data) + 1
}

// cutEncoded overwrites all but at with the span at the start of data. It reports false if that is incomplete.
func (r *spanRecord) cutEncoded(data []byte) (rest []byte, isValid bool) {
	flags, length := binary.Uvarint(data)
	if length <= 0 || len(data) < length+4+4*bits.OnesCount64(flags%(1<<spanFlagCount)) {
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
	for _, b := range s.blocks {
		b.TakeSums(int(s.now+1), &sums)
		for lane := range b.ownedLanes.All() {
			span := spanRecord{
				hostTicks: int64(b.hostTicks[lane]), cpu: sums.CPU[lane],
				demand: sums.Demand[lane], failedDemand: sums.FailedDemand[lane], offeredDemand: sums.OfferedDemand[lane],
			}
			records = span.appendEncoded(records)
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
