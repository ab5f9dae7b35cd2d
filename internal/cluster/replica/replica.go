// Package replica gives the parts of a server their access to its ledger replica: calls with a timeout,
// the decoded policy, and the term in which the server leads.
package replica

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// Timeout bounds one ledger read or command. It outlasts an election.
const Timeout = 3 * time.Second

// A command may wait for two fsyncs of the leader and two of a follower, and a disk is stalled only from 2 s. So slowDiskTimeout
// replaces Timeout for slowDiskPeriod after a call that has needed more although one leader was known throughout.
const (
	slowDiskTimeout = 10 * time.Second
	slowDiskPeriod  = time.Minute
)

// Replica is one server's ledger replica.
type Replica struct {
	*ledger.Ledger
	// Address is the server's advertised host:port.
	Address string
	// Draining is closed when the server's shutdown begins.
	Draining <-chan struct{}
	// policy caches the revision that was decoded last.
	policy atomic.Pointer[Policy]
	// slowCallAt is nil until a call has outlasted Timeout under one leader.
	slowCallAt atomic.Pointer[time.Time]
}

// GetTimeout returns the timeout of the next ledger call.
func (r *Replica) GetTimeout() time.Duration {
	if at := r.slowCallAt.Load(); at != nil && time.Since(*at) < slowDiskPeriod {
		return slowDiskTimeout
	}
	return Timeout
}

// ReadWithTimeout makes a linearizable read within GetTimeout.
func (r *Replica) ReadWithTimeout(ctx context.Context, read func(*ledger.View) error) error {
	return r.CallWithTimeout(ctx, func(ctx context.Context) error { return r.Read(ctx, read) })
}

// CallWithTimeout bounds call by GetTimeout. It fails at once while this replica
// is recovering, so that the client tries another server.
func (r *Replica) CallWithTimeout(ctx context.Context, call func(context.Context) error) error {
	status, startedAt := r.GetStatus(), time.Now()
	if status.WaitingFor != "" && status.Leader == "" {
		return api.Errorf(api.CodeUnavailable, "the ledger replica of %s is %s; it waits for %s", r.Address, status.State, status.WaitingFor)
	}
	timeout := r.GetTimeout()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := call(ctx)
	wasSlow := time.Since(startedAt) >= Timeout && (err != nil || timeout > Timeout)
	if later := r.GetStatus(); wasSlow && later.Leader != "" && later.Term == status.Term {
		r.slowCallAt.Store(new(time.Now()))
	}
	return err
}

// CheckNotDraining returns an error once Draining is closed.
func (r *Replica) CheckNotDraining() error {
	select {
	case <-r.Draining:
		return api.Errorf(api.CodeUnavailable, "server %s is shutting down", r.Address)
	default:
		return nil
	}
}
