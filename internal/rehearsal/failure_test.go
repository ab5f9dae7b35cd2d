package rehearsal

import (
	"sync/atomic"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestARunThatFailsOrPanicsYieldsNoVerdict(t *testing.T) {
	fleet := newTestFleet(t, "")
	change, source := parseInput(t, harmlessChange, apiHostLoss)
	for name, injectFailure := range map[string]func() error{
		"error": func() error { return errInjected },
		"panic": func() error { panic(errInjected) },
	} {
		// Each iteration fails one call of Yield later, until the evaluation ends before that call.
		for failingCall := int64(1); ; failingCall++ {
			var callCount atomic.Int64
			executor := Executor{NoReuse: true}
			executor.Options.Speed = 1e6 // A run then lasts about 20 ms, and so calls Yield several times.
			executor.Options.Yield = func() error {
				if callCount.Add(1) == failingCall {
					return injectFailure()
				}
				return nil
			}
			result, _, err := evaluateScenario(t.Context(), fleet, change, source, executor)
			if callCount.Load() < failingCall && failingCall > 1 {
				testsupport.RequireNoError(t, err)
				break
			}
			if err == nil || result.Result != "" {
				t.Fatalf("%s in call %d of %d: verdict %+v, error %v", name, failingCall, callCount.Load(), result, err)
			}
		}
	}
}
