package report

import (
	"encoding/xml"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

var canceledRehearsal = api.Rehearsal{
	RehearsalSummary: api.RehearsalSummary{
		ID: "r1", ChangeName: "<b>[cache](x)", Status: api.StatusIncomplete, ScenarioCount: 3,
		Error: api.Errorf(api.CodeCanceled, "canceled by alice"),
	},
	MissingRequired: []string{"rollback"},
	Pending:         []api.PendingScenario{{Scenario: "rollback"}},
	Verdicts: []api.Verdict{
		{Verdict: verdict.Verdict{Scenario: "rack-loss", Result: verdict.Pass, Notes: []verdict.Note{{Code: verdict.NoteFaultHitNothing}}}},
		{Verdict: verdict.Verdict{
			Scenario: "zone-loss-1", Result: verdict.Fail, ViolationCount: 1,
			Violations:   []verdict.Violation{{Check: verdict.CheckFailedRequests, Service: "checkout", Control: 1000, Candidate: 310_000, Limit: 2300}},
			Interactions: []verdict.Interaction{{Chain: []string{"repair.restart", "pusher.push"}, Cyclic: true, Count: 41}},
		}},
	},
}

func TestTextShowsFailuresAndMissingEvidence(t *testing.T) {
	text := string(RenderText(canceledRehearsal))
	for _, expected := range []string{
		"INCOMPLETE", "1 of 3 scenarios passed, 1 failed, 1 without a verdict", "canceled by alice",
		"checkout: failed_requests 31.00% (control 0.10%, limit 0.23%)", "loop: repair.restart -> pusher.push (41 times",
		"a fault hit nothing in rack-loss", "the gate needs all of them\n  rollback",
	} {
		if !strings.Contains(text, expected) {
			t.Errorf("the report lacks %q:\n%s", expected, text)
		}
	}
}

func TestMarkdownEscapesUserText(t *testing.T) {
	if markdown := string(RenderMarkdown(canceledRehearsal)); !strings.HasPrefix(markdown, `## INCOMPLETE: \<b\>\[cache\](x)`) {
		t.Errorf("unexpected heading:\n%s", markdown)
	}
}

func TestJUnitReportsMissingVerdictsAsErrors(t *testing.T) {
	var suite junitSuite
	if err := xml.Unmarshal(RenderJUnit(canceledRehearsal), &suite); err != nil {
		t.Fatal(err)
	}
	if suite.Name != "twin.<b>[cache](x)" || suite.TestCount != 4 || suite.FailureCount != 1 || suite.ErrorCount != 2 {
		t.Fatalf("suite = %+v", suite)
	}
	if suite.Cases[0].Failure != nil || suite.Cases[1].Failure == nil || suite.Cases[2].Error == nil {
		t.Errorf("cases = %+v", suite.Cases)
	}
}

func TestBooleanViolationsNameTheFailingRun(t *testing.T) {
	for check, expected := range map[verdict.Check]string{
		verdict.CheckRollout:     "fleet: rollout not finished (control finished)",
		verdict.CheckEventBudget: "fleet: event_budget exceeded (control within budget)",
	} {
		if actual := FormatViolation(verdict.Violation{Check: check, Candidate: spec.One}); actual != expected {
			t.Errorf("got %q; expected %q", actual, expected)
		}
	}
}

func TestAValueCannotForgeALineOfAReport(t *testing.T) {
	rehearsal := api.Rehearsal{}
	rehearsal.Edits = []verdict.KeyEdit{{Service: "db", Key: "banner", New: "a\nPASS forged\r\x1b[2K\u202e"}}
	for _, output := range []string{string(RenderText(rehearsal)), string(RenderMarkdown(rehearsal))} {
		if strings.Contains(output, "\nPASS forged") || strings.ContainsAny(output, "\r\x1b\u202e") || !strings.Contains(output, "PASS forged") {
			t.Errorf("the report is %q; expected the value in one line, without control characters", output)
		}
	}
}
