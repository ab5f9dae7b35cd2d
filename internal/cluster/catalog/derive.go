package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// PinMix returns the stored snapshot of a recording with the result of buildMix.
func (c *Catalog) PinMix(ctx context.Context, recordingID string, buildMix func(recording *snapshot.Snapshot) (snapshot.Mix, error)) (pinned PinnedConfig, err error) {
	defer func() {
		if errors.Is(err, ledger.ErrNotFound) { // A retry pins the recording that is now the newest.
			err = api.Errorf(api.CodeUnavailable, "the newest recording has changed: %v", err)
		}
	}()
	recording, err := c.GetTopology(ctx, recordingID)
	if err == nil && recording.Manifest.ModelVersion < snapshot.ModelVersion {
		recording, err = c.copyRecording(ctx, recording)
	}
	if err != nil {
		return pinned, err
	}
	built, err := buildMix(recording)
	if err = cmp.Or(err, snapshot.CheckModelVersion(recording.ID, recording.Manifest.ModelVersion, "the cluster")); err != nil {
		return pinned, err
	}
	pinned.RecordingID = recording.ID
	pinned.Snapshot, err = c.DeriveSnapshot(ctx, recording, built)
	return pinned, err
}

// DeriveSnapshot returns base with another mix, and stores it unless the ledger has it.
func (c *Catalog) DeriveSnapshot(ctx context.Context, base *snapshot.Snapshot, pinned snapshot.Mix) (*snapshot.Snapshot, error) {
	derived, err := base.DeriveMix(pinned)
	if err != nil {
		return nil, err
	}
	isStored, needsCopy := false, false
	err = c.ledger.ReadLocal(func(view *ledger.View) error {
		_, isStored = view.GetSnapshot(derived.ID)
		_, hasRecording := view.GetSnapshot(cmp.Or(base.Manifest.BaseID, base.ID))
		needsCopy = hasRecording && base.Manifest.ModelVersion < snapshot.ModelVersion
		return nil
	})
	if err != nil {
		return nil, err
	}
	if isStored {
		c.replaceLostChunks(derived)
		return derived, nil
	}
	if derived.Manifest.BaseID == "" {
		return c.copyRecording(ctx, base)
	}
	if needsCopy { // It is the parent of derived.
		if _, err := c.copyRecording(ctx, base); err != nil {
			return nil, err
		}
	}
	return derived, c.storeDerived(ctx, derived, base.ID)
}

// replaceLostChunks writes the chunks of a stored snapshot that this server lacks, because no client can upload those.
// A failure stops no rehearsal: the peers usually have them.
func (c *Catalog) replaceLostChunks(derived *snapshot.Snapshot) {
	missing, err := c.blobs.FindMissing(slices.Collect(maps.Keys(derived.Chunks())))
	for _, digest := range missing {
		err = cmp.Or(err, c.blobs.Put(digest, derived.Chunks()[digest]))
	}
	if err != nil {
		c.logger.Warn("cannot replace the chunks of a derived snapshot", "snapshot", derived.ID, "error", err)
	}
}

// copyRecording stores the recording of base under the current model version. The copy directly
// precedes that recording, so it is the newest only if that one was.
func (c *Catalog) copyRecording(ctx context.Context, base *snapshot.Snapshot) (*snapshot.Snapshot, error) {
	if err := c.requireUpgradedServers(ctx); err != nil { // A client then tries another server, which may be of the earlier release.
		return nil, api.Errorf(api.CodeUnavailable, "%v", err)
	}
	copied, err := base.DeriveMix(snapshot.Mix{})
	if err != nil {
		return nil, err
	}
	sourceID := cmp.Or(base.Manifest.BaseID, base.ID)
	if copied.ID == sourceID {
		return nil, fmt.Errorf("%w: snapshot %s was deleted", ledger.ErrNotFound, sourceID)
	}
	return copied, c.storeDerived(ctx, copied, sourceID)
}

// storeDerived stores a snapshot unless its source has been deleted.
func (c *Catalog) storeDerived(ctx context.Context, derived *snapshot.Snapshot, sourceID string) error {
	for digest, chunk := range derived.Chunks() {
		if err := c.blobs.PutContext(ctx, digest, chunk); err != nil {
			return err
		}
	}
	_, err := c.storeSnapshot(ctx, "", ledger.Snapshot{ID: derived.ID, CreatedBy: schema.GateActor, Source: sourceID})
	return err
}
