package model

import (
	"maps"
	"math"
	"reflect"
	"slices"
	"strconv"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model/traffic"
)

// A host's config has two parts. Its variant is what the snapshot gave that host, and what the change would do to it.
// Its layers are the edits that the run has pushed on top: the change, and the values of faults.

// layer identifies an edit of a run. Layers apply in ascending order.
type layer uint8

const changeLayer layer = 0

const (
	maxLayerCount = 128
	// maxOptionalLayers limits the layers that only some hosts of a service may have at one time, because the service
	// has a config for every subset of them.
	maxOptionalLayers = 7
	maxConfigCount    = 1 << 16
)

// layerSet has one bit for each layer.
type layerSet [maxLayerCount / 64]uint64

func (s layerSet) contains(member layer) bool { return s[member/64]>>(member%64)&1 != 0 }

// assign returns the set with or without member.
func (s layerSet) assign(member layer, isMember bool) layerSet {
	s[member/64] = s[member/64]&^(1<<(member%64)) | uint64(encodeBool(isMember))<<(member%64)
	return s
}

type configKey struct {
	layers  layerSet
	variant int
}

type variant struct {
	// edits leads from fleet.yaml to the config of the control run. Only newPlan reads it and changeEdit.
	edits      []spec.Edit `deephash:"-"`
	changeEdit spec.Edit   `deephash:"-"`
	// changeReloads is the result of reloadsProcess for changeEdit.
	isTarget, changeReloads bool
}

// parameters is everything specific to a service that its simulation reads. It is immutable.
type parameters struct {
	*reference
	// faults follows from the recording and RunSpec.Faults.
	faults []*serviceFault `deephash:"-"`
	// variants starts with the one that gives the keys of the service as a whole.
	variants []variant
	// slotVariants covers the recorded hosts, and zoneVariants new ones. They are nil if all hosts have variants[0].
	slotVariants, zoneVariants []int
	initialLayers              layerSet
	// configs holds every config that a host can have in the run.
	configs []*hostConfig
	// policies lists the distinct retry policies of configs. The hosts with one policy form a route.
	policies []traffic.RetryPolicy
	// statesReplicas is true if replicas differs from the initial or the latest host count in some config.
	statesReplicas bool
	measuresTicks  bool
}

// newParameters resolves the configs of a service, or of the platform if its name is empty. change may be nil.
func newParameters(
	fleet *snapshot.Fleet, service *reference, change *spec.Change, isStaged bool, faults []*serviceFault,
) (*parameters, error) {
	p := &parameters{reference: service, faults: faults}
	p.assignVariants(fleet, change)
	for index := range p.variants {
		p.variants[index].changeReloads = reloadsProcess(p.variants[index].changeEdit)
	}
	isTarget := p.variants[0].isTarget
	p.initialLayers = layerSet{}.assign(changeLayer, isTarget && !isStaged)
	layerSets, err := p.listLayerSets(isTarget && isStaged)
	if err != nil {
		return nil, err
	}
	if count := len(layerSets) * len(p.variants); count > maxConfigCount {
		return nil, spec.Errorf("", 0, "the hosts of service %q can have %d configs: the limit is %d", p.name, count, maxConfigCount)
	}
	for _, layers := range layerSets {
		for variant := range p.variants {
			if err := p.addConfig(&fleet.Config, configKey{layers, variant}); err != nil {
				return nil, err
			}
		}
	}
	return p, nil
}

// assignVariants gives the service as a whole the pushes of all its hosts, and the change if any host gets it.
func (p *parameters) assignVariants(fleet *snapshot.Fleet, change *spec.Change) {
	describeHost := func(host *snapshot.Host) (described variant) {
		described.edits = fleet.ListCurrentEdits(p.name, host)
		described.changeEdit, described.isTarget = fleet.GetChangeEdit(change, p.name, host)
		return described
	}
	p.variants = []variant{describeHost(nil)}
	if p.name == "" || fleet.HasUniformConfig(p.name, change) {
		return
	}
	findVariant := func(host *snapshot.Host) int {
		described := describeHost(host)
		index := slices.IndexFunc(p.variants[1:], func(other variant) bool { return reflect.DeepEqual(described, other) })
		if index < 0 {
			index = len(p.variants) - 1
			p.variants = append(p.variants, described)
		}
		return index + 1
	}
	for _, host := range p.listConfiguredHosts(fleet) {
		p.slotVariants = append(p.slotVariants, findVariant(&host))
	}
	for zone := range fleet.Zones {
		p.zoneVariants = append(p.zoneVariants, findVariant(&snapshot.Host{Zone: zone}))
	}
	whole := &p.variants[0]
	whole.edits = fleet.ListServiceEdits(p.name)
	for _, other := range p.variants[1:] {
		if !whole.isTarget {
			whole.changeEdit, whole.isTarget = p.limitSizeCuts(fleet, whole.edits, other.changeEdit), other.isTarget
		}
	}
}

// limitSizeCuts returns the edit that only some hosts get, with sizes that remove at most as many hosts as those.
// They remove none while a host without values of its own still lacks the edit's other keys: a live controller gets a size only after a later stage.
func (p *parameters) limitSizeCuts(fleet *snapshot.Fleet, current []spec.Edit, edit spec.Edit) spec.Edit {
	before, beforeError := fleet.Config.ResolveFrom(p.configBase, p.name, p.inferred, current...)
	after, afterError := fleet.Config.ResolveFrom(p.configBase, p.name, p.inferred, append(slices.Clip(current), edit)...)
	if len(fleet.Mix.Stage) == 0 || beforeError != nil || afterError != nil { // addConfig reports an error.
		return edit
	}
	keptCount, commonEditCount := 0, len(fleet.ListCurrentEdits(p.name, nil))
	hasHostKey := slices.ContainsFunc(edit.ListKeys(), func(key string) bool { return !spec.IsControllerKey(key) })
	for slot := range p.slots {
		if other := &p.variants[p.slotVariants[slot]]; p.slots[slot].isInitial && !other.isTarget {
			keptCount++
			if hasHostKey && len(other.edits) == commonEditCount {
				keptCount = math.MaxInt
				break
			}
		}
	}
	sizes := spec.Settings{}
	if size := min(keptCount, before.Replicas); after.Replicas < size {
		sizes["replicas"] = spec.Value(strconv.Itoa(size))
	}
	if size := min(keptCount, before.Autoscaler.MaxHosts); after.Autoscaler.MaxHosts < size {
		sizes["autoscaler.max_hosts"] = spec.Value(strconv.Itoa(size))
	}
	if len(sizes) > 0 {
		edit = edit.Override(spec.Edit{Set: sizes})
		edit.IsHeld = true // The sizes may override the effect of another key.
	}
	return edit
}

// listLayerSets returns every set of layers that a host can have, starting with initialLayers.
func (p *parameters) listLayerSets(isStaged bool) ([]layerSet, error) {
	sets, boundaries := []layerSet{p.initialLayers}, []tick{0}
	for _, fault := range p.faults {
		if fault.layer != changeLayer {
			boundaries = append(boundaries, fault.start, fault.end)
		}
	}
	for _, now := range boundaries {
		layers, optional := p.initialLayers, []layer{changeLayer}[:encodeBool(isStaged)]
		for _, fault := range p.faults {
			switch {
			case fault.layer == changeLayer || !fault.isActive(now):
			case fault.Kind == spec.FaultBadValue && fault.slots == nil && fault.Zones == nil:
				layers = layers.assign(fault.layer, true)
			default:
				optional = append(optional, fault.layer)
			}
		}
		if len(optional) > maxOptionalLayers {
			return nil, spec.Errorf("", 0, "%d bad values and rollouts overlap on parts of service %q: the limit is %d",
				len(optional), p.name, maxOptionalLayers)
		}
		for subset := range 1 << len(optional) {
			for bit, member := range optional {
				layers = layers.assign(member, subset>>bit&1 != 0)
			}
			if !slices.Contains(sets, layers) {
				sets = append(sets, layers)
			}
		}
	}
	return sets, nil
}

func (p *parameters) addConfig(fleet *spec.FleetConfig, key configKey) error {
	edits := slices.Clone(p.variants[key.variant].edits)
	if key.layers.contains(changeLayer) {
		edits = append(edits, p.variants[key.variant].changeEdit)
	}
	for _, fault := range p.faults {
		if fault.layer != changeLayer && key.layers.contains(fault.layer) {
			edits = append(edits, fault.getEdit())
		}
	}
	for index := 0; p.name == "" && index < len(edits); index++ {
		edits[index] = selectPlatformKeys(fleet, edits[index])
	}
	resolved, err := fleet.ResolveFrom(p.configBase, p.name, p.inferred, edits...)
	if err != nil {
		return err
	}
	config := p.newHostConfig(resolved)
	if !slices.Contains(p.policies, config.policy) {
		p.policies = append(p.policies, config.policy)
	}
	config.key, config.route = key, uint16(slices.Index(p.policies, config.policy))
	p.configs = append(p.configs, config)
	p.statesReplicas = p.statesReplicas || !config.Autoscaler.Enabled && config.Replicas != int(p.initialHostCount) ||
		config.Replicas != p.inferred.Replicas
	return nil
}

// findConfig returns the index of a config, which listLayerSets must have foreseen.
func (p *parameters) findConfig(variant int, layers layerSet) uint16 {
	index := variant
	for p.configs[index].key.layers != layers {
		index += len(p.variants)
	}
	return uint16(index)
}

// findServiceConfig returns the config of the service as a whole, with layers and every active bad value.
func (p *parameters) findServiceConfig(layers layerSet, now tick) uint16 {
	for _, fault := range p.faults {
		if fault.Kind == spec.FaultBadValue {
			layers = layers.assign(fault.layer, fault.isActive(now))
		}
	}
	return p.findConfig(0, layers)
}

// selectPlatformKeys returns the part of edit that can affect a platform.* key. The other keys may be valid only
// relative to a service's values.
func selectPlatformKeys(fleet *spec.FleetConfig, edit spec.Edit) spec.Edit {
	return edit.FilterKeys(func(key string) bool {
		return spec.IsPlatformKey(key) || slices.ContainsFunc(slices.Sorted(maps.Keys(fleet.Keys[key].Effects)), spec.IsPlatformKey)
	})
}

// newPlatformParameters resolves the platform.* keys, which belong to no service.
func newPlatformParameters(fleet *snapshot.Fleet, change *spec.Change, isStaged bool, faults []compiledFault) (*parameters, error) {
	var invalidValues []*serviceFault
	for _, fault := range faults {
		if fault.layer != changeLayer && !selectPlatformKeys(&fleet.Config, fault.getEdit()).IsEmpty() {
			fault.Kind, fault.Zones = spec.FaultBadValue, nil
			invalidValues = append(invalidValues, &serviceFault{compiledFault: &fault, share: fixed.One})
		}
	}
	platform := &reference{recording: &recording{}, recorded: spec.NewDefaultConfig(spec.Inferred{})}
	return newParameters(fleet, platform, change, isStaged, invalidValues)
}

// reloadsProcess reports whether pushing an edit reloads the service's process. An inert push, which has no key, does.
func reloadsProcess(edit spec.Edit) bool {
	keys := edit.ListKeys()
	return len(keys) == 0 || len(slices.DeleteFunc(keys, spec.IsControllerKey)) > 0
}
