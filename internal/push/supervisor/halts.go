package supervisor

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

const haltRetryInterval = 250 * time.Millisecond

// HoldHalt broadcasts a valid halt at once and refuses the permits that it stops. Run
// proposes it until it commits. It reports whether the halt is new to this server.
func (h *Hub) HoldHalt(halt ledger.HaltRecord) (isNew bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isNew = h.broadcastNotice(&twinv1.HaltNotice{Halt: halt.GetHalt()}); isNew {
		h.uncommitted[halt.ID] = halt
		wakeup.Send(h.haltArrivals)
	}
	return isNew
}

// holdReportedHalts holds those of a relay's or a host's halts that the local replica lacks, which needs no majority.
// If the replica lags behind the resume of one, followLedger clears it again.
func (h *Hub) holdReportedHalts(halts []*twinv1.Halt) {
	for _, halt := range halts {
		isCommitted := false
		err := h.ledger.ReadLocal(func(view *ledger.View) error {
			_, isCommitted = view.GetHalt(halt.GetId())
			return schema.ValidateHalt(halt)
		})
		if err == nil && !isCommitted {
			h.HoldHalt(schema.NewRecoveredHalt(halt))
		}
	}
}

// broadcastNotice needs h.mutex. It reports whether the notice changed the held halts.
func (h *Hub) broadcastNotice(notice *twinv1.HaltNotice) bool {
	if !h.halts.ApplyNotice(notice) {
		return false
	}
	for session := range h.sessions {
		session.conn.SendMessage(&twinv1.WatchResponse{Notices: []*twinv1.HaltNotice{notice}})
	}
	return true
}

// ListHalts returns the halts that this server holds, committed or not.
func (h *Hub) ListHalts() []*twinv1.Halt {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.halts.ListHalts()
}

// Run exchanges halts with the ledger, and gives the store the hosts' presences, until ctx ends.
func (h *Hub) Run(ctx context.Context) {
	var following sync.WaitGroup
	defer following.Wait()
	defer close(h.stopped)
	following.Go(func() { h.followConnections(ctx) })
	changed, unsubscribe := h.ledger.Subscribe(ledger.TableHalts)
	defer unsubscribe()
	for {
		for _, halt := range h.followLedger() {
			attempt, cancel := context.WithTimeout(ctx, ledgerTimeout)
			if _, err := h.ledger.SaveHalt(attempt, halt); err != nil && ctx.Err() == nil {
				h.logger.Warn("halt is broadcast but not committed", "halt", halt.ID, "error", err)
			}
			cancel()
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-h.haltArrivals:
		case <-time.After(haltRetryInterval):
		}
	}
}

// followLedger holds and clears halts as the local replica has them, and returns the held
// halts that it lacks. The replica may lag: a resume that it shows is committed all the same.
func (h *Hub) followLedger() []ledger.HaltRecord {
	var committed []ledger.HaltRecord
	err := h.ledger.ReadLocal(func(view *ledger.View) error {
		committed = view.ListHalts()
		for _, held := range h.ListHalts() {
			if record, _ := view.GetHalt(held.GetId()); record.IsCleared {
				committed = append(committed, record)
			}
		}
		return nil
	})
	if err != nil {
		committed = nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, record := range committed {
		h.broadcastNotice(&twinv1.HaltNotice{Halt: record.GetHalt(), Cleared: record.IsCleared})
		delete(h.uncommitted, record.ID)
	}
	return slices.Collect(maps.Values(h.uncommitted))
}
