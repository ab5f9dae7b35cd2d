package model

import (
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model/traffic"
	"github.com/kobaltline/twin/internal/model/vec"
)

const (
	// A service without recorded latency has this median in seconds, and this ratio of the 99th percentile to it.
	defaultLatencyP50, defaultTailRatio = 0.05, 3
	minServiceTime                      = 1e-6
	// A rolling restart lasts rollingRestartFactor times the recorded startup_time, and at least minRollingRestart.
	rollingRestartFactor = 6
	minRollingRestart    = 4 * spec.Minute
)

// reference is a service's recording together with the config that it reflects. All deviations are relative to it.
type reference struct {
	// recording and configBase are equal in all snapshots of a recording, whose ID a RunKey covers.
	*recording `deephash:"-"`
	// configBase shortens the resolution of each config of a run. It is nil for the platform.
	configBase *spec.ServiceBase `deephash:"-"`
	// recorded is the config in the middle of the recording, with the hosts' mean CallFactor, and the lowest CPUCost of any host at any time.
	recorded spec.Config
	// costPeriods is nil unless pushes gave hosts different costs during the recording.
	costPeriods []costPeriod
	// memoryScales holds each slot's highest recorded memory_cost per memory_limit, relative to recorded. It is nil if all are 1.
	memoryScales []vec.Float
	// maxMemoryUse is the highest result of getRecordedMemoryUse.
	maxMemoryUse        vec.Float
	hasMemoryIncrease   bool
	hasCallFactorChange bool
	rejectedKey         string
	profile             traffic.Profile
	rollingRestartTicks tick
}

// costPeriod holds the cpu_cost of each slot from one sample on.
type costPeriod struct {
	firstSample int
	costs       []spec.Ratio
}

func newReference(fleet *snapshot.Fleet, source *recording) (r *reference, err error) {
	r = &reference{recording: source, rejectedKey: findRejectedKey(fleet, source.name)}
	r.configBase, err = fleet.Config.ResolveBase(r.name, r.inferred)
	if err != nil {
		return nil, err
	}
	r.recorded, err = r.resolveRecorded(fleet, nil, fleet.SampleCount/2)
	if err != nil {
		return nil, err
	}
	r.rollingRestartTicks = ceilTicks(max(minRollingRestart, rollingRestartFactor*r.recorded.StartupTime))
	r.profile = r.fitProfile(fleet.Services[r.index].GetMeanMetrics())
	if err := r.resolveCostPeriods(fleet); err != nil {
		return nil, err
	}
	for slot := range r.slots {
		r.maxMemoryUse = r.maxMemoryUse.Max(r.getRecordedMemoryUse(slot))
	}
	return r, nil
}

// findRejectedKey returns a key whose stated or pushed value the model cannot apply on some host, or "".
func findRejectedKey(fleet *snapshot.Fleet, service string) string {
	for _, edit := range fleet.ListServiceEdits(service) {
		for _, key := range edit.ListKeys() {
			if value, isSet := edit.Set[key]; isSet && !fleet.Config.AcceptsValue(key, value) {
				return key
			}
		}
	}
	return fleet.Config.FindRedactedEffectKey(service)
}

// GetRejectedKey returns a key whose pushed value a service's runs lack, because its declared effect rejects it, or "".
func (p *Prepared) GetRejectedKey(service int) string { return p.baseParameters[service].rejectedKey }

func (r *reference) resolveRecorded(fleet *snapshot.Fleet, host *snapshot.Host, sample int) (spec.Config, error) {
	return fleet.Config.ResolveFrom(r.configBase, r.name, r.inferred, fleet.ListRecordedEdits(r.name, host, sample)...)
}

func (r *reference) resolveCostPeriods(fleet *snapshot.Fleet) error {
	pushSamples := fleet.ListPushSamples(r.name)
	boundaries := slices.Concat([]int{0}, pushSamples, []int{fleet.SampleCount})
	resizeFactors, err := r.listResizeFactors(fleet, boundaries[:len(boundaries)-1])
	if err != nil {
		return err
	}
	middlePeriod, _ := slices.BinarySearch(pushSamples, fleet.SampleCount/2+1)
	r.recorded.CPUCost = scaleRatio(r.recorded.CPUCost, resizeFactors[middlePeriod], spec.One)
	if len(pushSamples) == 0 && fleet.HasUniformRecordedConfig(r.name) {
		return nil
	}
	maxCost := r.recorded.CPUCost
	r.memoryScales = make([]vec.Float, len(r.slots))
	var callFactors []spec.Ratio
	for index, sample := range boundaries[:len(boundaries)-1] {
		period := costPeriod{firstSample: sample}
		var callFactorSum, memberCount spec.Ratio
		for slot := range r.slots {
			source := &fleet.Services[r.index].Slots[slot]
			config, err := r.resolveRecorded(fleet, &source.Host, sample)
			if err != nil {
				return err
			}
			period.costs = append(period.costs, scaleRatio(config.CPUCost, resizeFactors[index], spec.One))
			if source.FirstSample < boundaries[index+1] && source.LastSample >= sample {
				r.addRecordedMemory(slot, &config)
				callFactorSum, memberCount = callFactorSum+config.CallFactor, memberCount+1
			}
		}
		if memberCount > 0 {
			callFactors = append(callFactors, callFactorSum/memberCount)
			if sample <= fleet.SampleCount/2 {
				r.recorded.CallFactor = callFactorSum / memberCount
			}
		}
		r.recorded.CPUCost, maxCost = min(r.recorded.CPUCost, slices.Min(period.costs)), max(maxCost, slices.Max(period.costs))
		r.costPeriods = append(r.costPeriods, period)
	}
	const callFactorTolerancePercent = 2
	r.hasCallFactorChange = len(callFactors) > 0 && 100*slices.Max(callFactors) > (100+callFactorTolerancePercent)*slices.Min(callFactors)
	if slices.Min(r.memoryScales) == 1 && slices.Max(r.memoryScales) == 1 {
		r.memoryScales = nil
	}
	if maxCost == r.recorded.CPUCost {
		r.costPeriods = nil
		return nil
	}
	r.profile.PeakCost = vec.Divide(maxCost, r.recorded.CPUCost)
	r.profile.ServiceTime = r.profile.ServiceTime.Div(r.computeMeanCost(fleet.SampleCount)).Max(minServiceTime)
	return nil
}

// HasCallFactorChange reports whether a push changed a service's call_factor during the recording. A run scales all
// recorded calls alike, so its callees have the wrong load before or after that push.
func (p *Prepared) HasCallFactorChange(service int) bool {
	return p.baseParameters[service].hasCallFactorChange
}

// computeMeanCost returns the cpu_cost that the recorded rate and latency reflect, relative to r.recorded.CPUCost.
func (r *reference) computeMeanCost(sampleCount int) (mean vec.Float) {
	end := sampleCount
	for _, period := range slices.Backward(r.costPeriods) {
		share := vec.Divide(end-period.firstSample, sampleCount*len(r.slots))
		for _, cost := range period.costs {
			mean = mean.Add(vec.Divide(cost, r.recorded.CPUCost).Mul(share))
		}
		end = period.firstSample
	}
	return mean
}

// setRecordedHosts gives the hosts in lane their recorded cost, if a cost period begins at sample.
func (r *reference) setRecordedHosts(block *traffic.Block, lane, sample int) {
	period := slices.IndexFunc(r.costPeriods, func(period costPeriod) bool { return period.firstSample == sample })
	if period < 0 && sample > 0 {
		return
	}
	for index, slot := range r.slots {
		host := traffic.Host{BackendCapacity: slot.capacity, LiveCapacity: slot.capacity, SampledCapacity: slot.capacity, Cost: 1}
		if period >= 0 {
			host.Cost = vec.Divide(r.costPeriods[period].costs[index], r.recorded.CPUCost)
		}
		block.SetHost(lane, index, host)
	}
}

// fitProfile derives the service time by Little's law: the busy workers equal the request rate times the service time.
// The result cannot exceed the mean latency, which is below twice the median unless the tail is extreme.
func (r *reference) fitProfile(metrics snapshot.MetricsPoint) traffic.Profile {
	const second = 1000 * spec.One
	profile := traffic.Profile{
		Concurrency: vec.Float(r.recorded.Concurrency),
		PeakCost:    1,
		HostCount:   vec.Float(r.initialHostCount),
		LatencyP50:  vec.Divide(metrics.LatencyP50Millis, second),
		LatencyP99:  vec.Divide(metrics.LatencyP99Millis, second),
		// The fit assumes that a waiting request holds no worker. Without a rate, nothing supports that assumption.
		BlocksOnCalls: metrics.RequestsPerSecond == 0,
	}
	if profile.LatencyP50 == 0 {
		profile.LatencyP50 = profile.LatencyP99.Div(defaultTailRatio)
	}
	profile.ServiceTime = profile.LatencyP50.Merge(defaultLatencyP50, profile.LatencyP50 > 0)
	if metrics.RequestsPerSecond > 0 {
		profile.ServiceTime = vec.Divide(r.busyHosts, metrics.RequestsPerSecond).Mul(profile.Concurrency)
	}
	profile.LatencyP50 = profile.LatencyP50.Merge(profile.ServiceTime, profile.LatencyP50 > 0).Max(minServiceTime)
	profile.ServiceTime = profile.ServiceTime.Min(profile.LatencyP50.Mul(2)).Max(minServiceTime)
	if profile.LatencyP99 == 0 {
		profile.LatencyP99 = profile.LatencyP50.Mul(defaultTailRatio)
	}
	return profile
}
