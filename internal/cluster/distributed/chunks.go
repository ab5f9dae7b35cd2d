package distributed

import (
	"context"
	"errors"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rpc/transport"
)

// FetchChunk requests a blob from the peer at address. The caller verifies the content.
func (n *Node) FetchChunk(ctx context.Context, address, digest string) (_ []byte, err error) {
	defer func() { n.recordFailure(err) }()
	stream, err := n.openOperation(ctx, address, &twinv1.PeerRequest{Message: &twinv1.PeerRequest_FetchChunk{
		FetchChunk: &twinv1.PeerChunkRequest{Digest: digest},
	}})
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	if _, err := n.receiveResponse(ctx, stream); err != nil {
		return nil, err
	}
	return stream.Receive(ctx)
}

// FetchInventory asks the peer at address which chunks of a snapshot it has.
func (n *Node) FetchInventory(ctx context.Context, address, snapshotID string) (*twinv1.ChunkInventory, error) {
	response, err := n.callPeer(ctx, address, &twinv1.PeerRequest{Message: &twinv1.PeerRequest_InventorySnapshotId{InventorySnapshotId: snapshotID}})
	return response.GetInventory(), err
}

// serveChunk sends the blob as a message of its own, which neither side has to copy.
func (n *Node) serveChunk(stream *transport.Stream, request *twinv1.PeerChunkRequest) error {
	if n.config.ServeChunk == nil {
		return errors.ErrUnsupported
	}
	chunk, err := n.config.ServeChunk(stream.Context(), request.GetDigest())
	if err != nil {
		return err
	}
	return errors.Join(sendMessage(stream, newAckResponse()), stream.Send(chunk))
}
