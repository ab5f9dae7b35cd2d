package distributed

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/rpc/link"
)

// FetchChunk requests a blob from the peer at address. The caller verifies the content.
func (n *Node) FetchChunk(ctx context.Context, address, digest string) ([]byte, error) {
	message := &twinv1.PeerRequest_FetchChunk{FetchChunk: &twinv1.PeerChunkRequest{Digest: digest}}
	response, err := n.callPeer(ctx, address, &twinv1.PeerRequest{Message: message})
	return response.GetChunk(), err
}

// FetchInventory asks the peer at address which chunks of a snapshot it has.
func (n *Node) FetchInventory(ctx context.Context, address, snapshotID string) (*twinv1.ChunkInventory, error) {
	message := &twinv1.PeerRequest_InventorySnapshotId{InventorySnapshotId: snapshotID}
	response, err := n.callPeer(ctx, address, &twinv1.PeerRequest{Message: message})
	return response.GetInventory(), err
}

// Delegate passes opaque work to Config.ServeDelegation of the worker at address, which may be this one, and adds the
// CPU time of an answered request to account.
func (n *Node) Delegate(ctx context.Context, address string, work []byte, account *cpumeter.Account) ([]byte, error) {
	if address == n.config.Address {
		return n.config.ServeDelegation(ctx, work, account)
	}
	response, err := n.callPeer(ctx, address, &twinv1.PeerRequest{Message: &twinv1.PeerRequest_DelegatedWork{DelegatedWork: work}})
	account.AddTime(time.Duration(response.GetCpuNanoseconds()))
	return response.GetDelegatedResult(), err
}

// callPeer returns the response of the worker at address, which may be this one, with an error if it is a failure.
func (n *Node) callPeer(ctx context.Context, address string, request *twinv1.PeerRequest) (_ *twinv1.PeerResponse, err error) {
	defer func() { n.recordFailure(err) }()
	response := &twinv1.PeerResponse{}
	if address == n.config.Address {
		return response, n.answerRequest(ctx, request, response)
	}
	n.sentBytes.Add(int64(proto.Size(request)))
	if err := n.getCaller(address).CallMessage(ctx, request, response); err != nil {
		return nil, n.wrapLinkError(ctx, address, err)
	}
	if failure := response.GetFailure(); failure != nil {
		return response, n.decodeFailure(address, failure)
	}
	return response, nil
}

func (n *Node) getCaller(address string) *link.Caller {
	caller, _ := n.callers.LoadOrStore(address, link.NewCaller(n.ctx, func(ctx context.Context) (*link.Conn, error) {
		conn, err := n.dialPeer(ctx, address, linkTimeout)
		if err == nil {
			conn.QueueMessage(&twinv1.PeerHello{Purpose: &twinv1.PeerHello_Calls{Calls: &twinv1.PeerSignal{}}})
		}
		return conn, err
	}))
	return caller.(*link.Caller)
}

func (n *Node) serveCall(ctx context.Context, encoded []byte) ([]byte, error) {
	request, response := &twinv1.PeerRequest{}, &twinv1.PeerResponse{}
	if err := proto.Unmarshal(encoded, request); err != nil {
		return nil, err
	}
	if err := n.answerRequest(ctx, request, response); err != nil {
		response.Message = &twinv1.PeerResponse_Failure{Failure: n.encodeFailure(err)}
	}
	n.sentBytes.Add(int64(proto.Size(response)))
	return proto.Marshal(response)
}

func (n *Node) answerRequest(ctx context.Context, request *twinv1.PeerRequest, response *twinv1.PeerResponse) error {
	switch message := request.GetMessage().(type) {
	case *twinv1.PeerRequest_FetchChunk:
		if n.config.ServeChunk != nil {
			chunk, err := n.config.ServeChunk(ctx, message.FetchChunk.GetDigest())
			response.Message = &twinv1.PeerResponse_Chunk{Chunk: chunk}
			return err
		}
	case *twinv1.PeerRequest_InventorySnapshotId:
		if n.config.GetInventory != nil {
			response.Message = &twinv1.PeerResponse_Inventory{Inventory: n.config.GetInventory(message.InventorySnapshotId)}
			return nil
		}
	case *twinv1.PeerRequest_DelegatedWork:
		if n.config.ServeDelegation != nil {
			account := n.config.Meter.NewAccount()
			result, err := n.config.ServeDelegation(ctx, message.DelegatedWork, account)
			response.Message = &twinv1.PeerResponse_DelegatedResult{DelegatedResult: result}
			response.CpuNanoseconds = int64(account.ReadTotal())
			return err
		}
	case *twinv1.PeerRequest_StoreCheckpoint:
		n.storeCheckpoint(message.StoreCheckpoint)
		return nil
	case *twinv1.PeerRequest_LoadCheckpointKey:
		response.Message = &twinv1.PeerResponse_Checkpoint{Checkpoint: n.loadCheckpoint(message.LoadCheckpointKey)}
		return nil
	case *twinv1.PeerRequest_DeleteCheckpointKey:
		n.checkpoints.Remove(message.DeleteCheckpointKey)
		return nil
	case *twinv1.PeerRequest_StoreSegment:
		return n.segments.storeSegment(message.StoreSegment)
	case *twinv1.PeerRequest_LoadSegment:
		data, err := n.segments.loadSegment(message.LoadSegment)
		response.Message = &twinv1.PeerResponse_Chunk{Chunk: data}
		return err
	case *twinv1.PeerRequest_DeleteRunId:
		n.segments.deleteRun(message.DeleteRunId)
		return nil
	}
	return errors.ErrUnsupported
}
