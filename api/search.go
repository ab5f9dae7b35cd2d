package api

import (
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/api/verdict"
)

// SearchStatus is the state of a scan, or of a search for suggestions.
type SearchStatus string

// Search states. The results of an incomplete search are valid, but there may be others.
const (
	SearchRunning    SearchStatus = "running"
	SearchComplete   SearchStatus = "complete"
	SearchIncomplete SearchStatus = "incomplete"
)

// SearchState is what the documents of both searches have in common.
type SearchState struct {
	Status         SearchStatus `json:"status"`
	Snapshot       string       `json:"snapshot"`
	StartedAt      time.Time    `json:"started_at"`
	ElapsedSeconds float64      `json:"elapsed_seconds"`
	// Error says why the status is SearchIncomplete. At the time limit, its code is CodeTimeout.
	Error *Error `json:"error,omitempty"`
}

// ScanRequest is the body of POST /v1/scans.
type ScanRequest struct {
	// Service limits the scan to the loops in which this service takes part.
	Service string `json:"service,omitempty"`
	// TimeLimitSeconds is zero for the default.
	TimeLimitSeconds float64 `json:"time_limit_seconds,omitempty"`
}

// Scan is the result, or the progress so far, of a search for latent loops.
type Scan struct {
	ID      string `json:"id"`
	Service string `json:"service,omitempty"`
	SearchState
	// Outdated says what has changed since the start of the scan, whose findings may then no longer hold.
	Outdated string `json:"outdated,omitempty"`
	// Faults were injected into ProbedCount of ServiceCount services.
	ServiceCount int `json:"service_count"`
	ProbedCount  int `json:"probed_count"`
	// Findings is sorted by descending score.
	Findings []Finding `json:"findings"`
}

// Finding is a loop or an outage that outlasts the fault that starts it.
type Finding struct {
	// Service is where the harm sustains itself. Services adds the others that take part.
	Service  string   `json:"service"`
	Services []string `json:"services"`
	// Chain lists actions and conditions from cause to effect. With Cyclic, the last causes the first again.
	Chain  []string `json:"chain"`
	Cyclic bool     `json:"cyclic"`
	// Reasons lists the conditions under which the hosts failed or the controllers acted, the most frequent first.
	Reasons []string `json:"reasons"`
	// Scenario has the mildest fault that starts the loop. Its description names that fault.
	Scenario spec.Scenario `json:"scenario"`
	// TriggerLevel is 0 if the loop needs no fault, and otherwise from 1 (mild) to 4 (severe).
	TriggerLevel int     `json:"trigger_level"`
	Harm         Harm    `json:"harm"`
	Score        float64 `json:"score"`
	// Fix ends the loop. It is nil if the scan found no such change.
	Fix            *spec.Change `json:"fix,omitempty"`
	FixDescription string       `json:"fix_description,omitempty"`
	// FixStatus is the result of Fix in Scenario and the required scenarios: pass, fail, or incomplete at the time limit.
	FixStatus RehearsalStatus `json:"fix_status,omitempty"`
	// FixFailure names a scenario that Fix fails, with its first violation.
	FixFailure string `json:"fix_failure,omitempty"`
}

// Harm is what remains of a fault from ten minutes after its end, beyond the run without it.
type Harm struct {
	// DurationSeconds runs from the end of the fault to that of the harm, or of the recording if Recovers is false.
	DurationSeconds float64 `json:"duration_seconds"`
	Recovers        bool    `json:"recovers"`
	// OutageSeconds is the length of a complete outage of the service that fails as many requests.
	OutageSeconds float64 `json:"outage_seconds"`
	// RepairCount counts restarts, reimages and replacements, and ReversalCount changes of the scaling direction.
	RepairCount   int `json:"repair_count"`
	ReversalCount int `json:"reversal_count"`
	// AffectedServiceCount counts the service, and the direct and indirect callers that fail with it.
	AffectedServiceCount int `json:"affected_service_count"`
}

// SuggestRequest is the body of POST /v1/rehearsals/{id}/suggestions.
type SuggestRequest struct {
	// TimeLimitSeconds is zero for the default.
	TimeLimitSeconds float64 `json:"time_limit_seconds,omitempty"`
}

// Suggestions is the result, or the progress so far, of a search for alternatives to a failed change.
type Suggestions struct {
	Rehearsal string `json:"rehearsal"`
	SearchState
	// FailedScenarios names the scenarios that the change fails. Without any, nothing is searched.
	FailedScenarios []string `json:"failed_scenarios"`
	// RehearsedCount counts the alternatives that were rehearsed.
	RehearsedCount int `json:"rehearsed_count"`
	// Suggestions has first those that keep all of the change's values.
	Suggestions []Suggestion `json:"suggestions"`
}

// SuggestionKind says how a suggestion differs from the failed change.
type SuggestionKind string

// The kinds of suggestion.
const (
	SuggestStages    SuggestionKind = "stages"    // smaller stages
	SuggestEnvelope  SuggestionKind = "envelope"  // a narrower envelope
	SuggestCompanion SuggestionKind = "companion" // further settings
	SuggestServices  SuggestionKind = "services"  // without the services that fail
	SuggestValue     SuggestionKind = "value"     // values nearer to the current ones
	SuggestSubset    SuggestionKind = "subset"    // one key fewer
)

// Suggestion is a change that passed every scenario of the failed rehearsal, on the same snapshot.
type Suggestion struct {
	Kind        SuggestionKind `json:"kind"`
	Description string         `json:"description"`
	Change      *spec.Change   `json:"change"`
	// Evidence is empty if it depends on an envelope that a rehearsal of Change has yet to fit.
	Evidence verdict.Evidence `json:"evidence,omitempty"`
	// Omitted lists the services that a suggestion of kind SuggestServices lacks.
	Omitted []OmittedService `json:"omitted,omitempty"`
}

// OmittedService is a target of a failed change, with a violation that its edits probably cause. That may be another service's.
type OmittedService struct {
	Service   string            `json:"service"`
	Scenario  string            `json:"scenario"`
	Violation verdict.Violation `json:"violation"`
}
