package scenario

import (
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
)

// variation is how one replicate departs from the scenario as written.
type variation struct {
	// shift moves all faults alike, so that their order and overlap stay the same.
	shift spec.Duration
	// intensityPercent scales each fault's deviation from normal operation.
	intensityPercent int64
	// extraCPU applies to both runs of a broad change. It moves the thresholds of the recording
	// itself, which no varied fault does.
	extraCPU spec.Ratio
}

// variations alternate between later and earlier faults, and the first two already test both sides
// of a threshold in intensity. See journal/verdict-rule.md.
var variations = []variation{
	{47 * spec.Minute, 90, spec.One / 100}, {-38 * spec.Minute, 110, -spec.One / 200},
	{21 * spec.Minute, 105, -spec.One / 100}, {-56 * spec.Minute, 95, spec.One / 200},
	{59 * spec.Minute, 92, spec.One / 125}, {-17 * spec.Minute, 108, -spec.One / 125},
	{33 * spec.Minute, 102, -spec.One / 400}, {-44 * spec.Minute, 98, spec.One / 400},
}

const (
	// stagedShiftDivisor shortens the shift of faults relative to a push, which they must still meet.
	stagedShiftDivisor = 6
	// A recording shorter than fullShiftWindow has proportionally shorter shifts.
	fullShiftWindow = 6 * spec.Hour
)

// DeriveReplicate returns a replicate of a run on a recording of length window. Replicate 0 is the run
// as written. The others have different random numbers. With isVaried, their push and faults also move
// by up to an hour, the faults are up to a tenth weaker or stronger, and a broad change meets a fleet
// with up to 1% more or less CPU per request.
func DeriveReplicate(run model.RunSpec, replicate int, isVaried bool, window spec.Duration) model.RunSpec {
	run.Replicate = replicate
	if replicate == 0 || !isVaried {
		return run
	}
	current := variations[(replicate-1)%len(variations)]
	if run.Change != nil && run.Change.IsBroad() {
		run.ExtraCPU = current.extraCPU
	}
	current.shift = current.shift * min(window, fullShiftWindow) / fullShiftWindow
	if run.Mode == spec.ModeStaged || run.Mode == spec.ModeReverted {
		run.PushDelay = max(current.shift, -current.shift)
		current.shift /= stagedShiftDivisor
	}
	if slices.ContainsFunc(run.Faults, func(fault model.Fault) bool { return fault.At+current.shift < 0 }) {
		current.shift = -current.shift
	}
	current.shift += run.PushDelay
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
