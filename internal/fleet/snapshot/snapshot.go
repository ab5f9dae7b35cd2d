package snapshot

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"

	"github.com/kobaltline/twin/api/spec"
)

// Snapshot is a fleet with its identity. It is immutable and safe for concurrent use.
type Snapshot struct {
	Fleet
	// ID is the digest of the manifest.
	ID string
	// RecordingDigest covers topology and telemetry only, so it is the same for snapshots that
	// differ in config or mix. It seeds the model's random numbers.
	RecordingDigest string
	Manifest        Manifest

	// givenControllers is Config.Controllers without the upgrades of the mix.
	givenControllers map[spec.ControllerName]spec.ControllerProcess
	newChunks        map[string][]byte
	fetch            FetchChunk
}

// New validates and encodes a fleet, which it retains. executables maps the name of each process
// controller to its executable, and may be nil.
func New(fleet Fleet, executables map[spec.ControllerName][]byte) (*Snapshot, error) {
	if err := fleet.validate(); err != nil {
		return nil, err
	}
	chunks := &chunkSet{chunks: map[string][]byte{}}
	manifest, err := encodeRecording(&fleet, chunks)
	if err != nil {
		return nil, err
	}
	fleet.Config = fleet.Config.RedactSettings()
	fleet.Config.Overrides = nil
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
	base := &Snapshot{Fleet: fleet, givenControllers: fleet.Config.Controllers, newChunks: chunks.chunks}
	return base, base.storeManifest(manifest)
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

func (s *Snapshot) setManifest(id string, manifest Manifest) (err error) {
	s.ID, s.RecordingDigest, s.Manifest = id, manifest.RecordingDigest, manifest
	s.applyUpgrades()
	if manifest.FormatVersion == deltaFormatVersion {
		s.RecordingDigest, err = manifest.computeDigest()
	}
	return err
}

// Chunks returns, by digest, the chunks that New, Build or DeriveMix created for this snapshot. The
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

// ReadExecutable returns the controller executable in a chunk.
func (s *Snapshot) ReadExecutable(ctx context.Context, digest string) ([]byte, error) {
	return fetchContent(ctx, FetchChunk(s.FetchChunk).fetchVerified, digest)
}
