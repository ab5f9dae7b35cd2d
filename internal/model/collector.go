package model

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/kobaltline/twin/internal/model/vec"
	"github.com/kobaltline/twin/internal/sim"
)

// recordCollector converts a shard's output, which is in the order of time, to the ServiceRecords of each
// service: its encoded spans, then its activities and its checksum, and then its tick records.
type recordCollector struct {
	serviceCount, spanCount int
	// onService receives the digest of all but the tick records.
	onService func(service int32, records ServiceRecords, digest sim.Digest)

	rolloutRecords ServiceRecords
	// failure is the earliest failure, or nil.
	failure *sim.Failure

	output []byte
	// offsets holds the offsets of the records in output by service, and starts an index into it for each service.
	offsets, starts []int
	// services has the order of the encoded spans.
	services []int32
	spans    []encodedSpans

	// These are reusable buffers.
	encoded, ticks []byte
}

// encodedSpans locates in the output one span of the services that have not been collected.
type encodedSpans struct{ start, end int }

func (c *recordCollector) collectShard(output []byte) error {
	c.output, c.starts = output, make([]int, c.serviceCount+2)
	if !c.indexOutput() || len(c.spans) != c.spanCount {
		return errMalformedRecords
	}
	c.sortRecords()
	for index, service := range c.services {
		if index%vec.LaneCount == 0 {
			c.prefetchSpans()
		}
		if !c.collectService(service) {
			return errMalformedRecords
		}
	}
	return nil
}

// prefetchSpans starts to load the spans of the next services, which are too many streams for the processor to follow.
func (c *recordCollector) prefetchSpans() {
	for _, spans := range c.spans {
		vec.Prefetch(c.output[spans.start:min(spans.end, spans.start+4*vec.CacheLineSize)])
	}
}

func (c *recordCollector) indexOutput() (isValid bool) {
	for offset := 0; offset+recordSize <= len(c.output); offset += recordSize {
		record, rest := readRecord[valueRecord](c.output[offset:]), c.output[offset+recordSize:]
		hasPayload := record.hasPayload()
		switch {
		case record.service < NoService || int(record.service) >= c.serviceCount, hasPayload && record.value > uint64(len(rest)):
			return false
		case record.kind == recordFailure:
			failure := &sim.Failure{Entity: int(record.service), Time: record.at.toTime(), Message: string(rest[:record.value])}
			c.failure = chooseEarlierFailure(c.failure, failure)
		case record.kind == recordSpan:
			c.spans = append(c.spans, encodedSpans{offset + recordSize, offset + recordSize + int(record.value)})
		case record.service == NoService:
			c.rolloutRecords = appendRecord(c.rolloutRecords, &record)
		default:
			c.starts[record.service+2]++
		}
		if record.kind == recordChecksum && record.service != NoService {
			c.services = append(c.services, record.service)
		}
		if hasPayload {
			offset += int(record.value)
		}
	}
	return true
}

// sortRecords sets offsets. In this counting sort, element service+1 of starts moves from the start of a service's
// offsets to their end.
func (c *recordCollector) sortRecords() {
	for index := range c.starts[1:] {
		c.starts[index+1] += c.starts[index]
	}
	c.offsets = make([]int, c.starts[len(c.starts)-1])
	for offset := 0; offset+recordSize <= len(c.output); offset += recordSize {
		if record := readRecord[valueRecord](c.output[offset:]); record.hasPayload() {
			offset += int(record.value)
		} else if record.service != NoService {
			c.offsets[c.starts[record.service+1]] = offset
			c.starts[record.service+1]++
		}
	}
}

func (r *valueRecord) hasPayload() bool { return r.kind == recordFailure || r.kind == recordSpan }

// chooseEarlierFailure ignores an argument that is nil.
func chooseEarlierFailure(a, b *sim.Failure) *sim.Failure {
	if a == nil || b != nil && cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(b.Entity, a.Entity)) < 0 {
		return b
	}
	return a
}

func (c *recordCollector) collectService(service int32) (isValid bool) {
	encoded, isValid := c.gatherSpans(c.encoded[:0])
	ticks := c.ticks[:0]
	for _, offset := range c.offsets[c.starts[service]:c.starts[service+1]] {
		if record := readRecord[valueRecord](c.output[offset:]); record.kind == recordTick {
			ticks = appendRecord(ticks, &record)
		} else {
			encoded = appendRecord(encoded, &record)
		}
	}
	c.encoded, c.ticks = encoded, ticks
	c.onService(service, slices.Concat(encoded, ticks), sha256.Sum256(encoded))
	return isValid
}

// gatherSpans overwrites buffer with the spans of the next service. It copies a constant length, which needs no call, and
// which the checksum record after the last span keeps within the output.
func (c *recordCollector) gatherSpans(buffer []byte) (_ []byte, isValid bool) {
	buffer = slices.Grow(buffer, len(c.spans)*maxSpanBytes)[:len(c.spans)*maxSpanBytes]
	output, end := c.output, 0
	for index := range c.spans {
		spans := &c.spans[index]
		if spans.start+maxSpanBytes > len(output) {
			return nil, false
		}
		source := (*[maxSpanBytes]byte)(output[spans.start:])
		length := measureEncodedSpan(source[:])
		if length > min(spans.end-spans.start, maxSpanBytes) {
			return nil, false
		}
		*(*[maxSpanBytes]byte)(buffer[end:]) = *source
		spans.start, end = spans.start+length, end+length
	}
	return buffer[:end], true
}
