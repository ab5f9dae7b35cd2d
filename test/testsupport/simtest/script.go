package simtest

import (
	"encoding/binary"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/wire"
)

// ScriptedLP is an LP for hand-written scenarios. Its state is Value and Timer.
type ScriptedLP struct {
	Value int64
	// Timer is reset to sim.Never before the step in which it expires.
	Timer  sim.Time
	OnStep func(lp *ScriptedLP, ctx *sim.Context, inbox []sim.Event)
}

// NewScriptedModel returns a model whose LPs start as copies of lps.
func NewScriptedModel(endTime sim.Time, lps ...ScriptedLP) sim.Model {
	return sim.Model{LPCount: len(lps), EndTime: endTime, NewLP: func(id sim.LPID) sim.LP { return new(lps[id]) }}
}

// Step implements sim.LP.
func (lp *ScriptedLP) Step(ctx *sim.Context, inbox []sim.Event) {
	if lp.Timer == ctx.Now() {
		lp.Timer = sim.Never
	}
	lp.OnStep(lp, ctx, inbox)
}

// WakeTime implements sim.LP.
func (lp *ScriptedLP) WakeTime() sim.Time { return lp.Timer }

// AppendState implements sim.LP.
func (lp *ScriptedLP) AppendState(buffer []byte) []byte {
	return wire.AppendUint(binary.AppendVarint(buffer, lp.Value), lp.Timer)
}

// RestoreState implements sim.LP.
func (lp *ScriptedLP) RestoreState(state []byte) error {
	reader := wire.NewReader(state)
	lp.Value, lp.Timer = reader.ReadInt(), sim.ReadTime(&reader)
	return reader.Finish()
}
