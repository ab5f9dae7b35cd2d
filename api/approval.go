package api

// EventApprovalNeeded is the Event of a WebhookMessage with a PendingApproval.
const EventApprovalNeeded = "approval_needed"

// ApprovalResult is the response of POST /v1/rehearsals/{id}/approve.
type ApprovalResult struct {
	Approval
	// AwaitedTeams holds the teams whose approval the submitter's start still needs.
	AwaitedTeams []string `json:"awaited_teams,omitempty"`
	// Scope is the Admission.ApprovalScope that was approved.
	Scope []string `json:"scope,omitempty"`
	// HasManifests is that of the rehearsal.
	HasManifests bool `json:"has_manifests,omitempty"`
}

// Ownership is what the policy's teams say about a passed rehearsal.
type Ownership struct {
	// AwaitedTeams is that of ApprovalResult. The name "operators" stands for the services without an owner.
	AwaitedTeams []string `json:"awaited_teams,omitempty"`
	ApprovedBy   []string `json:"approved_by,omitempty"`
	// ApprovalRefusal and StartRefusal say why the caller may not approve or start.
	ApprovalRefusal string `json:"approval_refusal,omitempty"`
	StartRefusal    string `json:"start_refusal,omitempty"`
}

// PendingApproval is a passed change that waits for an approval.
type PendingApproval struct {
	Rehearsal    RehearsalSummary `json:"rehearsal"`
	AwaitedTeams []string         `json:"awaited_teams"`
	// Scope lists what the approval would allow, beside the change itself.
	Scope []string `json:"scope,omitempty"`
}

// PendingApprovalList is the body of GET /v1/approvals, newest first.
type PendingApprovalList struct {
	Approvals []PendingApproval `json:"approvals"`
}

// RolloutOwnership says who may resume, revert and abort a rollout.
type RolloutOwnership struct {
	// Teams holds the owners of its services. IsOwner is true if the caller owns all of them.
	Teams   []string `json:"teams"`
	IsOwner bool     `json:"is_owner"`
}
