package gate

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/internal/push/plan"
)

// describeRollouts stores what each open rollout waits for, and after checkInterval also the results of its health checks.
// It reports whether the decision has changed.
func (g *Gate) describeRollouts(decision *plan.Decision, checkInterval time.Duration) (isChanged bool) {
	if g.clock-g.describedAt < minCheckpointInterval {
		return false
	}
	entries, getUsage, areChecksDue := map[string]*entry{}, g.deferUsage(), g.clock-g.checkedAt >= checkInterval
	if g.describedAt = g.clock; areChecksDue {
		g.checkedAt = g.clock
	}
	for _, e := range g.queue {
		entries[e.claim.Rollout] = e
	}
	for _, rollout := range g.state.ListRollouts() {
		health, _ := g.state.GetHealth(rollout.ID)
		waitingFor := g.describeWait(rollout, entries[rollout.ID], getUsage)
		if !areChecksDue && waitingFor == rollout.WaitingFor {
			continue
		}
		decision.SetStatus(rollout, waitingFor, health.Checks)
		decision.AddCPUBaselines(rollout, health.CPUBaselines)
	}
	return g.describeCatchUps(decision, areChecksDue) || !decision.IsEmpty()
}

// describeCatchUps stores the status of the catch-ups, and reports whether that has changed.
func (g *Gate) describeCatchUps(decision *plan.Decision, areChecksDue bool) bool {
	stored, statuses := decision.Progress.CatchUps, map[string]plan.CatchUpStatus{}
	for _, stage := range g.state.ListStages() {
		for _, source := range stage.Writes[0].Sources {
			if checks := g.state.GetChecks(stage); stage.Rollout == "" && len(checks) > 0 {
				if !areChecksDue && stored[source.Rollout].Checks != nil {
					checks = stored[source.Rollout].Checks
				}
				statuses[source.Rollout] = plan.CatchUpStatus{Checks: checks}
			}
		}
	}
	for _, e := range g.queue {
		for _, source := range e.blockedSources {
			statuses[source.Rollout] = plan.CatchUpStatus{WaitingFor: "the rehearsal of its catch-up: " + e.obstacle, Checks: statuses[source.Rollout].Checks}
		}
	}
	decision.Progress.CatchUps = statuses
	return !maps.EqualFunc(stored, statuses, func(a, b plan.CatchUpStatus) bool {
		return a.WaitingFor == b.WaitingFor && slices.Equal(a.Checks, b.Checks)
	})
}

// describeWait takes a nil e for a rollout without a claim.
func (g *Gate) describeWait(rollout *plan.Rollout, e *entry, getUsage func() *plan.Usage) string {
	subject := fmt.Sprint("stage ", rollout.StageCount)
	switch health, hasStage := g.state.GetHealth(rollout.ID); {
	case rollout.Status == plan.StatusReversing:
		return g.state.DescribeRollbackWait(rollout.ID)
	case rollout.Status == plan.StatusRevertQueued:
		subject = "the revert"
	case g.state.IsHalted(rollout.ID):
		if strings.HasPrefix(rollout.WaitingFor, plan.WaitingForOperator) {
			return rollout.WaitingFor
		}
		return ""
	case rollout.Status == plan.StatusQueued && e == nil:
		return g.state.DescribeLockWait(rollout.ID)
	case rollout.Status == plan.StatusQueued:
		subject = "the start"
	case hasStage && health.Judgement == plan.JudgementPending:
		return health.Reason
	case e == nil && rollout.Failure != nil:
		return plan.DescribeRehearsalFailure(rollout)
	}
	if e != nil && e.step != nil && e.step.Kind == plan.StepCommit {
		subject = "the completion"
	}
	switch {
	case e == nil:
		return ""
	case e.pusher.waitingFor != "" && e.rehearsal == nil:
		return e.pusher.waitingFor
	case e.obstacle != "":
		return fmt.Sprintf("the rehearsal of %s: %s", subject, e.obstacle)
	case e.step != nil || g.isDeferred(e) || rollout.Status != plan.StatusForward:
		return "the rehearsal of " + subject
	}
	return g.state.DescribeObstacle(rollout.ID, getUsage())
}
