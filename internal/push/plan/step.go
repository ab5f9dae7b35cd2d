package plan

import (
	"iter"
	"maps"
	"slices"
)

// StepKind is the kind of a step that needs verdicts.
type StepKind string

// Kinds of steps.
const (
	StepStart   StepKind = "start"
	StepStage   StepKind = "stage"
	StepCommit  StepKind = "commit"
	StepRevert  StepKind = "revert"
	StepCatchUp StepKind = "catch_up"
)

// Claim is a party that needs a turn in the gate: a rollout with a given status, or the hosts of a service that are behind.
type Claim struct {
	Rollout string
	Status  Status
	// Service is empty for a rollout to several services.
	Service string
}

// Step is a planned decision that needs verdicts.
type Step struct {
	Kind StepKind
	// Rollout is empty in a catch-up.
	Rollout string
	// Writes are those of a stage or a catch-up.
	Writes    []Write
	Footprint Footprint
	// PusherState is that of the decision which has chosen Writes.
	PusherState []byte
	// committedNumber is the largest Service.Number in the footprint of a commit or a revert.
	committedNumber uint64
	// plannedNumber is the Progress.Number at which it was planned.
	plannedNumber uint64
}

// ListClaims returns the claims that exist now. Those of rollouts are in the order of their locks.
func (s *State) ListClaims() (claims []Claim) {
	hasOpenStage := map[string]bool{}
	for _, stage := range s.ListStages() {
		hasOpenStage[stage.Rollout] = !s.isConcluded(stage)
	}
	for _, rollout := range s.ListRollouts() {
		if !hasOpenStage[rollout.ID] && s.isDue(s.rollouts[rollout.ID]) {
			claim := Claim{Rollout: rollout.ID, Status: rollout.Status}
			if targets := s.rollouts[rollout.ID].targets; len(targets) == 1 {
				claim.Service = targets[0].Service
			}
			claims = append(claims, claim)
		}
	}
	isUndecided := s.findUndecidedServices()
	for _, service := range s.listUnsettledServices() {
		if service.summary.hasCatchUp() && !isUndecided[service.Name] {
			claims = append(claims, Claim{Service: service.Name})
		}
	}
	return claims
}

func (summary *serviceSummary) hasCatchUp() bool {
	return slices.ContainsFunc(summary.pending, func(write *Write) bool { return !write.IsReverse })
}

func (s *State) isDue(rollout *rolloutState) bool {
	isHalted := s.isHalted(newForwardSource(rollout.ID))
	switch rollout.Status {
	case StatusQueued:
		return !isHalted && s.FindLockOwner(rollout.Rollout, omitWatchedPaths(rollout.targets)) == nil
	case StatusForward:
		return !isHalted && (rollout.Failure == nil || !slices.Contains(rollout.Failure.Recordings, s.recording.ID))
	}
	return rollout.Status == StatusRevertQueued
}

func newForwardSource(rolloutID string) (source Source) {
	source.Rollout = rolloutID
	return source
}

// FindLockOwner returns an open rollout that holds one of the paths of targets or awaits it before rollout does, or nil.
// It ignores those that rollout supersedes.
func (s *State) FindLockOwner(rollout *Rollout, targets []Target) *Rollout {
	for _, lock := range s.ListLocks(targets, rollout) {
		if !slices.Contains(rollout.Supersedes, lock.Rollout.ID) {
			return lock.Rollout
		}
	}
	return nil
}

// AwaitsReports reports whether a connected host has yet to report a path that the start of an open rollout captures.
func (s *State) AwaitsReports(rolloutID string) bool {
	return slices.ContainsFunc(s.rollouts[rolloutID].targets, func(target Target) bool {
		isLacking := func(host *hostState) bool { return !host.ReportedPaths.CoversAll(target.Paths) }
		summary := s.getSummary(s.services[target.Service])
		return slices.ContainsFunc(summary.unreported, isLacking) || slices.ContainsFunc(summary.reconnecting, isLacking)
	}) || s.listUnrecorded(s.rollouts[rolloutID], Presence.isConnected).Count > 0
}

// listUnrecorded returns the agents of a rollout's services that have no record there, and for whose presence isSelected is true.
func (s *State) listUnrecorded(rollout *rolloutState, isSelected func(Presence) bool) (hosts HostSet) {
	for _, target := range rollout.targets {
		if presences := s.unrecorded[target.Service]; len(presences) > 0 {
			for _, name := range slices.Sorted(maps.Keys(presences)) {
				if isSelected(presences[name]) {
					hosts.AddHost(name, "")
				}
			}
		}
	}
	return hosts
}

// PlanStep returns the next step of a result of ListClaims and adds it to the result of getUsage, or returns nil if it must wait.
// A catch-up also takes equal writes from the other services for which mayInclude is true.
func (s *State) PlanStep(claim Claim, getUsage func() *Usage, mayInclude func(service string) bool) *Step {
	step := &Step{Rollout: claim.Rollout, plannedNumber: s.progress.Number}
	switch rollout := s.rollouts[claim.Rollout]; {
	case rollout == nil:
		step.Kind, step.Writes = StepCatchUp, s.selectCatchUps(s.services[claim.Service], getUsage(), mayInclude)
	case rollout.Status == StatusQueued:
		step.Kind = StepStart
	case rollout.Status == StatusRevertQueued:
		step.Kind = StepRevert
	case s.listHostsWithLostValues(rollout).Count > 0:
	case s.hasCandidate(rollout):
		step.Kind, step.Writes = StepStage, s.selectStageHosts(rollout, getUsage())
	case s.isDeployed(rollout) && s.listAwaitedHosts(rollout).Count+s.listHostsInRollback(rollout).Count == 0:
		step.Kind = StepCommit
	}
	if step.Kind == "" || step.isStage() && len(step.Writes) == 0 {
		return nil
	}
	step.Footprint = s.computeFootprint(step)
	step.committedNumber = s.findCommittedNumber(step)
	return step
}

func (s *Step) isStage() bool { return s.Kind == StepStage || s.Kind == StepCatchUp }

func (s *State) findCommittedNumber(step *Step) (number uint64) {
	for _, service := range step.Footprint.Services {
		if step.Footprint.changesCommitted {
			number = max(number, s.services[service].Number)
		}
	}
	return number
}

// planCandidate returns the write that a forward stage would give to host, or nil. A healthy host that is behind catches up first.
func (s *State) planCandidate(host *hostState, staging *lock) *Write {
	view := s.getView(host)
	if view.holdsRollout(staging.rollout) || staging.rollout.excludesHost(host.Host) {
		return nil
	}
	write := s.planWrite(view, staging)
	if write == nil || view.hasFailedWrite(write) || !write.HasRollout(staging.rollout.ID) || len(write.Sources) > 1 && host.presence == PresenceHealthy {
		return nil
	}
	return write
}

// isCandidate reports whether planCandidate returns a write. It plans none for a host without any difference.
func (s *State) isCandidate(host *hostState, staging *lock) bool {
	view := s.getView(host)
	if view.isWritable && view.isCurrent && len(view.drift)+len(view.own)+len(view.Kept)+len(view.Failed) == 0 {
		return !view.holdsRollout(staging.rollout) && !staging.rollout.excludesHost(host.Host)
	}
	return s.planCandidate(host, staging) != nil
}

// scanCandidates yields the connected hosts that the next stage of a forward rollout may list.
func (s *State) scanCandidates(rollout *rolloutState) iter.Seq[*hostState] {
	return func(yield func(*hostState) bool) {
		for index := range rollout.targets {
			staging := &lock{rollout, &rollout.targets[index]}
			for _, host := range s.getSummary(s.services[staging.Service]).connected {
				if s.isCandidate(host, staging) && !yield(host) {
					return
				}
			}
		}
	}
}

// requiresHost is false for a host that is new or has lost its disk since the first stage. A large fleet always has some, and they catch up.
func (r *Rollout) requiresHost(host *Host) bool {
	if host.isReplica() { // A catch-up could not reverse its template.
		return !r.excludesHost(host)
	}
	return r.FirstStagePosition == 0 || host.Incarnation <= r.FirstStagePosition
}

// hasCandidate reports whether a rollout needs another stage. Any host can supply the evidence that the last one lacks, or the first evidence.
func (s *State) hasCandidate(rollout *rolloutState) bool {
	needsEvidence := s.needsEvidence(rollout) || s.countPassedStages(rollout) == 0
	for host := range s.scanCandidates(rollout) {
		if needsEvidence || rollout.requiresHost(host.Host) {
			return true
		}
	}
	return false
}

// isDeployed reports whether a rollout without candidates may complete: its last stage has passed, or it has had none,
// and every connected host has reported its values and is healthy.
func (s *State) isDeployed(rollout *rolloutState) bool {
	if s.findLastStage(rollout.ID) != nil || rollout.PassedStageCount > 0 {
		return !s.needsEvidence(rollout)
	}
	hasHolder := false
	for _, target := range rollout.targets {
		for _, host := range s.getSummary(s.services[target.Service]).connected {
			view := s.getView(host)
			isTarget := view.selectAfter(&target).HasRollout(rollout.ID) && !rollout.excludesHost(host.Host)
			if isTarget && (!view.holdsRollout(rollout) || host.presence == PresenceUnhealthy) {
				return false
			}
			hasHolder = hasHolder || isTarget
		}
	}
	isPlatformOnly := len(rollout.targets) == 1 && rollout.targets[0].Service == ""
	return hasHolder && s.listUnrecorded(rollout, Presence.isConnected).Count == 0 || isPlatformOnly
}

// listAwaitedHosts returns the hosts that have just disconnected, and would otherwise get a stage of a forward rollout.
func (s *State) listAwaitedHosts(rollout *rolloutState) HostSet {
	hosts := s.listUnrecorded(rollout, func(presence Presence) bool { return presence == PresenceReconnecting })
	s.addAbsentReplicas(&hosts, rollout)
	for _, target := range rollout.targets {
		for _, host := range s.getSummary(s.services[target.Service]).reconnecting {
			if !host.IsController && rollout.requiresHost(host.Host) && !s.getView(host).holdsRollout(rollout) {
				hosts.AddHost(host.Name, "")
			}
		}
	}
	return hosts
}

// listHostsInRollback returns the hosts that will get a stage of a forward rollout once another one's running rollback has restored them.
// A completion before that would skip their stages, and turn their rollbacks into catch-ups.
func (s *State) listHostsInRollback(rollout *rolloutState) (hosts HostSet) {
	for _, target := range rollout.targets {
		service := s.services[target.Service]
		if !slices.ContainsFunc(service.locks, func(l lock) bool { return l.rollout.Status == StatusReversing }) {
			continue
		}
		for _, host := range s.getSummary(service).connected {
			view := s.getView(host)
			if view.isCurrent || !view.isWritable || !rollout.requiresHost(host.Host) || view.holdsRollout(rollout) {
				continue
			}
			for _, change := range view.observed.ListChanges(s.computeTarget(view, view.desired, nil)) {
				if reversing := view.findReversingRollout(change); reversing != nil {
					hosts.AddHost(host.Name, "it still has a value of rollout "+reversing.ID)
					break
				}
			}
		}
	}
	return hosts
}

// selectStageHosts takes healthy hosts from each service in turn, and then those that are already down.
func (s *State) selectStageHosts(rollout *rolloutState, usage *Usage) []Write {
	type cursor struct {
		staging   *lock
		remaining []*hostState
	}
	if len(usage.isTaken) >= s.policy.MaxActiveHosts {
		return nil
	}
	builder := usage.newStageBuilder(rollout)
	for _, presence := range []Presence{PresenceHealthy, PresenceUnhealthy} {
		cursors := make([]*cursor, len(rollout.targets))
		for index := range cursors {
			cursors[index] = &cursor{&lock{rollout, &rollout.targets[index]}, s.getSummary(s.services[rollout.targets[index].Service]).connected}
		}
		isExhausted := func(c *cursor) bool {
			if builder.isFull() || presence == PresenceHealthy && builder.countSpareHosts(s.services[c.staging.Service], c.staging.listZones()) <= 0 {
				return true
			}
			index := slices.IndexFunc(c.remaining, func(host *hostState) bool {
				if host.presence != presence || usage.isTaken[host.Name] {
					return false
				}
				write := s.planCandidate(host, c.staging)
				return write != nil && builder.tryWrite(write)
			})
			c.remaining = c.remaining[index+1:]
			return index < 0
		}
		for len(cursors) > 0 {
			cursors = slices.DeleteFunc(cursors, isExhausted)
		}
	}
	return builder.writes
}

// selectCatchUps takes the first write of service that fits, and then those with the same sources.
func (s *State) selectCatchUps(service *serviceState, usage *Usage, mayInclude func(service string) bool) []Write {
	builder := usage.newStageBuilder(nil)
	if !slices.ContainsFunc(s.getSummary(service).pending, func(write *Write) bool { return !write.IsReverse && builder.tryWrite(write) }) {
		return nil
	}
	isUndecided := s.findUndecidedServices()
	for _, other := range s.listUnsettledServices() {
		if other == service || mayInclude(other.Name) && !isUndecided[other.Name] {
			builder.tryEqualWrites(other.summary.pending)
		}
	}
	return builder.writes
}

// tryEqualWrites tries those of writes that have the sources and the direction of the stage's first one.
func (b *stageBuilder) tryEqualWrites(writes []*Write) {
	for _, write := range writes {
		if first := &b.writes[0]; write.IsReverse == first.IsReverse && slices.Equal(write.Sources, first.Sources) {
			b.tryWrite(write)
		}
	}
}
