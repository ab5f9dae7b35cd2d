package rollout

import (
	"fmt"

	"github.com/kobaltline/twin/controller"
)

const (
	// selectionLifetime is how long a stage keeps its hosts while it waits for their rehearsal.
	selectionLifetime controller.Millis = 10 * 60 * 1000
	// maxPusherSleep bounds the pusher's wake time, because hosts and budgets change meanwhile.
	maxPusherSleep controller.Millis = 1000
)

// pusherDecision is the part of a proposal that the pusher decided. A stage is rehearsed for exactly its
// hosts, so the choice must outlast the changes of a large fleet.
type pusherDecision struct {
	Proposal
	expiresAt controller.Millis
}

// selectWithPusher proposes the next forward stage.
func (p *Planner) selectWithPusher(hosts *hostInventory, proposal *Proposal) {
	decided := p.decided
	if decided == nil || p.checkpoint.Now >= decided.expiresAt || decided.Checkpoint.IsRepeat != proposal.Checkpoint.IsRepeat {
		expiresAt := p.callPusher(newSelection(hosts, proposal))
		p.decided = &pusherDecision{*proposal, expiresAt}
		return
	}
	if decided.Action != ActionStage {
		proposal.Action, proposal.Reason, proposal.WaitingFor = decided.Action, decided.Reason, decided.WaitingFor
		return
	}
	proposal.ServiceSizes, proposal.Checkpoint.PusherState = decided.ServiceSizes, decided.Checkpoint.PusherState
	s, connectedCount := newSelection(hosts, proposal), 0
	for _, member := range decided.Hosts {
		agent := hosts.Agents.ByName[member.Name]
		s.addHost(member, p.tracker.services[member.Service], agent.GetUnavailable())
		if agent != nil {
			connectedCount++
		}
	}
	if len(proposal.Hosts) == 0 && hosts.stoppedCount == 0 || 2*connectedCount < len(decided.Hosts) {
		p.decided, proposal.Hosts, proposal.WaitingFor = nil, nil, hosts.Rollout.WaitingFor
		return
	}
	decided.Hosts = proposal.Hosts
	s.proposeStage()
}

// callPusher fills in the selection's proposal, and returns the time until which that holds.
func (p *Planner) callPusher(s *selection) (expiresAt controller.Millis) {
	r, proposal, now := s.Rollout, s.proposal, p.checkpoint.Now
	observed := s.budget.plan
	var groups []hostGroup
	groups, observed.Groups = s.listGroups()
	observed.MaxStageHosts, observed.AppliedAt = max(1, s.budget.countRemainingHosts()), p.checkpoint.AppliedAt
	if proposal.Checkpoint.IsRepeat {
		// The pusher sees the step before the repeated one, whose bake is long over.
		observed.AppliedAt = 0
	}
	input := controller.PusherInput{
		Now: now, Seed: uint32(r.Sequence), State: p.checkpoint.PusherState, Settings: r.Pusher,
		Observation: controller.PusherObservation{Rollout: &observed},
	}
	var decision controller.Decision
	if err := p.pusher.Decide(&input, &decision); err != nil {
		proposal.WaitingFor = fmt.Sprintf("a decision of the pusher: %v", err)
		return now + maxPusherSleep
	}
	for _, action := range decision.Actions {
		if action.Kind == controller.Rollback {
			proposal.Action, proposal.Reason = ActionReverse, "the pusher decided to roll back"
			return now
		}
		if action.Kind == controller.Push {
			group := groups[action.Target]
			s.sortCandidates(group)
			s.addCandidates(group[:min(action.Count, len(group))])
		}
	}
	s.proposeStage()
	if proposal.Action == ActionStage {
		proposal.Checkpoint.PusherState = decision.State
		return now + selectionLifetime
	}
	if len(decision.Actions) == 0 {
		p.checkpoint.PusherState = decision.State
	}
	if decision.Wake.At > now {
		return min(decision.Wake.At, now+maxPusherSleep)
	}
	return now + maxPusherSleep
}
