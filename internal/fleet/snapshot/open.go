package snapshot

import (
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/internal/base/spill"
)

// fetchConcurrency is the number of telemetry chunks that are requested at a time.
const fetchConcurrency = 16

// OpenManifest fetches and decodes only the manifest of a snapshot.
func OpenManifest(ctx context.Context, id string, fetch FetchChunk) (*Manifest, error) {
	chunk, err := fetch.fetchVerified(ctx, id)
	if err != nil {
		return nil, err
	}
	return DecodeManifest(chunk)
}

// OpenTopology decodes a stored snapshot without its CPU samples, which are most of its bytes.
func OpenTopology(ctx context.Context, id string, fetch FetchChunk) (*Snapshot, error) {
	manifest, err := OpenManifest(ctx, id, fetch)
	if err != nil {
		return nil, err
	}
	return decodeTopology(ctx, id, manifest, fetch.fetchVerified)
}

// Open decodes a stored snapshot, verifying every chunk against its digest. Controller executables
// are fetched only by ReadExecutable.
func Open(ctx context.Context, id string, fetch FetchChunk) (*Snapshot, error) {
	manifest, err := OpenManifest(ctx, id, fetch)
	if err != nil {
		return nil, err
	}
	opened, err := OpenPacked(ctx, id, manifest, fetch.fetchVerified)
	if err != nil {
		return nil, err
	}
	return opened, runInParallel(len(opened.Services), runtime.GOMAXPROCS(0), func(service int) error {
		opened.Services[service].CPU = opened.PackedCPU.unpackService(service)
		return ctx.Err()
	})
}

// OpenPacked decodes what runs read: everything except Service.CPU. manifest is the result of
// OpenManifest for id. fetchVerified must check each chunk against its digest, and the snapshot
// retains the telemetry chunks that it returns.
func OpenPacked(ctx context.Context, id string, manifest *Manifest, fetchVerified FetchChunk) (*Snapshot, error) {
	return OpenSpilled(ctx, id, manifest, fetchVerified, nil)
}

// OpenSpilled is OpenPacked with the CPU samples in file, unless that is nil or the format version is 1. It then
// retains no chunk, and a service's samples are in memory only while they are read.
func OpenSpilled(ctx context.Context, id string, manifest *Manifest, fetchVerified FetchChunk, file *spill.File) (*Snapshot, error) {
	opened, err := decodeTopology(ctx, id, manifest, fetchVerified)
	if err != nil {
		return nil, err
	}
	if err := opened.loadTelemetry(ctx, file); err != nil {
		return nil, fmt.Errorf("open snapshot %s: %w", id, err)
	}
	return opened, nil
}

func (s *Snapshot) loadTelemetry(ctx context.Context, file *spill.File) error {
	if s.Manifest.FormatVersion == deltaFormatVersion {
		return s.convertDeltaTelemetry(ctx)
	}
	s.PackedCPU = newPackedCPU(&s.Fleet, s.Manifest.Telemetry)
	if file == nil {
		return s.fetchTelemetry(ctx, s.Manifest.listRanges(), s.PackedCPU.setChunk)
	}
	for _, located := range s.Manifest.listRanges() {
		if err := s.fetchTelemetry(ctx, []locatedRange{located}, s.PackedCPU.setChunk); err != nil {
			return err
		}
		s.PackedCPU.spillRange(located.index, file)
	}
	return nil
}

// telemetryDecoder handles the chunk that holds some samples of a service range.
type telemetryDecoder func(rangeIndex int, samples sampleBlock, content []byte) error

// fetchTelemetry passes every telemetry chunk of ranges to decode, which it calls concurrently.
func (s *Snapshot) fetchTelemetry(ctx context.Context, ranges []locatedRange, decode telemetryDecoder) error {
	spans := s.Manifest.splitIntoChunks()
	return runInParallel(len(ranges)*len(spans), fetchConcurrency, func(index int) error {
		located, chunkIndex := ranges[index/len(spans)], index%len(spans)
		digest := located.BlockChunks[chunkIndex]
		if err := ctx.Err(); err != nil {
			return err
		}
		if s.Manifest.FormatVersion == deltaFormatVersion {
			return decodeChunk(ctx, s.fetch, digest, func(content []byte) error { return decode(located.index, spans[chunkIndex], content) })
		}
		chunk, err := s.fetch(ctx, digest)
		if err != nil {
			return err
		}
		if err := decode(located.index, spans[chunkIndex], chunk); err != nil {
			return fmt.Errorf("decode chunk %s: %w", digest, err)
		}
		return nil
	})
}

// convertDeltaTelemetry sets PackedCPU from chunks of format version 1.
func (s *Snapshot) convertDeltaTelemetry(ctx context.Context) error {
	for i := range s.Services {
		s.Services[i].CPU = make([]uint16, s.SampleCount*len(s.Services[i].Slots))
	}
	ranges := s.Manifest.listRanges()
	err := s.fetchTelemetry(ctx, ranges, func(rangeIndex int, samples sampleBlock, content []byte) error {
		return decodeDeltas(content, ranges[rangeIndex].selectServices(&s.Fleet), samples)
	})
	if err == nil {
		_, err = s.packTelemetry(&chunkSet{})
	}
	for i := range s.Services {
		s.Services[i].CPU = nil
	}
	return err
}

// runInParallel calls run for the indexes below count, in ascending order of their start, until a call fails.
func runInParallel(count, concurrency int, run func(index int) error) error {
	group, failure := errgroup.WithContext(context.Background())
	group.SetLimit(concurrency)
	for index := 0; index < count && failure.Err() == nil; index++ {
		group.Go(func() error { return run(index) })
	}
	return group.Wait()
}
