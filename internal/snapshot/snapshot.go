package snapshot

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/internal/spec"
)

// minFetchConcurrency keeps chunk requests in flight on machines with few cores.
const minFetchConcurrency = 16

// Snapshot is a fleet with its identity. It is immutable and safe for concurrent use.
type Snapshot struct {
	Fleet
	// ID is the digest of the manifest.
	ID string
	// RecordingDigest covers topology and telemetry only, so it is the same for snapshots that
	// differ in config or pending changes. It seeds the model's random numbers.
	RecordingDigest string
	Manifest        Manifest

	newChunks map[string][]byte
	fetch     FetchChunk
}

// New validates and encodes a fleet, which it retains. executables maps the name of each process
// controller to its executable, and may be nil.
func New(fleet Fleet, executables map[spec.ControllerName][]byte) (*Snapshot, error) {
	if err := fleet.validate(); err != nil {
		return nil, err
	}
	chunks := &chunkSet{chunks: map[string][]byte{}}
	manifest := Manifest{FormatVersion: FormatVersion, ModelVersion: ModelVersion}
	var err error
	if manifest.Recording, err = encodeRecording(&fleet, chunks); err != nil {
		return nil, err
	}
	config, err := json.Marshal(&fleet.Config)
	if err != nil {
		return nil, fmt.Errorf("encode fleet config: %w", err)
	}
	if manifest.ConfigChunk, err = chunks.addContent(config); err != nil {
		return nil, fmt.Errorf("encode fleet config: %w", err)
	}
	if len(executables) > 0 {
		manifest.ControllerDigests = map[spec.ControllerName]string{}
	}
	for name, executable := range executables {
		if manifest.ControllerDigests[name], err = chunks.addContent(executable); err != nil {
			return nil, fmt.Errorf("encode executable of controller %q: %w", name, err)
		}
	}
	base := &Snapshot{Fleet: fleet, newChunks: chunks.chunks}
	if err := base.storeManifest(manifest); err != nil || len(fleet.PendingChanges) == 0 {
		return base, err
	}
	manifest.BaseID, manifest.PendingChanges = base.ID, fleet.PendingChanges
	return base, base.storeManifest(manifest)
}

func encodeRecording(fleet *Fleet, chunks *chunkSet) (Recording, error) {
	recording := Recording{
		Window: fleet.Window, HostCount: fleet.HostCount(), ServiceCount: len(fleet.Services), CallCount: len(fleet.Calls),
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	addChunk := func(digest *string, encode func() []byte) {
		group.Go(func() (err error) {
			*digest, err = chunks.addContent(encode())
			return err
		})
	}
	addChunk(&recording.HostsChunk, fleet.encodeHosts)
	addChunk(&recording.CallsChunk, fleet.encodeCalls)
	addChunk(&recording.MembershipChunk, fleet.encodeMembership)
	blocks := fleet.splitIntoBlocks()
	for _, services := range splitIntoRanges(fleet.Services) {
		digests := make([]string, len(blocks))
		recording.Telemetry = append(recording.Telemetry, TelemetryRange{len(services), digests})
		for i, block := range blocks {
			addChunk(&digests[i], func() []byte { return encodeTelemetry(services, block) })
		}
	}
	err := group.Wait()
	return recording, err
}

// storeManifest encodes manifest as a new chunk and makes it the snapshot's manifest.
func (s *Snapshot) storeManifest(manifest Manifest) error {
	chunk, err := json.Marshal(manifest)
	if err != nil {
		return fmt.Errorf("encode snapshot manifest: %w", err)
	}
	id := ComputeDigest(chunk)
	s.newChunks[id] = chunk
	return s.setManifest(id, manifest)
}

func (s *Snapshot) setManifest(id string, manifest Manifest) error {
	recording, err := json.Marshal(manifest.Recording)
	if err != nil {
		return fmt.Errorf("encode recording: %w", err)
	}
	s.ID, s.RecordingDigest, s.Manifest = id, ComputeDigest(recording), manifest
	s.PendingChanges, s.ControllerDigests = manifest.PendingChanges, manifest.ControllerDigests
	return nil
}

// Derive returns the snapshot with the same recording and config whose pending changes are exactly
// pendingChanges. It shares the receiver's memory, and its only new chunk is its manifest.
func (s *Snapshot) Derive(pendingChanges []spec.Change) (*Snapshot, error) {
	manifest := s.Manifest
	manifest.PendingChanges = slices.Clone(pendingChanges)
	if len(pendingChanges) == 0 {
		manifest.BaseID = ""
	} else if manifest.BaseID == "" {
		manifest.BaseID = s.ID
	}
	derived := &Snapshot{Fleet: s.Fleet, newChunks: map[string][]byte{}, fetch: s.FetchChunk}
	return derived, derived.storeManifest(manifest)
}

// Chunks returns, by digest, the chunks that New, Build or Derive created for this snapshot. The
// manifest is the entry for ID. It is empty for an opened snapshot. Callers must not modify it.
func (s *Snapshot) Chunks() map[string][]byte { return s.newChunks }

// FetchChunk returns any chunk of the snapshot, from memory or from the source that it was opened from.
func (s *Snapshot) FetchChunk(ctx context.Context, digest string) ([]byte, error) {
	if chunk, found := s.newChunks[digest]; found {
		return chunk, nil
	}
	if s.fetch == nil {
		return nil, fmt.Errorf("snapshot %s has no chunk %s: %w", s.ID, digest, fs.ErrNotExist)
	}
	return s.fetch(ctx, digest)
}

// ReadExecutable returns the pinned executable of a process controller.
func (s *Snapshot) ReadExecutable(ctx context.Context, controllerName spec.ControllerName) ([]byte, error) {
	digest, found := s.ControllerDigests[controllerName]
	if !found {
		return nil, fmt.Errorf("snapshot %s has no executable for controller %q", s.ID, controllerName)
	}
	var executable []byte
	err := decodeChunk(ctx, s.FetchChunk, digest, func(content []byte) error {
		executable = content
		return nil
	})
	return executable, err
}

// OpenManifest fetches and decodes only the manifest of a snapshot.
func OpenManifest(ctx context.Context, id string, fetch FetchChunk) (*Manifest, error) {
	chunk, err := fetchVerified(ctx, fetch, id)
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
	opened := &Snapshot{Fleet: Fleet{Window: manifest.Window}, fetch: fetch}
	parts := []struct {
		digest string
		decode func([]byte) error
	}{
		{manifest.HostsChunk, opened.decodeHosts},
		{manifest.CallsChunk, opened.decodeCalls},
		{manifest.MembershipChunk, opened.decodeMembership},
		{manifest.ConfigChunk, func(content []byte) error { return json.Unmarshal(content, &opened.Config) }},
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
	opened, err := OpenTopology(ctx, id, fetch)
	if err != nil {
		return nil, err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(max(minFetchConcurrency, runtime.GOMAXPROCS(0)))
	blocks := opened.splitIntoBlocks()
	remaining := opened.Services
	for _, serviceRange := range opened.Manifest.Telemetry {
		services := remaining[:serviceRange.ServiceCount]
		remaining = remaining[serviceRange.ServiceCount:]
		for i := range services {
			services[i].CPU = make([]uint16, opened.SampleCount*len(services[i].Slots))
		}
		for i, digest := range serviceRange.BlockChunks {
			group.Go(func() error {
				if err := groupContext.Err(); err != nil {
					return err
				}
				return decodeChunk(groupContext, fetch, digest, func(content []byte) error {
					return decodeTelemetry(content, services, blocks[i])
				})
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("open snapshot %s: %w", id, err)
	}
	return opened, nil
}
