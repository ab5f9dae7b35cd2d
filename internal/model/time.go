package model

import (
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/sim"
)

// Virtual time is in milliseconds from the start of the recording.
const (
	// TickLength is the resolution of the model.
	TickLength sim.Time = 10_000
	// SpanLength is the period of SpanMetrics.
	SpanLength sim.Time = 300_000
)

// tick is a time or a duration in units of TickLength.
type tick uint16

const (
	spanTicks = tick(SpanLength / TickLength)
	// neverTick is later than the end of the longest recording, and the sum of four such durations fits a tick.
	neverTick tick = 16_000
)

func (t tick) toTime() sim.Time { return sim.Time(t) * TickLength }

func (t tick) toMillis() int64 { return int64(t.toTime()) }

func (t tick) toDuration() spec.Duration { return spec.Duration(t.toTime()) }

// isDue reports whether a timer, which is 0 unless it is set, has expired.
func (t tick) isDue(now tick) bool { return t-1 < now }

// ceilTicks returns the smallest count of ticks that covers a non-negative count of milliseconds.
func ceilTicks[T spec.Duration | sim.Time | int64](milliseconds T) tick {
	return tick((min(int64(milliseconds), neverTick.toMillis()) + int64(TickLength) - 1) / int64(TickLength))
}

func encodeBool(value bool) int32 {
	if value {
		return 1
	}
	return 0
}
