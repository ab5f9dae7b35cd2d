package spec

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// ControllerProcess is a controller that runs as a child process.
type ControllerProcess struct {
	Executable string   `json:"executable"` // relative to the file that names it
	Args       []string `json:"args,omitempty"`
	Codec      string   `json:"codec,omitempty"` // protobuf or json
	// Digest is the chunk that holds the executable. Only a change's controllers have one.
	Digest string `json:"digest,omitempty"`
	// Polling declares that the controller is called once a period, and needs neither absolute time nor a seed.
	Polling bool `json:"polling,omitempty"`
	// Inputs lists the optional inputs that the controller reads.
	Inputs []ControllerInput `json:"inputs,omitempty"`
	// Resolution applies only with Polling.
	Resolution InputResolution `json:"resolution,omitzero"`
	// Settings holds the controller's own config keys, with their defaults.
	Settings Settings `json:"settings,omitempty"`
}

// ControllerKeyPrefix starts the platform's keys whose values are controller processes.
const ControllerKeyPrefix = "controllers."

// IsStock reports whether p stands for the stock controller.
func (p ControllerProcess) IsStock() bool { return p.Executable == "" }

// Describe returns the process as the old or new value of an upgrade. The zero value is the stock controller.
// The path is omitted, because changes that differ only in it have the same verdicts.
func (p ControllerProcess) Describe() Value {
	if p.IsStock() {
		return "stock"
	}
	return Value(fmt.Sprintf("executable %.12s", p.Digest))
}

// IsEquivalent reports whether p and other have the same digest and declaration. The path of the executable does not count.
func (p ControllerProcess) IsEquivalent(other ControllerProcess) bool {
	return p.Digest == other.Digest && p.Codec == other.Codec && p.Polling == other.Polling && p.Resolution == other.Resolution &&
		slices.Equal(p.Args, other.Args) && slices.Equal(p.Inputs, other.Inputs) && maps.Equal(p.Settings, other.Settings)
}

// HasController reports whether the controller name is equivalent to process, apart from secret defaults.
func (f *FleetConfig) HasController(name ControllerName, process ControllerProcess) bool {
	own := f.RedactControllers(f.Controllers)[name]
	own.Digest = f.ExecutableDigests[name]
	other := f.RedactControllers(map[ControllerName]ControllerProcess{name: process})[name]
	for _, settings := range []map[string]Value{own.Settings, other.Settings} {
		for key, value := range settings {
			if referencePattern.MatchString(string(value)) {
				settings[key] = RedactedValue
			}
		}
	}
	return own.IsEquivalent(other)
}

// IsUndeclaredControllerKey reports whether key has a controller's prefix, but no meaning. The replacement of a controller leaves such keys.
func (f *FleetConfig) IsUndeclaredControllerKey(key string) bool {
	section, _, hasSection := strings.Cut(key, ".")
	return hasSection && slices.Contains(ControllerNames, ControllerName(section)) && f.CheckKey(key) != nil
}

// ListControllerDigests returns the sorted digests of the executables to which the change upgrades.
func (c *Change) ListControllerDigests() (digests []string) {
	for _, process := range c.Controllers {
		if !process.IsStock() {
			digests = append(digests, process.Digest)
		}
	}
	return sortUnique(digests)
}

// ControllerInput names an input that a controller receives only if it declares it.
type ControllerInput string

// The optional inputs. Repair has only InputService, and the other controllers have none.
const (
	InputService     ControllerInput = "service"
	InputRequests    ControllerInput = "requests"
	InputConcurrency ControllerInput = "concurrency"
	InputMemory      ControllerInput = "memory"
	InputLatency     ControllerInput = "latency"
	InputReadyAges   ControllerInput = "ready_ages"
)

var controllerInputs = []ControllerInput{InputService, InputRequests, InputConcurrency, InputMemory, InputLatency, InputReadyAges}

// InputResolution holds the multiples to which inputs are rounded down. A zero field leaves its input exact.
type InputResolution struct {
	CPU Ratio `json:"cpu,omitempty"`
	// PartialCPU replaces CPU while some host is not ready. A controller may then scale the mean before it rounds.
	PartialCPU  Ratio    `json:"partial_cpu,omitempty"`
	Requests    Ratio    `json:"requests,omitempty"`
	Concurrency Ratio    `json:"concurrency,omitempty"`
	Memory      Ratio    `json:"memory,omitempty"`
	Latency     Duration `json:"latency,omitempty"`
	ReadyAges   Duration `json:"ready_ages,omitempty"`
}

func (d *decoder) readControllers(name string, node *yaml.Node) map[ControllerName]ControllerProcess {
	return d.readControllerMapping(name, node, false)
}

// readControllerMapping takes an empty executable for the stock controller if allowsStock is true.
func (d *decoder) readControllerMapping(name string, node *yaml.Node, allowsStock bool) map[ControllerName]ControllerProcess {
	controllers := map[ControllerName]ControllerProcess{}
	d.visitMapping(name, node, func(key, value *yaml.Node) {
		controllerName := readScalar(d, name, key, ParseControllerName)
		if allowsStock && value.Kind == yaml.MappingNode && len(value.Content) == 2 && value.Content[0].Value == "executable" && value.Content[1].Value == "" {
			controllers[controllerName] = ControllerProcess{}
			return
		}
		controllers[controllerName] = d.readControllerProcess(controllerName, value)
	})
	return controllers
}

func (d *decoder) readControllerProcess(controller ControllerName, node *yaml.Node) ControllerProcess {
	const maxArgumentCount = 256
	process := ControllerProcess{Codec: "protobuf"}
	d.readFields(string(controller), node, fields{
		"executable": bindScalar(d, &process.Executable, parseName),
		"digest":     bindScalar(d, &process.Digest, parseDigest),
		"codec":      bindScalar(d, &process.Codec, newChoiceParser("protobuf", "json")),
		"args": func(name string, node *yaml.Node) {
			process.Args = readList(d, name, node, maxArgumentCount, func(item *yaml.Node) string {
				return readScalar(d, name, item, parseText)
			})
		},
		"polling":    bindScalar(d, &process.Polling, parseBoolean),
		"inputs":     bindList(d, &process.Inputs, newChoiceParser(controllerInputs...)),
		"resolution": d.bindResolution(&process.Resolution),
		"settings": func(name string, node *yaml.Node) {
			process.Settings = Settings{}
			d.visitKeys(name, node, func(key string, value *yaml.Node) {
				if !strings.HasPrefix(key, string(controller)+".") || keysByName[key] != nil && key != repairTimeoutKey {
					d.failf(value, "setting %q must start with %q, and must not be a built-in key", key, controller+".")
				}
				process.Settings[key] = d.readApplicationValue(key, value)
			})
		},
	}, "executable")
	isUnavailable := func(input ControllerInput) bool {
		return controller == Pusher || controller == NodeAutoscaler || controller == Repair && input != InputService
	}
	if index := slices.IndexFunc(process.Inputs, isUnavailable); index >= 0 {
		d.failf(node, "the %s controller has no input %q", controller, process.Inputs[index])
	}
	if process.Polling && (controller == Pusher || controller == NodeAutoscaler) {
		d.failf(node, "polling is available for the autoscaler and repair; a %s polls with wake.at", controller)
	}
	if !process.Polling && process.Resolution != (InputResolution{}) {
		d.failf(node, "resolution needs polling: true")
	}
	return process
}

func (d *decoder) bindResolution(resolution *InputResolution) func(string, *yaml.Node) {
	parseStep := newRangeParser(ParseRatio, 1, 1_000_000*One)
	parseInterval := newRangeParser(ParseDuration, Millisecond, Hour)
	return func(name string, node *yaml.Node) {
		d.readFields(name, node, fields{
			"cpu":         bindScalar(d, &resolution.CPU, parseStep),
			"partial_cpu": bindScalar(d, &resolution.PartialCPU, parseStep),
			"requests":    bindScalar(d, &resolution.Requests, parseStep),
			"concurrency": bindScalar(d, &resolution.Concurrency, parseStep),
			"memory":      bindScalar(d, &resolution.Memory, parseStep),
			"latency":     bindScalar(d, &resolution.Latency, parseInterval),
			"ready_ages":  bindScalar(d, &resolution.ReadyAges, parseInterval),
		})
	}
}

// IsControllerSetting reports whether one of the fleet's controllers declares key.
func (f *FleetConfig) IsControllerSetting(key string) bool {
	controller, _, _ := strings.Cut(key, ".")
	_, isDeclared := f.Controllers[ControllerName(controller)].Settings[key]
	return isDeclared
}

// UpgradeControllers returns the configuration with the controllers of change, which may be nil.
func (f *FleetConfig) UpgradeControllers(change *Change) *FleetConfig {
	if change == nil || len(change.Controllers) == 0 {
		return f
	}
	upgraded := *f
	upgraded.Controllers = map[ControllerName]ControllerProcess{}
	maps.Copy(upgraded.Controllers, f.Controllers)
	maps.Copy(upgraded.Controllers, change.Controllers)
	maps.DeleteFunc(upgraded.Controllers, func(_ ControllerName, process ControllerProcess) bool { return process.IsStock() })
	return &upgraded
}

// EncodeCustomSettings returns the controller's own settings as a JSON object of strings, whose names lack
// the controller's prefix. values overrides the defaults. The result is empty if it declares no setting.
func (p ControllerProcess) EncodeCustomSettings(values Settings) string {
	if len(p.Settings) == 0 {
		return ""
	}
	custom := map[string]string{}
	for key, value := range p.Settings {
		if override, isSet := values[key]; isSet {
			value = override
		}
		_, name, _ := strings.Cut(key, ".")
		custom[name] = string(value)
	}
	encoded, _ := json.Marshal(custom) // A map of strings always encodes.
	return string(encoded)
}

func (r *resolver) applyCustomSettings() {
	r.config.Autoscaler.Custom = r.fleet.Controllers[Autoscaler].EncodeCustomSettings(r.explicit)
	r.config.Repair.Custom = r.fleet.Controllers[Repair].EncodeCustomSettings(r.explicit)
	r.config.Pusher.Custom = r.fleet.Controllers[Pusher].EncodeCustomSettings(r.explicit)
	r.config.Platform.NodeAutoscaler.Custom = r.fleet.Controllers[NodeAutoscaler].EncodeCustomSettings(r.explicit)
}

// LoadControllers returns the controllers that a fleet.yaml declares.
func LoadControllers(path string) (map[ControllerName]ControllerProcess, error) {
	fleet, err := loadDocument(path, ParseFleetConfig)
	return fleet.Controllers, err
}
