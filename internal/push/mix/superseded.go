package mix

import (
	"maps"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// AddSuperseded returns a copy of c with the committed settings that were replaced after the recording of fleet began.
// Later settings override them, but the recording reflects them or their old values. listEdits returns the edits of a rollout.
func (c Configs) AddSuperseded(fleet *snapshot.Fleet, listEdits func(rolloutID string) []ledger.RolloutEdit) Configs {
	replacedByRollout := map[string]map[string][]rollout.Setting{}
	listReplaced := func(rolloutID, service string) []rollout.Setting {
		if replacedByRollout[rolloutID] == nil {
			replacedByRollout[rolloutID] = map[string][]rollout.Setting{}
			for _, edit := range listEdits(rolloutID) {
				replacedByRollout[rolloutID][edit.Service] = edit.Replaced
			}
		}
		return replacedByRollout[rolloutID][service]
	}
	// An old limit of an autoscaler can contradict the other limit, which would stop every run.
	affectsRecording := func(key string) bool {
		return slices.ContainsFunc(fleet.Config.ListAffectedKeys(key), func(affected string) bool {
			return affected != "autoscaler.min_hosts" && affected != "autoscaler.max_hosts" && !spec.IsPlatformKey(affected)
		})
	}
	extended := maps.Clone(c)
	for service, config := range c {
		settings := slices.Clone(config.Committed)
		for index := 0; index < len(settings); index++ {
			setting := settings[index]
			if setting.Corrects != nil || !setting.CommittedAt.After(fleet.SampleTime(0)) || !affectsRecording(setting.Key) {
				continue
			}
			for _, old := range listReplaced(setting.Rollout, service) {
				isCovered := rollout.ContainsKey(setting.Key, old.Key) && (setting.Zone == "" || setting.Zone == old.Zone) && old.Sequence < setting.Sequence
				if !isCovered || old.Corrects != nil || slices.Contains(settings, old) {
					continue
				}
				if old.Key == setting.Key && old.Zone == setting.Zone {
					settings[index].Old = "" // old states that value, and since when it held.
				}
				settings = append(settings, old)
			}
		}
		config.Committed = settings
		extended[service] = config
	}
	return extended
}
