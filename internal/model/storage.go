package model

import (
	"unsafe"

	"github.com/kobaltline/twin/internal/base/spill"
	"github.com/kobaltline/twin/internal/model/traffic"
	"github.com/kobaltline/twin/internal/model/vec"
)

// streamedWindowBytes is about the size of one read of a block's telemetry.
const streamedWindowBytes = 16 << 10

// Storage says where a Prepared keeps the data that grows with the telemetry. The zero value is the heap. It affects no
// result.
type Storage struct {
	// File holds the columns of each block from its first use on. Runs read a few samples at a time.
	File *spill.File
	// IsDivided marks a fleet that is too large for this process, which should therefore execute only some shards of a
	// run. The recorded spans are then in File too.
	IsDivided bool
}

// IsDivided returns Storage.IsDivided.
func (p *Prepared) IsDivided() bool { return p.storage.IsDivided }

// viewElements reverses viewBytes.
func viewElements[T any](data []byte) []T {
	var element T
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(data))), len(data)/int(unsafe.Sizeof(element)))
}

func (s Storage) storeSpans(spans []SpanMetrics) spill.Section {
	if !s.IsDivided {
		s.File = nil
	}
	return s.File.Store(viewBytes(spans))
}

// storedTelemetry is a blockTelemetry in its Storage.
type storedTelemetry struct {
	columns   spill.Section
	rowStarts []int
}

func (s Storage) storeTelemetry(telemetry *blockTelemetry) storedTelemetry {
	return storedTelemetry{s.File.Store(viewBytes(telemetry.columns)), telemetry.rowStarts}
}

func (t storedTelemetry) loadColumns() *blockTelemetry {
	return &blockTelemetry{columns: viewElements[vec.ShortColumn](t.columns.Load()), rowStarts: t.rowStarts}
}

// streamedTelemetry is the sampleSource of one shard's block in Storage.File.
type streamedTelemetry struct {
	stored      spill.Section
	sampleBytes int
	// window holds the samples from firstSample to just before endSample.
	window                 blockTelemetry
	firstSample, endSample int
}

func (t storedTelemetry) newStream() *streamedTelemetry {
	columnCount := t.rowStarts[len(t.rowStarts)-1]
	sampleBytes := columnCount * int(unsafe.Sizeof(vec.ShortColumn{}))
	columns := make([]vec.ShortColumn, columnCount*max(streamedWindowBytes/sampleBytes, 1))
	return &streamedTelemetry{stored: t.columns, sampleBytes: sampleBytes, window: blockTelemetry{columns: columns, rowStarts: t.rowStarts}}
}

func (t *streamedTelemetry) selectSample(index int, block *traffic.Block) *traffic.Sample {
	window, windowIndex := t.loadWindow(index)
	return window.selectSample(windowIndex, block)
}

// loadWindow returns columns that hold a sample, and its index in them.
func (t *streamedTelemetry) loadWindow(index int) (window *blockTelemetry, windowIndex int) {
	if index < t.firstSample || index >= t.endSample {
		buffer, offset := viewBytes(t.window.columns), index*t.sampleBytes
		buffer = buffer[:min(len(buffer), t.stored.Len()-offset)]
		t.firstSample, t.endSample = index, index // The window stays empty if the read fails.
		t.stored.CopyTo(buffer, offset)
		t.endSample += len(buffer) / t.sampleBytes
	}
	return &t.window, index - t.firstSample
}
