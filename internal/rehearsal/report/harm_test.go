package report

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

func newFailure(scenario string, violations ...verdict.Violation) api.Verdict {
	return api.Verdict{Verdict: verdict.Verdict{Scenario: scenario, Result: verdict.Fail, Violations: violations}}
}

func TestHarmHasEachServicesWorstViolation(t *testing.T) {
	lines := describeHarm([]api.Verdict{
		newFailure("surge",
			verdict.Violation{Service: "checkout", Check: verdict.CheckChurn, Candidate: 900 * spec.One},
			verdict.Violation{Service: "checkout", Check: verdict.CheckFailedRequests, Candidate: spec.One / 10},
			verdict.Violation{Service: "cart", Check: verdict.CheckChurn, Control: 2 * spec.One, Candidate: 40 * spec.One}),
		newFailure("zone-loss", verdict.Violation{Service: "checkout", Check: verdict.CheckFailedRequests, Candidate: spec.One / 2}),
	})
	testsupport.AssertEqual(t, "lines", lines, []string{
		"checkout: 50.00% of its requests fail, instead of 0.00% (in zone-loss, the worst of 2 scenarios)",
		"cart: repair restarts or reimages its hosts 40 times, instead of 2 (in surge)",
	})
}

func TestEveryHarmPhraseIsAValidFormat(t *testing.T) {
	for _, phrase := range harmPhrases {
		if line := describeHarm([]api.Verdict{newFailure("surge", verdict.Violation{Check: phrase.check})})[0]; strings.Contains(line, "%!") {
			t.Errorf("check %s: %s", phrase.check, line)
		}
	}
}
