package spec

import (
	"maps"
	"slices"

	"go.yaml.in/yaml/v3"
)

// FleetConfig is the content of fleet.yaml. The zero value is a fleet on defaults.
type FleetConfig struct {
	Defaults    Settings                             `json:"defaults,omitempty"`
	Services    map[string]Settings                  `json:"services,omitempty"`
	Imported    map[string]Settings                  `json:"imported,omitempty"` // by service; overrides Defaults, and Services overrides it
	Keys        map[string]ApplicationKey            `json:"keys,omitempty"`
	Controllers map[ControllerName]ControllerProcess `json:"controllers,omitempty"` // absent: the stock controller
	Checks      *Margins                             `json:"checks,omitempty"`      // read it with GetMargins
}

// ApplicationKey declares what a key that is not built in does. Without Effects or Inert, the key is opaque.
type ApplicationKey struct {
	Effects map[string]string `json:"effects,omitempty"` // built-in key to CEL expression over `value`
	Inert   bool              `json:"inert,omitempty"`
	Secret  *bool             `json:"secret,omitempty"` // read it with FleetConfig.IsSecret
}

// ControllerProcess describes a controller that runs as a child process.
type ControllerProcess struct {
	Executable string   `json:"executable"` // relative to the file that names it
	Args       []string `json:"args,omitempty"`
	Codec      string   `json:"codec,omitempty"` // protobuf or json
	// Digest is the chunk that holds the executable. Only a change's controllers have one.
	Digest string `json:"digest,omitempty"`
}

// GetMargins returns the fleet's verdict margins.
func (f *FleetConfig) GetMargins() Margins {
	if f.Checks == nil {
		return NewDefaultMargins()
	}
	return *f.Checks
}

// LoadFleetConfig reads fleet.yaml and checks it against the fleet's services.
func LoadFleetConfig(path string, serviceNames []string) (FleetConfig, error) {
	return loadDocument(path, func(file string, data []byte) (FleetConfig, error) {
		return parseDocument(file, data, func(d *decoder, node *yaml.Node) FleetConfig {
			fleet, serviceNodes := d.readFleetSections(node)
			configured := slices.Sorted(maps.Keys(serviceNodes))
			if service, cause := newServiceIndex(serviceNames).findUnknownService(configured); cause != "" {
				d.failf(serviceNodes[service], "%s", cause)
			}
			serviceNodes[""] = node // A service without settings resolves the defaults alone.
			for _, service := range append(configured, "") {
				if d.err != nil {
					break
				}
				if _, err := fleet.Resolve(service, Inferred{}); err != nil {
					d.failf(serviceNodes[service], "%v", err)
				}
			}
			return fleet
		})
	})
}

// ParseFleetConfig parses a fleet configuration in YAML or JSON.
func ParseFleetConfig(file string, data []byte) (FleetConfig, error) {
	return parseDocument(file, data, (*decoder).readFleetConfig)
}

// UnmarshalJSON decodes and validates a configuration as ParseFleetConfig does.
func (f *FleetConfig) UnmarshalJSON(data []byte) (err error) {
	*f, err = parseJSONDocument(data, (*decoder).readFleetConfig)
	return err
}

func (d *decoder) readFleetConfig(node *yaml.Node) FleetConfig {
	fleet, _ := d.readFleetSections(node)
	return fleet
}

// readFleetSections also returns the node of each configured service's name.
func (d *decoder) readFleetSections(node *yaml.Node) (fleet FleetConfig, serviceNodes map[string]*yaml.Node) {
	// Settings are read last, because `keys` may follow them in the file.
	var defaultsNode, servicesNode, importedNode *yaml.Node
	d.readFields("the fleet configuration", node, fields{
		"defaults":    func(_ string, node *yaml.Node) { defaultsNode = node },
		"services":    func(_ string, node *yaml.Node) { servicesNode = node },
		"imported":    func(_ string, node *yaml.Node) { importedNode = node },
		"keys":        func(name string, node *yaml.Node) { fleet.Keys = d.readApplicationKeys(name, node) },
		"controllers": func(name string, node *yaml.Node) { fleet.Controllers = d.readControllers(name, node) },
		"checks":      func(name string, node *yaml.Node) { fleet.Checks = d.readMargins(name, node) },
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
	return fleet, serviceNodes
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

func (d *decoder) readControllers(name string, node *yaml.Node) map[ControllerName]ControllerProcess {
	const maxArgumentCount = 256
	controllers := map[ControllerName]ControllerProcess{}
	d.visitMapping(name, node, func(key, value *yaml.Node) {
		process := ControllerProcess{Codec: "protobuf"}
		controllerName := readScalar(d, name, key, ParseControllerName)
		d.readFields(key.Value, value, fields{
			"executable": bindScalar(d, &process.Executable, parseName),
			"digest":     bindScalar(d, &process.Digest, parseDigest),
			"codec":      bindScalar(d, &process.Codec, newChoiceParser("protobuf", "json")),
			"args": func(name string, node *yaml.Node) {
				process.Args = readList(d, name, node, maxArgumentCount, func(item *yaml.Node) string {
					return readScalar(d, name, item, parseText)
				})
			},
		}, "executable")
		controllers[controllerName] = process
	})
	return controllers
}
