package snapshot

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kobaltline/twin/api/spec"
)

// FormatVersion is the latest version of the manifest and of every chunk encoding. It adds only the machines chunk to
// rangeFormatVersion, which a new snapshot without machines has, so that its ID stays.
const FormatVersion = 4

const rangeFormatVersion = 3

// maxClockSkew is how far the recording machine's clock may be ahead of the validating machine's.
const maxClockSkew = time.Minute

// Manifest lists the chunks of a snapshot. It is stored as an uncompressed JSON chunk, whose digest
// is the snapshot ID.
type Manifest struct {
	FormatVersion int `json:"format_version"`
	ModelVersion  int `json:"model_version"`
	Recording
	// RecordingDigest is Snapshot.RecordingDigest. It is empty in format version 1.
	RecordingDigest string `json:"recording_digest,omitempty"`
	ConfigChunk     string `json:"config_chunk"`
	// ControllerDigests maps the name of each process controller to the chunk that holds its executable.
	ControllerDigests map[spec.ControllerName]string `json:"controller_chunks,omitempty"`
	// BaseID is the ID of the same snapshot without its mix; empty if it has none.
	BaseID string `json:"base_id,omitempty"`
	// PendingChanges is set only in snapshots of model versions below 5.
	PendingChanges []json.RawMessage `json:"pending_changes,omitempty"`
	Mix            StoredMix         `json:"mix,omitzero"`
}

// Recording is the part of a manifest that describes topology and telemetry.
type Recording struct {
	Window
	HostCount    int `json:"host_count"`
	ServiceCount int `json:"service_count"`
	CallCount    int `json:"call_count"`
	// IndexChunk holds the zones, the spares and the names of the services.
	IndexChunk string `json:"index_chunk,omitempty"`
	// MachinesChunk holds the shared machines, and each service's request and placement. It is empty without machines.
	MachinesChunk string `json:"machines_chunk,omitempty"`
	// Before format version 3, these chunks describe the whole fleet, and the ranges have only telemetry.
	TopologyChunks
	Telemetry []ServiceRange `json:"telemetry"`
}

func (r *Recording) computeDigest() (string, error) {
	encoded, err := json.Marshal(r)
	if err != nil {
		return "", fmt.Errorf("encode recording: %w", err)
	}
	return ComputeDigest(encoded), nil
}

// TopologyChunks names the chunks that describe some services, without their CPU samples.
type TopologyChunks struct {
	HostsChunk string `json:"hosts_chunk,omitempty"`
	// CallsChunk holds the calls that the services make.
	CallsChunk string `json:"calls_chunk,omitempty"`
	// MembershipChunk holds what changes with every slide of the window.
	MembershipChunk string `json:"membership_chunk,omitempty"`
}

// ServiceRange holds everything about consecutive services.
type ServiceRange struct {
	ServiceCount int `json:"service_count"`
	TopologyChunks
	// BlockChunks holds the CPU samples, in the order of time.
	BlockChunks []string `json:"block_chunks"`
}

// hasRangeTopology reports whether the topology is split by service range, as it is from format version 3 on.
func (m *Manifest) hasRangeTopology() bool { return m.FormatVersion >= rangeFormatVersion }

// splitIntoChunks returns the samples of each of a range's BlockChunks.
func (m *Manifest) splitIntoChunks() []sampleBlock {
	if m.hasRangeTopology() {
		return m.splitAtMultiples(chunkMillis)
	}
	return m.splitIntoBlocks()
}

// DecodeManifest parses and validates a stored manifest.
func DecodeManifest(chunk []byte) (*Manifest, error) {
	manifest := &Manifest{}
	if err := json.Unmarshal(chunk, manifest); err != nil {
		return nil, fmt.Errorf("decode snapshot manifest: %w", err)
	}
	if err := manifest.validate(); err != nil {
		return nil, fmt.Errorf("invalid snapshot manifest: %w", err)
	}
	return manifest, nil
}

func (m *Manifest) validate() error {
	if m.FormatVersion < deltaFormatVersion || m.FormatVersion > FormatVersion {
		return fmt.Errorf("format_version is %d; this binary reads versions %d to %d", m.FormatVersion, deltaFormatVersion, FormatVersion)
	}
	if m.FormatVersion != deltaFormatVersion && !isDigest(m.RecordingDigest) {
		return fmt.Errorf("recording_digest %.80q is not a hexadecimal SHA-256", m.RecordingDigest)
	}
	if (m.MachinesChunk != "") != (m.FormatVersion > rangeFormatVersion) {
		return fmt.Errorf("format_version is %d and machines_chunk is %.80q; expected that chunk exactly in version %d", m.FormatVersion, m.MachinesChunk, FormatVersion)
	}
	if err := validateSize(m.Window, m.HostCount, m.ServiceCount, m.CallCount); err != nil {
		return err
	}
	blockCount := len(m.splitIntoChunks())
	remainingServices := m.ServiceCount
	for i, serviceRange := range m.Telemetry {
		if serviceRange.ServiceCount < 1 || serviceRange.ServiceCount > remainingServices {
			return fmt.Errorf("telemetry range %d has service_count %d; expected 1 to %d",
				i, serviceRange.ServiceCount, remainingServices)
		}
		if len(serviceRange.BlockChunks) != blockCount {
			return fmt.Errorf("telemetry range %d has %d chunks; expected %d", i, len(serviceRange.BlockChunks), blockCount)
		}
		remainingServices -= serviceRange.ServiceCount
	}
	if remainingServices != 0 {
		return fmt.Errorf("%d services have no telemetry range", remainingServices)
	}
	for _, digest := range m.ChunkDigests() {
		if !isDigest(digest) {
			return fmt.Errorf("chunk digest %q is not a hexadecimal SHA-256", digest)
		}
	}
	return nil
}

// ChunkDigests returns the digest of every chunk that the manifest references, sorted and without
// duplicates. The manifest's own digest is not among them.
func (m *Manifest) ChunkDigests() []string {
	digests := []string{m.ConfigChunk, m.IndexChunk}
	if !m.hasRangeTopology() {
		digests = []string{m.ConfigChunk, m.HostsChunk, m.CallsChunk, m.MembershipChunk}
	}
	if m.MachinesChunk != "" {
		digests = append(digests, m.MachinesChunk)
	}
	digests = slices.Concat(digests, m.Mix.PushChunks, m.Mix.StageChunks)
	for _, process := range slices.AppendSeq(slices.Collect(maps.Values(m.Mix.Controllers)), maps.Values(m.Mix.AcceptedControllers)) {
		if !process.IsStock() {
			digests = append(digests, process.Digest)
		}
	}
	digests = slices.AppendSeq(digests, maps.Values(m.ControllerDigests))
	for _, serviceRange := range m.Telemetry {
		digests = append(digests, serviceRange.BlockChunks...)
		if m.hasRangeTopology() {
			digests = append(digests, serviceRange.HostsChunk, serviceRange.CallsChunk, serviceRange.MembershipChunk)
		}
	}
	slices.Sort(digests)
	return slices.Compact(digests)
}

// CheckNotInFuture returns an error if the recording ends after now. It allows for clock skew and
// for the rounding of timestamps to the sampling grid.
func (w Window) CheckNotInFuture(now time.Time) error {
	tolerance := maxClockSkew + time.Duration(w.Interval/2)*time.Millisecond
	if w.EndTime().After(now.Add(tolerance)) {
		return fmt.Errorf("the recording ends at %s, which is in the future (the time is %s); check the timestamps' time zone",
			w.EndTime().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return nil
}
