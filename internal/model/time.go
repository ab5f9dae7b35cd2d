package model

import (
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/sim"
)

// Virtual time is in milliseconds from the start of the recording.
const (
	// TickLength is the resolution of the model. Services step only at its multiples.
	TickLength sim.Time = 10_000
	// SpanLength is the period of the metric records and of the event budget.
	SpanLength sim.Time = 300_000
)

// tick is a time or a duration in units of TickLength.
type tick int32

const (
	spanTicks = tick(SpanLength / TickLength)
	// neverTick is later than any run's end, and small enough that adding a duration cannot overflow.
	neverTick tick = 1 << 29
)

func (t tick) toTime() sim.Time { return sim.Time(t) * TickLength }

func (t tick) toMillis() int64 { return int64(t.toTime()) }

// ceilTicks returns the smallest count of ticks that covers a non-negative count of milliseconds.
func ceilTicks[T spec.Duration | sim.Time | int64](milliseconds T) tick {
	return tick((min(int64(milliseconds), neverTick.toMillis()) + int64(TickLength) - 1) / int64(TickLength))
}
