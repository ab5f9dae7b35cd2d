package api

import "time"

// WebhookSignatureHeader holds "sha256=" and the hexadecimal HMAC-SHA256 of a webhook's body, if the server has a secret.
const WebhookSignatureHeader = "X-Twin-Signature"

// EventRehearsalFinished is the Event of a WebhookMessage with a Rehearsal.
const EventRehearsalFinished = "rehearsal_finished"

// WebhookMessage is the body of one webhook request. It has one of History, Rehearsal and Approval.
type WebhookMessage struct {
	// ID is the same in each repetition of a message.
	ID string `json:"id"`
	// Event is EventRehearsalFinished, EventApprovalNeeded or a HistoryEvent.Action.
	Event string    `json:"event"`
	Time  time.Time `json:"time"`
	// Text is one line for a chat channel. It has only names and IDs, and no text that a proposer wrote.
	Text      string            `json:"text"`
	History   *HistoryEvent     `json:"history,omitempty"`
	Rehearsal *RehearsalSummary `json:"rehearsal,omitempty"`
	Approval  *PendingApproval  `json:"approval,omitempty"`
}
