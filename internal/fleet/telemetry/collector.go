package telemetry

import (
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// retentionMillis is the greatest age, relative to the newest sample, of a sample on the grid.
	retentionMillis  = int64(WindowDuration + 2*MaxInterval)
	batchSampleCount = 1 << 15
	// maxParserCount bounds the per-parser memory; more parsers would only wait for the file reader.
	maxParserCount = 20
)

func countParsers() int { return min(runtime.GOMAXPROCS(0), maxParserCount) }

// reading is a CPU value from 0 to CPUScale, plus downFlag if the host was down.
type reading uint16

const downFlag reading = 1 << 14

type sample struct {
	unixMilli int64
	host      int32
	reading   reading
	memory    uint16 // 0 if the row has none
}

// packedSample holds a host index (24 bits), an age in milliseconds relative to the batch (25 bits)
// and a reading (15 bits).
type packedSample uint64

type batch struct {
	newestUnixMilli int64
	samples         []packedSample
	memory          []uint16 // of each sample; nil if none has any
}

func (b *batch) pack(s sample) packedSample {
	return packedSample(s.host)<<40 | packedSample(b.newestUnixMilli-s.unixMilli)<<15 | packedSample(s.reading)
}

func (b *batch) unpack(packed packedSample) sample {
	return sample{
		unixMilli: b.newestUnixMilli - int64(packed>>15&(1<<25-1)), host: int32(packed >> 40), reading: reading(packed & (1<<15 - 1)),
	}
}

// timeSpan holds the earliest and latest of a set of timestamps.
type timeSpan struct{ first, last int64 }

var emptySpan = timeSpan{math.MaxInt64, -1}

func (s *timeSpan) merge(other timeSpan) {
	s.first, s.last = min(s.first, other.first), max(s.last, other.last)
}

// collector retains the samples that can still fall inside the window. The window and the interval
// are known only after the last row, so samples cannot go straight to the grid.
type collector struct {
	options         Options
	hostIndex       HostIndex
	ignoredColumns  []string      // of a file with one column per host
	newestUnixMilli atomic.Int64  // written under mutex
	sinks           []*sampleSink // one for each parser

	mutex   sync.Mutex
	batches []batch
}

func newCollector(options Options) *collector {
	created := &collector{options: options, hostIndex: NewHostIndex(options.Hosts, options.Spares)}
	for range countParsers() {
		created.sinks = append(created.sinks, created.newSink())
	}
	return created
}

// sampleSink buffers the samples of one goroutine.
type sampleSink struct {
	collector *collector
	buffer    []sample
	hostSpans []timeSpan // includes samples that are older than the window

	rowCount         int64
	clampedCount     int64
	hasZonelessTime  bool
	hasInvalidMemory bool
}

func (c *collector) newSink() *sampleSink {
	return &sampleSink{collector: c, hostSpans: slices.Repeat([]timeSpan{emptySpan}, len(c.options.Hosts))}
}

func (s *sampleSink) addSample(added sample) {
	if int(added.host) >= len(s.hostSpans) {
		return // a spare
	}
	s.hostSpans[added.host].merge(timeSpan{added.unixMilli, added.unixMilli})
	s.buffer = append(s.buffer, added)
	if len(s.buffer) == batchSampleCount {
		s.flushBuffer()
	}
}

func (s *sampleSink) flushBuffer() {
	var packed batch
	for _, buffered := range s.buffer {
		packed.newestUnixMilli = max(packed.newestUnixMilli, buffered.unixMilli)
	}
	cutoff := max(packed.newestUnixMilli, s.collector.newestUnixMilli.Load()) - retentionMillis
	retained := slices.DeleteFunc(s.buffer, func(buffered sample) bool { return buffered.unixMilli < cutoff })
	s.buffer = s.buffer[:0]
	if len(retained) == 0 {
		return
	}
	packed.samples = make([]packedSample, len(retained))
	for i, buffered := range retained {
		packed.samples[i] = packed.pack(buffered)
	}
	if slices.ContainsFunc(retained, func(buffered sample) bool { return buffered.memory != 0 }) {
		packed.memory = make([]uint16, len(retained))
		for i, buffered := range retained {
			packed.memory[i] = buffered.memory
		}
	}
	s.collector.addBatch(packed)
}

func (c *collector) addBatch(added batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if added.newestUnixMilli > c.newestUnixMilli.Load() {
		c.newestUnixMilli.Store(added.newestUnixMilli)
		c.batches = slices.DeleteFunc(c.batches, func(old batch) bool {
			return old.newestUnixMilli < added.newestUnixMilli-retentionMillis
		})
	}
	c.batches = append(c.batches, added)
}

// mergeSinks flushes every sink and returns their totals. The parsers must have finished.
func (c *collector) mergeSinks() *sampleSink {
	total := c.newSink()
	for _, sink := range c.sinks {
		sink.flushBuffer()
		for host, span := range sink.hostSpans {
			total.hostSpans[host].merge(span)
		}
		total.rowCount += sink.rowCount
		total.clampedCount += sink.clampedCount
		total.hasInvalidMemory = total.hasInvalidMemory || sink.hasInvalidMemory
		total.hasZonelessTime = total.hasZonelessTime || sink.hasZonelessTime
	}
	c.sinks = nil
	return total
}
