package mix

import (
	"cmp"
	"slices"
	"time"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// RolloutHistory is the part of ledger.View that ReadPast uses.
type RolloutHistory interface {
	GetRollout(id string) (rollout.Rollout, bool)
	GetHostConfig(host string) (rollout.HostConfig, bool)
	ListAbortedRollouts(since time.Time) []rollout.Rollout
	ListCompletedRollouts(since time.Time) []rollout.Rollout
	ListRevertedRollouts(since time.Time) []rollout.Rollout
	ListRolloutEdits(rolloutID string) []ledger.RolloutEdit
	ListStages(rolloutID string) []rollout.Stage
	ListStageHosts(rolloutID string, index int) []string
}

// Past holds, by service, the settings that were replaced or reverted after a recording began.
// The recording reflects them or their old values. It also holds the measured costs of opaque keys since then.
type Past map[string][]pastSettings

type pastSettings struct {
	settings []rollout.Setting
	hosts    []string // empty for all hosts
	interval
	// cpuCost is 0 unless the element has no settings, and states the factor that the stages of measuredRollout measured.
	cpuCost         spec.Ratio
	measuredRollout string
	// abortedSettings holds the opaque settings of measuredRollout, if it was aborted.
	abortedSettings []rollout.Setting
}

type interval struct{ appliedAt, removedAt time.Time }

// ReadPast returns the past of configs for the recording of fleet.
func ReadPast(fleet *snapshot.Fleet, configs Configs, history RolloutHistory) Past {
	past := Past{}
	past.addReplaced(fleet, configs, history)
	past.addSuperseded(fleet, history)
	for _, r := range history.ListRevertedRollouts(fleet.SampleTime(0)) {
		if r.StartedAt.Before(fleet.SampleTime(fleet.SampleCount)) {
			past.addReverted(fleet, &r, history)
		}
	}
	past.addCPUCosts(fleet, configs, history)
	return past
}

// affectsRecording reports whether a setting has an effect on its service's telemetry in the model.
func affectsRecording(fleet *spec.FleetConfig, setting rollout.Setting) bool {
	return (setting.Corrects == nil || setting.EditedUnixMilli != 0) && !setting.Declassify(fleet).IsSecret &&
		slices.ContainsFunc(fleet.ListAffectedKeys(setting.Key), func(affected string) bool { return !spec.IsPlatformKey(affected) })
}

func (p Past) addReplaced(fleet *snapshot.Fleet, configs Configs, history RolloutHistory) {
	replacedByRollout := map[string]map[string][]rollout.Setting{}
	listReplaced := func(rolloutID, service string) []rollout.Setting {
		if replacedByRollout[rolloutID] == nil {
			replacedByRollout[rolloutID] = map[string][]rollout.Setting{}
			for _, edit := range history.ListRolloutEdits(rolloutID) {
				replacedByRollout[rolloutID][edit.Service] = edit.Replaced
			}
		}
		return replacedByRollout[rolloutID][service]
	}
	for service, config := range configs {
		settings := slices.Clone(config.Committed)
		for index := 0; index < len(settings); index++ {
			setting := settings[index]
			if !setting.CommittedAt.After(fleet.SampleTime(0)) || !affectsRecording(&fleet.Config, setting) {
				continue
			}
			replaced := listReplaced(ledger.FormatAdoptionID(setting.Sequence), service)
			if replaced == nil {
				replaced = listReplaced(setting.Rollout, service)
			}
			for _, old := range replaced {
				isCovered := rollout.ContainsKey(setting.Key, old.Key) && (setting.Zone == "" || setting.Zone == old.Zone) && old.Sequence < setting.Sequence
				if isCovered && (old.Corrects == nil || old.EditedUnixMilli != 0) && !slices.Contains(settings, old) {
					settings = append(settings, old)
					group := p.getGroup(service, 0, interval{old.GetAppliedAt(), findAppliedTime(settings, setting.Sequence)})
					group.settings = append(group.settings, old)
				}
			}
		}
	}
}

// findAppliedTime returns the latest Setting.GetAppliedAt of one rollout or adoption, which all its keys share.
func findAppliedTime(settings []rollout.Setting, sequence uint64) (latest time.Time) {
	for _, setting := range settings {
		if setting.Sequence == sequence && setting.GetAppliedAt().After(latest) {
			latest = setting.GetAppliedAt()
		}
	}
	return latest
}

// getGroup returns the element of a service with the interval, from firstIndex on. It appends one if there is none.
func (p Past) getGroup(service string, firstIndex int, held interval) *pastSettings {
	index := slices.IndexFunc(p[service][firstIndex:], func(group pastSettings) bool {
		return group.appliedAt.Equal(held.appliedAt) && group.removedAt.Equal(held.removedAt)
	})
	if index < 0 {
		p[service] = append(p[service], pastSettings{interval: held})
		return &p[service][len(p[service])-1]
	}
	return &p[service][firstIndex+index]
}

// addReverted gives the settings of r to each recorded host from its forward to its reverse stage, and to all hosts
// from the completion to the first reverse stage.
func (p Past) addReverted(fleet *snapshot.Fleet, r *rollout.Rollout, history RolloutHistory) {
	edits := slices.DeleteFunc(history.ListRolloutEdits(r.ID), func(edit ledger.RolloutEdit) bool {
		return !slices.ContainsFunc(edit.Settings, func(setting rollout.Setting) bool { return affectsRecording(&fleet.Config, setting) })
	})
	if len(edits) == 0 {
		return
	}
	recordingEnd := fleet.SampleTime(fleet.SampleCount)
	var reversedAt time.Time
	staged := map[string]interval{}
	for _, stage := range slices.Backward(history.ListStages(r.ID)) {
		for _, host := range history.ListStageHosts(r.ID, stage.Index) {
			held := staged[host]
			if stage.IsReverse {
				held.removedAt, reversedAt = stage.StartedAt, stage.StartedAt
			} else {
				held.appliedAt = stage.StartedAt
			}
			staged[host] = held
		}
	}
	completeInterval := func(held interval) (_ interval, isRecorded bool) {
		held = interval{cmp.Or(held.appliedAt, r.CompletedAt, recordingEnd), cmp.Or(held.removedAt, r.EndedAt, recordingEnd)}
		return held, held.appliedAt.Before(recordingEnd) && held.removedAt.After(fleet.SampleTime(0))
	}
	for _, edit := range edits {
		service, isRecorded := fleet.FindService(edit.Service)
		if !isRecorded {
			continue
		}
		if held, isRecorded := completeInterval(interval{removedAt: reversedAt}); isRecorded {
			p[edit.Service] = append(p[edit.Service], pastSettings{settings: edit.Settings, interval: held})
		}
		firstIndex := len(p[edit.Service])
		for _, slot := range fleet.Services[service].Slots {
			if held, isRecorded := completeInterval(staged[slot.Name]); isRecorded {
				group := p.getGroup(edit.Service, firstIndex, held)
				group.settings, group.hosts = edit.Settings, append(group.hosts, slot.Name)
			}
		}
	}
}

// listPushes returns the removed pushes of a service.
func (p Past) listPushes(fleet *snapshot.Fleet, service string) (pushes []sequencedPush) {
	for _, group := range p[service] {
		config := rollout.ServiceConfig{Committed: group.settings}
		settings := slices.DeleteFunc(config.SelectEffective(&fleet.Config, fleet.Zones, service).Committed, func(setting rollout.Setting) bool {
			return !affectsRecording(&fleet.Config, setting)
		})
		for _, push := range groupSettings(service, settings) {
			push.Hosts, push.AppliedUnixMilli, push.RemovedUnixMilli = group.hosts, max(1, group.appliedAt.UnixMilli()), group.removedAt.UnixMilli()
			pushes = append(pushes, push)
		}
	}
	return pushes
}
