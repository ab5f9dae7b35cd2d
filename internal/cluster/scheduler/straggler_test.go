package scheduler

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

func TestLossOfHolderDelaysNoLaterRehearsal(t *testing.T) {
	s := newSimulation(t, 4, 8)
	s.scheduler.Prewarm(s.now, testSnapshotID, testHostCount, listScenarios(8))
	for _, w := range s.workers[:3] {
		s.advance(10 * time.Second)
		w.isFrozen = true
		s.scheduler.CloseSession(s.now, w.session)
		s.mustSubmit(w.address, "alice", 8)
		s.drainQueue()
		s.requireWaitBelow(w.address, time.Second)
	}
	if s.advance(time.Minute); s.scheduler.GetIdleDuration(s.now) < 50*time.Second {
		t.Errorf("the last worker has been idle for only %v", s.scheduler.GetIdleDuration(s.now))
	}
}

func newShortTaskSimulation(t *testing.T, candidateSeconds float64) *simulation {
	s := newSimulation(t, 4, 4)
	s.getCosts = func(*twinv1.TaskIdentity) (float64, float64) { return 0.3, candidateSeconds }
	s.scheduler.Prewarm(s.now, testSnapshotID, testHostCount, listScenarios(8))
	s.advance(5 * time.Second)
	return s
}

func TestFrozenWorkerDelaysShortTasksByUnderHalfASecond(t *testing.T) {
	s := newShortTaskSimulation(t, 0.02)
	s.workers[0].isFrozen = true
	s.mustSubmit("first", "alice", 8)
	s.advance(simulationStep)
	s.submitBacklog("bob", 200, 8)
	s.drainQueue()
	s.requireWaitBelow("first", 500*time.Millisecond)
}

func TestProbeTimeoutAdaptsToRoundTrip(t *testing.T) {
	s := newShortTaskSimulation(t, 0.6)
	for _, w := range s.workers[:2] {
		w.probeDelay = 300 * time.Millisecond
	}
	var duplicateCounts []uint64
	for _, id := range []string{"first", "second"} {
		s.mustSubmit(id, "alice", 8)
		s.drainQueue()
		clear(s.scheduler.costs) // The tasks must remain overdue.
		duplicateCounts = append(duplicateCounts, s.scheduler.GetCounters().DuplicateAttempts)
	}
	if duplicateCounts[0] == 0 || duplicateCounts[1] != duplicateCounts[0] {
		t.Fatalf("cumulative duplicates %v; expected some in the first rehearsal only", duplicateCounts)
	}
}

// simulateStragglers submits 200 changes in bursts to 32 workers of one core, at the task costs of the
// reference fleet. With hasFaults, three workers are slow from the first change, and one freezes at the 80th.
// With a changesPerSecond of 0, each change is submitted when the previous one has ended.
func simulateStragglers(b *testing.B, seed int, changesPerSecond float64, hasFleetWide, hasFaults bool) *simulation {
	const meanBurstSize = 5
	s, random := newSimulation(b, 32, 1), rand.New(rand.NewPCG(uint64(seed), 0))
	s.getCosts = func(identity *twinv1.TaskIdentity) (control, candidate float64) {
		control = 0.35 * drawSkewFactor(fmt.Sprint(seed, identity.GetScenarioDigest()), 0.6)
		if strings.HasPrefix(identity.GetChangeDigest(), "fleet-wide") {
			return control, control
		}
		return control, control * min(1, 0.06*drawSkewFactor(fmt.Sprint(seed, identity.GetId()), 1))
	}
	s.scheduler.Prewarm(s.now, testSnapshotID, testHostCount, listScenarios(50))
	s.advance(5 * time.Second)
	for index := range 200 {
		if hasFaults {
			s.workers[0].speed, s.workers[1].speed, s.workers[2].speed, s.workers[31].isFrozen = 0.2, 0.2, 0.2, index >= 80
		}
		s.mustSubmit(fmt.Sprint(index), fmt.Sprint(random.IntN(1+random.IntN(8))), 50, func(r *Rehearsal) {
			if r.IsFleetWide = hasFleetWide && index%10 == 5; r.IsFleetWide {
				r.ChangeDigest = "fleet-wide-" + r.ID
			}
		})
		if changesPerSecond == 0 {
			s.drainQueue()
		} else if random.IntN(meanBurstSize) == 0 {
			s.advance(time.Duration(random.ExpFloat64() * meanBurstSize / changesPerSecond * float64(time.Second)))
		}
	}
	s.drainQueue()
	return s
}

func BenchmarkStragglers(b *testing.B) {
	for _, load := range []struct {
		changesPerSecond float64
		hasFleetWide     bool
	}{{0, false}, {3, false}, {10, false}, {5, true}} {
		for _, hasFaults := range []bool{false, true} {
			b.Run(fmt.Sprintf("rate=%v/fleet-wide=%v/faults=%v", load.changesPerSecond, load.hasFleetWide, hasFaults), func(b *testing.B) {
				reportWaits(b, 20, func(seed int) *simulation {
					return simulateStragglers(b, seed, load.changesPerSecond, load.hasFleetWide, hasFaults)
				})
			})
		}
	}
}
