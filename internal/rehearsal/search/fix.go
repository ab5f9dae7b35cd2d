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

// findFix stores the first remedy that ends a finding's loop and passes every scenario. If there is none, the first
// that ends the loop and passes its scenario remains.
func (s *scan) findFix(ctx context.Context, finding api.Finding) error {
	endsLoop := func(patches []patch) (bool, error) {
		fix := buildFix(&finding, patches)
		if fix == nil {
			return false, nil
		}
		result, err := s.RunTask(ctx, Task{Kind: taskTestFix, Finding: &finding, Change: fix})
		if result.Passed && err == nil {
			result, err = s.RunTask(ctx, Task{Kind: taskEvaluate, Change: fix, Scenario: &finding.Scenario})
		}
		return result.Passed, err
	}
	required, rehearsedCount := &checker{Runner: s.Runner, scenarios: s.Scenarios}, 0
	for _, current := range s.remedies[finding.Service] {
		patches, err := findWeakestPatch(current, endsLoop)
		if err != nil {
			return err
		} else if patches == nil {
			continue
		}
		passed, err := s.rehearseFix(ctx, required, finding, patches, rehearsedCount == 0)
		rehearsedCount++
		if err != nil || passed || rehearsedCount == maxRehearsedFixCount {
			return err
		}
	}
	if rehearsedCount > 0 {
		return nil
	}
	patches, err := combineRemedies(s.remedies[finding.Service], endsLoop)
	if patches != nil {
		_, err = s.rehearseFix(ctx, required, finding, patches, true)
	}
	return err
}

// rehearseFix stores a fix if it passes the required scenarios, and the first fix of a finding in any case.
func (s *scan) rehearseFix(ctx context.Context, required *checker, finding api.Finding, patches []patch, isFirst bool) (passed bool, err error) {
	finding.Fix, finding.FixDescription = buildFix(&finding, patches), "Use "+describePatches(patches)
	storeStatus := func(status api.RehearsalStatus) {
		finding.FixStatus = status
		s.updateDocument(func() { s.storeFinding(finding) })
	}
	if isFirst {
		storeStatus(api.StatusIncomplete)
	}
	passed, _, err = required.checkChange(ctx, finding.Fix)
	if passed {
		storeStatus(api.StatusPass)
	} else if err == nil && isFirst {
		storeStatus(api.StatusFail)
	}
	return passed, err
}
