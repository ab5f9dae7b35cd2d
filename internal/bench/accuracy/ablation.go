package accuracy

import (
	"context"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// maxRemainingActionPercent is the share of a loop's other actions that may remain when one of its controllers is frozen.
const maxRemainingActionPercent = 90

var controllerNames = []spec.ControllerName{spec.Autoscaler, spec.Repair, spec.Pusher}

// Ablation compares the interactions of failed verdicts with runs in which one controller is frozen.
type Ablation struct {
	// LoopCount counts the reported loops through several controllers. One is supported if freezing
	// any of its controllers reduces the actions of its others.
	LoopCount          int `json:"loops"`
	SupportedLoopCount int `json:"supported_loops"`
	// JointFailureCount counts the failures that vanish from the candidate run if either of two controllers
	// is frozen. One is explained if an interaction has both.
	JointFailureCount     int `json:"joint_failures"`
	ExplainedFailureCount int `json:"explained_failures"`
}

func listActingControllers(interaction verdict.Interaction, candidates []spec.ControllerName) []spec.ControllerName {
	return slices.DeleteFunc(slices.Clone(candidates), func(name spec.ControllerName) bool {
		return !slices.ContainsFunc(interaction.Chain, func(action string) bool { return strings.HasPrefix(action, string(name)) })
	})
}

func (b *benchmark) ablateFailure(
	ctx context.Context, fleet *rehearsal.Fleet, change *spec.Change, source *spec.Scenario, failure *verdict.Verdict,
) (ablation Ablation, err error) {
	request, err := fleet.PlanPart(change, source, failure.Part)
	if err != nil {
		return ablation, err
	}
	for _, interaction := range failure.Interactions {
		if !interaction.Cyclic || len(listActingControllers(interaction, controllerNames)) < 2 {
			continue
		}
		isSupported, err := b.testLoop(ctx, fleet, request.RunSpec, interaction)
		if err != nil {
			return ablation, err
		}
		ablation.LoopCount++
		if isSupported {
			ablation.SupportedLoopCount++
		}
	}
	violation := failure.Violations[0]
	run := scenario.DeriveReplicate(request.RunSpec, violation.Replicate, source.Vary, fleet.Snapshot.Duration())
	necessary, err := b.listNecessaryControllers(ctx, fleet, run, violation)
	if len(necessary) >= 2 {
		ablation.JointFailureCount = 1
		if slices.ContainsFunc(failure.Interactions, func(i verdict.Interaction) bool { return len(listActingControllers(i, necessary)) >= 2 }) {
			ablation.ExplainedFailureCount = 1
		}
	}
	return ablation, err
}

func (b *benchmark) testLoop(ctx context.Context, fleet *rehearsal.Fleet, run model.RunSpec, loop verdict.Interaction) (isSupported bool, err error) {
	original, err := b.executor.ExecuteRun(ctx, fleet, run)
	if err != nil {
		return false, err
	}
	for _, frozen := range listActingControllers(loop, controllerNames) {
		countOtherActions := func(result *model.Result) (count int) {
			for _, name := range loop.Services {
				service, _ := fleet.Snapshot.FindService(name)
				for _, activity := range fleet.Prepared.DecodeService(service, result.GetRecords(service)).Activities {
					if kind := activity.Kind.String(); slices.Contains(loop.Chain, kind) && !strings.HasPrefix(kind, string(frozen)) {
						count += activity.HostCount
					}
				}
			}
			return count
		}
		run.Frozen = []spec.ControllerName{frozen}
		ablated, err := b.executor.ExecuteRun(ctx, fleet, run)
		if err != nil || 100*countOtherActions(ablated) > maxRemainingActionPercent*countOtherActions(original) {
			return false, err
		}
	}
	return true, nil
}

// listNecessaryControllers returns the controllers without which run stays within half the margin of its ordinary control.
func (b *benchmark) listNecessaryControllers(
	ctx context.Context, fleet *rehearsal.Fleet, run model.RunSpec, violation verdict.Violation,
) (necessary []spec.ControllerName, err error) {
	control, _, err := b.executor.StoreControl(ctx, fleet, verdict.ControlOf(run))
	if err != nil {
		return nil, err
	}
	for _, frozen := range controllerNames {
		run.Frozen = []spec.ControllerName{frozen}
		ablated, err := b.executor.ExecuteRun(ctx, fleet, run)
		if err != nil {
			return nil, err
		}
		pair, err := verdict.ComparePair(fleet.Prepared, run, verdict.NewControl(control), ablated)
		if err != nil {
			return nil, err
		}
		service, _ := fleet.Snapshot.FindService(violation.Service)
		if !slices.ContainsFunc(pair.Measurements, func(m verdict.Measurement) bool {
			if run.Change.TargetsService(violation.Service) {
				m.Margin = m.ChangedMargin
			}
			return m.Check == violation.Check && (m.Service == service || m.Service == verdict.NoService) && m.ComputeScore() > spec.One/2
		}) {
			necessary = append(necessary, frozen)
		}
	}
	return necessary, nil
}
