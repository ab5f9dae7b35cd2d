package scheduler

import "math/bits"

const (
	// Until a scenario has been measured, a run is predicted to take
	// initialRunSecondsPerHost, and a differential run initialDifferentialShare of that.
	initialRunSecondsPerHost = 1.0 / 40000
	initialDifferentialShare = 0.05
	minPredictedSeconds      = 0.01
	costSmoothing            = 0.2
	// maxCostEntries bounds the model's memory, since clients can define scenarios.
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

func (m *movingAverage) getValueOr(fallback float64) float64 {
	if m.sampleCount == 0 {
		return fallback
	}
	return m.value
}

// scenarioCost holds the core-seconds of one scenario's tasks on fleets of one size class.
type scenarioCost struct {
	// control is the extra cost of a task on a worker that lacks the control run.
	control movingAverage
	// differential and fleetWide are the costs of tasks on a worker that has it.
	differential, fleetWide movingAverage
	noReuse                 movingAverage
}

type costKey struct {
	scenarioDigest string
	sizeClass      int
}

type costModel map[costKey]*scenarioCost

func (m costModel) getScenarioCost(scenarioDigest string, hostCount int) *scenarioCost {
	key := costKey{scenarioDigest, bits.Len(uint(hostCount))}
	if m[key] == nil {
		if len(m) >= maxCostEntries {
			clear(m)
		}
		m[key] = &scenarioCost{}
	}
	return m[key]
}

// predictControlSeconds returns what t costs extra on a worker that lacks its control run.
func (t *task) predictControlSeconds() float64 {
	if t.input.Options.NoReuse || t.scenario.IsRelative {
		return 0
	}
	return t.predictRunSeconds()
}

func (t *task) predictRunSeconds() float64 {
	return max(minPredictedSeconds, t.cost.control.getValueOr(initialRunSecondsPerHost*float64(t.input.HostCount)))
}

// selectCostClass returns the average that predicts t, and its initial value in full runs.
func (t *task) selectCostClass() (average *movingAverage, runCount float64) {
	switch {
	case t.input.Options.NoReuse:
		return &t.cost.noReuse, 2
	case t.input.IsFleetWide || t.expectsViolation:
		return &t.cost.fleetWide, 1
	default:
		return &t.cost.differential, initialDifferentialShare
	}
}

// predictSeconds returns the core-seconds of t on a worker with or without its control run.
func (t *task) predictSeconds(isWarm bool) float64 {
	average, runCount := t.selectCostClass()
	seconds := max(minPredictedSeconds, average.getValueOr(runCount*t.predictRunSeconds()))
	if !isWarm {
		seconds += t.predictControlSeconds()
	}
	return seconds
}

// recordCost learns from an attempt that succeeded after cpuSeconds.
func (a *attempt) recordCost(cpuSeconds float64) {
	switch t := a.task; {
	case t.isPrewarm():
		t.cost.control.addSample(cpuSeconds, costSmoothing)
	case a.hasViolation || t.expectsViolation: // Replicates say nothing about the next change.
	case a.computesControl:
		t.cost.control.addSample(cpuSeconds*t.predictControlSeconds()/t.predictSeconds(false), costSmoothing)
	default:
		average, _ := t.selectCostClass()
		average.addSample(cpuSeconds, costSmoothing)
	}
}
