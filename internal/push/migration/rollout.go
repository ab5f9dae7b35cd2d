package migration

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

type oldRollout struct {
	rollout.Rollout
	edits []ledger.RolloutEdit
	// limits and lastStage belong to its last forward stage, and maxBudget to any.
	limits               revision.Limits
	lastStage, maxBudget int
}

// getRollout returns the zero value for an unknown ID.
func (c *converter) getRollout(id string) *oldRollout {
	if c.rollouts[id] != nil {
		return c.rollouts[id]
	}
	old := &oldRollout{lastStage: -1}
	c.rollouts[id] = old
	r, found := c.view.GetRollout(id)
	if !found {
		return old
	}
	old.Rollout, old.edits = r, c.view.ListRolloutEdits(id)
	old.limits = revision.Limits{Budget: r.Stages[0].Budget.CountHosts(r.TargetHostCount), Bake: r.Stages[0].Bake.Standard()}
	old.maxBudget = old.limits.Budget
	for _, stage := range c.view.ListStages(id) {
		if !stage.IsReverse && !stage.IsCatchUp {
			old.limits, old.lastStage, old.maxBudget = revision.Limits{Budget: stage.Budget, Bake: stage.Bake.Standard()}, stage.Index, max(old.maxBudget, stage.Budget)
		}
	}
	return old
}

func (old *oldRollout) getStatus() plan.Status {
	switch {
	case old.HasEnded():
		return plan.Status(old.Outcome)
	case old.IsReversing:
		return plan.StatusReversing
	}
	return plan.StatusForward
}

// convertRollout must get the rollouts in the order of listRollouts. An ended one gets no EndContext, so its revert is rehearsed.
func (c *converter) convertRollout(old *oldRollout) {
	converted := &plan.Rollout{
		Request: plan.Request{
			ID: old.ID, Actor: old.StartedBy, Plan: old.Stages, AcceptedServices: old.AcceptedServices,
			Layout: plan.Layout{NestedPaths: parsePaths(old.NestedKeys), Orders: old.Order},
		},
		Status: old.getStatus(), Reason: old.Reason, PassedStageCount: max(0, old.CountPlanSteps()-1), Limits: old.limits, MaxBudget: old.maxBudget,
	}
	if old.StageFailure != nil {
		converted.Failure = &plan.RehearsalFailure{Message: old.StageFailure.Message, Recordings: old.StageFailure.Recordings}
	}
	targets := []plan.Target{}
	for _, edit := range old.edits {
		service := c.services[edit.Service]
		target := service.convertTarget(old, edit)
		if converted.Status == plan.StatusComplete || converted.Status == plan.StatusAborted {
			service.record.AddLayout(target.Paths, converted.Layout)
		}
		converted.UnknownPaths, targets = converted.UnknownPaths.Add(service.listUnknownPaths(edit)...), append(targets, target)
	}
	c.decision.Rollouts[old.ID], c.decision.Targets[old.ID] = converted, targets
	if converted.Status == plan.StatusForward {
		c.repeatLastStage(old, targets)
	}
	if old.HasFailedCatchUp() {
		c.keepFailure(old, targets)
	}
}

func (s *serviceConverter) listUnknownPaths(edit ledger.RolloutEdit) (paths revision.Paths) {
	for _, setting := range edit.Settings {
		isUnknown := func(host *oldHost) bool { return host.Keys[setting.Key].IsOriginalUnknown }
		if setting.IsOldUnknown || slices.ContainsFunc(s.hosts, isUnknown) {
			paths = paths.Add(revision.ParsePath(setting.Key))
		}
	}
	return paths
}

// convertTarget also takes an ended rollout out of s.config, as its revert would.
func (s *serviceConverter) convertTarget(old *oldRollout, edit ledger.RolloutEdit) plan.Target {
	target, settings := plan.Target{Service: edit.Service}, s.selectEffective(rollout.ServiceConfig{Committed: edit.Settings}).Committed
	slices.SortStableFunc(settings, compareSettings)
	for _, setting := range settings {
		path := revision.ParsePath(setting.Key)
		target.Edits, target.Paths = append(target.Edits, plan.Edit{Path: path, Value: string(setting.Value), Zone: setting.Zone, IsSecret: setting.IsSecret}), target.Paths.Add(path)
	}
	source, layer := revision.Source{Rollout: old.ID}, (*rollout.Layer)(nil)
	switch old.Outcome {
	case rollout.OutcomeReverted:
		return target
	case rollout.OutcomeComplete:
		s.config.UncommitSettings(edit.Settings, edit.Replaced)
		for _, replaced := range edit.ReplacedLayers {
			s.config.RestoreLayer(replaced)
		}
		source.Limits = old.limits
	case rollout.OutcomeAborted:
		source.Limits, layer = old.limits, &rollout.Layer{}
		if own := s.config.FindLayer(old.ID); own != nil {
			*layer = *own
			own.Hosts, own.Settings = nil, nil
		}
	}
	target.After = s.buildRevision(s.config, target.Paths)
	if old.HasEnded() {
		target.Before = target.After
	}
	for _, setting := range settings {
		target.After = s.applySetting(target.After, scopedSetting{setting, layer}, source)
	}
	return target
}

// listChanges returns those that take a host from before to after in a rollout's paths.
func listChanges(host *oldHost, before revision.Revision, target *plan.Target) []revision.Change {
	return before.SelectConfig(host.getScope()).ListValues().SelectPaths(target.Paths).ListChanges(target.After.SelectConfig(host.getScope()).ListValues())
}

func findTarget(targets []plan.Target, service string) *plan.Target {
	if index := slices.IndexFunc(targets, func(target plan.Target) bool { return target.Service == service }); index >= 0 {
		return &targets[index]
	}
	return nil
}

// repeatLastStage bakes and judges the hosts of a rollout's last stage again. It permits no write.
func (c *converter) repeatLastStage(old *oldRollout, targets []plan.Target) {
	stage := &plan.Stage{ID: fmt.Sprintf("%016x-%s", 0, old.ID), Rollout: old.ID, Bake: old.limits.Bake, Phase: plan.PhaseSealed}
	for _, name := range c.view.ListStageHosts(old.ID, old.lastStage) {
		record, _ := c.view.GetRolloutHost(old.ID, name)
		target := findTarget(targets, record.Service)
		if target == nil {
			continue
		}
		if service := c.services[record.Service]; service.findHost(name) != nil {
			host := service.findHost(name)
			stage.Writes = append(stage.Writes, plan.Write{
				Scope: host.getScope(), Service: host.Service, Changes: listChanges(host, service.record.Committed, target),
				Sources: []plan.Source{{Source: revision.Source{Rollout: old.ID}}}, WasHealthy: true,
			})
		}
	}
	if len(stage.Writes) > 0 {
		c.decision.Stages = append(c.decision.Stages, stage)
	}
}

// keepFailure stops a catch-up in the services of its failed hosts, or in all its services if the ledger names no host.
func (c *converter) keepFailure(old *oldRollout, targets []plan.Target) {
	records, sources := c.view.ListRolloutHosts(old.ID), []plan.Source{{Source: revision.Source{Rollout: old.ID, Limits: old.limits}}}
	var failures []plan.Write
	for _, name := range slices.Sorted(maps.Keys(records)) {
		target := findTarget(targets, records[name].Service)
		if target == nil || !records[name].IsUnhealthy && !slices.Contains(old.Checkpoint.Failure.Hosts, name) {
			continue
		}
		if host := c.services[target.Service].findHost(name); host != nil {
			failures = append(failures, plan.Write{Scope: host.getScope(), Service: host.Service, Changes: listChanges(host, target.Before, target), Sources: sources})
		}
	}
	if len(failures) == 0 {
		for _, target := range targets {
			failures = append(failures, plan.Write{Service: target.Service, Sources: sources})
		}
	}
	for _, failure := range failures {
		record := c.services[failure.Service].record
		record.Failures = append(record.Failures, plan.Failure{Write: failure})
	}
}
