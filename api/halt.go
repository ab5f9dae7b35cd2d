package api

import "time"

// HaltRequest is the body of POST /v1/halts. It has either Rollout or All.
type HaltRequest struct {
	// ID is chosen by the client: 1 to 64 letters, digits, '-' or '_', never used before.
	// Requests with the same ID act once, so a client sends one halt to every server.
	ID      string `json:"id"`
	Rollout string `json:"rollout,omitempty"`
	// All halts every rollout and blocks new ones.
	All bool `json:"all,omitempty"`
	// Reason is optional. No reason may prevent a halt, so a server shortens it to one line of 200 characters.
	Reason string `json:"reason,omitempty"`
}

// Halt is an order to stop pushing.
type Halt struct {
	HaltRequest
	// Committed is false while the answering server holds the halt only in memory.
	Committed bool `json:"committed"`
	// Cleared is true after a resume that named the halt.
	Cleared bool `json:"cleared"`
	// Overridden is true if a revert has exempted its rollback from the halt.
	Overridden bool `json:"overridden,omitempty"`
	// IncidentRollouts holds the rollouts that an incident has exempted from the halt.
	IncidentRollouts []string  `json:"incident_rollouts,omitempty"`
	CreatedBy        string    `json:"created_by,omitempty"`
	CreatedAt        time.Time `json:"created_at,omitzero"`
}

// HaltProgress is a halt with the confirmations that the answering server has received.
type HaltProgress struct {
	Halt
	// AgentCount counts the hosts that are connected, have confirmed, or were connected recently.
	AgentCount     int `json:"agent_count"`
	ConfirmedCount int `json:"confirmed_count"`
	// ConfirmedHosts and UnconfirmedHosts are sorted, and cut to ?limit=N (default 1,000).
	// Only GET /v1/halts/{id} fills them in.
	ConfirmedHosts   []string `json:"confirmed_hosts,omitempty"`
	UnconfirmedHosts []string `json:"unconfirmed_hosts,omitempty"`
}

// HaltList holds the halts that are not cleared.
type HaltList struct {
	Halts []HaltProgress `json:"halts"`
	// IsStale is true if the server reached no majority, so that Halts may lack some and have cleared ones.
	IsStale bool `json:"stale,omitempty"`
}

// ResumeRequest is the body of the resume and revert endpoints. It names the halts to
// clear, so that a delayed request cannot clear a later halt.
type ResumeRequest struct {
	Halts []string `json:"halts"`
}
