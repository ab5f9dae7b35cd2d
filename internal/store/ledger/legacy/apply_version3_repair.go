package legacy

import (
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// repairMigratedRollouts adds what the migration to version2 left out for the rollouts of version1.
// It is part of the migration to version3, so its rules must never change.
func (tx *Transaction) repairMigratedRollouts() {
	isConfigChanged := false
	// The index yields the newest rollout first, which insertCommittedSetting relies on.
	for _, id := range slices.Collect(scanRecords[string](tx.View, tableRolloutIndex, "")) {
		r, _ := tx.GetRollout(id)
		tx.repairInterventions(&r)
		edits := tx.ListRolloutEdits(id)
		if len(edits) == 0 || len(edits[0].Settings) == 0 || !edits[0].Settings[0].IsOldUnknown {
			continue
		}
		isConfigChanged = true
		tx.addPlatformEdit(&r, edits[0])
		if !r.IsReversing || r.CompletedAt.IsZero() {
			continue
		}
		for _, edit := range edits {
			config := tx.GetServiceConfig(edit.Service)
			config.RedirectCorrections(edit.Settings)
			tx.putServiceConfig(edit.Service, config)
		}
	}
	if isConfigChanged {
		tx.advanceCommittedRevision()
	}
}

// addPlatformEdit gives the platform the platform keys of serviceEdit, which are equal for all services of r.
func (tx *Transaction) addPlatformEdit(r *Rollout, serviceEdit RolloutEdit) {
	edit := RolloutEdit{Settings: slices.DeleteFunc(slices.Clone(serviceEdit.Settings), func(setting Setting) bool {
		return !strings.HasPrefix(setting.Key, "platform.")
	})}
	if len(edit.Settings) == 0 || r.Outcome == OutcomeReverted {
		return
	}
	tx.putRolloutEdit(r.ID, edit)
	config := tx.GetServiceConfig("")
	if !r.HasEnded() {
		config.Layers = append(config.Layers, Layer{Rollout: r.ID, Settings: edit.Settings, Hosts: map[string]int64{}, IsLocked: true})
	} else if r.Outcome == OutcomeComplete {
		for _, setting := range edit.Settings {
			tx.insertCommittedSetting(&config, setting)
		}
	}
	tx.putServiceConfig("", config)
}

// insertCommittedSetting commits a setting of the platform that is older than all others of its key. If a later rollout
// has set the key, the setting becomes the one that the earliest of those has replaced.
func (tx *Transaction) insertCommittedSetting(config *ServiceConfig, setting Setting) {
	isLater := func(other Setting) bool { return other.Key == setting.Key && other.Sequence > setting.Sequence }
	index := slices.IndexFunc(config.Committed, isLater)
	if index < 0 {
		config.Committed = append(config.Committed, setting)
		return
	}
	for later := config.Committed[index]; ; {
		if owner, _ := tx.GetRollout(later.Rollout); owner.Sequence != later.Sequence {
			return // An adopted value cannot be reverted.
		}
		edit, _ := getRecord[RolloutEdit](tx.View, tableRolloutEdits, later.Rollout+keySeparator)
		if index = slices.IndexFunc(edit.Replaced, isLater); index >= 0 {
			later = edit.Replaced[index]
			continue
		}
		for index, own := range edit.Settings {
			if own.Key == setting.Key && !own.IsOldUnknown {
				edit.Settings[index].Old = setting.Value
			}
		}
		edit.Replaced = append(edit.Replaced, setting)
		tx.putRolloutEdit(later.Rollout, edit)
		return
	}
}

// repairInterventions names the operator who aborted or reverted r. Version1 stored that only in the reason.
func (tx *Transaction) repairInterventions(r *Rollout) {
	events := slices.DeleteFunc(slices.Collect(tx.ScanHistory(r.ID)), func(event schema.Event) bool { return event.Rollout != r.ID })
	putEvent := func(key string, event schema.Event) {
		tx.putRecord(schema.TableHistory, key, event)
		tx.putRecord(schema.TableHistoryIndex, r.ID+keySeparator+key, event)
	}
	for _, event := range events {
		if operator, found := strings.CutPrefix(event.Detail, "aborted by "); found && event.Kind == schema.EventAborted && event.Actor == "" {
			event.Actor = operator
			putEvent(formatIndexKey(event.Sequence), event)
		}
	}
	operator, isReverted := strings.CutPrefix(r.Reason, "reverted by ")
	if !isReverted || len(events) == 0 || slices.ContainsFunc(events, func(event schema.Event) bool { return event.Kind == schema.EventReversed }) {
		return
	}
	// Sequence numbers have been published, so the event shares that of its predecessor, and its key sorts between two.
	start := events[len(events)-1]
	event := schema.Event{Sequence: start.Sequence, Time: start.Time, Kind: schema.EventReversed, Actor: operator, Rollout: r.ID, Detail: "the time was not recorded"}
	if index := slices.IndexFunc(events, func(event schema.Event) bool { return event.Kind == schema.EventRevertFinished }); index >= 0 {
		event.Sequence, event.Time = events[index].Sequence-1, events[index].Time
	}
	putEvent(formatIndexKey(event.Sequence+1)+"+"+r.ID, event)
}
