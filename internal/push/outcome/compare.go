package outcome

import (
	"math"

	"github.com/kobaltline/twin/api"
)

// Prediction is what twin expects of one service after a rollout.
type Prediction struct {
	Service  string
	Baseline *Baseline
	Effect   Effect
}

// Result is the comparison of one service with one recording.
type Result struct {
	api.ServiceOutcome
	Harms     []api.LateHarm
	hostHours float64
}

// comparedInterval is a recorded interval with its prediction.
type comparedInterval struct {
	*interval
	// hasDemand is false if predictedCPU is only the recorded CPU.
	hasDemand                                              bool
	predictedCPU, predictedHostCount, predictedUtilization float64
}

// Compare returns false unless the recording has enough samples within span and outside gaps.
func (p *Prediction) Compare(recording *Recording, span Span, gaps []Span) (result Result, isCompared bool) {
	intervals := readIntervals(recording.Fleet, p.Service, span, gaps)
	if p.Baseline == nil || !isEvidence(intervals) {
		return result, false
	}
	collapsedCount := p.countIntervalsOfCollapse(recording, intervals, span)
	for index := range intervals {
		// The requests that the service itself has failed are no demand, because the callers have sent them again.
		if i := &intervals[index]; p.Baseline.isExceededBy(i) && (index < collapsedCount || p.hasStableCallers(recording, i.Span)) {
			i.requestRate = max(p.Baseline.maxRequestRate, i.requestRate*(1-max(0, i.errorRate-i.calleeErrorRate)))
		}
	}
	compared := p.predictIntervals(intervals)
	result.Service, result.hostHours = p.Service, sumIntervals(intervals, getHostHours)
	result.ComparedSeconds = math.Round(3600 * sumIntervals(intervals, (*interval).getHours))
	result.Hosts = *averageComparisons(compared, func(c *comparedInterval) (float64, float64, bool) { return c.predictedHostCount, c.hostCount, true })
	result.Utilization = averageComparisons(compared, func(c *comparedInterval) (float64, float64, bool) {
		return min(1, c.predictedUtilization), c.getUtilization(), c.hasDemand
	})
	result.ErrorRate = averageComparisons(compared, func(c *comparedInterval) (float64, float64, bool) {
		return max(p.Baseline.meanErrorRate, 1-1/max(1, c.predictedUtilization)), c.errorRate, p.Baseline.hasMetrics && hasMetrics(c.interval)
	})
	restarts := &result.Restarts
	restarts.Predicted, restarts.Recorded = divide(p.Baseline.failureCount, p.Baseline.hostHours)*result.hostHours, sumIntervals(intervals, countFailures)
	restarts.Error = math.Abs(restarts.Recorded - restarts.Predicted)
	result.DemandFactor = divide(averageIntervals(selectIntervals(intervals, hasMetrics), getRequestRate), p.Baseline.meanRequestRate)
	result.Harms = p.listHarms(compared)
	return result, true
}

func (p *Prediction) predictIntervals(intervals []interval) []comparedInterval {
	baseline, scaling := p.Baseline, &p.Effect.Autoscaler
	compared, hostCount := make([]comparedInterval, len(intervals)), baseline.hostCount
	if p.Effect.Replicas > 0 {
		hostCount = float64(p.Effect.Replicas)
	}
	for index := range intervals {
		c := comparedInterval{interval: &intervals[index], predictedCPU: intervals[index].cpu}
		if c.hasDemand = hasMetrics(c.interval) && len(baseline.loads) > 0; c.hasDemand {
			c.predictedCPU = baseline.cpuPerRequest * c.requestRate * p.Effect.CPUCost
		}
		if scaling.Enabled {
			needed := divide(c.predictedCPU/baseline.hostCapacity, scaling.TargetCPU.Float64())
			if math.Abs(needed-hostCount) > scaling.Tolerance.Float64()*hostCount {
				hostCount = math.Ceil(needed)
			}
			hostCount = min(max(hostCount, float64(scaling.MinHosts)), float64(scaling.MaxHosts))
		}
		c.predictedHostCount, c.predictedUtilization = hostCount, divide(c.predictedCPU, hostCount*baseline.hostCapacity)
		compared[index] = c
	}
	return compared
}

// averageComparisons weights by duration. It returns nil if no interval has the measure.
func averageComparisons(compared []comparedInterval, getValues func(*comparedInterval) (predicted, recorded float64, isKnown bool)) *api.Comparison {
	var sums api.Comparison
	hours := 0.0
	for index := range compared {
		if predicted, recorded, isKnown := getValues(&compared[index]); isKnown {
			weight := compared[index].getHours()
			sums = api.Comparison{Predicted: sums.Predicted + weight*predicted, Recorded: sums.Recorded + weight*recorded, Error: sums.Error + weight*math.Abs(recorded-predicted)}
			hours += weight
		}
	}
	if hours == 0 {
		return nil
	}
	return &api.Comparison{Predicted: sums.Predicted / hours, Recorded: sums.Recorded / hours, Error: sums.Error / hours}
}

// GetPrecision returns that of the one comparison.
func (r *Result) GetPrecision() api.Precision {
	convertError := func(comparison *api.Comparison, unit float64) api.MeanError {
		if comparison == nil {
			return api.MeanError{}
		}
		return api.MeanError{Mean: divide(comparison.Error, unit), Count: 1}
	}
	return api.Precision{
		ServiceCount: 1, Utilization: convertError(r.Utilization, 1), ErrorRate: convertError(r.ErrorRate, 1),
		Restarts: convertError(&r.Restarts, r.hostHours), Hosts: convertError(&r.Hosts, r.Hosts.Recorded),
	}
}

// MergePrecisions returns the precision of the comparisons of both.
func MergePrecisions(a, b api.Precision) api.Precision {
	mergeErrors := func(x, y api.MeanError) api.MeanError {
		return api.MeanError{Mean: divide(x.Mean*float64(x.Count)+y.Mean*float64(y.Count), float64(x.Count+y.Count)), Count: x.Count + y.Count}
	}
	return api.Precision{
		ServiceCount: a.ServiceCount + b.ServiceCount, Utilization: mergeErrors(a.Utilization, b.Utilization), ErrorRate: mergeErrors(a.ErrorRate, b.ErrorRate),
		Restarts: mergeErrors(a.Restarts, b.Restarts), Hosts: mergeErrors(a.Hosts, b.Hosts),
	}
}
