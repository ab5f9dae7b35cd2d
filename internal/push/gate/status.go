package gate

import (
	"fmt"
	"strings"
	"time"

	"github.com/kobaltline/twin/internal/push/plan"
)

// describeRollouts stores what each open rollout waits for, and after checkInterval also the results of its health checks.
func (g *Gate) describeRollouts(decision *plan.Decision, checkInterval time.Duration) {
	if g.clock-g.describedAt < minCheckpointInterval {
		return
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
	}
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
