package server

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/push/rollout"
)

// addPhase derives the Phase and the State of summary, whose other fields describe r.
func addPhase(summary *api.RolloutSummary, r *rollout.Rollout) {
	haltIDs := []string{}
	for _, halt := range summary.Halts {
		haltIDs = append(haltIDs, halt.ID)
	}
	summary.State = computeState(r.Outcome, r.IsReversing, haltIDs, r.HasFailedCatchUp(), r.ResumedStageCount)
	isHalted, isWaiting := len(haltIDs) > 0, r.WaitingFor != ""
	selectPhase := func(halted, waiting, advancing api.Phase) api.Phase {
		switch {
		case isHalted:
			return halted
		case isWaiting:
			return waiting
		}
		return advancing
	}
	switch {
	case r.HasFailedCatchUp():
		summary.Phase = api.PhaseCatchUpFailed
	case r.IsCatchingUp || r.CanCatchUp() && slices.ContainsFunc(summary.Halts, func(halt api.Halt) bool { return !halt.All }):
		summary.Phase = selectPhase(api.PhaseCatchUpHalted, api.PhaseCatchUpWaiting, api.PhaseCatchingUp)
	case r.HasEnded():
		summary.Phase = api.Phase(summary.Status)
	case r.IsReversing:
		summary.Phase = selectPhase(api.PhaseRollbackHalted, api.PhaseRollbackWaiting, api.PhaseRollingBack)
	default:
		summary.Phase = selectPhase(api.Phase(api.RolloutHalted), api.PhaseWaiting, api.Phase(api.RolloutRunning))
	}
	// The ledger keeps the reason of an abort when a revert continues an aborted rollback.
	if r.Outcome != rollout.OutcomeAborted && (strings.HasPrefix(r.Reason, "aborted by ") || strings.HasPrefix(r.Reason, "superseded by ")) {
		summary.Reason = "reverted again after its rollback was " + r.Reason
	}
}

func hasHostsToCatchUp(document *api.Rollout, r *rollout.Rollout) bool {
	return r.CanCatchUp() && (document.HostProblemCount > len(document.HostProblems) ||
		slices.ContainsFunc(document.HostProblems, func(host api.HostProblem) bool { return host.Problem != api.HostUnhealthy }))
}

// describeNextStep says when hosts change next. document lacks only NextStep.
func describeNextStep(document *api.Rollout, r *rollout.Rollout) string {
	hasHostsBehind := hasHostsToCatchUp(document, r)
	isActive := !r.HasEnded() || r.IsCatchingUp
	switch seconds := document.NextStageInSeconds; {
	case r.HasFailedCatchUp():
		return "after a resume, or the hosts' recovery"
	case document.Phase == api.PhaseCatchUpHalted || len(document.Halts) > 0 && (isActive || hasHostsBehind):
		return "after a resume"
	case !isActive && hasHostsBehind:
		return "hosts catch up when they can"
	case !isActive:
		return "none"
	case seconds != nil && *seconds > 0:
		return fmt.Sprintf("in %v", time.Duration(math.Ceil(*seconds))*time.Second)
	case r.WaitingFor != "":
		return "waiting"
	case r.IsCatchingUp:
		return "hosts are catching up"
	}
	return "due"
}
