package report

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

func TestReportsShowTheEstimatesOfFailuresAndPasses(t *testing.T) {
	rehearsal := api.Rehearsal{Verdicts: []api.Verdict{{Verdict: verdict.Verdict{Scenario: "unaffected", Result: verdict.Pass}}}}
	for _, tenths := range []spec.Ratio{1, 30, 2, 9, 5} {
		judged := verdict.Verdict{Scenario: "scenario" + (tenths * spec.One).String(), Result: verdict.Pass, Estimate: &verdict.Estimate{
			Service: "db", Check: verdict.CheckChurn, Mean: tenths * spec.One / 10, Upper: tenths * spec.One / 5, Margin: 10 * spec.One, Pairs: 4,
		}}
		if tenths > 10 {
			judged.Result, judged.ViolationCount = verdict.Fail, 1
			judged.Violations = []verdict.Violation{{Check: verdict.CheckChurn, Service: "db"}}
		}
		rehearsal.Verdicts = append(rehearsal.Verdicts, api.Verdict{Verdict: judged})
	}
	for name, test := range map[string]struct {
		render        func(api.Rehearsal) []byte
		expectedCount int
	}{"text": {RenderText, 4}, "Markdown": {RenderMarkdown, 4}, "JUnit": {RenderJUnit, 5}, "estimates": {RenderEstimates, 5}} {
		output := string(test.render(rehearsal))
		if strings.Count(output, "restarts and reimages (interval") != test.expectedCount ||
			!strings.Contains(output, "db: churn +30.0 restarts and reimages (interval +0.0 to +60.0") || !strings.Contains(output, "db: churn +9.0 restarts") {
			t.Errorf("the %s report is:\n%s\nexpected %d estimates, with the failure's and the highest pass's", name, output, test.expectedCount)
		}
	}
}

func TestTheReasonOfAnAcceptStatesItsLimitAndItsScenarios(t *testing.T) {
	reason := DescribeAcceptanceRisk(spec.Acceptance{Service: "db", Check: "failed_requests", UpTo: spec.One / 80, Scenarios: []string{"rack-loss"}})
	if !strings.Contains(reason, "failed_requests of db. Risk: that check may reach 1.25% in each event like rack-loss. Remedy: ") {
		t.Errorf("reason is %q", reason)
	}
}
