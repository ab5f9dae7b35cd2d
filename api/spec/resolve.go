package spec

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"sync"
)

const (
	cpuCostKey     = "cpu_cost"
	startupTimeKey = "startup_time"
	targetCPUKey   = "autoscaler.target_cpu"
	minHostsKey    = "autoscaler.min_hosts"
	maxHostsKey    = "autoscaler.max_hosts"
)

// Origin says where the value of a key comes from. An effect has the origin of its application key.
type Origin string

// Origins of a value.
const (
	OriginDefault  Origin = "default"  // twin's own default
	OriginInferred Origin = "inferred" // fitted to the recording
	OriginImported Origin = "imported" // by `twin fleet import`
	OriginGiven    Origin = "given"    // in fleet.yaml
	OriginPushed   Origin = "pushed"   // by a change
	OriginFound    Origin = "found"    // on the hosts, when a rollout started; only in a cluster's documents
)

// Setting is the resolved value of a key.
type Setting struct {
	Value  Value  `json:"value"`
	Origin Origin `json:"origin"`
}

// layer is one of the edits from which a configuration results.
type layer struct {
	Edit
	origin Origin
}

// resolver applies layers to one service's configuration.
type resolver struct {
	// heldLimit names the autoscaler's limit that was set last, if an edit with IsHeld did that.
	heldLimit string
	fleet     *FleetConfig
	layers    []layer
	config    Config
	// previous is the configuration before the current layer, and names holds that layer's keys.
	previous Config
	names    []string
	// explicit holds the current value of each key that some layer names. Unless
	// listsBuiltInKeys is set, it omits the built-in keys other than the host limits.
	explicit         Settings
	listsBuiltInKeys bool
	// origins holds the origin of each key that a layer or an effect sets, if listsBuiltInKeys is set.
	origins map[string]Origin
	// cpuFactors holds each application key's current effect on cpu_cost.
	cpuFactors map[string]Ratio
}

// Resolve returns a service's configuration: the built-in defaults, the imported and given defaults, the
// service's imported and given settings, then each edit. An application key's effect on cpu_cost is a factor; an effect
// on any other key sets that key in the layer that names the application key. Errors are of type *InputError.
func (f *FleetConfig) Resolve(service string, inferred Inferred, edits ...Edit) (Config, error) {
	return f.ResolveFrom(nil, service, inferred, edits...)
}

// ServiceBase is what the settings in fleet.yaml make of one service, before any edit. It is immutable.
type ServiceBase struct {
	config     Config
	explicit   Settings
	cpuFactors map[string]Ratio
}

// ResolveBase does the part of Resolve that does not depend on edits, which is most of its work.
func (f *FleetConfig) ResolveBase(service string, inferred Inferred) (*ServiceBase, error) {
	r := f.newResolver(inferred)
	defer r.release()
	clear(r.explicit) // The controllers' defaults are those of each call of ResolveFrom.
	r.listLayers(service, nil)
	for index := range r.layers {
		if err := r.applyLayer(&r.layers[index]); err != nil {
			return nil, wrapServiceError(service, err)
		}
	}
	return &ServiceBase{r.config, maps.Clone(r.explicit), maps.Clone(r.cpuFactors)}, nil
}

// ResolveFrom is Resolve. base is nil, or the result of ResolveBase on a fleet that differs at most in its controllers.
func (f *FleetConfig) ResolveFrom(base *ServiceBase, service string, inferred Inferred, edits ...Edit) (Config, error) {
	r := f.newResolver(inferred)
	defer r.release()
	r.listLayers(service, edits)
	remaining := r.layers
	if base != nil && !slices.ContainsFunc(edits, func(edit Edit) bool { return len(edit.Unset)+len(f.listReplacedMappings(edit)) > 0 }) {
		r.config, remaining = base.config, remaining[len(remaining)-len(edits):]
		maps.Copy(r.explicit, base.explicit)
		maps.Copy(r.cpuFactors, base.cpuFactors)
	}
	err := r.applyRemainingLayers(service, remaining)
	return r.config, err
}

// ResolveValues returns every built-in key of a service and every application key that has a value. Unlike
// Resolve, it leaves out what no host is told: the envelope, and application keys' factors on cpu_cost.
func (f *FleetConfig) ResolveValues(service string, inferred Inferred, edits ...Edit) (map[string]Setting, error) {
	r := f.newResolver(inferred)
	defer r.release()
	r.listsBuiltInKeys = true
	initial := r.config
	if err := r.applyLayers(service, edits); err != nil {
		return nil, err
	}
	values := make(map[string]Setting, len(builtInKeys))
	for name, value := range r.explicit {
		values[name] = Setting{value, r.origins[name]}
	}
	for index := range builtInKeys {
		key := &builtInKeys[index]
		if f.findBuiltInKey(key.Name) == nil {
			continue
		}
		setting := Setting{Value(key.get(&r.config)), cmp.Or(r.origins[key.Name], OriginDefault)}
		if written, isNamed := r.explicit[key.Name]; isNamed && EqualValues(key.Name, written, setting.Value) {
			setting.Value = written
		}
		if setting.Origin == OriginDefault && key.get(&initial) != uninferredValues[index] {
			setting.Origin = OriginInferred
		}
		values[key.Name] = setting
	}
	return values, nil
}

// uninferredValues holds the value of each built-in key for a service about which the recording says nothing.
var uninferredValues = func() (values []string) {
	config := NewDefaultConfig(Inferred{})
	for _, key := range builtInKeys {
		values = append(values, key.get(&config))
	}
	return values
}()

// resolverPool saves allocations: loading a snapshot, and every fleet-wide run, resolves all services.
var resolverPool = sync.Pool{New: func() any {
	return &resolver{explicit: Settings{}, origins: map[string]Origin{}, cpuFactors: map[string]Ratio{}}
}}

func (f *FleetConfig) newResolver(inferred Inferred) *resolver {
	r := resolverPool.Get().(*resolver)
	r.fleet, r.config, r.listsBuiltInKeys, r.heldLimit = f, NewDefaultConfig(inferred), false, ""
	clear(r.explicit)
	clear(r.origins)
	clear(r.cpuFactors)
	for _, process := range f.Controllers {
		for key, value := range process.Settings {
			r.explicit[key], r.origins[key] = value, OriginDefault
		}
	}
	return r
}

func (r *resolver) release() {
	// These may point into a snapshot, which the pool must not keep in memory.
	r.fleet = nil
	clear(r.layers)
	resolverPool.Put(r)
}

func (r *resolver) applyLayers(service string, edits []Edit) error {
	r.listLayers(service, edits)
	return r.applyRemainingLayers(service, r.layers)
}

func (r *resolver) listLayers(service string, edits []Edit) {
	r.layers = append(r.layers[:0],
		layer{Edit{Set: r.fleet.ImportedDefaults}, OriginImported},
		layer{Edit{Set: r.fleet.Defaults}, OriginGiven},
		layer{Edit{Set: r.fleet.Imported[service]}, OriginImported},
		layer{Edit{Set: r.fleet.Services[service]}, OriginGiven})
	for _, edit := range edits {
		r.removeKeys(edit.Unset)
		r.removeKeys(r.fleet.listReplacedMappings(edit))
		r.layers = append(r.layers, layer{edit, OriginPushed})
	}
}

func (r *resolver) applyRemainingLayers(service string, layers []layer) (err error) {
	for index := 0; index < len(layers) && err == nil; index++ {
		err = r.applyLayer(&layers[index])
	}
	r.applyCustomSettings()
	if count := r.explicit[MinAvailableKey]; count != "" {
		r.config.MinAvailable, _ = strconv.Atoi(string(count)) // Another value is an application's own.
	}
	return wrapServiceError(service, cmp.Or(err, r.applyCPUFactors(), r.reconcileHostLimits()))
}

func wrapServiceError(service string, err error) error {
	switch {
	case err == nil:
		return nil
	case service == "":
		return Errorf("", 0, "defaults: %v", err)
	}
	return Errorf("", 0, "service %q: %v", service, err)
}

// removeKeys removes keys and their members from the layers so far, and thereby their effects.
func (r *resolver) removeKeys(keys []string) {
	if len(keys) == 0 {
		return
	}
	isRemoved := make(map[string]bool, len(keys))
	for _, key := range keys {
		isRemoved[key] = true
	}
	for index := range r.layers {
		r.layers[index].Edit = r.layers[index].FilterKeys(func(key string) bool {
			return !slices.ContainsFunc(listKeyAndParents(key), func(name string) bool { return isRemoved[name] })
		})
	}
}

// applyLayer applies application keys first, so that a built-in key in the same
// layer of fleet.yaml overrides their effects.
func (r *resolver) applyLayer(current *layer) error {
	if current.IsEmpty() {
		return nil
	}
	r.names, r.previous = Edit{Set: current.Set, Multiply: current.Multiply}.appendKeys(r.names[:0]), r.config
	r.names = slices.Compact(r.names)
	for _, name := range r.names {
		if r.fleet.findBuiltInKey(name) == nil {
			if err := r.applyApplicationKey(name, current); err != nil && !current.IsHeld {
				return err
			}
		}
	}
	for _, name := range r.names {
		if key := r.fleet.findBuiltInKey(name); key != nil {
			if err := r.applyBuiltInKey(key, current); err != nil && !current.IsHeld {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
		r.recordOrigin(name, current.origin)
	}
	if current.origin == OriginImported && current.Set[AssumedCoresKey] != "" {
		r.config.RecordedCores = r.config.AssumedCores
	} else if slices.Contains(r.names, AssumedCoresKey) && slices.Contains(r.names, targetCPUKey) {
		r.convertTarget(current)
	}
	r.recordHostLimits(current)
	if current.origin != OriginPushed {
		return nil
	}
	if current.IsHeld {
		return r.applyEnvelope(current)
	}
	return cmp.Or(r.checkEffectsHold(), r.applyEnvelope(current))
}

// convertTarget converts a layer's CPU target from the capacity that it states to that of the recording, which only an import sets.
func (r *resolver) convertTarget(current *layer) {
	statedCores, recordedCores, target := r.config.AssumedCores, r.config.RecordedCores, &r.config.Autoscaler.TargetCPU
	r.config.AssumedCores = recordedCores
	if min(statedCores, recordedCores) > 0 && current.Set[targetCPUKey] != "" {
		*target = ConvertTargetCPU(*target, statedCores, recordedCores)
	}
}

// ConvertTargetCPU converts a target from a fraction of oldCores to one of newCores, which must be positive.
func ConvertTargetCPU(target, oldCores, newCores Ratio) Ratio {
	return min(max((target*oldCores+newCores/2)/newCores, minTargetCPU), MaxTargetCPU)
}

func (r *resolver) recordOrigin(name string, origin Origin) {
	if r.listsBuiltInKeys {
		r.origins[name] = origin
	}
}

func (r *resolver) applyBuiltInKey(key *Key, current *layer) (err error) {
	value, isSet := current.Set[key.Name]
	if isSet {
		err = key.set(&r.config, string(value))
	}
	if factor, isMultiplied := current.Multiply[key.Name]; isMultiplied && err == nil {
		if key.multiply == nil {
			return fmt.Errorf("a %s cannot be multiplied", key.Type)
		}
		if injectedFactor, isResized := current.Multiply[InjectedRequestKey]; isResized && key.Name == targetCPUKey {
			factor = correctTargetFactor(factor, r.previous.InjectedRequest, injectedFactor)
		}
		isSet, err = false, key.multiply(&r.config, factor)
		// A manifest's diff cannot know whether there is an autoscaler, so an unused target is never out of range.
		if err != nil && key.Name == targetCPUKey && !r.config.Autoscaler.Enabled {
			r.config.Autoscaler.TargetCPU, err = r.previous.Autoscaler.TargetCPU, nil
		} else if err != nil && key.Name == targetCPUKey && factor > One && current.Multiply[cpuCostKey] > One {
			r.config.Autoscaler.TargetCPU, err = MaxTargetCPU, nil // A cut of a CPU limit may be of any depth.
		}
	}
	if r.listsBuiltInKeys || key.Name == minHostsKey || key.Name == maxHostsKey {
		if !isSet {
			value = Value(key.get(&r.config))
		}
		r.explicit[key.Name] = value
	}
	return err
}

// correctTargetFactor converts a factor that follows the request of a manifest's containers to one that follows the whole
// pod's. injected is the other containers' request relative to those, before injectedFactor applies.
func correctTargetFactor(factor, injected, injectedFactor Ratio) Ratio {
	product := multiplyRounded(int64(injected), injectedFactor)
	product.Mul(product.Add(product, big.NewInt(int64(One))), big.NewInt(int64(factor)))
	return Ratio(product.Div(product, big.NewInt(int64(One+injected))).Int64())
}

func (r *resolver) applyApplicationKey(name string, current *layer) (err error) {
	if value, isSet := current.Set[name]; isSet {
		r.explicit[name] = value
	}
	if factor, isMultiplied := current.Multiply[name]; isMultiplied {
		r.explicit[name], err = multiplyValue(r.explicit[name], factor)
		if err != nil {
			return fmt.Errorf("multiply %s: %w", name, err)
		}
	}
	for _, target := range slices.Sorted(maps.Keys(r.fleet.Keys[name].Effects)) {
		isOverridden := (current.origin != OriginPushed || current.IsHeld) && current.Set[target] != ""
		if err := r.applyEffect(name, keysByName[target], isOverridden); err != nil {
			return fmt.Errorf("effect of %s = %s on %s: %w", name, r.explicit[name], target, err)
		}
		if target != cpuCostKey {
			r.recordOrigin(target, current.origin)
		}
	}
	return nil
}

// applyEffect refuses effects of one layer that conflict, unless the layer's own value of target overrides them.
func (r *resolver) applyEffect(name string, target *Key, isOverridden bool) error {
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
	if currentValue != previousValue && currentValue != result && !isOverridden {
		return fmt.Errorf("the result %s conflicts with the result %s of another key's effect", result, currentValue)
	}
	return target.set(&r.config, string(result))
}

// isGivenOverride reports whether fleet.yaml itself overrides the effect of name's current value with this value of target.
func (r *resolver) isGivenOverride(name, target string, value Value) bool {
	var override Value
	for _, given := range slices.Backward(r.layers) {
		if given.origin == OriginPushed {
			continue
		}
		if override = cmp.Or(override, given.Set[target]); given.Set[name] != "" {
			return override != "" && EqualValues(target, override, value) && EqualValues(name, given.Set[name], r.explicit[name])
		}
	}
	return false
}

// checkEffectsHold refuses an edit that contradicts the declared effect of one of its own keys. The operator
// declares effects, so the author of a change cannot rehearse it without them.
func (r *resolver) checkEffectsHold() error {
	for _, name := range r.names {
		effects := r.fleet.Keys[name].Effects
		if len(effects) == 0 {
			continue
		}
		for _, target := range r.names {
			if effects[target] == "" || target == cpuCostKey {
				continue
			}
			result, err := evaluateEffect(effects[target], r.explicit[name], keysByName[target])
			if err != nil {
				return err
			}
			if stated := keysByName[target].get(&r.config); stated != string(result) && !r.isGivenOverride(name, target, Value(stated)) {
				return fmt.Errorf("the change makes %s %s, but fleet.yaml declares that %s = %s makes it %s; remove %[1]s from the change",
					target, stated, name, r.explicit[name], result)
			}
		}
	}
	return nil
}

func (r *resolver) applyEnvelope(current *layer) error {
	if current.Envelope == (Envelope{}) || r.listsBuiltInKeys ||
		!slices.ContainsFunc(r.names, r.fleet.IsOpaque) && !slices.ContainsFunc(current.Unset, r.fleet.IsOpaque) {
		return nil
	}
	err := cmp.Or(
		keysByName[cpuCostKey].multiply(&r.config, cmp.Or(current.Envelope.CPUCost, One)),
		keysByName[startupTimeKey].multiply(&r.config, cmp.Or(current.Envelope.StartupTime, One)))
	if err != nil {
		return fmt.Errorf("envelope: %w", err)
	}
	return nil
}

func (r *resolver) applyCPUFactors() error {
	if r.listsBuiltInKeys {
		return nil
	}
	for _, name := range (Edit{Multiply: r.cpuFactors}).appendKeys(r.names[:0]) {
		if err := keysByName[cpuCostKey].multiply(&r.config, r.cpuFactors[name]); err != nil {
			return fmt.Errorf("effect of %s on %s: %w", name, cpuCostKey, err)
		}
	}
	return nil
}

func (r *resolver) recordHostLimits(current *layer) {
	before, after := &r.previous.Autoscaler, &r.config.Autoscaler
	switch {
	case before.MaxHosts != after.MaxHosts || slices.Contains(r.names, maxHostsKey):
		r.heldLimit = maxHostsKey
	case before.MinHosts != after.MinHosts || slices.Contains(r.names, minHostsKey):
		r.heldLimit = minHostsKey
	default:
		return
	}
	if !current.IsHeld {
		r.heldLimit = ""
	}
}

// reconcileHostLimits moves an inferred host limit so that it admits an explicit one, and any limit so that it admits a later held one.
func (r *resolver) reconcileHostLimits() error {
	limits := &r.config.Autoscaler
	switch {
	case limits.MinHosts <= limits.MaxHosts:
	case r.explicit[maxHostsKey] == "" || limits.MaxHosts == 0:
		limits.MaxHosts = limits.MinHosts
	case r.explicit[minHostsKey] == "" || r.heldLimit == maxHostsKey:
		limits.MinHosts = limits.MaxHosts
	case r.heldLimit == minHostsKey:
		limits.MaxHosts = limits.MinHosts
	default:
		return fmt.Errorf("%s (%d) exceeds %s (%d)", minHostsKey, limits.MinHosts, maxHostsKey, limits.MaxHosts)
	}
	return nil
}
