package explain

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/differential"
)

// Subject is a verdict with the inputs of which it is a function.
type Subject struct {
	Fleet    *rehearsal.Fleet
	Change   *spec.Change
	Scenario *spec.Scenario
	Verdict  verdict.Verdict
	// Controls, unless it is nil, supplies the control log from which the runs start.
	Controls *rehearsal.ControlCache
}

// Runs holds the control and the candidate run of replicate 0.
type Runs struct{ Control, Candidate *sim.Result }

// executeRuns repeats the subject's first pair of runs and verifies their digests. The runs
// record the utilization of measuredServices.
func (s *Subject) executeRuns(ctx context.Context, runner rehearsal.Runner, measuredServices ...int) (runs Runs, err error) {
	candidate, err := s.Fleet.PlanCandidate(s.Change, s.Scenario)
	if err != nil {
		return runs, err
	}
	candidate.MeasuredServices = measuredServices
	control := candidate
	control.Change = nil
	group, ctx := errgroup.WithContext(ctx)
	startRun := func(request rehearsal.RunRequest, expectedDigest string, result **sim.Result) {
		group.Go(func() (err error) {
			if *result, err = rehearsal.RepeatRun(ctx, runner, s.Fleet, request.RunSpec, s.Controls); err != nil {
				return err
			}
			return checkDigest(*result, expectedDigest)
		})
	}
	startRun(control, s.Verdict.ControlDigest, &runs.Control)
	startRun(candidate, s.Verdict.TraceDigest, &runs.Candidate)
	err = group.Wait()
	return runs, err
}

func checkDigest(result *sim.Result, expected string) error {
	if actual := result.Digest.String(); actual != expected {
		return fmt.Errorf("the run's digest %s differs from the verdict's digest %s", actual, expected)
	}
	return nil
}

// Explain returns the explanation of the subject's verdict and the runs that it is based on.
func (s *Subject) Explain(ctx context.Context, runner rehearsal.Runner) (*Explanation, Runs, error) {
	explanation := &Explanation{
		Verdict: s.Verdict, Definition: *s.Scenario, Ablations: []Ablation{}, NecessaryControllers: []spec.ControllerName{},
	}
	if s.Verdict.Result == verdict.Fail {
		all := []spec.ControllerName{spec.Autoscaler, spec.Repair, spec.Pusher}
		explanation.Ablations = []Ablation{{Frozen: all[0:1]}, {Frozen: all[1:2]}, {Frozen: all[2:3]}, {Frozen: all}}
	}
	var runs Runs
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		runs, err = s.executeRuns(ctx, runner)
		return err
	})
	for index := range explanation.Ablations {
		group.Go(func() error { return s.EvaluateAblation(ctx, runner, &explanation.Ablations[index]) })
	}
	if err := group.Wait(); err != nil {
		return nil, runs, err
	}
	for _, ablation := range explanation.Ablations {
		if ablation.RemovesFailure && len(ablation.Frozen) == 1 {
			explanation.NecessaryControllers = append(explanation.NecessaryControllers, ablation.Frozen[0])
		}
	}
	explanation.FirstDivergence, explanation.Timeline = s.findFirstDivergence(runs), s.buildTimeline(runs)
	return explanation, runs, nil
}

// EvaluateAblation judges the scenario with the controllers in ablation.Frozen frozen, and fills in the other fields.
func (s *Subject) EvaluateAblation(ctx context.Context, runner rehearsal.Runner, ablation *Ablation) error {
	judged, _, err := rehearsal.Evaluate(ctx, freezingRunner{runner, ablation.Frozen}, s.Fleet, s.Change, s.Scenario, rehearsal.Options{})
	ablation.Result, ablation.Violations = judged.Result, judged.Violations
	ablation.RemovesFailure = !slices.ContainsFunc(judged.Violations, func(current verdict.Violation) bool {
		return slices.ContainsFunc(s.Verdict.Violations, func(original verdict.Violation) bool {
			return original.Check == current.Check && original.Service == current.Service
		})
	}) && judged.ViolationCount == len(judged.Violations)
	return err
}

// freezingRunner executes every run with some controllers frozen. Its results must not be cached.
type freezingRunner struct {
	rehearsal.Runner
	frozen []spec.ControllerName
}

func (r freezingRunner) Run(
	ctx context.Context, fleet *rehearsal.Fleet, request rehearsal.RunRequest, options rehearsal.Options,
) (*sim.Result, verdict.Stats, error) {
	request.Frozen = r.frozen
	return r.Runner.Run(ctx, fleet, request, options)
}

func (r freezingRunner) RunDifferential(
	ctx context.Context, fleet *rehearsal.Fleet, request rehearsal.RunRequest, base *differential.Log, keepLog bool,
) (*sim.Result, *differential.Log, verdict.Stats, error) {
	request.Frozen = r.frozen
	return r.Runner.RunDifferential(ctx, fleet, request, base, keepLog)
}
