package scenario

import (
	"slices"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/spec"
)

// variation is how one replicate departs from the faults as written.
type variation struct {
	// delay postpones all faults alike, so that their order and overlap stay the same.
	delay spec.Duration
	// intensityPercent scales each fault's deviation from normal operation.
	intensityPercent int64
}

// variations alternate between weaker and stronger faults, so that the first two already test both
// sides of a threshold. See journal/verdict-rule.md.
var variations = []variation{
	{3*spec.Minute + 10*spec.Second, 90}, {7*spec.Minute + 20*spec.Second, 110},
	{1*spec.Minute + 30*spec.Second, 105}, {9*spec.Minute + 40*spec.Second, 95},
	{5*spec.Minute + 50*spec.Second, 92}, {2*spec.Minute + 20*spec.Second, 108},
	{8*spec.Minute + 30*spec.Second, 102}, {4*spec.Minute + 10*spec.Second, 98},
}

// DeriveReplicate returns a replicate of a run. Replicate 0 has the faults as written. The others
// have different random numbers, and with variesFaults, faults that start a few minutes later and
// are up to a tenth weaker or stronger.
func DeriveReplicate(run model.RunSpec, replicate int, variesFaults bool) model.RunSpec {
	run.Replicate = replicate
	if replicate == 0 || !variesFaults {
		return run
	}
	current := variations[(replicate-1)%len(variations)]
	run.Faults = slices.Clone(run.Faults)
	for index := range run.Faults {
		current.varyFault(&run.Faults[index])
	}
	return run
}

func (v variation) varyFault(fault *model.Fault) {
	fault.At += v.delay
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
