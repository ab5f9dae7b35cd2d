package checker

import (
	"maps"
	"slices"
)

// Host is one agent and its file.
type Host struct {
	Name, Service, Zone string
	IsController        bool
	// IsStable marks a host that is never reimaged, moved or cut off, whose own values must therefore survive.
	IsStable bool
	// UnverifiedSince is negative while the host's service is verified. HealthySince is negative while it is unhealthy or cut off.
	UnverifiedSince, HealthySince int

	// fileAtMove is the file with which the host last changed its service.
	file, firstFile, fileAtMove Document
	// isNew is true while the host may take the committed config outside a stage.
	isNew bool
	// hasLostData is true once the agent may have forgotten a write.
	hasLostData bool
	// hasUnknownPast is true once the ledger may be unable to tell the host's outdated values from edits.
	// rewrittenLeaves holds the leaves that twin has written since, whose values it knows again.
	hasUnknownPast  bool
	rewrittenLeaves []string
	// written holds what twin has written and is still there, and overwritten the host's own values that twin has replaced.
	written, overwritten Document
	hasHeld, wasWritten  map[pathValue]bool
	// wasReplaced holds the values that a write has replaced.
	wasReplaced map[pathValue]bool
	// foreignLeaves have had a value from an edit, from a release before a move, or from a rollout that a restore has lost.
	foreignLeaves []string
	// editTimes holds the edits that the ledger can tell from an image, and that are still in the file.
	editTimes map[string]int
	// memberships holds the last time at which the host was in each service.
	memberships map[string]int
}

// AddHost records a host that is new to the fleet. The caller keeps its exported fields current.
func (c *Checker) AddHost(host *Host, file Document) {
	host.firstFile, host.isNew, host.hasHeld, host.memberships = file, true, map[pathValue]bool{}, map[string]int{}
	c.hosts[host.Name], host.overwritten = host, Document{}
	host.wasWritten, host.wasReplaced = map[pathValue]bool{}, map[pathValue]bool{}
	c.RecordImage(host, file)
}

// RecordImage follows a reimage.
func (c *Checker) RecordImage(host *Host, file Document) {
	host.file, host.written = file, Document{}
	// Nothing tells an image with the values of the host's stage from their write and the loss of the agent's data.
	for leaf, value := range file {
		if c.wasStaged(host.Name, leaf, value) {
			host.wasWritten[pathValue{leaf: leaf, value: value}] = true
		}
	}
	c.RecordNewIdentity(host)
	c.recordOwnValues(host)
}

// RecordNewIdentity follows a new data directory or a move, after which the ledger may take the host's edits for its image.
func (c *Checker) RecordNewIdentity(host *Host) {
	host.editTimes, host.hasLostData = map[string]int{}, len(host.written) > 0
}

// RecordRemoval follows the removal of a host's record. If its agent has never written, it then counts as new.
func (c *Checker) RecordRemoval(host *Host) {
	c.RecordOldDisk(host)
	host.isNew = true
}

// RecordOldDisk follows the return of an earlier data directory, which hides a reimage since the host's last report.
func (c *Checker) RecordOldDisk(host *Host) {
	c.RecordNewIdentity(host)
	host.hasUnknownPast, host.rewrittenLeaves = true, nil
}

// mayBeOutdated reports whether the ledger may take an outdated value of leaf for an edit.
func (h *Host) mayBeOutdated(leaf string) bool {
	return h.hasUnknownPast && (h.written[leaf] == "" || !slices.Contains(h.rewrittenLeaves, leaf))
}

// RecordAdoptedDrift precedes a decision that may commit the drift of a leaf. It may be an outdated value if the ledger lacks the host's past.
func (c *Checker) RecordAdoptedDrift(name, leaf string) {
	if host := c.hosts[name]; host != nil && host.mayBeOutdated(leaf) {
		host.foreignLeaves = append(host.foreignLeaves, leaf)
	}
}

// MoveHost gives a host another service, or the empty one if it leaves the fleet.
func (c *Checker) MoveHost(host *Host, service string) {
	host.memberships[host.Service], host.fileAtMove = c.Now, maps.Clone(host.file)
	// A value that its service has released is the host's own, also if the next service has pushed the same one.
	for leaf := range host.written {
		if isCovered(leaf, c.released[host.Service]) && !isCovered(leaf, c.managed[host.Service]) {
			host.foreignLeaves = append(host.foreignLeaves, leaf)
		}
	}
	host.Service, host.isNew, host.editTimes = service, true, map[string]int{}
	c.recordOwnValues(host)
}

// RecordJoined follows a reply which tells a host that it lacks nothing.
func (c *Checker) RecordJoined(host *Host) { host.isNew = false }

func (c *Checker) recordOwnValues(host *Host) {
	for leaf, value := range host.file {
		host.hasHeld[pathValue{leaf: leaf, value: value}] = true
		if !isCovered(leaf, c.managed[host.Service]) {
			c.isOwnValue[pathValue{host.Service, leaf, value}] = true
		}
	}
}

// RecordEdit follows an edit by a person. isTracked is true if the ledger has a report of the file from before it.
func (c *Checker) RecordEdit(host *Host, file Document, isTracked bool) {
	for _, leaf := range listDifferences(host.file, file) {
		host.foreignLeaves, c.touchedPaths = append(host.foreignLeaves, leaf), append(c.touchedPaths, leaf)
		c.isOwnValue[pathValue{host.Service, leaf, file[leaf]}], host.hasHeld[pathValue{leaf: leaf, value: file[leaf]}] = true, true
		delete(host.written, leaf)
		if delete(host.editTimes, leaf); isTracked && !host.isNew && file[leaf] != "" {
			host.editTimes[leaf] = c.Now
		}
	}
	host.file = file
}

// CheckFinalFile compares a host's file with a replay of the completed changes on its first one. drifted holds the leaves that twin
// names as its drift. Call it once all faults are healed and twin is idle.
func (c *Checker) CheckFinalFile(host *Host, drifted []string) {
	if c.hasRestored {
		return
	}
	expected, pushed, skipped := host.firstFile, []string(nil), slices.Concat(c.sharedPaths[host.Service], host.foreignLeaves)
	for _, id := range c.completions {
		for _, edit := range c.changes[id].Edits {
			if slices.Contains(c.changes[id].Services, host.Service) && (edit.Zone == "" || edit.Zone == host.Zone) {
				expected, pushed = expected.SetPath(edit.Path, edit.Value), append(pushed, edit.Path)
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(c.changes)) {
		if c.changes[id].wasAborted {
			skipped = append(skipped, c.changes[id].paths[host.Service]...)
		}
	}
	if host.IsController {
		skipped = append(skipped, c.options.SecretPaths...)
	}
	for _, leaf := range listDifferences(expected, host.file) {
		if host.mayBeOutdated(leaf) && isRelated(leaf, drifted) {
			continue
		}
		value := host.file[leaf]
		if change := c.changes[value]; change != nil && change.status == "reverted" && c.isPushedOnly(host.Service, leaf, value) &&
			slices.Contains(change.Services, host.Service) && !isRelated(leaf, c.touchedPaths) {
			c.Failf("final: %s keeps %s of the reverted rollout %s", host.Name, leaf, value)
		}
		if change := c.changes[value]; change != nil && change.status == "aborted" && !change.wasEverCommitted && !host.IsController && host.written[leaf] == value &&
			c.isPushedOnly(host.Service, leaf, value) && !slices.Contains(change.stagedHosts, host.Name) && !isRelated(leaf, host.foreignLeaves) {
			c.Failf("final: %s has got %s of the aborted rollout %s without its stage", host.Name, leaf, value)
		}
		if (host.IsStable || isCovered(leaf, pushed)) && !isRelated(leaf, skipped) {
			c.Failf("final: %s has %s=%q; expected %q", host.Name, leaf, value, expected[leaf])
		}
	}
	for _, leaf := range drifted {
		isOwnWrite := c.isPushedOnly(host.Service, leaf, host.file[leaf]) && host.written[leaf] != ""
		if isOwnWrite && !host.mayBeOutdated(leaf) && !isRelated(leaf, host.foreignLeaves) && !isRelated(leaf, c.touchedPaths) {
			c.Failf("final: twin names its own write of %s on %s as drift", leaf, host.Name)
		}
	}
}

// wasPushedTo reports whether a started change of service has given leaf that value, and no host has had it by itself.
func (c *Checker) wasPushedTo(service, leaf, value string) bool {
	isEdit := func(edit Edit) bool { return edit.Path == leaf && edit.Value == value }
	for _, change := range c.changes {
		if len(change.paths[service]) > 0 && slices.ContainsFunc(change.Edits, isEdit) {
			return !c.isOwnValue[pathValue{service, leaf, value}]
		}
	}
	return false
}

// wasReverted reports whether a reverted change of service has locked leaf.
func (c *Checker) wasReverted(service, leaf string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(c.changes)), func(change *changeState) bool {
		return change.status == "reverted" && isCovered(leaf, change.paths[service])
	})
}

// isPushedOnly reports whether only a change can have given a leaf of a service's hosts that value.
func (c *Checker) isPushedOnly(service, leaf, value string) bool {
	if value == "" || c.isOwnValue[pathValue{service, leaf, value}] {
		return false
	}
	for _, change := range c.changes {
		if slices.ContainsFunc(change.Edits, func(edit Edit) bool { return edit.Path == leaf && edit.Value == value }) {
			return true
		}
	}
	return false
}
