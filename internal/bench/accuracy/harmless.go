package accuracy

import (
	"math/rand/v2"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

func isAnyService(*target) bool { return true }

func isAutoscaled(service *target) bool { return service.config.Autoscaler.Enabled }

// newFactorTemplate multiplies one key of an eligible service by a factor from minimum to maximum.
func newFactorTemplate(name, key string, minimum, maximum float64, isEligible func(*target) bool) template {
	return template{name: name, drawEdit: func(random *rand.Rand, service *target) (spec.Edit, bool) {
		return multiplyKey(random, key, minimum, maximum), isEligible(service)
	}}
}

// newFleetTemplate multiplies one key of every service by a factor from minimum to maximum.
func newFleetTemplate(name, key string, minimum, maximum float64) template {
	return template{name: name, drawFleetEdit: func(random *rand.Rand) spec.Edit { return multiplyKey(random, key, minimum, maximum) }}
}

// harmlessTemplates are improvements, and adjustments that stay far from every limit of the service.
// Each changes a value that the model reads.
var harmlessTemplates = []template{
	newFactorTemplate("cpu-slightly-higher", "cpu_cost", 1.005, 1.03, isAnyService),
	newFactorTemplate("cpu-lower", "cpu_cost", 0.9, 0.995, isAnyService),
	newFactorTemplate("start-faster", "startup_time", 0.5, 0.9, isAnyService),
	newFactorTemplate("start-slightly-slower", "startup_time", 1.03, 1.1, func(service *target) bool {
		return 2*service.config.StartupTime <= service.config.Repair.StartupGrace
	}),
	newFleetTemplate("fleet-cpu-lower", "cpu_cost", 0.97, 0.995),
	newFactorTemplate("warmup-adjusted", "warmup_time", 0.5, 1.2, isAnyService),
	newFactorTemplate("timeout-slightly-longer", "request_timeout", 1.02, 1.15, (*target).hasEssentialCallee),
	newFactorTemplate("retry-budget-adjusted", "retry_budget", 0.92, 1.15, func(service *target) bool {
		return service.hasEssentialCallee() && service.config.MaxRetries > 0
	}),
	newFactorTemplate("target-slightly-lower", "autoscaler.target_cpu", 0.92, 0.98, isAutoscaled),
	newFleetTemplate("fleet-cpu-slightly-higher", "cpu_cost", 1.002, 1.02),
	newFactorTemplate("scale-down-later", "autoscaler.scale_down_window", 1.1, 2, isAutoscaled),
	{name: "one-more-host", drawEdit: func(_ *rand.Rand, service *target) (spec.Edit, bool) {
		return setKeys("autoscaler.min_hosts", service.config.Autoscaler.MinHosts+1), isAutoscaled(service)
	}},
	newFactorTemplate("backoff-adjusted", "repair.backoff", 1.1, 1.5, func(service *target) bool { return service.hostCount >= 3 }),
	newFactorTemplate("debounce-shorter", "pusher.membership_debounce", 0.4, 0.66, func(service *target) bool {
		return service.config.MembershipPush && service.internalShare > 0
	}),
	newFleetTemplate("fleet-provisioning-faster", "platform.provision_time", 0.85, 0.98),
	newFactorTemplate("warmup-cheaper", "warmup_cpu_cost", 0.85, 0.98, isAnyService),
	{name: "threads-adjusted", drawEdit: func(random *rand.Rand, _ *target) (spec.Edit, bool) {
		return setKeys("worker_threads", []int{13, 14, 15, 17, 18}[random.IntN(5)]), true // 1% of CPU per thread from 16
	}},
	{name: "fleet-timer-adjusted", drawFleetEdit: func(random *rand.Rand) spec.Edit {
		// No placebo edits these keys.
		keys := []string{"startup_time", "warmup_time", "repair.backoff", "autoscaler.scale_down_window"}
		return multiplyKey(random, keys[random.IntN(len(keys))], 0.95, 1.03)
	}},
	{name: "fleet-value-unified", drawFleetEdit: func(random *rand.Rand) spec.Edit {
		// No generated service has a lower value, so each improves, by factors that differ.
		return setKeys("startup_time", drawDuration(random, 5*spec.Second, 10*spec.Second))
	}},
	{name: "list-improved", isListable: isAnyService, drawFleetEdit: func(random *rand.Rand) spec.Edit {
		keys := []string{"cpu_cost", "startup_time", "warmup_time"}
		return multiplyKey(random, keys[random.IntN(len(keys))], 0.8, 0.89)
	}},
}
