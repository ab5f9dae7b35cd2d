package rollout

// Fallback is the value that a host had before a write with which it skipped a completed rollout.
// A revert may return the host to that value instead of the skipped one.
type Fallback struct {
	Value Value `json:"value,omitempty"`
	// Rollout had given the host Value. It is empty for the host's own value.
	Rollout string `json:"rollout,omitempty"`
	// Sequence is that of the setting that overwrote Value.
	Sequence uint64 `json:"sequence"`
	// OverwrittenBy is the ID of the rollout whose forward stage made the write. It is empty after a catch-up or a join.
	OverwrittenBy string `json:"overwritten_by,omitempty"`
	// WasWaiting is true if the host was then waiting for a catch-up stage, to which the rollback of OverwrittenBy returns it.
	WasWaiting bool `json:"waiting,omitempty"`
	// HoldersDigest is the result of computeHoldersDigest before the write.
	HoldersDigest uint64 `json:"holders_digest,omitempty"`
}
