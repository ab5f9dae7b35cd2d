package model

import (
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/model/vec"
)

// optionalMetrics fills in each input that an autoscaler can declare.
var optionalMetrics = [...]struct {
	input   spec.ControllerInput
	observe func(s *service, metrics *controller.ServiceMetrics)
}{
	{spec.InputRequests, func(s *service, metrics *controller.ServiceMetrics) {
		metrics.Requests = int64(roundToRatio(s.getHostRequestRate()))
	}},
	{spec.InputConcurrency, func(s *service, metrics *controller.ServiceMetrics) {
		metrics.Concurrency = int64(roundToRatio(s.getHostRequestRate().Mul(s.getMedianLatency()).Min(maxMetric))) // Little's law
	}},
	{spec.InputMemory, func(s *service, metrics *controller.ServiceMetrics) {
		metrics.Memory = int64(roundToRatio(s.getMeanMemoryUse(s.getMajorityConfig()).Min(maxMetric)))
	}},
	{spec.InputLatency, func(s *service, metrics *controller.ServiceMetrics) {
		metrics.Latency = s.getMedianLatency().Round(1000)
	}},
	{spec.InputReadyAges, (*service).observeReadyAges},
}

// maxMetric is the largest value whose millionths every JSON implementation represents exactly.
const maxMetric = 1 << 33

// observeMetrics returns nil unless the autoscaler declares a metric. The result is valid until the next call.
func (s *service) observeMetrics() (metrics *controller.ServiceMetrics) {
	d := &s.shard.decider
	for index := 0; d.controllers.Autoscaler.IsProcess() && index < len(optionalMetrics); index++ {
		if optional := &optionalMetrics[index]; d.controllers.Autoscaler.ReadsInput(optional.input) {
			metrics = &d.metrics
			optional.observe(s, metrics)
		}
	}
	return metrics
}

// getHostRequestRate returns the requests per second to a ready host.
func (s *service) getHostRequestRate() vec.Float {
	return s.block.GetRequests(int(s.lane)).Mul(s.profile.Concurrency).Div(s.profile.ServiceTime).Min(maxMetric)
}

func (s *service) getMedianLatency() vec.Float {
	return s.profile.LatencyP50.Add(s.block.Latency[s.lane])
}

func (s *service) observeReadyAges(metrics *controller.ServiceMetrics) {
	metrics.ReadyAges = metrics.ReadyAges[:0]
	for slot := range s.hosts {
		h := &s.hosts[slot]
		if age := (s.shard.now - h.readyAt).toMillis(); h.readyAt != 0 && h.has(flagAdmitted) && age < controller.MaxReadyAge {
			metrics.ReadyAges = append(metrics.ReadyAges, age)
		}
	}
	slices.Sort(metrics.ReadyAges)
}
