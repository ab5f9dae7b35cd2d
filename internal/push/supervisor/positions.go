package supervisor

import (
	"context"
	"fmt"
	"slices"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/store/ledger"
)

var errLossUncommitted = fmt.Errorf("%w: the halt for lost commands has not committed yet", ledger.ErrUnavailable)

// haltIfLost holds a fleet-wide halt and returns true if view lacks a position that witness has seen, until that halt
// has committed. The witness must get no later position before then.
func (h *Hub) haltIfLost(view *ledger.View, witness string, positions []*twinv1.LedgerPosition) bool {
	halt, isLost := h.ledger.FindLoss(view, witness, positions)
	if isLost && h.HoldHalt(halt) {
		h.logger.Error("the ledger lacks committed commands: a majority of the servers has started from old disks", "witness", witness, "halt", halt.ID)
	}
	return isLost
}

// haltIfAnyLost is haltIfLost for the hosts of requests. It usually reads only the highest index of each epoch.
func (h *Hub) haltIfAnyLost(view *ledger.View, requests []*twinv1.PermitRequest) bool {
	highestByEpoch := map[uint64]*twinv1.LedgerPosition{}
	for _, request := range requests {
		for _, position := range request.GetPositions() {
			if position.GetIndex() >= highestByEpoch[position.GetEpoch()].GetIndex() {
				highestByEpoch[position.GetEpoch()] = position
			}
		}
	}
	for _, highest := range highestByEpoch {
		if !view.HasPosition(highest) {
			return slices.ContainsFunc(requests, func(request *twinv1.PermitRequest) bool {
				return h.haltIfLost(view, request.GetHost(), request.GetPositions())
			})
		}
	}
	return false
}

// ComparePositions returns nil once the ledger has the positions that witness has seen, or a committed halt for their loss.
func (h *Hub) ComparePositions(ctx context.Context, witness string, positions []*twinv1.LedgerPosition) error {
	return h.ledger.Read(ctx, func(view *ledger.View) error {
		if h.haltIfLost(view, witness, positions) {
			return errLossUncommitted
		}
		return nil
	})
}
