// Package workload generates random, valid controller inputs.
package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
)

const (
	second  controller.Millis     = 1000
	minute                        = 60 * second
	percent controller.Millionths = controller.One / 100
)

// Generator creates inputs with the given Now, Seed and State. Settings depend
// only on Seed, as they do for one service; observations come from Random.
type Generator struct {
	Random *rand.Rand
	Now    controller.Millis
	Seed   uint32
	State  []byte
	// Declaration selects the optional inputs and the custom settings.
	Declaration spec.ControllerProcess
}

// AutoscalerPeriod is the period in the generated settings.
const AutoscalerPeriod = 15 * second

func (g Generator) getCustomSettings() controller.CustomSettings {
	return controller.CustomSettings(g.Declaration.EncodeCustomSettings(nil))
}

func (g Generator) getServiceName() string {
	if !slices.Contains(g.Declaration.Inputs, spec.InputService) {
		return ""
	}
	return fmt.Sprint("service-", g.Seed)
}

func (g Generator) newMetrics() *controller.ServiceMetrics {
	var metrics controller.ServiceMetrics
	var result *controller.ServiceMetrics
	for _, input := range g.Declaration.Inputs {
		switch input {
		case spec.InputService:
			continue
		case spec.InputRequests:
			metrics.Requests = g.Random.Int64N(1000 * controller.One)
		case spec.InputConcurrency:
			metrics.Concurrency = g.Random.Int64N(16 * controller.One)
		case spec.InputMemory:
			metrics.Memory = g.Random.Int64N(controller.One)
		case spec.InputLatency:
			metrics.Latency = g.Random.Int64N(second)
		case spec.InputReadyAges:
			metrics.ReadyAges = slices.Repeat([]int64{g.Random.Int64N(controller.MaxReadyAge)}, g.drawSparseCount(3))
		}
		result = &metrics
	}
	return result
}

// NewRequest returns an encoded input for role.
func (g Generator) NewRequest(role controller.Role) []byte {
	switch role {
	case controller.RoleAutoscaler:
		return wire.Autoscaler.AppendInput(nil, g.NewAutoscalerInput())
	case controller.RoleRepair:
		return wire.Repair.AppendInput(nil, g.NewRepairInput())
	case controller.RoleNodeAutoscaler:
		return wire.NodeAutoscaler.AppendInput(nil, g.NewNodeAutoscalerInput())
	default:
		return wire.Pusher.AppendInput(nil, g.NewPusherInput())
	}
}

// NewAutoscalerInput returns a random autoscaler input.
func (g Generator) NewAutoscalerInput() *controller.AutoscalerInput {
	algorithms := []string{controller.AlgorithmHPA, controller.AlgorithmTargetTracking}
	// An imported target is a percentage of the request, divided by this.
	limitPerRequest := []int64{1, 1, 1, 2, 7}[g.Seed%5]
	return &controller.AutoscalerInput{
		Now: g.Now, Seed: g.Seed, State: g.State, Service: g.getServiceName(),
		Settings: controller.AutoscalerSettings{
			Enabled: g.Seed%17 != 16, Algorithm: algorithms[g.Seed%2], Period: AutoscalerPeriod, Custom: g.getCustomSettings(),
			TargetCPU: int64(30+g.Seed%41) * percent / limitPerRequest, Tolerance: 10 * percent,
			ScaleDownWindow: int64(g.Seed%7) * minute, MinHosts: int(1 + g.Seed%3), MaxHosts: int(20 + g.Seed%101),
		},
		Observation: controller.AutoscalerObservation{
			Ready: g.Random.IntN(40), Unready: g.drawSparseCount(10), Missing: g.drawSparseCount(5),
			Pending: g.drawSparseCount(10), CPU: g.Random.Int64N(controller.One + 1), Metrics: g.newMetrics(),
		},
	}
}

// NewNodeAutoscalerInput returns a random node autoscaler input.
func (g Generator) NewNodeAutoscalerInput() *controller.NodeAutoscalerInput {
	pool := controller.NodeAutoscalerObservation{
		Ready: g.Random.IntN(400), Unreachable: g.drawSparseCount(200), Launching: g.drawSparseCount(10),
		Removing: g.drawSparseCount(10), Reimaging: g.drawSparseCount(10),
	}
	pool.Capacity = int64(pool.Ready) * controller.One
	pool.Placed = g.Random.Int64N(pool.Capacity + 1)
	if g.Random.IntN(3) == 0 {
		pool.Placed, pool.Pending, pool.PendingAge = pool.Capacity, g.Random.Int64N(20*controller.One), (1+g.Random.Int64N(30))*controller.MinPeriod
	}
	return &controller.NodeAutoscalerInput{
		Now: g.Now, Seed: g.Seed, State: g.State, Observation: pool,
		Settings: controller.NodeAutoscalerSettings{
			Enabled: g.Seed%17 != 16, MinUtilization: int64(g.Seed%10) * 10 * percent, Headroom: int64(g.Seed%3) * 5 * percent,
			ScaleDownDelay: int64(g.Seed%11) * minute, MaxRemoving: 10 * percent, MaxMachines: int(300 + g.Seed%400), Custom: g.getCustomSettings(),
		},
	}
}

// NewRepairInput returns a random repair input with two config versions.
func (g Generator) NewRepairInput() *controller.RepairInput {
	input := &controller.RepairInput{Now: g.Now, Seed: g.Seed, State: g.State, Service: g.getServiceName()}
	for version := range uint32(2) {
		input.Settings = append(input.Settings, controller.RepairSettings{
			Enabled: (g.Seed+version)%17 != 16, ProbePeriod: 10 * second, FailureThreshold: int(1 + (g.Seed+version)%4),
			StartupGrace: int64(2+version) * minute, Backoff: 10 * second, MaxBackoff: 5 * minute,
			RestartsBeforeReimage: 3, MaxUnhealthy: int64(40+g.Seed%61) * percent, Custom: g.getCustomSettings(),
		})
	}
	observation := &input.Observation
	observation.Repairing = g.drawSparseCount(3)
	observation.Hosts = observation.Repairing + 1 + g.Random.IntN(40)
	for host := range observation.Hosts - observation.Repairing {
		if g.Random.IntN(5) == 0 {
			observation.Failing = append(observation.Failing, g.newFailingHost(host))
		}
	}
	return input
}

func (g Generator) newFailingHost(index int) controller.FailingHost {
	host := controller.FailingHost{
		Host: index, SettingsIndex: g.Random.IntN(2), FailingSince: g.drawPastTime(5 * minute),
		Unreachable: g.Random.IntN(8) == 0, Restarts: g.drawSparseCount(4), Reimages: g.drawSparseCount(1),
	}
	if !host.Unreachable && g.Random.IntN(3) == 0 {
		host.Starting, host.StartedAt = true, host.FailingSince
	}
	if host.Restarts+host.Reimages > 0 {
		host.LastRepairAt = g.drawPastTime(5 * minute)
	}
	return host
}

// NewPusherInput returns a random pusher input. Even seeds have a rollout.
func (g Generator) NewPusherInput() *controller.PusherInput {
	input := &controller.PusherInput{
		Now: g.Now, Seed: g.Seed, State: g.State,
		Settings: controller.PusherSettings{
			MaxErrorRate: 2 * percent, AutoRollback: g.Seed%5 != 4, MembershipDebounce: 30 * second, Custom: g.getCustomSettings(),
		},
	}
	for service := range g.Random.IntN(6) {
		input.Observation.Membership = append(input.Observation.Membership,
			controller.MembershipChange{Service: service, Since: g.drawPastTime(minute)})
	}
	if g.Seed%2 == 0 {
		input.Observation.Rollout = g.newRollout()
	}
	return input
}

func (g Generator) newRollout() *controller.Rollout {
	const zoneCount = 3
	rollout := &controller.Rollout{
		Stages:        []controller.Stage{{Budget: 1, Bake: 10 * minute}, {Budget: 4, Bake: 5 * minute}, {Budget: 20, Bake: 5 * minute}},
		StagesStarted: g.Random.IntN(5), ReverseBake: minute,
		MaxStageHosts: g.drawSparseCount(10), MaxServiceShare: int64(g.drawSparseCount(50)) * percent,
	}
	for index := range zoneCount * (1 + g.Random.IntN(4)) {
		group := controller.HostGroup{Service: index / zoneCount, Zone: index % zoneCount, Hosts: g.Random.IntN(20)}
		group.Updated = group.Hosts * rollout.StagesStarted / 4
		rollout.Groups = append(rollout.Groups, group)
	}
	if rollout.StagesStarted > 0 {
		rollout.InFlight, rollout.AppliedAt = g.drawSparseCount(1), g.drawPastTime(20*minute)
		rollout.ErrorIncrease = int64(g.drawSparseCount(4)) * percent
		if g.Random.IntN(4) == 0 {
			rollout.Reversing, rollout.ReverseStagesStarted = true, g.Random.IntN(3)
		}
	}
	return rollout
}

// drawSparseCount returns 0 two times out of three, and otherwise 1 to limit.
func (g Generator) drawSparseCount(limit int) int {
	if g.Random.IntN(3) > 0 {
		return 0
	}
	return 1 + g.Random.IntN(limit)
}

func (g Generator) drawPastTime(maxAge controller.Millis) controller.Millis {
	return g.Now - g.Random.Int64N(maxAge/second+1)*second
}
