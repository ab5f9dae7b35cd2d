// Package server implements `twin server`: one TLS port that serves the client API, the other nodes' links and the
// other servers. It authenticates, decodes and forwards requests, and wires the packages that answer them.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kobaltline/twin/internal/base/lastseen"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/cluster/catalog"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/halts"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/cluster/rollouts"
	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/cluster/signin"
	"github.com/kobaltline/twin/internal/cluster/trust"
	"github.com/kobaltline/twin/internal/cluster/webhook"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/recordstore"
	"github.com/kobaltline/twin/internal/push/supervisor"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/store/blobstore"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	// DefaultQueueCapacity lets a lone submitter queue 256 rehearsals.
	DefaultQueueCapacity = 1024
	// DefaultAuditInterval keeps audits below a tenth of one core at the reference size.
	DefaultAuditInterval = time.Minute

	drainTimeout        = 5 * time.Second
	readHeaderTimeout   = 10 * time.Second
	idleTimeout         = 2 * time.Minute
	maxHeaderBytes      = 32 << 10
	peerConnectionCount = 32
	// net/http scans a connection's open streams for each frame that it writes. A client with more long polls opens another connection.
	maxConcurrentStreams = 512
)

// Config configures a server.
type Config struct {
	DataDirectory string
	// Address is the advertised host:port, and is an element of Peers.
	Address string
	// Peers lists all servers, in the same order on each of them.
	Peers    []string
	Identity *pki.Identity
	Logger   *slog.Logger
	// QueueCapacity bounds the unfinished rehearsals; zero selects DefaultQueueCapacity.
	QueueCapacity int
	// AuditInterval is the idle time before each audit of a saved verdict; zero disables audits.
	AuditInterval time.Duration
	Webhook       webhook.Receiver
	// ClientSecret authenticates the cluster to the policy's first identity provider. It is empty for a public client.
	ClientSecret string
}

// Server holds what the request handlers share.
type Server struct {
	config Config
	logger *slog.Logger
	ledger *replica.Replica
	blobs  *blobstore.Store
	push   *recordstore.Store
	hub    *supervisor.Hub

	catalog  *catalog.Catalog
	rollouts *rollouts.Service
	halts    *halts.Service
	trust    *trust.Service

	rateLimits       rateLimits
	signInCodes      signInCodes
	providers        *signin.Providers
	exchangeLimiter  *rate.Limiter
	seenWorkers      lastseen.Table
	metrics          *metrics
	peerClient       *http.Client
	forwardTransport *http.Transport
	// invalidTokenLimits has only the empty submitter.
	invalidTokenLimits rateLimits
	// leaderState is nil unless this server leads.
	leaderState atomic.Pointer[leaderState]
	// leaderChanges fires when the known leader or the leaderState may have changed.
	leaderChanges wakeup.Broadcast
	// draining is closed when shutdown begins.
	draining <-chan struct{}
	// activeRequestCount counts the client requests in flight.
	activeRequestCount atomic.Int64
}

// Run serves listener until ctx ends or the ledger replica fails. It then refuses
// new requests, finishes those in flight, and closes the listener and the stores.
func Run(ctx context.Context, config Config, listener net.Listener) error {
	defer listener.Close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	s, err := openServer(config, ctx.Done())
	if err != nil {
		return err
	}
	httpServer := s.newHTTPServer()
	serveErrors := make(chan error, 1)
	var background sync.WaitGroup
	background.Go(func() { serveErrors <- httpServer.ServeTLS(listener, "", "") })
	background.Go(func() { s.blobs.Maintain(ctx, s.ledger.Ledger) })
	background.Go(func() { s.push.Run(ctx) })
	background.Go(func() { s.hub.Run(ctx) })
	background.Go(func() { s.catalog.FollowRecordings(ctx) })
	background.Go(func() { s.followLeadership(ctx) })
	background.Go(func() { s.followWorkerAddresses(ctx) })
	background.Go(func() { s.followProviders(ctx) })
	background.Go(func() { s.trust.FollowTrust(ctx) })
	s.logger.Info("server started", "address", config.Address, "peers", config.Peers)

	select {
	case <-ctx.Done():
	case err = <-serveErrors:
	case <-s.ledger.Done():
		err = fmt.Errorf("the ledger replica stopped: %w", s.ledger.Err())
	}
	stop()
	s.drainRequests(httpServer)
	background.Wait()
	return errors.Join(err, s.close())
}

// newPeerClient returns an HTTP/1.1 client, so that a bulk transfer has its own
// connection and never delays a Raft message.
func newPeerClient(identity *pki.Identity) *http.Client {
	tlsConfig := identity.ClientTLS(pki.RoleServer)
	tlsConfig.NextProtos = []string{"http/1.1"}
	transport := client.NewTransport(tlsConfig)
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(true)
	transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost = 0, peerConnectionCount
	return &http.Client{Transport: transport}
}

func openServer(config Config, draining <-chan struct{}) (s *Server, err error) {
	config.QueueCapacity = cmp.Or(config.QueueCapacity, DefaultQueueCapacity)
	s = &Server{
		config: config, logger: config.Logger, draining: draining,
		providers: signin.NewProviders(config.DataDirectory, config.ClientSecret), exchangeLimiter: newExchangeLimiter(),
		peerClient: newPeerClient(config.Identity), forwardTransport: client.NewTransport(config.Identity.ClientTLS(pki.RoleServer)),
	}
	var opened atomic.Pointer[catalog.Catalog]
	s.ledger = &replica.Replica{Address: config.Address, Draining: draining}
	s.ledger.Ledger, err = ledger.Open(ledger.Config{
		DataDirectory: config.DataDirectory, Address: config.Address, Peers: config.Peers, Client: s.peerClient, Logger: s.logger,
		ListServices: func(ctx context.Context, id string) ([]string, error) {
			if opened.Load() == nil {
				return nil, ledger.ErrUnavailable
			}
			return opened.Load().ListServices(ctx, id)
		},
	})
	if err != nil {
		return nil, fmt.Errorf("open the ledger: %w", err)
	}
	s.blobs, err = blobstore.Open(blobstore.Config{
		DataDirectory: config.DataDirectory, Address: config.Address, Peers: config.Peers, Client: s.peerClient, Logger: s.logger,
		OnSlowWrite: s.ledger.ProbeDisk,
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the chunk store: %w", err), s.close())
	}
	s.push = recordstore.New(s.ledger.Ledger, scenarioset.GetBuiltInReferences(), records.DefaultMaxReverseBake)
	s.hub = supervisor.NewHub(s.ledger.Ledger, s.push, s.logger)
	s.catalog = catalog.New(catalog.Config{Ledger: s.ledger, Blobs: s.blobs, Push: s.push, Logger: s.logger, IsRecordingLost: &s.hub.IsRecordingLost})
	s.push.LoadRecording = s.catalog.LoadLatestRecording
	s.hub.GetRecording = s.catalog.GetRecording
	s.rollouts = rollouts.New(rollouts.Config{
		Ledger: s.ledger, Catalog: s.catalog, Blobs: s.blobs, Push: s.push, Hub: s.hub, IsLeader: func() bool { return s.leaderState.Load() != nil },
	})
	s.halts = halts.New(halts.Config{Ledger: s.ledger, Hub: s.hub, Logger: s.logger})
	s.trust = trust.New(trust.Config{Ledger: s.ledger, Catalog: s.catalog, Hub: s.hub, Identity: config.Identity, Logger: s.logger})
	s.metrics = newMetrics(s)
	opened.Store(s.catalog)
	return s, nil
}

func (s *Server) close() error {
	defer s.peerClient.CloseIdleConnections()
	s.forwardTransport.CloseIdleConnections()
	return s.ledger.Close()
}

func (s *Server) newHTTPServer() *http.Server {
	tlsConfig := s.config.Identity.ServerTLS()
	tlsConfig.NextProtos = []string{"h2", "http/1.1"}
	return &http.Server{
		Handler:           s.newRouter(),
		TLSConfig:         tlsConfig,
		ReadHeaderTimeout: readHeaderTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxConcurrentStreams, SendPingTimeout: readHeaderTimeout, MaxReadFrameSize: client.MaxFrameBytes},
		ErrorLog:          slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
	}
}

// drainRequests waits for the client requests in flight, and then closes every
// connection. Peer traffic is served until then, because those requests need it.
func (s *Server) drainRequests(httpServer *http.Server) {
	s.logger.Info("draining", "requests", s.activeRequestCount.Load())
	for deadline := time.Now().Add(drainTimeout); s.activeRequestCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	// Shutdown flushes the last responses. Peer streams never end by themselves, so Close follows.
	flushContext, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
	defer cancel()
	_ = httpServer.Shutdown(flushContext)
	_ = httpServer.Close()
}
