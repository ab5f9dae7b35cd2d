package legacy

import (
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// rebuildReplacedLayers sets the RolloutEdit.ReplacedLayers of aborted rollouts, by repeating the ends of all rollouts in
// the order of their starts. It is part of the migration to version3, so its rules must never change.
func (tx *Transaction) rebuildReplacedLayers() {
	abortedLayers := map[string][]Layer{}
	adoptions := map[string][]schema.Event{}
	for event := range tx.ScanHistory("") {
		if service, keys, _ := strings.Cut(event.Detail, ": "); event.Kind == schema.EventAdopted {
			adoptions[service] = append(adoptions[service], schema.Event{Time: event.Time, Detail: keys})
		}
	}
	for _, id := range slices.Backward(slices.Collect(scanRecords[string](tx.View, tableRolloutIndex, ""))) {
		r, _ := tx.GetRollout(id)
		holders := tx.listAbortedHolders(&r)
		for _, edit := range tx.ListRolloutEdits(id) {
			config := ServiceConfig{Layers: abortedLayers[edit.Service]}
			if !r.CompletedAt.IsZero() {
				config.CommitSettings(edit.Replaced) // These include the committed adoptions since.
				tx.removeAdoptedSettings(config.Layers, adoptions[edit.Service], r.CompletedAt)
				if edit.ReplacedLayers = config.ListCoveredLayers(edit.Settings); len(edit.ReplacedLayers) > 0 && r.Outcome == OutcomeComplete {
					tx.putRolloutEdit(id, edit)
				}
				config.CommitSettings(edit.Settings)
			}
			config.Layers = append(config.Layers, Layer{Rollout: id, Settings: edit.Settings, Hosts: holders[edit.Service]})
			config.RemoveEmptyLayers()
			abortedLayers[edit.Service] = config.Layers
		}
	}
}

// removeAdoptedSettings removes from layers the keys that were adopted between the start of their rollout and until. The Detail
// of each of adoptions lists its keys. No record says which hosts kept the aborted value.
func (tx *Transaction) removeAdoptedSettings(layers []Layer, adoptions []schema.Event, until time.Time) {
	for index := range layers {
		aborted, _ := tx.GetRollout(layers[index].Rollout)
		for _, event := range adoptions {
			if event.Time.Before(aborted.StartedAt) || event.Time.After(until) {
				continue
			}
			for key := range strings.SplitSeq(event.Detail, ", ") {
				layers[index].Settings = slices.DeleteFunc(layers[index].Settings, func(setting Setting) bool {
					return ContainsKey(key, setting.Key) || ContainsKey(setting.Key, key)
				})
			}
		}
	}
}

// listAbortedHolders returns the Layer.Hosts of each service if r is aborted.
func (tx *Transaction) listAbortedHolders(r *Rollout) map[string]map[string]int64 {
	if r.Outcome != OutcomeAborted {
		return nil
	}
	holders := map[string]map[string]int64{}
	for _, record := range tx.ListRolloutHosts(r.ID) {
		if record.Status != HostConfirmed || record.IsReverse {
			continue
		}
		if holders[record.Service] == nil {
			holders[record.Service] = map[string]int64{}
		}
		holders[record.Service][record.Name] = record.ListedAt.UnixMilli()
	}
	return holders
}
