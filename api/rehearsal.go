package api

import (
	"slices"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/api/verdict"
)

// Priority orders the queue: a lower priority runs only on otherwise idle cores.
type Priority string

// Priorities, highest first.
const (
	// PriorityIncident is that of the gate's rehearsals for RolloutRequest.Incident. No client may ask for it.
	PriorityIncident Priority = "incident"
	PriorityUrgent   Priority = "urgent"
	PriorityNormal   Priority = "normal"
	PriorityBatch    Priority = "batch"
)

// SourceFile is the unparsed text of a YAML file. Errors cite Name and a line.
type SourceFile struct {
	Name string `json:"name"`
	Text string `json:"text"`
}

// RunOptions select how verdicts are computed. They never affect a verdict.
type RunOptions struct {
	// Engine is "optimistic" (the default), "conservative" or "sequential".
	Engine string `json:"engine,omitempty"`
	// Partitions per run; zero lets the worker choose.
	Partitions int `json:"partitions,omitempty"`
	// NoReuse executes every event again and compares with any saved verdict.
	NoReuse bool `json:"no_reuse,omitempty"`
	// Speed is virtual seconds per wall-clock second; zero is unpaced.
	Speed float64 `json:"speed,omitempty"`
}

// RehearsalRequest is the body of POST /v1/rehearsals. It has either Change or ChangeFile.
type RehearsalRequest struct {
	Change     *spec.Change `json:"change,omitempty"`
	ChangeFile *SourceFile  `json:"change_file,omitempty"`
	// Manifests gives the change. Change or ChangeFile may then add edits of other services.
	Manifests *Manifests `json:"manifests,omitempty"`
	// Snapshot is an ID or a unique prefix; empty selects the latest recording.
	Snapshot string `json:"snapshot,omitempty"`
	// Scenarios replaces the policy's scenarios.
	Scenarios []spec.Scenario `json:"scenarios,omitempty"`
	// ScenarioNames selects a subset; empty selects all.
	ScenarioNames []string `json:"scenario_names,omitempty"`
	Priority      Priority `json:"priority,omitempty"`
	// TimeoutSeconds after submission, the server cancels the rehearsal; zero is no timeout.
	TimeoutSeconds float64 `json:"timeout_seconds,omitempty"`
	RunOptions
}

// RehearsalStatus is the state of a rehearsal.
type RehearsalStatus string

// Rehearsal states. Pass and fail require a saved verdict for every requested scenario.
const (
	StatusQueued     RehearsalStatus = "queued"
	StatusRunning    RehearsalStatus = "running"
	StatusIncomplete RehearsalStatus = "incomplete"
	StatusPass       RehearsalStatus = "pass"
	StatusFail       RehearsalStatus = "fail"
)

// IsFinal reports whether a rehearsal with this status has ended.
func (s RehearsalStatus) IsFinal() bool { return s != StatusQueued && s != StatusRunning }

// RehearsalSummary is a rehearsal without its verdicts.
type RehearsalSummary struct {
	ID string `json:"id"`
	// Change and Snapshot are content digests.
	Change         string          `json:"change"`
	ChangeName     string          `json:"change_name"`
	Snapshot       string          `json:"snapshot"`
	Status         RehearsalStatus `json:"status"`
	Submitter      string          `json:"submitter"`
	Priority       Priority        `json:"priority"`
	SubmittedAt    time.Time       `json:"submitted_at"`
	ScenarioCount  int             `json:"scenario_count"`
	ElapsedSeconds float64         `json:"elapsed_seconds"`
	// CPUSeconds counts all work done for this rehearsal, control runs included.
	CPUSeconds float64 `json:"cpu_seconds"`
	// PendingCount counts the scenarios without a verdict, until the rehearsal ends.
	PendingCount int `json:"pending_count,omitempty"`
	// Partial is true if the requested scenarios lack one that the current policy requires.
	Partial bool `json:"partial,omitempty"`
	// FailedElsewhere is true for a partial pass whose change has failed a required scenario on the same snapshot.
	FailedElsewhere bool `json:"failed_elsewhere,omitempty"`
	// Author and PullRequest are those that the change states.
	Author      string `json:"author,omitempty"`
	PullRequest string `json:"pull_request,omitempty"`
	// NeedsApproval is true for a pass whose change has an unverified key or an `accept`, whether or not it has been approved.
	NeedsApproval bool `json:"needs_approval,omitempty"`
	// Approved is true with NeedsApproval while the change has an unexpired approval or an unfinished rollout.
	Approved bool `json:"approved,omitempty"`
	// HasManifests is true for a review of Kubernetes objects, or only of unrendered files, which is applied instead of started.
	HasManifests bool `json:"has_manifests,omitempty"`
	// Error says why the status is StatusIncomplete.
	Error *Error `json:"error,omitempty"`
}

// DescribeStatus returns the status for people. A pass that allows no rollout must not look like one that does.
func (s *RehearsalSummary) DescribeStatus() string {
	switch {
	case s.FailedElsewhere:
		return "failed elsewhere"
	case s.Status == StatusPass && s.Partial:
		return "partial pass"
	case s.NeedsApproval && !s.Approved:
		return "needs approval"
	}
	return string(s.Status)
}

// Rehearsal is the result, or the progress so far, of one submission.
type Rehearsal struct {
	RehearsalSummary
	// Assessment is empty while a requested scenario has no verdict.
	verdict.Assessment
	// MissingRequired names the policy's scenarios that have no verdict.
	MissingRequired []string `json:"missing_required"`
	// OtherFailures holds those of MissingRequired that the change has failed on this snapshot in another rehearsal.
	OtherFailures []OtherFailure `json:"other_failures,omitempty"`
	// Verdicts are in the order of the requested scenarios.
	Verdicts []Verdict `json:"verdicts"`
	// Pending lists the requested scenarios that have no verdict.
	Pending []PendingScenario `json:"pending,omitempty"`
	// FirstFailureSeconds is the time from the submission until a failing verdict was saved, if one was.
	FirstFailureSeconds *float64 `json:"first_failure_seconds,omitempty"`
	// ProvisionalFailures names the failed scenarios of an unfinished rehearsal that a narrower envelope or smaller stages may pass.
	ProvisionalFailures []string `json:"provisional_failures,omitempty"`
}

// ListFinalVerdicts returns the verdicts other than the provisional failures.
func (r *Rehearsal) ListFinalVerdicts() []Verdict {
	return slices.DeleteFunc(slices.Clone(r.Verdicts), func(judged Verdict) bool { return slices.Contains(r.ProvisionalFailures, judged.Scenario) })
}

// OtherFailure is a saved failing verdict, reduced to its first violation.
type OtherFailure struct {
	Scenario  string            `json:"scenario"`
	Violation verdict.Violation `json:"violation"`
}

// PendingScenario is the progress of a scenario without a verdict.
type PendingScenario struct {
	Scenario string `json:"scenario"`
	// Worker is the address of the worker that evaluates it; empty if none does.
	Worker        string `json:"worker,omitempty"`
	RunsCompleted int    `json:"runs_completed"`
	// GVTFraction is the committed share of the least advanced active run.
	GVTFraction float64 `json:"gvt_fraction"`
}

// RehearsalInput holds what is needed to execute a rehearsal again.
type RehearsalInput struct {
	Snapshot  string          `json:"snapshot"`
	Change    spec.Change     `json:"change"`
	Scenarios []spec.Scenario `json:"scenarios"`
}

// RehearsalList holds rehearsals, newest first.
type RehearsalList struct {
	Rehearsals []RehearsalSummary `json:"rehearsals"`
	// NextBefore is set if a search has not reached the oldest rehearsal. Pass it as ?before= to continue.
	NextBefore uint64 `json:"next_before,omitempty"`
}

// CancelRequest is the body of POST /v1/rehearsals/cancel.
type CancelRequest struct {
	Submitter string `json:"submitter"`
}
