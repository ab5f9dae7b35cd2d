package worker

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/chunkcache"
	"github.com/kobaltline/twin/internal/distributed"
	"github.com/kobaltline/twin/internal/snapshot"
)

// downloadConcurrency is high enough that many chunks share a packet and a wake-up.
const downloadConcurrency = 128

// chunkFetcher obtains blobs from the disk cache, the worker's ancestors in the
// distribution tree, or the servers, in that order.
type chunkFetcher struct {
	cache     *chunkcache.Cache
	node      *distributed.Node
	servers   []string
	transport *http.Transport
	// firstServer is the index of the server that answered last.
	firstServer atomic.Int64

	peerBytes, serverBytes atomic.Int64
}

// getChunk also serves peers, so a chunk flows down the tree even through workers
// that have no task on its snapshot. sources holds the ancestors, nearest first.
func (f *chunkFetcher) getChunk(ctx context.Context, digest string, sources []string) ([]byte, error) {
	return f.cache.Get(ctx, digest, func(ctx context.Context) ([]byte, error) {
		for index, address := range sources {
			if address == f.node.Address() || f.node.IsSuspected(address) {
				continue
			}
			data, err := f.node.FetchChunk(ctx, address, digest, sources[index+1:])
			if err == nil && chunkcache.VerifyDigest(digest, data) == nil {
				f.peerBytes.Add(int64(len(data)))
				return data, nil
			}
			if errors.As(err, new(*distributed.RemoteError)) {
				break // That ancestor has already tried the others.
			}
		}
		return f.fetchFromServers(ctx, digest)
	})
}

func (f *chunkFetcher) bindSources(sources []string) snapshot.FetchChunk {
	return func(ctx context.Context, digest string) ([]byte, error) { return f.getChunk(ctx, digest, sources) }
}

// downloadChunks fills the disk cache. A worker does so before it decodes anything,
// because the slowest worker on a path of the tree sets the pace of all below it.
func (f *chunkFetcher) downloadChunks(ctx context.Context, digests, sources []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(downloadConcurrency)
	for _, digest := range digests {
		if !f.cache.Contains(digest) && ctx.Err() == nil {
			group.Go(func() error {
				_, err := f.getChunk(ctx, digest, sources)
				return err
			})
		}
	}
	return group.Wait()
}

func (f *chunkFetcher) fetchFromServers(ctx context.Context, digest string) ([]byte, error) {
	var errs []error
	first := int(f.firstServer.Load())
	for offset := range f.servers {
		index := (first + offset) % len(f.servers)
		client := newServerClient(f.transport, f.servers[index])
		response, err := client.FetchChunk(ctx, connect.NewRequest(&twinv1.FetchChunkRequest{Digest: digest}))
		if err == nil {
			err = chunkcache.VerifyDigest(digest, response.Msg.GetData())
		}
		if err == nil {
			f.firstServer.Store(int64(index))
			f.serverBytes.Add(int64(len(response.Msg.GetData())))
			return response.Msg.GetData(), nil
		}
		errs = append(errs, fmt.Errorf("server %s: %w", f.servers[index], err))
	}
	return nil, retryableError{fmt.Errorf("fetch chunk %s: %w", digest, errors.Join(errs...))}
}
