package server

import (
	"encoding/json"
	"net/http"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rehearsal/search"
	"github.com/kobaltline/twin/internal/store/ledger"
)

func (l *leaderState) startSuggestions(r *http.Request) (api.Suggestions, error) {
	request, err := decodeBody[api.SuggestRequest](r)
	if err != nil {
		return api.Suggestions{}, err
	}
	options, err := l.readSuggestOptions(r)
	if err == nil {
		options.TimeLimit, err = convertTimeLimit(request.TimeLimitSeconds)
	}
	if err != nil {
		return api.Suggestions{}, err
	}
	err = l.readLedger(r.Context(), func(view *ledger.View) error {
		target, err := findSnapshot(view, options.Rehearsal.Snapshot)
		if err != nil {
			return err
		}
		return checkModelVersion(target)
	})
	if err != nil {
		return api.Suggestions{}, err
	}
	cached, err := l.topologies.getEntry(r.Context(), options.Rehearsal.Snapshot)
	if err != nil {
		return api.Suggestions{}, err
	}
	caller, initial := getCaller(r).Name, search.NewSuggestions(options.Rehearsal)
	return l.suggestions.startSearch(initial.Rehearsal, caller, initial, func(onProgress func(api.Suggestions)) (api.Suggestions, bool) {
		options.OnProgress = onProgress
		document := search.Suggest(l.term, l.newSearchRunner(caller, cached.topology), options)
		return document, document.Status == api.SearchComplete
	})
}

// readSuggestOptions returns the result and the input of the rehearsal that r names.
func (l *leaderState) readSuggestOptions(r *http.Request) (options search.SuggestOptions, err error) {
	document, err := l.describeRehearsal(r.Context(), r.PathValue("id"))
	if err != nil {
		return options, err
	}
	encoded, err := json.Marshal(document) // The document holds its verdicts in encoded form.
	if err == nil {
		err = json.Unmarshal(encoded, &options.Rehearsal)
	}
	if err != nil {
		return options, err
	}
	if status := options.Rehearsal.Status; status != api.StatusPass && status != api.StatusFail {
		return options, api.Errorf(api.CodeConflict, "rehearsal %s is %s; suggestions need all of its verdicts", options.Rehearsal.ID, status)
	}
	input, err := l.getRehearsalInput(r)
	options.Change, options.Scenarios = &input.Change, input.Scenarios
	return options, err
}

func (l *leaderState) getSuggestions(r *http.Request) (api.Suggestions, error) {
	id := r.PathValue("id")
	stored := l.suggestions.findSearch(func(document *api.Suggestions) bool { return document.Rehearsal == id })
	if stored == nil {
		return api.Suggestions{}, api.Errorf(api.CodeNotFound, "the current leader has no suggestions for rehearsal %.80q; request them with `twin suggest`", id)
	}
	return stored.waitForDocument(l.term, r)
}
