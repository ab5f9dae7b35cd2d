package worker

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/chunkcache"
	"github.com/kobaltline/twin/internal/distributed"
	"github.com/kobaltline/twin/internal/peertree"
	"github.com/kobaltline/twin/internal/snapshot"
)

// requestsPerStripe covers the delay of a chunk at all levels of its tree.
const requestsPerStripe = 16

// chunkSources holds the sources of each stripe. A single element applies to all stripes.
type chunkSources []*twinv1.ChunkSources

func (s chunkSources) listAddresses(digest string) []string {
	if len(s) == 0 {
		return nil
	}
	return s[peertree.SelectStripe(digest)%len(s)].GetAddresses()
}

// chunkFetcher obtains blobs from the cache, the worker's ancestors in the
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
			if remote, ok := errors.AsType[*distributed.RemoteError](err); ok {
				if remote.Failure.GetKind() == twinv1.FailureKind_FAILURE_KIND_PERMANENT {
					return nil, err // No server has the chunk, and they need not tell every worker.
				}
				break // That ancestor has already tried the others.
			}
		}
		return f.fetchFromServers(ctx, digest)
	})
}

func (f *chunkFetcher) bindSources(sources chunkSources) snapshot.FetchChunk {
	return func(ctx context.Context, digest string) ([]byte, error) {
		data, err := f.getChunk(ctx, digest, sources.listAddresses(digest))
		if err != nil {
			return nil, retryableError{err}
		}
		return data, nil
	}
}

// downloadSnapshot loads the chunks of a snapshot that is being uploaded into the cache. A slow
// upload causes errors, so it gives up only after an attempt in which nothing arrived.
func (f *chunkFetcher) downloadSnapshot(ctx context.Context, snapshotID string, sources chunkSources) error {
	manifest, err := snapshot.OpenManifest(ctx, snapshotID, f.bindSources(sources))
	if err != nil {
		return err
	}
	defer f.cache.Pin(manifest.ChunkDigests()...)()
	for {
		previousBytes := f.peerBytes.Load() + f.serverBytes.Load()
		err := f.downloadChunks(ctx, manifest.ChunkDigests(), sources)
		if err == nil || ctx.Err() != nil || f.peerBytes.Load()+f.serverBytes.Load() == previousBytes {
			return err
		}
	}
}

// downloadChunks loads chunks into the cache. The stripes advance independently, so a failed
// parent delays only its own. A worker decodes nothing meanwhile, because its descendants
// depend on its CPU.
func (f *chunkFetcher) downloadChunks(ctx context.Context, digests []string, sources chunkSources) error {
	group, ctx := errgroup.WithContext(ctx)
	fetch := f.bindSources(sources)
	for stripe := range peertree.StripeCount {
		queue := make(chan string, len(digests))
		for _, digest := range digests {
			if peertree.SelectStripe(digest) == stripe {
				queue <- digest
			}
		}
		close(queue)
		for range requestsPerStripe {
			group.Go(func() error {
				for digest := range queue {
					if _, err := fetch(ctx, digest); err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// fetchFromServers returns a retryableError unless every server answers that the chunk does not exist.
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
	err := fmt.Errorf("fetch chunk %s: %w", digest, errors.Join(errs...))
	if slices.ContainsFunc(errs, func(err error) bool { return connect.CodeOf(err) != connect.CodeNotFound }) {
		return nil, retryableError{err}
	}
	return nil, err
}
