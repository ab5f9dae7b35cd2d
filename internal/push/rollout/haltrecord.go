package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// HaltRecord is the ledger's record of one halt. It is never deleted, so a delayed copy of
// a cleared halt changes nothing.
type HaltRecord struct {
	ID string `json:"id"`
	// Rollout is empty for a fleet-wide halt.
	Rollout   string    `json:"rollout,omitempty"`
	CreatedBy string    `json:"created_by"`
	CreatedAt time.Time `json:"created_at"`
	IsCleared bool      `json:"cleared,omitempty"`
	// RevertedRollouts holds the rollouts whose reverse direction a revert has exempted.
	RevertedRollouts []string `json:"reverted_rollouts,omitempty"`
}

// GetHalt returns the record's wire form.
func (h *HaltRecord) GetHalt() *twinv1.Halt {
	return &twinv1.Halt{Id: h.ID, Rollout: h.Rollout, CreatedBy: h.CreatedBy}
}

// NewRecoveredHalt returns the record of a halt that no server had committed. Its author is not authenticated.
func NewRecoveredHalt(halt *twinv1.Halt) HaltRecord {
	const suffix = " (as a relay or an agent reports)"
	author := fmt.Sprintf("%.80s%s", cmp.Or(strings.TrimSuffix(halt.GetCreatedBy(), suffix), "unknown"), suffix)
	return HaltRecord{ID: halt.GetId(), Rollout: halt.GetRollout(), CreatedBy: author}
}

// StopsRollout reports whether the halt stops r in r's current direction.
func (h *HaltRecord) StopsRollout(r *Rollout) bool {
	isExempt := h.IsCleared || r.IsReversing && slices.Contains(h.RevertedRollouts, r.ID)
	return !isExempt && CoversRollout(h.GetHalt(), r.ID)
}
