package spec

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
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
	// previous is the configuration before the current layer, and names holds that layer's keys.
	previous Config
	names    []string
	// explicit holds the current value of each key that some layer names. Unless
	// listsBuiltInKeys is set, it omits the built-in keys other than the host limits.
	explicit         Settings
	listsBuiltInKeys bool
	// cpuFactors holds each application key's current effect on cpu_cost.
	cpuFactors map[string]Ratio
}

// Resolve returns a service's configuration: the built-in defaults, the fleet's
// defaults, the service's settings, then each edit. An application key's effect
// on cpu_cost is a factor; an effect on any other key sets that key in the layer
// that names the application key. Errors are of type *InputError.
func (f *FleetConfig) Resolve(service string, inferred Inferred, edits ...Edit) (Config, error) {
	r := f.newResolver(inferred)
	defer r.release()
	err := r.applyLayers(service, edits)
	return r.config, err
}

// ResolveSettings returns the keys that the fleet or the edits name for a
// service, with their final values: the content of a host's config file.
func (f *FleetConfig) ResolveSettings(service string, inferred Inferred, edits ...Edit) (Settings, error) {
	r := f.newResolver(inferred)
	defer r.release()
	r.listsBuiltInKeys = true
	err := r.applyLayers(service, edits)
	return maps.Clone(r.explicit), err
}

// resolverPool saves allocations: loading a snapshot, and every fleet-wide run, resolves all services.
var resolverPool = sync.Pool{New: func() any { return &resolver{explicit: Settings{}, cpuFactors: map[string]Ratio{}} }}

func (f *FleetConfig) newResolver(inferred Inferred) *resolver {
	r := resolverPool.Get().(*resolver)
	r.fleet, r.config, r.listsBuiltInKeys = f, NewDefaultConfig(inferred), false
	clear(r.explicit)
	clear(r.cpuFactors)
	return r
}

func (r *resolver) release() {
	r.fleet = nil // It may point into a snapshot, which the pool must not keep in memory.
	resolverPool.Put(r)
}

func (r *resolver) applyLayers(service string, edits []Edit) (err error) {
	layers := append([]Edit{{Set: r.fleet.Defaults}, {Set: r.fleet.Services[service]}}, edits...)
	for index := 0; index < len(layers) && err == nil; index++ {
		err = r.applyEdit(layers[index])
	}
	if err = cmp.Or(err, r.applyCPUFactors(), r.reconcileHostLimits()); err == nil {
		return nil
	}
	if service == "" {
		return Errorf("", 0, "defaults: %v", err)
	}
	return Errorf("", 0, "service %q: %v", service, err)
}

// applyEdit applies application keys first, so that a built-in key in the same
// layer overrides their effects.
func (r *resolver) applyEdit(edit Edit) error {
	r.names, r.previous = edit.appendKeys(r.names[:0]), r.config
	for _, name := range r.names {
		if keysByName[name] == nil {
			if err := r.applyApplicationKey(name, edit); err != nil {
				return err
			}
		}
	}
	for _, name := range r.names {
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
	if r.listsBuiltInKeys || key.Name == minHostsKey || key.Name == maxHostsKey {
		r.explicit[key.Name] = Value(key.get(&r.config))
	}
	return err
}

func (r *resolver) applyApplicationKey(name string, edit Edit) (err error) {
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
		if err := r.applyEffect(name, keysByName[target]); err != nil {
			return fmt.Errorf("effect of %s = %s on %s: %w", name, r.explicit[name], target, err)
		}
	}
	return nil
}

func (r *resolver) applyEffect(name string, target *Key) error {
	result, err := evaluateEffect(r.fleet.Keys[name].Effects[target.Name], r.explicit[name], target)
	if err != nil {
		return err
	}
	if target.Name == cpuCostKey {
		r.cpuFactors[name], err = ParseRatio(string(result))
		return err
	}
	previousValue, currentValue := Value(target.get(&r.previous)), Value(target.get(&r.config))
	if result == previousValue {
		return nil
	}
	if currentValue != previousValue && currentValue != result {
		return fmt.Errorf("the result %s conflicts with the result %s of another key's effect", result, currentValue)
	}
	return target.set(&r.config, string(result))
}

func (r *resolver) applyCPUFactors() error {
	for _, name := range (Edit{Multiply: r.cpuFactors}).appendKeys(r.names[:0]) {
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
