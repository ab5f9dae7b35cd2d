package server

import (
	"context"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// describeRehearsalEdits returns the old and new values of an ended rehearsal. They come from its snapshot,
// so there are none once that is deleted, and a verdict stays readable without them.
func (s *Server) describeRehearsalEdits(ctx context.Context, id string) []api.KeyEdit {
	var record *rehearsalRecord
	isStored := false
	err := s.ledger.ReadLocal(func(view *ledger.View) (err error) {
		record, err = readRehearsal(view, id)
		if err == nil {
			_, isStored = view.GetSnapshot(record.Snapshot)
		}
		return err
	})
	if err != nil || !isStored {
		return nil
	}
	change, decodeError := record.decodeChange()
	pinned, err := s.topologies.getTopology(ctx, record.Snapshot)
	if decodeError != nil || err != nil {
		return nil
	}
	edits, err := s.resolveEdits(ctx, pinned, change)
	if err != nil {
		s.logger.Warn("cannot resolve the edits of a rehearsal", "rehearsal", id, "error", err)
	}
	return edits.Describe(&pinned.Config)
}
