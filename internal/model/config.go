package model

import (
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/model/traffic"
	"github.com/kobaltline/twin/internal/model/vec"
)

// hostConfig is a resolved config, with the values of the per-tick formulas converted once.
type hostConfig struct {
	key configKey
	// cost is relative to the recording. reloadFactor multiplies cost in the tick of a hot reload.
	cost, reloadFactor vec.Float
	// memoryCost and memoryLimit are relative to the recording.
	memoryCost, memoryLimit vec.Float
	probeTicks              tick
	// route is the index of policy in parameters.policies.
	route uint16
	// mayExceedMemory is true if the process in some slot does.
	mayExceedMemory bool
	policy          traffic.RetryPolicy
	settings        traffic.Settings
	spec.Config
}

func (r *reference) newHostConfig(config spec.Config) *hostConfig {
	reloadCost := spec.One
	if config.Reload == spec.ReloadHot {
		reloadCost = config.ReloadCPUCost
	}
	converted := &hostConfig{
		Config:       config,
		cost:         vec.Divide(config.CPUCost, r.recorded.CPUCost),
		reloadFactor: convertRatio(reloadCost),
		memoryCost:   vec.Divide(config.MemoryCost, r.recorded.MemoryCost),
		memoryLimit:  vec.Divide(config.MemoryLimit, r.recorded.MemoryLimit),
		probeTicks:   ceilTicks(config.Repair.ProbePeriod),
		policy: traffic.RetryPolicy{
			Timeout: convertToSeconds(config.RequestTimeout), RecordedTimeout: convertToSeconds(r.recorded.RequestTimeout),
			MaxRetries: vec.Float(config.MaxRetries), Budget: convertRatio(config.RetryBudget),
			CallFactor: vec.Divide(config.CallFactor, r.recorded.CallFactor),
		},
		settings: traffic.Settings{
			WarmupTicks:      convertToSeconds(config.WarmupTime).Div(traffic.TickSeconds).Max(1),
			WarmupExtraCPU:   convertRatio(config.WarmupCPUCost - spec.One),
			WarmupExtraCalls: convertRatio(config.ColdCallFactor - spec.One),
			Concurrency:      vec.Float(config.Concurrency),
			QueueLimit:       vec.Float(config.ResolveQueueLimit()),
			ProbeTimeout:     convertToSeconds(config.Repair.ProbeTimeout),
			DropsExpired:     config.DropExpired,
		},
	}
	converted.mayExceedMemory = converted.scaleMemoryUse(r.maxMemoryUse) > 1
	return converted
}

func convertRatio(ratio spec.Ratio) vec.Float { return vec.Divide(ratio, spec.One) }

func convertToSeconds(duration spec.Duration) vec.Float { return vec.Divide(duration, spec.Second) }

func roundToRatio(value vec.Float) spec.Ratio { return spec.Ratio(value.Round(vec.Float(spec.One))) }

func (c *hostConfig) getAutoscalerSettings() controller.AutoscalerSettings {
	settings := &c.Autoscaler
	return controller.AutoscalerSettings{
		Enabled: settings.Enabled, Algorithm: string(settings.Algorithm), Period: int64(settings.Period),
		TargetCPU: int64(settings.TargetCPU), Tolerance: int64(settings.Tolerance),
		ScaleDownWindow: int64(settings.ScaleDownWindow), MinHosts: settings.MinHosts, MaxHosts: settings.MaxHosts,
		Custom: controller.CustomSettings(settings.Custom),
	}
}

func (c *hostConfig) getRepairSettings() controller.RepairSettings {
	settings := c.Repair
	if settings.StartupTimeout > 0 {
		settings.StartupGrace, settings.FailureThreshold = settings.StartupTimeout, 1
	}
	return controller.RepairSettings{
		Enabled: settings.Enabled, ProbePeriod: int64(settings.ProbePeriod), FailureThreshold: settings.FailureThreshold,
		StartupGrace: int64(settings.StartupGrace), Backoff: int64(settings.Backoff), MaxBackoff: int64(settings.MaxBackoff),
		RestartsBeforeReimage: settings.RestartsBeforeReimage, MaxUnhealthy: int64(settings.MaxUnhealthy),
		Custom: controller.CustomSettings(settings.Custom),
	}
}

func (c *hostConfig) getPusherSettings() controller.PusherSettings {
	return controller.PusherSettings{
		MaxErrorRate: int64(c.Pusher.MaxErrorRate), AutoRollback: c.Pusher.AutoRollback,
		MembershipDebounce: int64(c.Pusher.MembershipDebounce), Custom: controller.CustomSettings(c.Pusher.Custom),
	}
}
