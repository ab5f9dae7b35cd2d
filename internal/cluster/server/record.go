package server

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// storedRequestVersion is the format version of storedRequest and storedSummary.
const storedRequestVersion = 1

// storedRequest is the content of ledger.Rehearsal.Request: all that a leader
// needs to schedule the rehearsal.
type storedRequest struct {
	Version int `json:"version"`
	// Digest distinguishes a retry from another request with the same idempotency key.
	Digest      string          `json:"digest"`
	Change      json.RawMessage `json:"change"`
	ChangeName  string          `json:"change_name,omitempty"`
	Author      string          `json:"author,omitempty"`
	PullRequest string          `json:"pull_request,omitempty"`
	// Teams holds the submitter's at the time of the submission.
	Teams []string `json:"teams,omitempty"`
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
	CustomScenarios map[string]storedScenario `json:"custom_scenarios,omitempty"`
	Priority        api.Priority              `json:"priority"`
	TimeoutSeconds  float64                   `json:"timeout_seconds,omitempty"`
	Options         api.RunOptions            `json:"options"`
}

type storedScenario struct {
	Definition json.RawMessage `json:"definition"`
	IsRelative bool            `json:"relative,omitempty"`
}

// storedSummary is the content of ledger.Rehearsal.Summary.
type storedSummary struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	// NeedsApproval is api.RehearsalSummary.NeedsApproval if the rehearsal has passed. Earlier releases did not store it.
	NeedsApproval bool `json:"needs_approval,omitempty"`
	// ErrorCode classifies the reason of an incomplete rehearsal.
	ErrorCode api.ErrorCode `json:"error_code,omitempty"`
}

// rehearsalRecord is a ledger record with its opaque fields decoded.
type rehearsalRecord struct {
	ledger.Rehearsal
	request storedRequest
	summary storedSummary
}

func decodeRehearsal(stored ledger.Rehearsal) (*rehearsalRecord, error) {
	record := &rehearsalRecord{Rehearsal: stored}
	err := json.Unmarshal(stored.Request, &record.request)
	if err == nil && record.request.Version != storedRequestVersion {
		err = fmt.Errorf("format version %d is not supported", record.request.Version)
	}
	if err == nil && len(stored.Summary) > 0 {
		err = json.Unmarshal(stored.Summary, &record.summary)
	}
	if err != nil {
		return nil, api.Errorf(api.CodeInternal, "decode the record of rehearsal %s: %v", stored.ID, err)
	}
	return record, nil
}

// getSubmitter returns the submitter without any right beyond its teams'.
func (r *rehearsalRecord) getSubmitter() access.Caller {
	return access.Caller{Name: r.Submitter, Role: api.RoleProposer, Teams: r.request.Teams}
}

func readRehearsal(view *ledger.View, id string) (*rehearsalRecord, error) {
	stored, found := view.GetRehearsal(id)
	if !found {
		return nil, api.Errorf(api.CodeNotFound, "rehearsal %.80q does not exist", id)
	}
	return decodeRehearsal(stored)
}

// readVerdict returns the saved verdict of one scenario. Without reuse, a verdict counts only once this
// rehearsal has executed it, and has that execution's statistics.
func (r *rehearsalRecord) readVerdict(view *ledger.View, scenarioDigest string) (ledger.Verdict, bool) {
	saved, found := view.GetVerdict(r.GetVerdictKey(scenarioDigest))
	if !found || !r.request.Options.NoReuse {
		return saved, found
	}
	execution, found := view.GetExecution(r.ID, scenarioDigest)
	saved.Stats = execution.Stats
	return saved, found
}

// readVerdicts returns the result of readVerdict for at least the rehearsal's scenarios, by scenario digest.
func (r *rehearsalRecord) readVerdicts(view *ledger.View) map[string]ledger.Verdict {
	if !r.request.Options.NoReuse {
		return view.GetVerdicts(r.Change, r.Snapshot) // One scan costs less than a lookup per scenario.
	}
	verdicts := map[string]ledger.Verdict{}
	for _, reference := range r.Scenarios {
		if saved, found := r.readVerdict(view, reference.Digest); found {
			verdicts[reference.Digest] = saved
		}
	}
	return verdicts
}

func (r *rehearsalRecord) isPartial(required scenarioSet) bool {
	return slices.ContainsFunc(required, func(entry encodedScenario) bool {
		return !slices.ContainsFunc(r.Scenarios, func(requested ledger.ScenarioReference) bool { return requested.Digest == entry.Digest })
	})
}

func (r *rehearsalRecord) getScenario(reference ledger.ScenarioReference) (scheduler.Scenario, error) {
	if stored, isCustom := r.request.CustomScenarios[reference.Digest]; isCustom {
		return scheduler.Scenario{Name: reference.Name, Digest: reference.Digest, JSON: stored.Definition, IsRelative: stored.IsRelative}, nil
	}
	if builtIn, found := getBuiltInScenarios().findDigest(reference.Digest); found {
		return builtIn, nil
	}
	if released, found := scenario.FindReleased(reference.Digest); found {
		return scheduler.Scenario{Name: reference.Name, Digest: reference.Digest, JSON: released, IsRelative: true}, nil
	}
	return scheduler.Scenario{}, api.Errorf(api.CodeConflict, "the built-in scenario %q has changed since rehearsal %s was accepted", reference.Name, r.ID)
}

// lastReleasedDefinitionsVersion is the last model version whose built-in scenarios scenario.FindReleased has.
const lastReleasedDefinitionsVersion = 4

// getScenarioDefinition returns a scenario with the description, which no digest covers, that it had in modelVersion.
// A modelVersion of zero is unknown.
func (r *rehearsalRecord) getScenarioDefinition(reference ledger.ScenarioReference, modelVersion int) (json.RawMessage, error) {
	_, isCustom := r.request.CustomScenarios[reference.Digest]
	if released, found := scenario.FindReleased(reference.Digest); found && !isCustom && modelVersion > 0 && modelVersion <= lastReleasedDefinitionsVersion {
		return released, nil
	}
	encoded, err := r.getScenario(reference)
	return encoded.JSON, err
}

func (r *rehearsalRecord) getSchedulerInput() scheduler.Input {
	return scheduler.Input{
		SnapshotID: r.Snapshot, BaseID: r.request.BaseID, HostCount: r.request.HostCount,
		ChangeDigest: r.Change, ChangeJSON: r.request.Change, IsWide: r.request.IsWide,
		Options: r.request.Options,
	}
}
