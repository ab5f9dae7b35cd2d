package replication

import (
	"fmt"
	"time"

	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

const (
	eventQueueLength = 4096
	// minFreeBytes is the free disk space below which the replica suspends itself. Pebble does not
	// survive a failed write, so the replica stops writing before one can fail.
	minFreeBytes = 64 << 20
	// scrubInterval is the period at which the checksums of the whole state are verified.
	scrubInterval = 24 * time.Hour
)

// eventLoop is the goroutine that owns the replica. It implements environment.
type eventLoop struct {
	node    *Node
	replica *replica
	// proposals and reads hold the waiting clients by sequence number.
	proposals, reads map[uint64]chan<- []byte
	// results and completedRead are delivered after the status is published, so that a released
	// client never sees an older status.
	results       []proposalResult
	completedRead uint64
	diskFull      bool
}

type proposalResult struct {
	sequence uint64
	result   []byte
}

// run handles all queued events before each advance, so that the proposals that arrive during one
// fsync share the next. The ticker drops ticks while the loop is blocked, so a stalled replica does
// not mistake its own stall for a failed leader.
func (l *eventLoop) run() (err error) {
	defer func() {
		// Raft panics on a storage error. If the store has reported it, the node stops in order.
		if l.node.Err() != nil && recover() != nil {
			err = l.node.Err()
		}
	}()
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	pending := make(chan struct{}, 1)
	pending <- struct{}{}
	for err == nil {
		select {
		case <-l.node.Done():
			return l.node.Err()
		case <-ticker.C:
			err = l.handleTick()
		case event := <-l.node.events:
			err = event(l)
		case <-pending:
		}
		for count := len(l.node.events); count > 0 && err == nil; count-- {
			err = (<-l.node.events)(l)
		}
		if err == nil && !l.diskFull {
			var hasMore bool
			if hasMore, err = l.replica.advance(); hasMore {
				wakeup.Send(pending)
			}
		}
		l.publishProgress()
	}
	l.node.config.Logger.Error("ledger replica failed", "error", err)
	return err
}

func (l *eventLoop) handleTick() error {
	freeBytes, err := l.node.store.FreeBytes()
	l.diskFull = err == nil && freeBytes < minFreeBytes
	if l.diskFull {
		return nil
	}
	return l.replica.tick()
}

// handleMessages drops the messages while the disk is full: to its peers the replica is paused.
func (l *eventLoop) handleMessages(messages []message) error {
	if l.diskFull {
		return nil
	}
	for _, m := range messages {
		if err := l.replica.step(m); err != nil {
			return err
		}
	}
	return nil
}

// publishProgress publishes the status, releases clients and notifies subscribers.
func (l *eventLoop) publishProgress() {
	status := l.replica.getStatus()
	if l.diskFull {
		status.State, status.Leader = StateDiskFull, ""
		status.WaitingFor = fmt.Sprintf("%d MiB of free space in %s", minFreeBytes>>20, l.node.config.Storage.Directory)
	}
	previous := l.node.status.Swap(&status)
	roleChanged := status.State != previous.State || status.Leader != previous.Leader || status.Term != previous.Term
	if roleChanged || status.WaitingFor != previous.WaitingFor {
		l.node.config.Logger.Info("ledger replica state", "state", status.State, "leader", status.Leader,
			"term", status.Term, "waiting_for", status.WaitingFor)
	}
	for _, completed := range l.results {
		if done := l.proposals[completed.sequence]; done != nil {
			done <- completed.result
			delete(l.proposals, completed.sequence)
		}
	}
	l.results = nil
	for sequence, done := range l.reads {
		if sequence <= l.completedRead {
			close(done)
			delete(l.reads, sequence)
		}
	}
	if roleChanged || status.AppliedIndex != previous.AppliedIndex {
		l.node.subscriptions.notify(&l.replica.changedTables, roleChanged)
		l.replica.changedTables = storage.TableSet{}
	}
}

func (l *eventLoop) sendMessage(to int, data []byte) {
	select {
	case l.node.outboxes[to] <- data:
	default: // The protocol tolerates message loss.
	}
}

func (l *eventLoop) startTransfer(donor int) {
	n := l.node
	n.workers.Go(func() {
		staged, err := n.downloadState(donor)
		if err != nil {
			n.config.Logger.Warn("ledger state transfer failed", "peer", n.config.Peers[donor], "error", err)
			n.sleep(transferRetryDelay)
		}
		n.enqueueEvent(n.lifetime, func(loop *eventLoop) error { return loop.replica.finishTransfer(staged) })
	})
}

func (l *eventLoop) completeProposal(sequence uint64, result []byte) {
	l.results = append(l.results, proposalResult{sequence, result})
}

func (l *eventLoop) completeReads(sequence uint64) { l.completedRead = sequence }

// sleep waits for duration and reports whether the node is still running.
func (n *Node) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-n.Done():
		return false
	}
}

// scrubPeriodically reads the whole state, so that corruption of rarely read blocks is repaired
// before it accumulates on a majority. The store reports a checksum failure by stopping the node.
func (n *Node) scrubPeriodically() {
	for n.sleep(scrubInterval) {
		if err := n.store.VerifyChecksums(n.lifetime); err != nil {
			n.config.Logger.Error("ledger scrub failed", "error", err)
		}
	}
}
