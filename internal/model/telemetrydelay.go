package model

import (
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model/vec"
)

// getTelemetryDelay returns the age of the metrics that the fault shows to controllers, or neverTick if it shows none.
func (f *serviceFault) getTelemetryDelay() tick {
	switch {
	case f.Kind != spec.FaultTelemetryDelay || f.share == 0:
		return 0
	case f.Delay == 0:
		return neverTick
	default:
		return min(ceilTicks(f.Delay), neverTick-1)
	}
}

// getHistoryStart returns the tick of the oldest metric that the fault shows to a controller.
func (f *compiledFault) getHistoryStart() tick { return f.start - min(ceilTicks(f.Delay), f.start) }

func (s *service) allocateSignalHistory() {
	for _, fault := range s.faults {
		delay := fault.getTelemetryDelay() % neverTick
		if length := int(min(delay, s.shard.tickCount)) + 1; delay > 0 && length > len(s.signalHistory) {
			s.signalHistory = make([]vec.Float, length)
		}
	}
}

func (s *service) recordSignal() {
	if s.recordsSignals && s.signalHistory != nil {
		s.signalHistory[int(s.shard.now)%len(s.signalHistory)] = s.block.Signal[s.lane]
	}
}

// observeSignal returns the metric that the autoscaler sees in this tick.
func (s *service) observeSignal() controller.Millionths {
	switch now, delay := s.shard.now, s.telemetryDelay; delay {
	case 0:
		return int64(s.block.Signal[s.lane])
	case neverTick:
		return 0
	default:
		return int64(s.signalHistory[int(now-min(delay, now))%len(s.signalHistory)])
	}
}
