package process

import (
	"context"
	"errors"
	"testing"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/controllertest"
)

func TestVerificationCoversTheRecordsThatAnotherSessionHolds(t *testing.T) {
	t.Parallel()
	session := openBehaviorSession(t.Context(), t, new(Host), controllertest.ReadsClock)
	calls, _ := generateCalls(t, 1, 1)
	testsupport.RequireNoError(t, session.CallBatch(calls))
	for role := range controller.RoleCount {
		if session.backends[role] == nil {
			continue
		}
		v := &session.backends[role].verifier
		held, _ := v.startVerification(v.nextSequence)
		if held == nil {
			continue
		}
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		testsupport.RequireError(t, v.verifyQueue(&Session{ctx: canceled}, true), context.Canceled)
		go v.endVerification(held, false)
	}
	if fault, _ := errors.AsType[*Fault](session.Verify()); fault == nil || fault.Kind != FaultNondeterministic {
		t.Errorf("fault is %v, expected nondeterminism", fault)
	}
}
