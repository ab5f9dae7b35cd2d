package generator

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

const configPreamble = `# Current config of a generated fleet.
defaults: {worker_threads: 16, banner_text: welcome%s}
keys:
  worker_threads: {effects: {cpu_cost: "1.0 + 0.005 * (double(value) - 16.0)"}}
  banner_text: {inert: true}
services:
`

const (
	minCalmTarget = 0.3
	// slowStartTarget lets the slow-start loop settle after a harmless push.
	slowStartTarget = 0.6
)

// referenceHostCount is the largest fleet size for which the default rates of the platform are sufficient.
const referenceHostCount = 40_000

// maxRestartCalleeCount limits reload: restart to services that receive few membership pushes.
const maxRestartCalleeCount = 3

// optionalSettings are the departures from the defaults that an ordinary service may have. Each
// applies with its probability if isEligible is nil or true, using one of its choices.
var optionalSettings = []struct {
	probability float64
	choices     []string
	isEligible  func(service *serviceTraits) bool
}{
	{0.30, []string{"startup_time: 10s", "startup_time: 30s", "startup_time: 45s", "startup_time: 60s",
		"startup_time: 150s, repair.startup_grace: 6m"}, nil},
	{0.10, []string{"warmup_time: 30s, warmup_cpu_cost: 1.2", "warmup_time: 3m, cold_call_factor: 1.5"}, nil},
	{0.15, []string{"request_timeout: 500ms", "request_timeout: 2s", "request_timeout: 5s"}, nil},
	{0.15, []string{"max_retries: 0", "max_retries: 1, retry_budget: 0.1", "max_retries: 3"}, nil},
	{0.03, []string{"load_shedding: false"}, isSmall},
	{0.05, []string{"health_check: deep"}, isSmall},
	{0.10, []string{"reload: restart"}, func(service *serviceTraits) bool {
		return isSmall(service) && service.calleeCount <= maxRestartCalleeCount
	}},
	{0.25, []string{"membership_push: false"}, nil},
	{0.15, []string{"autoscaler.algorithm: target_tracking"}, isAutoscaled},
	{0.10, []string{"autoscaler.scale_down_window: 10m", "autoscaler.period: 1m"}, isAutoscaled},
	{0.10, []string{"repair.failure_threshold: 5", "repair.backoff: 30s", "repair.restarts_before_reimage: 5"}, nil},
}

var featuredSettings = map[role]string{
	roleSlowStart: "startup_time: 20s, warmup_cpu_cost: 1.2, autoscaler.algorithm: target_tracking, reload: restart",
	roleReloading: "autoscaler.algorithm: target_tracking, reload: restart",
	roleSafe:      "startup_time: 20s",
}

func isSmall(service *serviceTraits) bool { return service.hostCount < minElasticHostCount }

func isAutoscaled(service *serviceTraits) bool { return service.isAutoscaled }

// formatConfig states every key, so that no verdict on a generated fleet rests on a default. Only the host
// limits are left to be inferred, which gives their true values, so that a change may move one past the other.
func formatConfig(random *rand.Rand, services []*serviceTraits, options Options) string {
	var lines []string
	for _, service := range services {
		settings := cmp.Or(featuredSettings[service.role], drawSettings(random, service))
		lines = append(lines, fmt.Sprintf("  %s: {%s}\n", service.name, strings.TrimPrefix(settings+", "+formatSize(service), ", ")))
	}
	slices.Sort(lines)
	var defaults strings.Builder
	values := scalePlatformRates(options.PlatformHostCount)
	if options.MachineCount > 0 {
		maps.Copy(values, options.Profile.listMachineSettings())
	}
	for _, key := range spec.ListEffectiveKeys(options.MachineCount > 0) {
		if key.Default != "" {
			fmt.Fprintf(&defaults, ",\n  %s: %s", key.Name, cmp.Or(values[key.Name], key.Default))
		}
	}
	return fmt.Sprintf(configPreamble, defaults.String()) + strings.Join(lines, "")
}

// scalePlatformRates returns the default rates, multiplied by hostCount / referenceHostCount if that exceeds 1.
func scalePlatformRates(hostCount int) map[string]string {
	defaults := spec.NewDefaultConfig(spec.Inferred{}).Platform
	scaleRate := func(rate int) string { return strconv.Itoa(max(rate, rate*hostCount/referenceHostCount)) }
	return map[string]string{"platform.provision_rate": scaleRate(defaults.ProvisionRate), "platform.push_rate": scaleRate(defaults.PushRate)}
}

func formatSize(service *serviceTraits) string {
	target := service.utilization
	switch {
	case service.role == roleSlowStart:
		target = slowStartTarget
	case service.busy == nil && !service.isElastic:
		target = max(minCalmTarget, service.utilization*(1+service.dailyAmplitude+hostDrift+hostJitter))
	}
	return fmt.Sprintf("replicas: %d, autoscaler.target_cpu: %.2f", service.hostCount, target)
}

func drawSettings(random *rand.Rand, service *serviceTraits) string {
	var settings []string
	if !service.isAutoscaled {
		settings = append(settings, "autoscaler.enabled: false")
	}
	if service.isAutoscaled && service.busy != nil && service.busy.isOverloaded {
		settings = append(settings, fmt.Sprintf("autoscaler.max_hosts: %d", service.hostCount))
	}
	for _, setting := range optionalSettings {
		if random.Float64() < setting.probability && (setting.isEligible == nil || setting.isEligible(service)) {
			settings = append(settings, setting.choices[random.IntN(len(setting.choices))])
		}
	}
	return strings.Join(settings, ", ")
}
