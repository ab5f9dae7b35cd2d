package migration

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger/legacy"
)

// formerApplicationPath is built in since release 0.4.0. Earlier ones nested it in the files, like any application key.
const formerApplicationPath revision.Path = "repair.startup_timeout"

type oldRollout struct {
	legacy.Rollout
	edits []legacy.RolloutEdit
	// limits and lastStage belong to its last forward stage, and maxBudget to any.
	limits               revision.Limits
	lastStage, maxBudget int
	stages               []legacy.Stage
	// These functions read the ledger once.
	getFixedSet            func() *verdict.FixedSet
	listDiscardedAdoptions func() []legacy.PastAdoption
	getListingTimes        func() map[string]listingTimes
}

// getRollout returns the zero value for an unknown ID.
func (c *converter) getRollout(id string) *oldRollout {
	if c.rollouts[id] != nil {
		return c.rollouts[id]
	}
	old := &oldRollout{lastStage: -1}
	c.rollouts[id] = old
	r, found := c.view.OpenLegacy().GetRollout(id)
	if !found {
		return old
	}
	old.Rollout, old.edits, old.stages = r, c.view.OpenLegacy().ListRolloutEdits(id), c.view.OpenLegacy().ListStages(id)
	old.edits = slices.DeleteFunc(old.edits, func(edit legacy.RolloutEdit) bool { return c.omitsService(edit.Service) })
	old.listDiscardedAdoptions = sync.OnceValue(func() []legacy.PastAdoption { return c.view.OpenLegacy().ListDiscardedAdoptions(&r) })
	old.getFixedSet = sync.OnceValue(func() *verdict.FixedSet {
		var fixed verdict.FixedSet
		for _, saved := range c.view.GetVerdicts(r.ChangeDigest, r.Snapshot) {
			fixed.Add(saved.Canonical)
		}
		return &fixed
	})
	old.getListingTimes = sync.OnceValue(func() map[string]listingTimes { return c.readListingTimes(old) })
	old.limits = revision.Limits{Budget: r.Stages[0].Budget.CountHosts(r.TargetHostCount), Bake: r.Stages[0].Bake.Standard()}
	old.maxBudget = old.limits.Budget
	for _, stage := range old.stages {
		if !stage.IsReverse && !stage.IsCatchUp {
			old.limits, old.lastStage, old.maxBudget = revision.Limits{Budget: stage.Budget, Bake: stage.Bake.Standard()}, stage.Index, max(old.maxBudget, stage.Budget)
		}
	}
	return old
}

// convertRollout must get the rollouts in the order of listRollouts. An ended one gets no EndContext, so its revert is rehearsed.
func (c *converter) convertRollout(old *oldRollout) {
	converted := records.ConvertRollout(&old.Rollout)
	converted.Layout = plan.Layout{NestedPaths: parsePaths(old.NestedKeys), Orders: old.Order}
	converted.PassedStageCount, converted.Limits, converted.MaxBudget = max(0, old.CountPlanSteps()-1), old.limits, old.maxBudget
	converted.Measurements = convertMeasurements(&old.Checkpoint)
	if strings.HasPrefix(old.WaitingFor, plan.WaitingForOperator) && !old.HasEnded() {
		converted.WaitingFor = old.WaitingFor
	}
	if old.StageFailure != nil {
		converted.Failure = &plan.RehearsalFailure{Message: old.StageFailure.Message, Recordings: old.StageFailure.Recordings}
	}
	targets := []plan.Target{}
	for _, edit := range old.edits {
		service := c.services[edit.Service]
		service.addFix(old, edit)
		target, change := service.convertTarget(old, edit)
		service.addPast(old, &target, change)
		if old.ContextDigest == "" && target.Paths.Has(formerApplicationPath) { // It precedes ledger version 3.
			converted.Layout.NestedPaths = converted.Layout.NestedPaths.Add(formerApplicationPath)
		}
		if !old.HasEnded() {
			service.markReachedHosts(converted, target.Paths)
		}
		if converted.Status == plan.StatusComplete || converted.Status == plan.StatusAborted {
			service.record.AddLayout(target.Paths, converted.Layout, old.EndedAt)
		}
		for _, path := range target.Paths {
			if old.Outcome == legacy.OutcomeReverted && service.lastRollouts[path] == old {
				service.record.LastPushes[path] = c.decision.AddRevert(service.record.LastPushes[path], converted, change.after, path)
			}
		}
		converted.UnknownPaths, targets = converted.UnknownPaths.Add(service.listUnknownPaths(old, edit)...), append(targets, target)
	}
	c.decision.Rollouts[old.ID], c.decision.Targets[old.ID] = converted, targets
	if converted.Status == plan.StatusForward {
		converted.FixedServices = slices.DeleteFunc(slices.Clone(old.Services), func(service string) bool { return !old.getFixedSet().Contains(service) })
		converted.Findings = convertFindings(&old.Checkpoint)
		c.convertStages(old, converted, targets)
	}
	if old.HasFailedCatchUp() {
		c.keepFailure(old, targets)
	} else if old.IsCatchingUp && converted.Status == plan.StatusComplete {
		c.repeatCatchUpStage(old, targets)
	}
}

// convertFindings returns what the stages before the last one have left for its judgement.
func convertFindings(checkpoint *legacy.Checkpoint) plan.Findings {
	findings := plan.Findings{IsRepeat: checkpoint.IsRepeat}
	for _, suspect := range checkpoint.Suspects {
		findings.Suspects = append(findings.Suspects, plan.Suspect{Service: suspect.Service, Check: health.Check(suspect.Check), Surprise: suspect.Surprise})
	}
	if checkpoint.Absences != nil {
		findings.ExcessLosses = checkpoint.Absences.Excess
	}
	return findings
}

func (s *serviceConverter) listUnknownPaths(old *oldRollout, edit legacy.RolloutEdit) (paths revision.Paths) {
	for _, setting := range edit.Settings {
		isUnknown := func(host *oldHost) bool { return host.Keys[setting.Key].IsOriginalUnknown }
		if slices.ContainsFunc(s.hosts, isUnknown) || s.mayHaveDiscardedAdoption(old, edit, setting.Key) {
			paths = paths.Add(revision.ParsePath(setting.Key))
		}
	}
	return paths
}

// mayHaveDiscardedAdoption reports whether a completion before ledger version 3 may have replaced the adopted values of single hosts.
// That release kept no record of them. A host returns by itself to its value of a key that had never been pushed.
func (s *serviceConverter) mayHaveDiscardedAdoption(old *oldRollout, edit legacy.RolloutEdit, key string) bool {
	overlapsKey := func(other string) bool { return revision.ParsePath(other).Overlaps(revision.ParsePath(key)) }
	isPushed := func(setting legacy.Setting) bool { return setting.Corrects == nil && overlapsKey(setting.Key) }
	isRecovered := slices.ContainsFunc(edit.ReplacedLayers, func(layer legacy.Layer) bool { return layer.Rollout == "" })
	if old.Outcome != legacy.OutcomeComplete || old.ContextDigest != "" || isRecovered || !slices.ContainsFunc(edit.Replaced, isPushed) {
		return false
	}
	return slices.ContainsFunc(old.listDiscardedAdoptions(), func(adoption legacy.PastAdoption) bool {
		// A later commit of the key had deleted the adopted values.
		isSuperseded := func(setting legacy.Setting) bool {
			return setting.Zone == "" && setting.Sequence > adoption.Sequence && legacy.ContainsKey(setting.Key, key)
		}
		return adoption.Service == edit.Service && slices.ContainsFunc(adoption.Keys, overlapsKey) && !slices.ContainsFunc(edit.Replaced, isSuperseded)
	})
}

// valueChange holds the revisions of a rollout's paths without it and with it.
type valueChange struct{ before, after revision.Revision }

// convertTarget also takes an ended rollout out of s.config, as its revert would.
func (s *serviceConverter) convertTarget(old *oldRollout, edit legacy.RolloutEdit) (target plan.Target, change valueChange) {
	target, settings := plan.Target{Service: edit.Service}, s.selectEffective(legacy.ServiceConfig{Committed: edit.Settings}).Committed
	slices.SortStableFunc(settings, compareSettings)
	for _, setting := range settings {
		path := revision.ParsePath(setting.Key)
		converted := plan.Edit{Path: path, Key: setting.Key, Value: string(setting.Value), Old: string(setting.Old), Zone: setting.Zone, IsSecret: setting.IsSecret}
		target.Edits, target.Paths = append(target.Edits, converted), target.Paths.Add(path)
	}
	source, layer := revision.Source{Rollout: old.ID}, (*legacy.Layer)(nil)
	switch old.Outcome {
	case legacy.OutcomeComplete:
		s.config.UncommitSettings(edit.Settings, edit.Replaced)
		s.view.OpenLegacy().RestoreReplacedLayers(&s.config, edit)
		source.Limits = old.limits
	case legacy.OutcomeAborted:
		source.Limits, layer = old.limits, &legacy.Layer{}
		if own := s.config.FindLayer(old.ID); own != nil {
			*layer = *own
			own.Hosts, own.Settings = nil, nil
		}
		// Its revert has nothing to restore in a path that no host got.
		if len(layer.Hosts) == 0 {
			target.Paths = target.Paths.Select(s.record.Committed.Paths.Covers)
		}
	}
	change.before = s.buildRevision(s.config, target.Paths)
	change.after, target.After = change.before, change.before
	for _, setting := range settings {
		change.after, target.After = s.applySetting(change.after, scopedSetting{setting, nil}, source), s.applySetting(target.After, scopedSetting{setting, layer}, source)
	}
	if old.Outcome == legacy.OutcomeReverted {
		target.After = revision.Revision{}
	} else if old.HasEnded() {
		target.Before = change.before
	}
	return target, change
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

// listWrites returns those of an old stage, as settled ones.
func (c *converter) listWrites(old *oldRollout, index int, targets []plan.Target) (writes []plan.Write) {
	for _, name := range c.view.OpenLegacy().ListStageHosts(old.ID, index) {
		record, _ := c.view.OpenLegacy().GetRolloutHost(old.ID, name)
		target := findTarget(targets, record.Service)
		if target == nil || record.Stage != index {
			continue
		}
		service := c.services[record.Service]
		if host := service.findHost(name); host != nil && c.hasHosts {
			before, source := service.record.Committed, revision.Source{Rollout: old.ID}
			if old.HasEnded() {
				before, source.Limits = target.Before, old.limits
			}
			host.isUnhealthy = host.isUnhealthy || record.IsUnhealthy
			writes = append(writes, plan.Write{
				Scope: host.getScope(), Service: host.Service, Changes: listChanges(host, before, target), Sources: []plan.Source{{Source: source}},
				WasHealthy: true, IsApplied: record.Status == legacy.HostConfirmed,
			})
		}
	}
	return writes
}

// newStage returns the converted form of an old stage, which sorts before all new ones and permits no write.
func (c *converter) newStage(old *oldRollout, stage *legacy.Stage, targets []plan.Target) *plan.Stage {
	return &plan.Stage{
		ID: fmt.Sprintf("%016x-%08x-%s", 0, stage.Index, old.ID), Writes: c.listWrites(old, stage.Index, targets), Bake: stage.Bake.Standard(), Budget: stage.Budget,
		Phase: plan.PhaseSealed,
	}
}

// convertStages closes the forward stages of a running rollout, except the last, whose hosts bake and are judged again.
func (c *converter) convertStages(old *oldRollout, converted *plan.Rollout, targets []plan.Target) {
	for index := range old.stages {
		stage := c.newStage(old, &old.stages[index], targets)
		stage.Rollout, stage.Indexes = old.ID, map[string]int{old.ID: old.stages[index].Index}
		// Ledger version 1 knew no hosts, which therefore all arrive after the migration.
		if converted.StagedAt = old.stages[index].StartedAt; c.hasHosts {
			converted.FirstStagePosition = migratedIncarnation
		}
		switch {
		case len(stage.Writes) == 0:
		case old.stages[index].Index == old.lastStage:
			c.decision.Stages = append(c.decision.Stages, stage)
		default:
			c.decision.ClosedStages = append(c.decision.ClosedStages, stage)
		}
	}
}

// repeatCatchUpStage bakes and judges the hosts of a completed rollout's open catch-up stage again.
func (c *converter) repeatCatchUpStage(old *oldRollout, targets []plan.Target) {
	if count := len(old.stages); count > 0 && old.stages[count-1].IsCatchUp && len(old.Charged) > 0 {
		if stage := c.newStage(old, &old.stages[count-1], targets); len(stage.Writes) > 0 {
			c.decision.Stages = append(c.decision.Stages, stage)
		}
	}
}

// keepFailure stops a catch-up in the services of its failed hosts, or in all its services if the ledger names no host.
func (c *converter) keepFailure(old *oldRollout, targets []plan.Target) {
	records, sources := c.view.OpenLegacy().ListRolloutHosts(old.ID), []plan.Source{{Source: revision.Source{Rollout: old.ID, Limits: old.limits}}}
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
		// The recovery of a host shows nothing unless its health check has failed.
		needsResume := !records[failure.Host].IsUnhealthy
		record.Failures = append(record.Failures, plan.Failure{Write: failure, Reason: old.Checkpoint.Failure.Reason, NeedsResume: needsResume})
	}
}
