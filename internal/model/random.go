package model

import (
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/model/vec"
	"github.com/kobaltline/twin/internal/sim"
)

// purpose separates the random numbers that one slot draws at one tick.
type purpose uint64

const (
	purposeBootTime purpose = iota
	purposeMachineSpeed
	purposeBootFailure
	purposeBootDependency
	purposeLeak
	purposeProbePhase
	purposeDeepProbe
	purposeZoneChoice
	purposeQueueOrder
	purposePlatformTime
	purposeProvisionFailure
	purposeFaultFraction
	purposeFirstProbe
	purposeArrivals
	purposeServiceTimes
	purposeMachine
	purposeCharge
	purposeMachineFault
)

// durationSpread is the relative half-width of the per-host variation of provisioning and reimage times.
const durationSpread = fixed.One / 5

// randomSource draws the random numbers of one service. A draw is a hash of its arguments.
type randomSource sim.Seed

func (c *commonParameters) getRandomSource(service int32) randomSource {
	return randomSource(c.seed.Derive(uint64(service)))
}

// drawFraction returns a uniformly distributed value in [0, 1).
func (r randomSource) drawFraction(slot int, use purpose, now tick) fixed.Value {
	return fixed.Value(sim.Seed(r).DrawBelow(uint64(slot), uint64(use), now.toTime(), int64(fixed.One)))
}

// drawScore returns a nearly normal value with a mean of 0 and a variance of 1: the sum of three uniform ones in [-1, 1].
func (r randomSource) drawScore(slot int, use purpose, now tick) vec.Float {
	const mask = 1<<16 - 1
	bits := sim.Seed(r).DrawBelow(uint64(slot), uint64(use), now.toTime(), 1<<48)
	return vec.Float(2*(bits&mask+bits>>16&mask+bits>>32) - 3*mask).Div(mask)
}

// drawEvent returns true with the given probability.
func (r randomSource) drawEvent(slot int, use purpose, now tick, probability vec.Float) bool {
	return int64(r.drawFraction(slot, use, now)) < probability.Round(vec.Float(fixed.One))
}

// drawFactor returns a uniformly distributed value within spread of 1.
func (r randomSource) drawFactor(slot int, use purpose, now tick, spread fixed.Value) fixed.Value {
	return fixed.One - spread + r.drawFraction(slot, use, now).Mul(2*spread)
}

// drawDuration returns mean times a factor within spread of 1.
func (r randomSource) drawDuration(slot int, use purpose, now tick, mean spec.Duration, spread fixed.Value) tick {
	return scaleDuration(mean, r.drawFactor(slot, use, now, spread))
}

// scaleDuration returns duration times factor, rounded to the nearest positive count of ticks.
func scaleDuration(duration spec.Duration, factor fixed.Value) tick {
	ticks := factor.MulDiv(int64(duration), int64(TickLength))
	return tick(clamp((ticks+fixed.One/2)/fixed.One, 1, fixed.Value(neverTick)))
}

func multiplyDuration(duration spec.Duration, factor fixed.Value) spec.Duration {
	return spec.Duration(factor.MulDiv(int64(duration), int64(fixed.One)))
}
