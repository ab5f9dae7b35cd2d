package catalog

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/migration"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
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
	pin := c.PinCommitted
	if errors.Is(c.requireUpgradedServers(ctx), ledger.ErrUpgradePending) {
		pin = c.deriveCommitted
	}
	pinned, err := pin(ctx)
	if err != nil {
		return pinned, nil, err
	}
	recording, err := c.LoadRecording(ctx, pinned.RecordingID)
	return pinned, recording, err
}

// deriveCommitted is PinCommitted that stores nothing.
func (c *Catalog) deriveCommitted(ctx context.Context) (pinned PinnedConfig, err error) {
	latest, err := c.readLatestRecording(ctx)
	if err == nil {
		_, err = c.LoadRecording(ctx, latest.ID)
	}
	if err != nil {
		return pinned, err
	}
	recording, topologyError := c.GetTopology(ctx, latest.ID)
	config, configError := c.readCommitted()
	if err = cmp.Or(topologyError, configError); err != nil {
		return pinned, err
	}
	built, err := mix.BuildCommitted(&recording.Fleet, config)
	if pinned.RecordingID = latest.ID; err == nil {
		pinned.Snapshot, err = recording.DeriveMix(built)
	}
	return pinned, err
}

// currentConfig caches what the server derives from the newest recording and the committed config.
type currentConfig struct {
	recording atomic.Pointer[rollout.Recording]
	// loadMutex keeps the recording of the live push equal to recording.
	// lostRecordingID is that of the last recording that FollowRecordings has failed to load.
	lostRecordingID atomic.Pointer[string]
	loadMutex       sync.Mutex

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
