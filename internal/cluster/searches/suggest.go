package searches

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/catalog"
	"github.com/kobaltline/twin/internal/cluster/rehearsals"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal/search"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// StartSuggestions returns the document of the search for finished rehearsal id, which it starts if there is none.
func (s *Service) StartSuggestions(ctx context.Context, requestID, id string, request api.SuggestRequest) (any, error) {
	if err := checkTimeLimit(request.TimeLimitSeconds); err != nil {
		return nil, err
	}
	failed, err := s.readFinishedRehearsal(ctx, id)
	if err != nil {
		return nil, err
	}
	err = s.ledger.ReadWithTimeout(ctx, func(view *ledger.View) error {
		target, err := catalog.FindSnapshot(view, failed.Snapshot)
		if err != nil {
			return err
		}
		return catalog.CheckModelVersion(target)
	})
	if err != nil {
		return nil, err
	}
	inputKey, err := s.readSuggestionsKey(ctx)
	if err != nil {
		return nil, err
	}
	record := ledger.Search{
		Kind: suggestionsKind, ID: requestID, Caller: access.GetCaller(ctx).GetShare(), Subject: failed.ID, InputKey: inputKey, TimeLimitSeconds: request.TimeLimitSeconds,
	}
	document, err := s.startSearch(ctx, record, search.NewSuggestions(failed))
	if err != nil {
		return nil, err
	}
	return s.redactSuggestions(ctx, document)
}

// readSuggestionsKey identifies the policy's scenarios, which every suggestion must pass.
func (s *Service) readSuggestionsKey(ctx context.Context) (string, error) {
	var digests []byte
	err := s.ledger.ReadWithTimeout(ctx, func(view *ledger.View) error {
		policy, err := s.ledger.ReadPolicy(view)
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
func (s *Service) redactSuggestions(ctx context.Context, document any) (any, error) {
	var decoded api.Suggestions
	encoded, err := json.Marshal(document)
	fleet, configErr := s.catalog.GetRedactionConfig(ctx)
	if err := cmp.Or(err, json.Unmarshal(encoded, &decoded), configErr); err != nil {
		return nil, err
	}
	return search.RedactSuggestions(fleet, decoded), nil
}

func (s *Service) readFinishedRehearsal(ctx context.Context, id string) (api.Rehearsal, error) {
	rehearsal, err := s.rehearsals.ReadDecodedRehearsal(ctx, id)
	if err == nil && rehearsal.Status != api.StatusPass && rehearsal.Status != api.StatusFail {
		err = api.Errorf(api.CodeConflict, "rehearsal %s is %s; suggestions need all of its verdicts", rehearsal.ID, rehearsal.Status)
	}
	return rehearsal, err
}

// executeSuggestions needs no checkpoint: the search is short, so a new leader repeats it.
func (s *Service) executeSuggestions(record ledger.Search, saved ledger.SearchContent, onProgress func(*searchProgress)) (*searchProgress, error) {
	options := search.SuggestOptions{TimeLimit: getTimeLimit(record), OnProgress: func(document api.Suggestions) {
		onProgress(&searchProgress{document: document, status: document.Status})
	}}
	input, inputErr := rehearsals.ReadInput(s.term, s.ledger, s.catalog, record.Subject)
	failed, err := s.readFinishedRehearsal(s.term, record.Subject)
	if err := cmp.Or(inputErr, err, json.Unmarshal(saved.Document, &options.Initial)); err != nil {
		return nil, err
	}
	options.Rehearsal, options.Change, options.Scenarios = failed, &input.Change, input.Scenarios
	// An alternative that passes only a subset of the policy's scenarios could not be pushed.
	err = s.ledger.ReadWithTimeout(s.term, func(view *ledger.View) error {
		policy, err := s.ledger.ReadPolicy(view)
		options.Scenarios = addRequiredScenarios(options.Scenarios, policy.Scenarios)
		return err
	})
	if err != nil {
		return nil, err
	}
	target, err := s.catalog.GetTopology(s.term, failed.Snapshot)
	if err != nil {
		return nil, err
	}
	document := search.Suggest(s.term, s.newSearchRunner(record.Caller, target), options)
	return &searchProgress{document: document, status: document.Status}, nil
}

// GetSuggestions waits up to wait for the search of rehearsal id to end.
func (s *Service) GetSuggestions(ctx context.Context, id string, wait time.Duration) (any, error) {
	inputKey, err := s.readSuggestionsKey(ctx)
	if err != nil {
		return nil, err
	}
	document, err := s.waitForSearch(ctx, wait, suggestionsKind, func(record ledger.Search) bool {
		return record.Subject == id && cmp.Or(record.InputKey, inputKey) == inputKey // Earlier releases saved no key.
	})
	if err != nil {
		return nil, err
	}
	if document == nil {
		return nil, api.Errorf(api.CodeNotFound, "there are no suggestions for rehearsal %.80q under the current policy; request them with `twin suggest`", id)
	}
	return s.redactSuggestions(ctx, document)
}
