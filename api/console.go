package api

import "time"

// Activity is the simulation work of the cluster.
type Activity struct {
	// Tasks lists the task attempts that have run longest, oldest first.
	Tasks []RunningTask `json:"tasks"`
	// The counters sum the verdicts that workers have reported to the current leader.
	EventsCommitted int64 `json:"events_committed"`
	EventsExecuted  int64 `json:"events_executed"`
	Rollbacks       int64 `json:"rollbacks"`
}

// RunningTask is one attempt to evaluate a scenario.
type RunningTask struct {
	PendingScenario
	// Rehearsal is an ID. It is empty for background work: control runs of a new snapshot, and audits.
	Rehearsal      string  `json:"rehearsal,omitempty"`
	ElapsedSeconds float64 `json:"elapsed_seconds"`
	// PeerCount counts the other workers that host partitions of the task.
	PeerCount int `json:"peer_count"`
	// Rollbacks covers the completed runs.
	Rollbacks uint64 `json:"rollbacks"`
}

// SignInCode stands for a token in a link to the web console. Only the server that
// issued it accepts it, and only once.
type SignInCode struct {
	Code      string    `json:"code"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}
