// Package transport connects workers to each other.
//
// A pair of workers shares one TLS connection, opened on demand by either side.
// It carries batches (one-way, for events and GVT) and streams (two-way message
// sequences, for run control and snapshot chunks). Delivery on a connection is
// reliable and ordered. A connection is never repaired: when it fails, all of its
// users are told. With an open stream, or after Connection.Probe, that takes under
// 2 s even if the peer is paused or the path is cut one way.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

// handshakeTimeout is long because a large run makes all its connections at once.
const handshakeTimeout = 10 * time.Second

// ErrClosed reports that the local Node was closed.
var ErrClosed = errors.New("transport is closed")

// PeerError reports that a peer is unreachable or that its connection failed.
type PeerError struct {
	Address string
	Cause   error
}

func (e *PeerError) Error() string { return fmt.Sprintf("peer %s: %v", e.Address, e.Cause) }

// Config configures a Node.
type Config struct {
	// Listener accepts plain TCP connections. The Node closes it.
	Listener net.Listener
	// Address is the address at which peers reach Listener.
	Address string
	// ServerTLS and ClientTLS must accept only workers.
	ServerTLS *tls.Config
	ClientTLS *tls.Config
	// HandleBatch is called on the connection's read goroutine. It must not block
	// and must not retain batch.
	HandleBatch func(route Route, batch []byte)
	// HandleStream is called on a new goroutine for each stream that a peer opens.
	// The stream is closed when it returns.
	HandleStream func(*Stream)
}

// Node is one worker's endpoint.
type Node struct {
	config     Config
	ctx        context.Context
	cancel     context.CancelCauseFunc
	dials      singleflight.Group
	goroutines sync.WaitGroup

	sentBytes atomic.Int64

	// mutex guards the maps and each connection's userCount.
	mutex sync.Mutex
	// connections holds, by peer address, the connection that new users get.
	connections map[string]*Connection
	// openConnections also holds the retired and the superseded connections.
	openConnections map[*Connection]bool
}

// New returns a Node that accepts no connection until Start is called.
func New(config Config) *Node {
	node := &Node{config: config, connections: map[string]*Connection{}, openConnections: map[*Connection]bool{}}
	node.ctx, node.cancel = context.WithCancelCause(context.Background())
	return node
}

// Start accepts connections in the background until the Node is closed.
func (n *Node) Start() {
	n.goroutines.Go(n.acceptConnections)
	n.goroutines.Go(n.monitorConnections)
}

// Close fails all connections and waits for the stream handlers to return.
func (n *Node) Close() {
	n.mutex.Lock()
	n.cancel(ErrClosed)
	n.mutex.Unlock()
	_ = n.config.Listener.Close()
	n.goroutines.Wait()
}

// SentBytes returns the number of bytes written to all peers, before encryption.
func (n *Node) SentBytes() int64 { return n.sentBytes.Load() }

// ConnectionCount returns the number of open connections.
func (n *Node) ConnectionCount() int { return len(n.listConnections()) }

func (n *Node) listConnections() []*Connection {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Collect(maps.Keys(n.openConnections))
}

// Connect returns the connection to address, and dials if there is none. The
// caller must Release it. An unreachable peer yields a *PeerError.
func (n *Node) Connect(ctx context.Context, address string) (*Connection, error) {
	for {
		if connection := n.acquireConnection(address); connection != nil {
			return connection, nil
		}
		dial := n.dials.DoChan(address, func() (any, error) { return nil, n.dialPeer(address) })
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case result := <-dial:
			if result.Err != nil {
				return nil, &PeerError{Address: address, Cause: result.Err}
			}
		}
	}
}

// OpenStream opens a stream to address. The caller must Close it.
func (n *Node) OpenStream(ctx context.Context, address string) (*Stream, error) {
	ctx, cancel := withFailureTimeout(ctx, address)
	defer cancel()
	connection, err := n.Connect(ctx, address)
	if err != nil {
		return nil, err
	}
	return connection.openStream(), nil
}

func (n *Node) acquireConnection(address string) *Connection {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	connection := n.connections[address]
	if connection == nil || connection.ctx.Err() != nil {
		return nil
	}
	connection.userCount++
	connection.idleTicks.Store(0)
	return connection
}

func (n *Node) dialPeer(address string) error {
	if connection := n.acquireConnection(address); connection != nil {
		connection.Release()
		return nil
	}
	ctx, cancel := context.WithTimeout(n.ctx, handshakeTimeout)
	defer cancel()
	// The peer's kernel accepts the socket promptly, however busy the peer is.
	socketContext, cancelSocket := withFailureTimeout(ctx, address)
	defer cancelSocket()
	socket, err := new(net.Dialer).DialContext(socketContext, "tcp", address)
	if err != nil {
		return cmp.Or(context.Cause(socketContext), err)
	}
	return n.establishConnection(ctx, tls.Client(&coalescingSocket{Conn: socket}, n.config.ClientTLS), address)
}

func (n *Node) acceptConnections() {
	for {
		socket, err := n.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // For example, the file descriptor limit.
			time.Sleep(tickInterval)
			continue
		}
		n.goroutines.Go(func() {
			ctx, cancel := context.WithTimeout(n.ctx, handshakeTimeout)
			defer cancel()
			// The dialing side reports the error.
			_ = n.establishConnection(ctx, tls.Server(&coalescingSocket{Conn: socket}, n.config.ServerTLS), "")
		})
	}
}

// establishConnection performs the handshake and registers the connection.
// dialedAddress is empty for an inbound socket.
func (n *Node) establishConnection(ctx context.Context, socket *tls.Conn, dialedAddress string) error {
	connection := newConnection(n, socket, dialedAddress)
	stopWatching := context.AfterFunc(ctx, func() { _ = socket.NetConn().Close() })
	err := connection.exchangeHello(ctx)
	if !stopWatching() {
		err = context.Cause(ctx)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.ctx.Err() != nil {
		err = ErrClosed
	}
	if err != nil {
		connection.fail(err)
		return err
	}
	// After a simultaneous dial both sides keep the connection that the lower
	// address dialed. The other one is retired when it becomes idle.
	existing := n.connections[connection.peerAddress]
	dialedByLower := connection.outbound == (n.config.Address < connection.peerAddress)
	if existing == nil || existing.ctx.Err() != nil || existing.outbound == connection.outbound || dialedByLower {
		n.connections[connection.peerAddress] = connection
	}
	n.openConnections[connection] = true
	n.goroutines.Go(connection.writeFrames)
	n.goroutines.Go(func() {
		connection.readFrames()
		n.unregisterConnection(connection)
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.openConnections, connection)
	})
	return nil
}

// unregisterConnection stops handing out connection, and reports whether it is unused.
func (n *Node) unregisterConnection(connection *Connection) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.connections[connection.peerAddress] == connection {
		delete(n.connections, connection.peerAddress)
	}
	return connection.userCount == 0
}
