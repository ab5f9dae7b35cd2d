package ledger

import (
	"context"

	"github.com/kobaltline/twin/internal/push/rollout"
)

type explainedHalt struct {
	Halt  rollout.HaltRecord `json:"halt"`
	Cause string             `json:"cause"`
}

var explainedHaltCommand = defineCommand("explained_halt", version4, applyExplainedHalt)

// SaveExplainedHalt is SaveHalt for a halt whose event in the history has cause as its detail. Before version4 it has none.
func (l *Ledger) SaveExplainedHalt(ctx context.Context, halt rollout.HaltRecord, cause string) error {
	isSupported := false
	err := l.ReadUnrecovered(func(view *View) error {
		isSupported = view.HasVersion4()
		return nil
	})
	if err == nil && isSupported {
		_, err = explainedHaltCommand.executeIdempotent(ctx, l, explainedHalt{halt, cause})
	} else if err == nil {
		_, err = l.SaveHalt(ctx, halt)
	}
	return err
}

func applyExplainedHalt(tx *transaction, input explainedHalt) (rollout.HaltRecord, error) {
	return tx.recordHalt(input.Halt, input.Cause)
}
