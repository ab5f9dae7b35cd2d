package process

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/model/controllers/table"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/controllertest"
)

func TestVerifiedDecisionsNeedNoProcess(t *testing.T) {
	t.Parallel()
	host := new(Host)
	for run := range 2 {
		session := openBehaviorSession(t.Context(), t, host, controllertest.Stock)
		calls, expected := generateCalls(t, 1, 20)
		if err := errors.Join(session.CallBatch(calls), session.Verify()); err != nil {
			t.Fatal(err)
		}
		for index, call := range calls {
			if !bytes.Equal(call.Reply, expected[index]) {
				t.Fatalf("run %d: reply %d is %s, expected %s", run, index, formatReply(call.Reply), formatReply(expected[index]))
			}
		}
		if usedProcess := session.CPUTime() > 0; usedProcess != (run == 0) {
			t.Errorf("run %d used %v of process CPU time", run, session.CPUTime())
		}
	}
}

func TestCachedDecisionOfAbandonedRunIsVerified(t *testing.T) {
	t.Parallel()
	host := new(Host)
	abandoned := openBehaviorSession(t.Context(), t, host, controllertest.ReadsClock)
	session := openBehaviorSession(t.Context(), t, host, controllertest.ReadsClock)
	calls, _ := generateCalls(t, 1, 1)
	if err := errors.Join(abandoned.CallBatch(calls), session.CallBatch(calls)); err != nil {
		t.Fatal(err)
	}
	if fault, _ := errors.AsType[*Fault](session.Verify()); fault == nil || fault.Kind != FaultNondeterministic {
		t.Errorf("fault is %v, expected nondeterminism", fault)
	}
	if openBehaviorSession(t.Context(), t, host, controllertest.ReadsClock).Verify() == nil {
		t.Error("a later session passed verification after a mismatch")
	}
}

func TestNewHostTakesOnlyVerifiedTransitionsFromAPeer(t *testing.T) {
	t.Parallel()
	for behavior, isShared := range map[controllertest.Behavior]bool{controllertest.Stock: true, controllertest.ReadsClock: false} {
		peer := new(Host)
		first := openBehaviorSession(t.Context(), t, peer, behavior)
		calls, _ := generateCalls(t, 1, 1)
		testsupport.RequireNoError(t, first.CallBatch(calls))
		testsupport.AssertEqual(t, "the peer's verification passes", first.Verify() == nil, isShared)

		second := openBehaviorSession(t.Context(), t, &Host{FetchTransitions: peer.ExportTransitions}, behavior)
		testsupport.RequireNoError(t, second.CallBatch(calls))
		testsupport.AssertEqual(t, "no process was needed", second.CPUTime() == 0, isShared)
	}
}

func TestHostsThatStartedTogetherShareLaterTransitions(t *testing.T) {
	t.Parallel()
	peer := new(Host)
	host := &Host{FetchTransitions: peer.ExportTransitions, sharingInterval: 10 * time.Millisecond}
	first := openBehaviorSession(t.Context(), t, peer, controllertest.Stock)
	second := openBehaviorSession(t.Context(), t, host, controllertest.Stock)
	shared, _ := generateCalls(t, 0, 1)
	testsupport.RequireNoError(t, errors.Join(first.CallBatch(shared), first.Verify()))

	seed, transitions := uint64(0), make([][]byte, 1)
	testsupport.WaitUntil(t, "a host that misses has its peer's transition", func() bool {
		seed++
		own, _ := generateCalls(t, seed, 1)
		testsupport.RequireNoError(t, second.CallBatch(own))
		second.backends[shared[0].Endpoint].transitions.GetAll([]table.Key{table.NewKey(shared[0].Request)}, transitions)
		return transitions[0] != nil
	})
	testsupport.AssertEqual(t, "reply", getReply(transitions[0]), shared[0].Reply)
}
