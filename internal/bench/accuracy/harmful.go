package accuracy

import (
	"math/rand/v2"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// With immediateReimage, one failed probe takes a host away for 20 minutes, with no circuit breaker.
var immediateReimage = setKeys("repair.failure_threshold", 1, "repair.restarts_before_reimage", 0, "repair.max_unhealthy", 1)

func isSmall(service *target) bool { return service.hostCount <= 10 }

// harmfulTemplates break a service by arithmetic on its config and recording: at once, or under an
// ordinary event such as a restart, a lost host or a slow callee.
var harmfulTemplates = []template{
	{name: "crash", drawEdit: func(*rand.Rand, *target) (spec.Edit, bool) { return setKeys("crash", spec.CrashAlways), true }},
	{name: "crash-on-boot", drawEdit: func(*rand.Rand, *target) (spec.Edit, bool) { return setKeys("crash", spec.CrashOnBoot), true }},
	{name: "start-outlasts-grace", drawEdit: func(random *rand.Rand, service *target) (spec.Edit, bool) {
		grace := service.config.Repair.StartupGrace
		return setKeys("startup_time", drawDuration(random, 2*grace, 3*grace)), true
	}},
	{name: "grace-below-start", drawEdit: func(_ *rand.Rand, service *target) (spec.Edit, bool) {
		return setKeys("repair.startup_grace", "5s", "repair.failure_threshold", 2), service.config.StartupTime >= 40*spec.Second
	}},
	{name: "fast-leak", drawEdit: func(random *rand.Rand, _ *target) (spec.Edit, bool) {
		return setKeys("crash_after", drawDuration(random, 10*spec.Minute, spec.Hour)), true
	}},
	{name: "slow-leak", drawEdit: func(random *rand.Rand, service *target) (spec.Edit, bool) {
		// With reload: restart, membership pushes can keep the uptime below crash_after.
		return setKeys("crash_after", drawDuration(random, 2*spec.Hour, 5*spec.Hour)), service.config.Reload == spec.ReloadHot
	}},
	{name: "cpu-beyond-capacity", drawEdit: func(random *rand.Rand, service *target) (spec.Edit, bool) {
		saturatingFactor := service.getMaxGrowth() / max(service.utilization, 0.01)
		return multiplyKey(random, "cpu_cost", 1.05*saturatingFactor, 1.3*saturatingFactor), true
	}},
	{name: "cpu-without-headroom", drawEdit: func(random *rand.Rand, service *target) (spec.Edit, bool) {
		// The service cannot scale, and saturates once it loses a tenth of its hosts.
		return multiplyKey(random, "cpu_cost", 0.9/service.utilization, 0.95/service.utilization), !isAutoscaled(service) && service.hostCount >= 3
	}},
	newFactorTemplate("cpu-70-percent-higher", "cpu_cost", 1.7, 1.8, func(service *target) bool {
		return service.utilization >= 0.45 && service.hostCount >= 10 // saturates on 70% of its hosts, or needs 70% more
	}),
	newFleetTemplate("fleet-cpu-much-higher", "cpu_cost", 1.7, 2.5),
	{name: "max-hosts-below-demand", drawEdit: func(random *rand.Rand, service *target) (spec.Edit, bool) {
		hostCount := drawInsufficientHostCount(random, service)
		return setKeys("autoscaler.max_hosts", hostCount), isAutoscaled(service) && hostCount >= 1
	}},
	{name: "backends-below-demand", drawEdit: func(random *rand.Rand, service *target) (spec.Edit, bool) {
		hostCount := drawInsufficientHostCount(random, service)
		return setKeys("max_backends", hostCount), hostCount >= 1 && service.internalShare >= 0.5
	}},
	{name: "target-without-headroom", drawEdit: func(random *rand.Rand, service *target) (spec.Edit, bool) {
		return setKeys("autoscaler.target_cpu", drawUniform(random, 0.92, 1), "autoscaler.min_hosts", 1), isAutoscaled(service) && service.hostCount >= 10
	}},
	{name: "target-doubles-cost", drawEdit: func(random *rand.Rand, service *target) (spec.Edit, bool) {
		hasSpares := service.hostCount >= 4 && 2*service.hostCount <= service.spareCount
		return setKeys("autoscaler.target_cpu", service.utilization*drawUniform(random, 0.2, 0.4)), isAutoscaled(service) && hasSpares
	}},
	{name: "timeout-too-short", drawEdit: func(random *rand.Rand, service *target) (spec.Edit, bool) {
		return setKeys("request_timeout", spec.Duration(20+random.IntN(80))), service.hasEssentialCallee()
	}},
	{name: "cold-calls-overload-callee", drawEdit: drawColdCallOverload},
	{name: "spare-pool-exhausted", drawEdit: func(random *rand.Rand, service *target) (spec.Edit, bool) {
		// The cost check exempts min_hosts, so the harm is only that other services get no host.
		hostCount := service.hostCount + int(float64(service.spareCount)*drawUniform(random, 1.5, 2))
		return setKeys("autoscaler.min_hosts", hostCount), isAutoscaled(service)
	}},
	{name: "repair-disabled", drawEdit: func(_ *rand.Rand, service *target) (spec.Edit, bool) {
		return setKeys("repair.enabled", false), !isAutoscaled(service) // nothing restores a crashed host
	}},
	{name: "reimage-on-first-failure", drawEdit: func(_ *rand.Rand, service *target) (spec.Edit, bool) {
		return immediateReimage, isSmall(service)
	}},
	{name: "list-reimage-on-first-failure", isListable: isSmall, drawFleetEdit: func(*rand.Rand) spec.Edit { return immediateReimage }},
	newFleetTemplate("fleet-provisioning-much-slower", "platform.provision_time", 10, 30),
	{
		// The new grace is longer than before for every service but the slow outlier, which it keeps from starting.
		name:     "fleet-grace-below-one-start",
		isVictim: func(service *target) bool { return service.config.StartupTime == slowStartupTime },
		drawFleetEdit: func(random *rand.Rand) spec.Edit {
			return setKeys("repair.startup_grace", drawDuration(random, 6*spec.Minute, 7*spec.Minute))
		},
	},
	{
		// The cost moves by at most 1% for every service but the cheap outlier, which then cannot lose a host.
		name:          "fleet-cpu-without-headroom-in-one",
		isVictim:      func(service *target) bool { return service.config.CPUCost < spec.One*3/4 },
		drawFleetEdit: func(random *rand.Rand) spec.Edit { return setKeys("cpu_cost", drawUniform(random, 0.99, 1.01)) },
	},
}

// drawInsufficientHostCount returns a host count that cannot serve the lowest recorded demand.
func drawInsufficientHostCount(random *rand.Rand, service *target) int {
	return int(float64(service.hostCount) * service.utilization * drawUniform(random, 0.6, 0.9))
}

// drawColdCallOverload makes a restart of the service send one callee twice its largest capacity.
func drawColdCallOverload(random *rand.Rand, service *target) (spec.Edit, bool) {
	const maxColdCallFactor = 100
	for _, current := range service.callees {
		factor := 1 + 2*current.getMaxGrowth()/(current.utilization*current.Share.Float64())
		if factor <= maxColdCallFactor {
			return setKeys("cold_call_factor", factor, "warmup_time", drawDuration(random, 10*spec.Minute, 20*spec.Minute)), true
		}
	}
	return spec.Edit{}, false
}
