package search

import (
	"fmt"
	"strings"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
)

const (
	safeRetryBudget           = 20 * percent
	maxHarmlessColdCallFactor = 2 * spec.One
)

// subject is a service as a rule sees it. Config includes the change, if there is one, and before does not.
type subject struct {
	*spec.Config
	before        *spec.Config
	peakHostCount int
}

// countMaxHosts returns the largest size that config allows.
func countMaxHosts(config *spec.Config) int {
	if config.Autoscaler.Enabled {
		return config.Autoscaler.MaxHosts
	}
	return config.Replicas
}

// exceedsBackendList reports whether the change alters the size or the backend list of a service that can then exceed that list.
func (s subject) exceedsBackendList() bool {
	isAltered := s.MaxBackends != s.before.MaxBackends || s.Replicas != s.before.Replicas || s.Autoscaler != s.before.Autoscaler
	return isAltered && s.MaxBackends > 0 && countMaxHosts(s.Config) > s.MaxBackends
}

// rule weakens one mechanism of the model that can amplify or prolong a fault.
type rule struct {
	title string
	// reasons lists the reasons of the loops for which the rule is tried first.
	reasons []model.Reason
	// appliesToCallers is true if the setting of a caller can overload its callee.
	appliesToCallers bool
	// needsUnusualConfig is true if only an unusual config needs the rule.
	needsUnusualConfig bool
	// strengths lists the arguments of propose, the smallest edit first.
	strengths []spec.Ratio
	// propose returns nil if the service does not need the rule.
	propose func(service subject, strength spec.Ratio) spec.Settings
}

// proposeIf returns the settings with the given alternating keys and values, or nil unless isNeeded.
func proposeIf(isNeeded bool, keysAndValues ...any) spec.Settings {
	if !isNeeded {
		return nil
	}
	settings := spec.Settings{}
	for index := 0; index < len(keysAndValues); index += 2 {
		settings[fmt.Sprint(keysAndValues[index])] = spec.Value(fmt.Sprint(keysAndValues[index+1]))
	}
	return settings
}

// scaleUp multiplies value by factor, and rounds up.
func scaleUp[T ~int | ~int64](value T, factor spec.Ratio) T {
	return T((int64(value)*int64(factor) + int64(spec.One) - 1) / int64(spec.One))
}

var (
	singleStrength  = []spec.Ratio{spec.One}
	overloadReasons = []model.Reason{model.ReasonOverloaded, model.ReasonRetries, model.ReasonCallerLoad}
	restartReasons  = []model.Reason{model.ReasonStarting, model.ReasonUnreadyHosts, model.ReasonWarmup}
	bootReasons     = []model.Reason{model.ReasonBootDependency, model.ReasonCrashed, model.ReasonCallerLoad}
)

// rules has the settings that cost nothing before those that cost hosts. It omits the keys that describe the
// application's code, such as cpu_cost and startup_time.
var rules = []rule{
	{title: "a longer startup grace", reasons: []model.Reason{model.ReasonStarting}, needsUnusualConfig: true, strengths: singleStrength,
		propose: func(s subject, _ spec.Ratio) spec.Settings {
			grace := (2*s.StartupTime + spec.Second - 1) / spec.Second * spec.Second // Manifests hold whole seconds.
			if s.Repair.StartupTimeout > 0 {
				return proposeIf(s.Repair.Enabled && 2*s.Repair.StartupTimeout < 3*s.StartupTime, "repair.startup_timeout", grace)
			}
			return proposeIf(s.Repair.Enabled && 2*s.Repair.StartupGrace < 3*s.StartupTime, "repair.startup_grace", grace)
		}},
	{title: "a shallow health check", reasons: []model.Reason{model.ReasonDependency, model.ReasonBootDependency}, needsUnusualConfig: true, strengths: singleStrength,
		propose: func(s subject, _ spec.Ratio) spec.Settings {
			return proposeIf(s.HealthCheck == spec.HealthCheckDeep, "health_check", spec.HealthCheckShallow)
		}},
	{title: "a retry budget", reasons: overloadReasons, appliesToCallers: true, needsUnusualConfig: true, strengths: singleStrength,
		propose: func(s subject, _ spec.Ratio) spec.Settings {
			return proposeIf(s.MaxRetries > 0 && s.RetryBudget > safeRetryBudget, "retry_budget", safeRetryBudget)
		}},
	{title: "a restart backoff", reasons: bootReasons, appliesToCallers: true, needsUnusualConfig: true, strengths: singleStrength,
		propose: func(s subject, _ spec.Ratio) spec.Settings {
			backoff, maxBackoff := max(s.Repair.Backoff, 10*spec.Second), max(s.Repair.MaxBackoff, 5*spec.Minute)
			return proposeIf(backoff > s.Repair.Backoff || maxBackoff > s.Repair.MaxBackoff, "repair.backoff", backoff, "repair.max_backoff", maxBackoff)
		}},
	{title: "load shedding", reasons: overloadReasons, needsUnusualConfig: true, strengths: singleStrength,
		propose: func(s subject, _ spec.Ratio) spec.Settings {
			if s.QueueLimit == spec.QueueLimitAuto {
				return proposeIf(!s.LoadShedding, "load_shedding", true)
			}
			return proposeIf(s.ResolveQueueLimit() > 2*s.Concurrency, "queue_limit", 2*s.Concurrency)
		}},
	{title: "no work on expired requests", reasons: overloadReasons, strengths: singleStrength,
		propose: func(s subject, _ spec.Ratio) spec.Settings {
			return proposeIf(!s.DropExpired && s.ResolveQueueLimit() > 2*s.Concurrency, "drop_expired", true)
		}},
	{title: "a higher probe failure threshold", reasons: []model.Reason{model.ReasonOverloaded, model.ReasonFalseHealth}, strengths: singleStrength,
		propose: func(s subject, _ spec.Ratio) spec.Settings {
			threshold := int(2 * spec.Minute / max(s.Repair.ProbePeriod, spec.Second))
			return proposeIf(s.Repair.Enabled && s.Repair.FailureThreshold < threshold, "repair.failure_threshold", threshold)
		}},
	{title: "a circuit breaker for repair", reasons: bootReasons, needsUnusualConfig: true, strengths: []spec.Ratio{40 * percent, 25 * percent},
		propose: func(s subject, limit spec.Ratio) spec.Settings {
			return proposeIf(s.Repair.Enabled && s.Repair.MaxUnhealthy > limit, "repair.max_unhealthy", limit)
		}},
	{title: "more restarts before a reimage", reasons: bootReasons, needsUnusualConfig: true, strengths: []spec.Ratio{3 * spec.One, 10 * spec.One},
		propose: func(s subject, count spec.Ratio) spec.Settings {
			return proposeIf(s.Repair.Enabled && s.Repair.RestartsBeforeReimage < int(count/spec.One), "repair.restarts_before_reimage", count)
		}},
	{title: "a supervisor", reasons: bootReasons, needsUnusualConfig: true, strengths: singleStrength,
		propose: func(s subject, _ spec.Ratio) spec.Settings {
			return proposeIf(!s.RestartOnExit, "restart_on_exit", true)
		}},
	{title: "rolling restarts that wait for readiness", reasons: restartReasons, needsUnusualConfig: true, strengths: singleStrength,
		propose: func(s subject, _ spec.Ratio) spec.Settings {
			return proposeIf(s.Reload == spec.ReloadRestart && !s.RestartWaitsForReady && !s.RestartOverlaps, "restart_waits_for_ready", true)
		}},
	{title: "overlapping restarts", reasons: restartReasons, strengths: singleStrength,
		propose: func(s subject, _ spec.Ratio) spec.Settings {
			return proposeIf(s.Reload == spec.ReloadRestart && !s.RestartOverlaps, "restart_overlaps", true)
		}},
	{title: "reloads that keep the cache", reasons: []model.Reason{model.ReasonCallerLoad}, appliesToCallers: true, strengths: singleStrength,
		propose: func(s subject, _ spec.Ratio) spec.Settings {
			return proposeIf(s.Reload == spec.ReloadRestart && s.ColdCallFactor > maxHarmlessColdCallFactor, "reload", spec.ReloadHot)
		}},
	{title: "a slower scale-down", reasons: []model.Reason{model.ReasonWaiting, model.ReasonDemand}, needsUnusualConfig: true, strengths: []spec.Ratio{5 * spec.One, 30 * spec.One},
		propose: func(s subject, minutes spec.Ratio) spec.Settings {
			window := scaleUp(spec.Minute, minutes)
			return proposeIf(s.Autoscaler.Enabled && s.Autoscaler.ScaleDownWindow < window, "autoscaler.scale_down_window", window)
		}},
	{title: "fewer retries", appliesToCallers: true, strengths: []spec.Ratio{10 * percent, 2 * percent},
		propose: func(s subject, budget spec.Ratio) spec.Settings {
			return proposeIf(s.MaxRetries > 0 && s.RetryBudget > budget, "retry_budget", budget)
		}},
	{title: "a higher memory limit", strengths: singleStrength,
		propose: func(s subject, _ spec.Ratio) spec.Settings {
			growth := s.MemoryCost * spec.One / max(s.before.MemoryCost, 1)
			return proposeIf(growth > spec.One, "memory_limit", scaleUp(s.MemoryLimit, growth))
		}},
	{title: "a longer backend list", strengths: singleStrength,
		propose: func(s subject, _ spec.Ratio) spec.Settings {
			return proposeIf(s.exceedsBackendList(), "max_backends", countMaxHosts(s.Config))
		}},
	{title: "a size within the backend list", strengths: singleStrength,
		propose: func(s subject, _ spec.Ratio) spec.Settings {
			return proposeIf(s.exceedsBackendList() && s.Autoscaler.Enabled && s.Autoscaler.MinHosts <= s.MaxBackends, "autoscaler.max_hosts", s.MaxBackends)
		}},
	{title: "more hosts", strengths: []spec.Ratio{110 * percent, 125 * percent, 150 * percent, 2 * spec.One, 3 * spec.One, 4 * spec.One},
		propose: func(s subject, factor spec.Ratio) spec.Settings {
			if !s.Autoscaler.Enabled {
				return proposeIf(s.Replicas > 0, "replicas", scaleUp(s.Replicas, factor))
			}
			return proposeIf(true, "autoscaler.min_hosts", scaleUp(max(s.peakHostCount, s.Autoscaler.MinHosts), factor),
				"autoscaler.max_hosts", scaleUp(max(s.peakHostCount, s.Autoscaler.MaxHosts), factor))
		}},
}

func formatNames(names []string) string {
	const maxNameCount = 3
	if len(names) > maxNameCount {
		return fmt.Sprintf("%d services", len(names))
	}
	return strings.Join(names, ", ")
}
