package spec

import (
	"os"
	"path/filepath"
	"testing"
)

const sampleFleet = `
defaults: {autoscaler.tolerance: 0.2, startup_time: 30s}
services:
  web: &shared {reload: restart}
  checkout: {<<: *shared, startup_time: 40s, worker_threads: 16, cache_gib: 1}
keys:
  worker_threads: {effects: {cpu_cost: "1.0 + 0.01 * (double(value) - 16.0)", crash: "value > 100 ? 'always' : 'never'"}}
  cache_gib: {effects: {startup_time: "duration(string(value * 60) + 's')", crash: "value > 8 ? 'on_boot' : 'never'"}}
  tracing: {effects: {cpu_cost: "value ? 1.5 : 1.0"}}
  banner: {inert: true}
controllers: {autoscaler: {executable: ./scaler, args: [--fast]}}
checks: {cost: {factor: 2}}
`

var sampleInferred = Inferred{TargetCPU: One / 2, MinHosts: 4, MaxHosts: 10}

func TestResolveAppliesLayersInOrder(t *testing.T) {
	fleet := copyThroughJSON(t, mustParse(t, ParseFleetConfig, sampleFleet))
	resolvedBase, err := fleet.ResolveBase("checkout", sampleInferred)
	if err != nil {
		t.Fatal(err)
	}
	for edit, modify := range map[string]func(*Config){
		"set: {banner: hello}":                                    func(*Config) {},
		"set: {worker_threads: 26}":                               func(c *Config) { c.CPUCost = 1_100_000 },
		"set: {worker_threads: 26, tracing: true}":                func(c *Config) { c.CPUCost = 1_650_000 },
		"set: {tracing: true}\nmultiply: {cpu_cost: 2}":           func(c *Config) { c.CPUCost = 3 * One },
		"multiply: {cache_gib: 4}":                                func(c *Config) { c.StartupTime = 4 * Minute },
		"set: {cache_gib: 9, worker_threads: 16}":                 func(c *Config) { c.StartupTime, c.Crash = 9*Minute, CrashOnBoot },
		"multiply: {autoscaler.target_cpu: 1.5, startup_time: 2}": func(c *Config) { c.Autoscaler.TargetCPU, c.StartupTime = 750_000, 80*Second },
		"set: {autoscaler.min_hosts: 20}":                         func(c *Config) { c.Autoscaler.MinHosts, c.Autoscaler.MaxHosts = 20, 20 },
		"set: {autoscaler.max_hosts: 2}":                          func(c *Config) { c.Autoscaler.MinHosts, c.Autoscaler.MaxHosts = 2, 2 },
	} {
		expected := NewDefaultConfig(sampleInferred)
		expected.Autoscaler.Tolerance, expected.StartupTime, expected.Reload = One/5, 40*Second, ReloadRestart
		modify(&expected)
		for _, base := range []*ServiceBase{nil, resolvedBase} {
			actual, err := fleet.ResolveFrom(base, "checkout", sampleInferred, mustParse(t, ParseChange, "services: all\n"+edit).Edits[0].Edit)
			if err != nil || actual != expected {
				t.Errorf("%s, with base %t: config = %+v, error = %v; expected %+v", edit, base != nil, actual, err, expected)
			}
		}
	}
	if margins := fleet.GetMargins(); margins.Cost.Factor != 2*One || margins.Cost.Hosts != 1 {
		t.Errorf("margins = %+v", margins)
	}
}

func TestResolveRejectsInvalidEffects(t *testing.T) {
	fleet := mustParse(t, ParseFleetConfig, sampleFleet)
	for expected, settings := range map[string]Settings{
		"conflicts with":               {"cache_gib": "9", "worker_threads": "101"},
		"effect of tracing = often":    {"tracing": "often"},
		"exceeds autoscaler.max_hosts": {"autoscaler.min_hosts": "9", "autoscaler.max_hosts": "8"},
	} {
		_, err := fleet.Resolve("checkout", sampleInferred, Edit{Set: settings})
		assertInputError(t, err, expected)
	}
}

func TestInvalidFleetConfigNamesLineAndCause(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fleet.yaml")
	for text, expected := range map[string]string{
		"services:\n  wbe: {}":                                  `fleet.yaml:2: the fleet has no service "wbe"; did you mean "web"?`,
		"services: {web: {platform.push_rate: 1}}":              "is fleet-wide",
		"keys: {threads: {effects: {cpu_cost: 'value +'}}}":     "invalid CEL",
		"keys: {threads: {effects: {cpu_cots: value}}}":         `did you mean "cpu_cost"?`,
		"controllers: {scaler: {executable: x}}":                "is not one of autoscaler, repair, pusher",
		"controllers: {repair: {executable: x, codec: thrift}}": "is not one of protobuf, json",
	} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		_, _, err := LoadFleetFiles(path, "", []string{"web"})
		assertInputError(t, err, expected)
	}
}

func FuzzFleetConfigSurvivesJSON(f *testing.F) {
	f.Add(sampleFleet)
	f.Fuzz(func(t *testing.T, text string) {
		fleet, err := ParseFleetConfig("", []byte(text))
		if err != nil {
			assertInputError(t, err, "")
		} else if decoded := copyThroughJSON(t, fleet); computeDigest("", decoded) != computeDigest("", fleet) {
			t.Errorf("JSON changed %+v to %+v", fleet, decoded)
		}
	})
}
