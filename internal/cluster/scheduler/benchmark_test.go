package scheduler

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// The benchmarks report waits in virtual time, and so compare scheduling policies.

// drawSkewFactor returns a log-normal factor with mean 1 that depends only on key.
func drawSkewFactor(key string, sigma float64) float64 {
	return math.Exp(sigma*rand.New(rand.NewPCG(xxhash.Sum64String(key), 0)).NormFloat64() - sigma*sigma/2)
}

func newSkewedSimulation(b *testing.B, seed, workerCount, coreCount int) *simulation {
	s := newSimulation(b, workerCount, coreCount)
	s.getCosts = func(identity *twinv1.TaskIdentity) (control, candidate float64) {
		control = 2 * drawSkewFactor(fmt.Sprint(seed, identity.GetScenarioDigest()), 0.4)
		if strings.HasPrefix(identity.GetChangeDigest(), "fleet-wide") {
			return control, control
		}
		return control, control * min(1, 0.2*drawSkewFactor(fmt.Sprint(seed, identity.GetId()), 0.7))
	}
	s.scheduler.Prewarm(s.now, testSnapshotID, testHostCount, listScenarios(50))
	return s
}

// submitChanges submits count changes at a fixed interval, a tenth of them fleet-wide, and drains the queue.
func (s *simulation) submitChanges(count int, interval time.Duration) {
	for index := range count {
		s.mustSubmit(fmt.Sprint(index), "alice", 50, func(r *Rehearsal) {
			if r.IsFleetWide = index%10 == 5; r.IsFleetWide {
				r.ChangeDigest = "fleet-wide-" + r.ID
			}
		})
		s.advance(interval)
	}
	s.drainQueue()
}

// reportWaits reports the means over several seeds of what run's simulation measured.
func reportWaits(b *testing.B, seedCount int, run func(seed int) *simulation) {
	var p99, median, controls, duplicates movingAverage
	for seed := range seedCount * b.N {
		s := run(seed)
		var waits []float64
		for _, result := range s.completed {
			waits = append(waits, result.wait.Seconds())
		}
		slices.Sort(waits)
		median.addSample(waits[len(waits)/2], 0)
		p99.addSample(waits[(len(waits)*99+99)/100-1], 0)
		controls.addSample(float64(s.controlCount), 0)
		duplicates.addSample(float64(s.scheduler.GetCounters().DuplicateAttempts), 0)
	}
	b.ReportMetric(median.value, "p50-seconds")
	b.ReportMetric(p99.value, "p99-seconds")
	b.ReportMetric(controls.value, "control-runs")
	b.ReportMetric(duplicates.value, "duplicates")
}

func benchmarkShape(b *testing.B, workerCount, coreCount, seedCount, changeCount int, interval time.Duration) {
	b.Run(fmt.Sprintf("%dx%d", workerCount, coreCount), func(b *testing.B) {
		reportWaits(b, seedCount, func(seed int) *simulation {
			s := newSkewedSimulation(b, seed, workerCount, coreCount)
			s.submitChanges(changeCount, interval)
			return s
		})
	})
}

func BenchmarkBurst(b *testing.B) {
	for _, shape := range [][2]int{{8, 4}, {16, 8}, {32, 4}, {128, 1}} {
		benchmarkShape(b, shape[0], shape[1], 5, 20, 250*time.Millisecond)
	}
}

// BenchmarkBurstOnLargeFleet has the costs of 400,000 hosts: a fifth of the scenarios are long, and in
// those a tenth of the differential runs diverge.
func BenchmarkBurstOnLargeFleet(b *testing.B) {
	for _, workerCount := range []int{60, 180, 900} {
		b.Run(fmt.Sprint(workerCount), func(b *testing.B) {
			reportWaits(b, 10, func(seed int) *simulation { return simulateBurstOnLargeFleet(b, seed, workerCount) })
		})
	}
}

func simulateBurstOnLargeFleet(b *testing.B, seed, workerCount int) *simulation {
	s := newSimulation(b, workerCount, 1)
	for index, w := range s.workers {
		w.loadSeconds = 7 * drawSkewFactor(fmt.Sprint(seed, index), 0.2)
	}
	s.getCosts = func(identity *twinv1.TaskIdentity) (control, candidate float64) {
		isLong := xxhash.Sum64String(identity.GetScenarioDigest())%5 == 0
		if control = 2 * drawSkewFactor(fmt.Sprint(seed, identity.GetScenarioDigest()), 0.2); isLong {
			control *= 4
		}
		if strings.HasPrefix(identity.GetChangeDigest(), "fleet-wide") || isLong && xxhash.Sum64String(fmt.Sprint(seed, identity.GetId()))%10 == 0 {
			return control, control * 0.8
		}
		return control, control * 0.05
	}
	s.scheduler.Prewarm(s.now, testSnapshotID, 10*testHostCount, listScenarios(50))
	for index := range 20 {
		s.mustSubmit(fmt.Sprint(index), "alice", 50, func(r *Rehearsal) {
			// Further fleet-wide changes stand for the replicates, which the simulation lacks.
			if r.HostCount, r.IsFleetWide = 10*testHostCount, index%3 == 0; r.IsFleetWide {
				r.ChangeDigest = "fleet-wide-" + r.ID
			}
		})
		s.advance(250 * time.Millisecond)
	}
	s.drainQueue()
	return s
}

func BenchmarkBurstAfterLeaderChange(b *testing.B) {
	reportWaits(b, 5, func(seed int) *simulation {
		s := newSkewedSimulation(b, seed, 32, 4)
		s.submitBacklog("earlier", 4, 50)
		s.drainQueue()
		clear(s.completed)
		s.workers[0].isFrozen = true
		s.changeLeader()
		s.submitChanges(20, 250*time.Millisecond)
		return s
	})
}

func BenchmarkDrain(b *testing.B) {
	for _, shape := range [][2]int{{8, 4}, {4000, 1}} {
		benchmarkShape(b, shape[0], shape[1], 1, 200, 0)
	}
}
