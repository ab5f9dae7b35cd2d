package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/migration"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/push/supervisor"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// ReadConfigVersion returns a number that changes with the committed config, or 0 if the replica is unreadable.
func (c *Catalog) ReadConfigVersion() (version uint64) {
	_ = c.push.ReadLocal(func(_ *ledger.View, mirror *records.Mirror) error {
		version = mirror.State.GetConfigVersion()
		return nil
	})
	return version
}

// ReadCurrentFleet returns the result of PinCommitted after a linearizable read, and its recording.
func (c *Catalog) ReadCurrentFleet(ctx context.Context) (PinnedConfig, *rollout.Recording, error) {
	if err := c.ledger.CallWithTimeout(ctx, c.ledger.RequireCommittedConfig); err != nil {
		return PinnedConfig{}, nil, err
	}
	pinned, err := c.PinCommitted(ctx)
	if err != nil {
		return pinned, nil, err
	}
	recording, err := c.LoadRecording(ctx, pinned.RecordingID)
	return pinned, recording, err
}

// recordingRetryInterval is the time between two attempts to load the newest recording.
const recordingRetryInterval = time.Second

// currentConfig caches what the server derives from the newest recording and the committed config.
type currentConfig struct {
	recording atomic.Pointer[rollout.Recording]
	// loadMutex keeps the recording of the live push equal to recording.
	loadMutex sync.Mutex

	// mutex guards the remaining fields, and makes concurrent submissions derive pinned once.
	mutex     sync.Mutex
	pinned    PinnedConfig
	pinnedKey pinnedKey
}

// pinnedKey changes with anything from which PinCommitted derives its snapshot.
type pinnedKey struct {
	recordingID string
	// recordingSequence is renewed by each upload, which may follow a loss of chunks.
	recordingSequence uint64
	// state is nil until the migration of the live push. version is then that of the old mix.
	state   *plan.State
	version uint64
}

// PinnedConfig is a stored snapshot, with the recording from which it derives.
type PinnedConfig struct {
	*snapshot.Snapshot
	RecordingID string
}

// GetRecording returns the newest recording that FollowRecordings has loaded, or an empty one.
func (c *Catalog) GetRecording() *rollout.Recording {
	return cmp.Or(c.current.recording.Load(), &rollout.Recording{})
}

// FollowRecordings loads each new recording until ctx ends. Permits wait only for the first.
func (c *Catalog) FollowRecordings(ctx context.Context) {
	changed, unsubscribe := c.ledger.Subscribe(ledger.TableSnapshots)
	defer unsubscribe()
	for ctx.Err() == nil {
		var latest ledger.Snapshot
		err := c.ledger.ReadLocal(func(view *ledger.View) error {
			latest, _ = view.GetLatestRecording()
			return nil
		})
		if err == nil && latest.ID != "" {
			_, err = c.LoadRecording(ctx, latest.ID)
			c.isRecordingLost.Store(err != nil && !errors.Is(err, ledger.ErrUnavailable))
		}
		var retry <-chan time.Time
		if err != nil {
			retry = time.After(recordingRetryInterval)
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-retry:
		}
	}
}

// readLatestRecording returns the ledger's record of the newest recording. Its ID is empty if there is none.
func (c *Catalog) readLatestRecording(ctx context.Context) (latest ledger.Snapshot, err error) {
	err = c.ledger.ReadWithTimeout(ctx, func(view *ledger.View) error {
		latest, _ = view.GetLatestRecording()
		return nil
	})
	return latest, err
}

// RequireRecording returns once GetRecording is empty only if the ledger has no recording. After a start,
// the empty one would hide drift and declare no key as secret.
func (c *Catalog) RequireRecording(ctx context.Context) error {
	if c.GetRecording().ID != "" {
		return nil
	}
	latest, err := c.readLatestRecording(ctx)
	if err != nil || latest.ID == "" {
		return err
	}
	if _, err = c.LoadRecording(ctx, latest.ID); err != nil || c.GetRecording().ID == "" {
		return api.Errorf(api.CodeUnavailable, "server %s has not loaded the newest recording: %v", c.ledger.Address, cmp.Or(err, errors.New("it was replaced")))
	}
	return nil
}

// GetRedactionConfig returns the config that decides which values an answer hides. It hides all if the recording is lost.
func (c *Catalog) GetRedactionConfig(ctx context.Context) (*spec.FleetConfig, error) {
	if c.GetRecording().ID == "" && c.isRecordingLost.Load() {
		return &spec.FleetConfig{AreKeysUnknown: true}, nil
	}
	err := c.RequireRecording(ctx)
	return &c.GetRecording().Config, err
}

// LoadRecording returns recording id. If that is the newest, it becomes the result of GetRecording and the recording of the live push.
func (c *Catalog) LoadRecording(ctx context.Context, id string) (*rollout.Recording, error) {
	loaded := c.GetRecording()
	if loaded.ID == id {
		return loaded, nil
	}
	topology, err := c.GetTopology(ctx, id)
	if err != nil {
		return nil, err
	}
	c.current.loadMutex.Lock()
	defer c.current.loadMutex.Unlock()
	if loaded = c.GetRecording(); loaded.ID == id {
		return loaded, nil
	}
	var latest ledger.Snapshot
	recording := supervisor.ReadRecording(topology)
	err = c.ledger.ReadLocal(func(view *ledger.View) error {
		latest, _ = view.GetLatestRecording()
		return nil
	})
	if latest.ID == id {
		c.push.SetRecording(mix.ReadRecording(topology))
		c.current.recording.Store(recording)
	}
	return recording, err
}

// readCommitted returns the committed config. Until the migration of the live push, it converts that of the previous release.
func (c *Catalog) readCommitted() (config plan.FleetConfig, err error) {
	isMigrated := false
	err = c.push.ReadLocal(func(view *ledger.View, mirror *records.Mirror) error {
		config, isMigrated = mirror.State.GetCommittedConfig(), view.HasPushRecords()
		return nil
	})
	if err != nil || isMigrated {
		return config, err
	}
	err = c.ledger.ReadLocal(func(view *ledger.View) (err error) {
		state, err := migration.ReadState(view, c.GetRecording())
		config = state.GetCommittedConfig()
		return err
	})
	return config, err
}

// PinCommitted returns the snapshot of the newest recording with the committed config.
func (c *Catalog) PinCommitted(ctx context.Context) (PinnedConfig, error) {
	c.current.mutex.Lock()
	defer c.current.mutex.Unlock()
	var key pinnedKey
	isStored := false
	err := c.push.ReadLocal(func(view *ledger.View, mirror *records.Mirror) error {
		latest, err := FindSnapshot(view, "")
		recording, _ := view.GetSnapshot(latest.ID)
		if key = (pinnedKey{latest.ID, recording.Sequence, nil, view.OpenLegacy().MixRevision()}); view.HasPushRecords() {
			key.state, key.version = mirror.State, mirror.State.GetConfigVersion()
		}
		if c.current.pinned.Snapshot != nil {
			_, isStored = view.GetSnapshot(c.current.pinned.ID)
		}
		return err
	})
	if err != nil || isStored && key == c.current.pinnedKey {
		return c.current.pinned, err
	}
	if _, err := c.LoadRecording(ctx, key.recordingID); err != nil {
		return PinnedConfig{}, err
	}
	config, err := c.readCommitted()
	if err != nil {
		return PinnedConfig{}, err
	}
	pinned, err := c.PinMix(ctx, key.recordingID, func(recording *snapshot.Snapshot) (snapshot.Mix, error) {
		return mix.BuildCommitted(&recording.Fleet, config)
	})
	if err == nil {
		c.current.pinned, c.current.pinnedKey = pinned, key
	}
	return pinned, err
}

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
		if err := c.blobs.Put(digest, chunk); err != nil {
			return err
		}
	}
	_, err := c.storeSnapshot(ctx, "", ledger.Snapshot{ID: derived.ID, CreatedBy: schema.GateActor, Source: sourceID})
	return err
}

// SelectRehearsedSnapshot returns the snapshot to rehearse on, given the one that reference names: by default
// the newest recording gains the committed config, and a snapshot of an older model version gets a new ID.
func (c *Catalog) SelectRehearsedSnapshot(ctx context.Context, reference string, named api.Snapshot) (api.Snapshot, error) {
	isDefault := reference == "" || reference == latestSnapshotAlias
	if !isDefault && named.ModelVersion >= snapshot.ModelVersion {
		return named, nil
	}
	pinned, err := c.PinCommitted(ctx)
	selected := pinned.Snapshot
	if err == nil && !isDefault {
		selected, err = c.GetTopology(ctx, named.ID)
		if err == nil {
			selected, err = c.DeriveSnapshot(ctx, selected, selected.Mix)
		}
	}
	if err != nil {
		return named, err
	}
	named.ID, named.BaseID, named.ModelVersion = selected.ID, selected.Manifest.BaseID, selected.Manifest.ModelVersion
	return named, nil
}

// ResolveEdits returns the old and new values of change on a snapshot.
func (c *Catalog) ResolveEdits(ctx context.Context, pinned *snapshot.Snapshot, change *spec.Change) (edits mix.Edits, err error) {
	var inferred mix.Inferred
	if mix.NeedsInferred(change) {
		inferred, err = c.GetInferred(ctx, pinned)
	}
	if err != nil {
		return nil, err
	}
	return mix.ResolveEdits(&pinned.Fleet, inferred, change)
}

// WaitForRecording is RequireRecording that does not wait for a recording whose chunks are lost.
func (c *Catalog) WaitForRecording(ctx context.Context) error {
	if c.isRecordingLost.Load() {
		return nil
	}
	return c.RequireRecording(ctx)
}
