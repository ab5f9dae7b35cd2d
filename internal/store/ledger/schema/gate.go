package schema

import "time"

// ScenarioReference names one requested scenario of a rehearsal.
type ScenarioReference struct {
	Name   string `json:"name"`
	Digest string `json:"digest"`
}

// BuiltInScenarios is the proposer's built-in set. Commands carry it, because replicas of
// different releases must reach the same decision.
type BuiltInScenarios struct {
	// Required applies if the policy lists no scenarios.
	Required []ScenarioReference `json:"required"`
	// Rollback must pass before a rollout starts, whatever the policy lists.
	Rollback ScenarioReference `json:"rollback"`
}

// Approval is an operator's consent to one change from given old values.
type Approval struct {
	Rehearsal  string    `json:"rehearsal"`
	Reason     string    `json:"reason"`
	ApprovedBy string    `json:"approved_by"`
	ExpiresAt  time.Time `json:"expires_at"`
	// DriftedServices holds the services whose drift the operator knew of, sorted.
	DriftedServices []string `json:"drifted_services,omitempty"`
	// UnmonitoredServices holds the services that the operator knew to have no series, sorted. It is empty before ledger version 4.
	UnmonitoredServices []string `json:"unmonitored_services,omitempty"`
}
