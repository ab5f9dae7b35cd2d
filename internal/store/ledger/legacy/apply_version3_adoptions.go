package legacy

import (
	"maps"
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// PastAdoption identifies the layers of one adoption.
type PastAdoption struct {
	Service string
	Keys    []string
	// Sequence is that of the layers' settings.
	Sequence uint64
}

// ListDiscardedAdoptions returns the adoptions whose layers the completion of r may have deleted without a record, as it did before version3.
func (v *View) ListDiscardedAdoptions(r *Rollout) (adoptions []PastAdoption) {
	isOldCompletion := func(event schema.Event) bool { return event.Kind == schema.EventCompleted && v.PrecedesVersion3(event) }
	if !slices.ContainsFunc(slices.Collect(v.ScanHistory(r.ID)), isOldCompletion) {
		return nil
	}
	// The events before r's start, newest first. Of consecutive starts, only the last decides an adoption's sequence.
	var events []schema.Event
	for event := range v.ScanHistory("") {
		isStart := event.Kind == schema.EventStarted
		if isStart && event.Rollout == r.ID || len(events) > 0 && (event.Kind == schema.EventAdopted || isStart && events[len(events)-1].Kind == schema.EventAdopted) {
			events = append(events, event)
		}
	}
	var sequence uint64
	for _, event := range slices.Backward(events) {
		if event.Kind == schema.EventStarted {
			started, _ := v.GetRollout(event.Rollout)
			sequence = started.Sequence
			continue
		}
		sequence = max(sequence+1, uint64(max(0, event.Time.UnixMilli()))) + 1 // applyAdopt advances it twice.
		if service, keys, _ := strings.Cut(event.Detail, ": "); r.SharesService([]string{service}) && r.SharesKey(strings.Split(keys, ", ")) {
			adoptions = append(adoptions, PastAdoption{service, strings.Split(keys, ", "), sequence})
		}
	}
	return adoptions
}

type recoverLayersInput struct {
	Rollout string `json:"rollout"`
	// Layers is keyed by service.
	Layers map[string][]Layer `json:"layers"`
}

func applyRecoverLayers(tx *Transaction, input recoverLayersInput) (none struct{}, err error) {
	if r, _ := tx.GetRollout(input.Rollout); r.Outcome != OutcomeComplete {
		return none, nil
	}
	for _, service := range slices.Sorted(maps.Keys(input.Layers)) {
		edit, found := getRecord[RolloutEdit](tx.View, tableRolloutEdits, input.Rollout+keySeparator+service)
		if found && !slices.ContainsFunc(edit.ReplacedLayers, func(layer Layer) bool { return layer.Rollout == "" }) {
			config := ServiceConfig{Layers: input.Layers[service]}
			edit.ReplacedLayers = append(edit.ReplacedLayers, config.ListCoveredLayers(edit.Settings)...)
			tx.putRolloutEdit(input.Rollout, edit)
		}
	}
	return none, nil
}
