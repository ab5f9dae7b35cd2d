package rollout

// BehindHost is the part of a HostConfig with LackingKeys or BlockedReverts that decides which stages the host can apply.
type BehindHost struct {
	Member
	LackingKeys    []string `json:"lacking_keys"`
	HaltedKeys     []string `json:"halted_keys,omitempty"`
	CatchUpRollout string   `json:"catch_up_rollout,omitempty"`
	BlockedReverts []string `json:"blocked_reverts,omitempty"`
}
