package search

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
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
var kindOrder = []api.SuggestionKind{api.SuggestStages, api.SuggestEnvelope, api.SuggestCompanion, api.SuggestServices, api.SuggestValue, api.SuggestSubset}

// setting is a key with one of its values. The same key can have a public value in another edit.
type setting struct {
	key   string
	value spec.Value
}

type suggester struct {
	SuggestOptions
	// Each sequence of alternatives gets its own copy of checker.
	checker checker
	// secretValues has the settings of Change that are secret.
	secretValues map[setting]bool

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
	s := &suggester{SuggestOptions: options, checker: checker{Runner: runner, scenarios: options.Scenarios}, document: options.Initial}
	s.document.RehearsedCount = 0
	ctx, cancel := applyTimeLimit(ctx, s.document.SearchState, cmp.Or(options.TimeLimit, DefaultSuggestTimeLimit))
	defer cancel()
	err := s.searchAlternatives(ctx)
	finishState(ctx, &s.document.SearchState, err)
	return s.document
}

func (s *suggester) searchAlternatives(ctx context.Context) error {
	failures := report.ListFailures(s.Rehearsal)
	if len(failures) == 0 {
		return nil
	}
	// A failure that needed few replicates is clear, and cheap to repeat.
	slices.SortStableFunc(failures, func(a, b api.Verdict) int {
		return cmp.Or(a.Replicates-b.Replicates, cmp.Compare(a.Stats.CPUSeconds, b.Stats.CPUSeconds))
	})
	var violations []verdict.Violation
	var verdicts []verdict.Verdict
	for _, failure := range failures {
		s.checker.recentFailures, violations = append(s.checker.recentFailures, failure.Scenario), append(violations, failure.Violations...)
		verdicts = append(verdicts, failure.Verdict)
	}
	plan, err := s.checker.RunTask(ctx, Task{Kind: taskPlanAlternatives, Change: s.Change, Violations: violations})
	if err != nil {
		return err
	}
	s.secretValues = map[setting]bool{}
	for index, keys := range plan.SecretKeys {
		for _, key := range keys {
			s.secretValues[setting{key, s.Change.Edits[index].Set[key]}] = true
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.storeRemainingServices(ctx, verdicts) })
	group.Go(func() error { return s.searchAllServices(ctx, violations) })
	return group.Wait()
}

// searchAllServices stores the alternatives that keep the change's services.
func (s *suggester) searchAllServices(ctx context.Context, violations []verdict.Violation) error {
	subsets := listSubsets(s.Change)
	sequences := [][]api.Suggestion{listNarrowerEnvelopes(s.Change, s.Rehearsal.SuggestedEnvelope)}
	if !s.failsWhenDeployed() {
		sequences = append(sequences, listSmallerStages(s.Change))
	}
	sequences = slices.AppendSeq(sequences, slices.Chunk(subsets, 1))
	err := s.searchVariants(ctx, api.Suggestion{Change: s.Change}, violations, sequences)
	for index := 0; index < len(subsets) && err == nil && !s.hasSuggestionForAllServices(); index++ {
		err = s.searchVariants(ctx, subsets[index], violations, nil)
		if err != nil && api.ConvertError(err).Code == api.CodeInvalidInput { // A key can be valid only with the omitted one.
			err = nil
		}
	}
	return err
}

// searchVariants tries base, which is the change or a subset of it, with nearer values and with each remedy. It also
// stores the first passing alternative of each of sequences.
func (s *suggester) searchVariants(ctx context.Context, base api.Suggestion, violations []verdict.Violation, sequences [][]api.Suggestion) error {
	plan, err := s.checker.RunTask(ctx, Task{Kind: taskPlanAlternatives, Change: base.Change, Violations: violations})
	if err != nil {
		return err
	}
	baseKeys := base.Change.ListKeys()
	for _, key := range s.Change.ListKeys() {
		if !slices.Contains(baseKeys, key) { // A remedy could set it in the opposite direction.
			plan.Remedies = slices.DeleteFunc(plan.Remedies, func(current remedy) bool { return current.setsKey(key) })
		}
	}
	for _, current := range plan.Remedies {
		var sequence []api.Suggestion
		for _, strength := range current {
			sequence = append(sequence, buildCompanion(base, []patch{strength}))
		}
		sequences = append(sequences, sequence)
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return s.storeNearestValues(groupContext, base, plan.CurrentValues) })
	group.Go(func() error { return forEach(groupContext, s.checker.CountCores(), sequences, s.storeFirstPassing) })
	if err := group.Wait(); err != nil || s.hasSuggestionForAllServices() {
		return err
	}
	return s.combineCompanions(ctx, base, plan.Remedies)
}

// describeVariant takes an alternative that derives from base. The variant of a subset is a subset too.
func describeVariant(base, variant api.Suggestion) api.Suggestion {
	if base.Kind == api.SuggestSubset {
		variant.Kind, variant.Description = base.Kind, base.Description+". "+variant.Description
	}
	return variant
}

// failsWhenDeployed reports whether the change fails a scenario in which its stages have no effect.
func (s *suggester) failsWhenDeployed() bool {
	return slices.ContainsFunc(s.Initial.FailedScenarios, s.isDeployed)
}

func (s *suggester) isDeployed(scenarioName string) bool {
	return slices.ContainsFunc(s.Scenarios, func(source spec.Scenario) bool {
		return source.Name == scenarioName && cmp.Or(source.Mode, spec.ModeDeployed) == spec.ModeDeployed
	})
}

func (s *suggester) hasSuggestionForAllServices() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.document.Suggestions, func(found api.Suggestion) bool { return found.Kind != api.SuggestServices })
}

func buildCompanion(base api.Suggestion, patches []patch) api.Suggestion {
	return describeVariant(base, api.Suggestion{
		Kind: api.SuggestCompanion, Description: "Also use " + describePatches(patches), Change: applyPatches(base.Change, patches...),
	})
}

func (s *suggester) updateDocument(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update()
	s.document.ElapsedSeconds = time.Since(s.document.StartedAt).Seconds()
	s.OnProgress(s.document)
}

func (s *suggester) startTrial(alternative api.Suggestion) *trial {
	s.updateDocument(func() { s.document.RehearsedCount++ })
	return newTrial(alternative.Change)
}

// removeSecretValues leaves no placeholder, which would be pushed as the secret's value if suggestion were submitted unread.
func removeSecretValues(suggestion *api.Suggestion, isSecret map[setting]bool) {
	var removed []string
	public := suggestion.Change.MapEdits(func(edit spec.Edit) spec.Edit {
		return edit.FilterKeys(func(key string) bool {
			value, isSet := edit.Set[key]
			isRemoved := isSet && isSecret[setting{key, value}]
			if isRemoved {
				removed = append(removed, key)
			}
			return !isRemoved
		})
	})
	if len(removed) > 0 {
		suggestion.Change, suggestion.Description = public, suggestion.Description+secretKeysNotice+strings.Join(sortUnique(removed), ", ")
	}
}

const secretKeysNotice = "; add the secret keys again, which are not shown: "

// describeSecretDefaults names the controllers' settings whose defaults are placeholders.
func describeSecretDefaults(suggestion *api.Suggestion) {
	var keys []string
	for _, process := range suggestion.Change.Controllers {
		for key, value := range process.Settings {
			if value == spec.RedactedValue {
				keys = append(keys, key)
			}
		}
	}
	if slices.Sort(keys); len(keys) > 0 {
		suggestion.Description += secretKeysNotice + strings.Join(keys, ", ")
	}
}

// RedactSuggestions returns document without the values that are secret in fleet, which may be newer than its snapshot.
func RedactSuggestions(fleet *spec.FleetConfig, document api.Suggestions) api.Suggestions {
	document.Suggestions = slices.Clone(document.Suggestions)
	for index := range document.Suggestions {
		suggestion := &document.Suggestions[index]
		suggestion.Change = fleet.RemovePreviousSecrets(suggestion.Change)
		suggestion.Change.Controllers = fleet.RedactControllers(suggestion.Change.Controllers)
		suggestion.Change.Order, _ = fleet.SplitOrder(suggestion.Change)
		maps.DeleteFunc(suggestion.Change.Order, func(_ string, names []string) bool {
			_, isReference := spec.FindOrderReference(names)
			return isReference
		})
		isSecret := map[setting]bool{}
		for editIndex, edit := range fleet.RedactChange(suggestion.Change).Edits {
			for key, value := range edit.Set {
				if value == spec.RedactedValue {
					isSecret[setting{key, suggestion.Change.Edits[editIndex].Set[key]}] = true
				}
			}
		}
		removeSecretValues(suggestion, isSecret)
		describeSecretDefaults(suggestion)
	}
	return document
}

// storeSuggestion adds a suggestion to the document. It replaces the one that an interrupted search had found.
func (s *suggester) storeSuggestion(added api.Suggestion, passed *trial) {
	// It has passed with the narrowest values that fitting could reach, so it also passes with those that a rehearsal fits.
	assessment := verdict.Assess(passed.passed)
	added.Change, added.Evidence = passed.change.RemoveFit(), assessment.Evidence
	if assessment.RemoveLackOfHeadroom(); passed.change.HasFittedEnvelope() && len(assessment.Unverified) == 0 {
		added.Evidence = ""
	}
	removeSecretValues(&added, s.secretValues)
	s.updateDocument(func() {
		suggestions := slices.DeleteFunc(slices.Clone(s.document.Suggestions), func(other api.Suggestion) bool {
			return added.Kind == other.Kind && (added.Kind == api.SuggestValue || added.Kind == api.SuggestServices || added.Description == other.Description)
		})
		suggestions = append(suggestions, added)
		slices.SortFunc(suggestions, func(a, b api.Suggestion) int {
			return cmp.Or(slices.Index(kindOrder, a.Kind)-slices.Index(kindOrder, b.Kind), cmp.Compare(a.Description, b.Description))
		})
		s.document.Suggestions = suggestions
	})
}

func (s *suggester) storeFirstPassing(ctx context.Context, alternatives []api.Suggestion) error {
	checker := s.checker
	for _, alternative := range alternatives {
		current := s.startTrial(alternative)
		if err := checker.checkChange(ctx, current); err != nil {
			return err
		}
		if !current.hasFailed {
			s.storeSuggestion(alternative, current)
			return nil
		}
	}
	return nil
}

// storeNearestValues searches the whole distance from the current values, and then within its first step.
func (s *suggester) storeNearestValues(ctx context.Context, base api.Suggestion, currentValues []spec.Settings) error {
	for _, maxShare := range []float64{1, 1.0 / valueStepCount} {
		alternatives := listNearerValues(base.Change, currentValues, maxShare)
		for index := range alternatives {
			alternatives[index] = describeVariant(base, alternatives[index])
		}
		found, err := s.bisectAlternatives(ctx, alternatives)
		if found || err != nil {
			return err
		}
	}
	return nil
}

// bisectAlternatives stores the last passing one of alternatives, if their harm grows with the index. The bisection
// only screens them. If its result then fails another scenario, that joins the screen and the bisection is repeated.
func (s *suggester) bisectAlternatives(ctx context.Context, alternatives []api.Suggestion) (found bool, err error) {
	checker, trials := s.checker, make([]*trial, len(alternatives))
	for high := len(alternatives); ; high-- {
		for low := 0; low < high; {
			middle := (low + high) / 2
			if trials[middle] == nil {
				trials[middle] = s.startTrial(alternatives[middle])
			}
			if err := checker.screenChange(ctx, trials[middle]); err != nil {
				return false, err
			}
			if trials[middle].hasFailed {
				high = middle
			} else {
				low = middle + 1
			}
		}
		if high == 0 {
			return false, nil
		}
		if err := checker.checkChange(ctx, trials[high-1]); err != nil {
			return false, err
		}
		if !trials[high-1].hasFailed {
			s.storeSuggestion(alternatives[high-1], trials[high-1])
			return true, nil
		}
	}
}

// combineCompanions stores the smallest passing combination that it reaches, also at the time limit.
func (s *suggester) combineCompanions(ctx context.Context, base api.Suggestion, remedies []remedy) error {
	var smallest api.Suggestion
	var passed *trial
	checker := s.checker
	_, err := combineRemedies(remedies, func(patches []patch) (bool, error) {
		alternative := buildCompanion(base, patches)
		current := s.startTrial(alternative)
		if err := checker.checkChange(ctx, current); err != nil || current.hasFailed {
			return false, err
		}
		smallest, passed = alternative, current
		return true, nil
	})
	if passed != nil {
		s.storeSuggestion(smallest, passed)
	}
	return err
}
