// Package mix converts between the ledger's desired config and what rehearsals take: it pins the
// hosts' values in a snapshot, and resolves a change to the old and new values that a rollout pushes.
package mix

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const minHostsKey, maxHostsKey = "autoscaler.min_hosts", "autoscaler.max_hosts"

// Configs holds the desired config by service. The empty name is the platform.
type Configs map[string]rollout.ServiceConfig

// Stage selects the candidate of a stage's rehearsal: one rollout on the hosts that it has, and on NewHosts.
type Stage struct {
	Rollout  string
	NewHosts []rollout.Member
	// DepartedHosts is the Departed of the stage's proposal.
	DepartedHosts []string
	// StartedAt is that of Rollout.
	StartedAt time.Time
	// AcceptedServices holds the Definition.AcceptedServices of each rollout with a layer.
	AcceptedServices map[string][]string
	// Restored is set instead for the revert of a completed rollout. It holds the result of View.GetRestoredConfigs.
	Restored Configs
	// RevertedRollout is the ID of that rollout.
	RevertedRollout string
	// RevertedServices holds the services in which hosts that are behind keep the values that they hold.
	RevertedServices []string
	// OmittedRollouts selects the mix that the rollbacks of these uncommitted rollouts would leave.
	OmittedRollouts []string
	// OmitsPendingKeys selects the mix without the keys that live controllers get once other unfinished rollouts complete.
	OmitsPendingKeys bool
	// HasExactHosts selects the mix in which no recorded host has an unfinished rollout's values before its stage.
	HasExactHosts bool
	// Substitutes replaces committed controllers. A nil entry selects the controller of fleet.yaml.
	Substitutes map[spec.ControllerName]*spec.ControllerProcess
	// LacksApproval is that of snapshot.Mix.
	LacksApproval bool
}

func (s *Stage) substituteControllers(committed map[spec.ControllerName]spec.ControllerProcess) {
	for name := range committed {
		if substitute, found := s.Substitutes[name]; substitute != nil {
			committed[name] = *substitute
		} else if found {
			delete(committed, name)
		}
	}
}

// sequencedPush is a push with the Sequence of its settings.
type sequencedPush struct {
	snapshot.Push
	sequence uint64
}

// Build returns the mix of configs on top of fleet.yaml. The rollout of stage, if it names one, is not in the control.
func Build(fleet *snapshot.Fleet, configs Configs, past Past, stage Stage) (mix snapshot.Mix, err error) {
	mix.LacksApproval = stage.LacksApproval
	newHosts := map[string][]string{}
	for _, member := range stage.NewHosts {
		newHosts[member.Service] = append(newHosts[member.Service], member.Name)
	}
	configs = addAbortedPlatformLayers(configs)
	services := slices.AppendSeq(slices.Collect(maps.Keys(configs)), maps.Keys(past))
	slices.Sort(services)
	for _, service := range slices.Compact(services) {
		config := configs[service]
		config = config.SelectEffective(&fleet.Config, fleet.Zones, service)
		removeUnreadableSettings(&fleet.Config, &config)
		if service == "" {
			config.Committed, mix.Controllers, err = splitControllers(config.Committed)
			stage.substituteControllers(mix.Controllers)
		}
		pushes := append(past.listPushes(fleet, service), listCommittedPushes(service, mergeSettled(fleet, config))...)
		for _, layer := range config.Layers {
			if service == "" {
				pushes = append(pushes, listPlatformPushes(configs, layer, stage)...)
				continue
			}
			if layer.Rollout == "" || layer.Rollout != stage.Rollout {
				pushes = append(pushes, listLayerPushes(service, layer)...)
				if layer.IsLocked {
					pushes = append(pushes, listCompletingPushes(fleet, service, layer, slices.Collect(maps.Keys(layer.Hosts)), stage.HasExactHosts)...)
				}
				continue
			}
			hosts := slices.AppendSeq(newHosts[service], maps.Keys(layer.Hosts))
			for _, push := range groupSettings(service, layer.Settings) {
				push.Hosts = hosts
				if len(hosts) > 0 {
					mix.Stage = append(mix.Stage, push.Push)
				}
			}
			for _, push := range listCompletingPushes(fleet, service, layer, hosts, stage.HasExactHosts) {
				mix.Stage = append(mix.Stage, push.Push)
			}
		}
		slices.SortStableFunc(pushes, func(a, b sequencedPush) int {
			return cmp.Or(cmp.Compare(a.sequence, b.sequence), slices.Compare(a.Zones, b.Zones))
		})
		if index := slices.IndexFunc(pushes, func(push sequencedPush) bool { return push.RemovedUnixMilli == 0 }); index >= 0 && service != "" {
			addBaseline(&pushes[index].Push, &fleet.Config, config)
		}
		if !stage.StartedAt.IsZero() {
			markConcurrentPushes(pushes, &fleet.Config, config, stage)
		}
		if widened := widenHostLimits(&fleet.Config, service, config); !widened.IsEmpty() {
			mix.Pushes = append(mix.Pushes, snapshot.Push{Service: service, Edit: widened, AppliedUnixMilli: 1})
		}
		for _, push := range pushes {
			mix.Pushes = append(mix.Pushes, push.Push)
		}
		mix.Pushes = append(mix.Pushes, past.listCPUCosts(service, config, cmp.Or(stage.Rollout, stage.RevertedRollout))...)
		mix.Pushes = append(mix.Pushes, listStartupTimes(service, config, stage.Rollout)...)
	}
	mix.Stage = append(mix.Stage, listOverrides(fleet, stage.Restored)...)
	return mix, err
}

// listCompletingPushes gives the settings of layer to future hosts too, where hosts includes all of the recording's last sample, or of
// every sample if hasExactHosts is true. Its rollout may then complete without a further rehearsal, and from then on each added host gets them.
func listCompletingPushes(fleet *snapshot.Fleet, service string, layer rollout.Layer, hosts []string, hasExactHosts bool) []sequencedPush {
	listRequiredHosts := listLatestHosts
	if hasExactHosts {
		listRequiredHosts = listRecordedHosts
	}
	if len(hosts) == 0 {
		return nil
	}
	hosts = slices.Sorted(slices.Values(hosts))
	return slices.DeleteFunc(groupSettings(service, layer.Settings), func(push sequencedPush) bool {
		return slices.ContainsFunc(listRequiredHosts(fleet, service, push.Zones), func(name string) bool {
			_, isListed := slices.BinarySearch(hosts, name)
			return !isListed
		})
	})
}

// listOverrides returns the Mix.Stage with which a revert reaches all hosts, and gives the values of restored to theirs.
func listOverrides(fleet *snapshot.Fleet, restored Configs) (overrides []snapshot.Push) {
	for _, service := range slices.Sorted(maps.Keys(restored)) {
		config := restored[service]
		config = config.SelectEffective(&fleet.Config, fleet.Zones, service)
		removeUnreadableSettings(&fleet.Config, &config)
		pushes := groupSettings(service, config.Committed)
		for _, restoredLayer := range config.Layers {
			pushes = append(pushes, listLayerPushes(service, restoredLayer)...)
		}
		slices.SortStableFunc(pushes, func(a, b sequencedPush) int { return cmp.Compare(a.sequence, b.sequence) })
		for _, push := range pushes {
			push.IsOverride, push.AppliedUnixMilli = true, 1
			overrides = append(overrides, push.Push)
		}
	}
	if len(overrides) == 0 {
		return nil
	}
	return append(overrides, snapshot.Push{})
}

// isUnreadable reports whether an earlier release's rollout gave an application key, whose name is now built in,
// a value that the model rejects.
func isUnreadable(fleet *spec.FleetConfig, setting rollout.Setting) bool {
	return spec.IsBuiltInKey(setting.Key) && setting.Value != "" && !fleet.AcceptsValue(setting.Key, setting.Value.Decode())
}

// removeUnreadableSettings leaves such keys to fleet.yaml. Every change of their services would need an approval.
func removeUnreadableSettings(fleet *spec.FleetConfig, config *rollout.ServiceConfig) {
	isRemoved := func(setting rollout.Setting) bool { return isUnreadable(fleet, setting) }
	config.Committed = slices.DeleteFunc(config.Committed, isRemoved)
	for index := range config.Layers {
		config.Layers[index].Settings = slices.DeleteFunc(config.Layers[index].Settings, isRemoved)
	}
}

// addAbortedPlatformLayers returns configs with a platform layer for each rollout whose platform keys some host has.
// The ledger removes the platform's own layer on an abort, because it has no hosts.
func addAbortedPlatformLayers(configs Configs) Configs {
	result := maps.Clone(configs)
	for _, service := range slices.Sorted(maps.Keys(configs)) {
		for _, layer := range configs[service].Layers {
			platform := result[""]
			if layer.Rollout == "" || len(layer.Hosts) == 0 || platform.FindLayer(layer.Rollout) != nil {
				continue
			}
			settings := slices.DeleteFunc(slices.Clone(layer.Settings), func(setting rollout.Setting) bool { return !spec.IsPlatformKey(setting.Key) })
			if len(settings) > 0 {
				platform.Layers = append(slices.Clip(platform.Layers), rollout.Layer{Rollout: layer.Rollout, Settings: settings})
				result[""] = platform
			}
		}
	}
	return result
}

// listPlatformPushes returns the control's pushes for a layer of the platform. Such a layer has no hosts: the platform
// counts as changed once any host has the rollout. The candidate of the rollout's own stage gets the values from its change.
func listPlatformPushes(configs Configs, layer rollout.Layer, stage Stage) []sequencedPush {
	if layer.Rollout == stage.Rollout {
		return nil
	}
	for _, config := range configs {
		if staged := config.FindLayer(layer.Rollout); staged != nil && len(staged.Hosts) > 0 {
			return groupSettings("", slices.DeleteFunc(layer.Settings, func(setting rollout.Setting) bool { return !spec.IsPlatformKey(setting.Key) }))
		}
	}
	return nil
}

func listAllSettings(config rollout.ServiceConfig) []rollout.Setting {
	settings := slices.Clip(config.Committed)
	for _, layer := range config.Layers {
		settings = append(settings, layer.Settings...)
	}
	return settings
}

// widenHostLimits moves an autoscaler limit of fleet.yaml that contradicts a pushed one, as a later import may.
// The model rejects such a pair, which would stop the rehearsals of all services.
func widenHostLimits(fleet *spec.FleetConfig, service string, config rollout.ServiceConfig) (widened spec.Edit) {
	for _, setting := range listAllSettings(config) {
		if setting.Key != minHostsKey && setting.Key != maxHostsKey {
			continue
		}
		otherKey := map[string]string{minHostsKey: maxHostsKey, maxHostsKey: minHostsKey}[setting.Key]
		pushed, pushedError := strconv.Atoi(string(setting.Value))
		other, otherError := strconv.Atoi(cmp.Or(string(widened.Set[otherKey]), string(rollout.GetGivenValue(fleet, service, otherKey))))
		if pushedError == nil && otherError == nil && pushed != other && (pushed > other) == (setting.Key == minHostsKey) {
			addValue(&widened, otherKey, setting.Value)
		}
	}
	return widened
}

// CheckHostValues returns an error unless the model accepts a host of service with settings.
func CheckHostValues(fleet *spec.FleetConfig, service string, settings []rollout.Setting) error {
	_, err := fleet.Resolve(service, spec.Inferred{}, ListEdits(settings)...)
	return err
}

// ListEdits returns the edits that give a host settings.
func ListEdits(settings []rollout.Setting) (edits []spec.Edit) {
	for _, push := range groupSettings("", settings) {
		edits = append(edits, push.Edit)
	}
	return edits
}

func splitControllers(settings []rollout.Setting) (others []rollout.Setting, controllers map[spec.ControllerName]spec.ControllerProcess, err error) {
	controllers = map[spec.ControllerName]spec.ControllerProcess{}
	for _, setting := range settings {
		name, isController := strings.CutPrefix(setting.Key, spec.ControllerKeyPrefix)
		if !isController {
			others = append(others, setting)
			continue
		}
		var process spec.ControllerProcess
		// The empty value is the stock controller.
		if err := json.Unmarshal([]byte(cmp.Or(setting.Value, "{}")), &process); err != nil {
			return nil, nil, fmt.Errorf("decode controller %s of rollout %s: %w", name, setting.Rollout, err)
		}
		controllers[spec.ControllerName(name)] = process
	}
	return others, controllers, nil
}

func hasEffect(fleet *spec.FleetConfig, key string) bool {
	return spec.IsBuiltInKey(key) || len(fleet.Keys[key].Effects) > 0 || fleet.IsControllerSetting(key)
}

// mergeSettled puts those committed settings into one push whose order and time no run can observe: application keys without
// effects that all hosts had before the recording began, and that no other setting overlaps. Most of a year's rollouts are of that kind.
func mergeSettled(fleet *snapshot.Fleet, config rollout.ServiceConfig) []rollout.Setting {
	settings, others := slices.Clone(config.Committed), listAllSettings(config)
	for index, setting := range settings {
		isOverlapping := func(other rollout.Setting) bool {
			return other.Key != setting.Key && (rollout.ContainsKey(other.Key, setting.Key) || rollout.ContainsKey(setting.Key, other.Key))
		}
		isPlain := setting.Zone == "" && setting.Corrects == nil && !setting.IsSecret
		if isPlain && !hasEffect(&fleet.Config, setting.Key) && setting.CommittedAt.Before(fleet.SampleTime(0)) && !slices.ContainsFunc(others, isOverlapping) {
			settings[index].Sequence, settings[index].Old = 1, ""
		}
	}
	return settings
}

func listCommittedPushes(service string, settings []rollout.Setting) []sequencedPush {
	appliedAt := map[uint64]int64{}
	for _, setting := range settings {
		appliedAt[setting.Sequence] = max(appliedAt[setting.Sequence], setting.GetAppliedAt().UnixMilli())
	}
	pushes := groupSettings(service, settings)
	for index := range pushes {
		pushes[index].AppliedUnixMilli = max(1, appliedAt[pushes[index].sequence])
	}
	return pushes
}

// listLayerPushes returns the layer's pushes once for each time at which hosts were listed.
func listLayerPushes(service string, layer rollout.Layer) (pushes []sequencedPush) {
	hostsByTime := map[int64][]string{}
	for host, listedAt := range layer.Hosts {
		hostsByTime[listedAt] = append(hostsByTime[listedAt], host)
	}
	for _, push := range groupSettings(service, layer.Settings) {
		for _, listedAt := range slices.Sorted(maps.Keys(hostsByTime)) {
			push.Hosts, push.AppliedUnixMilli = hostsByTime[listedAt], max(1, listedAt)
			pushes = append(pushes, push)
		}
	}
	return pushes
}

// groupSettings returns one push for each rollout and zone. Those of single zones follow that of all zones.
func groupSettings(service string, settings []rollout.Setting) (pushes []sequencedPush) {
	compareGroups := func(a, b rollout.Setting) int {
		return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.Zone, b.Zone))
	}
	settings = slices.SortedStableFunc(slices.Values(settings), compareGroups)
	for index, setting := range settings {
		if index == 0 || compareGroups(settings[index-1], setting) != 0 {
			pushes = append(pushes, sequencedPush{snapshot.Push{Service: service, Zones: listZones(setting)}, setting.Sequence})
		}
		push := &pushes[len(pushes)-1]
		addValue(&push.Edit, setting.Key, maskSecret(setting, setting.Value))
		wasAbsent := setting.Old == "" && setting.Rollout != "" && setting.Corrects == nil && !setting.IsOldUnknown && !setting.IsSecret
		if setting.Old != "" || wasAbsent {
			addValue(&push.Previous, setting.Key, maskSecret(setting, setting.Old))
		}
	}
	return pushes
}

func listZones(setting rollout.Setting) []string {
	if setting.Zone == "" {
		return nil
	}
	return []string{setting.Zone}
}

// maskSecret replaces a secret value with a text that differs for each push, so that a start notices a newer one.
func maskSecret(setting rollout.Setting, value rollout.Value) rollout.Value {
	if !setting.IsSecret || value == "" {
		return value
	}
	return rollout.NewValue(spec.Value(fmt.Sprintf("%s%016x", ledger.SecretPrefix, setting.Sequence)))
}

// addValue replaces a key. The model knows a mapping, as an adoption may commit one, only by its dotted keys.
func addValue(edit *spec.Edit, key string, value rollout.Value) {
	leaves := value.ListLeaves(key)
	if leaves[key] == "" {
		edit.Unset = append(edit.Unset, key)
	}
	for name, leaf := range leaves {
		if edit.Set == nil {
			edit.Set = spec.Settings{}
		}
		edit.Set[name] = leaf.Decode()
	}
}
