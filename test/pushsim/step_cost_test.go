package pushsim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

// countStartAllocations returns those of the gate's step that begins the rehearsal of a fleet-wide start. No rollback can start during a step.
func countStartAllocations(t *testing.T, hostCount int) uint64 {
	f, names := newLargeFleet(t, rand.New(rand.NewPCG(1, 0)), hostCount, 5)
	f.runGate()
	var targets []plan.Target
	for _, name := range names {
		targets = append(targets, plan.Target{Service: name, Edits: []plan.Edit{{Path: "key", Value: `"new"`}}})
	}
	decision := f.mirror.State.BeginDecision(time.Time{})
	testsupport.RequireNoError(t, decision.QueueRollout(plan.Request{ID: "wide", Plan: []spec.Stage{{Budget: spec.Budget{Hosts: 1}}}}, targets))
	f.commitDecision(decision)
	f.answerHosts(slices.Collect(maps.Keys(f.reports)))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	output := f.gate.Step(f.mirror.State, f.now, time.Time{})
	runtime.ReadMemStats(&after)
	testsupport.AssertEqual(t, "rehearsals", len(output.Rehearsals), 1)
	return after.Mallocs - before.Mallocs
}

// The test is not parallel, because it counts the allocations of the process.
func TestWorkOfOneStepDoesNotGrowWithTheFleet(t *testing.T) {
	small, large := countStartAllocations(t, 100), countStartAllocations(t, 1000)
	knownbug.Expect(t, "fleet-wide-start-delays-rollbacks", large > 3*small, fmt.Sprintf("%d allocations for 100 hosts, and %d for 1,000", small, large))
}
