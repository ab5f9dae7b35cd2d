package server

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal/search"
	"github.com/kobaltline/twin/internal/store/ledger"
)

func (l *leaderState) startSuggestions(r *http.Request) (any, error) {
	request, err := decodeBody[api.SuggestRequest](r)
	if err := cmp.Or(err, checkTimeLimit(request.TimeLimitSeconds)); err != nil {
		return nil, err
	}
	failed, err := l.readFinishedRehearsal(r.Context(), r.PathValue("id"))
	if err != nil {
		return nil, err
	}
	err = l.readLedger(r.Context(), func(view *ledger.View) error {
		target, err := findSnapshot(view, failed.Snapshot)
		if err != nil {
			return err
		}
		return checkModelVersion(target)
	})
	if err != nil {
		return nil, err
	}
	inputKey, err := l.readSuggestionsKey(r.Context())
	if err != nil {
		return nil, err
	}
	record := ledger.Search{
		Kind: suggestionsKind, ID: getRequestID(r), Caller: convertCaller(getCaller(r)).GetShare(), Subject: failed.ID, InputKey: inputKey, TimeLimitSeconds: request.TimeLimitSeconds,
	}
	document, err := l.startSearch(r.Context(), record, search.NewSuggestions(failed))
	if err != nil {
		return nil, err
	}
	return l.redactSuggestions(r.Context(), document)
}

// readSuggestionsKey identifies the policy's scenarios, which every suggestion must pass.
func (l *leaderState) readSuggestionsKey(ctx context.Context) (string, error) {
	var digests []byte
	err := l.readLedger(ctx, func(view *ledger.View) error {
		policy, err := l.readPolicy(view)
		for _, required := range policy.Scenarios {
			digests = append(digests, required.Digest()...)
		}
		return err
	})
	return snapshot.ComputeDigest(digests), err
}

// addRequiredScenarios appends those of required that scenarios lacks. A search needs distinct names, and the gate
// needs the required ones unchanged, so another scenario of such a name is renamed.
func addRequiredScenarios(scenarios, required []spec.Scenario) []spec.Scenario {
	findScenario := func(name string) int {
		return slices.IndexFunc(scenarios, func(other spec.Scenario) bool { return other.Name == name })
	}
	scenarios = slices.Clone(scenarios)
	for _, added := range required {
		index, name := findScenario(added.Name), added.Name
		if index >= 0 {
			if scenarios[index].Digest() == added.Digest() {
				continue
			}
			for suffix := 1; findScenario(name) >= 0; suffix++ {
				name = fmt.Sprintf("requested-%d", suffix)
			}
			scenarios[index].Name = name
		}
		scenarios = append(scenarios, added)
	}
	return scenarios
}

// redactSuggestions takes the document of a running search, or the JSON of a saved one.
func (s *Server) redactSuggestions(ctx context.Context, document any) (any, error) {
	var decoded api.Suggestions
	encoded, err := json.Marshal(document)
	fleet, configErr := s.getRedactionConfig(ctx)
	if err := cmp.Or(err, json.Unmarshal(encoded, &decoded), configErr); err != nil {
		return nil, err
	}
	return search.RedactSuggestions(fleet, decoded), nil
}

func (l *leaderState) readFinishedRehearsal(ctx context.Context, id string) (api.Rehearsal, error) {
	rehearsal, err := l.readDecodedRehearsal(ctx, id)
	if err == nil && rehearsal.Status != api.StatusPass && rehearsal.Status != api.StatusFail {
		err = api.Errorf(api.CodeConflict, "rehearsal %s is %s; suggestions need all of its verdicts", rehearsal.ID, rehearsal.Status)
	}
	return rehearsal, err
}

// executeSuggestions needs no checkpoint: the search is short, so a new leader repeats it.
func (l *leaderState) executeSuggestions(record ledger.Search, saved ledger.SearchContent, onProgress func(*searchProgress)) (*searchProgress, error) {
	options := search.SuggestOptions{TimeLimit: getTimeLimit(record), OnProgress: func(document api.Suggestions) {
		onProgress(&searchProgress{document: document, status: document.Status})
	}}
	input, inputErr := l.readRehearsalInput(l.term, record.Subject)
	failed, err := l.readFinishedRehearsal(l.term, record.Subject)
	if err := cmp.Or(inputErr, err, json.Unmarshal(saved.Document, &options.Initial)); err != nil {
		return nil, err
	}
	options.Rehearsal, options.Change, options.Scenarios = failed, &input.Change, input.Scenarios
	// An alternative that passes only a subset of the policy's scenarios could not be pushed.
	err = l.readLedger(l.term, func(view *ledger.View) error {
		policy, err := l.readPolicy(view)
		options.Scenarios = addRequiredScenarios(options.Scenarios, policy.Scenarios)
		return err
	})
	if err != nil {
		return nil, err
	}
	target, err := l.topologies.getTopology(l.term, failed.Snapshot)
	if err != nil {
		return nil, err
	}
	document := search.Suggest(l.term, l.newSearchRunner(record.Caller, target), options)
	return &searchProgress{document: document, status: document.Status}, nil
}

func (l *leaderState) getSuggestions(r *http.Request) (any, error) {
	id := r.PathValue("id")
	inputKey, err := l.readSuggestionsKey(r.Context())
	if err != nil {
		return nil, err
	}
	document, err := l.waitForSearch(r, suggestionsKind, func(record ledger.Search) bool {
		return record.Subject == id && cmp.Or(record.InputKey, inputKey) == inputKey // Earlier releases saved no key.
	})
	if err != nil {
		return nil, err
	}
	if document == nil {
		return nil, api.Errorf(api.CodeNotFound, "there are no suggestions for rehearsal %.80q under the current policy; request them with `twin suggest`", id)
	}
	return l.redactSuggestions(r.Context(), document)
}
