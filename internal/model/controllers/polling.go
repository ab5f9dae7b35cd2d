package controllers

import (
	"cmp"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/model/controllers/autoscaler"
)

// A normalizer turns input into that of a polling controller: its time is relative, and its values are rounded.
// Most polls then have an input that the transition table already holds. input is a shallow copy, so the
// normalizer replaces the slices and pointers that it changes, with the memory that scratch retains.
type normalizer[S, O any] func(input *controller.Input[S, O], scratch *O, resolution *spec.InputResolution)

func normalizeAutoscalerInput(input *controller.AutoscalerInput, scratch *controller.AutoscalerObservation, resolution *spec.InputResolution) {
	input.Now = max(input.Settings.Period, controller.MinPeriod)
	observation := &input.Observation
	observation.CPU = roundDown(observation.CPU, GetSignalStep(input, resolution))
	metrics := observation.Metrics
	if metrics == nil {
		return
	}
	if scratch.Metrics == nil {
		scratch.Metrics = new(controller.ServiceMetrics)
	}
	rounded := scratch.Metrics
	rounded.Requests = roundDown(metrics.Requests, int64(resolution.Requests))
	rounded.Concurrency = roundDown(metrics.Concurrency, int64(resolution.Concurrency))
	rounded.Memory = roundDown(metrics.Memory, int64(resolution.Memory))
	rounded.Latency = roundDown(metrics.Latency, int64(resolution.Latency))
	rounded.ReadyAges = rounded.ReadyAges[:0]
	for _, age := range metrics.ReadyAges {
		rounded.ReadyAges = append(rounded.ReadyAges, roundDown(age, int64(resolution.ReadyAges)))
	}
	observation.Metrics = rounded
}

// GetSignalStep returns the multiple to which a polling autoscaler's signal is rounded down. It shrinks with a low
// target, as the stock autoscaler's resolution does.
func GetSignalStep(input *controller.AutoscalerInput, resolution *spec.InputResolution) controller.Millionths {
	step := int64(cmp.Or(resolution.CPU, 1))
	if input.Observation.Ready < input.Observation.Total() {
		step = cmp.Or(int64(resolution.PartialCPU), step)
	}
	for unit := autoscaler.GetResolution(cmp.Or(input.Settings.TargetCPU, controller.One)); unit < controller.One/100 && step%10 == 0; unit *= 10 {
		step /= 10
	}
	return step
}

func normalizeRepairInput(input *controller.RepairInput, scratch *controller.RepairObservation, _ *spec.InputResolution) {
	previousPoll := input.Now - controller.MinPeriod
	input.Now = controller.MinPeriod
	scratch.Failing = append(scratch.Failing[:0], input.Observation.Failing...)
	input.Observation.Failing = scratch.Failing
	for index := range scratch.Failing {
		host := &scratch.Failing[index]
		host.FailingSince -= previousPoll
		if host.Starting {
			host.StartedAt -= previousPoll
		} else {
			host.StartedAt = 0
		}
		if host.Restarts+host.Reimages > 0 {
			host.LastRepairAt -= previousPoll
		} else {
			host.LastRepairAt = 0
		}
	}
}

func roundDown(value, step int64) int64 { return value - value%max(step, 1) }
