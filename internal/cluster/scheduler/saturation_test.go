package scheduler

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// getReferenceCosts follows the load benchmark's mix on the reference fleet.
func getReferenceCosts(identity *twinv1.TaskIdentity) (control, candidate float64) {
	factor := drawSkewFactor(identity.GetScenarioDigest(), 0.7)
	kind, _, _ := strings.Cut(identity.GetChangeDigest(), " ")
	return 0.25 * factor, factor * map[string]float64{"fleet-wide": 0.375, "harmful": 0.7, "single": 0.022 * drawSkewFactor(identity.GetId(), 0.7)}[kind]
}

// saturateCluster submits changeCount changes within window from skewed submitters, and returns the
// share of the cores' time until the last answer that went to candidate runs.
func (s *simulation) saturateCluster(changeCount int, window time.Duration) (efficiency float64) {
	s.getCosts, s.scheduler.config.QueueCapacity = getReferenceCosts, 4*changeCount
	start, submitters := s.now, rand.NewZipf(rand.New(rand.NewPCG(1, 0)), 1.2, 1, 19)
	s.scheduler.Prewarm(s.now, testSnapshotID, testHostCount, listScenarios(50))
	for index := range changeCount {
		s.advance(start.Add(window * time.Duration(index) / time.Duration(changeCount)).Sub(s.now))
		s.mustSubmit(fmt.Sprint(index), fmt.Sprint(submitters.Uint64()), 50, func(r *Rehearsal) {
			switch r.ChangeDigest = "single " + r.ID; index % 20 {
			case 5, 15:
				r.ChangeDigest, r.IsFleetWide = "fleet-wide "+r.ID, true
			case 10:
				r.ChangeDigest = "harmful " + r.ID
			}
		})
	}
	s.drainQueue()
	for _, save := range s.saves {
		_, candidateSeconds := getReferenceCosts(save.Result.GetTask())
		efficiency += candidateSeconds / s.now.Sub(start).Seconds() / float64(len(s.workers)*s.workers[0].coreCount)
	}
	return efficiency
}

// BenchmarkSaturation compares cluster shapes, with a leader and a ledger that take no time.
func BenchmarkSaturation(b *testing.B) {
	for _, shape := range []struct {
		workerCount, coreCount, changeCount int
		window                              time.Duration
	}{{16, 8, 1500, 15 * time.Second}, {1000, 1, 1500, 0}, {1000, 1, 12000, 15 * time.Second}} {
		b.Run(fmt.Sprintf("%dx%d/changes=%d", shape.workerCount, shape.coreCount, shape.changeCount), func(b *testing.B) {
			for b.Loop() {
				s, maxHeldCount := newSimulation(b, shape.workerCount, shape.coreCount), 0
				b.ReportMetric(s.saturateCluster(shape.changeCount, shape.window), "efficiency")
				for _, w := range s.workers {
					maxHeldCount = max(maxHeldCount, len(w.controlSeconds))
				}
				b.ReportMetric(float64(s.controlCount), "control-runs")
				b.ReportMetric(float64(maxHeldCount), "max-held")
			}
		})
	}
}
