package search

import (
	"cmp"
	"context"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/report"
)

// proposal is a set of patches that ends a finding's loop, with its rehearsal so far.
type proposal struct {
	patches []patch
	*trial
}

// fixSearch holds the progress of the search for the fix of one finding.
type fixSearch struct {
	*scan
	finding api.Finding
	// checker has the finding's scenario and the required ones. It screens with the former until another fails.
	checker *checker
	// untried holds the remedies that findNextFix has not reached.
	untried []remedy
	// first is the first proposal, and latest is the last one that passed the screen. Both may be nil.
	first, latest *proposal
}

func (s *scan) newFixSearch(finding api.Finding) *fixSearch {
	// A policy can have an earlier version of the finding's scenario under the same name.
	own := finding.Scenario
	if slices.ContainsFunc(s.Scenarios, func(required spec.Scenario) bool { return required.Name == own.Name }) {
		own.Name = "new-" + own.Name
	}
	return &fixSearch{
		scan: s, finding: finding, untried: s.remedies[finding.Service],
		checker: &checker{Runner: s.Runner, scenarios: append([]spec.Scenario{own}, s.Scenarios...), recentFailures: []string{own.Name}},
	}
}

// testPatches returns nil unless patches end the finding's loop.
func (f *fixSearch) testPatches(ctx context.Context, patches []patch) (*proposal, error) {
	empty := &spec.Change{Name: "fix-" + f.finding.Scenario.Name, Services: spec.ServiceSet{Names: patches[0].Edits[0].Services}}
	current := &proposal{patches, newTrial(applyPatches(empty, patches...))}
	if current.hasFailed {
		return nil, nil
	}
	result, err := f.RunTask(ctx, Task{Kind: taskTestFix, Finding: &f.finding, Change: current.change})
	if err != nil || !result.Passed {
		return nil, err
	}
	return current, nil
}

// screenPatches reports whether patches end the finding's loop and pass the checker's screen.
func (f *fixSearch) screenPatches(ctx context.Context, patches []patch) (bool, error) {
	current, err := f.testPatches(ctx, patches)
	if current == nil {
		return false, err
	}
	f.first = cmp.Or(f.first, current)
	if err := f.checker.screenChange(ctx, current.trial); err != nil || current.hasFailed {
		return false, err
	}
	f.latest = current
	return true, nil
}

// findNextFix sets f.latest to base and the next untried remedy that passes the screen, and reports whether there is one.
func (f *fixSearch) findNextFix(ctx context.Context, base []patch) (found bool, err error) {
	for ; len(f.untried) > 0 && !found && err == nil; f.untried = f.untried[1:] {
		for index := 0; index < len(f.untried[0]) && !found && err == nil; index++ {
			found, err = f.screenPatches(ctx, append(slices.Clone(base), f.untried[0][index]))
		}
	}
	return found, err
}

func (f *fixSearch) storeFix(fix *proposal, status api.RehearsalStatus) {
	finding := f.finding
	finding.Fix, finding.FixDescription, finding.FixStatus = fix.change, "Use "+describePatches(fix.patches), status
	if failure := fix.failure; failure != nil && len(failure.Violations) > 0 {
		finding.FixFailure = failure.Scenario + ": " + report.FormatViolation(failure.Violations[0])
	}
	f.updateDocument(func() { f.storeFinding(finding) })
}

// storeFirstFix combines remedies only if no single one ends the loop.
func storeFirstFix(ctx context.Context, f *fixSearch) error {
	found, err := f.findNextFix(ctx, nil)
	var combined []patch
	if !found && err == nil && f.first == nil {
		combined, err = combineRemedies(f.remedies[f.finding.Service], func(patches []patch) (bool, error) {
			tested, err := f.testPatches(ctx, patches)
			return tested != nil, err
		})
	}
	if combined != nil {
		_, err = f.screenPatches(ctx, combined)
	}
	f.first = cmp.Or(f.latest, f.first)
	if f.latest != nil {
		f.storeFix(f.latest, api.StatusIncomplete)
	} else if f.first != nil && err == nil {
		f.storeFix(f.first, api.StatusFail)
	}
	return err
}

// rehearseFixes completes the trials of f.latest, if hasFix is set, and of the next fixes, until one passes.
func (f *fixSearch) rehearseFixes(ctx context.Context, base []patch, hasFix bool) (passed bool, err error) {
	for range maxRehearsedFixCount {
		if !hasFix {
			hasFix, err = f.findNextFix(ctx, base)
		}
		if hasFix {
			err = f.checker.checkChange(ctx, f.latest.trial)
		}
		if !hasFix || err != nil {
			return false, err
		}
		if !f.latest.hasFailed {
			f.storeFix(f.latest, api.StatusPass)
			return true, nil
		}
		f.storeFix(f.first, api.StatusFail)
		hasFix = false
	}
	return false, nil
}

// storePassingFix replaces the first fix if that fails and another passes. A fix can move harm elsewhere, as when the
// traffic that it restores overloads a callee. So the last attempts add a remedy for the first fix's violations.
func (f *fixSearch) storePassingFix(ctx context.Context) error {
	passed, err := f.rehearseFixes(ctx, nil, f.latest != nil)
	if passed || err != nil || f.first == nil || f.first.failure == nil {
		return err
	}
	plan, err := f.RunTask(ctx, Task{Kind: taskPlanAlternatives, Change: f.first.change, Violations: f.first.failure.Violations})
	if err == nil {
		f.untried = plan.Remedies
		_, err = f.rehearseFixes(ctx, f.first.patches, false)
	}
	return err
}

// findFixes gives every finding a fix before it rehearses any in the required scenarios, which costs far more.
func (s *scan) findFixes(ctx context.Context) error {
	// A rehearsal uses many cores, so with few at a time the worst findings finish first.
	const coresPerRehearsal = 8
	var searches []*fixSearch
	for _, finding := range s.document.Findings {
		if !s.isFinished(finding.Service) {
			finding.Fix, finding.FixDescription, finding.FixStatus, finding.FixFailure = nil, "", "", ""
			searches = append(searches, s.newFixSearch(finding))
		}
	}
	if err := forEach(ctx, s.CountCores(), searches, storeFirstFix); err != nil {
		return err
	}
	return forEach(ctx, 1+s.CountCores()/coresPerRehearsal, searches, func(ctx context.Context, f *fixSearch) error {
		err := f.storePassingFix(ctx)
		if err == nil {
			s.updateDocument(func() { s.Checkpoint.FinishedServices = append(s.Checkpoint.FinishedServices, f.finding.Service) })
		}
		return err
	})
}
