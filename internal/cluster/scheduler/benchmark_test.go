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

// The benchmarks report waits in virtual time. They compare scheduling policies, and do not measure the product.

func newKeyedRandom(parts ...any) *rand.Rand {
	return rand.New(rand.NewPCG(xxhash.Sum64String(fmt.Sprintln(parts...)), 0))
}

// drawSkewFactor returns a log-normal factor with mean 1.
func drawSkewFactor(random *rand.Rand, sigma float64) float64 {
	return math.Exp(sigma*random.NormFloat64() - sigma*sigma/2)
}

// drawBusyPlan returns about the costs of a verdict on the busy profile.
func drawBusyPlan(seed int, identity *twinv1.TaskIdentity) taskPlan {
	random := newKeyedRandom(seed, identity.GetId())
	isWide, isHarmful := strings.Contains(identity.GetChangeDigest(), "wide"), strings.Contains(identity.GetChangeDigest(), "harmful")
	plan := taskPlan{control: 0.45 * drawSkewFactor(newKeyedRandom(seed, identity.GetScenarioDigest()), 0.35)}
	plan.candidate, plan.spreads = plan.control, !isWide && (isHarmful || random.Float64() < 0.15)
	nominationProbability := 0.005
	switch {
	case isWide && isHarmful:
		plan.candidate += 1.5
	case isWide:
		nominationProbability = 0.3
	case plan.spreads:
		nominationProbability = 0.15
	default:
		plan.candidate *= min(0.4, 0.07*drawSkewFactor(random, 1))
	}
	if !isHarmful && random.Float64() < nominationProbability {
		plan.batches = []int{1, 2, 8}[:min(3, 1+int(random.ExpFloat64()))]
	}
	return plan
}

// newBusySimulation stores a snapshot of the busy profile.
func newBusySimulation(b *testing.B, seed, workerCount, coreCount int) *simulation {
	s := newSimulation(b, workerCount, coreCount)
	s.scheduler.config.QueueCapacity = math.MaxInt32
	s.isHarmful = func(identity *twinv1.TaskIdentity) bool {
		return strings.Contains(identity.GetChangeDigest(), "harmful")
	}
	s.getPlan = func(identity *twinv1.TaskIdentity) taskPlan { return drawBusyPlan(seed, identity) }
	for _, w := range s.workers {
		w.loadDuration = time.Duration(drawSkewFactor(newKeyedRandom(seed, w.address), 0.3) * float64(time.Second))
	}
	s.prewarm(50)
	return s
}

// submitMix submits count changes within window, of which a tenth are fleet-wide and a fifth harmful. It calls
// injectFault after a quarter of them.
func (s *simulation) submitMix(seed, count int, window time.Duration, injectFault func(*simulation)) {
	random := newKeyedRandom(seed)
	kinds := append([]string{"wide", "wide", "wide harmful", "harmful", "harmful", "harmful"}, make([]string, 14)...)
	start := s.now
	for index, number := range random.Perm(count) {
		s.advance(start.Add(window * time.Duration(index) / time.Duration(count)).Sub(s.now))
		if index == count/4 {
			injectFault(s)
		}
		s.mustSubmit(fmt.Sprint(kinds[number%len(kinds)], index), fmt.Sprint(random.IntN(1+random.IntN(20))), 50, func(r *Rehearsal) {
			r.IsWide = strings.Contains(r.ID, "wide")
		})
	}
	s.drainQueue()
}

var simulatedFaults = []struct {
	name   string
	inject func(*simulation)
}{
	{"none", func(*simulation) {}},
	{"frozen", func(s *simulation) {
		for _, w := range s.workers[:len(s.workers)/10] {
			w.isFrozen = true
		}
	}},
	{"slow", func(s *simulation) {
		for _, w := range s.workers[:(len(s.workers)+5)/10] {
			w.speed = 0.2
		}
	}},
}

func BenchmarkBurst(b *testing.B) {
	for _, load := range []struct {
		workerCount, coreCount, changeCount int
		window                              time.Duration
	}{{16, 8, 20, 5 * time.Second}, {1000, 1, 20, 5 * time.Second}, {1000, 1, 200, 0}} {
		for _, fault := range simulatedFaults {
			b.Run(fmt.Sprintf("%dx%d/changes=%d/fault=%s", load.workerCount, load.coreCount, load.changeCount, fault.name), func(b *testing.B) {
				var waits []float64
				var cpuSeconds, controlCount movingAverage
				for seed := range b.N * 600 / load.changeCount {
					s := newBusySimulation(b, seed, load.workerCount, load.coreCount)
					s.advance(2 * time.Second)
					s.submitMix(seed, load.changeCount, load.window, fault.inject)
					for _, result := range s.completed {
						waits = append(waits, result.wait.Seconds())
					}
					s.advance(time.Second)
					cpuSeconds.addSample(s.scheduler.GetStatus().CPUSeconds, 0)
					controlCount.addSample(float64(s.controlCount), 0)
				}
				slices.Sort(waits)
				b.ReportMetric(waits[len(waits)/2], "p50-seconds")
				b.ReportMetric(waits[len(waits)*99/100-1], "p99-seconds")
				b.ReportMetric(cpuSeconds.value, "core-seconds")
				b.ReportMetric(controlCount.value, "control-runs")
			})
		}
	}
}

// BenchmarkSaturation compares cluster shapes, with a leader and a ledger that take no time.
func BenchmarkSaturation(b *testing.B) {
	for _, shape := range []struct{ workerCount, coreCount int }{{16, 8}, {1000, 1}} {
		b.Run(fmt.Sprintf("%dx%d", shape.workerCount, shape.coreCount), func(b *testing.B) {
			for b.Loop() {
				s, coreCount := newBusySimulation(b, 0, shape.workerCount, shape.coreCount), shape.workerCount*shape.coreCount
				start := s.now
				s.submitMix(0, 2*coreCount, 10*time.Second, func(*simulation) {})
				b.ReportMetric(s.now.Sub(start).Seconds()/2, "core-seconds/change")
				b.ReportMetric(float64(s.controlCount), "control-runs")
			}
		})
	}
}
