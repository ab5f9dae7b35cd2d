package process

import (
	"bytes"
	"errors"
	"testing"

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
