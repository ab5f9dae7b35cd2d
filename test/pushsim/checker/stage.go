package checker

import (
	"maps"
	"slices"
)

// Stage is the start of a stage.
type Stage struct {
	// Rollout is empty for a catch-up or a rollback.
	Rollout   string
	IsReverse bool
	Hosts     []string
	// RehearsedHosts holds those of the step whose verdicts the stage names. It is nil in a rollback.
	RehearsedHosts []string
	// Written holds the changed leaves by host.
	Written map[string]Document
}

type stage struct {
	Stage
	time   int
	limits Limits
}

// Step is a forward stage, a catch-up, a completion or a rehearsed revert.
type Step struct {
	// Paths holds the changed paths by service.
	Paths map[string][]string
	// PrecedingCount is the result of CountSteps at StartedAt, when its rehearsal began.
	PrecedingCount, StartedAt int
	// Written holds the changed leaves by host, and is empty unless the step is a stage. Rehearsed holds each host's config in the live mix.
	Written, Rehearsed map[string]Document
	// Alternatives holds Rehearsed for each further live mix, and Held the result of ListHeldValues when the rehearsal began.
	Alternatives []map[string]Document
	Held         []HeldValue
	Rollout      string
}

// HeldValue is a modelled value that twin has written, and that a host still has.
type HeldValue struct {
	host, leaf, value string
	isConnected       bool
}

// ListHeldValues returns those of a host in the managed paths.
func (c *Checker) ListHeldValues(host *Host, isConnected bool) (held []HeldValue) {
	for _, leaf := range slices.Sorted(maps.Keys(host.written)) {
		isManaged := isCovered(leaf, c.managed[host.Service]) && !isRelated(leaf, c.released[host.Service])
		// A move restores an own value, which the host need not have reported to its new service.
		isRestored := len(host.memberships) > 0 && !c.isPushedOnly(host.Service, leaf, host.written[leaf])
		if isManaged && !isRestored && isCovered(leaf, c.options.ModelledPaths) && !host.IsController && !c.hasRestored {
			held = append(held, HeldValue{host.Name, leaf, host.written[leaf], isConnected})
		}
	}
	return held
}

// checkHeldValues requires that some live mix has each value that can affect a step. It may instead have what a stage is about to write on a connected host.
func (c *Checker) checkHeldValues(taken Step, readGroups []string) {
	for _, held := range taken.Held {
		host, rehearsed := c.hosts[held.host], taken.Rehearsed[held.host]
		isStaged := func(s stage) bool {
			value, isWritten := s.Written[held.host][held.leaf]
			return isWritten && value == rehearsed[held.leaf] && held.isConnected && s.time >= taken.StartedAt-c.options.MaxStageAge
		}
		hasValue := func(mix map[string]Document) bool { return mix[held.host][held.leaf] == held.value }
		if slices.Contains(readGroups, c.options.Groups[host.Service]) && taken.Written[held.host] == nil && !slices.ContainsFunc(c.stages, isStaged) &&
			!hasValue(taken.Rehearsed) && !slices.ContainsFunc(taken.Alternatives, hasValue) {
			c.Failf("gate: a step of %v was rehearsed without %s=%q on %s", taken.Paths, held.leaf, held.value, held.host)
		}
	}
}

type step struct {
	readGroups, writtenGroups []string
	written                   map[string]Document
}

// CountSteps returns the number of steps so far.
func (c *Checker) CountSteps() int { return len(c.steps) }

func (c *Checker) newStep(paths map[string][]string) (created step) {
	for service, changed := range paths {
		for _, path := range changed {
			if !isCovered(path, c.options.InertPaths) {
				created.readGroups = append(created.readGroups, c.options.Groups[service])
			}
			if isCovered(path, c.options.ModelledPaths) {
				created.writtenGroups = append(created.writtenGroups, c.options.Groups[service])
			}
		}
	}
	return created
}

// RecordRollback follows the start of a reverse stage, which has no rehearsal.
func (c *Checker) RecordRollback(paths map[string][]string) {
	c.steps = append(c.steps, step{writtenGroups: c.newStep(paths).writtenGroups})
}

// RecordStep checks that the rehearsal of a step has included every earlier step that can affect it, and no stage that has not started.
func (c *Checker) RecordStep(taken Step) {
	current := c.newStep(taken.Paths)
	current.written = taken.Written
	c.checkHeldValues(taken, current.readGroups)
	for _, earlier := range c.steps[taken.PrecedingCount:] {
		if (earlier.affectsStep(current) || current.affectsStep(earlier)) && !earlier.isIncludedIn(taken.Rehearsed) {
			c.Failf("gate: a step of %v was rehearsed without an earlier one that it depends on or affects", taken.Paths)
		}
	}
	c.steps = append(c.steps, current)
	if c.options.HasUniqueValues && !c.hasRestored {
		c.checkAssumedValues(taken.Rehearsed)
	}
}

// isIncludedIn is false for a step that is no stage.
func (s step) isIncludedIn(rehearsed map[string]Document) bool {
	for name, written := range s.written {
		for leaf, value := range written {
			if rehearsed[name][leaf] != value {
				return false
			}
		}
	}
	return len(s.written) > 0
}

// checkAssumedValues requires that each value of a running rollout in a mix is one that its host has had, or has got a stage for.
func (c *Checker) checkAssumedValues(rehearsed map[string]Document) {
	for _, name := range slices.Sorted(maps.Keys(rehearsed)) {
		for leaf, value := range rehearsed[name] {
			change, host := c.changes[value], c.hosts[name]
			if change != nil && change.status == "forward" && c.isPushedOnly(host.Service, leaf, value) && !host.hasHeld[pathValue{leaf: leaf, value: value}] && !c.wasStaged(name, leaf, value) {
				c.Failf("gate: a step was rehearsed with rollout %s on %s, which no stage has listed", value, name)
			}
		}
	}
}

func (c *Checker) wasStaged(name, leaf, value string) bool {
	return slices.ContainsFunc(c.steps, func(s step) bool { return s.written[name][leaf] == value })
}

func (s step) affectsStep(other step) bool {
	return slices.ContainsFunc(s.writtenGroups, func(group string) bool { return slices.Contains(other.readGroups, group) })
}

// RecordStage checks the size and the hosts of a stage.
func (c *Checker) RecordStage(started Stage) {
	if len(started.Hosts) > c.limits.MaxStageHosts {
		c.Failf("budget: a stage has %d hosts; max_stage_hosts is %d", len(started.Hosts), c.limits.MaxStageHosts)
	}
	if change := c.changes[started.Rollout]; change != nil {
		change.stagedHosts = append(change.stagedHosts, started.Hosts...)
		if budget := change.getMaxBudget(change.stageCount + 1); len(started.Hosts) > budget {
			c.Failf("budget: stage %d of %s has %d hosts; its budget is %d", change.stageCount, change.ID, len(started.Hosts), budget)
		}
		change.stageCount++
	}
	for _, name := range started.Hosts {
		if c.hosts[name].IsController {
			c.Failf("controller: a stage lists %s", name)
		}
	}
	if started.RehearsedHosts != nil && !slices.Equal(started.Hosts, started.RehearsedHosts) {
		c.Failf("gate: a stage has the hosts %v, and was rehearsed with %v", started.Hosts, started.RehearsedHosts)
	}
	if c.stages = append(c.stages, stage{started, c.Now, c.limits}); started.IsReverse {
		c.yieldHaltedStages()
	}
}

// yieldHaltedStages follows the start of a rollback, which may take the share of a halted forward stage whose hosts have applied it.
func (c *Checker) yieldHaltedStages() {
	for index := len(c.writes) - 1; index >= 0 && c.Now-c.writes[index].time < c.options.MinBake; index-- {
		w := &c.writes[index]
		stopsStage := func(h halt) bool {
			return h.rollout == w.stagedRollout || h.rollout == "" && !slices.Contains(h.incidents, w.stagedRollout)
		}
		w.hasYielded = w.hasYielded || w.stagedRollout != "" && slices.ContainsFunc(c.halts, stopsStage)
	}
}

// getMaxBudget returns the largest budget of the first stepCount steps.
func (c *changeState) getMaxBudget(stepCount int) (budget int) {
	for _, planned := range c.Plan[:min(max(1, stepCount), len(c.Plan))] {
		budget = max(budget, planned.Budget)
	}
	return budget
}

func (c *changeState) getMinBake() int {
	return slices.MinFunc(c.Plan, func(a, b PlanStep) int { return a.Bake - b.Bake }).Bake
}

// listStages returns the stages that may have permitted a write of host now.
func (c *Checker) listStages(host *Host) (stages []stage) {
	for _, listed := range slices.Backward(c.stages) {
		if c.Now-listed.time > c.options.MaxStageAge {
			break
		}
		if slices.Contains(listed.Hosts, host.Name) {
			stages = append(stages, listed)
		}
	}
	return stages
}
