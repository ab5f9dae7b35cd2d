package rollout

import (
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// requestPermit makes a request at time 0 and returns a reply with a permit for stages.
func requestPermit(h *Host, stages ...*twinv1.PermitStage) *twinv1.PermitReply {
	h.ScheduleRequest(nil)
	request, _ := h.PollRequest(0)
	return &twinv1.PermitReply{RequestId: request.GetId(), Generation: request.GetGeneration(), Permit: &twinv1.Permit{Stages: stages}}
}

func TestHostAppliesOnlyUnderAValidPermit(t *testing.T) {
	holdHalt := func(rolloutID string, cleared ...string) func(*Host, *twinv1.PermitReply) {
		return func(h *Host, reply *twinv1.PermitReply) {
			h.ReceiveNotice(&twinv1.HaltNotice{Halt: &twinv1.Halt{Id: "second", Rollout: rolloutID}})
			reply.Permit.Stages[0].ClearedHalts = cleared
		}
	}
	for name, test := range map[string]struct {
		age       time.Duration
		prepare   func(*Host, *twinv1.PermitReply)
		isApplied bool
	}{
		"just in time":             {age: PermitLifetime - 1, isApplied: true},
		"expired":                  {age: PermitLifetime},
		"another request":          {prepare: func(_ *Host, reply *twinv1.PermitReply) { reply.RequestId-- }},
		"another generation":       {prepare: func(_ *Host, reply *twinv1.PermitReply) { reply.Generation++ }},
		"duplicate":                {prepare: func(h *Host, reply *twinv1.PermitReply) { h.ReceiveReply(0, reply) }},
		"fleet-wide halt":          {prepare: holdHalt("")},
		"clears only another halt": {prepare: holdHalt("a", "first")},
		"clears the halt":          {prepare: holdHalt("a", "second"), isApplied: true},
		"halt of another rollout":  {prepare: holdHalt("b"), isApplied: true},
	} {
		h := NewHost(&twinv1.HostState{}, "instance")
		reply := requestPermit(h, &twinv1.PermitStage{Rollout: "a"})
		if test.prepare != nil {
			test.prepare(h, reply)
		}
		if isApplied := h.ReceiveReply(test.age, reply) != nil; isApplied != test.isApplied {
			t.Errorf("%s: applied = %t", name, isApplied)
		}
	}
}

func TestHostThatWasUnhealthyDoesNotFailTheRollout(t *testing.T) {
	for _, wasHealthy := range []bool{false, true} {
		h := NewHost(&twinv1.HostState{}, "instance")
		h.CommitApply(h.ReceiveReply(0, requestPermit(h, &twinv1.PermitStage{Rollout: "a"})), wasHealthy)
		h.FinishApply(false)
		if request, _ := h.PollRequest(0); request != nil {
			t.Errorf("request %v precedes the read that follows a write", request)
		}
		h.ObserveValues(h.state.GetGeneration(), nil, nil, nil)
		if request, _ := h.PollRequest(0); request.GetUnhealthy() != wasHealthy {
			t.Errorf("healthy before = %t: request = %v", wasHealthy, request)
		}
	}
}

func FuzzHaltedHostAppliesOnlyWhatClearsItsHalt(f *testing.F) {
	seed, _ := proto.Marshal(&twinv1.PermitReply{RequestId: requestPermit(NewHost(&twinv1.HostState{}, "instance")).GetRequestId(), Permit: &twinv1.Permit{Stages: []*twinv1.PermitStage{{Rollout: "a", ClearedHalts: []string{"h"}}}}})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		reply, h := &twinv1.PermitReply{}, NewHost(&twinv1.HostState{Halts: []*twinv1.Halt{{Id: "h"}}}, "instance")
		if h.PollRequest(0); proto.Unmarshal(data, reply) != nil {
			return
		}
		if apply := h.ReceiveReply(0, reply); apply != nil {
			if h.CommitApply(apply, true); !slices.Contains(append(reply.GetClearedHalts(), apply.GetStages()[0].GetClearedHalts()...), "h") {
				t.Errorf("applied %v", reply)
			}
		}
	})
}

func TestInterruptedRevertReloadsOnceItsRevertOverridesTheHalt(t *testing.T) {
	h := NewHost(&twinv1.HostState{Activating: true, Halts: []*twinv1.Halt{{Id: "later"}}}, "instance")
	h.RestoreActivation(&twinv1.Permit{Stages: []*twinv1.PermitStage{{Rollout: "a", Reverse: true}}})
	for index, overridingRollout := range []string{"b", "a"} {
		now := time.Duration(index) * behindPollInterval
		request, _ := h.PollRequest(now)
		h.ReceiveReply(now, &twinv1.PermitReply{RequestId: request.GetId(), OverriddenHalts: []*twinv1.Halt{{Id: "later", Rollout: overridingRollout}}})
		if isResumed := h.ResumeActivation(); isResumed != (overridingRollout == "a") {
			t.Errorf("after the revert of %s: resumed = %t", overridingRollout, isResumed)
		}
	}
}

func TestOnlyANewDataDirectoryDefersItsReadError(t *testing.T) {
	for name, test := range map[string]struct {
		state      *twinv1.HostState
		firstError string
	}{
		"new":      {&twinv1.HostState{}, ""},
		"answered": {&twinv1.HostState{WasAnswered: true}, "invalid"},
		"upgraded": {&twinv1.HostState{Values: map[string]*twinv1.HeldValue{"mode": {Value: "1"}}}, "invalid"},
	} {
		h := NewHost(test.state, "instance")
		h.ObserveValues(0, nil, nil, errors.New("invalid"))
		request, _ := h.PollRequest(0)
		if request.GetError() != test.firstError {
			t.Errorf("%s: the first request has the error %q; expected %q", name, request.GetError(), test.firstError)
		}
		h.ReceiveReply(0, &twinv1.PermitReply{RequestId: request.GetId()})
		if request, _ = h.PollRequest(0); test.firstError == "" && request.GetError() != "invalid" {
			t.Errorf("%s: the second request is %v; expected one with the read error", name, request)
		}
	}
}

func TestOnlyARequestForWhichNothingWaitsIsRoutine(t *testing.T) {
	observe := func(h *Host, key, value string) {
		h.ObserveValues(h.state.GetGeneration(), []string{key}, map[string]string{key: value}, nil)
	}
	for name, test := range map[string]struct {
		prepare   func(*Host)
		isRoutine bool
	}{
		"poll":       {func(*Host) {}, true},
		"new key":    {func(h *Host) { observe(h, "other", "1") }, true},
		"edit":       {func(h *Host) { observe(h, "size", "2") }, false},
		"read error": {func(h *Host) { h.ObserveValues(0, nil, nil, errors.New("no file")) }, false},
		"stage":      {func(h *Host) { h.ScheduleRequest(&twinv1.Invitation{Rollout: "a"}) }, false},
		"halt":       {func(h *Host) { h.ReceiveNotice(&twinv1.HaltNotice{Halt: &twinv1.Halt{Id: "h"}}) }, false},
		"new link":   {(*Host).ResetClearedHalts, false},
		"expiry":     {func(h *Host) { requestPermit(h) }, false},
		"confirmation": {func(h *Host) {
			h.CommitApply(h.ReceiveReply(0, requestPermit(h, &twinv1.PermitStage{Rollout: "a"})), true)
			h.FinishApply(true)
			observe(h, "size", "1")
		}, false},
	} {
		h := NewHost(&twinv1.HostState{}, "instance")
		observe(h, "size", "1")
		first := requestPermit(h)
		if first.Permit = nil; h.IsRequestRoutine() {
			t.Errorf("%s: the first request is routine", name)
		}
		h.ReceiveReply(0, first)
		test.prepare(h)
		h.ScheduleRequest(nil)
		if request, _ := h.PollRequest(PermitLifetime); request == nil || h.IsRequestRoutine() != test.isRoutine {
			t.Errorf("%s: request = %v, routine = %t", name, request, h.IsRequestRoutine())
		}
	}
}

func TestInvitationNamesItsKeysAndItsRepetitionCausesNoFurtherRequest(t *testing.T) {
	h, report := NewHost(&twinv1.HostState{}, "instance"), &twinv1.Invitation{Keys: []string{"size"}}
	if h.ScheduleRequest(report); h.HasUnreadKeys() {
		t.Error("a new data directory reads the keys of an invitation")
	}
	request, _ := h.PollRequest(0)
	for _, invitation := range []*twinv1.Invitation{report, {Rollout: "a", Stage: 0}, {Rollout: "a", Stage: 1}} {
		h.ScheduleRequest(invitation)
		h.ReceiveReply(0, &twinv1.PermitReply{RequestId: request.GetId()})
		if h.HasUnreadKeys() || !h.IsRequestDue(0) {
			t.Fatalf("%v during a request has caused no other", invitation)
		}
		h.ScheduleRequest(invitation)
		h.ObserveValues(0, h.ListKeys(), nil, nil)
		if request, _ = h.PollRequest(0); request.GetHeld()["size"] == nil {
			t.Errorf("after %v, request = %v", invitation, request)
		}
		if h.ScheduleRequest(invitation); h.needsRequest {
			t.Errorf("the repetition of %v causes a further request", invitation)
		}
	}
}
