package model

import (
	"maps"
	"slices"
	"strings"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// metricWindowTicks is the averaging window of the CPU metric, which dilutes a one-tick spike.
const metricWindowTicks = 6

// hostConfig is a resolved config, with the values of the per-tick formulas converted once.
type hostConfig struct {
	cpuCosts
	warmupExtraCPU, warmupExtraCalls fixed.Value
	warmupTicks, probeTicks          tick
	// probeFailureUtilization is the offered utilization above which probes time out.
	probeFailureUtilization fixed.Value
	policy                  retryPolicy
	spec.Config
}

// cpuCosts holds the CPU per request of a warm host, relative to the recording.
type cpuCosts struct {
	cost fixed.Value
	// reloadingCost applies in the tick of a hot reload, and measuredReloadingCost is the part of
	// it that the CPU metric shows.
	reloadingCost, measuredReloadingCost fixed.Value
}

// getCosts returns the CPU per request that a host spends, and the part that its metric shows.
func (c *cpuCosts) getCosts(isReloading bool) (actual, measured fixed.Value) {
	if isReloading {
		return c.reloadingCost, c.measuredReloadingCost
	}
	return c.cost, c.cost
}

func newHostConfig(config spec.Config, recordedCPUCost spec.Ratio) *hostConfig {
	cost := min(fixed.FromFraction(config.CPUCost, recordedCPUCost), fixed.Max)
	var reloadExtra fixed.Value
	if config.Reload == spec.ReloadHot {
		reloadExtra = fixed.FromMillionths(config.ReloadCPUCost) - fixed.One
	}
	probeFailureUtilization := probeFailureUtilizationUnprotected
	if config.LoadShedding {
		probeFailureUtilization = probeFailureUtilizationShedding
	}
	return &hostConfig{
		Config: config,
		cpuCosts: cpuCosts{
			cost:                  cost,
			reloadingCost:         cost.MulClamped(fixed.One + reloadExtra),
			measuredReloadingCost: cost.MulClamped(fixed.One + loadGrid.Truncate(reloadExtra/metricWindowTicks)),
		},
		warmupExtraCPU:          fixed.FromMillionths(config.WarmupCPUCost) - fixed.One,
		warmupExtraCalls:        fixed.FromMillionths(config.ColdCallFactor) - fixed.One,
		warmupTicks:             ceilTicks(config.WarmupTime),
		probeTicks:              ceilTicks(config.Repair.ProbePeriod),
		probeFailureUtilization: probeFailureUtilization,
		policy: retryPolicy{
			timeout:    convertToSeconds(config.RequestTimeout),
			maxRetries: int64(config.MaxRetries),
			budget:     fixed.FromMillionths(config.RetryBudget),
		},
	}
}

func convertToSeconds(duration spec.Duration) fixed.Value {
	return min(fixed.FromFraction(duration, spec.Second), fixed.Max)
}

func (c *hostConfig) getAutoscalerSettings() controller.AutoscalerSettings {
	settings := &c.Autoscaler
	return controller.AutoscalerSettings{
		Enabled: settings.Enabled, Algorithm: string(settings.Algorithm), Period: int64(settings.Period),
		TargetCPU: int64(settings.TargetCPU), Tolerance: int64(settings.Tolerance),
		ScaleDownWindow: int64(settings.ScaleDownWindow), MinHosts: settings.MinHosts, MaxHosts: settings.MaxHosts,
	}
}

func (c *hostConfig) getRepairSettings() controller.RepairSettings {
	settings := &c.Repair
	return controller.RepairSettings{
		Enabled: settings.Enabled, ProbePeriod: int64(settings.ProbePeriod), FailureThreshold: settings.FailureThreshold,
		StartupGrace: int64(settings.StartupGrace), Backoff: int64(settings.Backoff), MaxBackoff: int64(settings.MaxBackoff),
		RestartsBeforeReimage: settings.RestartsBeforeReimage, MaxUnhealthy: int64(settings.MaxUnhealthy),
	}
}

func (c *hostConfig) getPusherSettings() controller.PusherSettings {
	return controller.PusherSettings{
		MaxErrorRate: int64(c.Pusher.MaxErrorRate), AutoRollback: c.Pusher.AutoRollback,
		MembershipDebounce: int64(c.Pusher.MembershipDebounce),
	}
}

// configSource resolves the configs of one service, or of the platform if name is empty.
type configSource struct {
	fleet    *spec.FleetConfig
	name     string
	inferred spec.Inferred
	// pendingEdits are the pending changes that target the service.
	pendingEdits []spec.Edit
	// recorded is the config before the pending changes. Deviations are relative to it.
	recorded *hostConfig
	// unitCPUCost is the cpu_cost that gives the recorded utilization.
	unitCPUCost spec.Ratio
	// rollingRestartTicks is the duration of a rolling restart, which suits the recorded startup_time.
	rollingRestartTicks tick
	// basePlan is the plan of every run whose change and faults do not select the service.
	basePlan plan
}

func newConfigSource(fleet *snapshot.Fleet, name string, inferred spec.Inferred) (configSource, error) {
	recorded, err := fleet.Config.Resolve(name, inferred)
	if err != nil {
		return configSource{}, err
	}
	current := newHostConfig(recorded, recorded.CPUCost)
	source := configSource{
		fleet: &fleet.Config, name: name, inferred: inferred, recorded: current, unitCPUCost: recorded.CPUCost,
		rollingRestartTicks: ceilTicks(max(minRollingRestart, rollingRestartFactor*recorded.StartupTime)),
	}
	for index := range fleet.PendingChanges {
		if change := &fleet.PendingChanges[index]; change.TargetsService(name) {
			source.pendingEdits = append(source.pendingEdits, change.GetEdit(name, ""))
		}
	}
	if len(source.pendingEdits) > 0 {
		if current, err = source.resolveConfig(); err != nil {
			return configSource{}, err
		}
		source.basePlan.parameters = hashParameters("pending", source.pendingEdits)
	}
	source.basePlan.epochs = []epoch{newEpoch(0, neverTick, []*hostConfig{current, current})}
	source.basePlan.epochs[0].summarizeConfigs(source.recorded.policy)
	return source, nil
}

// resolveConfig returns the config after the pending changes and then edits.
func (c *configSource) resolveConfig(edits ...spec.Edit) (*hostConfig, error) {
	edits = slices.Concat(c.pendingEdits, edits)
	if c.name == "" {
		for index := range edits {
			edits[index] = selectPlatformKeys(c.fleet, edits[index])
		}
	}
	config, err := c.fleet.Resolve(c.name, c.inferred, edits...)
	if err != nil {
		return nil, err
	}
	return newHostConfig(config, c.unitCPUCost), nil
}

// addExtraCPU returns a source whose configs all use the fraction extra more CPU, and its base config.
func (c *configSource) addExtraCPU(extra spec.Ratio) (*configSource, *hostConfig) {
	scaled := new(*c)
	scaled.unitCPUCost = max(c.unitCPUCost*spec.One/max(spec.One+extra, 1), 1)
	return scaled, newHostConfig(c.basePlan.epochs[0].configs[versionOld].Config, scaled.unitCPUCost)
}

// selectPlatformKeys returns the part of edit that can affect a platform.* key. The other keys may
// be valid only relative to a service's values.
func selectPlatformKeys(fleet *spec.FleetConfig, edit spec.Edit) spec.Edit {
	isPlatformKey := func(key string) bool { return strings.HasPrefix(key, "platform.") }
	selected := spec.Edit{Set: spec.Settings{}, Multiply: map[string]spec.Ratio{}}
	for _, key := range edit.ListKeys() {
		if !isPlatformKey(key) && !slices.ContainsFunc(slices.Sorted(maps.Keys(fleet.Keys[key].Effects)), isPlatformKey) {
			continue
		}
		if value, isSet := edit.Set[key]; isSet {
			selected.Set[key] = value
		}
		if factor, isMultiplied := edit.Multiply[key]; isMultiplied {
			selected.Multiply[key] = factor
		}
	}
	return selected
}
