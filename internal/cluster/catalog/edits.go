package catalog

import (
	"context"
	"crypto/sha256"
	"encoding/json"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/mix"
)

// A start needs the edits of its change twice, and the overview of its rehearsal once. Only long lists are worth their memory.
const (
	cachedEditListCount = 2
	minCachedEditCount  = 1000
)

// editsKey has the digest of a change's encoding, because a redacted change has the spec.Change.Digest of the original.
type editsKey struct {
	snapshotID string
	change     [sha256.Size]byte
}

func newEditsCache() *lru.Cache[editsKey, mix.Edits] {
	cache, _ := lru.New[editsKey, mix.Edits](cachedEditListCount) // The only error is a size below one.
	return cache
}

// ResolveEdits returns the old and new values of change on a snapshot. Callers must not modify the result.
func (c *Catalog) ResolveEdits(ctx context.Context, pinned *snapshot.Snapshot, change *spec.Change) (edits mix.Edits, err error) {
	encoded, err := json.Marshal(change)
	if err != nil {
		return nil, err
	}
	key := editsKey{pinned.ID, sha256.Sum256(encoded)}
	if cached, isCached := c.resolvedEdits.Get(key); isCached {
		return cached, nil
	}
	var inferred mix.Inferred
	if mix.NeedsInferred(change) {
		if inferred, err = c.GetInferred(ctx, pinned); err != nil {
			return nil, err
		}
	}
	if edits, err = mix.ResolveEdits(&pinned.Fleet, inferred, change); err == nil && len(edits) >= minCachedEditCount {
		c.resolvedEdits.Add(key, edits)
	}
	return edits, err
}
