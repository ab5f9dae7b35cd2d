// Package catalog keeps a server's snapshots: it stores, finds and deletes them, caches their topologies, and derives
// the snapshot of the newest recording with the committed config.
package catalog

import (
	"log/slog"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/recordstore"
	"github.com/kobaltline/twin/internal/store/blobstore"
)

// Config holds the dependencies of a Catalog.
type Config struct {
	Ledger *replica.Replica
	Blobs  *blobstore.Store
	Push   *recordstore.Store
	Logger *slog.Logger
	// IsRecordingLost is set while the newest recording cannot be loaded from any server.
	IsRecordingLost *atomic.Bool
}

// Catalog is safe for concurrent use, and works on every server.
type Catalog struct {
	ledger          *replica.Replica
	blobs           *blobstore.Store
	push            *recordstore.Store
	logger          *slog.Logger
	isRecordingLost *atomic.Bool

	*topologyCache
	current       currentConfig
	resolvedEdits *lru.Cache[editsKey, mix.Edits]
}

// New starts no goroutine.
func New(config Config) *Catalog {
	return &Catalog{
		ledger: config.Ledger, blobs: config.Blobs, push: config.Push, logger: config.Logger, isRecordingLost: config.IsRecordingLost,
		topologyCache: newTopologyCache(config.Blobs.Get), resolvedEdits: newEditsCache(),
	}
}
