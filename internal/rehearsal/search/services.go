package search

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/fitting"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// maxRestoredCount bounds the omitted services of which each is tried again, because that takes one rehearsal for each.
const maxRestoredCount = 8

// attributeFailures returns the targets of change, and those of them that probably cause the violations of failures.
func (s *simulator) attributeFailures(change *spec.Change, failures []verdict.Verdict) (result Result) {
	callers, callees := map[int][]int{}, map[int][]int{}
	for _, call := range s.Snapshot.Calls {
		callers[call.Callee], callees[call.Caller] = append(callers[call.Callee], call.Caller), append(callees[call.Caller], call.Callee)
	}
	isTarget := func(service int) bool { return change.TargetsService(s.getName(service)) }
	result.Services = s.listNames(slices.DeleteFunc(s.listAllServices(), func(service int) bool { return !isTarget(service) }))
	for _, failure := range failures {
		for _, origin := range s.listViolationOrigins(failure.Violations) {
			// A service without an edit suffers from its callers' load, or else from its callees.
			causes := findNearest(origin, callers, isTarget)
			if len(causes) == 0 {
				causes = findNearest(origin, callees, isTarget)
			}
			index := slices.IndexFunc(failure.Violations, func(violation verdict.Violation) bool { return violation.Service == s.getName(origin) })
			for _, name := range s.listNames(causes) {
				result.Omitted = append(result.Omitted, api.OmittedService{Service: name, Scenario: failure.Scenario, Violation: failure.Violations[index]})
			}
		}
	}
	return result
}

// findNearest returns the selected services to which the fewest edges lead from start, which may be start itself.
func findNearest(start int, edges map[int][]int, isSelected func(int) bool) (nearest []int) {
	for level, isReached := []int{start}, map[int]bool{start: true}; len(level) > 0 && len(nearest) == 0; {
		var next []int
		for _, service := range level {
			if isSelected(service) {
				nearest = append(nearest, service)
			}
			for _, neighbor := range edges[service] {
				if !isReached[neighbor] {
					next, isReached[neighbor] = append(next, neighbor), true
				}
			}
		}
		level = next
	}
	return nearest
}

// serviceSearch omits services from a change until the rest passes.
type serviceSearch struct {
	*suggester
	checker checker
	// base is the failed change, possibly with smaller stages, and targets holds its services.
	base    *spec.Change
	targets []string
	omitted map[string]api.OmittedService
}

// storeRemainingServices stores the change without the services that cause its failures, unless those are all or none of them.
func (s *suggester) storeRemainingServices(ctx context.Context, failures []verdict.Verdict) error {
	if len(s.Change.Services.Names) == 1 {
		return nil
	}
	search := &serviceSearch{suggester: s, checker: s.checker, base: s.Change, omitted: map[string]api.OmittedService{}}
	for current := s.Change; ; {
		hasProgress, err := search.omitServices(ctx, current, failures)
		if err != nil || !hasProgress {
			return err
		}
		alternative := search.buildAlternative()
		if alternative.Change == nil {
			return nil
		}
		tested := s.startTrial(alternative)
		if failures, err = search.listFailures(ctx, tested); err != nil {
			return err
		}
		if current = tested.change; !tested.hasFailed {
			s.storeSuggestion(alternative, tested)
			return search.restoreServices(ctx)
		}
	}
}

// omitServices omits the causes of the failures of current, and reports whether it has found any.
func (s *serviceSearch) omitServices(ctx context.Context, current *spec.Change, failures []verdict.Verdict) (bool, error) {
	// A rehearsal would fit the stages, so only a service that fails with the smallest ones is a cause.
	if len(s.base.Rollout) == 0 {
		s.base = fitting.WithSmallestStages(s.base)
		if s.failsWhenDeployed() {
			failures = slices.DeleteFunc(slices.Clone(failures), func(failure verdict.Verdict) bool { return !s.isDeployed(failure.Scenario) })
		}
	}
	task := Task{Kind: taskAttributeFailures, Change: current}
	for _, failure := range failures {
		task.Failures = append(task.Failures, verdict.Verdict{Scenario: failure.Scenario, Violations: failure.Violations})
	}
	result, err := s.checker.RunTask(ctx, task)
	if s.targets == nil {
		s.targets = result.Services
	}
	for _, cause := range slices.Backward(result.Omitted) {
		s.omitted[cause.Service] = cause
	}
	return len(result.Omitted) > 0, err
}

// listFailures completes a trial. A verdict names only some violations, so it collects those of several scenarios.
func (s *serviceSearch) listFailures(ctx context.Context, tested *trial) (failures []verdict.Verdict, err error) {
	var mutex sync.Mutex
	likelyFailures, results := truncate(s.checker.recentFailures, likelyFailureCount), map[string]Result{}
	err = forEach(ctx, s.checker.CountCores(), s.Scenarios, func(ctx context.Context, source spec.Scenario) error {
		if tested.hasFailed || !slices.Contains(likelyFailures, source.Name) {
			return nil
		}
		result, err := s.checker.RunTask(ctx, Task{Kind: taskEvaluate, Change: tested.change, Scenario: &source})
		mutex.Lock()
		defer mutex.Unlock()
		results[source.Name] = result
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(results)) {
		if s.checker.addResult(tested, name, results[name]); !results[name].Passed && results[name].Verdict != nil {
			failures = append(failures, *results[name].Verdict)
		}
	}
	if !tested.hasFailed {
		if err = s.checker.checkChange(ctx, tested); tested.failure != nil {
			failures = append(failures, *tested.failure)
		}
	}
	return failures, err
}

// restoreServices returns to the suggestion each omitted service with which it still passes, because attributeFailures only guesses.
func (s *serviceSearch) restoreServices(ctx context.Context) error {
	if len(s.omitted) > maxRestoredCount {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(s.omitted)) {
		if len(s.omitted) == 1 {
			break
		}
		cause := s.omitted[name]
		delete(s.omitted, name)
		alternative := s.buildAlternative()
		tested := s.startTrial(alternative)
		if err := s.checker.checkChange(ctx, tested); err != nil {
			return err
		}
		if tested.hasFailed {
			s.omitted[name] = cause
		} else {
			s.storeSuggestion(alternative, tested)
		}
	}
	return nil
}

// buildAlternative returns no Change if no service remains, or if the change must have all services.
func (s *serviceSearch) buildAlternative() api.Suggestion {
	names := slices.Sorted(maps.Keys(s.omitted))
	isOmitted := func(name string) bool { _, found := s.omitted[name]; return found }
	remaining := s.base.MapEdits(func(edit spec.Edit) spec.Edit { return edit })
	remaining.Services = spec.ServiceSet{Names: slices.DeleteFunc(slices.Clone(s.targets), isOmitted)}
	for index := range remaining.Edits {
		services := &remaining.Edits[index].Services
		if services.IsAll() {
			*services = remaining.Services
		}
		services.Names = slices.DeleteFunc(slices.Clone(services.Names), isOmitted)
	}
	remaining.Edits = slices.DeleteFunc(remaining.Edits, func(edit spec.ScopedEdit) bool { return len(edit.Services.Names) == 0 })
	remaining.Previous = maps.Clone(remaining.Previous)
	maps.DeleteFunc(remaining.Previous, func(name string, _ spec.Settings) bool { return isOmitted(name) })
	alternative := api.Suggestion{Kind: api.SuggestServices, Description: fmt.Sprintf("Omit %d of the %d services", len(names), len(s.targets))}
	if len(names) <= maxRestoredCount {
		alternative.Description += ": " + strings.Join(names, ", ")
	}
	for _, name := range names {
		alternative.Omitted = append(alternative.Omitted, s.omitted[name])
	}
	if len(remaining.Edits) > 0 && len(remaining.Controllers) == 0 {
		alternative.Change = reparseChange(remaining)
	}
	return alternative
}
