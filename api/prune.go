package api

// PruneRequest is the body of POST /v1/snapshots/prune. The response lists the deleted recordings.
type PruneRequest struct {
	// OlderThanSeconds is the least time since the end of a recording.
	OlderThanSeconds float64 `json:"older_than_seconds"`
	// EndedRollouts also deletes the snapshots on which ended rollouts passed.
	EndedRollouts bool `json:"ended_rollouts,omitempty"`
	DryRun        bool `json:"dry_run,omitempty"`
}
