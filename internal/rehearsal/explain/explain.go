package explain

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// Subject is a verdict with the inputs of which it is a function.
type Subject struct {
	Fleet    *rehearsal.Fleet
	Change   *spec.Change
	Scenario *spec.Scenario
	Verdict  verdict.Verdict
}

// Runs holds the control and the candidate run of replicate 0.
type Runs struct{ Control, Candidate *model.Result }

// executeRuns executes the subject's first pair of runs exactly, and verifies the verdict's digests. The runs
// record every tick of measuredServices.
func (s *Subject) executeRuns(ctx context.Context, executor rehearsal.Executor, measuredServices ...int) (runs Runs, err error) {
	candidate, err := s.Fleet.PlanPart(s.Change, s.Scenario, s.Verdict.Part)
	if err != nil {
		return runs, err
	}
	candidate.MeasureTicks, candidate.MeasuredServices = len(measuredServices) > 0, measuredServices
	control := candidate
	control.Change = nil
	group, groupContext := errgroup.WithContext(ctx)
	startRun := func(request engine.Request, result **model.Result) {
		group.Go(func() (err error) {
			*result, err = executor.ExecuteRun(groupContext, s.Fleet, request.RunSpec)
			return err
		})
	}
	startRun(control, &runs.Control)
	startRun(candidate, &runs.Candidate)
	if err := group.Wait(); err != nil {
		return runs, err
	}
	controlDigest, candidateDigest := runs.Control.Digest.String(), runs.Candidate.Digest.String()
	if s.Verdict.HasNote(verdict.NoteTargetsOnly) {
		controlDigest, candidateDigest, err = executor.RepeatFirstCone(ctx, s.Fleet, s.Change, s.Scenario, s.Verdict.Part)
	}
	return runs, cmp.Or(err, checkDigest(controlDigest, s.Verdict.ControlDigest), checkDigest(candidateDigest, s.Verdict.TraceDigest))
}

func checkDigest(actual, expected string) error {
	if actual != expected {
		return fmt.Errorf("the run's digest %s differs from the verdict's digest %s", actual, expected)
	}
	return nil
}

// Analyzer executes the runs of one verdict, in this process or on a cluster. Its functions are called concurrently.
type Analyzer struct {
	// GetPlayback is Subject.BuildPlayback for the default service.
	GetPlayback func(context.Context) (*Playback, error)
	// EvaluateAblation is Subject.EvaluateAblation.
	EvaluateAblation func(context.Context, *Ablation) error
}

// NewLocalAnalyzer returns an analyzer that executes the subject's runs with executor.
func (s *Subject) NewLocalAnalyzer(executor rehearsal.Executor) Analyzer {
	return Analyzer{
		GetPlayback: func(ctx context.Context) (*Playback, error) { return s.BuildPlayback(ctx, executor, "") },
		EvaluateAblation: func(ctx context.Context, ablation *Ablation) error {
			return s.EvaluateAblation(ctx, executor, ablation)
		},
	}
}

// Explain returns the explanation of the subject's verdict. It does not read s.Fleet.
func (s *Subject) Explain(ctx context.Context, analyzer Analyzer) (*Explanation, error) {
	explanation := &Explanation{
		Verdict: s.Verdict, Definition: *s.Scenario,
		Timeline: []Event{}, Ablations: []Ablation{}, NecessaryControllers: []spec.ControllerName{},
	}
	if s.Verdict.Result == verdict.Fail {
		all := slices.Clip(spec.ControllerNames[:3])
		explanation.Ablations = []Ablation{{Frozen: all[0:1]}, {Frozen: all[1:2]}, {Frozen: all[2:3]}, {Frozen: all}}
	}
	var playback *Playback
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		playback, err = analyzer.GetPlayback(groupContext)
		return err
	})
	for index := range explanation.Ablations {
		group.Go(func() error { return analyzer.EvaluateAblation(groupContext, &explanation.Ablations[index]) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if playback.HasMachines && len(explanation.Ablations) > 0 {
		explanation.Ablations = append(explanation.Ablations[:3], Ablation{Frozen: spec.ControllerNames[3:]}, Ablation{Frozen: spec.ControllerNames})
		if err := cmp.Or(analyzer.EvaluateAblation(ctx, &explanation.Ablations[3]), analyzer.EvaluateAblation(ctx, &explanation.Ablations[4])); err != nil {
			return nil, err
		}
	}
	for _, ablation := range explanation.Ablations {
		if ablation.RemovesFailure && len(ablation.Frozen) == 1 {
			explanation.NecessaryControllers = append(explanation.NecessaryControllers, ablation.Frozen[0])
		}
	}
	explanation.OtherServices, explanation.FirstDivergence = s.listOtherServices(playback), playback.FirstDivergence
	for _, action := range playback.Timeline {
		explanation.Timeline = append(explanation.Timeline, action.Event)
	}
	return explanation, nil
}

// listOtherServices returns Explanation.OtherServices.
func (s *Subject) listOtherServices(playback *Playback) []AffectedService {
	if !s.Verdict.HasNote(verdict.NoteTargetsOnly) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(playback.AffectedServices), func(affected AffectedService) bool {
		return affected.CandidateErrorRate <= affected.ControlErrorRate ||
			slices.ContainsFunc(s.Verdict.Violations, func(violation verdict.Violation) bool { return violation.Service == affected.Service })
	})
}

// EvaluateAblation judges the scenario with the controllers in ablation.Frozen frozen, and fills in the other fields.
func (s *Subject) EvaluateAblation(ctx context.Context, executor rehearsal.Executor, ablation *Ablation) error {
	outcome, err := executor.EvaluatePart(ctx, s.Fleet, s.Change, s.Scenario, s.Verdict.Part, ablation.Frozen...)
	const maxListedCount = 20 // as in a verdict without frozen controllers
	judged := outcome.Verdict
	ablation.Result, ablation.Violations = judged.Result, judged.Violations[:min(len(judged.Violations), maxListedCount)]
	ablation.RemovesFailure = !slices.ContainsFunc(judged.Violations, func(current verdict.Violation) bool {
		return slices.ContainsFunc(s.Verdict.Violations, func(original verdict.Violation) bool {
			return original.Check == current.Check && original.Service == current.Service
		})
	})
	return err
}
