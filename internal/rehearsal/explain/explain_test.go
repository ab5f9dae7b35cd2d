package explain

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

const slowStart = "{services: [orders], set: {startup_time: 240s}}"

func newSubject(t *testing.T, changeText string) *Subject {
	const directory = "../../../examples/incidents/slow-start"
	source, _, err := snapshot.Build(t.Context(), directory)
	subject := &Subject{
		Fleet:    testsupport.RequireValue(rehearsal.NewFleet(testsupport.RequireValue(source, err))),
		Change:   new(testsupport.RequireValue(spec.ParseChange("change.yaml", []byte(changeText)))),
		Scenario: &testsupport.RequireValue(spec.LoadScenarios(directory + "/scenario.yaml"))[0],
	}
	outcome, err := rehearsal.Executor{}.Evaluate(t.Context(), subject.Fleet, subject.Change, subject.Scenario)
	subject.Verdict = outcome.Verdict
	if err != nil {
		t.Fatal(err)
	}
	return subject
}

func explainSubject(t *testing.T, subject *Subject) *Explanation {
	explanation, err := subject.Explain(t.Context(), subject.NewLocalAnalyzer(rehearsal.Executor{}))
	if err != nil {
		t.Fatal(err)
	}
	return explanation
}

func TestSlowStartNeedsEveryController(t *testing.T) {
	subject := newSubject(t, slowStart)
	explanation := explainSubject(t, subject)
	if len(explanation.NecessaryControllers) != 3 || explanation.FirstDivergence.Service != "orders" {
		t.Errorf("necessary = %v, divergence = %+v", explanation.NecessaryControllers, explanation.FirstDivergence)
	}
	if timeline := explanation.Timeline; len(timeline) < 2 || !slices.IsSortedFunc(timeline, func(a, b Event) int { return int(a.Time - b.Time) }) {
		t.Errorf("timeline = %+v", timeline)
	}
	var text strings.Builder
	explanation.WriteText(&text)
	for _, expected := range []string{"FAIL callee-scales-up", "First divergence: orders", "WHAT THE CONTROLLER SAW", "repair\tpass\tgone"} {
		if !strings.Contains(text.String(), expected) {
			t.Errorf("the text lacks %q:\n%s", expected, &text)
		}
	}
}

func TestCrashNeedsNoController(t *testing.T) {
	explanation := explainSubject(t, newSubject(t, "{services: [orders], set: {crash: always}}"))
	if explanation.Result != verdict.Fail || len(explanation.Ablations) != 4 || len(explanation.NecessaryControllers) != 0 {
		t.Errorf("explanation = %+v", explanation)
	}
}

func TestIneffectiveChangeHasNoDivergence(t *testing.T) {
	explanation := explainSubject(t, newSubject(t, "{services: [orders], multiply: {cpu_cost: 1}}"))
	if explanation.FirstDivergence != nil || len(explanation.Ablations)+len(explanation.Timeline) != 0 {
		t.Errorf("explanation = %+v", explanation)
	}
}

func TestFiltersAndPacingKeepTheDigest(t *testing.T) {
	subject := newSubject(t, slowStart)
	var full, filtered bytes.Buffer
	for _, options := range []ReplayOptions{
		{Trace: &full}, {Control: true},
		{Trace: &filtered, Services: []string{"orders"}, From: spec.Hour, Until: 3 * spec.Hour, Speed: 100_000},
	} {
		if result := testsupport.RequireValue(subject.Replay(t.Context(), options)); !result.Verified {
			t.Errorf("options %+v: %+v", options, result)
		}
	}
	if filtered.Len() == 0 || filtered.Len() >= full.Len() {
		t.Fatalf("the filtered trace has %d of %d bytes", filtered.Len(), full.Len())
	}
	for text := range bytes.Lines(filtered.Bytes()) {
		var line activityLine
		err := json.Unmarshal(text, &line)
		if now := spec.Duration(line.TimeMilliseconds); err != nil || now < spec.Hour || now >= 3*spec.Hour || line.Type != "message" && line.Service != "orders" {
			t.Fatalf("line %s does not match the filters; error = %v", text, err)
		}
	}
}

func TestWrongDigestIsDetected(t *testing.T) {
	subject := newSubject(t, slowStart)
	subject.Verdict.TraceDigest = subject.Verdict.ControlDigest
	if testsupport.RequireValue(subject.Replay(t.Context(), ReplayOptions{})).Verified {
		t.Error("Replay verified a wrong digest")
	}
	if _, err := subject.Explain(t.Context(), subject.NewLocalAnalyzer(rehearsal.Executor{})); err == nil {
		t.Error("Explain accepted a wrong digest")
	}
}
