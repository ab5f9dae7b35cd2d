package checker

import (
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/faults/history"
)

// countShare rounds down, to at least one host. The checker does not rely on the product's budget arithmetic.
func countShare(hostCount int, fraction spec.Ratio) int {
	return max(1, hostCount*int(fraction)/int(spec.One))
}

// checkStageBudgets compares the hosts that recorded an apply in each stage with the change's and
// the policy's limits. The fleet's membership is constant, so every apply needs a stage, also after a lost disk.
func (c *checker) checkStageBudgets(pushed api.Rollout, targets map[string]string) {
	touchedHosts := make([][]string, len(pushed.Stages))
	for _, event := range c.applies[pushed.ID] {
		c.countIf(event.CatchUp, "applies in catch-up stages")
		switch {
		case event.CatchUp && !mayHaveEnded(pushed, event):
			c.addViolation(history.CheckBudget, "%+v catches up with an unfinished rollout", event)
		case event.Stage >= len(pushed.Stages) || targets[event.Host] == "" || !slices.Contains(pushed.Stages[event.Stage].Hosts, event.Host):
			c.addViolation(history.CheckBudget, "no stage lists the host of %+v", event)
		case event.Time.Add(clockTolerance).Before(pushed.Stages[event.Stage].StartedAt):
			c.addViolation(history.CheckBudget, "%+v precedes the start of its stage", event)
		case followsRelease(event, pushed.Stages[event.Stage]):
			c.addViolation(history.CheckBudget, "%+v follows the release of its stage's budget", event)
		case !slices.Contains(touchedHosts[event.Stage], event.Host):
			touchedHosts[event.Stage] = append(touchedHosts[event.Stage], event.Host)
		}
	}
	serviceSizes := map[string]int{}
	for _, service := range targets {
		serviceSizes[service]++
	}
	plan, limits := c.changes[pushed.Change].GetStages(), c.getLimits()
	var budget spec.Budget
	for index, stage := range pushed.Stages {
		// A reverse stage has the largest budget that a forward stage had. The workload's budgets ascend.
		if stage.Direction == api.DirectionForward {
			budget = plan[min(index, len(plan)-1)].Budget
		}
		if limit := min(max(budget.Hosts, countShare(len(targets), budget.Fraction)), limits.MaxStageHosts); len(touchedHosts[index]) > limit {
			c.addViolation(history.CheckBudget, "stage %d of rollout %s touched %d hosts; its budget is %d", index, pushed.ID, len(touchedHosts[index]), limit)
		}
		serviceCounts := map[string]int{}
		for _, host := range touchedHosts[index] {
			serviceCounts[targets[host]]++
		}
		for service, count := range serviceCounts {
			if limit := countShare(serviceSizes[service], limits.MaxServicePercent/100); count > limit {
				c.addViolation(history.CheckBudget, "stage %d of rollout %s touched %d hosts of %s; the limit is %d", index, pushed.ID, count, service, limit)
			}
		}
	}
}

// followsRelease reports whether every permit from before the release of a stage had expired at an apply.
func followsRelease(apply agentEvent, stage api.RolloutStage) bool {
	return !stage.ReleasedAt.IsZero() && apply.Time.After(stage.ReleasedAt.Add(permitLifetime+clockTolerance))
}

// mayHaveEnded reports whether a rollout had ended when a host caught up with it. A revert reopens
// a complete rollout, so reverse stages may follow.
func mayHaveEnded(pushed api.Rollout, catchUp agentEvent) bool {
	return !slices.ContainsFunc(pushed.Stages, func(stage api.RolloutStage) bool {
		return !stage.CatchUp && stage.Direction == catchUp.Direction && stage.StartedAt.After(catchUp.Time.Add(clockTolerance))
	})
}

func (c *checker) hasLostState(host string, after, before time.Time) bool {
	return slices.ContainsFunc(c.Faults, func(fault history.Fault) bool {
		return fault.LosesData && fault.Target == c.agentsByHost[host] && fault.EndTime.After(after) && fault.StartTime.Before(before)
	})
}

// activeStage is an interval in which a stage was certainly its rollout's current one.
type activeStage struct {
	startTime, endTime time.Time
	hosts              []string
	isReverse          bool
}

func (c *checker) listActiveStages() (stages []activeStage) {
	for _, pushed := range c.rollouts {
		for index, stage := range pushed.Stages {
			active := activeStage{startTime: stage.StartedAt, hosts: stage.Hosts, isReverse: stage.Direction == api.DirectionReverse}
			later := pushed.Stages[index+1:]
			// These are the times of proposals. A stage that was proposed just before a release may follow it in the log.
			switch {
			case !stage.ReleasedAt.IsZero():
				active.endTime = stage.ReleasedAt.Add(-clockTolerance)
			case len(later) > 0 && later[0].Direction == stage.Direction && later[0].CatchUp == stage.CatchUp:
				active.endTime = later[0].StartedAt
			case !stage.CatchUp && stage.Direction == pushed.Direction && hasFinalValues(pushed):
				// A rollout holds no budget between its end and its first catch-up stage.
				active.endTime = pushed.EndedAt.Add(-clockTolerance)
			}
			if !active.endTime.After(stage.StartedAt) {
				active.endTime = stage.StartedAt.Add(time.Nanosecond)
			}
			stages = append(stages, active)
		}
	}
	return stages
}

// checkActiveHosts counts the hosts in the current stages of all rollouts at the start of each stage. A host that
// a rollback has taken from a forward stage is in both stages, and counts once.
func (c *checker) checkActiveHosts() {
	stages := c.listActiveStages()
	for _, started := range stages {
		hostsByIsReverse := map[bool][]string{}
		for _, other := range stages {
			if !other.startTime.After(started.startTime) && other.endTime.After(started.startTime) {
				hostsByIsReverse[other.isReverse] = append(hostsByIsReverse[other.isReverse], other.hosts...)
			}
		}
		reverseHosts := hostsByIsReverse[true]
		forwardHosts := slices.DeleteFunc(hostsByIsReverse[false], func(host string) bool { return slices.Contains(reverseHosts, host) })
		hostCount := len(forwardHosts) + len(reverseHosts)
		c.countIf(hostCount > len(started.hosts), "rollout stages that overlap another rollout")
		if limit := c.getLimits().MaxActiveHosts; hostCount > limit {
			c.addViolation(history.CheckBudget, "at %s the current stages have %d hosts; max_active_hosts is %d", history.FormatTime(started.startTime), hostCount, limit)
		}
	}
}
