// Package distributed executes Time Warp runs across worker processes.
//
// The worker that calls Node.Run coordinates the run: it places the partitions,
// collects and replicates checkpoints, and starts a new attempt from the last one
// when a peer fails or the load is unbalanced. Events and GVT messages go directly
// between the workers that host partitions. The package is independent of the
// model: every worker builds it from an opaque description.
package distributed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/transport"
	"github.com/kobaltline/twin/internal/sim"
)

// suspicionPeriod is how long new work avoids a peer after it failed.
const suspicionPeriod = 5 * time.Second

// ModelLoader builds the model that description defines. The model is needed until
// release is called. CPU time of child processes is added to account.
type ModelLoader func(ctx context.Context, description []byte, account *cpumeter.Account) (model sim.Model, release func(), err error)

// Config configures a Node.
type Config struct {
	// Listener accepts TCP connections from peers, which reach it at Address.
	Listener  net.Listener
	Address   string
	Identity  *pki.Identity
	Meter     *cpumeter.Meter
	Logger    *slog.Logger
	LoadModel ModelLoader
	// ServeChunk, which is optional, answers a peer's FetchChunk.
	ServeChunk func(ctx context.Context, digest string) ([]byte, error)
	// GetInventory, which is optional, answers a peer's FetchInventory.
	GetInventory func(snapshotID string) *twinv1.ChunkInventory
	// CountIdleCores, which is optional, answers a peer's ListIdleCores.
	CountIdleCores func() int
	// ServeDelegation, which is optional, answers Delegate, and charges its CPU time to account.
	ServeDelegation func(ctx context.Context, work []byte, account *cpumeter.Account) ([]byte, error)
	// ClassifyError, which is optional, types an error of LoadModel or of an engine
	// for the coordinator. By default such an error is permanent.
	ClassifyError func(error) *twinv1.TaskFailure
	// CheckpointStoreBytes limits the checkpoint copies held for other workers.
	CheckpointStoreBytes int64
}

// Node is one worker's member of the peer-to-peer network.
type Node struct {
	config      Config
	transport   *transport.Node
	checkpoints *checkpointStore
	// attempts maps an attemptKey to its *hostedAttempt.
	attempts sync.Map
	// suspects maps an address to the time.Time at which it failed.
	suspects       sync.Map
	partitionCount atomic.Int64
	counters       Counters
}

// Counters holds a Node's cumulative counts as a coordinator.
type Counters struct {
	FailedAttempts        atomic.Int64
	ResumedAttempts       atomic.Int64
	Rebalances            atomic.Int64
	ReplicatedCheckpoints atomic.Int64
}

// RemoteError is a failure that a reachable peer reported.
type RemoteError struct {
	Address string
	Failure *twinv1.TaskFailure
}

func (e *RemoteError) Error() string {
	return fmt.Sprintf("worker %s: %s", e.Address, e.Failure.GetMessage())
}

// New returns a Node that serves no peer until Start is called.
func New(config Config) *Node {
	node := &Node{config: config, checkpoints: newCheckpointStore(config.CheckpointStoreBytes)}
	node.transport = transport.New(transport.Config{
		Listener:     config.Listener,
		Address:      config.Address,
		ServerTLS:    config.Identity.ServerTLS(pki.RoleWorker),
		ClientTLS:    config.Identity.ClientTLS(pki.RoleWorker),
		HandleBatch:  node.deliverBatch,
		HandleStream: node.serveStream,
	})
	return node
}

// Start serves peers in the background until the Node is closed.
func (n *Node) Start() { n.transport.Start() }

// Close ends all connections, and the attempts that the Node hosts for peers.
func (n *Node) Close() { n.transport.Close() }

// Address returns the address at which peers reach the Node.
func (n *Node) Address() string { return n.config.Address }

// PartitionCount returns the number of partitions that the Node hosts now.
func (n *Node) PartitionCount() int { return int(n.partitionCount.Load()) }

// Counters returns the Node's live counters.
func (n *Node) Counters() *Counters { return &n.counters }

// Transport returns the Node's endpoint, for its statistics.
func (n *Node) Transport() *transport.Node { return n.transport }

// IsSuspected reports whether the peer at address was unreachable recently.
func (n *Node) IsSuspected(address string) bool {
	_, exists := n.suspects.Load(address)
	return exists
}

// recordFailure suspects the peer that err names, if err is a connection failure.
func (n *Node) recordFailure(err error) {
	if peerError, ok := errors.AsType[*transport.PeerError](err); ok {
		now := time.Now()
		n.suspects.Store(peerError.Address, now)
		time.AfterFunc(suspicionPeriod, func() { n.suspects.CompareAndDelete(peerError.Address, now) })
	}
}

// callPeer performs an operation that has one response.
func (n *Node) callPeer(ctx context.Context, address string, request *twinv1.PeerRequest) (_ *twinv1.PeerResponse, err error) {
	defer func() { n.recordFailure(err) }()
	stream, err := n.openOperation(ctx, address, request)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	return n.receiveResponse(ctx, stream)
}

// openOperation opens a stream and sends its first request. The caller must close the stream.
func (n *Node) openOperation(ctx context.Context, address string, request *twinv1.PeerRequest) (*transport.Stream, error) {
	stream, err := n.transport.OpenStream(ctx, address)
	if err != nil {
		return nil, err
	}
	if err := sendMessage(stream, request); err != nil {
		stream.Close()
		return nil, err
	}
	return stream, nil
}

// receiveResponse returns the next response, with an error if it is a failure.
func (n *Node) receiveResponse(ctx context.Context, stream *transport.Stream) (*twinv1.PeerResponse, error) {
	response := &twinv1.PeerResponse{}
	if err := receiveMessage(ctx, stream, response); err != nil {
		return nil, err
	}
	failure := response.GetFailure()
	if failure == nil {
		return response, nil
	}
	remoteError := &RemoteError{Address: stream.PeerAddress(), Failure: failure.GetFailure()}
	if address := failure.GetUnreachableAddress(); address != "" && address != n.config.Address {
		return response, &transport.PeerError{Address: address, Cause: remoteError}
	}
	return response, remoteError
}

func (n *Node) serveStream(stream *transport.Stream) {
	request := &twinv1.PeerRequest{}
	if receiveMessage(stream.Context(), stream, request) != nil {
		return
	}
	response, err := newAckResponse(), errors.ErrUnsupported
	switch message := request.GetMessage().(type) {
	case *twinv1.PeerRequest_HostAttempt:
		n.serveAttempt(stream, message.HostAttempt)
		return
	case *twinv1.PeerRequest_FetchChunk:
		if err = n.serveChunk(stream, message.FetchChunk); err == nil {
			return
		}
	case *twinv1.PeerRequest_InventorySnapshotId:
		if n.config.GetInventory != nil {
			response.Message, err = &twinv1.PeerResponse_Inventory{Inventory: n.config.GetInventory(message.InventorySnapshotId)}, nil
		}
	case *twinv1.PeerRequest_CountIdleCores:
		if n.config.CountIdleCores != nil {
			response.Message, err = &twinv1.PeerResponse_IdleCores{IdleCores: uint32(n.config.CountIdleCores())}, nil
		}
	case *twinv1.PeerRequest_DelegatedWork:
		response, err = n.serveDelegation(stream.Context(), message.DelegatedWork)
	case *twinv1.PeerRequest_StoreCheckpoint:
		err = n.checkpoints.storeCheckpoint(message.StoreCheckpoint)
	case *twinv1.PeerRequest_LoadCheckpointKey:
		response.Message, err = &twinv1.PeerResponse_Checkpoint{Checkpoint: n.checkpoints.loadCheckpoint(message.LoadCheckpointKey)}, nil
	case *twinv1.PeerRequest_DeleteCheckpointKey:
		n.checkpoints.deleteCheckpoint(message.DeleteCheckpointKey)
		err = nil
	}
	if err != nil {
		response = n.newFailureResponse(err)
	}
	_ = sendMessage(stream, response) // The caller notices a broken stream by itself.
}

func newAckResponse() *twinv1.PeerResponse {
	return &twinv1.PeerResponse{Message: &twinv1.PeerResponse_Ack{Ack: &twinv1.PeerSignal{}}}
}

func (n *Node) newFailureResponse(err error) *twinv1.PeerResponse {
	failure := &twinv1.PeerFailure{Failure: &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_PERMANENT, Message: err.Error()}}
	if peerError, ok := errors.AsType[*transport.PeerError](err); ok {
		failure.Failure.Kind, failure.UnreachableAddress = twinv1.FailureKind_FAILURE_KIND_RETRYABLE, peerError.Address
	} else if n.config.ClassifyError != nil {
		failure.Failure = n.config.ClassifyError(err)
	}
	return &twinv1.PeerResponse{Message: &twinv1.PeerResponse_Failure{Failure: failure}}
}

func sendMessage(stream *transport.Stream, message proto.Message) error {
	encoded, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return stream.Send(encoded)
}

func receiveMessage(ctx context.Context, stream *transport.Stream, message proto.Message) error {
	encoded, err := stream.Receive(ctx)
	if err != nil {
		return err
	}
	return proto.Unmarshal(encoded, message)
}
