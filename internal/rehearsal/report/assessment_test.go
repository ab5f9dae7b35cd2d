package report

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

func TestReportsShowEditsAssumptionsAndRemedies(t *testing.T) {
	rehearsal := api.Rehearsal{Assessment: verdict.Assessment{
		Edits: []verdict.KeyEdit{
			{Service: "cart", Key: "max_retries", Old: "2", New: "3"}, {Service: "web", Key: "max_retries", Old: "2", New: "3"},
			{Service: "web", Zone: "east-1", Key: "banner", New: "<b>"},
		},
		EditCount: 5, Evidence: verdict.EvidenceUnverified,
		Unverified:        []verdict.UnverifiedKey{{Service: "web", Key: "max_retries", Reason: "the fleet has no calls.csv"}},
		Envelope:          &spec.Envelope{CPUCost: 1_200_000, StartupTime: 1_250_000},
		SuggestedEnvelope: &spec.Envelope{CPUCost: 1_100_000, StartupTime: 1_125_000},
		SuggestedAccept:   []spec.Acceptance{{Service: "web", Check: "failed_requests", UpTo: 12_000}},
	}}
	text := string(RenderText(rehearsal))
	for _, expected := range []string{
		"cart, web: max_retries 2 -> 3", "web: banner (not stated) -> <b> in zone east-1", "edits that are not listed: 2",
		"Evidence: unverified", "at most 1.2 times the CPU", "web: max_retries: the fleet has no calls.csv",
		"envelope: {cpu_cost: 1.1, startup_time: 1.125}", `{service: "web", check: failed_requests, up_to: 0.012}`,
	} {
		if !strings.Contains(text, expected) {
			t.Errorf("the report lacks %q:\n%s", expected, text)
		}
	}
	if markdown := string(RenderMarkdown(rehearsal)); strings.Contains(markdown, "<b>") || !strings.Contains(markdown, "banner") {
		t.Errorf("the Markdown report lacks the edit, or has its value as markup:\n%s", markdown)
	}
}

func TestOnlyAChangeWithoutFailuresAsksForAnApproval(t *testing.T) {
	for _, result := range []verdict.Result{verdict.Pass, verdict.Fail} {
		text := string(RenderText(api.Rehearsal{
			Assessment: verdict.Assessment{Evidence: verdict.EvidenceUnverified, Unverified: []verdict.UnverifiedKey{{Service: "db", Key: "reload", Reason: "unknown"}}},
			Verdicts:   []api.Verdict{{Verdict: verdict.Verdict{Result: result}}},
		}))
		if !strings.Contains(text, "db: reload: unknown") || strings.Contains(text, "approval") != (result == verdict.Pass) {
			t.Errorf("the report of the result %s is:\n%s", result, text)
		}
	}
}

func TestFailedChangeShowsOneReasonForEachUnverifiedKey(t *testing.T) {
	keys := []verdict.UnverifiedKey{
		{Service: "db", Key: "cpu_cost", Reason: "first"}, {Service: "db", Key: "cpu_cost", Reason: "second"}, {Service: "db", Key: "reload", Reason: "third"},
	}
	for _, result := range []verdict.Result{verdict.Fail, verdict.Pass} {
		text := string(RenderText(api.Rehearsal{
			Assessment: verdict.Assessment{Evidence: verdict.EvidenceUnverified, Unverified: keys},
			Verdicts:   []api.Verdict{{Verdict: verdict.Verdict{Result: result}}},
		}))
		if !strings.Contains(text, "cpu_cost: first") || !strings.Contains(text, "reload: third") || strings.Contains(text, "cpu_cost: second") != (result == verdict.Pass) {
			t.Errorf("the report of the result %s is:\n%s", result, text)
		}
	}
}

func TestUnverifiedKeyAtTheLimitOfAVerdictSaysThatServicesMayBeMissing(t *testing.T) {
	keys := []verdict.UnverifiedKey{{Service: "a", Key: "few", Reason: "guessed"}}
	for service := range strings.SplitSeq("abcdefghij", "") {
		keys = append(keys, verdict.UnverifiedKey{Service: service, Key: "many", Reason: "guessed"})
	}
	lines := ListUnverified(keys)
	if len(lines) != 3 || lines[1] != "a, b, c, d, e, f, g, h, i, j: many: guessed" || !strings.HasPrefix(lines[2], "possibly any other changed service: many") {
		t.Errorf("lines = %q; expected all ten services of the key many, and that there may be others", lines)
	}
}
