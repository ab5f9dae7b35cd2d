package replication

import (
	"fmt"
	"time"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

const (
	// stallTimeout exceeds the election timeout, so the peers of a stalled leader have already replaced it.
	stallTimeout       = 2 * time.Second
	stallCheckInterval = 250 * time.Millisecond
)

// detectStalls publishes StateStalled while the event loop is blocked, which in practice is in an fsync.
// The server then gives up its workers and relays, which would otherwise stay with a deposed leader.
// It counts checks and not time, so that the pause of the whole process is not a stall.
func (n *Node) detectStalls() {
	var previous *Status
	var stalledFor time.Duration
	for n.sleep(stallCheckInterval) {
		// The loop publishes a new pointer at least every tick.
		current := n.status.Load()
		if current != previous || current.State == StateStalled {
			previous, stalledFor = current, 0
			continue
		}
		stalledFor += stallCheckInterval
		if stalledFor < stallTimeout {
			continue
		}
		stalled := *current
		stalled.State, stalled.Leader = StateStalled, ""
		stalled.WaitingFor = fmt.Sprintf("a write to %s, which has taken over %v", n.config.Storage.Directory, stallTimeout)
		if n.status.CompareAndSwap(current, &stalled) {
			n.subscriptions.notify(&storage.TableSet{}, true)
			n.config.Logger.Error("ledger replica is stalled", "waiting_for", stalled.WaitingFor)
		}
	}
}

// ProbeDisk makes the event loop sync a write, so that an idle replica also detects a stalled disk. It does not block.
func (n *Node) ProbeDisk() {
	if !n.isProbeQueued.CompareAndSwap(false, true) {
		return
	}
	go n.enqueueEvent(n.lifetime, func(loop *eventLoop) error {
		defer n.isProbeQueued.Store(false)
		if loop.diskFull {
			return nil
		}
		return n.store.Save(n.store.Metadata(), nil)
	})
}
