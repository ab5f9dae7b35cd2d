package admission

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// AdmitStep admits a step of Argo Rollouts or Flagger if a passed review leads from the stable version to the workload, no fleet-wide halt is in
// force, and the step is within the budget of the review's stages and of the policy. The first step also needs the review's approval, and is refused if an admission would be.
func (s *Service) AdmitStep(ctx context.Context, request api.StepRequest) (decision api.ObjectDecision, err error) {
	workload, err := manifest.ParseObject(request.Workload)
	stable, stableErr := manifest.ParseObject(request.StableWorkload)
	hasInvalidPercent := request.FromPercent < 0 || request.ToPercent < 0 || max(request.FromPercent, request.ToPercent) > 100
	if min(request.PodCount, request.FromPodCount, request.ToPodCount) < 0 || max(request.PodCount, request.FromPodCount, request.ToPodCount) > math.MaxInt32 {
		return decision, api.Errorf(api.CodeInvalidInput, "pod_count, from_pod_count and to_pod_count must be between 0 and %d", math.MaxInt32)
	}
	if workload == nil || stable == nil || hasInvalidPercent {
		return decision, cmp.Or[error](err, stableErr, api.Errorf(api.CodeInvalidInput, "the request needs a workload, a stable_workload, and from_percent and to_percent between 0 and 100"))
	}
	isApplied := func(binding *manifest.Binding) bool { return binding.CoversStep(stable, workload) }
	reviews, err := s.listReviews(workload.GetKey(), isApplied)
	if err != nil || len(reviews) == 0 {
		return api.ObjectDecision{Reason: fmt.Sprintf("no review leads from the stable version of %s to this one. %s", workload, reviewAdvice)}, err
	}
	decision.Rehearsal = reviews[0].ID
	var change *spec.Change
	var policy *replica.Policy
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		record, err := rehearsalrecord.Read(view, decision.Rehearsal)
		if err != nil {
			return err
		}
		if refusal := cmp.Or(view.CheckRehearsal(record.ID, record.Change, scenarioset.GetBuiltInReferences()), checkNoFleetWideHalt(view)); refusal != nil {
			decision.Reason = refusal.Error()
		}
		var policyErr error
		policy, policyErr = s.ledger.ReadPolicy(view)
		change, err = record.DecodeChange()
		return cmp.Or(err, policyErr, s.reviewIndex.ReadAdmissions(view))
	})
	binding := reviews[0].FindBinding(workload.GetKey(), isApplied)
	// An admission has checked the approval, and shortens it. A later step's recording may have the new version.
	if err == nil && decision.Reason == "" && request.FromPercent+request.FromPodCount == 0 && !s.reviewIndex.WasAdmitted(binding) {
		checked, refusal := s.checkReview(ctx, reviews[0], access.GetToken(ctx).Name)
		// Argo Rollouts does not ask again, so a step waits for a rehearsal on a newer recording only if that decides on an approval.
		isApproved := errors.Is(refusal, errRehearsing) && checked != nil && len(checked.rules.ListUnapprovedRisks(checked.proposal)) == 0
		if refusal != nil && !isApproved {
			return buildDecision(decision.Rehearsal, refusal)
		}
	}
	if err != nil || decision.Reason != "" {
		return decision, err
	}
	topology, err := s.catalog.GetTopology(ctx, s.catalog.GetRecording().ID)
	if err != nil {
		return decision, err
	}
	// A workload that no recording has needed an approval, and has no stages.
	if index, isRecorded := topology.FindService(binding.Service); isRecorded {
		if excess := describeStepExcess(request, change.GetStages(), &policy.Policy, countCurrentHosts(&topology.Fleet, index)); excess != "" {
			decision.Reason = fmt.Sprintf("%s that rehearsal %s and the policy have there; use smaller steps, or review the change with a `rollout` that has these", excess, decision.Rehearsal)
		}
	}
	decision.Allowed = decision.Reason == ""
	return decision, nil
}

// describeStepExcess returns "" if both the traffic and the pods that request adds are within the budget.
func describeStepExcess(request api.StepRequest, stages []spec.Stage, policy *spec.Policy, recordedCount int) string {
	podCount := max(request.PodCount, recordedCount, 1)
	budget := computeStepBudget(stages, policy, podCount, spec.Ratio(request.FromPercent)*spec.One/100)
	if spec.Ratio(request.ToPercent-request.FromPercent)*spec.One/100 > budget {
		return fmt.Sprintf("the step from %d%% to %d%% exceeds the budget of %.3g%% of %d pods", request.FromPercent, request.ToPercent, 100*budget.Float64(), podCount)
	}
	budget = computeStepBudget(stages, policy, podCount, spec.Ratio(request.FromPodCount)*spec.One/spec.Ratio(max(request.PodCount, 1)))
	if allowedCount := int((budget*spec.Ratio(podCount) + spec.One - 1) / spec.One); request.ToPodCount-request.FromPodCount > allowedCount {
		return fmt.Sprintf("the step from %d to %d pods exceeds the budget of %d of %d pods", request.FromPodCount, request.ToPodCount, allowedCount, podCount)
	}
	return ""
}

func checkNoFleetWideHalt(view *ledger.View) error {
	for _, halt := range view.ListHalts() {
		if halt.Rollout == "" {
			return fmt.Errorf("fleet-wide halt %s is in force until `twin rollout resume --all`", halt.ID)
		}
	}
	return nil
}

func countCurrentHosts(fleet *snapshot.Fleet, serviceIndex int) (count int) {
	for _, slot := range fleet.Services[serviceIndex].Slots {
		if slot.IsMember(fleet.SampleCount - 1) {
			count++
		}
	}
	return count
}

// computeStepBudget returns the share of podCount pods that a step may add to updatedShare: the budget of the stage that has not covered that yet.
func computeStepBudget(stages []spec.Stage, policy *spec.Policy, podCount int, updatedShare spec.Ratio) (budget spec.Ratio) {
	convertToShare := func(hostCount int) spec.Ratio { return spec.Ratio(hostCount) * spec.One / spec.Ratio(max(podCount, 1)) }
	limit := max(convertToShare(1), min(policy.MaxServicePercent/100, convertToShare(policy.MaxStageHosts)))
	var coveredShare spec.Ratio
	for _, stage := range stages {
		budget = min(max(stage.Budget.Fraction, convertToShare(stage.Budget.CountHosts(podCount))), limit)
		// A controller's weights are whole percentages.
		if coveredShare += budget; coveredShare-coveredShare%(spec.One/100) > updatedShare {
			break
		}
	}
	return budget
}
