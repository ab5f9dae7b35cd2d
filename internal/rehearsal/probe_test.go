package rehearsal

import (
	"context"
	"testing"

	"github.com/kobaltline/twin/internal/base/runqueue"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestAProbeKeepsItsScopeWithoutAStoredLog(t *testing.T) {
	fleet := newTestFleet(t, "")
	change, _ := parseInput(t, "services: [api], set: {crash: always}", "")
	api, _ := fleet.Snapshot.FindService("api")
	executeProbe := func(executor Executor) *model.Result {
		return testsupport.RequireValue(executor.ExecuteProbe(t.Context(), fleet, model.RunSpec{Change: change}, []int{api}))
	}
	expected := executeProbe(Executor{Cache: NewControlCache(1 << 30)}).Digest
	// As on a divided fleet, these controls keep no log.
	testsupport.AssertEqual(t, "digest without reuse", executeProbe(Executor{NoReuse: true}).Digest, expected)

	// A control that was resumed from a checkpoint has none either.
	resumed, runCount := Executor{Cache: NewControlCache(1 << 30)}, 0
	control := testsupport.RequireValue(ReferenceExecutor.ExecuteRun(t.Context(), fleet, model.RunSpec{}))
	x := resumed.newExecution(fleet)
	testsupport.RequireValue(resumed.Cache.getOrRun(t.Context(), x.Ticket, x.computeKey(model.RunSpec{}, true), func(context.Context, *runqueue.Ticket) (*storedControl, error) {
		return &storedControl{Control: verdict.NewControl(control)}, nil
	}))
	resumed.OnRun = func(model.RunSpec, verdict.Stats, error) { runCount++ }
	for range 2 {
		testsupport.AssertEqual(t, "digest after a resumed control", executeProbe(resumed).Digest, expected)
	}
	testsupport.AssertEqual(t, "runs of two probes and one repeated control", runCount, 3)
}
