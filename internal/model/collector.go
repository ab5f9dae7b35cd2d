package model

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
)

// recordCollector converts the outputs of shards, which are in the order of time, to the ServiceRecords of each
// service: its encoded spans, then its activities and its checksum, and then its tick records.
type recordCollector struct {
	serviceCount, spanCount int
	// onService receives the digest of the service's spans, activities and checksum, in the order of time.
	onService func(service int32, records ServiceRecords, digest sim.Digest)

	rolloutRecords ServiceRecords
	// failure is the earliest failure, or nil.
	failure *sim.Failure

	// The remaining fields describe the current shard. Each service's records form a list through links, and lastLinks
	// holds 1 plus the index of its last element.
	output    []byte
	links     []recordLink
	lastLinks []int32
	// services has the order of the encoded spans.
	services []int32
	spans    []encodedSpans

	// These are reusable buffers.
	offsets                            []int
	hashed, encoded, activities, ticks []byte
}

type recordLink struct {
	offset   int
	previous int32
}

// encodedSpans holds one span of the services that have not been collected.
type encodedSpans struct {
	at        tick
	remaining []byte
}

func (c *recordCollector) addShard(output []byte) error {
	if c.lastLinks == nil {
		c.lastLinks = make([]int32, c.serviceCount)
	}
	clear(c.lastLinks)
	c.output, c.links, c.services, c.spans = output, c.links[:0], c.services[:0], c.spans[:0]
	if !c.indexOutput() || len(c.spans) != c.spanCount {
		return errMalformedRecords
	}
	for _, service := range c.services {
		if !c.collectService(service) {
			return errMalformedRecords
		}
	}
	return nil
}

func (c *recordCollector) indexOutput() (isValid bool) {
	for offset := 0; offset+recordSize <= len(c.output); offset += recordSize {
		record, rest := readRecord[valueRecord](c.output[offset:]), c.output[offset+recordSize:]
		hasPayload := record.kind == recordFailure || record.kind == recordSpan
		switch {
		case record.service < NoService || int(record.service) >= c.serviceCount, hasPayload && record.value > uint64(len(rest)):
			return false
		case record.kind == recordFailure:
			c.addFailure(&sim.Failure{Entity: int(record.service), Time: record.at.toTime(), Message: string(rest[:record.value])})
		case record.kind == recordSpan:
			c.spans = append(c.spans, encodedSpans{record.at, rest[:record.value]})
		case record.service == NoService:
			c.rolloutRecords = appendRecord(c.rolloutRecords, &record)
		default:
			c.links = append(c.links, recordLink{offset, c.lastLinks[record.service]})
			c.lastLinks[record.service] = int32(len(c.links))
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

func (c *recordCollector) addFailure(failure *sim.Failure) {
	if c.failure == nil || cmp.Or(cmp.Compare(failure.Time, c.failure.Time), cmp.Compare(failure.Entity, c.failure.Entity)) < 0 {
		c.failure = failure
	}
}

func (c *recordCollector) collectService(service int32) (isValid bool) {
	c.offsets = c.offsets[:0]
	for link := c.lastLinks[service]; link != 0; link = c.links[link-1].previous {
		c.offsets = append(c.offsets, c.links[link-1].offset)
	}
	c.activities, c.ticks = c.activities[:0], c.ticks[:0]
	for _, offset := range slices.Backward(c.offsets) {
		if record := readRecord[valueRecord](c.output[offset:]); record.kind == recordTick {
			c.ticks = appendRecord(c.ticks, &record)
		} else {
			c.activities = appendRecord(c.activities, &record)
		}
	}
	hashed, encoded, activities := c.hashed[:0], c.encoded[:0], c.activities
	for index := range c.spans {
		spans := &c.spans[index]
		// The checksum is the last record, and the at of a recordSlots is 0.
		for len(activities) > recordSize && readRecord[valueRecord](activities).at <= spans.at {
			hashed, activities = append(hashed, activities[:recordSize]...), activities[recordSize:]
		}
		span := spanRecord{recordHeader: recordHeader{service: service, at: spans.at, kind: recordSpan}}
		spans.remaining, isValid = span.cutEncoded(spans.remaining)
		if !isValid {
			return false
		}
		hashed, encoded = appendRecord(hashed, &span), span.appendEncoded(encoded, false)
	}
	c.hashed, c.encoded = append(hashed, activities...), encoded
	c.onService(service, slices.Concat(encoded, c.activities, c.ticks), sha256.Sum256(c.hashed))
	return true
}
