package gate

import (
	"fmt"

	"github.com/kobaltline/twin/internal/push/plan"
)

// RejectOversizedProposal is FinishProposal for a decision that exceeds the ledger's size limit, and would do so again. A stage is
// planned again with half of its hosts, as are all others until one has started. Any other step fails for good.
func (g *Gate) RejectOversizedProposal(decision *plan.Decision, cause error) {
	switch e := g.proposed; {
	case decision.Charge != nil && len(decision.Charge.Stage.Writes) > 1:
		if g.maxWriteCount = len(decision.Charge.Stage.Writes) / 2; e != nil {
			e.step, e.rehearsal = nil, nil
		}
	case e != nil && e.rehearsal != nil:
		e.rehearsal.result = &Result{Failure: fmt.Sprintf("the ledger cannot store its records: %v", cause), IsFinal: true}
	}
	g.FinishProposal(OutcomeRefused)
}
