package timewarp

import "github.com/kobaltline/twin/internal/sim"

const (
	// meanSampleInterval is the mean count of steps per timed step.
	meanSampleInterval = 32
	// A sample is capped at sampleAllowanceNanoseconds plus maxSampleRatio times the LP's mean, so
	// that a preemption is not charged to one LP. The cap of a costly LP rises within a few samples.
	sampleAllowanceNanoseconds = 8000
	maxSampleRatio             = 16
	// deliveryNanoseconds estimates the fan-out cost of one delivery, which precedes the timed step.
	deliveryNanoseconds = 10
)

// lpCost estimates the execution time of all steps of an LP, from sampleCount timed ones.
type lpCost struct{ nanoseconds, sampleCount int64 }

// costSampler estimates the execution cost of LPs by timing steps at random intervals.
type costSampler struct {
	// readClock returns monotonic nanoseconds. If it is nil, nothing is sampled.
	readClock        func() int64
	stepsUntilSample int64
	startNanoseconds int64
}

// begin reports whether the next step is timed. If so, the caller calls end after the step.
func (s *costSampler) begin() bool {
	s.stepsUntilSample--
	return s.stepsUntilSample < 0 && s.startSample()
}

func (s *costSampler) startSample() bool {
	if s.readClock == nil {
		return false
	}
	s.startNanoseconds = s.readClock()
	s.stepsUntilSample = int64(sim.Mix64(uint64(s.startNanoseconds)) % (2*meanSampleInterval - 1))
	return true
}

// end adds to cost the steps that the timed one, with deliveryCount events, stands for.
func (s *costSampler) end(cost *lpCost, deliveryCount int) {
	cost.sampleCount++
	mean := cost.nanoseconds / (cost.sampleCount * meanSampleInterval)
	elapsed := min(s.readClock()-s.startNanoseconds, sampleAllowanceNanoseconds+maxSampleRatio*mean)
	cost.nanoseconds += (elapsed + int64(deliveryCount)*deliveryNanoseconds) * meanSampleInterval
}
