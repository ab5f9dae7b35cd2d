package scheduler

import (
	"math/bits"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

const (
	// Until a scenario has been measured, a full run is predicted to take initialRunSecondsPerHost, and a
	// differential run initialDifferentialShare of that.
	initialRunSecondsPerHost = 0.25 / 40000
	initialDifferentialShare = 0.1
	minPredictedSeconds      = 0.005
	costSmoothing            = 0.2
	// maxCostEntries bounds the memory of the predictions, since clients can define scenarios.
	maxCostEntries = 10000
)

// movingAverage is the mean of its first samples, and then an exponential moving average.
type movingAverage struct {
	value       float64
	sampleCount int
}

func (m *movingAverage) addSample(sample, smoothing float64) {
	m.sampleCount++
	m.value += max(smoothing, 1/float64(m.sampleCount)) * (sample - m.value)
}

// runCosts holds the core-seconds of a control run, and of a differential run from its log.
type runCosts struct{ control, differential movingAverage }

func newRunCosts(controlSeconds, differentialSeconds float64) *runCosts {
	return &runCosts{movingAverage{value: controlSeconds}, movingAverage{value: differentialSeconds}}
}

type costKey struct {
	scenarioDigest string
	sizeClass      int
}

// getCosts returns the costs of one scenario on fleets of about hostCount hosts.
func (s *Scheduler) getCosts(scenarioDigest string, hostCount int) *runCosts {
	key := costKey{scenarioDigest, bits.Len(uint(hostCount))}
	costs, isKnown := s.costs.Get(key)
	if !isKnown {
		runSeconds := initialRunSecondsPerHost * float64(hostCount)
		costs = newRunCosts(runSeconds, initialDifferentialShare*runSeconds)
		s.costs.Add(key, costs)
	}
	return costs
}

func (t *task) predictControlSeconds() float64 {
	return max(minPredictedSeconds, t.costs.control.value)
}

func (t *task) predictCandidateSeconds() float64 {
	if t.isDifferential() {
		return max(minPredictedSeconds, t.costs.differential.value)
	}
	return t.predictControlSeconds()
}

func (t *task) recordCosts(measured *twinv1.RunCosts) {
	if measured.GetControlSeconds() > 0 && t.control != nil {
		t.costs.control.addSample(measured.GetControlSeconds(), costSmoothing)
	}
	if measured.GetCandidateSeconds() > 0 && t.isDifferential() {
		t.costs.differential.addSample(measured.GetCandidateSeconds(), costSmoothing)
	}
}
