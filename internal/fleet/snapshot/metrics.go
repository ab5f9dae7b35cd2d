package snapshot

import (
	"fmt"
	"math"
	"slices"

	"github.com/kobaltline/twin/api/spec"
)

// maxMetric bounds a request rate, and a latency in milliseconds.
const maxMetric = 1e9 * spec.One

// MetricsPoint describes the requests to a whole service, from FirstSample until the next point. A latency is
// what callers see, callees' time included. A field is 0 if it is unknown.
type MetricsPoint struct {
	FirstSample       int
	RequestsPerSecond spec.Ratio
	LatencyP50Millis  spec.Ratio
	LatencyP99Millis  spec.Ratio
	ErrorRate         spec.Ratio
}

// GetMeanMetrics returns the mean of the recorded points, or the zero point.
func (s *Service) GetMeanMetrics() MetricsPoint { return averageMetrics(s.Metrics) }

// weightedMean accumulates in floating point. Its explicit conversions prevent fused operations, so
// the result is the same on every machine.
type weightedMean struct{ sum, weight float64 }

func (m *weightedMean) add(value, weight spec.Ratio) {
	m.sum += float64(float64(value) * float64(weight))
	m.weight += float64(weight)
}

func (m *weightedMean) round() spec.Ratio { return spec.Ratio(math.Round(m.sum / max(m.weight, 1))) }

// averageMetrics weights latencies and error rates by requests. FirstSample is 0 in the result.
func averageMetrics(points []MetricsPoint) MetricsPoint {
	if len(points) == 1 {
		mean := points[0]
		mean.FirstSample = 0
		return mean
	}
	var rate, p50, p99, errorRate weightedMean
	for _, point := range points {
		weight := max(point.RequestsPerSecond, 1)
		rate.add(point.RequestsPerSecond, 1)
		errorRate.add(point.ErrorRate, weight)
		if point.LatencyP50Millis > 0 {
			p50.add(point.LatencyP50Millis, weight)
		}
		if point.LatencyP99Millis > 0 {
			p99.add(point.LatencyP99Millis, weight)
		}
	}
	mean := MetricsPoint{0, rate.round(), p50.round(), p99.round(), errorRate.round()}
	if mean.LatencyP99Millis > 0 {
		mean.LatencyP99Millis = max(mean.LatencyP99Millis, mean.LatencyP50Millis)
	}
	return mean
}

// SetMetrics sets Metrics to the means of each five minutes of measurements, which are sorted by FirstSample.
func (s *Service) SetMetrics(window Window, measurements []MetricsPoint) {
	getBlockNumber := func(point MetricsPoint) int64 {
		return (window.StartUnixMilli + int64(point.FirstSample)*int64(window.Interval)) / blockMillis
	}
	s.Metrics = nil
	for len(measurements) > 0 {
		count := 1
		for count < len(measurements) && getBlockNumber(measurements[count]) == getBlockNumber(measurements[0]) {
			count++
		}
		mean := averageMetrics(measurements[:count])
		if len(s.Metrics) > 0 {
			mean.FirstSample = measurements[0].FirstSample
		}
		s.Metrics, measurements = append(s.Metrics, mean), measurements[count:]
	}
}

func (w Window) validateMetrics(points []MetricsPoint) error {
	for index, point := range points {
		values := []spec.Ratio{point.RequestsPerSecond, point.LatencyP50Millis, point.LatencyP99Millis, point.ErrorRate}
		isInOrder := index == 0 && point.FirstSample == 0 || index > 0 && point.FirstSample > points[index-1].FirstSample
		if !isInOrder || point.FirstSample >= w.SampleCount || slices.Min(values) < 0 || slices.Max(values) > maxMetric || point.ErrorRate > spec.One {
			return fmt.Errorf("metrics point %d (%+v) is out of order or out of range", index, point)
		}
	}
	return nil
}

func hasMetrics(services []Service) bool {
	return slices.ContainsFunc(services, func(service Service) bool { return len(service.Metrics) > 0 })
}

func hasMemory(services []Service) bool {
	return slices.ContainsFunc(services, func(service Service) bool {
		return slices.ContainsFunc(service.Slots, func(slot Slot) bool { return slot.PeakMemory > 0 })
	})
}
