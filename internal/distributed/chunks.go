package distributed

import (
	"context"
	"errors"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/transport"
)

// FetchChunk requests a blob from the peer at address. sources lists the workers
// from which that peer may fetch it. The caller verifies the content.
func (n *Node) FetchChunk(ctx context.Context, address, digest string, sources []string) (_ []byte, err error) {
	defer func() { n.recordFailure(err) }()
	stream, err := n.openOperation(ctx, address, &twinv1.PeerRequest{Message: &twinv1.PeerRequest_FetchChunk{
		FetchChunk: &twinv1.PeerChunkRequest{Digest: digest, Sources: sources},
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

// serveChunk sends the blob as a message of its own, which neither side has to copy.
func (n *Node) serveChunk(stream *transport.Stream, request *twinv1.PeerChunkRequest) error {
	if n.config.ServeChunk == nil {
		return errors.ErrUnsupported
	}
	chunk, err := n.config.ServeChunk(stream.Context(), request.GetDigest(), request.GetSources())
	if err != nil {
		return err
	}
	return errors.Join(sendMessage(stream, newAckResponse()), stream.Send(chunk))
}
