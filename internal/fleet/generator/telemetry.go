package generator

import (
	"math"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// Every sample is a function of the service's seed, the slot and the absolute time.
const (
	minuteMillis = int64(spec.Minute)
	hourMillis   = int64(spec.Hour)
	dayMillis    = 24 * hourMillis

	// Amplitudes of noise, relative to the utilization.
	serviceDrift = 0.015
	hostBias     = 0.08
	hostDrift    = 0.025
	hostJitter   = 0.02

	serviceDriftPeriodMillis = 20 * minuteMillis
	hostDriftPeriodMillis    = 5 * minuteMillis

	failuresPerHostHour = 0.0005

	// An elastic service releases elasticGroupCount groups, each a tenth of its hosts, for one
	// window length every day. Demand ramps for elasticRampMillis before each step.
	elasticGroupCount   = 2
	elasticGroupDivisor = 10
	elasticRampMillis   = 90 * minuteMillis
)

// Purposes separate the random streams of one seed.
const (
	purposeDrift = -1 - iota
	purposeBias
	purposeFailure
	purposeWork
)

// mixSeed derives a seed from a seed and a value with the splitmix64 finalizer.
func mixSeed(seed uint64, value int64) uint64 {
	mixed := seed + uint64(value)*0x9e3779b97f4a7c15
	mixed = (mixed ^ mixed>>30) * 0xbf58476d1ce4e5b9
	mixed = (mixed ^ mixed>>27) * 0x94d049bb133111eb
	return mixed ^ mixed>>31
}

// hashToUnit returns a uniform number in [0, 1).
func hashToUnit(seed uint64, value int64) float64 {
	return float64(mixSeed(seed, value)>>11) / (1 << 53)
}

// hashToSigned returns a uniform number in [-1, 1).
func hashToSigned(seed uint64, value int64) float64 { return 2*hashToUnit(seed, value) - 1 }

// computeDrift returns autocorrelated noise in [-1, 1): random values one period apart, interpolated.
func computeDrift(seed uint64, unixMilli, periodMillis int64) float64 {
	seed = mixSeed(seed, purposeDrift)
	knot, fraction := unixMilli/periodMillis, float64(unixMilli%periodMillis)/float64(periodMillis)
	return (1-fraction)*hashToSigned(seed, knot) + fraction*hashToSigned(seed, knot+1)
}

// recordService sets the membership, failures and CPU samples of a service.
func recordService(source *serviceTraits, service *snapshot.Service, window snapshot.Window) {
	for slot := range service.Slots {
		service.Slots[slot].LastSample = window.SampleCount - 1
	}
	planDemand := planCalmDemand
	if source.busy != nil {
		planDemand = planBusyDemand
	}
	demands := planDemand(source, service, window)
	service.Failures = drawFailures(source, service, window)
	service.CPU = make([]uint16, window.SampleCount*len(service.Slots))
	isServing, weights := make([]bool, len(service.Slots)), make([]float64, len(service.Slots))
	for sample, demand := range demands {
		unixMilli := window.SampleTime(sample).UnixMilli()
		demand *= 1 + serviceDrift*computeDrift(source.seed, unixMilli, serviceDriftPeriodMillis)
		markServingSlots(service, sample, isServing)
		var weightSum, servingCount float64
		for slot := range weights {
			if isServing[slot] {
				weights[slot] = computeHostWeight(mixSeed(source.seed, int64(slot)), unixMilli)
				weightSum += weights[slot]
				servingCount++
			}
		}
		utilization := source.utilization * demand / servingCount
		if source.busy != nil { // the noise of a few hosts must not take their mean across a scaling threshold
			utilization *= servingCount / weightSum
		}
		row := service.CPURow(sample)
		for slot := range row {
			if isServing[slot] {
				row[slot] = uint16(min(1, utilization*weights[slot]) * snapshot.CPUScale)
			}
		}
	}
}

// computeHostWeight returns a host's share of its service's demand, relative to an average host.
func computeHostWeight(seed uint64, unixMilli int64) float64 {
	return 1 + hostBias*hashToSigned(seed, purposeBias) + hostJitter*hashToSigned(seed, unixMilli) +
		hostDrift*computeDrift(seed, unixMilli, hostDriftPeriodMillis)
}

// planCalmDemand returns the demand at each sample, in hosts at source.utilization, and sets the
// membership of an elastic service.
func planCalmDemand(source *serviceTraits, service *snapshot.Service, window snapshot.Window) []float64 {
	demands := slices.Repeat([]float64{float64(len(service.Slots))}, window.SampleCount)
	if source.isElastic {
		for group := range elasticGroupCount {
			releaseGroup(source, service, window, group, demands)
		}
	}
	for sample := range demands {
		hoursFromPeak := float64(window.SampleTime(sample).UnixMilli()%dayMillis)/float64(hourMillis) - source.peakHour
		demands[sample] *= 1 + source.dailyAmplitude*math.Cos(2*math.Pi*hoursFromPeak/24)
	}
	return demands
}

// markServingSlots marks the members that are up.
func markServingSlots(service *snapshot.Service, sample int, isServing []bool) {
	for slot := range service.Slots {
		isServing[slot] = service.Slots[slot].IsMember(sample)
	}
	for _, failure := range service.Failures {
		if failure.FirstSample <= sample && sample <= failure.LastSample {
			isServing[failure.Slot] = false
		}
	}
}

// releaseGroup removes one group of hosts around the daily trough, and its part of the demand. The
// absence is one sample shorter than the window, so in every window each host is a member for
// exactly one run of samples.
func releaseGroup(source *serviceTraits, service *snapshot.Service, window snapshot.Window, group int, demands []float64) {
	groupSize := len(service.Slots) / elasticGroupDivisor
	absenceMillis := int64(window.Duration() - window.Interval)
	releaseMillis := int64((source.peakHour+8)*60)*minuteMillis + int64(group)*elasticRampMillis
	firstSample, lastSample := window.SampleCount, 0
	for sample := range demands {
		sinceRampStart := (window.SampleTime(sample).UnixMilli() + 3*dayMillis - releaseMillis + elasticRampMillis) % dayMillis
		if sinceRelease := sinceRampStart - elasticRampMillis; sinceRelease < 0 || sinceRelease >= absenceMillis {
			firstSample, lastSample = min(firstSample, sample), sample
		}
		ramp := min(sinceRampStart, elasticRampMillis, max(0, absenceMillis+elasticRampMillis-sinceRampStart))
		demands[sample] -= float64(groupSize) * float64(ramp) / float64(elasticRampMillis)
	}
	for i := range groupSize {
		slot := &service.Slots[len(service.Slots)-1-group*groupSize-i]
		slot.FirstSample, slot.LastSample = firstSample, lastSample
	}
}

// drawFailures gives each host, in each hour, a chance of being down for 3 to 20 minutes.
func drawFailures(source *serviceTraits, service *snapshot.Service, window snapshot.Window) []snapshot.Failure {
	var failures []snapshot.Failure
	findSample := func(unixMilli int64) int {
		return int(unixMilli/int64(window.Interval) - window.StartUnixMilli/int64(window.Interval))
	}
	for index, slot := range service.Slots {
		seed := mixSeed(mixSeed(source.seed, int64(index)), purposeFailure)
		for hour := window.StartUnixMilli / hourMillis; hour <= window.EndTime().UnixMilli()/hourMillis+1; hour++ {
			if hashToUnit(seed, hour) >= failuresPerHostHour {
				continue
			}
			onset := hour*hourMillis + int64(hashToUnit(mixSeed(seed, hour), 1)*float64(34*minuteMillis))
			recovery := onset + 3*minuteMillis + int64(hashToUnit(mixSeed(seed, hour), 2)*float64(17*minuteMillis))
			failure := snapshot.Failure{
				Slot: index, FirstSample: max(slot.FirstSample, findSample(onset)), LastSample: min(slot.LastSample, findSample(recovery)),
			}
			if failure.FirstSample <= failure.LastSample {
				failures = append(failures, failure)
			}
		}
	}
	slices.SortFunc(failures, snapshot.CompareFailures)
	return failures
}
