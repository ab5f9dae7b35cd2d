package explain

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestAVerdictWithoutAnExactPairIsReplayedAndExplainedExactly(t *testing.T) {
	description := snapshottest.Fleet{Calls: []snapshottest.Call{{Caller: "s1", Callee: "s0", Share: 0.9}}}
	for index := range 100 {
		description.Services = append(description.Services, snapshottest.Service{Name: fmt.Sprint("s", index), HostCount: 3, CPU: 0.3})
	}
	subject := &Subject{
		Fleet:    testsupport.RequireValue(rehearsal.NewFleet(snapshottest.New(t, description))),
		Change:   new(testsupport.RequireValue(spec.ParseChange("change.yaml", []byte("{services: [s0], set: {crash: always}}")))),
		Scenario: &testsupport.RequireValue(spec.SelectScenarios(scenario.ListBuiltIn(), []string{"changed-surge"}))[0],
	}
	subject.Verdict = testsupport.RequireValue(rehearsal.Executor{}.Evaluate(t.Context(), subject.Fleet, subject.Change, subject.Scenario)).Verdict
	testsupport.AssertEqual(t, "note of the cone", subject.Verdict.HasNote(verdict.NoteTargetsOnly), true)

	playback := testsupport.RequireValue(subject.BuildPlayback(t.Context(), rehearsal.Executor{}, ""))
	if !slices.ContainsFunc(playback.AffectedServices, func(s AffectedService) bool { return s.Service == "s1" && s.CandidateErrorRate > spec.One/2 }) {
		t.Errorf("the affected services %+v lack the caller", playback.AffectedServices)
	}
	var text strings.Builder
	testsupport.RequireValue(subject.Explain(t.Context(), subject.NewLocalAnalyzer(rehearsal.Executor{}))).WriteText(&text)
	if !strings.Contains(text.String(), "(one exact pair)\n  s1: ") {
		t.Errorf("the explanation lacks the caller s1:\n%s", &text)
	}
	for _, options := range []ReplayOptions{{}, {Control: true}, {RepeatsPairs: true}} {
		replay := testsupport.RequireValue(subject.Replay(t.Context(), options))
		if !replay.Verified || options.RepeatsPairs && len(replay.Pairs) < subject.Verdict.Replicates {
			t.Errorf("the replay with %+v is %+v", options, replay)
		}
	}

	subject.Verdict.Estimate.Mean--
	testsupport.AssertEqual(t, "verification of another estimate", testsupport.RequireValue(subject.Replay(t.Context(), ReplayOptions{RepeatsPairs: true})).Verified, false)
	subject.Verdict.TraceDigest = subject.Verdict.ControlDigest
	testsupport.AssertEqual(t, "verification of another digest", testsupport.RequireValue(subject.Replay(t.Context(), ReplayOptions{})).Verified, false)
	if _, err := subject.BuildPlayback(t.Context(), rehearsal.Executor{}, ""); err == nil {
		t.Error("the playback of another digest has no error")
	}
}
