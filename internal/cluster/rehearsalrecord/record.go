// Package rehearsalrecord decodes the ledger's record of a rehearsal, and builds the API's documents from it and its verdicts.
package rehearsalrecord

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// NewProposal returns a proposal without risks and approvers. A change that this release cannot decode concerns the whole fleet.
func NewProposal(view *ledger.View, record *Record) *access.Proposal {
	proposal := &access.Proposal{
		Submitter:       record.GetSubmitter(),
		Proposers:       append(view.ListProposers(&record.Rehearsal), record.Submission.ListProposers(record.Submitter)...),
		ChangedServices: []string{access.WholeFleet},
	}
	if change, err := record.DecodeChange(); err == nil {
		proposal.ChangedServices = access.ListChangedServices(change)
	}
	return proposal
}

// RequestVersion is the format version of Request and Outcome.
const RequestVersion = 1

// Request is the content of ledger.Rehearsal.Request: all that a leader
// needs to schedule the rehearsal.
type Request struct {
	Version int `json:"version"`
	// Digest distinguishes a retry from another request with the same idempotency key.
	Digest      string          `json:"digest"`
	Change      json.RawMessage `json:"change"`
	ChangeName  string          `json:"change_name,omitempty"`
	Author      string          `json:"author,omitempty"`
	PullRequest string          `json:"pull_request,omitempty"`
	// Teams holds the submitter's at the time of the submission.
	Teams []string `json:"teams,omitempty"`
	// IsForGate is true if the gate repeats a change for a start or a step. Its submitter then only pays for it.
	IsForGate bool `json:"for_gate,omitempty"`
	// ApprovedRisks holds those that were approved when a start submitted the rehearsal.
	ApprovedRisks []ledger.Risk `json:"approved_risks,omitempty"`
	// Role is the submitter's, in a rehearsal with Bindings.
	Role   api.Role `json:"role,omitempty"`
	IsWide bool     `json:"fleet_wide,omitempty"`
	// IsFitting is true until a fitted change replaces Change, which it does only if they differ.
	IsFitting bool   `json:"fitting,omitempty"`
	HostCount int    `json:"host_count"`
	BaseID    string `json:"base_id,omitempty"`
	// Bindings holds the edits of Kubernetes objects from which the server derived Change.
	Bindings []manifest.Binding `json:"bindings,omitempty"`
	// CustomScenarios holds, by digest, the requested scenarios that are not built in.
	CustomScenarios map[string]CustomScenario `json:"custom_scenarios,omitempty"`
	Priority        api.Priority              `json:"priority"`
	TimeoutSeconds  float64                   `json:"timeout_seconds,omitempty"`
	Options         api.RunOptions            `json:"options"`
}

// ListProposers returns the names of those who may not approve the change because of this rehearsal.
func (r *Request) ListProposers(submitter string) (names []string) {
	if !r.IsForGate {
		names = append(names, submitter)
	}
	if author := strings.TrimSpace(r.Author); author != "" {
		names = append(names, author)
	}
	return names
}

// CustomScenario is the stored form of a scenario that is not built in.
type CustomScenario struct {
	Definition json.RawMessage `json:"definition"`
	IsRelative bool            `json:"relative,omitempty"`
}

// Outcome is the content of ledger.Rehearsal.Summary.
type Outcome struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	// NeedsApproval is api.RehearsalSummary.NeedsApproval if the rehearsal has passed. Earlier releases did not store it.
	NeedsApproval bool `json:"needs_approval,omitempty"`
	// ErrorCode classifies the reason of an incomplete rehearsal.
	ErrorCode api.ErrorCode `json:"error_code,omitempty"`
}

// Record is a ledger record with its opaque fields decoded.
type Record struct {
	ledger.Rehearsal
	Submission Request
	Outcome    Outcome
}

// Decode refuses a record with another format version than RequestVersion.
func Decode(stored ledger.Rehearsal) (*Record, error) {
	record := &Record{Rehearsal: stored}
	err := json.Unmarshal(stored.Request, &record.Submission)
	if err == nil && record.Submission.Version != RequestVersion {
		err = fmt.Errorf("format version %d is not supported", record.Submission.Version)
	}
	if err == nil && len(stored.Summary) > 0 {
		err = json.Unmarshal(stored.Summary, &record.Outcome)
	}
	if err != nil {
		return nil, api.Errorf(api.CodeInternal, "decode the record of rehearsal %s: %v", stored.ID, err)
	}
	return record, nil
}

// GetSubmitter returns the submitter without any right beyond its teams'.
func (r *Record) GetSubmitter() access.Caller {
	return access.Caller{Name: r.Submitter, Role: api.RoleProposer, Teams: r.Submission.Teams}
}

// Read returns api.CodeNotFound for an unknown id.
func Read(view *ledger.View, id string) (*Record, error) {
	stored, found := view.GetRehearsal(id)
	if !found {
		return nil, api.Errorf(api.CodeNotFound, "rehearsal %.80q does not exist", id)
	}
	return Decode(stored)
}

// ReadVerdict returns the saved verdict of one scenario. Without reuse, a verdict counts only once this
// rehearsal has executed it, and has that execution's statistics.
func (r *Record) ReadVerdict(view *ledger.View, scenarioDigest string) (ledger.Verdict, bool) {
	saved, found := view.GetVerdict(r.GetVerdictKey(scenarioDigest))
	if !found || !r.Submission.Options.NoReuse {
		return saved, found
	}
	execution, found := view.GetExecution(r.ID, scenarioDigest)
	saved.Stats = execution.Stats
	return saved, found
}

// ReadVerdicts returns the result of ReadVerdict for at least the rehearsal's scenarios, by scenario digest.
func (r *Record) ReadVerdicts(view *ledger.View) map[string]ledger.Verdict {
	if !r.Submission.Options.NoReuse {
		return view.GetVerdicts(r.Change, r.Snapshot) // One scan costs less than a lookup per scenario.
	}
	verdicts := map[string]ledger.Verdict{}
	for _, reference := range r.Scenarios {
		if saved, found := r.ReadVerdict(view, reference.Digest); found {
			verdicts[reference.Digest] = saved
		}
	}
	return verdicts
}

func (r *Record) isPartial(required scenarioset.Set) bool {
	return slices.ContainsFunc(required, func(entry scenarioset.Scenario) bool {
		return !slices.ContainsFunc(r.Scenarios, func(requested ledger.ScenarioReference) bool { return requested.Digest == entry.Digest })
	})
}

// GetScenario resolves one of r.Scenarios, which is custom, built in, or built into an earlier release.
func (r *Record) GetScenario(reference ledger.ScenarioReference) (scheduler.Scenario, error) {
	if stored, isCustom := r.Submission.CustomScenarios[reference.Digest]; isCustom {
		return scheduler.Scenario{Name: reference.Name, Digest: reference.Digest, JSON: stored.Definition, IsRelative: stored.IsRelative}, nil
	}
	if builtIn, found := scenarioset.GetBuiltIn().FindDigest(reference.Digest); found {
		return builtIn, nil
	}
	if released, found := scenario.FindReleased(reference.Digest); found {
		return scheduler.Scenario{Name: reference.Name, Digest: reference.Digest, JSON: released, IsRelative: true}, nil
	}
	return scheduler.Scenario{}, api.Errorf(api.CodeConflict, "the built-in scenario %q has changed since rehearsal %s was accepted", reference.Name, r.ID)
}

// lastReleasedDefinitionsVersion is the last model version whose built-in scenarios scenario.FindReleased has.
const lastReleasedDefinitionsVersion = 4

// GetScenarioDefinition returns a scenario with the description, which no digest covers, that it had in modelVersion.
// A modelVersion of zero is unknown.
func (r *Record) GetScenarioDefinition(reference ledger.ScenarioReference, modelVersion int) (json.RawMessage, error) {
	_, isCustom := r.Submission.CustomScenarios[reference.Digest]
	if released, found := scenario.FindReleased(reference.Digest); found && !isCustom && modelVersion > 0 && modelVersion <= lastReleasedDefinitionsVersion {
		return released, nil
	}
	encoded, err := r.GetScenario(reference)
	return encoded.JSON, err
}

// GetSchedulerInput returns what all tasks of the rehearsal share.
func (r *Record) GetSchedulerInput() scheduler.Input {
	return scheduler.Input{
		SnapshotID: r.Snapshot, BaseID: r.Submission.BaseID, HostCount: r.Submission.HostCount,
		ChangeDigest: r.Change, ChangeJSON: r.Submission.Change, IsWide: r.Submission.IsWide,
		Options: r.Submission.Options,
	}
}

// IDLength is the number of hexadecimal digits in the ID of a rehearsal, a rollout or a scan.
const IDLength = 16

// MaxScenarioCount bounds the scenarios of one rehearsal.
const MaxScenarioCount = 1000

// DecodeChange returns the change as it is stored, with references in place of secret values.
func (r *Record) DecodeChange() (*spec.Change, error) {
	change := &spec.Change{}
	if err := change.UnmarshalStored(r.Submission.Change); err != nil {
		return nil, api.Errorf(api.CodeInternal, "decode the change of rehearsal %s: %v", r.ID, err)
	}
	return change, nil
}

// ReadChangeOrEmpty returns an empty change for that of an earlier release, which may no longer be valid.
func ReadChangeOrEmpty(view *ledger.View, rehearsalID string) *spec.Change {
	if record, err := Read(view, rehearsalID); err == nil {
		if change, err := record.DecodeChange(); err == nil {
			return change
		}
	}
	return &spec.Change{}
}
