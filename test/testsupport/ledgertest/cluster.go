// Package ledgertest runs ledger replicas and blob stores in one process, with real directories
// and HTTPS on loopback, for tests and benchmarks.
package ledgertest

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/kobaltline/twin/internal/store/blobstore"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
)

// OperatorSecret is the secret of the token that Start bootstraps the cluster with.
const OperatorSecret = "twin_test_operator"

// Server is one member of a Cluster. Ledger and Blobs are replaced by each start.
type Server struct {
	Address       string
	DataDirectory string
	Ledger        *ledger.Ledger
	Blobs         *blobstore.Store
	// handler is nil while the server is stopped; the listener keeps its port.
	handler atomic.Pointer[http.ServeMux]
	client  *http.Client
}

// Cluster is a set of servers that are stopped when the test ends.
type Cluster struct {
	Servers []*Server
	t       testing.TB
	peers   []string
}

// New returns a cluster of stopped servers with empty data directories.
func New(t testing.TB, serverCount int) *Cluster {
	c := &Cluster{t: t, Servers: make([]*Server, serverCount), peers: make([]string, serverCount)}
	for index := range serverCount {
		c.ReplaceServer(index)
	}
	return c
}

// Start returns a bootstrapped cluster whose servers are all running.
func Start(t testing.TB, serverCount int) *Cluster {
	c := New(t, serverCount)
	for index, server := range c.Servers {
		testsupport.RequireNoError(t, ledger.Bootstrap(server.DataDirectory, "operator", OperatorSecret))
		c.StartServer(index)
	}
	c.WaitForRecovery()
	return c
}

// ReplaceServer puts a stopped server with a new address and an empty directory at index. Running
// servers use the new address after their next start.
func (c *Cluster) ReplaceServer(index int) {
	server := &Server{DataDirectory: c.t.TempDir()}
	listener := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if handler := server.handler.Load(); handler != nil {
			handler.ServeHTTP(writer, request)
		} else {
			http.Error(writer, "server is stopped", http.StatusServiceUnavailable)
		}
	}))
	listener.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	listener.StartTLS()
	server.Address, server.client = listener.Listener.Addr().String(), listener.Client()
	c.Servers[index], c.peers[index] = server, server.Address
	c.t.Cleanup(func() {
		server.stop(c.t)
		listener.CloseClientConnections()
		listener.Close()
	})
}

// StartServer opens the ledger and the blob store of a stopped server.
func (c *Cluster) StartServer(index int) {
	c.t.Helper()
	server, peers, logger := c.Servers[index], slices.Clone(c.peers), slog.New(slog.DiscardHandler)
	var err error
	server.Ledger, err = ledger.Open(ledger.Config{
		DataDirectory: server.DataDirectory, Address: server.Address, Peers: peers, Client: server.client, Logger: logger,
	})
	testsupport.RequireNoError(c.t, err)
	server.Blobs, err = blobstore.Open(blobstore.Config{
		DataDirectory: server.DataDirectory, Address: server.Address, Peers: peers, Client: server.client, Logger: logger,
		ReservedBytes: 1,
	})
	testsupport.RequireNoError(c.t, err)
	mux := http.NewServeMux()
	mux.Handle(ledger.PeerPathPrefix, server.Ledger.PeerHandler())
	mux.Handle(blobstore.PeerPathPrefix, server.Blobs.PeerHandler())
	server.handler.Store(mux)
}

// StopServer closes the server's ledger and makes its address refuse requests.
func (c *Cluster) StopServer(index int) { c.Servers[index].stop(c.t) }

func (s *Server) stop(t testing.TB) {
	if s.handler.Swap(nil) != nil {
		testsupport.RequireNoError(t, s.Ledger.Close())
	}
}

// WipeServer restarts a server with an empty data directory.
func (c *Cluster) WipeServer(index int) {
	c.StopServer(index)
	testsupport.RequireNoError(c.t, os.RemoveAll(c.Servers[index].DataDirectory))
	c.StartServer(index)
}

// WaitForRecovery returns once every running server has answered a linearizable read.
func (c *Cluster) WaitForRecovery() {
	c.t.Helper()
	for index, server := range c.Servers {
		if server.handler.Load() != nil {
			c.Read(index, func(*ledger.View) {})
		}
	}
}

// WaitForLeader returns the index of a server that considers itself the leader.
func (c *Cluster) WaitForLeader() (leader int) {
	c.t.Helper()
	testsupport.WaitUntil(c.t, "a leader exists", func() bool {
		leader = slices.IndexFunc(c.Servers, func(server *Server) bool {
			return server.Ledger != nil && server.Ledger.GetStatus().IsLeader()
		})
		return leader >= 0
	})
	return leader
}

// Read calls read with a linearizable view from the server at index.
func (c *Cluster) Read(index int, read func(*ledger.View)) {
	c.t.Helper()
	testsupport.RequireNoError(c.t, c.Servers[index].Ledger.Read(NewContext(c.t), func(view *ledger.View) error {
		read(view)
		return nil
	}))
}

// NewContext returns a context that ends with the test, or after a timeout.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testsupport.Timeout)
	t.Cleanup(cancel)
	return ctx
}
