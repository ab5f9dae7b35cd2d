// Package relay implements `twin relay`: it fans halts and invitations out to agents, and
// batches their permit requests. It keeps nothing on disk, and can withhold a permit but
// neither creates nor extends one.
package relay

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/pushlink"
	"github.com/kobaltline/twin/internal/rpc/trustlink"
)

const (
	retryDelay      = 100 * time.Millisecond
	warningInterval = 5 * time.Second
)

// Config configures a relay.
type Config struct {
	// Address names the relay in the cluster's status.
	Address  string
	Servers  []string
	Identity *pki.Identity
	Logger   *slog.Logger
	// DataDirectory is empty if the relay stores nothing.
	DataDirectory string
}

// Relay connects agents to the servers.
type Relay struct {
	config            Config
	metrics           *metrics
	requests          *queue[*stream]
	enrollmentLimiter *rate.Limiter
	// These record any message of a server, and one of a server that knows a leader.
	serverContact, majorityContact contact
	leaderContact                  leaderContact
	agentWarnings, serverWarnings  rate.Sometimes

	// haltMutex guards the path of a halt, which shares no lock with presence updates.
	haltMutex   sync.RWMutex
	halts       rollout.HaltSet
	connections map[*connection]bool
	// watches holds the direct links to the servers.
	watches map[*link.Conn]bool
	// revocations is the latest trustlink.Update.ForAgents.
	revocations []byte

	presence presenceTable
}

// New returns a relay that is not yet serving.
func New(config Config) *Relay {
	r := &Relay{
		config: config, requests: newQueue[*stream](), connections: map[*connection]bool{}, watches: map[*link.Conn]bool{},
		presence:          presenceTable{updates: newQueue[presenceUpdate](), hosts: map[string][]*stream{}, subscribers: map[*subscription]bool{}},
		enrollmentLimiter: newEnrollmentLimiter(),
		agentWarnings:     rate.Sometimes{Interval: warningInterval}, serverWarnings: rate.Sometimes{Interval: warningInterval},
	}
	r.metrics = newMetrics(r)
	r.serverContact.recordMessage()
	r.majorityContact.recordMessage()
	r.leaderContact.recordMessage()
	return r
}

// Serve accepts agents until ctx ends. It then sends what is queued for them, and closes the
// listener and every connection.
func (r *Relay) Serve(ctx context.Context, listener net.Listener) {
	var running sync.WaitGroup
	defer running.Wait()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for _, address := range r.config.Servers {
		running.Go(func() { r.maintainWatch(ctx, address) })
	}
	running.Go(func() { r.maintainLeaderWatch(ctx) })
	running.Go(func() { r.presence.applyUpdates(ctx) })
	running.Go(func() { r.forwardRequests(ctx) })
	running.Go(func() { r.reportIsolation(ctx) })
	archive := trustlink.NewRevocationArchive(r.config.Identity, r.config.Servers, r.config.DataDirectory, r.config.Logger)
	running.Go(func() { archive.Run(ctx) })
	running.Go(func() {
		trustlink.FollowServers(ctx, r.config.Identity, r.config.Servers, r.config.Logger, func(update trustlink.Update) {
			r.publishRevocations(update)
			archive.ReceiveUpdate(update)
		})
	})
	tlsConfig := r.newTLSConfig()
	r.config.Logger.Info("relay started", "address", r.config.Address, "servers", r.config.Servers)
	admission := link.NewAdmission()
	for {
		admission.WaitForCPU(ctx)
		accepted, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			r.agentWarnings.Do(func() { r.config.Logger.Warn("cannot accept a connection", "error", err) })
			time.Sleep(retryDelay)
			continue
		}
		if link.IsDialAbandoned(accepted, pushlink.AgentConfig) {
			_ = accepted.Close() // The agent dials again if it still needs a link.
			continue
		}
		running.Go(func() {
			conn, err := link.Accept(ctx, accepted, tlsConfig, pushlink.AgentConfig)
			if err == nil {
				err = r.serveConnection(ctx, conn)
			}
			if ctx.Err() == nil && err != nil {
				r.agentWarnings.Do(func() {
					r.config.Logger.Warn("agent connection ended", "peer", accepted.RemoteAddr().String(), "error", err)
				})
			}
		})
	}
}
