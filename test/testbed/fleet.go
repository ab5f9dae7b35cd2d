// Package testbed runs a small fleet for real: a server process for each host, HAProxy, open-loop load,
// Prometheus, and live controllers. It shares no code with the model, and uses twin only as an executable.
// docs/internals/testbed.md describes it.
package testbed

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kobaltline/twin/test/testbed/appserver"
)

// Duration is a duration of fleet time; see appserver.Speed.
type Duration = appserver.Duration

const (
	second    = Duration(time.Second)
	minute    = Duration(time.Minute)
	zoneCount = 3
)

// Settings maps config keys, with dots, to their values.
type Settings map[string]any

// Fleet describes the services to run.
type Fleet struct {
	Defaults Settings  `yaml:"defaults"` // over baseSettings
	Services []Service `yaml:"services"`
}

// Service describes one service. Its hosts are named NAME-0, NAME-1 and so on, in the zones z0, z1 and z2 in turn.
type Service struct {
	Name      string `yaml:"name"`
	HostCount int    `yaml:"hosts"`
	// Utilization, without a change or a fault, determines the work of a request.
	Utilization float64 `yaml:"utilization"`
	// ExternalRate is the number of requests per second from outside the fleet.
	ExternalRate float64 `yaml:"external_rate"`
	// The next four are as in appserver.Program.
	WorkShape          string           `yaml:"shape"`
	BurnsCPU           bool             `yaml:"burns_cpu"`
	Calls              []appserver.Call `yaml:"calls"`
	HasSequentialCalls bool             `yaml:"sequential_calls"`
	Settings           Settings         `yaml:"settings"`
}

// baseSettings has a value for every key that the testbed implements.
var baseSettings = Settings{
	"version": "v1", "cpu_cost": 1, "concurrency": 2, "queue_limit": 8, "drop_expired": false,
	"startup_time": "20s", "warmup_time": "1m", "warmup_cpu_cost": 1.3, "call_factor": 1, "cold_call_factor": 1,
	"request_timeout": "5s", "max_retries": 2, "retry_budget": 0.2, "health_check": "shallow",
	"reload": "hot", "membership_push": false, "drain_time": "3m", "restart_on_exit": true, "restart_waits_for_ready": false,

	"autoscaler.enabled": true, "autoscaler.algorithm": "hpa", "autoscaler.period": "15s", "autoscaler.target_cpu": 0.6,
	"autoscaler.tolerance": 0.1, "autoscaler.scale_down_window": "5m", "autoscaler.min_hosts": 1, "autoscaler.max_hosts": 1,

	"repair.enabled": true, "repair.probe_period": "10s", "repair.probe_timeout": "4s", "repair.failure_threshold": 3,
	"repair.startup_grace": "1m", "repair.backoff": "10s", "repair.max_backoff": "5m", "repair.restarts_before_reimage": 3,
	"repair.max_unhealthy": 0.4,

	"pusher.membership_debounce": "30s", "platform.provision_time": "2m", "platform.reimage_time": "5m",
}

// config is the decoded form of a service's Settings.
type config struct {
	appserver.Config
	Reload               string   `json:"reload"`
	MembershipPush       bool     `json:"membership_push"`
	DrainTime            Duration `json:"drain_time"`
	RestartOnExit        bool     `json:"restart_on_exit"`
	RestartWaitsForReady bool     `json:"restart_waits_for_ready"`

	IsAutoscaled    bool     `json:"autoscaler.enabled"`
	Algorithm       string   `json:"autoscaler.algorithm"`
	ScalingPeriod   Duration `json:"autoscaler.period"`
	TargetCPU       float64  `json:"autoscaler.target_cpu"`
	Tolerance       float64  `json:"autoscaler.tolerance"`
	ScaleDownWindow Duration `json:"autoscaler.scale_down_window"`
	MinHosts        int      `json:"autoscaler.min_hosts"`
	MaxHosts        int      `json:"autoscaler.max_hosts"`

	IsRepaired            bool     `json:"repair.enabled"`
	ProbePeriod           Duration `json:"repair.probe_period"`
	ProbeTimeout          Duration `json:"repair.probe_timeout"`
	FailureThreshold      int      `json:"repair.failure_threshold"`
	StartupGrace          Duration `json:"repair.startup_grace"`
	Backoff               Duration `json:"repair.backoff"`
	MaxBackoff            Duration `json:"repair.max_backoff"`
	RestartsBeforeReimage int      `json:"repair.restarts_before_reimage"`
	MaxUnhealthy          float64  `json:"repair.max_unhealthy"`

	MembershipDebounce Duration `json:"pusher.membership_debounce"`
	ProvisionTime      Duration `json:"platform.provision_time"`
	ReimageTime        Duration `json:"platform.reimage_time"`
}

// parseConfig refuses a key that the testbed would ignore.
func parseConfig(settings Settings) (config, error) {
	var parsed config
	for key := range settings {
		if _, isKnown := baseSettings[key]; !isKnown {
			return parsed, fmt.Errorf("the testbed does not implement the key %q", key)
		}
	}
	encoded, err := json.Marshal(settings)
	if err != nil {
		return parsed, err
	}
	err = json.Unmarshal(encoded, &parsed)
	return parsed, err
}

// resolveSettings returns every setting of a service. By default it scales from its host count to twice that.
func (f *Fleet) resolveSettings(service *Service) Settings {
	settings := maps.Clone(baseSettings)
	settings["autoscaler.min_hosts"], settings["autoscaler.max_hosts"] = service.HostCount, 2*service.HostCount
	maps.Copy(settings, f.Defaults)
	maps.Copy(settings, service.Settings)
	return settings
}

// computeRequestRates returns each service's requests per second. It iterates, because calls may form cycles.
func (f *Fleet) computeRequestRates() map[string]float64 {
	var rates map[string]float64
	for range 100 {
		next := map[string]float64{}
		for _, service := range f.Services {
			next[service.Name] += service.ExternalRate
			for _, call := range service.Calls {
				next[call.Callee] += call.Fraction * rates[service.Name]
			}
		}
		rates = next
	}
	return rates
}

func (s *Service) hasCallee(name string) bool {
	return slices.ContainsFunc(s.Calls, func(call appserver.Call) bool { return call.Callee == name })
}

// Change is the part of twin's change file that the testbed implements.
type Change struct {
	Services []string `json:"services" yaml:"services"`
	Set      Settings `json:"set" yaml:"set"`
}
