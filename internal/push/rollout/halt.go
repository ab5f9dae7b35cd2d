package rollout

import (
	"slices"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// clearedHistoryLength bounds the cleared IDs that a HaltSet remembers. Forgetting one is
// safe: a delayed copy of that halt is held until the next reply clears it again.
const clearedHistoryLength = 16

// A host's presence and its request list only this many of its newest halts, so that they fit into a frame. It obeys all, and lists
// the older ones as the newer ones are cleared.
const (
	MaxConfirmedHaltCount = 16384
	maxRequestHaltCount   = 4096
)

// SelectNewestHalts returns the last maxCount of halts.
func SelectNewestHalts(halts []*twinv1.Halt, maxCount int) []*twinv1.Halt {
	return halts[max(0, len(halts)-maxCount):]
}

// CoversRollout reports whether halt is fleet-wide or names the rollout.
func CoversRollout(halt *twinv1.Halt, rolloutID string) bool {
	return halt.GetRollout() == "" || halt.GetRollout() == rolloutID
}

// HaltSet is the halts that one server, relay or host holds. A halt leaves it only by its
// ID, so the order in which halts and resumes arrive does not matter. The zero value is empty.
type HaltSet struct {
	// held is replaced and never modified, so callers may keep it.
	held    []*twinv1.Halt
	cleared []string
}

// ListHalts returns the held halts, oldest first. Callers must not modify the slice.
func (s *HaltSet) ListHalts() []*twinv1.Halt { return s.held }

// CollectKnownIDs returns the IDs of the held halts and of the recently cleared ones.
func (s *HaltSet) CollectKnownIDs() map[string]bool {
	isKnown := make(map[string]bool, len(s.held)+len(s.cleared))
	for _, halt := range s.held {
		isKnown[halt.GetId()] = true
	}
	for _, id := range s.cleared {
		isKnown[id] = true
	}
	return isKnown
}

// ListNotices returns a notice for each held halt.
func (s *HaltSet) ListNotices() []*twinv1.HaltNotice {
	notices := make([]*twinv1.HaltNotice, len(s.held))
	for index, halt := range s.held {
		notices[index] = &twinv1.HaltNotice{Halt: halt}
	}
	return notices
}

// ApplyNotice holds or clears a halt, and reports whether the held halts changed.
func (s *HaltSet) ApplyNotice(notice *twinv1.HaltNotice) bool {
	id := notice.GetHalt().GetId()
	if slices.Contains(s.cleared, id) {
		return false
	}
	index := slices.IndexFunc(s.held, func(halt *twinv1.Halt) bool { return halt.GetId() == id })
	if !notice.GetCleared() {
		if index < 0 {
			s.held = append(slices.Clip(s.held), notice.GetHalt())
			if schema.IsRestoreHalt(notice.GetHalt()) {
				s.ResetCleared()
			}
		}
		return index < 0
	}
	// Each restore of one backup starts its halts under the same IDs, so such a halt can come into force again.
	if !schema.IsRestoreHalt(notice.GetHalt()) {
		s.cleared = append(s.cleared[max(0, len(s.cleared)+1-clearedHistoryLength):], id)
	}
	if index >= 0 {
		s.held = slices.Concat(s.held[:index], s.held[index+1:])
	}
	return index >= 0
}

// ResetCleared empties the history of cleared IDs. A restored ledger accepts the IDs of the halts after its backup again,
// so a holder also calls it after it was cut off, because it may have missed the restore's halt.
func (s *HaltSet) ResetCleared() { s.cleared = nil }

// NewClearedNotice returns the notice that the resume of a halt is committed.
func NewClearedNotice(id string) *twinv1.HaltNotice {
	return &twinv1.HaltNotice{Halt: &twinv1.Halt{Id: id}, Cleared: true}
}

// BlocksPermit reports whether one of its stages does not clear a held halt that covers it.
func (s *HaltSet) BlocksPermit(permit *twinv1.Permit) bool {
	for _, stage := range permit.GetStages() {
		for _, halt := range s.held {
			if CoversRollout(halt, stage.GetRollout()) && !slices.Contains(stage.GetClearedHalts(), halt.GetId()) {
				return true
			}
		}
	}
	return false
}
