package scenario

import (
	"slices"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/spec"
)

// variation is how one replicate departs from the faults as written.
type variation struct {
	// shift moves all faults alike, so that their order and overlap stay the same.
	shift spec.Duration
	// intensityPercent scales each fault's deviation from normal operation.
	intensityPercent int64
}

// variations alternate between later and earlier faults, and the first two already test both sides
// of a threshold in intensity. See journal/verdict-rule.md.
var variations = []variation{
	{47 * spec.Minute, 90}, {-38 * spec.Minute, 110}, {21 * spec.Minute, 105}, {-56 * spec.Minute, 95},
	{59 * spec.Minute, 92}, {-17 * spec.Minute, 108}, {33 * spec.Minute, 102}, {-44 * spec.Minute, 98},
}

// stagedShiftDivisor shortens the shift in a staged scenario, whose faults must still meet the push.
const stagedShiftDivisor = 6

// DeriveReplicate returns a replicate of a run. Replicate 0 has the faults as written. The others
// have different random numbers, and with variesFaults, faults that move by up to an hour and
// are up to a tenth weaker or stronger.
func DeriveReplicate(run model.RunSpec, replicate int, variesFaults bool) model.RunSpec {
	run.Replicate = replicate
	if replicate == 0 || !variesFaults {
		return run
	}
	current := variations[(replicate-1)%len(variations)]
	if run.Mode == spec.ModeStaged || run.Mode == spec.ModeReverted {
		current.shift /= stagedShiftDivisor
	}
	if slices.ContainsFunc(run.Faults, func(fault model.Fault) bool { return fault.At+current.shift < 0 }) {
		current.shift = -current.shift
	}
	run.Faults = slices.Clone(run.Faults)
	for index := range run.Faults {
		current.varyFault(&run.Faults[index])
	}
	return run
}

func (v variation) varyFault(fault *model.Fault) {
	fault.At += v.shift
	fault.Latency = scalePositive(fault.Latency, v.intensityPercent)
	fault.Fraction = min(scalePositive(fault.Fraction, v.intensityPercent), spec.One)
	if fault.Rate < spec.One { // A complete outage stays complete.
		fault.Rate = min(scalePositive(fault.Rate, v.intensityPercent), spec.One)
	}
	if fault.Factor > spec.One && fault.Kind != spec.FaultRestartLoop {
		fault.Factor = spec.One + scalePositive(fault.Factor-spec.One, v.intensityPercent)
	}
}

// scalePositive rounds up, so that a positive value stays positive and 0, which means unset, stays 0.
func scalePositive[T ~int64](value T, percent int64) T { return (value*T(percent) + 99) / 100 }
