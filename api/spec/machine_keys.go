package spec

import "slices"

// MaxPoolGrowth is the highest node_autoscaler.max_growth.
const MaxPoolGrowth = 4

// NodeAutoscalerConfig holds the node_autoscaler.* keys.
type NodeAutoscalerConfig struct {
	Enabled        bool
	MinUtilization Ratio
	Headroom       Ratio
	ScaleDownDelay Duration
	MaxRemoving    Ratio
	MaxGrowth      Ratio
	Custom         string // see ControllerProcess.EncodeCustomSettings
}

// machineKeys are the built-in keys that have an effect only in a fleet with shared machines.
var machineKeys = []Key{
	newRatioKey(Key{Name: "disruption_budget", Default: "1", Description: "Fraction of the service, rounded up, that may be unavailable after a drain's eviction; 0 permits none."},
		func(c *Config) *Ratio { return &c.DisruptionBudget }, 0, One),
	newDurationKey(Key{Name: "platform.launch_time", Default: "3m", Description: "Time from the request of a machine until it accepts instances."},
		func(c *Config) *Duration { return &c.Platform.LaunchTime }, 0),
	newDurationKey(Key{Name: "platform.drain_timeout", Default: "1h", Description: "Time after which a drain for repair or maintenance ignores disruption budgets."},
		func(c *Config) *Duration { return &c.Platform.DrainTimeout }, 0),
	newBooleanKey(Key{Name: "node_autoscaler.enabled", Default: "true", Description: "Whether machines are launched and removed."},
		func(c *Config) *bool { return &c.Platform.NodeAutoscaler.Enabled }),
	newRatioKey(Key{Name: "node_autoscaler.min_utilization", Default: "0.5", Description: "Requested fraction of a pool below which machines are removed; 0 is off."},
		func(c *Config) *Ratio { return &c.Platform.NodeAutoscaler.MinUtilization }, 0, One),
	newRatioKey(Key{Name: "node_autoscaler.headroom", Default: "0", Description: "Free capacity that a pool keeps, as a fraction of its requests."},
		func(c *Config) *Ratio { return &c.Platform.NodeAutoscaler.Headroom }, 0, One),
	newDurationKey(Key{Name: "node_autoscaler.scale_down_delay", Default: "10m", Description: "Time after a launch in which no machine of that pool is removed."},
		func(c *Config) *Duration { return &c.Platform.NodeAutoscaler.ScaleDownDelay }, 0),
	newRatioKey(Key{Name: "node_autoscaler.max_removing", Default: "0.1", Description: "Fraction of a pool, rounded up, that may drain for removal at once."},
		func(c *Config) *Ratio { return &c.Platform.NodeAutoscaler.MaxRemoving }, 0, One),
	newRatioKey(Key{Name: "node_autoscaler.max_growth", Default: "2", Description: "Largest size of a pool, as a multiple of its recorded machines."},
		func(c *Config) *Ratio { return &c.Platform.NodeAutoscaler.MaxGrowth }, One, MaxPoolGrowth*One),
}

// IsMachineKey reports whether name is a built-in key that has an effect only in a fleet with shared machines.
func IsMachineKey(name string) bool {
	return slices.ContainsFunc(machineKeys, func(key Key) bool { return key.Name == name })
}

// ListEffectiveKeys returns ListKeys, without the keys of IsMachineKey unless hasMachines is true.
func ListEffectiveKeys(hasMachines bool) []Key {
	if hasMachines {
		return ListKeys()
	}
	return slices.Clone(commonKeys)
}
