package worker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/distributed"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/workerlink"
	"github.com/kobaltline/twin/internal/store/chunkcache"
	"github.com/kobaltline/twin/internal/store/swarm"
)

// chunkFetcher obtains blobs from the cache, peers and the servers.
type chunkFetcher struct {
	// ctx bounds downloads, which outlive a canceled caller because they are shared.
	ctx   context.Context
	cache *chunkcache.Cache
	node  *distributed.Node
	// spillsSamples reports whether the chunks of a snapshot stay on disk.
	spillsSamples func(*snapshot.Manifest) bool
	// callers has one element for each of servers.
	servers []string
	callers []*link.Caller
	// firstServer is the index of the server that answered last.
	firstServer atomic.Int64
	downloads   sharedCalls[any]
	// inventories holds the progress or the outcome of recent downloads, by snapshot ID.
	inventories *lru.Cache[string, *twinv1.ChunkInventory]

	peerBytes, serverBytes atomic.Int64
}

// newChunkFetcher returns a fetcher whose node the caller must set.
func newChunkFetcher(ctx context.Context, cache *chunkcache.Cache, servers []string, identity *pki.Identity) *chunkFetcher {
	fetcher := &chunkFetcher{ctx: ctx, cache: cache, servers: servers}
	for _, address := range servers {
		fetcher.callers = append(fetcher.callers, link.NewCaller(ctx, func(ctx context.Context) (*link.Conn, error) {
			return link.DialHTTP(ctx, address, workerlink.ChunkPath, identity.ClientTLS(pki.RoleServer), workerlink.ChunkConfig)
		}))
	}
	fetcher.inventories, _ = lru.New[string, *twinv1.ChunkInventory](maxFleetCount) // Fails only for a size below 1.
	fetcher.firstServer.Store(rand.Int64N(int64(len(servers))))
	return fetcher
}

// getChunk returns a blob from the cache or the servers.
func (f *chunkFetcher) getChunk(ctx context.Context, digest string) ([]byte, error) {
	return f.getChunkFrom(ctx, "", digest)
}

// getChunkFrom returns a blob from the cache, or else from the peer at address, or the servers if that is empty.
func (f *chunkFetcher) getChunkFrom(ctx context.Context, address, digest string) ([]byte, error) {
	data, err := f.cache.Get(ctx, digest, func(fetchContext context.Context) ([]byte, error) {
		if address == "" {
			return f.fetchFromServers(fetchContext, digest)
		}
		// The fetch outlives ctx, but one from a slow peer would keep the next source from the chunk.
		fetchContext, cancel := context.WithCancel(fetchContext)
		defer cancel()
		defer context.AfterFunc(ctx, func() {
			if errors.Is(context.Cause(ctx), swarm.ErrSlowPeer) {
				cancel()
			}
		})()
		data, err := f.node.FetchChunk(fetchContext, address, digest)
		if err != nil {
			return nil, err
		}
		f.peerBytes.Add(int64(len(data)))
		return data, chunkcache.VerifyDigest(digest, data)
	})
	if err != nil {
		return nil, retryableError{err}
	}
	return data, nil
}

// getInventory returns nil for a snapshot that the worker has not downloaded.
func (f *chunkFetcher) getInventory(snapshotID string) *twinv1.ChunkInventory {
	inventory, _ := f.inventories.Peek(snapshotID)
	return inventory
}

// downloadSnapshot loads the chunks of a snapshot, whose upload may be under way, into the cache.
func (f *chunkFetcher) downloadSnapshot(ctx context.Context, snapshotID string, sources *twinv1.ChunkSources) error {
	_, err := f.downloads.waitForCall(ctx, f.ctx, snapshotID, func(ctx context.Context) (any, error) {
		return nil, f.runDownload(ctx, snapshotID, sources)
	})
	return err
}

func (f *chunkFetcher) pinChunks(manifest *snapshot.Manifest) (unpin func()) {
	if f.spillsSamples(manifest) {
		return func() {}
	}
	return f.cache.Pin(manifest.ChunkDigests()...)
}

func (f *chunkFetcher) runDownload(ctx context.Context, snapshotID string, sources *twinv1.ChunkSources) error {
	publishBitmap := func(bitmap []byte) {
		f.inventories.Add(snapshotID, &twinv1.ChunkInventory{Bitmap: bitmap, Downloading: true})
	}
	publishBitmap(f.getInventory(snapshotID).GetBitmap())
	defer func() {
		f.inventories.Add(snapshotID, &twinv1.ChunkInventory{Bitmap: f.getInventory(snapshotID).GetBitmap()})
	}()
	manifest, err := snapshot.OpenManifest(ctx, snapshotID, f.getChunk)
	if err != nil {
		return err
	}
	digests := manifest.ChunkDigests()
	defer f.pinChunks(manifest)()
	download := swarm.Download{
		Sources: sources, PublishBitmap: publishBitmap,
		FetchInventory: func(ctx context.Context, address string) (*twinv1.ChunkInventory, error) {
			return f.node.FetchInventory(ctx, address, snapshotID)
		},
		FetchChunk: func(ctx context.Context, address string, chunkIndex int) error {
			_, err := f.getChunkFrom(ctx, address, digests[chunkIndex])
			if f.spillsSamples(manifest) {
				f.cache.Flush()
			}
			return err
		},
	}
	for _, digest := range digests {
		download.IsHeld = append(download.IsHeld, f.cache.Contains(digest))
	}
	return download.Run(ctx)
}

func (f *chunkFetcher) fetchFromServers(ctx context.Context, digest string) ([]byte, error) {
	var errs []error
	first := int(f.firstServer.Load())
	for offset := range f.servers {
		index := (first + offset) % len(f.servers)
		data, err := f.callers[index].Call(ctx, []byte(digest))
		if err == nil {
			err = chunkcache.VerifyDigest(digest, data)
		}
		if err == nil {
			f.firstServer.Store(int64(index))
			f.serverBytes.Add(int64(len(data)))
			return data, nil
		}
		errs = append(errs, fmt.Errorf("server %s: %w", f.servers[index], err))
	}
	return nil, fmt.Errorf("fetch chunk %s: %w", digest, errors.Join(errs...))
}
