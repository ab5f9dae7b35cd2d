package spec

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

const (
	cpuCostKey  = "cpu_cost"
	minHostsKey = "autoscaler.min_hosts"
	maxHostsKey = "autoscaler.max_hosts"
)

// resolver applies layers of settings to one service's configuration.
type resolver struct {
	fleet  *FleetConfig
	config Config
	// explicit holds the current value of each key that some layer names.
	explicit Settings
	// cpuFactors holds each application key's current effect on cpu_cost.
	cpuFactors map[string]Ratio
}

// Resolve returns a service's configuration: the built-in defaults, the fleet's
// defaults, the service's settings, then each edit. An application key's effect
// on cpu_cost is a factor; an effect on any other key sets that key in the layer
// that names the application key. Errors are of type *InputError.
func (f *FleetConfig) Resolve(service string, inferred Inferred, edits ...Edit) (Config, error) {
	r, err := f.applyLayers(service, inferred, edits)
	return r.config, err
}

// ResolveSettings returns the keys that the fleet or the edits name for a
// service, with their final values: the content of a host's config file.
func (f *FleetConfig) ResolveSettings(service string, inferred Inferred, edits ...Edit) (Settings, error) {
	r, err := f.applyLayers(service, inferred, edits)
	return r.explicit, err
}

func (f *FleetConfig) applyLayers(service string, inferred Inferred, edits []Edit) (r resolver, err error) {
	r = resolver{fleet: f, config: NewDefaultConfig(inferred), explicit: Settings{}, cpuFactors: map[string]Ratio{}}
	layers := append([]Edit{{Set: f.Defaults}, {Set: f.Services[service]}}, edits...)
	for index := 0; index < len(layers) && err == nil; index++ {
		err = r.applyEdit(layers[index])
	}
	if err = cmp.Or(err, r.applyCPUFactors(), r.reconcileHostLimits()); err == nil {
		return r, nil
	}
	if service == "" {
		return r, Errorf("", 0, "defaults: %v", err)
	}
	return r, Errorf("", 0, "service %q: %v", service, err)
}

// applyEdit applies application keys first, so that a built-in key in the same
// layer overrides their effects.
func (r *resolver) applyEdit(edit Edit) error {
	names, previous := edit.ListKeys(), r.config
	for _, name := range names {
		if keysByName[name] == nil {
			if err := r.applyApplicationKey(name, edit, &previous); err != nil {
				return err
			}
		}
	}
	for _, name := range names {
		if key := keysByName[name]; key != nil {
			if err := r.applyBuiltInKey(key, edit); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

func (r *resolver) applyBuiltInKey(key *Key, edit Edit) (err error) {
	if value, isSet := edit.Set[key.Name]; isSet {
		err = key.set(&r.config, string(value))
	}
	if factor, isMultiplied := edit.Multiply[key.Name]; isMultiplied && err == nil {
		if key.multiply == nil {
			return fmt.Errorf("a %s cannot be multiplied", key.Type)
		}
		err = key.multiply(&r.config, factor)
	}
	r.explicit[key.Name] = Value(key.get(&r.config))
	return err
}

func (r *resolver) applyApplicationKey(name string, edit Edit, previous *Config) (err error) {
	if err := r.fleet.CheckKey(name); err != nil {
		return err
	}
	if value, isSet := edit.Set[name]; isSet {
		r.explicit[name] = value
	}
	if factor, isMultiplied := edit.Multiply[name]; isMultiplied {
		if r.explicit[name], err = multiplyValue(r.explicit[name], factor); err != nil {
			return fmt.Errorf("multiply %s: %w", name, err)
		}
	}
	for _, target := range slices.Sorted(maps.Keys(r.fleet.Keys[name].Effects)) {
		if err := r.applyEffect(name, keysByName[target], previous); err != nil {
			return fmt.Errorf("effect of %s = %s on %s: %w", name, r.explicit[name], target, err)
		}
	}
	return nil
}

// applyEffect applies one effect; previous is the configuration before this layer.
func (r *resolver) applyEffect(name string, target *Key, previous *Config) error {
	result, err := evaluateEffect(r.fleet.Keys[name].Effects[target.Name], r.explicit[name], target)
	if err != nil {
		return err
	}
	if target.Name == cpuCostKey {
		r.cpuFactors[name], err = ParseRatio(string(result))
		return err
	}
	previousValue, currentValue := Value(target.get(previous)), Value(target.get(&r.config))
	if result == previousValue {
		return nil
	}
	if currentValue != previousValue && currentValue != result {
		return fmt.Errorf("the result %s conflicts with the result %s of another key's effect", result, currentValue)
	}
	return target.set(&r.config, string(result))
}

func (r *resolver) applyCPUFactors() error {
	for _, name := range slices.Sorted(maps.Keys(r.cpuFactors)) {
		if err := keysByName[cpuCostKey].multiply(&r.config, r.cpuFactors[name]); err != nil {
			return fmt.Errorf("effect of %s on %s: %w", name, cpuCostKey, err)
		}
	}
	return nil
}

// reconcileHostLimits moves an inferred host limit so that it admits an explicit one.
func (r *resolver) reconcileHostLimits() error {
	limits := &r.config.Autoscaler
	switch {
	case limits.MinHosts <= limits.MaxHosts:
	case r.explicit[maxHostsKey] == "" || limits.MaxHosts == 0:
		limits.MaxHosts = limits.MinHosts
	case r.explicit[minHostsKey] == "":
		limits.MinHosts = limits.MaxHosts
	default:
		return fmt.Errorf("%s (%d) exceeds %s (%d)", minHostsKey, limits.MinHosts, maxHostsKey, limits.MaxHosts)
	}
	return nil
}
