package mix

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// DeclassifiedView gives their old values to the settings that Setting.Declassify makes public for Fleet. The ledger
// stores none for a secret, and fleet.yaml no longer states it after an export.
type DeclassifiedView struct {
	*ledger.View
	Fleet *snapshot.Fleet
}

// ListRolloutEdits is that of ledger.View.
func (v DeclassifiedView) ListRolloutEdits(rolloutID string) []ledger.RolloutEdit {
	edits := v.View.ListRolloutEdits(rolloutID)
	for index, edit := range edits {
		edits[index].Settings, edits[index].Replaced = v.addOldValues(edit.Service, edit.Settings), v.addOldValues(edit.Service, edit.Replaced)
	}
	return edits
}

// CompleteConfigs returns a copy of configs with those old values.
func (v DeclassifiedView) CompleteConfigs(configs Configs) Configs {
	configs = maps.Clone(configs)
	for service, config := range configs {
		config.Committed, config.Layers = v.addOldValues(service, config.Committed), slices.Clone(config.Layers)
		for index, layer := range config.Layers {
			config.Layers[index].Settings = v.addOldValues(service, layer.Settings)
		}
		configs[service] = config
	}
	return configs
}

// addOldValues does not modify settings.
func (v DeclassifiedView) addOldValues(service string, settings []rollout.Setting) []rollout.Setting {
	for index, setting := range settings {
		pushed, isOfRevert := setting, setting.Corrects != nil && setting.Sequence == 0
		if isOfRevert {
			pushed.Value, pushed.Corrects = *setting.Corrects, nil
		}
		public := pushed.Declassify(&v.Fleet.Config)
		if setting.LacksPublicValue(&v.Fleet.Config) {
			public.IsSecret = false
		}
		if public == pushed || pushed.Corrects != nil {
			continue
		}
		old, isKnown := v.findOldValue(service, pushed)
		if !isKnown || old != "" && isSecret(&v.Fleet.Config, setting.Key, old.Decode()) {
			continue
		}
		if public.Old, public.IsOldUnknown = old, false; isOfRevert {
			public.Value, public.Old, public.Corrects = old, "", setting.Corrects
		}
		settings = slices.Clone(settings)
		settings[index] = public
	}
	return settings
}

// findOldValue returns the pushed value that setting replaced, or else the own value of most of the service's first hosts.
func (v DeclassifiedView) findOldValue(service string, setting rollout.Setting) (old rollout.Value, isKnown bool) {
	const maxHostCount = 15
	earlier := slices.Concat(v.GetServiceConfig(service).Committed, v.ListReplacedSettings(setting.Rollout, service),
		v.ListReplacedSettings(ledger.FormatAdoptionID(setting.Sequence), service))
	config := rollout.ServiceConfig{Committed: slices.DeleteFunc(earlier, func(other rollout.Setting) bool {
		return other.Sequence >= setting.Sequence || other.Corrects != nil
	})}
	if replaced, found := config.ResolveHost("", setting.Zone)[setting.Key]; found {
		return replaced.Value, true
	}
	index, found := v.Fleet.FindService(service)
	if !found {
		return "", false
	}
	counts, hostCount := map[rollout.Value]int{}, 0
	for _, slot := range v.Fleet.Services[index].Slots {
		host, _ := v.GetHostConfig(slot.Name)
		if state, found := host.Keys[setting.Key]; found && host.Service == service && !state.Image.IsPushed {
			if counts[state.Original]++; counts[state.Original] > counts[old] {
				old = state.Original
			}
			if hostCount++; hostCount == maxHostCount {
				break
			}
		}
	}
	// fleet.yaml may state the application's default for files without the key.
	if given := rollout.GetGivenValue(&v.Fleet.Config, service, setting.Key); !rollout.EqualValues(setting.Key, given, setting.Value) {
		old = cmp.Or(old, given)
	}
	return old, hostCount > 0
}
