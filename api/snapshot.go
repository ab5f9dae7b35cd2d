package api

import (
	"time"

	"github.com/kobaltline/twin/api/spec"
)

// Snapshot describes a stored snapshot.
type Snapshot struct {
	ID             string    `json:"id"`
	RecordingStart time.Time `json:"recording_start"`
	RecordingEnd   time.Time `json:"recording_end"`
	CreatedAt      time.Time `json:"created_at"`
	HostCount      int       `json:"host_count"`
	ServiceCount   int       `json:"service_count"`
	CallCount      int       `json:"call_count"`
	ModelVersion   int       `json:"model_version"`
	// BaseID is set on a snapshot that was derived for pending changes.
	BaseID string `json:"base_id,omitempty"`
	// ReplacedControllers names the controllers that differ from those of the previous recording.
	ReplacedControllers []spec.ControllerName `json:"replaced_controllers,omitempty"`
}

// SnapshotList holds snapshots, the latest recording first.
type SnapshotList struct {
	Snapshots []Snapshot `json:"snapshots"`
}

// SnapshotRequest is the body of POST /v1/snapshots, /v1/snapshots/announce and /v1/snapshots/warm. ID is
// the digest of a manifest.
type SnapshotRequest struct {
	ID string `json:"id"`
}

// ChunkList is the request and the response of POST /v1/chunks/missing.
type ChunkList struct {
	Digests []string `json:"digests"`
}

// SnapshotUpload is a stored snapshot with the amount of data that was sent for it.
type SnapshotUpload struct {
	Snapshot
	TotalChunks    int   `json:"total_chunks"`
	UploadedChunks int   `json:"uploaded_chunks"`
	TotalBytes     int64 `json:"total_bytes"`
	UploadedBytes  int64 `json:"uploaded_bytes"`
	// WarmingSeconds is the time between the upload and the storing of the snapshot, in which the workers prepared it.
	WarmingSeconds float64 `json:"warming_seconds"`
}

// WarmingStatus is the response of POST /v1/snapshots/warm.
type WarmingStatus struct {
	// Finished is true if the recording is warm, or if a delay would not help.
	Finished bool `json:"finished"`
}
