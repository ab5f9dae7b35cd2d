// Package distributed connects workers to each other, and executes Time Warp runs across them.
//
// The worker that calls Node.Run coordinates the run: it places the shards, requests checkpoints, and starts a new
// attempt from the last one when a peer fails or the load is unbalanced. The kernel's frames and the data of checkpoints
// go directly between the workers that host shards. The package is independent of the model: every worker builds it
// from an opaque description.
package distributed

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/base/spill"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/sim"
)

const (
	// linkTimeout is the silence after which a peer has failed.
	linkTimeout = 1500 * time.Millisecond
	// meshHandshakeTimeout is long because a large run makes all its links at once.
	meshHandshakeTimeout = 10 * time.Second
	acceptRetryDelay     = 250 * time.Millisecond
)

func newLinkConfig(handshakeTimeout time.Duration) link.Config {
	return link.Config{
		Protocol: "twin-peer/3", Timeout: linkTimeout, HandshakeTimeout: handshakeTimeout, SendsHeartbeats: true, MaxFrameBytes: 1 << 30,
	}
}

// ModelLoader builds the simulation that description defines, which is needed until release is called. It adds the CPU
// time of child processes to account.
type ModelLoader func(ctx context.Context, description []byte, account *cpumeter.Account) (_ sim.Simulation, release func(), _ error)

// Config configures a Node.
type Config struct {
	// Listener accepts TCP connections from peers, which reach it at Address. The Node closes it.
	Listener  net.Listener
	Address   string
	Identity  *pki.Identity
	Meter     *cpumeter.Meter
	Logger    *slog.Logger
	LoadModel ModelLoader
	// Cores limits the threads that execute the shards of one run. The default is 1.
	Cores int
	// ReserveCores, which is optional, pauses less urgent local work while the Node hosts shards of an unpaced run.
	ReserveCores func(priority, coreCount int) (release func())
	// ServeChunk, which is optional, answers a peer's FetchChunk.
	ServeChunk func(ctx context.Context, digest string) ([]byte, error)
	// GetInventory, which is optional, answers a peer's FetchInventory.
	GetInventory func(snapshotID string) *twinv1.ChunkInventory
	// ServeDelegation, which is optional, answers Delegate, and charges its CPU time to account.
	ServeDelegation func(ctx context.Context, work []byte, account *cpumeter.Account) ([]byte, error)
	// ClassifyError, which is optional, types an error of LoadModel or of a shard for the coordinator. By default such
	// an error is permanent.
	ClassifyError func(error) *twinv1.TaskFailure
	// SpillDirectory, unless it is empty, holds large checkpoints and logs. The limits below apply to spill.Section.Cost.
	SpillDirectory string
	// CheckpointStoreBytes limits the parts of checkpoints that the Node holds.
	CheckpointStoreBytes int64
	// BoundaryLogBytes limits the logs that Settings.LogKey keeps.
	BoundaryLogBytes int64
}

func (c Config) newSpillFile() *spill.File { return spill.NewFile(c.SpillDirectory, c.Logger) }

// Node is one worker's member of the peer-to-peer network.
type Node struct {
	config               Config
	serverTLS, clientTLS *tls.Config
	ctx                  context.Context
	cancel               context.CancelCauseFunc
	handlers             sync.WaitGroup
	// linkScope bounds every link. It ends with ctx, or with SuspendLinks.
	linkScope atomic.Pointer[cancelableContext]
	// dialLink is link.Dial except in tests.
	dialLink func(context.Context, string, *tls.Config, link.Config) (*link.Conn, error)

	// checkpoints is keyed by Replication.Key.
	checkpoints      *lru.Cache[string, storedCheckpoint]
	checkpointsMutex sync.Mutex
	segments         *segmentStore
	// exclusiveSlot is held by the one run with Settings.IsExclusive that may use this worker.
	exclusiveSlot exclusiveSlot
	boundaryLogs  *logStore
	meshLinks     meshRendezvous
	// callers maps an address to its *link.Caller.
	callers sync.Map
	// peerAttempts maps the ID of each attempt hosted for another worker to its context.CancelCauseFunc.
	peerAttempts sync.Map
	// suspects maps an address to the time.Time at which it failed.
	suspects sync.Map

	coordinatedTime                      timeIntegral
	peerShardCount, linkCount, sentBytes atomic.Int64
	counters                             Counters
}

type cancelableContext struct {
	context.Context
	cancel context.CancelCauseFunc
}

// Counters holds a Node's cumulative counts as a coordinator.
type Counters struct {
	FailedAttempts        atomic.Int64
	ResumedAttempts       atomic.Int64
	Rebalances            atomic.Int64
	ReplicatedCheckpoints atomic.Int64
}

// New returns a Node that serves no peer until Start is called.
func New(config Config) *Node {
	config.Cores = max(config.Cores, 1)
	node := &Node{
		config: config, serverTLS: config.Identity.ServerTLS(pki.RoleWorker), clientTLS: config.Identity.ClientTLS(pki.RoleWorker),
		segments: newSegmentStore(config.CheckpointStoreBytes, config.newSpillFile), boundaryLogs: newLogStore(config.BoundaryLogBytes),
		dialLink: link.Dial,
	}
	node.checkpoints, _ = lru.New[string, storedCheckpoint](maxCheckpointCount) // Fails only for a size below 1.
	node.serverTLS.NextProtos = []string{newLinkConfig(0).Protocol}
	node.ctx, node.cancel = context.WithCancelCause(context.Background())
	node.ResumeLinks()
	return node
}

// SuspendLinks makes the Node look failed to its peers: it ends every link, and each new one until ResumeLinks. The peers
// then free the slots of its runs, and continue theirs without it. Its own calls fail with ErrClosed.
func (n *Node) SuspendLinks(cause error) {
	n.linkScope.Load().cancel(fmt.Errorf("%w: %w", ErrClosed, cause))
}

// ResumeLinks follows SuspendLinks.
func (n *Node) ResumeLinks() {
	ctx, cancel := context.WithCancelCause(n.ctx)
	n.linkScope.Store(&cancelableContext{ctx, cancel})
}

// Start serves peers in the background until the Node is closed.
func (n *Node) Start() { n.handlers.Go(n.acceptLinks) }

// Close ends all links, and waits for the calls and the attempts that the Node serves for peers.
func (n *Node) Close() {
	n.cancel(ErrClosed)
	_ = n.config.Listener.Close()
	n.handlers.Wait()
}

// Address returns the address at which peers reach the Node.
func (n *Node) Address() string { return n.config.Address }

// NewSpillFile returns a file in Config.SpillDirectory, or nil.
func (n *Node) NewSpillFile() *spill.File { return n.config.newSpillFile() }

// PartitionCount returns the number of shards that the Node hosts for other workers.
func (n *Node) PartitionCount() int { return int(n.peerShardCount.Load()) }

// CoordinatedTime returns the total duration, so far, of the attempts on several workers that the Node has coordinated.
func (n *Node) CoordinatedTime() time.Duration { return n.coordinatedTime.addCount(0) }

// timeIntegral integrates a count over wall-clock time.
type timeIntegral struct {
	mutex      sync.Mutex
	count      int
	total      time.Duration
	updateTime time.Time
}

// addCount returns the integral until now.
func (i *timeIntegral) addCount(delta int) time.Duration {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	now := time.Now()
	i.total += time.Duration(i.count) * now.Sub(i.updateTime)
	i.count, i.updateTime = i.count+delta, now
	return i.total
}

// ConnectionCount returns the number of open links.
func (n *Node) ConnectionCount() int { return int(n.linkCount.Load()) }

// SentBytes returns the number of bytes sent to all peers, before encryption.
func (n *Node) SentBytes() int64 { return n.sentBytes.Load() }

// Counters returns the Node's live counters.
func (n *Node) Counters() *Counters { return &n.counters }

// dialPeer opens a link, on which the caller sends a PeerHello. ctx bounds only the call.
func (n *Node) dialPeer(ctx context.Context, address string, handshakeTimeout time.Duration) (*link.Conn, error) {
	conn, err := n.dialLink(ctx, address, n.clientTLS, newLinkConfig(handshakeTimeout))
	if err == nil {
		n.trackLink(conn)
	}
	return conn, err
}

// trackLink counts conn while it is open, and ends it when the Node is closed or suspended.
func (n *Node) trackLink(conn *link.Conn) {
	n.linkCount.Add(1)
	stopWatching := context.AfterFunc(n.linkScope.Load().Context, func() { conn.Fail(ErrClosed) })
	context.AfterFunc(conn.Context(), func() {
		stopWatching()
		n.linkCount.Add(-1)
	})
}

func (n *Node) acceptLinks() {
	for {
		socket, err := n.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // For example, the file descriptor limit.
			time.Sleep(acceptRetryDelay)
			continue
		}
		n.handlers.Go(func() { n.serveLink(socket) })
	}
}

// serveLink ignores errors, which the dialing side reports.
func (n *Node) serveLink(socket net.Conn) {
	conn, err := link.Accept(n.ctx, socket, n.serverTLS, newLinkConfig(meshHandshakeTimeout))
	if err != nil {
		return
	}
	n.trackLink(conn)
	hello := &twinv1.PeerHello{}
	_ = receiveMessage(conn, hello)
	switch purpose := hello.GetPurpose().(type) {
	case *twinv1.PeerHello_Calls:
		link.ServeCalls(n.ctx, conn, n.serveCall)
	case *twinv1.PeerHello_HostRun:
		n.serveRun(conn, purpose.HostRun)
	case *twinv1.PeerHello_Mesh:
		n.meshLinks.offerLink(meshKey{purpose.Mesh.GetAttemptId(), int(purpose.Mesh.GetNodeIndex())}, conn)
	default:
		conn.Close()
	}
}

func (n *Node) sendMessage(conn *link.Conn, message proto.Message) {
	n.sentBytes.Add(int64(proto.Size(message)))
	conn.SendMessage(message)
}

// receiveFrame returns the next frame that is no heartbeat.
func receiveFrame(conn *link.Conn) (frame []byte, err error) {
	for len(frame) == 0 && err == nil {
		frame, err = conn.Receive()
	}
	return frame, err
}

func receiveMessage(conn *link.Conn, message proto.Message) error {
	frame, err := receiveFrame(conn)
	if err != nil {
		return err
	}
	return proto.Unmarshal(frame, message)
}
