package search

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal/report"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// SuggestOptions holds the input of a search for alternatives.
type SuggestOptions struct {
	// Initial is a document of this search, such as that of NewSuggestions. Its suggestions are kept.
	Initial api.Suggestions
	// Rehearsal is the finished rehearsal of Change in Scenarios.
	Rehearsal api.Rehearsal
	Change    *spec.Change
	Scenarios []spec.Scenario
	// TimeLimit is 0 for DefaultSuggestTimeLimit.
	TimeLimit time.Duration
	// OnProgress receives each new version of the document, one at a time.
	OnProgress func(api.Suggestions)
}

// kindOrder has first the kinds that keep all of the change's values.
var kindOrder = []api.SuggestionKind{api.SuggestStages, api.SuggestEnvelope, api.SuggestCompanion, api.SuggestValue, api.SuggestSubset}

type suggester struct {
	SuggestOptions
	checker *checker
	plan    Result

	mutex    sync.Mutex
	document api.Suggestions
}

// NewSuggestions returns the document of a search that starts now.
func NewSuggestions(rehearsal api.Rehearsal) api.Suggestions {
	document := api.Suggestions{Rehearsal: rehearsal.ID, SearchState: NewState(rehearsal.Snapshot), FailedScenarios: []string{}, Suggestions: []api.Suggestion{}}
	for _, failure := range report.ListFailures(rehearsal) {
		document.FailedScenarios = append(document.FailedScenarios, failure.Scenario)
	}
	return document
}

// Suggest searches for changes near a failed one that pass all of its scenarios. An error is part of the document.
func Suggest(ctx context.Context, runner Runner, options SuggestOptions) api.Suggestions {
	s := &suggester{SuggestOptions: options, checker: &checker{Runner: runner, scenarios: options.Scenarios}, document: options.Initial}
	s.document.RehearsedCount = 0
	ctx, cancel := applyTimeLimit(ctx, s.document.SearchState, cmp.Or(options.TimeLimit, DefaultSuggestTimeLimit))
	defer cancel()
	err := s.searchAlternatives(ctx)
	finishState(ctx, &s.document.SearchState, err)
	return s.document
}

func (s *suggester) searchAlternatives(ctx context.Context) (err error) {
	failures := report.ListFailures(s.Rehearsal)
	if len(failures) == 0 {
		return nil
	}
	// A failure that needed few replicates is clear, and cheap to repeat.
	slices.SortStableFunc(failures, func(a, b api.Verdict) int {
		return cmp.Or(a.Replicates-b.Replicates, cmp.Compare(a.Stats.CPUSeconds, b.Stats.CPUSeconds))
	})
	var violations []verdict.Violation
	for _, failure := range failures {
		s.checker.recentFailures, violations = append(s.checker.recentFailures, failure.Scenario), append(violations, failure.Violations...)
	}
	s.plan, err = s.checker.RunTask(ctx, Task{Kind: taskPlanAlternatives, Change: s.Change, Violations: violations})
	if err != nil {
		return err
	}
	sequences := [][]api.Suggestion{listSmallerStages(s.Change), listNarrowerEnvelopes(s.Change, s.Rehearsal.SuggestedEnvelope)}
	sequences = slices.AppendSeq(sequences, slices.Chunk(listSubsets(s.Change), 1))
	for _, current := range s.plan.Remedies {
		var sequence []api.Suggestion
		for _, strength := range current {
			sequence = append(sequence, s.buildCompanion([]patch{strength}))
		}
		sequences = append(sequences, sequence)
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return s.bisectValues(groupContext, 1) })
	group.Go(func() error { return forEach(groupContext, s.checker.CountCores(), sequences, s.storeFirstPassing) })
	if err := group.Wait(); err != nil || len(s.document.Suggestions) > 0 {
		return err
	}
	return s.combineCompanions(ctx)
}

func (s *suggester) buildCompanion(patches []patch) api.Suggestion {
	return api.Suggestion{Kind: api.SuggestCompanion, Description: "Also use " + describePatches(patches), Change: applyPatches(s.Change, patches...)}
}

func (s *suggester) updateDocument(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update()
	s.document.ElapsedSeconds = time.Since(s.document.StartedAt).Seconds()
	s.OnProgress(s.document)
}

// rehearseAlternative reports whether an alternative passes as it will be printed, and sets its evidence.
func (s *suggester) rehearseAlternative(ctx context.Context, alternative *api.Suggestion) (passed bool, err error) {
	alternative.Change = reparseChange(alternative.Change)
	if alternative.Change == nil {
		return false, nil
	}
	passed, alternative.Evidence, err = s.checker.checkChange(ctx, alternative.Change)
	if err == nil {
		s.updateDocument(func() { s.document.RehearsedCount++ })
	}
	return passed, err
}

// storeSuggestion adds a suggestion to the document. One of the kind SuggestValue replaces the previous one.
func (s *suggester) storeSuggestion(added api.Suggestion) {
	// A placeholder would be pushed as the secret's value if the suggestion were submitted unread.
	secretKeys := slices.DeleteFunc(added.Change.ListKeys(), func(key string) bool { return !slices.Contains(s.plan.SecretKeys, key) })
	if len(secretKeys) > 0 {
		added.Description += "; add the secret keys again, which are not shown: " + strings.Join(secretKeys, ", ")
		added.Change = added.Change.MapEdits(func(edit spec.Edit) spec.Edit {
			return edit.FilterKeys(func(key string) bool { return !slices.Contains(secretKeys, key) })
		})
	}
	s.updateDocument(func() {
		suggestions := slices.DeleteFunc(slices.Clone(s.document.Suggestions), func(other api.Suggestion) bool {
			return added.Kind == other.Kind && (added.Kind == api.SuggestValue || added.Description == other.Description)
		})
		suggestions = append(suggestions, added)
		slices.SortFunc(suggestions, func(a, b api.Suggestion) int {
			return cmp.Or(slices.Index(kindOrder, a.Kind)-slices.Index(kindOrder, b.Kind), cmp.Compare(a.Description, b.Description))
		})
		s.document.Suggestions = suggestions
	})
}

func (s *suggester) storeFirstPassing(ctx context.Context, alternatives []api.Suggestion) error {
	for _, alternative := range alternatives {
		passed, err := s.rehearseAlternative(ctx, &alternative)
		if passed {
			s.storeSuggestion(alternative)
		}
		if passed || err != nil {
			return err
		}
	}
	return nil
}

// bisectValues stores the passing values that are nearest to the change's, if harm grows with the distance from the
// current ones. If no step of the whole distance passes, it searches within the first step.
func (s *suggester) bisectValues(ctx context.Context, maxShare float64) error {
	remaining, hasPassed := listNearerValues(s.Change, s.plan.CurrentValues, maxShare), false
	for len(remaining) > 0 {
		middle := len(remaining) / 2
		passed, err := s.rehearseAlternative(ctx, &remaining[middle])
		switch {
		case err != nil:
			return err
		case passed:
			s.storeSuggestion(remaining[middle])
			remaining, hasPassed = remaining[middle+1:], true
		default:
			remaining = remaining[:middle]
		}
	}
	if hasPassed || maxShare < 1 {
		return nil
	}
	return s.bisectValues(ctx, 1.0/valueStepCount)
}

// combineCompanions stores the smallest passing combination that it reaches, also at the time limit.
func (s *suggester) combineCompanions(ctx context.Context) error {
	var smallest *api.Suggestion
	_, err := combineRemedies(s.plan.Remedies, func(patches []patch) (bool, error) {
		alternative := s.buildCompanion(patches)
		passed, err := s.rehearseAlternative(ctx, &alternative)
		if passed {
			smallest = &alternative
		}
		return passed, err
	})
	if smallest != nil {
		s.storeSuggestion(*smallest)
	}
	return err
}
