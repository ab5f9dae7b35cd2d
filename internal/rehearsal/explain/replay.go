package explain

import (
	"cmp"
	"context"
	"io"
	"reflect"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/sim"
)

// ReplayOptions selects a run and the part of its trace to export.
type ReplayOptions struct {
	Control  bool      // replay the control run instead of the candidate
	Speed    float64   // virtual seconds per wall-clock second; 0 is unpaced
	Trace    io.Writer // receives JSON Lines; nil exports nothing
	Services []string  // keep only what these services did, sent or received
	From     spec.Duration
	Until    spec.Duration // exclusive; 0 is the end of the run
	// SeedCount above 1 makes WriteSeries repeat the pair with other random numbers.
	SeedCount int
	// RepeatsPairs also repeats all pairs of the verdict, and verifies its result.
	RepeatsPairs bool
}

// ReplayResult is the document of `twin replay`.
type ReplayResult struct {
	Scenario        string `json:"scenario"`
	TraceDigest     string `json:"trace_digest"`
	ExpectedDigest  string `json:"expected_digest"`
	Verified        bool   `json:"verified"`
	EventsCommitted int64  `json:"events_committed"`
	LinesWritten    int64  `json:"lines_written"`
	// Pairs needs ReplayOptions.RepeatsPairs. HasOtherResult is true if they do not give the verdict's result, estimate and violations.
	Pairs          []verdict.PairSummary `json:"pairs,omitempty"`
	HasOtherResult bool                  `json:"other_result,omitempty"`
}

// Replay executes the subject's run on the sequential engine and compares its digest with the verdict's.
func (s *Subject) Replay(ctx context.Context, options ReplayOptions) (ReplayResult, error) {
	replay := ReplayResult{Scenario: s.Scenario.Name, ExpectedDigest: s.Verdict.TraceDigest}
	request, err := s.Fleet.PlanPart(s.Change, s.Scenario, s.Verdict.Part)
	if err != nil {
		return replay, err
	}
	if options.Control {
		request.Change, replay.ExpectedDigest = nil, s.Verdict.ControlDigest
	}
	writer, err := s.newTraceWriter(options)
	if err != nil {
		return replay, err
	}
	runner := engine.Engine{Controllers: &process.Host{}}
	defer runner.Controllers.Close()
	runOptions := engine.Options{Settings: engine.Settings{Engine: engine.Sequential}}
	if options.Trace != nil {
		// Only a finished run has its activities, so a first execution collects them.
		outcome, err := runner.Execute(ctx, s.Fleet.Prepared, request.RunSpec, runOptions)
		if err != nil {
			return replay, err
		}
		writer.queueActivities(outcome.Result)
		runOptions.OnMessage, runOptions.Yield = writer.writeMessage, func() error { return writer.err }
		runOptions.OnProgress = func(committed spec.Duration, _ []string) { writer.writeActivitiesBefore(sim.Time(committed)) }
	}
	runOptions.Speed = options.Speed
	outcome, err := runner.Execute(ctx, s.Fleet.Prepared, request.RunSpec, runOptions)
	if err == nil {
		writer.writeActivitiesBefore(sim.Never)
	}
	if err := cmp.Or(err, writer.err, writer.buffer.Flush()); err != nil {
		return replay, err
	}
	replay.TraceDigest, replay.EventsCommitted = outcome.Result.Digest.String(), outcome.Stats.EventsCommitted
	executor := rehearsal.ReferenceExecutor
	executor.Engine = &runner
	if s.Verdict.HasNote(verdict.NoteTargetsOnly) {
		var controlDigest string
		if controlDigest, replay.TraceDigest, err = executor.RepeatFirstCone(ctx, s.Fleet, s.Change, s.Scenario, s.Verdict.Part); options.Control {
			replay.TraceDigest = controlDigest
		}
	}
	if err == nil && options.RepeatsPairs {
		replay.Pairs, replay.HasOtherResult, err = s.repeatPairs(ctx, executor)
	}
	replay.LinesWritten, replay.Verified = writer.lineCount, replay.TraceDigest == replay.ExpectedDigest && !replay.HasOtherResult
	return replay, err
}

func (s *Subject) repeatPairs(ctx context.Context, executor rehearsal.Executor) (_ []verdict.PairSummary, hasOtherResult bool, _ error) {
	outcome, err := executor.Evaluate(ctx, s.Fleet, s.Change, s.Scenario)
	actual, saved := &outcome.Verdict, &s.Verdict
	isEqual := actual.Result == saved.Result && actual.Replicates == saved.Replicates && actual.ConePairs == saved.ConePairs &&
		reflect.DeepEqual(actual.Estimate, saved.Estimate) && slices.Equal(actual.Violations, saved.Violations)
	return outcome.Pairs, !isEqual, err
}
