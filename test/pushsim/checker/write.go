package checker

import (
	"maps"
	"slices"
)

// membershipTimeout bounds how long twin may still count a host in a service that it has left.
const membershipTimeout = 60

// Write is an agent's write of its file.
type Write struct {
	Host *Host
	File Document
	// IsSaved reports whether the ledger has a value that the host had.
	IsSaved func(leaf, value string) bool
	// ReceivedHalts holds the IDs of the halts that have reached the agent.
	ReceivedHalts []string
}

type write struct {
	time          int
	host, service string
	wasHealthy    bool
	// stagedRollout is that of the last stage that listed the host. hasYielded is true once a rollback has started under its halt.
	stagedRollout          string
	isRollback, hasYielded bool
	// delivered and withdrawn hold the IDs of rollouts.
	delivered, withdrawn []string
}

// CheckWrite judges a write by its verdicts, the budgets, the halts, the host's edits and the secrets.
func (c *Checker) CheckWrite(w Write) {
	host := w.Host
	changed, stages := listDifferences(host.file, w.File), c.listStages(host)
	isExempt := host.isNew || host.IsController
	// A moved host loses its previous service's values, even if its new one gives it no config.
	completesMove := host.UnverifiedSince >= 0 && len(changed) > 0 &&
		!slices.ContainsFunc(changed, func(leaf string) bool { return !c.restoresLeftover(host, leaf, w.File) })
	if !isExempt && !completesMove && len(stages) == 0 {
		c.Failf("budget: no stage lists %s", host.Name)
	}
	// What a move restores is the host's own value, even if its image had it from another service's rollout.
	for _, leaf := range changed {
		if value := w.File[leaf]; value != "" && host.isNew && c.restoresLeftover(host, leaf, w.File) && !c.wasPushedTo(host.Service, leaf, value) {
			c.isOwnValue[pathValue{host.Service, leaf, value}], host.overwritten[leaf+"="+value] = true, leaf
		}
	}
	c.checkRehearsed(host, changed, w.File, stages)
	c.checkReplacedValues(w, changed)
	c.checkSecrets(host, changed, w.File)
	record := write{time: c.Now, host: host.Name, service: host.Service, wasHealthy: host.HealthySince >= 0 && c.Now-host.HealthySince > c.options.MaxStageAge}
	if c.options.HasUniqueValues && !c.hasRestored {
		record.delivered, record.withdrawn = c.identifyRollouts(host, changed, w.File)
	}
	c.checkHalts(w, changed, &record)
	if !isExempt && len(stages) > 0 {
		record.stagedRollout, record.isRollback = stages[0].Rollout, stages[0].IsReverse
		c.checkBudgets(&record, changed)
	}
	for _, leaf := range changed {
		if host.written[leaf] == "" && (!c.wasPushedTo(host.Service, leaf, host.file[leaf]) || host.file[leaf] == "" || slices.Contains(host.foreignLeaves, leaf)) {
			host.overwritten[leaf+"="+host.file[leaf]] = leaf
		}
		host.written[leaf], host.hasHeld[pathValue{leaf: leaf, value: w.File[leaf]}] = w.File[leaf], true
		host.wasWritten[pathValue{leaf: leaf, value: w.File[leaf]}] = true
		host.wasReplaced[pathValue{leaf: leaf, value: host.file[leaf]}] = true
		host.rewrittenLeaves = append(host.rewrittenLeaves, leaf)
		delete(host.editTimes, leaf)
	}
	host.file = w.File
	c.recordOwnValues(host)
}

// checkRehearsed requires that the whole file is a config that has passed. A host may keep, or get back, a value of its own.
// Only forward stages need the scenarios that the policy required at their start.
func (c *Checker) checkRehearsed(host *Host, changed []string, file Document, stages []stage) {
	var kept []string
	for _, leaf := range host.foreignLeaves {
		if !slices.Contains(changed, leaf) || host.overwritten[leaf+"="+file[leaf]] != "" {
			kept = append(kept, leaf)
		}
	}
	if host.IsController {
		kept = append(kept, c.options.SecretPaths...)
	}
	matches := func(config passedConfig) bool {
		hasScenarios := func(s stage) bool {
			return s.IsReverse || !slices.ContainsFunc(s.limits.Scenarios, func(name string) bool { return !slices.Contains(config.scenarios, name) })
		}
		if config.Service != host.Service || !host.isNew && len(stages) > 0 && !slices.ContainsFunc(stages, hasScenarios) {
			return false
		}
		return !slices.ContainsFunc(listDifferences(config.Document, file), func(leaf string) bool {
			isPushed := c.isPushedOnly(host.Service, leaf, file[leaf])
			_, mayBeUnmanaged := c.judgeManagement(host.Service, leaf)
			if isRelated(leaf, kept) || !isCovered(leaf, c.managed[host.Service]) || mayBeUnmanaged && c.restoresLeftover(host, leaf, file) {
				return false
			}
			if !isCovered(leaf, config.Paths) {
				return isPushed && host.written[leaf] == file[leaf] || isPushed && slices.Contains(changed, leaf)
			}
			// A disk can have the value of another service's change, which this service takes for the host's own if it has no default.
			isKept := !slices.Contains(changed, leaf) && (host.written[leaf] == "" || host.hasLostData) || host.overwritten[leaf+"="+file[leaf]] != ""
			hasNoDefault := config.Document[leaf] == "" || !c.isPushedOnly(host.Service, leaf, config.Document[leaf]) && c.wasReverted(host.Service, leaf)
			if isKept && hasNoDefault && !c.wasPushedTo(host.Service, leaf, file[leaf]) {
				return false
			}
			isOwn := !isPushed && (!slices.Contains(changed, leaf) && host.written[leaf] == "" || host.overwritten[leaf+"="+file[leaf]] != "")
			return !isOwn || c.isPushedOnly(host.Service, leaf, config.Document[leaf])
		})
	}
	if !slices.ContainsFunc(c.passed, matches) && !matches(passedConfig{Config: Config{Service: host.Service}}) {
		c.Failf("gate: %s got the unrehearsed config %v", host.Name, file)
	}
}

// checkReplacedValues requires that a write stays within the managed paths, that the ledger has what it replaces, and that an edit yields only to a rollout of its path.
func (c *Checker) checkReplacedValues(w Write, changed []string) {
	host := w.Host
	for _, leaf := range changed {
		mayBeManaged, mayBeUnmanaged := c.judgeManagement(host.Service, leaf)
		if host.file[leaf] == EmptyMapping && w.File.hasMember(leaf) && mayBeUnmanaged {
			continue // The first member of a mapping replaces no value.
		}
		if w.File[leaf] == EmptyMapping && host.file.hasMember(leaf) && host.wasReplaced[pathValue{leaf: leaf, value: EmptyMapping}] && mayBeUnmanaged {
			continue // The removal of its last member restores it.
		}
		if !mayBeManaged && !c.restoresLeftover(host, leaf, w.File) {
			c.Failf("scope: %s got a write of %s, which twin does not manage", host.Name, leaf)
		}
		if value := host.file[leaf]; value != "" && !w.IsSaved(leaf, value) {
			c.Failf("loss: %s=%q on %s was overwritten, and the ledger has not saved it", leaf, value, host.Name)
		}
		editedAt, isEdited := host.editTimes[leaf]
		ownsLeaf := func(change *changeState) bool {
			// A restore makes a rollout run again that has ended since the backup.
			isRunningAgain := c.hasRestored && slices.ContainsFunc(c.listStages(host), func(s stage) bool { return s.Rollout == change.ID })
			return isRelated(leaf, change.paths[host.Service]) && (change.isRunning() || isRunningAgain || change.endedAt >= editedAt-2*permitLifetime)
		}
		if isEdited && !slices.ContainsFunc(slices.Collect(maps.Values(c.changes)), ownsLeaf) {
			c.Failf("drift: the edit of %s on %s was overwritten without a rollout of that path", leaf, host.Name)
		}
	}
}

// judgeManagement tells how twin may have treated leaf at the time of a permit that is still valid.
func (c *Checker) judgeManagement(service, leaf string) (mayBeManaged, mayBeUnmanaged bool) {
	mayBeManaged = isCovered(leaf, c.managed[service])
	mayBeUnmanaged = !mayBeManaged
	for _, earlier := range c.earlierManaged[service] {
		if c.Now-earlier.endedAt < permitLifetime {
			wasManaged := isCovered(leaf, earlier.paths)
			mayBeManaged, mayBeUnmanaged = mayBeManaged || wasManaged, mayBeUnmanaged || !wasManaged
		}
	}
	return mayBeManaged, mayBeUnmanaged
}

// restoresLeftover reports whether the write of file to a host that has moved replaces a value that twin wrote before that move by an earlier one, or by its earlier absence.
// It may also remove a value that the new service manages members of, because the earlier one would prevent their writes.
func (c *Checker) restoresLeftover(h *Host, leaf string, file Document) bool {
	isRestored := h.wasReplaced[pathValue{leaf: leaf, value: file[leaf]}] || file[leaf] == "" && isRelated(leaf, c.managed[h.Service])
	isFromBeforeMove := len(h.memberships) > 0 && h.file[leaf] == h.fileAtMove[leaf]
	return isFromBeforeMove && file[leaf] != h.file[leaf] && isRestored && h.wasWritten[pathValue{leaf: leaf, value: h.file[leaf]}]
}

func (c *Checker) checkSecrets(host *Host, changed []string, file Document) {
	for _, leaf := range changed {
		isUnverified := host.UnverifiedSince >= 0 && c.Now-host.UnverifiedSince >= permitLifetime
		if isCovered(leaf, c.options.SecretPaths) && file[leaf] != "" && (host.IsController || isUnverified) {
			c.Failf("secret: %s got a value of %s", host.Name, leaf)
		}
		if change := c.changes[file[leaf]]; host.IsController && change != nil && !change.wasEverCommitted && !change.mayServeControllers() && c.isPushedOnly(host.Service, leaf, file[leaf]) &&
			slices.Contains(change.Services, host.Service) && !isRelated(leaf, c.touchedPaths) {
			c.Failf("controller: %s got %s of rollout %s, which has not completed", host.Name, leaf, change.ID)
		}
	}
}

// identifyRollouts returns those whose values a write newly gives to host, and the reversing ones whose values it takes.
func (c *Checker) identifyRollouts(host *Host, changed []string, file Document) (delivered, withdrawn []string) {
	for _, leaf := range changed {
		change := c.changes[file[leaf]]
		if change != nil && !host.hasHeld[pathValue{leaf: leaf, value: file[leaf]}] && c.isPushedOnly(host.Service, leaf, file[leaf]) &&
			slices.Contains(change.Services, host.Service) && !isRelated(leaf, c.touchedPaths) && !slices.Contains(delivered, change.ID) {
			delivered = append(delivered, change.ID)
		}
		change = c.changes[host.file[leaf]]
		// A host that has left the zone of a value loses it in a catch-up, and not through the revert.
		isInZone := func(edit Edit) bool { return edit.Path == leaf && (edit.Zone == "" || edit.Zone == host.Zone) }
		if change != nil && slices.ContainsFunc(change.Edits, isInZone) && change.status == "reversing" && c.Now-change.reversedAt >= permitLifetime && host.written[leaf] == change.ID &&
			!change.wasAborted && slices.Contains(change.Services, host.Service) && !slices.Contains(withdrawn, change.ID) {
			withdrawn = append(withdrawn, change.ID)
		}
	}
	return delivered, withdrawn
}

// checkHalts applies promise 4: a halt stops a host that has received it at once, and any other within the lifetime of a permit.
func (c *Checker) checkHalts(w Write, changed []string, record *write) {
	for _, h := range c.halts {
		if c.Now-h.time < permitLifetime && !slices.Contains(w.ReceivedHalts, h.id) {
			continue
		}
		isExempt := slices.ContainsFunc(h.overriddenBy, func(id string) bool { return slices.Contains(c.changes[id].Services, w.Host.Service) })
		switch {
		case h.rollout == "" && !isExempt && !c.isIncidentWrite(h, w.Host.Service, changed, record):
			c.Failf("halt: %s wrote under the fleet-wide halt %s", w.Host.Name, h.id)
		case slices.Contains(record.delivered, h.rollout) && c.Now-h.time >= permitLifetime:
			c.Failf("halt: %s got the value of the halted rollout %s", w.Host.Name, h.rollout)
		}
	}
	for _, id := range record.delivered {
		change := c.changes[id]
		if (change.status == "reversing" || change.status == "reverted") && c.Now-change.reversedAt >= permitLifetime && !change.wasAborted {
			c.Failf("revert: %s got the value of the reverted rollout %s", w.Host.Name, id)
		}
	}
}

// checkBudgets counts the hosts that were written within one bake.
func (c *Checker) checkBudgets(record *write, changed []string) {
	// The budget of a revert applies to the earlier values that it restores.
	for _, change := range c.changes {
		isRestoring := change.reversedAt > 0 && (change.isRunning() || c.Now-change.endedAt < c.options.MaxStageAge)
		isRestored := func(leaf string) bool {
			isLateRollback := record.isRollback && change.reversedAt > 0 && c.hosts[record.host].file[leaf] == change.ID
			return isLateRollback || isRestoring && isRelated(leaf, change.paths[record.service])
		}
		if slices.ContainsFunc(changed, isRestored) {
			record.delivered = nil
		}
	}
	c.writes = append(c.writes, *record)
	for _, id := range record.delivered {
		change := c.changes[id]
		count := c.countWrittenHosts(change.getMinBake(), func(w write) bool { return slices.Contains(w.delivered, id) })
		if budget := change.getMaxBudget(change.stageCount); count > budget {
			c.Failf("budget: %d hosts got rollout %s within one bake; its budget is %d", count, id, budget)
		}
	}
	for _, id := range record.withdrawn {
		count := c.countWrittenHosts(c.options.MinBake, func(w write) bool { return w.wasHealthy && slices.Contains(w.withdrawn, id) })
		if budget := c.changes[id].getMaxBudget(c.changes[id].stageCount); count > budget {
			c.Failf("budget: %d healthy hosts lost rollout %s within one bake; its budget is %d", count, id, budget)
		}
	}
	limits := c.findLoosestLimits()
	holdsShare := func(w write) bool { return !w.hasYielded || !record.isRollback }
	if count := c.countWrittenHosts(c.options.MinBake, holdsShare); count > limits.MaxActiveHosts {
		c.Failf("budget: %d hosts reloaded within one bake; max_active_hosts is %d", count, limits.MaxActiveHosts)
	}
	count := c.countWrittenHosts(c.options.MinBake, func(w write) bool { return w.wasHealthy && w.service == record.service && holdsShare(w) })
	if limit := max(1, c.countMembers(record.service)*limits.MaxServicePercent/100); count > limit {
		c.Failf("budget: %d healthy hosts of %s reloaded within one bake; the limit is %d", count, record.service, limit)
	}
}

// findLoosestLimits covers the recent stages, because a stricter policy applies only from the next one.
func (c *Checker) findLoosestLimits() (limits Limits) {
	for _, recent := range c.stages {
		if c.Now-recent.time <= c.options.MaxStageAge+c.options.MinBake {
			limits.MaxActiveHosts, limits.MaxServicePercent = max(limits.MaxActiveHosts, recent.limits.MaxActiveHosts), max(limits.MaxServicePercent, recent.limits.MaxServicePercent)
		}
	}
	return limits
}

func (c *Checker) countWrittenHosts(duration int, isCounted func(write) bool) int {
	hosts := map[string]bool{}
	for _, w := range slices.Backward(c.writes) {
		if c.Now-w.time >= duration {
			break
		}
		if isCounted(w) {
			hosts[w.host] = true
		}
	}
	return len(hosts)
}

func (c *Checker) countMembers(service string) (count int) {
	for _, host := range c.hosts {
		if leftAt, hasLeft := host.memberships[service]; !host.IsController && (host.Service == service || hasLeft && c.Now-leftAt < membershipTimeout) {
			count++
		}
	}
	return count
}
