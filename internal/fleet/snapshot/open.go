package snapshot

import (
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"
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

func decodeTopology(ctx context.Context, id string, manifest *Manifest, fetch FetchChunk) (*Snapshot, error) {
	opened := &Snapshot{Fleet: Fleet{Window: manifest.Window}, fetch: fetch}
	parts := []struct {
		digest string
		decode func([]byte) error
	}{
		{manifest.HostsChunk, opened.decodeHosts},
		{manifest.CallsChunk, opened.decodeCalls},
		{manifest.MembershipChunk, opened.decodeMembership},
		{manifest.ConfigChunk, opened.Config.UnmarshalJSON},
	}
	for _, part := range parts {
		if err := decodeChunk(ctx, fetch, part.digest, part.decode); err != nil {
			return nil, fmt.Errorf("open snapshot %s: %w", id, err)
		}
	}
	if err := opened.validateTopology(); err != nil {
		return nil, fmt.Errorf("open snapshot %s: %w", id, err)
	}
	if opened.HostCount() != manifest.HostCount || len(opened.Services) != manifest.ServiceCount || len(opened.Calls) != manifest.CallCount {
		return nil, fmt.Errorf("open snapshot %s: the manifest lists %d hosts, %d services and %d calls; the chunks hold %d, %d and %d",
			id, manifest.HostCount, manifest.ServiceCount, manifest.CallCount, opened.HostCount(), len(opened.Services), len(opened.Calls))
	}
	return opened, opened.setManifest(id, *manifest)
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
	opened, err := decodeTopology(ctx, id, manifest, fetchVerified)
	if err != nil {
		return nil, err
	}
	if manifest.FormatVersion == deltaFormatVersion {
		err = opened.convertDeltaTelemetry(ctx)
	} else {
		opened.PackedCPU = newPackedCPU(&opened.Fleet, manifest.Telemetry)
		err = opened.fetchTelemetry(ctx, opened.PackedCPU.setChunk)
	}
	if err != nil {
		return nil, fmt.Errorf("open snapshot %s: %w", id, err)
	}
	return opened, nil
}

// fetchTelemetry passes every telemetry chunk to decode, which it calls concurrently.
func (s *Snapshot) fetchTelemetry(ctx context.Context, decode func(rangeIndex, blockIndex int, content []byte) error) error {
	blockCount := len(s.splitIntoBlocks())
	return runInParallel(len(s.Manifest.Telemetry)*blockCount, fetchConcurrency, func(index int) error {
		rangeIndex, blockIndex := index/blockCount, index%blockCount
		digest := s.Manifest.Telemetry[rangeIndex].BlockChunks[blockIndex]
		if err := ctx.Err(); err != nil {
			return err
		}
		if s.Manifest.FormatVersion == deltaFormatVersion {
			return decodeChunk(ctx, s.fetch, digest, func(content []byte) error { return decode(rangeIndex, blockIndex, content) })
		}
		chunk, err := s.fetch(ctx, digest)
		if err != nil {
			return err
		}
		if err := decode(rangeIndex, blockIndex, chunk); err != nil {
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
	var ranges [][]Service
	remaining, blocks := s.Services, s.splitIntoBlocks()
	for _, serviceRange := range s.Manifest.Telemetry {
		ranges, remaining = append(ranges, remaining[:serviceRange.ServiceCount]), remaining[serviceRange.ServiceCount:]
	}
	err := s.fetchTelemetry(ctx, func(rangeIndex, blockIndex int, content []byte) error {
		return decodeDeltas(content, ranges[rangeIndex], blocks[blockIndex])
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
