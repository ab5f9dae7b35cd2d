package rehearsalrecord

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"slices"
	"time"

	fastjson "github.com/segmentio/encoding/json"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/rehearsal/report"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// FindPendingApproval returns what a rehearsal's change and verdicts alone say about its approval, or nil if it needs none.
func FindPendingApproval(view *ledger.View, record *Record, policy *replica.Policy) (*api.PendingApproval, error) {
	if record.Status != ledger.StatusPass || record.Submitter == schema.GateActor || record.isPartial(policy.Required) {
		return nil, nil
	}
	proposal, rules := NewProposal(view, record), access.Rules{Access: policy.Access}
	if record.Submission.IsForGate { // The start has checked the owners of the changed services.
		proposal.ChangedServices = nil
	}
	if record.Outcome.NeedsApproval {
		var encodedVerdicts [][]byte
		for _, saved := range record.ReadVerdicts(view) {
			encodedVerdicts = append(encodedVerdicts, saved.Canonical)
		}
		assessment, err := record.assessVerdicts(encodedVerdicts)
		if err != nil {
			return nil, err
		}
		if change, err := record.DecodeChange(); err == nil {
			proposal.Risks = access.RemoveCoveredRisks(access.ListRisks(change, assessment.Unverified), record.Submission.ApprovedRisks)
		}
	}
	teams := rules.ListOwners(rules.ListAwaitedServices(proposal, proposal.Submitter))
	if len(teams) == 0 {
		return nil, nil
	}
	return &api.PendingApproval{Rehearsal: record.BuildSummary(view, scheduler.Progress{}, policy.Required), AwaitedTeams: teams}, nil
}

// Document encodes as an api.Rehearsal, but leaves the verdicts as the ledger stores them.
type Document struct {
	api.RehearsalSummary
	verdict.Assessment
	MissingRequired     []string              `json:"missing_required"`
	OtherFailures       []api.OtherFailure    `json:"other_failures,omitempty"`
	Verdicts            []json.RawMessage     `json:"verdicts"`
	Pending             []api.PendingScenario `json:"pending,omitempty"`
	FirstFailureSeconds *float64              `json:"first_failure_seconds,omitempty"`
	ProvisionalFailures []string              `json:"provisional_failures,omitempty"`
}

// WriteJSON copies the verdicts without parsing them.
func (d Document) WriteJSON(output io.Writer) error {
	encoder := fastjson.NewEncoder(output)
	encoder.SetTrustRawMessage(true)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(d)
}

// BuildDocument omits the values that are secret in fleet.
func (r *Record) BuildDocument(
	view *ledger.View, fleet *spec.FleetConfig, required scenarioset.Set, progress scheduler.Progress,
) (document Document, err error) {
	var encodedVerdicts [][]byte
	document = Document{RehearsalSummary: r.BuildSummary(view, progress, required), MissingRequired: []string{}, Verdicts: []json.RawMessage{}}
	verdicts, hasVerdict := r.ReadVerdicts(view), map[string]bool{}
	if document.ProvisionalFailures, err = r.listProvisionalFailures(verdicts); err != nil {
		return document, err
	}
	for index, reference := range r.Scenarios {
		saved, found := verdicts[reference.Digest]
		if !found || slices.Contains(r.UnansweredIndexes, index) {
			document.Pending = append(document.Pending, cmp.Or(progress.Running[reference.Digest], api.PendingScenario{Scenario: reference.Name}))
			continue
		}
		document.Verdicts = append(document.Verdicts, encodeSavedVerdict(saved))
		encodedVerdicts = append(encodedVerdicts, saved.Canonical)
		hasVerdict[reference.Digest] = true
		seconds := max(0, saved.SavedAt.Sub(r.AcceptedAt).Seconds())
		isFailure := saved.Result == ledger.ResultFail && !slices.Contains(document.ProvisionalFailures, reference.Name)
		if isFailure && (document.FirstFailureSeconds == nil || seconds < *document.FirstFailureSeconds) {
			document.FirstFailureSeconds = &seconds
		}
	}
	for index := range required {
		if !hasVerdict[required[index].Digest] {
			document.MissingRequired = append(document.MissingRequired, required[index].Name)
		}
	}
	if document.OtherFailures, err = r.listOtherFailures(view, required); err != nil {
		return document, err
	}
	assessment, err := r.assessVerdicts(encodedVerdicts)
	// The assessment has the edits of every verdict, so they are parsed only if it has a secret.
	if assessment.RedactEdits(fleet) {
		for index := 0; index < len(document.Verdicts) && err == nil; index++ {
			document.Verdicts[index], err = verdict.RedactEncoded(fleet, document.Verdicts[index])
		}
	}
	if len(document.Pending) == 0 && !r.isProvisional() {
		document.Assessment = assessment
		document.Edits = report.SortEdits(fleet, assessment.Edits)
	}
	return document, err
}

// listOtherFailures returns the required scenarios that r does not request, and that its change has failed on its snapshot.
func (r *Record) listOtherFailures(view *ledger.View, required scenarioset.Set) (failures []api.OtherFailure, err error) {
	if !r.isPartial(required) {
		return nil, nil
	}
	verdicts := view.GetVerdicts(r.Change, r.Snapshot)
	for _, requested := range r.Scenarios {
		delete(verdicts, requested.Digest)
	}
	for index := range required {
		saved := verdicts[required[index].Digest]
		if saved.Result != ledger.ResultFail {
			continue
		}
		var decoded verdict.Verdict
		if err := json.Unmarshal(saved.Canonical, &decoded); err != nil {
			return nil, api.Errorf(api.CodeInternal, "decode the verdict of scenario %s: %v", required[index].Name, err)
		}
		failures = append(failures, api.OtherFailure{Scenario: required[index].Name, Violation: append(decoded.Violations, verdict.Violation{})[0]})
	}
	return failures, nil
}

func (r *Record) assessVerdicts(encodedVerdicts [][]byte) (verdict.Assessment, error) {
	assessment, err := verdict.AssessEncoded(encodedVerdicts)
	if err != nil || len(encodedVerdicts) < len(r.Scenarios) {
		return assessment, err
	}
	// A change that this release cannot decode is from an older one, and has no previous values.
	if change, err := r.DecodeChange(); err == nil {
		assessment.AddPreviousValues(change)
		assessment.AddFit(change)
	}
	return assessment, nil
}

// encodeSavedVerdict returns the JSON of an api.Verdict. It extends the canonical encoding,
// which convertResult has checked to be an object with at least one field, by the statistics from buildReport.
func encodeSavedVerdict(saved ledger.Verdict) json.RawMessage {
	openObject := bytes.TrimSuffix(bytes.TrimSpace(saved.Canonical), []byte("}"))
	return slices.Concat(openObject, []byte(`,"saved":true,"stats":`), saved.Stats, []byte("}"))
}

// IsAppliedByDeployer reports whether r is a review of Kubernetes objects, or only of files that twin does not render. Neither has a start.
func (r *Record) IsAppliedByDeployer() bool {
	if len(r.Submission.Bindings) > 0 || !bytes.Contains(r.Submission.Change, []byte(spec.UnreviewedService)) {
		return len(r.Submission.Bindings) > 0
	}
	change, err := r.DecodeChange()
	return err == nil && slices.Equal(change.Services.Names, []string{spec.UnreviewedService})
}

// BuildSummary uses progress only if the rehearsal is unfinished.
func (r *Record) BuildSummary(view *ledger.View, progress scheduler.Progress, required scenarioset.Set) api.RehearsalSummary {
	summary := api.RehearsalSummary{
		ID: r.ID, Change: r.Change, ChangeName: r.Submission.ChangeName, Snapshot: r.Snapshot, Status: api.RehearsalStatus(r.Status),
		Author: r.Submission.Author, PullRequest: r.Submission.PullRequest, HasManifests: r.IsAppliedByDeployer(),
		Submitter: r.Submitter, Priority: r.Submission.Priority, SubmittedAt: r.AcceptedAt, ScenarioCount: len(r.Scenarios),
		ElapsedSeconds: max(0, r.FinishedAt.Sub(r.AcceptedAt).Seconds()), CPUSeconds: r.Outcome.CPUSeconds, Partial: r.isPartial(required),
	}
	switch r.Status {
	case ledger.StatusAccepted:
		summary.Status, summary.ElapsedSeconds, summary.CPUSeconds = api.StatusQueued, max(0, time.Since(r.AcceptedAt).Seconds()), progress.CPUSeconds
		summary.PendingCount = progress.PendingCount
		if progress.HasStarted {
			summary.Status = api.StatusRunning
		}
	case ledger.StatusPass:
		failures, err := r.listOtherFailures(view, required)
		summary.NeedsApproval = r.Outcome.NeedsApproval
		summary.FailedElsewhere = len(failures) > 0 || err != nil // Only a failing verdict is decoded.
	case ledger.StatusIncomplete:
		summary.Error = &api.Error{Code: cmp.Or(r.Outcome.ErrorCode, api.CodeIncomplete), Message: r.Reason}
	}
	return summary
}
