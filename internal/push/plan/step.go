package plan

import (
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
	// committedNumber is the largest Service.Number in the footprint of a commit or a revert.
	committedNumber uint64
}

// ListClaims returns the claims that exist now. Those of rollouts are in the order of their locks.
func (s *State) ListClaims() (claims []Claim) {
	hasOpenStage := map[string]bool{}
	for _, stage := range s.ListStages() {
		hasOpenStage[stage.Rollout] = true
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
	for _, service := range s.listUnsettledServices() {
		if slices.ContainsFunc(service.summary.pending, func(write *Write) bool { return !write.IsReverse }) {
			claims = append(claims, Claim{Service: service.Name})
		}
	}
	return claims
}

func (s *State) isDue(rollout *rolloutState) bool {
	isHalted := s.isHalted(newForwardSource(rollout.ID))
	switch rollout.Status {
	case StatusQueued:
		return !isHalted && s.FindLockOwner(rollout.Rollout, rollout.targets) == nil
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
	for index := range targets {
		for _, l := range s.findService(targets[index].Service).locks {
			isAhead := l.rollout.ID != rollout.ID && (l.rollout.Status != StatusQueued || l.rollout.Sequence < rollout.Sequence)
			if isAhead && !slices.Contains(rollout.Supersedes, l.rollout.ID) && l.Paths.OverlapsAny(targets[index].Paths) {
				return l.rollout.Rollout
			}
		}
	}
	return nil
}

// AwaitsReports reports whether a connected host has yet to report a path that the start of an open rollout captures.
func (s *State) AwaitsReports(rolloutID string) bool {
	return slices.ContainsFunc(s.rollouts[rolloutID].targets, func(target Target) bool {
		isLacking := func(host *hostState) bool { return !host.ReportedPaths.CoversAll(target.Paths) }
		return slices.ContainsFunc(s.getSummary(s.services[target.Service]).unreported, isLacking)
	})
}

// PlanStep returns the next step of a result of ListClaims and adds it to the result of getUsage, or returns nil if it must wait.
// A catch-up also takes equal writes from the other services for which mayInclude is true.
func (s *State) PlanStep(claim Claim, getUsage func() *Usage, mayInclude func(service string) bool) *Step {
	step := &Step{Rollout: claim.Rollout}
	switch rollout := s.rollouts[claim.Rollout]; {
	case rollout == nil:
		step.Kind, step.Writes = StepCatchUp, s.selectCatchUps(s.services[claim.Service], getUsage(), mayInclude)
	case rollout.Status == StatusQueued:
		step.Kind = StepStart
	case rollout.Status == StatusRevertQueued:
		step.Kind = StepRevert
	case s.hasCandidate(rollout):
		step.Kind, step.Writes = StepStage, s.selectStageHosts(rollout, getUsage())
	case s.isDeployed(rollout):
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
	if view.holdsRollout(staging.rollout) {
		return nil
	}
	write := s.planWrite(view, staging)
	if write == nil || view.hasFailedWrite(write) || !write.HasRollout(staging.rollout.ID) || len(write.Sources) > 1 && host.presence == PresenceHealthy {
		return nil
	}
	return write
}

func (s *State) hasCandidate(rollout *rolloutState) bool {
	for index := range rollout.targets {
		staging := &lock{rollout, &rollout.targets[index]}
		isCandidate := func(host *hostState) bool { return s.planCandidate(host, staging) != nil }
		if slices.ContainsFunc(s.getSummary(s.services[staging.Service]).connected, isCandidate) {
			return true
		}
	}
	return false
}

// isDeployed reports whether a rollout without candidates may complete: a stage has passed, or every host has its values and none is unhealthy.
func (s *State) isDeployed(rollout *rolloutState) bool {
	if rollout.PassedStageCount > 0 {
		return true
	}
	hostCount := 0
	for _, target := range rollout.targets {
		for _, host := range s.services[target.Service].hosts {
			if host.IsController {
				continue
			}
			if hostCount++; !s.getView(host).holdsRollout(rollout) || host.presence == PresenceUnhealthy {
				return false
			}
		}
	}
	isPlatformOnly := len(rollout.targets) == 1 && rollout.targets[0].Service == ""
	return hostCount > 0 || isPlatformOnly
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
			if builder.isFull() || presence == PresenceHealthy && usage.countSpareHosts(s.services[c.staging.Service], c.staging.listZones()) <= 0 {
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
	for _, other := range s.listUnsettledServices() {
		if other == service || mayInclude(other.Name) {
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
