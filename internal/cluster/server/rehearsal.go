package server

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	fastjson "github.com/segmentio/encoding/json"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal/report"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	maxWaitDuration = 10 * time.Minute
	// progressInterval is the least time between two progress responses to one waiting client.
	progressInterval = 250 * time.Millisecond
	defaultListLimit = 1000
	maxListLimit     = 10000
)

// rehearsalDocument encodes as an api.Rehearsal, but leaves the verdicts as the ledger stores them.
type rehearsalDocument struct {
	api.RehearsalSummary
	verdict.Assessment
	MissingRequired     []string              `json:"missing_required"`
	OtherFailures       []api.OtherFailure    `json:"other_failures,omitempty"`
	Verdicts            []json.RawMessage     `json:"verdicts"`
	Pending             []api.PendingScenario `json:"pending,omitempty"`
	FirstFailureSeconds *float64              `json:"first_failure_seconds,omitempty"`
	ProvisionalFailures []string              `json:"provisional_failures,omitempty"`
}

var _ jsonWriter = rehearsalDocument{}

// writeJSON copies the verdicts without parsing them.
func (d rehearsalDocument) writeJSON(output io.Writer) error {
	encoder := fastjson.NewEncoder(output)
	encoder.SetTrustRawMessage(true)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(d)
}

// parseQuery returns the value of a query parameter, or fallback if it is absent.
func parseQuery[Value int | time.Duration](r *http.Request, name string, parse func(string) (Value, error), fallback, limit Value) (Value, error) {
	text := r.URL.Query().Get(name)
	if text == "" {
		return fallback, nil
	}
	value, err := parse(text)
	if err != nil || value < 0 || value > limit {
		return 0, api.Errorf(api.CodeInvalidInput, "query parameter %s=%.80q must be between 0 and %v", name, text, limit)
	}
	return value, nil
}

func (l *leaderState) getRehearsal(r *http.Request) (rehearsalDocument, error) {
	wait, waitError := parseQuery(r, "wait", time.ParseDuration, 0, maxWaitDuration)
	knownVerdictCount, countError := parseQuery(r, "verdict_count", strconv.Atoi, maxScenarioCount, maxScenarioCount)
	if err := cmp.Or(waitError, countError); err != nil {
		return rehearsalDocument{}, err
	}
	waitContext, cancel := context.WithTimeout(r.Context(), wait)
	defer cancel()
	l.waitForRehearsal(waitContext, r.PathValue("id"), knownVerdictCount)
	if l.term.Err() != nil {
		return rehearsalDocument{}, api.Errorf(api.CodeUnavailable, "server %s no longer leads", l.config.Address)
	}
	return l.describeRehearsal(r.Context(), r.PathValue("id"))
}

// waitForRehearsal returns once the rehearsal has ended or has more than
// knownVerdictCount verdicts, or once ctx or the term ends.
func (l *leaderState) waitForRehearsal(ctx context.Context, id string, knownVerdictCount int) {
	entry := l.findUnfinished(id)
	if entry == nil {
		return
	}
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			if knownVerdictCount >= entry.scenarioCount || entry.scenarioCount-l.getProgress(id).PendingCount <= knownVerdictCount {
				continue
			}
		case <-entry.ended:
		case <-ctx.Done():
		case <-l.term.Done():
		}
		return
	}
}

// describeRehearsal builds a rehearsal's document. Its final status and its
// verdicts come from a linearizable read of the ledger, never from the scheduler.
func (l *leaderState) describeRehearsal(ctx context.Context, id string) (document rehearsalDocument, err error) {
	fleet, err := l.getRedactionConfig(ctx)
	if err != nil {
		return document, err
	}
	progress := l.getProgress(id)
	err = l.readLedger(ctx, func(view *ledger.View) error {
		record, err := readRehearsal(view, id)
		if err != nil {
			return err
		}
		policy, err := l.readPolicy(view)
		if err != nil {
			return err
		}
		document, err = record.buildDocument(view, fleet, policy.required, progress)
		return err
	})
	return document, err
}

// buildDocument omits the values that are secret in fleet.
func (r *rehearsalRecord) buildDocument(
	view *ledger.View, fleet *spec.FleetConfig, required scenarioSet, progress scheduler.Progress,
) (document rehearsalDocument, err error) {
	var encodedVerdicts [][]byte
	document = rehearsalDocument{RehearsalSummary: r.buildSummary(view, progress, required), MissingRequired: []string{}, Verdicts: []json.RawMessage{}}
	verdicts, hasVerdict := r.readVerdicts(view), map[string]bool{}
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
func (r *rehearsalRecord) listOtherFailures(view *ledger.View, required scenarioSet) (failures []api.OtherFailure, err error) {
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

func (r *rehearsalRecord) assessVerdicts(encodedVerdicts [][]byte) (verdict.Assessment, error) {
	assessment, err := verdict.AssessEncoded(encodedVerdicts)
	if err != nil || len(encodedVerdicts) < len(r.Scenarios) {
		return assessment, err
	}
	// A change that this release cannot decode is from an older one, and has no previous values.
	if change, err := r.decodeChange(); err == nil {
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

func (r *rehearsalRecord) buildSummary(view *ledger.View, progress scheduler.Progress, required scenarioSet) api.RehearsalSummary {
	summary := api.RehearsalSummary{
		ID: r.ID, Change: r.Change, ChangeName: r.request.ChangeName, Snapshot: r.Snapshot, Status: api.RehearsalStatus(r.Status),
		Author: r.request.Author, PullRequest: r.request.PullRequest, HasManifests: len(r.request.Bindings) > 0,
		Submitter: r.Submitter, Priority: r.request.Priority, SubmittedAt: r.AcceptedAt, ScenarioCount: len(r.Scenarios),
		ElapsedSeconds: max(0, r.FinishedAt.Sub(r.AcceptedAt).Seconds()), CPUSeconds: r.summary.CPUSeconds, Partial: r.isPartial(required),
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
		summary.NeedsApproval = r.summary.NeedsApproval
		summary.FailedElsewhere = len(failures) > 0 || err != nil // Only a failing verdict is decoded.
	case ledger.StatusIncomplete:
		summary.Error = &api.Error{Code: cmp.Or(r.summary.ErrorCode, api.CodeIncomplete), Message: r.Reason}
	}
	return summary
}

func (l *leaderState) listRehearsals(r *http.Request) (api.RehearsalList, error) {
	limit, err := parseQuery(r, "limit", strconv.Atoi, 0, maxListLimit)
	if err != nil {
		return api.RehearsalList{}, err
	}
	return l.summarizeRehearsals(r.Context(), func(view *ledger.View) []ledger.Rehearsal {
		return view.ListRehearsals(r.URL.Query().Get("submitter"), cmp.Or(limit, defaultListLimit))
	})
}

// summarizeRehearsals describes the records that selectRecords finds in a linearizable read.
func (l *leaderState) summarizeRehearsals(ctx context.Context, selectRecords func(*ledger.View) []ledger.Rehearsal) (api.RehearsalList, error) {
	list := api.RehearsalList{Rehearsals: []api.RehearsalSummary{}}
	err := l.readLedger(ctx, func(view *ledger.View) error {
		policy, err := l.readPolicy(view)
		if err != nil {
			return err
		}
		for _, stored := range selectRecords(view) {
			record, err := decodeRehearsal(stored)
			if err != nil {
				return err
			}
			list.Rehearsals = append(list.Rehearsals, l.summarizeRecord(view, record, policy.required))
		}
		return nil
	})
	return list, err
}

// summarizeRecord locks the scheduler only for an unfinished rehearsal.
func (l *leaderState) summarizeRecord(view *ledger.View, record *rehearsalRecord, required scenarioSet) api.RehearsalSummary {
	var progress scheduler.Progress
	if record.Status == ledger.StatusAccepted {
		progress = l.getProgress(record.ID)
	}
	return record.buildSummary(view, progress, required)
}

func (s *Server) getRehearsalInput(r *http.Request) (api.RehearsalInput, error) {
	return s.readRehearsalInput(r.Context(), r.PathValue("id"))
}

func (s *Server) readRehearsalInput(ctx context.Context, id string) (input api.RehearsalInput, err error) {
	var record *rehearsalRecord
	var target api.Snapshot
	err = s.readLedger(ctx, func(view *ledger.View) (err error) {
		if record, err = readRehearsal(view, id); err == nil {
			target, _ = findSnapshot(view, record.Snapshot) // It may have been deleted.
		}
		return err
	})
	if err != nil {
		return input, err
	}
	input = api.RehearsalInput{Snapshot: record.Snapshot, Scenarios: make([]spec.Scenario, len(record.Scenarios))}
	decodeError := input.Change.UnmarshalStored(record.request.Change)
	for index, reference := range record.Scenarios {
		encoded, err := record.getScenarioDefinition(reference, target.ModelVersion)
		if err != nil {
			return input, err
		}
		decodeError = cmp.Or(decodeError, json.Unmarshal(encoded, &input.Scenarios[index]))
	}
	if decodeError != nil {
		return input, api.Errorf(api.CodeInternal, "decode the input of rehearsal %s: %v", record.ID, decodeError)
	}
	if err := s.requireRecording(ctx); err != nil {
		return api.RehearsalInput{}, err
	}
	// An older release stored secret values in the change itself.
	input.Change = *s.getRecording().Config.RedactChange(&input.Change)
	return input, nil
}
