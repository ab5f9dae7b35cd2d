package generator

import (
	"math"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

const (
	// A request's own work is log-uniform between these.
	minWorkMillis, maxWorkMillis = 0.5, 6
	workTailRatio                = 3
	// maxCallDepth ends the summing of latencies around a cycle.
	maxCallDepth = 32
)

// recordMetrics sets each service's request rate and latency. The CPU samples must exist.
func recordMetrics(fleet *snapshot.Fleet, services []*serviceTraits) {
	workMillis := make([]float64, len(services))
	for _, service := range services {
		workMillis[service.index] = minWorkMillis * math.Pow(maxWorkMillis/minWorkMillis, hashToUnit(service.seed, purposeWork))
	}
	// A call that few requests make adds little to the median, and more to the tail.
	medians := sumLatencies(fleet.Calls, workMillis, 1, func(fraction float64) float64 { return fraction })
	tails := sumLatencies(fleet.Calls, workMillis, workTailRatio, math.Sqrt)
	concurrency := float64(spec.NewDefaultConfig(spec.Inferred{}).Concurrency)
	for index := range fleet.Services {
		service := &fleet.Services[index]
		cpuSum := 0
		for _, cpu := range service.CPU {
			cpuSum += int(cpu)
		}
		busyWorkerCount := concurrency * float64(cpuSum) / snapshot.CPUScale / float64(fleet.SampleCount)
		service.Metrics = []snapshot.MetricsPoint{{
			RequestsPerSecond: snapshot.RoundToRatio(math.Ceil(1000 * busyWorkerCount / workMillis[index])),
			LatencyP50Millis:  snapshot.RoundToRatio(math.Round(100*medians[index]) / 100),
			LatencyP99Millis:  snapshot.RoundToRatio(math.Round(100*tails[index]) / 100),
		}}
	}
}

// sumLatencies returns, for each service, workFactor times its own work plus the longest of its calls,
// which are parallel. computeWeight scales a callee's latency by the call's CallerFraction.
func sumLatencies(calls []snapshot.Call, workMillis []float64, workFactor float64, computeWeight func(float64) float64) []float64 {
	latencies := make([]float64, len(workMillis))
	for range maxCallDepth {
		next := make([]float64, len(workMillis))
		for _, call := range calls {
			if call.Kind != snapshot.CallBoot && call.Caller != call.Callee {
				next[call.Caller] = max(next[call.Caller], computeWeight(call.CallerFraction.Float64())*latencies[call.Callee])
			}
		}
		for index := range next {
			next[index] += workFactor * workMillis[index]
		}
		latencies = next
	}
	return latencies
}
