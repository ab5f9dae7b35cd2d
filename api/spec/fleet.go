package spec

import (
	"encoding/json"
	"maps"
	"slices"

	"go.yaml.in/yaml/v4"
)

// FleetConfig is the content of fleet.yaml. The zero value is a fleet on defaults.
type FleetConfig struct {
	Defaults         Settings                             `json:"defaults,omitempty"`
	Services         map[string]Settings                  `json:"services,omitempty"`
	ImportedDefaults Settings                             `json:"imported_defaults,omitempty"` // Defaults overrides it
	Imported         map[string]Settings                  `json:"imported,omitempty"`          // by service; overrides Defaults, and Services overrides it
	Keys             map[string]ApplicationKey            `json:"keys,omitempty"`
	Controllers      map[ControllerName]ControllerProcess `json:"controllers,omitempty"` // absent: the stock controller
	Checks           *Margins                             `json:"checks,omitempty"`      // read it with GetMargins
	// Overrides holds the committed edits that the levels above cannot state: those of zones, and removals. They apply last, in order.
	// No snapshot's config has them, because a cluster reads them from its ledger.
	Overrides []ScopedEdit `json:"overrides,omitempty"`
	// AreKeysUnknown marks a stand-in for a config that could not be loaded. Any application key may then be secret.
	AreKeysUnknown bool `json:"-"`
	// ExecutableDigests holds the digests of Controllers, if the config belongs to a snapshot.
	ExecutableDigests map[ControllerName]string `json:"-"`
}

// ApplicationKey declares what a key that is not built in does. Without Effects or Inert, the key is opaque.
type ApplicationKey struct {
	Effects map[string]string `json:"effects,omitempty"` // built-in key to CEL expression over `value`
	Inert   bool              `json:"inert,omitempty"`
	Secret  *bool             `json:"secret,omitempty"` // read it with FleetConfig.IsSecret
}

// GetMargins returns the fleet's verdict margins.
func (f *FleetConfig) GetMargins() Margins {
	if f.Checks == nil {
		return NewDefaultMargins()
	}
	return *f.Checks
}

// LoadFleetFiles reads fleet.yaml and imported.yaml, whose paths may be empty, for a fleet with the given
// services. It leaves out the settings of other services, such as retired ones, and returns their names.
func LoadFleetFiles(configPath, importedPath string, serviceNames []string) (fleet FleetConfig, absentServices []string, err error) {
	services := newServiceIndex(serviceNames)
	loadFile := func(path string, read func(*decoder, *yaml.Node) map[string]*yaml.Node) error {
		if path == "" {
			return nil
		}
		absent, err := loadDocument(path, func(file string, data []byte) ([]string, error) {
			return parseWithLimit(file, data, maxValueCount, func(d *decoder, node *yaml.Node) []string {
				return d.checkServices(&fleet, node, read(d, node), services)
			})
		})
		absentServices = append(absentServices, absent...)
		return err
	}
	err = loadFile(configPath, func(d *decoder, node *yaml.Node) (serviceNodes map[string]*yaml.Node) {
		fleet, serviceNodes = d.readFleetSections(node)
		return serviceNodes
	})
	if err == nil {
		err = loadFile(importedPath, func(d *decoder, node *yaml.Node) map[string]*yaml.Node {
			serviceNodes := map[string]*yaml.Node{}
			d.readFields("the imported settings", node, fields{
				"defaults": d.bindImportedDefaults(&fleet),
				"services": func(name string, node *yaml.Node) {
					fleet.Imported = d.readServiceSettings(name, node, &fleet, serviceNodes)
				},
			})
			return serviceNodes
		})
	}
	return fleet, absentServices, err
}

// checkServices resolves the services of serviceNodes. It removes and returns those that are not in services.
func (d *decoder) checkServices(fleet *FleetConfig, root *yaml.Node, serviceNodes map[string]*yaml.Node, services serviceIndex) (absent []string) {
	checkResolves := func(service string, node *yaml.Node) {
		if d.err != nil {
			return
		}
		if _, err := fleet.Resolve(service, Inferred{}); err != nil {
			d.failf(node, "%v", err)
		}
	}
	for _, service := range slices.Sorted(maps.Keys(serviceNodes)) {
		if services.isKnown[service] {
			checkResolves(service, serviceNodes[service])
			continue
		}
		if intended, found := FindIntendedName(service, services.names); found && serviceNodes[intended] == nil {
			d.failf(serviceNodes[service], "the fleet has no service %q; did you mean %q?", service, intended)
		}
		absent = append(absent, service)
		delete(fleet.Services, service)
		delete(fleet.Imported, service)
	}
	checkResolves("", root) // A service without settings resolves the defaults alone.
	return absent
}

// ParseFleetConfig parses a fleet configuration in YAML or JSON.
func ParseFleetConfig(file string, data []byte) (FleetConfig, error) {
	return parseWithLimit(file, data, maxValueCount, (*decoder).readFleetConfig)
}

// UnmarshalJSON decodes and validates a configuration as ParseFleetConfig does.
func (f *FleetConfig) UnmarshalJSON(data []byte) (err error) {
	*f, err = ParseFleetConfig("", data)
	return err
}

// namesBuiltInSinceModelVersion6 holds the built-in keys that a stored configuration may have as undeclared application keys.
var namesBuiltInSinceModelVersion6 = []string{
	"assumed_cpu_cores", "injected_cpu_request", "live_before_ready", "missing_call_share", "probes_before_restart", repairTimeoutKey, "sidecar_cpu_ratio",
	"disruption_budget", "node_autoscaler.enabled", "node_autoscaler.headroom", "node_autoscaler.max_growth", "node_autoscaler.max_removing",
	"node_autoscaler.min_utilization", "node_autoscaler.scale_down_delay",
}

// UnmarshalStored decodes the configuration of a snapshot. Its settings skip the checks of a user's file, which
// a later release may tighten and which every worker would repeat. Resolve still refuses an invalid value.
func (f *FleetConfig) UnmarshalStored(data []byte) error {
	type declarations struct {
		Keys        map[string]json.RawMessage `json:"keys,omitempty"`
		Controllers json.RawMessage            `json:"controllers,omitempty"`
		Checks      json.RawMessage            `json:"checks,omitempty"`
	}
	var stored struct {
		Defaults           Settings
		ImportedDefaults   Settings `json:"imported_defaults"`
		Services, Imported map[string]Settings
		declarations
	}
	if err := json.Unmarshal(data, &stored); err != nil {
		return err
	}
	// An earlier release may have had an application key whose name is now built in. Its values count if they suit that key.
	names := slices.Clone(namesBuiltInSinceModelVersion6)
	for name := range stored.Keys {
		if keysByName[normalizeName(name)] != nil {
			delete(stored.Keys, name)
			names = append(names, name)
		}
	}
	encoded, err := json.Marshal(stored.declarations)
	if err == nil {
		err = f.UnmarshalJSON(encoded)
	}
	layers := slices.AppendSeq(slices.AppendSeq([]Settings{stored.Defaults, stored.ImportedDefaults}, maps.Values(stored.Services)), maps.Values(stored.Imported))
	for _, name := range names {
		for _, settings := range layers {
			if value, found := settings[name]; found && f.findBuiltInKey(name) != nil {
				if _, err := keysByName[name].normalizeValue(string(value)); err != nil {
					delete(settings, name)
				}
			}
		}
	}
	f.Defaults, f.Services = stored.Defaults, stored.Services
	f.ImportedDefaults, f.Imported = stored.ImportedDefaults, stored.Imported
	return err
}

func (d *decoder) readFleetConfig(node *yaml.Node) FleetConfig {
	fleet, _ := d.readFleetSections(node)
	return fleet
}

// readFleetSections also returns the node of each configured service's name.
func (d *decoder) readFleetSections(node *yaml.Node) (fleet FleetConfig, serviceNodes map[string]*yaml.Node) {
	// Settings are read last, because `keys` may follow them in the file.
	var defaultsNode, servicesNode, importedNode, overridesNode *yaml.Node
	d.readFields("the fleet configuration", node, fields{
		"defaults":          func(_ string, node *yaml.Node) { defaultsNode = node },
		"services":          func(_ string, node *yaml.Node) { servicesNode = node },
		"imported_defaults": d.bindImportedDefaults(&fleet),
		"imported":          func(_ string, node *yaml.Node) { importedNode = node },
		"overrides":         func(_ string, node *yaml.Node) { overridesNode = node },
		"keys":              func(name string, node *yaml.Node) { fleet.Keys = d.readApplicationKeys(name, node) },
		"controllers":       func(name string, node *yaml.Node) { fleet.Controllers = d.readControllers(name, node) },
		"checks":            func(name string, node *yaml.Node) { fleet.Checks = d.readMargins(name, node) },
	})
	if defaultsNode != nil {
		fleet.Defaults = d.readSettings("defaults", defaultsNode, d.newKeyChecker(&fleet))
	}
	serviceNodes = map[string]*yaml.Node{}
	if importedNode != nil {
		fleet.Imported = d.readServiceSettings("imported", importedNode, &fleet, serviceNodes)
	}
	if servicesNode != nil {
		fleet.Services = d.readServiceSettings("services", servicesNode, &fleet, serviceNodes)
	}
	if overridesNode != nil {
		fleet.Overrides = d.readOverrides(overridesNode, &fleet)
	}
	return fleet, serviceNodes
}

func (d *decoder) readOverrides(node *yaml.Node, fleet *FleetConfig) []ScopedEdit {
	checkKey := d.newKeyChecker(fleet)
	return readList(d, "overrides", node, maxValueCount, func(item *yaml.Node) (edit ScopedEdit) {
		readers := d.bindEdit(&edit, &changeSource{keyLines: map[string]int{}, serviceLines: map[string]int{}})
		delete(readers, "multiply")
		d.readFields("an override", item, readers, "services")
		if edit.Services.IsAll() || slices.ContainsFunc(edit.ListKeys(), isPlatformKey) {
			d.failf(item, "an override must name its services, and can have no fleet-wide key")
		}
		for _, keyName := range slices.Sorted(maps.Keys(edit.Set)) {
			checkKey(keyName, item)
		}
		return edit
	})
}

func (d *decoder) bindImportedDefaults(fleet *FleetConfig) func(string, *yaml.Node) {
	return func(name string, node *yaml.Node) {
		fleet.ImportedDefaults = d.readSettings(name, node, d.newKeyChecker(fleet))
	}
}

// newKeyChecker returns a function that applies fleet.CheckKey once to each name.
func (d *decoder) newKeyChecker(fleet *FleetConfig) func(keyName string, value *yaml.Node) {
	isChecked := map[string]bool{}
	return func(keyName string, value *yaml.Node) {
		if isChecked[keyName] {
			return
		}
		isChecked[keyName] = true
		if err := fleet.CheckKey(keyName); err != nil {
			d.failf(value, "%v", err)
		}
	}
}

// readServiceSettings reads settings by service, and adds the node of each service's name to serviceNodes.
func (d *decoder) readServiceSettings(name string, node *yaml.Node, fleet *FleetConfig, serviceNodes map[string]*yaml.Node) map[string]Settings {
	services, checkKey := map[string]Settings{}, d.newKeyChecker(fleet)
	d.visitMapping(name, node, func(key, value *yaml.Node) {
		service := readScalar(d, name, key, parseFleetName)
		serviceNodes[service] = key
		services[service] = d.readSettings(service, value, func(keyName string, value *yaml.Node) {
			checkKey(keyName, value)
			if isPlatformKey(keyName) {
				d.failf(value, "%s is fleet-wide; set it under `defaults`", keyName)
			}
		})
	})
	return services
}

func (d *decoder) readApplicationKeys(name string, node *yaml.Node) map[string]ApplicationKey {
	keys := map[string]ApplicationKey{}
	d.visitMapping(name, node, func(key, value *yaml.Node) {
		keyName := readScalar(d, name, key, parseName)
		if keysByName[normalizeName(keyName)] != nil {
			d.failf(key, "%s is a built-in key and cannot be declared", keyName)
		}
		var declaration ApplicationKey
		d.readFields(keyName, value, fields{
			"inert":   bindScalar(d, &declaration.Inert, parseBoolean),
			"secret":  func(name string, node *yaml.Node) { declaration.Secret = new(readScalar(d, name, node, parseBoolean)) },
			"effects": func(name string, node *yaml.Node) { declaration.Effects = d.readEffects(name, node) },
		})
		switch {
		case len(declaration.Effects) == 0:
		case declaration.Inert:
			d.failf(key, "%s has both `effects` and `inert: true`", keyName)
		case declaration.Secret != nil && *declaration.Secret:
			d.failf(key, "%s has both `effects` and `secret: true`; a rehearsal would reveal its value", keyName)
		}
		keys[keyName] = declaration
	})
	return keys
}

func (d *decoder) readEffects(name string, node *yaml.Node) map[string]string {
	effects := map[string]string{}
	d.visitKeys(name, node, func(keyName string, value *yaml.Node) {
		if keysByName[keyName] == nil || isPlatformKey(keyName) {
			d.failf(value, "the target of an effect must be a built-in service key, not %q%s",
				keyName, SuggestName(keyName, slices.DeleteFunc(slices.Sorted(maps.Keys(keysByName)), isPlatformKey)))
		}
		effects[keyName] = readScalar(d, keyName, value, func(expression string) (string, error) {
			_, err := compileEffect(expression)
			return expression, err
		})
	})
	return effects
}
