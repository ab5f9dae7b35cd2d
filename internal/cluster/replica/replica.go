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

// Replica is one server's ledger replica.
type Replica struct {
	*ledger.Ledger
	// Address is the server's advertised host:port.
	Address string
	// Draining is closed when the server's shutdown begins.
	Draining <-chan struct{}
	// policy caches the revision that was decoded last.
	policy atomic.Pointer[Policy]
}

// ReadWithTimeout makes a linearizable read within Timeout.
func (r *Replica) ReadWithTimeout(ctx context.Context, read func(*ledger.View) error) error {
	return r.CallWithTimeout(ctx, func(ctx context.Context) error { return r.Read(ctx, read) })
}

// CallWithTimeout bounds call by Timeout. It fails at once while this replica
// is recovering, so that the client tries another server.
func (r *Replica) CallWithTimeout(ctx context.Context, call func(context.Context) error) error {
	if status := r.GetStatus(); status.WaitingFor != "" && status.Leader == "" {
		return api.Errorf(api.CodeUnavailable, "the ledger replica of %s is %s; it waits for %s", r.Address, status.State, status.WaitingFor)
	}
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	return call(ctx)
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
