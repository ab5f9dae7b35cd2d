package document

import (
	"cmp"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// ConvertEvent returns the API's form of an event of the history.
func ConvertEvent(event ledger.Event) api.HistoryEvent {
	return api.HistoryEvent{
		Sequence: event.Sequence, Time: event.Time, Action: string(event.Kind), Actor: cmp.Or(event.Actor, ledger.AutomaticActor),
		Rollout: event.Rollout, Rehearsal: event.Rehearsal, Halt: event.Halt, Detail: event.Detail,
	}
}
