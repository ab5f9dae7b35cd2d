package ledger

import (
	"slices"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/rollout"
)

// catchUpTimeout is far below the interval of the requests that nothing prompts.
const catchUpTimeout = 10 * time.Second

// runUntil fails the test unless condition holds within timeout of virtual time.
func (s *pushSimulation) runUntil(description string, timeout time.Duration, condition func() bool) {
	s.Helper()
	for deadline := s.now + timeout; !condition(); s.runTick() {
		if s.now >= deadline {
			s.Fatalf("timeout waiting until %s; rollout: %+v", description, s.getRollout("a"))
		}
	}
}

func (s *pushSimulation) runFor(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.runTick()
	}
}

func (h *simulatedHost) hasValue() bool { return h.machine.GetValues()["a"] != "" }

func (s *pushSimulation) setCut(h *simulatedHost, isCut bool) {
	h.isSendCut, h.isReceiveCut, h.cutAt = isCut, isCut, s.now
}

// endWithoutHost ends rollout a with outcome while a host that contradicts it is cut off, and returns that host.
func (s *pushSimulation) endWithoutHost(outcome rollout.Outcome) *simulatedHost {
	s.requireError(commitCommand(s.stateMachine, abortRolloutCommand, Intervention{Rollout: "b"}), nil)
	s.runUntil("the first stage is confirmed", time.Minute, func() bool { return s.getRollout("a").UpdatedHostCount > 0 })
	isReverted := outcome == rollout.OutcomeReverted
	h := s.hosts[slices.IndexFunc(s.hosts, func(h *simulatedHost) bool { return h.hasValue() == isReverted })]
	s.setCut(h, true)
	if isReverted {
		s.requireError(commitCommand(s.stateMachine, revertRolloutCommand, Intervention{Rollout: "a"}), nil)
	}
	s.runUntil("the rollout ends", 2*time.Minute, func() bool { return s.getRollout("a").Outcome == outcome })
	s.runFor(time.Second)
	return h
}

func TestHostThatReturnsUnderAHaltCatchesUpAfterTheResume(t *testing.T) {
	for _, outcome := range []rollout.Outcome{rollout.OutcomeReverted, rollout.OutcomeComplete} {
		s := newPushSimulation(t, 1)
		h := s.endWithoutHost(outcome)
		s.broadcastNotice(&s.servers[0], &twinv1.HaltNotice{Halt: &twinv1.Halt{Id: "halt"}})
		s.runFor(time.Second)
		s.setCut(h, false)
		h.machine.ScheduleRequest(nil)
		s.runFor(catchUpTimeout)
		hasFinalValue := func() bool { return h.hasValue() == (outcome == rollout.OutcomeComplete) }
		if hasFinalValue() {
			t.Fatalf("host %s caught up under a halt", h.Name)
		}
		s.sendResume("")
		s.runUntil("the host catches up", catchUpTimeout, hasFinalValue)
	}
}

// A host whose relays lose the servers sees no link fail, so it does not ask when they return.
func TestHostThatMissedTheEndOfARolloutIsReminded(t *testing.T) {
	for _, outcome := range []rollout.Outcome{rollout.OutcomeReverted, rollout.OutcomeComplete} {
		s := newPushSimulation(t, 1)
		s.hasReminders = true
		h := s.endWithoutHost(outcome)
		s.setCut(h, false)
		s.runUntil("the host catches up", catchUpTimeout, func() bool { return h.hasValue() == (outcome == rollout.OutcomeComplete) })
	}
}

// sendRequest returns the reply to host api-0, whose file lacks key a.
func (m *stateMachine) sendRequest(id uint64) *twinv1.PermitReply {
	request := &twinv1.PermitRequest{Id: id, Host: "api-0", Service: "api", Instance: "i", Held: map[string]*twinv1.HeldValue{"a": {}}}
	grant := readState(m, func(view *View) rollout.Grant {
		return rollout.GrantPermits(view, &rollout.Recording{}, nil, &twinv1.GrantPermitsRequest{Requests: []*twinv1.PermitRequest{request}})
	})
	m.commitUpdates(&grant)
	return grant.Response.GetReplies()[0]
}

func TestHostThatLeavesAnAbortedRolloutAsksForTheCommittedValue(t *testing.T) {
	m := newStateMachine(t, simulatedPolicy)
	m.sendRequest(1)
	m.startRollout("a", simulatedPlan)
	m.requireError(m.commitProposal(m.buildProposal("a", rollout.ActionFinish)), nil)
	m.startRollout("a-aborted", simulatedPlan)
	m.requireStage("a-aborted", nil, "api-0")
	m.requireError(commitCommand(m, abortRolloutCommand, Intervention{Rollout: "a-aborted"}), nil)
	m.requireError(m.commitProposal(m.buildProposal("a-aborted", rollout.ActionFinish)), nil)
	if !m.sendRequest(2).GetBehind() || !m.sendRequest(3).GetBehind() || !m.getRollout("a").IsCatchingUp {
		t.Errorf("the host does not catch up with %+v", m.getRollout("a"))
	}
}

func TestLateCopyOfARequestDoesNotConfirmTheRevertOfItsPermit(t *testing.T) {
	m := newStateMachine(t, simulatedPolicy)
	m.startRollout("a", simulatedPlan)
	m.requireStage("a", nil, "api-0")
	sendRequest := func(id uint64) *twinv1.Permit { return m.sendRequest(id).GetPermit() }
	if sendRequest(1) == nil || sendRequest(2) == nil || sendRequest(2) == nil {
		t.Fatal("a request of a listed host got no permit")
	}
	m.requireError(commitCommand(m, revertRolloutCommand, Intervention{Rollout: "a"}), nil)
	m.requireStage("a", nil)
	sendRequest(2)
	finish := m.buildProposal("a", rollout.ActionFinish)
	m.requireError(m.commitProposal(finish), ErrGateRefused)

	finish.Departed = []string{"api-0"}
	m.requireError(m.commitProposal(finish), nil)
	var connected rollout.Membership
	connected.AddMember(rollout.Member{Name: "api-0", Service: "api"})
	countReminded := func(view *View) int {
		return len(rollout.NewReminder("a").ListHosts(view, &rollout.Recording{}, &connected))
	}
	if readState(m, countReminded) != 1 {
		t.Error("the host with an unconfirmed permit is not reminded")
	}
	sendRequest(3)
	if readState(m, countReminded) != 0 {
		t.Error("the host is reminded after it reported the final value")
	}
}
