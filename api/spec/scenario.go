package spec

import (
	"cmp"
	"maps"
	"slices"

	"go.yaml.in/yaml/v4"
)

const (
	maxScenarioCount = 1000
	maxFaultCount    = 100
)

// ChangeMode says how a scenario meets the change.
type ChangeMode string

// Change modes.
const (
	ModeDeployed ChangeMode = "deployed" // on all target hosts from the start
	ModeStaged   ChangeMode = "staged"   // pushed by the simulated pusher
	ModeReverted ChangeMode = "reverted" // staged, then rolled back
)

// ControllerName identifies one of the controllers.
type ControllerName string

// Controller names.
const (
	Autoscaler ControllerName = "autoscaler"
	Repair     ControllerName = "repair"
	Pusher     ControllerName = "pusher"
	// NodeAutoscaler acts only in a fleet with shared machines.
	NodeAutoscaler ControllerName = "node_autoscaler"
)

// ControllerNames lists every controller. It is read-only.
var ControllerNames = []ControllerName{Autoscaler, Repair, Pusher, NodeAutoscaler}

// ParseControllerName reads a controller name, ignoring letter case.
var ParseControllerName = newChoiceParser(ControllerNames...)

// FaultKind is the type of an injected fault.
type FaultKind string

// Fault kinds.
const (
	FaultHostLoss             FaultKind = "host_loss"
	FaultBadValue             FaultKind = "bad_value"
	FaultTrafficSurge         FaultKind = "traffic_surge"
	FaultSlowdown             FaultKind = "slowdown"
	FaultErrors               FaultKind = "errors"
	FaultFalseHealth          FaultKind = "false_health"
	FaultTelemetryDelay       FaultKind = "telemetry_delay"
	FaultProvisioningSlowdown FaultKind = "provisioning_slowdown"
	FaultControllerStall      FaultKind = "controller_stall"
	FaultMassRestart          FaultKind = "mass_restart"
	FaultRestartLoop          FaultKind = "restart_loop"
	FaultHang                 FaultKind = "hang"
	FaultSlowStart            FaultKind = "slow_start"
	FaultAgedHosts            FaultKind = "aged_hosts"
	FaultBadPush              FaultKind = "bad_push"
	FaultLoadRamp             FaultKind = "load_ramp"
	FaultMaintenance          FaultKind = "maintenance"
)

// faultParameters maps each fault kind to the name of its parameter, if any.
var faultParameters = map[FaultKind]string{
	FaultHostLoss: "", FaultBadValue: "set", FaultTrafficSurge: "factor", FaultSlowdown: "latency",
	FaultErrors: "rate", FaultFalseHealth: "", FaultTelemetryDelay: "delay", FaultProvisioningSlowdown: "factor",
	FaultControllerStall: "controller", FaultMassRestart: "", FaultRestartLoop: "factor",
	FaultHang: "", FaultSlowStart: "factor", FaultAgedHosts: "", FaultBadPush: "set", FaultLoadRamp: "rate",
	FaultMaintenance: "rate",
}

// ListFaultKinds returns every fault kind, sorted.
func ListFaultKinds() []FaultKind { return slices.Sorted(maps.Keys(faultParameters)) }

// Fault is one injected fault. Only the parameter of its kind is set.
type Fault struct {
	Kind FaultKind `json:"kind"`
	Selector
	At       Duration `json:"at"`                 // from the start of the window
	Duration Duration `json:"duration,omitempty"` // zero: until the end of the window

	Set        Settings         `json:"set,omitempty"`
	Multiply   map[string]Ratio `json:"multiply,omitempty"` // beside or instead of Set
	Factor     Ratio            `json:"factor,omitempty"`
	Latency    Duration         `json:"latency,omitempty"`
	Rate       Ratio            `json:"rate,omitempty"`
	Delay      Duration         `json:"delay,omitempty"` // zero: controllers see no metrics
	Controller ControllerName   `json:"controller,omitempty"`
}

// Scenario is a named list of faults.
type Scenario struct {
	Name        string     `json:"name"`
	Description string     `json:"description,omitempty"`
	Mode        ChangeMode `json:"change,omitempty"`
	Faults      []Fault    `json:"faults,omitempty"`
	// Vary lets confirming replicates vary the time and the intensity of the faults.
	Vary bool `json:"vary,omitempty"`

	// file and faultLines locate the faults of a scenario that was parsed from a file.
	file       string
	faultLines []int
}

// LocateFault returns the file and the line of a fault, or zero values if they are unknown.
func (s *Scenario) LocateFault(index int) (file string, line int) {
	if index >= len(s.faultLines) {
		return "", 0
	}
	return s.file, s.faultLines[index]
}

// Digest returns the SHA-256 of every field but Description, in canonical form.
func (s *Scenario) Digest() string {
	canonical := Scenario{Name: s.Name, Mode: cmp.Or(s.Mode, ModeDeployed), Vary: s.Vary}
	for _, fault := range s.Faults {
		fault.Selector, fault.Set = fault.normalize(), fault.Set.normalize()
		canonical.Faults = append(canonical.Faults, fault)
	}
	return computeDigest("twin scenario 1", canonical)
}

// UnmarshalJSON decodes and validates a scenario as ParseScenarios does.
func (s *Scenario) UnmarshalJSON(data []byte) (err error) {
	*s, err = parseJSONDocument(data, (*decoder).readScenario)
	s.file, s.faultLines = "", nil
	return err
}

// LoadScenarios reads a file that holds just the scenarios key.
func LoadScenarios(path string) ([]Scenario, error) { return loadDocument(path, ParseScenarios) }

// ParseScenarios parses a document that holds just the scenarios key.
func ParseScenarios(file string, data []byte) ([]Scenario, error) {
	return parseDocument(file, data, func(d *decoder, node *yaml.Node) (scenarios []Scenario) {
		d.readFields("the scenario file", node, fields{"scenarios": d.bindScenarios(&scenarios)}, "scenarios")
		return scenarios
	})
}

func (d *decoder) bindScenarios(target *[]Scenario) func(string, *yaml.Node) {
	return func(name string, node *yaml.Node) {
		seen := map[string]bool{}
		*target = readList(d, name, node, maxScenarioCount, func(item *yaml.Node) Scenario {
			scenario := d.readScenario(item)
			if seen[scenario.Name] {
				d.failf(item, "two scenarios have the name %q", scenario.Name)
			}
			seen[scenario.Name] = true
			return scenario
		})
		if len(*target) == 0 {
			d.failf(node, "scenarios is empty; list at least one, or omit the key in a policy to require the built-in ones")
		}
	}
}

func (d *decoder) readScenario(node *yaml.Node) Scenario {
	scenario := Scenario{Mode: ModeDeployed}
	d.readFields("a scenario", node, fields{
		"name":        bindScalar(d, &scenario.Name, parseName),
		"description": bindScalar(d, &scenario.Description, parseText),
		"change":      bindScalar(d, &scenario.Mode, newChoiceParser(ModeDeployed, ModeStaged, ModeReverted)),
		"vary":        bindScalar(d, &scenario.Vary, parseBoolean),
		"faults": func(name string, node *yaml.Node) {
			scenario.Faults = readList(d, name, node, maxFaultCount, d.readFault)
			for _, item := range listItems(node) {
				scenario.file, scenario.faultLines = d.file, append(scenario.faultLines, item.Line)
			}
		},
	}, "name")
	return scenario
}

func (d *decoder) readFault(node *yaml.Node) (fault Fault) {
	parsePositiveDuration := newRangeParser(ParseDuration, Millisecond, maxDuration)
	parameters := fields{
		"set": func(name string, node *yaml.Node) {
			fault.Set = d.readSettings(name, node, func(keyName string, value *yaml.Node) {
				if keyName == repairTimeoutKey { // Only a worker resolves a fault's values.
					readScalar(d, keyName, value, keysByName[keyName].parseValue)
				}
			})
		},
		"factor":     bindScalar(d, &fault.Factor, newRangeParser(ParseRatio, 1, 1000*One)),
		"latency":    bindScalar(d, &fault.Latency, parsePositiveDuration),
		"rate":       bindScalar(d, &fault.Rate, newRangeParser(ParseRatio, 1, One)),
		"delay":      bindScalar(d, &fault.Delay, parsePositiveDuration),
		"controller": bindScalar(d, &fault.Controller, ParseControllerName),
	}
	readers := d.bindSelector(&fault.Selector)
	maps.Copy(readers, parameters)
	readers["kind"] = bindScalar(d, &fault.Kind, newChoiceParser(ListFaultKinds()...))
	readers["at"] = bindScalar(d, &fault.At, newRangeParser(ParseDuration, 0, maxDuration))
	readers["duration"] = bindScalar(d, &fault.Duration, parsePositiveDuration)
	readers["multiply"] = func(name string, node *yaml.Node) {
		fault.Multiply = d.readFactors(name, node, func(string, *yaml.Node) {})
	}
	present := d.readFields("a fault", node, readers, "kind")
	if fault.Kind == FaultMaintenance || fault.Controller == NodeAutoscaler {
		d.checkMachineSelector(node, &fault)
	}
	present["set"] = len(fault.Set)+len(fault.Multiply) > 0
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		switch isExpected := name == faultParameters[fault.Kind]; {
		case present[name] && !isExpected:
			d.failf(node, "a fault of kind %s has no parameter %q", fault.Kind, name)
		case isExpected && !present[name] && fault.Kind != FaultTelemetryDelay:
			d.failf(node, "a fault of kind %s needs the parameter %q", fault.Kind, name)
		}
	}
	return fault
}

// checkMachineSelector takes a fault that acts on pools, whose machines have instances of any service.
func (d *decoder) checkMachineSelector(node *yaml.Node, fault *Fault) {
	if !fault.Services.IsAll() || fault.ServiceRank.By != "" || fault.MaxServices+fault.MinServiceHosts+fault.Cohort+len(fault.Hosts) > 0 {
		d.failf(node, "this fault of kind %s acts on machines, so it cannot select services or hosts; select regions, zones, racks or a fraction", fault.Kind)
	}
}

// SelectScenarios returns the available scenarios that have one of names, in
// their original order, or all of them if names is empty.
func SelectScenarios(available []Scenario, names []string) (selected []Scenario, err error) {
	var availableNames []string
	for _, scenario := range available {
		availableNames = append(availableNames, scenario.Name)
		if len(names) == 0 || slices.Contains(names, scenario.Name) {
			selected = append(selected, scenario)
		}
	}
	for _, name := range names {
		if !slices.Contains(availableNames, name) {
			return nil, Errorf("", 0, "unknown scenario %.80q%s", name, SuggestName(name, availableNames))
		}
	}
	return selected, nil
}
