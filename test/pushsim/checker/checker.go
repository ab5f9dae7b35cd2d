// Package checker judges a history of commands, verdicts, stages and file writes by promises 3 and 4, and the files at its end by a naive
// replay of the completed changes. It imports nothing of twin. Times are in seconds.
package checker

import (
	"fmt"
	"maps"
	"slices"
)

// permitLifetime is that of promise 4.
const permitLifetime = 3

// Limits are those of the policy.
type Limits struct {
	MaxStageHosts, MaxActiveHosts, MaxServicePercent int
	Scenarios                                        []string
}

// Options describes a history.
type Options struct {
	// HasUniqueValues is true if each value that a change sets is its ID.
	HasUniqueValues bool
	// MinBake bounds every bake from below, also that of a rollback.
	MinBake int
	// MaxStageAge bounds the time from the start of a stage to a write that it permits.
	MaxStageAge int
	// SecretPaths have secret values. InertPaths affect no verdict, and only ModelledPaths affect that of another step.
	SecretPaths, InertPaths, ModelledPaths []string
	// NestedPaths have no dot within the name of a member.
	NestedPaths []string
	// Groups is equal for the services that affect each other.
	Groups map[string]string
}

// Edit sets a path, or removes it if Value is empty. Zone is empty for all zones.
type Edit struct{ Path, Value, Zone string }

// PlanStep is one step of a change's plan.
type PlanStep struct{ Budget, Bake int }

// Change is what an operator has asked for.
type Change struct {
	ID       string
	Services []string
	Edits    []Edit
	Plan     []PlanStep
	// IsIncident is true for an emergency. SeenHalts holds the IDs of the halts that its request names.
	IsIncident bool
	SeenHalts  []string
}

type changeState struct {
	Change
	// paths holds the locked paths by service.
	paths                        map[string][]string
	status                       string
	stageCount                   int
	endedAt, reversedAt          int
	wasAborted, wasEverCommitted bool
	// stagedHosts holds the hosts of its forward stages.
	stagedHosts []string
}

func (c *changeState) isRunning() bool { return c.status == "forward" || c.status == "reversing" }

// Config is a whole config of one service's hosts, over the paths that were managed at the time.
type Config struct {
	Service  string
	Paths    []string
	Document Document
}

type passedConfig struct {
	Config
	scenarios []string
}

type halt struct {
	id, rollout string
	time        int
	// overriddenBy holds the rollouts whose revert was sent under the halt.
	overriddenBy []string
	// incidents holds the rollouts that were requested as incidents under the halt, and have named it. isRestored is true from a restore on.
	incidents  []string
	isRestored bool
}

type pathValue struct{ service, leaf, value string }

type managedPaths struct {
	paths   []string
	endedAt int
}

// Checker holds a history so far. Its methods record the first violation.
type Checker struct {
	options   Options
	violation error
	// Now is the time of the next events.
	Now int

	limits      Limits
	changes     map[string]*changeState
	completions []string
	halts       []halt
	passed      []passedConfig
	// managed holds the paths of each service, earlierManaged its previous values, and released the paths that were ever released.
	managed, released map[string][]string
	earlierManaged    map[string][]managedPaths
	// isOwnValue holds what files had while twin did not manage the leaf, and what people wrote into them.
	isOwnValue map[pathValue]bool
	// touchedPaths holds those whose final values a replay cannot predict, because of an edit or a release.
	touchedPaths []string
	// sharedPaths holds, by service, those of them that an adoption, a release or a failed write has made unpredictable on every host.
	sharedPaths map[string][]string
	hasRestored bool

	hosts  map[string]*Host
	stages []stage
	writes []write
	steps  []step
}

// New returns the checker of an empty history.
func New(options Options) *Checker {
	return &Checker{
		options: options, changes: map[string]*changeState{}, managed: map[string][]string{}, released: map[string][]string{},
		earlierManaged: map[string][]managedPaths{}, isOwnValue: map[pathValue]bool{}, hosts: map[string]*Host{}, sharedPaths: map[string][]string{},
	}
}

// GetViolation returns the first violation, or nil.
func (c *Checker) GetViolation() error { return c.violation }

// Failf records a violation.
func (c *Checker) Failf(format string, arguments ...any) {
	if c.violation == nil {
		c.violation = fmt.Errorf("at %d s: %s", c.Now, fmt.Sprintf(format, arguments...))
	}
}

// RecordPolicy follows the commit of a policy.
func (c *Checker) RecordPolicy(limits Limits) { c.limits = limits }

// CheckConfig requires that a file can hold a config that twin has captured or permitted.
func (c *Checker) CheckConfig(config Document) {
	for leaf := range config {
		if isCovered(leaf, c.options.NestedPaths) && config.hasMember(leaf) {
			c.Failf("config: %v has both a scalar and its member", config)
		}
	}
}

// RecordPass follows saved passing verdicts of scenarios, on a candidate that has configs.
func (c *Checker) RecordPass(configs []Config, scenarios []string) {
	for _, config := range configs {
		index := slices.IndexFunc(c.passed, func(known passedConfig) bool {
			return known.Service == config.Service && slices.Equal(known.Paths, config.Paths) && maps.Equal(known.Document, config.Document)
		})
		if index < 0 {
			index, c.passed = len(c.passed), append(c.passed, passedConfig{Config: config})
		}
		for _, scenario := range scenarios {
			if !slices.Contains(c.passed[index].scenarios, scenario) {
				c.passed[index].scenarios = append(c.passed[index].scenarios, scenario)
			}
		}
	}
}

// RecordOperatorCommit follows an abort, an adoption or an approved start, which may commit the hosts' values of paths without verdicts.
// Each of configs counts as passed if one that has passed differs from it only in those.
func (c *Checker) RecordOperatorCommit(configs []Config, paths []string) {
	for _, config := range configs {
		c.CheckConfig(config.Document)
		isBase := func(known passedConfig) bool {
			return known.Service == config.Service && !slices.ContainsFunc(listDifferences(known.Document, config.Document), func(leaf string) bool {
				isOwn := c.isOwnValue[pathValue{config.Service, leaf, config.Document[leaf]}]
				return !isRelated(leaf, paths) && (isCovered(leaf, known.Paths) && !isRelated(leaf, c.touchedPaths) || !isOwn && config.Document[leaf] != "")
			})
		}
		if slices.ContainsFunc(c.passed, isBase) || isBase(passedConfig{Config: Config{Service: config.Service}}) {
			c.RecordPass([]Config{config}, nil)
		}
	}
}

// CheckAbortOverride requires that a stage of a change has listed a host to which its first abort commits its values, unless the host was edited.
func (c *Checker) CheckAbortOverride(id, name, leaf string) {
	change, host := c.changes[id], c.hosts[name]
	if c.hasRestored || change.wasAborted || change.wasEverCommitted || host.IsController || slices.Contains(change.stagedHosts, name) {
		return
	}
	if !slices.ContainsFunc(change.paths[host.Service], func(path string) bool { return isRelated(path, host.foreignLeaves) }) {
		c.Failf("abort: %s keeps %s of rollout %s, which never reached it", name, leaf, id)
	}
}

func (c *Checker) setManaged(service string, paths []string) {
	c.earlierManaged[service] = append(c.earlierManaged[service], managedPaths{c.managed[service], c.Now})
	c.managed[service] = paths
}

func (c *Checker) touchService(service string, paths ...string) {
	c.touchedPaths, c.sharedPaths[service] = append(c.touchedPaths, paths...), append(c.sharedPaths[service], paths...)
}

// CheckDefaults requires that a start or an abort has left each managed value of a service's or a zone's config as it was.
func (c *Checker) CheckDefaults(before Config, after Document) {
	for _, leaf := range listDifferences(before.Document, after) {
		if isCovered(leaf, before.Paths) {
			c.Failf("default: %s of %s has changed from %q to %q without a completion, a revert or an adoption", leaf, before.Service, before.Document[leaf], after[leaf])
		}
	}
}

// RecordAdoption follows the adoption of paths.
func (c *Checker) RecordAdoption(service string, paths []string) {
	c.setManaged(service, slices.Concat(c.managed[service], paths))
	c.touchService(service, paths...)
}

// CheckFailedWrite requires that a write of leaves to a writable file has failed because one of them is a member of a scalar of that file.
// A replay would have displaced that scalar.
func (c *Checker) CheckFailedWrite(host *Host, leaves Document) {
	for leaf, value := range host.file {
		if value != EmptyMapping && leaves.hasMember(leaf) {
			c.touchService(host.Service, leaf)
			return
		}
	}
	c.Failf("write: %s could not write %v into %v", host.Name, leaves, host.file)
}

// RecordRelease follows the release of a path.
func (c *Checker) RecordRelease(service, path string) {
	isReleased := func(managed string) bool { return isUnder(managed, path) }
	c.setManaged(service, slices.DeleteFunc(slices.Clone(c.managed[service]), isReleased))
	c.released[service] = append(c.released[service], path)
	c.touchService(service, path)
	for index := range c.passed {
		if c.passed[index].Service == service {
			c.passed[index].Paths = slices.DeleteFunc(slices.Clone(c.passed[index].Paths), isReleased)
		}
	}
	for _, host := range c.hosts {
		c.recordOwnValues(host)
	}
}

// RecordRequest precedes every status of a change.
func (c *Checker) RecordRequest(change Change) { c.changes[change.ID] = &changeState{Change: change} }

// RecordStart follows the start of a change, which has locked paths in each service.
func (c *Checker) RecordStart(id string, paths map[string][]string) {
	for _, otherID := range slices.Sorted(maps.Keys(c.changes)) {
		for service, locked := range paths {
			isShared := func(path string) bool { return isRelated(path, c.changes[otherID].paths[service]) }
			if otherID != id && c.changes[otherID].isRunning() && !c.hasRestored && slices.ContainsFunc(locked, isShared) {
				c.Failf("lock: %s started on a path of the running rollout %s", id, otherID)
			}
		}
	}
	c.changes[id].paths = paths
	for service, locked := range paths {
		c.setManaged(service, slices.Concat(c.managed[service], locked))
	}
}

// RecordStatus follows each decision about a rollout.
func (c *Checker) RecordStatus(id, status string) {
	change := c.changes[id]
	if status == change.status || status == "revert_queued" {
		return
	}
	change.status, change.endedAt = status, c.Now
	switch status {
	case "complete":
		c.completions, change.wasEverCommitted = append(c.completions, id), true
	case "reversing":
		change.reversedAt, c.completions = c.Now, slices.DeleteFunc(c.completions, func(other string) bool { return other == id })
	case "aborted":
		change.wasAborted = true
	}
	if status == "aborted" || status == "reverted" {
		c.halts = slices.DeleteFunc(slices.Clone(c.halts), func(h halt) bool { return h.rollout == id })
	}
}

// RecordHalt follows the commit of a halt that is in force. rollout is empty for a fleet-wide one.
func (c *Checker) RecordHalt(id, rollout string) {
	c.halts = append(slices.Clip(c.halts), halt{id: id, rollout: rollout, time: c.Now})
}

// RecordResume follows the resume of a rollout's halts, or of the fleet-wide ones.
func (c *Checker) RecordResume(rollout string) {
	c.halts = slices.DeleteFunc(slices.Clone(c.halts), func(h halt) bool { return h.rollout == rollout })
}

// RecordRevert follows an operator's revert, which is exempt from the halts in force.
func (c *Checker) RecordRevert(id string) {
	c.halts = slices.Clone(c.halts)
	for index := range c.halts {
		c.halts[index].overriddenBy = append(slices.Clip(c.halts[index].overriddenBy), id)
	}
}

// Backup is what a restore returns to.
type Backup struct {
	managed map[string][]string
	halts   []halt
	limits  Limits
}

// CreateBackup follows the creation of a backup.
func (c *Checker) CreateBackup() Backup { return Backup{maps.Clone(c.managed), c.halts, c.limits} }

// RecordRestore follows the restore of a backup. From then on, values no longer tell which rollout a write delivers.
func (c *Checker) RecordRestore(backup Backup) {
	c.managed, c.limits, c.hasRestored, c.halts, c.stages, c.writes = maps.Clone(backup.managed), backup.limits, true, nil, nil, nil
	for _, h := range backup.halts {
		h.time, h.incidents, h.isRestored = c.Now, nil, true
		c.halts = append(c.halts, h)
	}
	c.halts = append(c.halts, halt{id: "restore", time: c.Now, isRestored: true})
	for _, host := range c.hosts {
		host.editTimes, host.isNew = map[string]int{}, true
		for held := range host.hasHeld {
			c.isOwnValue[pathValue{host.Service, held.leaf, held.value}] = true
			host.foreignLeaves = append(host.foreignLeaves, held.leaf)
		}
	}
}
