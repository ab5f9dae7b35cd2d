package search

import (
	"context"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// buildFix returns nil if the patches do not form a valid change.
func buildFix(finding *api.Finding, patches []patch) *spec.Change {
	empty := &spec.Change{Name: "fix-" + finding.Scenario.Name, Services: spec.ServiceSet{Names: patches[0].Edits[0].Services}}
	return reparseChange(applyPatches(empty, patches...))
}

// fixSearch holds the progress of the search for the fix of one finding.
type fixSearch struct {
	*scan
	// finding has the latest fix that ends its loop, or none.
	finding api.Finding
	// untried holds the remedies that findNextFix has not reached.
	untried []remedy
	// fallback holds the first patches that ended the loop, even if they failed its scenario.
	fallback []patch
}

// endsLoop reports whether patches end the finding's loop and pass its scenario.
func (f *fixSearch) endsLoop(ctx context.Context, patches []patch) (bool, error) {
	fix := buildFix(&f.finding, patches)
	if fix == nil {
		return false, nil
	}
	result, err := f.RunTask(ctx, Task{Kind: taskTestFix, Finding: &f.finding, Change: fix})
	if result.Passed && err == nil {
		if f.fallback == nil {
			f.fallback = patches
		}
		result, err = f.RunTask(ctx, Task{Kind: taskEvaluate, Change: fix, Scenario: &f.finding.Scenario})
	}
	return result.Passed, err
}

// findNextFix gives the finding the next fix that ends its loop. It combines remedies only if no single one ever did.
func (f *fixSearch) findNextFix(ctx context.Context) (found bool, err error) {
	isSufficient := func(patches []patch) (bool, error) { return f.endsLoop(ctx, patches) }
	var patches []patch
	for ; len(f.untried) > 0 && patches == nil && err == nil; f.untried = f.untried[1:] {
		patches, err = findWeakestPatch(f.untried[0], isSufficient)
	}
	if patches == nil && err == nil && f.finding.Fix == nil {
		patches, err = combineRemedies(f.remedies[f.finding.Service], isSufficient)
	}
	if patches == nil {
		return false, err
	}
	f.setFix(patches)
	return true, nil
}

func (f *fixSearch) setFix(patches []patch) {
	f.finding.Fix, f.finding.FixDescription = buildFix(&f.finding, patches), "Use "+describePatches(patches)
}

func (f *fixSearch) storeFix(status api.RehearsalStatus) {
	f.finding.FixStatus = status
	f.updateDocument(func() { f.storeFinding(f.finding) })
}

func storeFirstFix(ctx context.Context, f *fixSearch) error {
	found, err := f.findNextFix(ctx)
	if found {
		f.storeFix(api.StatusIncomplete)
	} else if f.fallback != nil && err == nil {
		f.setFix(f.fallback)
		f.storeFix(api.StatusFail)
	}
	return err
}

// rehearseFixes stores the first fix that passes the required scenarios. If none does, that of storeFirstFix remains.
func rehearseFixes(ctx context.Context, f *fixSearch) error {
	required := &checker{Runner: f.Runner, scenarios: f.Scenarios}
	for count, hasFix := 1, f.finding.FixStatus == api.StatusIncomplete; hasFix; count++ {
		passed, _, err := required.checkChange(ctx, f.finding.Fix)
		switch {
		case err != nil:
			return err
		case passed:
			f.storeFix(api.StatusPass)
			return nil
		case count == 1:
			f.storeFix(api.StatusFail)
		case count == maxRehearsedFixCount:
			return nil
		}
		hasFix, err = f.findNextFix(ctx)
		if err != nil {
			return err
		}
	}
	return nil
}

// findFixes gives every finding a fix before it rehearses any in the required scenarios, which costs far more.
func (s *scan) findFixes(ctx context.Context) error {
	// A rehearsal uses many cores, so with few at a time the worst findings finish first.
	const coresPerRehearsal = 8
	var searches []*fixSearch
	for _, finding := range s.document.Findings {
		if !s.isFinished(finding.Service) {
			finding.Fix, finding.FixDescription, finding.FixStatus = nil, "", ""
			searches = append(searches, &fixSearch{scan: s, finding: finding, untried: s.remedies[finding.Service]})
		}
	}
	if err := forEach(ctx, s.CountCores(), searches, storeFirstFix); err != nil {
		return err
	}
	return forEach(ctx, 1+s.CountCores()/coresPerRehearsal, searches, func(ctx context.Context, f *fixSearch) error {
		err := rehearseFixes(ctx, f)
		if err == nil {
			s.updateDocument(func() { s.Checkpoint.FinishedServices = append(s.Checkpoint.FinishedServices, f.finding.Service) })
		}
		return err
	})
}
