package model

import (
	"github.com/kobaltline/twin/api/spec"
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
		if length := int(min(delay, s.shard.tickCount)) + 1; delay > 0 && length > len(s.block.signalHistory) {
			s.block.signalHistory = make([]vec.Column, length)
		}
	}
}

// delaySignals replaces this tick's Signal of delayedLanes by the one that their autoscalers see.
func (b *block) delaySignals() {
	now, history := b.shard.now, b.signalHistory
	if history != nil {
		history[int(now)%len(history)] = b.Signal
	}
	for lane := range b.delayedLanes.All() {
		switch delay := b.signalDelays[lane]; delay {
		case 0:
		case neverTick:
			b.Signal[lane] = 0
		default:
			b.Signal[lane] = history[int(now-min(delay, now))%len(history)][lane]
		}
		b.changes.Due.Assign(1<<lane, b.IsDue(lane, int(now)))
	}
}
