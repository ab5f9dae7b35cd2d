// Package legacy holds the records of the live push of ledger versions 1 to 3, and the rules that apply their commands.
// Old logs and backups replay through it, and the migration and the history of old rollouts read its tables.
//
// It is frozen: replicas of two releases must write the same bytes for one entry. Nothing proposes its commands.
package legacy

// Handler applies the input of an entry, which decode reads strictly.
type Handler = func(tx *Transaction, decode func(input any) error) (output any, err error)

// Handlers holds the commands of versions 2 and 3 by their kind.
var Handlers = map[string]Handler{
	"abort_rollout":            newHandler(applyAbortRollout),
	"adopt_config":             newHandler(applyAdopt),
	"advance_rollout":          newHandler(applyAdvanceRollout),
	"expire_corrections":       newHandler(applyExpireCorrections),
	"record_catch_up_verdicts": newHandler(applyRecordCatchUpVerdicts),
	"record_mix_verdict":       newHandler(applyRecordMixVerdict),
	"recover_adopted_layers":   newHandler(applyRecoverLayers),
	"revert_rollout":           newHandler(applyRevertRollout),
	"start_rollout":            newHandler(applyStartRollout),
	"update_hosts":             newHandler(applyUpdateHosts),
}

func newHandler[Input, Output any](apply func(*Transaction, Input) (Output, error)) Handler {
	return func(tx *Transaction, decode func(any) error) (any, error) {
		var input Input
		if err := decode(&input); err != nil {
			return nil, err
		}
		return apply(tx, input)
	}
}
