// Package replication replicates a deterministic state machine over 2f+1 replicas with etcd raft.
//
// It adds a recovery barrier to Raft, so that acknowledged commands survive up to f replicas that
// return at the same time with old, empty or corrupt disks. The protocol is a step function
// (replica); Node drives it with a clock and an HTTP transport.
package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

const (
	// MaxCommandBytes is the size limit of one command.
	MaxCommandBytes = 16 << 20
	maxReplicaCount = 9
	// closeTimeout bounds Close, because a reader may be blocked on a slow client.
	closeTimeout = 10 * time.Second
)

var (
	// ErrUnavailable means that no majority answered before the context ended, or that the replica
	// is recovering or stopped. A proposed command may still commit.
	ErrUnavailable = errors.New("ledger is unavailable")
	errClosed      = errors.New("replica is closed")
)

// ApplyFunc applies one committed command to batch and returns its result. It must be deterministic,
// and must tolerate a command that was committed more than once. An error stops the replica.
type ApplyFunc func(batch *storage.Batch, command []byte) (result []byte, err error)

// Config configures a Node.
type Config struct {
	// Storage locates the store. Start sets its Logger, ReplaceCorrupt and OnFailure.
	Storage storage.Options
	// Peers lists the host:port of all replicas, and Index is this replica's position in it.
	Peers  []string
	Index  int
	Client *http.Client
	Logger *slog.Logger
	Apply  ApplyFunc
	// SupportedVersion tells the peers which commands Apply supports.
	SupportedVersion int
}

// Node is a running replica. It is safe for concurrent use.
type Node struct {
	config Config
	store  *storage.Store
	// lifetime ends, with the reason as its cause, when the node stops.
	lifetime context.Context
	stop     context.CancelCauseFunc
	workers  sync.WaitGroup
	// closed is closed after the store, whose error is in closeErr.
	closed   chan struct{}
	closeErr error

	// events holds the inputs of the event loop.
	events chan func(*eventLoop) error
	// outboxes holds the encoded messages for each peer.
	outboxes      []chan []byte
	status        atomic.Pointer[Status]
	subscriptions subscriptions
	// pendingRecovery holds the argument of SetPendingRecovery.
	pendingRecovery atomic.Value
	isProbeQueued   atomic.Bool
}

// Start opens the store and starts the replica in the recovering state.
func Start(config Config) (*Node, error) {
	if count := len(config.Peers); count%2 == 0 || count > maxReplicaCount {
		return nil, fmt.Errorf("replica count %d must be odd and at most %d", count, maxReplicaCount)
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	n := &Node{config: config, closed: make(chan struct{}), events: make(chan func(*eventLoop) error, eventQueueLength)}
	n.lifetime, n.stop = context.WithCancelCause(context.Background())
	for range config.Peers {
		n.outboxes = append(n.outboxes, make(chan []byte, outboxLength))
	}
	// A fatal storage error blocks the goroutine that hits it, so the caller's must not write.
	started := make(chan error, 1)
	go func() { started <- n.startWorkers() }()
	select {
	case err := <-started:
		if err == nil {
			return n, nil
		}
		n.stop(err)
	case <-n.Done():
	}
	return nil, n.Err()
}

func (n *Node) startWorkers() (err error) {
	options := n.config.Storage
	options.Logger, options.OnFailure = n.config.Logger, n.stop
	options.ReplaceCorrupt = len(n.config.Peers) > 1 // A single replica has no peer to recover from.
	if n.store, err = storage.Open(options); err != nil {
		return err
	}
	loop := &eventLoop{node: n, proposals: map[uint64]chan<- []byte{}, reads: map[uint64]chan<- []byte{}}
	if loop.replica, err = newReplica(n.config, n.store, loop, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))); err != nil {
		return errors.Join(err, n.store.Close())
	}
	n.status.Store(new(loop.replica.getStatus()))
	n.workers.Go(func() { n.stop(loop.run()) })
	n.workers.Go(n.scrubPeriodically)
	n.workers.Go(n.detectStalls)
	n.workers.Go(func() { n.compareHashesPeriodically(&loop.replica.stateHashes) })
	for peer := range n.config.Peers {
		if peer != n.config.Index {
			n.workers.Go(func() { n.sendMessages(peer) })
		}
	}
	go func() {
		n.workers.Wait()
		n.closeErr = n.store.Close()
		close(n.closed)
	}()
	return nil
}

// Close stops the replica and closes its store.
func (n *Node) Close() error {
	n.stop(errClosed)
	if errors.Is(n.Err(), storage.ErrWriteFailed) {
		return n.Err() // Pebble cannot be closed after a failed write.
	}
	select {
	case <-n.closed:
		return n.closeErr
	case <-time.After(closeTimeout):
		return fmt.Errorf("ledger store did not close within %s", closeTimeout)
	}
}

// Done is closed when the replica stops.
func (n *Node) Done() <-chan struct{} { return n.lifetime.Done() }

// Err returns why the replica stopped, or nil while it runs.
func (n *Node) Err() error { return context.Cause(n.lifetime) }

// GetStatus returns the state of this replica without blocking.
func (n *Node) GetStatus() Status {
	status := *n.status.Load()
	status.SupportedVersion = n.config.SupportedVersion
	if err := n.Err(); err != nil {
		status.State, status.Leader, status.WaitingFor = StateStopped, "", "a restart: "+err.Error()
	}
	return status
}

// Propose returns the result of command once a majority has synced it and this replica has applied
// it. It retries until ctx ends. command must not exceed MaxCommandBytes.
func (n *Node) Propose(ctx context.Context, command []byte) ([]byte, error) {
	var sequence uint64
	return n.waitForRequest(ctx, func(loop *eventLoop, done chan<- []byte) {
		sequence = loop.replica.propose(command)
		loop.proposals[sequence] = done
	}, func(loop *eventLoop) {
		loop.replica.cancelProposal(sequence)
		delete(loop.proposals, sequence)
	})
}

// WaitForReadIndex returns once this replica has applied every command that committed before the call.
func (n *Node) WaitForReadIndex(ctx context.Context) error {
	var sequence uint64
	_, err := n.waitForRequest(ctx, func(loop *eventLoop, done chan<- []byte) {
		sequence = loop.replica.requestRead()
		loop.reads[sequence] = done
	}, func(loop *eventLoop) { delete(loop.reads, sequence) })
	return err
}

// waitForRequest runs start on the event loop and waits for its result. If ctx ends first, cancel
// runs on the event loop.
func (n *Node) waitForRequest(ctx context.Context, start func(*eventLoop, chan<- []byte), cancel func(*eventLoop)) ([]byte, error) {
	done := make(chan []byte, 1)
	isStalled := n.status.Load().State == StateStalled
	if ctx.Err() == nil && !isStalled && n.enqueueEvent(ctx, func(loop *eventLoop) error { start(loop, done); return nil }) {
		select {
		case result := <-done:
			return result, nil
		case <-ctx.Done():
			go n.enqueueEvent(n.lifetime, func(loop *eventLoop) error { cancel(loop); return nil })
		case <-n.Done():
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("%w: %w", n.newUnavailableError(), err)
	}
	return nil, n.newUnavailableError()
}

func (n *Node) enqueueEvent(ctx context.Context, event func(*eventLoop) error) bool {
	select {
	case n.events <- event:
		return true
	case <-ctx.Done():
	case <-n.Done():
	}
	return false
}

func (n *Node) newUnavailableError() error {
	status := n.GetStatus()
	return fmt.Errorf("%w: replica %s (%s) is waiting for %s", ErrUnavailable, status.Address, status.State,
		cmp.Or(status.WaitingFor, "a majority of replicas"))
}

// ReadLocal calls read with this replica's applied state, unless the replica is recovering or stopped.
func (n *Node) ReadLocal(read func(*storage.Reader) error) error {
	switch n.GetStatus().State {
	case StateRecovering, StateDiskFull, StateStalled, StateStopped:
		return n.newUnavailableError()
	}
	return n.ReadUnrecovered(read)
}

// ReadUnrecovered calls read with the state on this replica's disk, which may be old or empty.
func (n *Node) ReadUnrecovered(read func(*storage.Reader) error) error {
	err := n.store.Read(read)
	if errors.Is(err, storage.ErrClosed) {
		return n.newUnavailableError()
	}
	return err
}
