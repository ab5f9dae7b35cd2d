package server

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
)

// recordingRetryInterval is the time between two attempts to load the newest recording.
const recordingRetryInterval = time.Second

// currentConfig caches what the server derives from the newest recording and the committed config.
type currentConfig struct {
	recording atomic.Pointer[rollout.Recording]
	// loadMutex keeps the recording of the live push equal to recording.
	loadMutex sync.Mutex

	// mutex guards the remaining fields, and makes concurrent submissions derive pinned once.
	mutex     sync.Mutex
	pinned    pinnedConfig
	pinnedKey pinnedKey
}

// pinnedKey changes with anything from which pinCommitted derives its snapshot.
type pinnedKey struct {
	recordingID string
	// recordingSequence is renewed by each upload, which may follow a loss of chunks.
	recordingSequence uint64
	// state is nil until the migration of the live push. version is then that of the old mix.
	state   *plan.State
	version uint64
}

// pinnedConfig is a stored snapshot, with the recording from which it derives.
type pinnedConfig struct {
	*snapshot.Snapshot
	recordingID string
}

// getRecording returns the newest recording that followRecordings has loaded, or an empty one.
func (s *Server) getRecording() *rollout.Recording {
	return cmp.Or(s.current.recording.Load(), &rollout.Recording{})
}

// followRecordings loads each new recording until ctx ends. Permits wait only for the first.
func (s *Server) followRecordings(ctx context.Context) {
	changed, unsubscribe := s.ledger.Subscribe(ledger.TableSnapshots)
	defer unsubscribe()
	for ctx.Err() == nil {
		var latest ledger.Snapshot
		err := s.ledger.ReadLocal(func(view *ledger.View) error {
			latest, _ = view.GetLatestRecording()
			return nil
		})
		if err == nil && latest.ID != "" {
			_, err = s.loadRecording(ctx, latest.ID)
			s.hub.IsRecordingLost.Store(err != nil && !errors.Is(err, ledger.ErrUnavailable))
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
func (s *Server) readLatestRecording(ctx context.Context) (latest ledger.Snapshot, err error) {
	err = s.readLedger(ctx, func(view *ledger.View) error {
		latest, _ = view.GetLatestRecording()
		return nil
	})
	return latest, err
}

// requireRecording returns once getRecording is empty only if the ledger has no recording. After a start,
// the empty one would hide drift and declare no key as secret.
func (s *Server) requireRecording(ctx context.Context) error {
	if s.getRecording().ID != "" {
		return nil
	}
	latest, err := s.readLatestRecording(ctx)
	if err != nil || latest.ID == "" {
		return err
	}
	if _, err = s.loadRecording(ctx, latest.ID); err != nil || s.getRecording().ID == "" {
		return api.Errorf(api.CodeUnavailable, "server %s has not loaded the newest recording: %v", s.config.Address, cmp.Or(err, errors.New("it was replaced")))
	}
	return nil
}

// getRedactionConfig returns the config that decides which values an answer hides. It hides all if the recording is lost.
func (s *Server) getRedactionConfig(ctx context.Context) (*spec.FleetConfig, error) {
	if s.getRecording().ID == "" && s.hub.IsRecordingLost.Load() {
		return &spec.FleetConfig{AreKeysUnknown: true}, nil
	}
	err := s.requireRecording(ctx)
	return &s.getRecording().Config, err
}

func (s *Server) loadRecording(ctx context.Context, id string) (*rollout.Recording, error) {
	loaded := s.getRecording()
	if loaded.ID == id {
		return loaded, nil
	}
	topology, err := s.topologies.getTopology(ctx, id)
	if err != nil {
		return nil, err
	}
	s.current.loadMutex.Lock()
	defer s.current.loadMutex.Unlock()
	if loaded = s.getRecording(); loaded.ID == id {
		return loaded, nil
	}
	var latest ledger.Snapshot
	recording := supervisor.ReadRecording(topology)
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		latest, _ = view.GetLatestRecording()
		return nil
	})
	if latest.ID == id {
		s.push.SetRecording(mix.ReadRecording(topology))
		s.current.recording.Store(recording)
	}
	return recording, err
}

// readCommitted returns the committed config. Until the migration of the live push, it converts that of the previous release.
func (s *Server) readCommitted() (config plan.FleetConfig, err error) {
	isMigrated := false
	err = s.push.ReadLocal(func(view *ledger.View, mirror *records.Mirror) error {
		config, isMigrated = mirror.State.GetCommittedConfig(), view.HasPushRecords()
		return nil
	})
	if err != nil || isMigrated {
		return config, err
	}
	err = s.ledger.ReadLocal(func(view *ledger.View) (err error) {
		state, err := migration.ReadState(view, s.getRecording())
		config = state.GetCommittedConfig()
		return err
	})
	return config, err
}

// pinCommitted returns the snapshot of the newest recording with the committed config.
func (s *Server) pinCommitted(ctx context.Context) (pinnedConfig, error) {
	s.current.mutex.Lock()
	defer s.current.mutex.Unlock()
	var key pinnedKey
	isStored := false
	err := s.push.ReadLocal(func(view *ledger.View, mirror *records.Mirror) error {
		latest, err := findSnapshot(view, "")
		recording, _ := view.GetSnapshot(latest.ID)
		if key = (pinnedKey{latest.ID, recording.Sequence, nil, view.OpenLegacy().MixRevision()}); view.HasPushRecords() {
			key.state, key.version = mirror.State, mirror.State.GetConfigVersion()
		}
		if s.current.pinned.Snapshot != nil {
			_, isStored = view.GetSnapshot(s.current.pinned.ID)
		}
		return err
	})
	if err != nil || isStored && key == s.current.pinnedKey {
		return s.current.pinned, err
	}
	if _, err := s.loadRecording(ctx, key.recordingID); err != nil {
		return pinnedConfig{}, err
	}
	config, err := s.readCommitted()
	if err != nil {
		return pinnedConfig{}, err
	}
	pinned, err := s.pinMix(ctx, key.recordingID, func(recording *snapshot.Snapshot) (snapshot.Mix, error) {
		return mix.BuildCommitted(&recording.Fleet, config)
	})
	if err == nil {
		s.current.pinned, s.current.pinnedKey = pinned, key
	}
	return pinned, err
}

// pinMix returns the stored snapshot of a recording with the result of buildMix.
func (s *Server) pinMix(ctx context.Context, recordingID string, buildMix func(recording *snapshot.Snapshot) (snapshot.Mix, error)) (pinned pinnedConfig, err error) {
	defer func() {
		if errors.Is(err, ledger.ErrNotFound) { // A retry pins the recording that is now the newest.
			err = api.Errorf(api.CodeUnavailable, "the newest recording has changed: %v", err)
		}
	}()
	recording, err := s.topologies.getTopology(ctx, recordingID)
	if err == nil && recording.Manifest.ModelVersion < snapshot.ModelVersion {
		recording, err = s.copyRecording(ctx, recording)
	}
	if err != nil {
		return pinned, err
	}
	built, err := buildMix(recording)
	if err = cmp.Or(err, snapshot.CheckModelVersion(recording.ID, recording.Manifest.ModelVersion, "the cluster")); err != nil {
		return pinned, err
	}
	pinned.recordingID = recording.ID
	pinned.Snapshot, err = s.deriveSnapshot(ctx, recording, built)
	return pinned, err
}

// deriveSnapshot returns base with another mix, and stores it unless the ledger has it.
func (s *Server) deriveSnapshot(ctx context.Context, base *snapshot.Snapshot, pinned snapshot.Mix) (*snapshot.Snapshot, error) {
	derived, err := base.DeriveMix(pinned)
	if err != nil {
		return nil, err
	}
	isStored, needsCopy := false, false
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		_, isStored = view.GetSnapshot(derived.ID)
		_, hasRecording := view.GetSnapshot(cmp.Or(base.Manifest.BaseID, base.ID))
		needsCopy = hasRecording && base.Manifest.ModelVersion < snapshot.ModelVersion
		return nil
	})
	if err != nil {
		return nil, err
	}
	if isStored {
		s.replaceLostChunks(derived)
		return derived, nil
	}
	if derived.Manifest.BaseID == "" {
		return s.copyRecording(ctx, base)
	}
	if needsCopy { // It is the parent of derived.
		if _, err := s.copyRecording(ctx, base); err != nil {
			return nil, err
		}
	}
	return derived, s.storeDerived(ctx, derived, base.ID)
}

// replaceLostChunks writes the chunks of a stored snapshot that this server lacks, because no client can upload those.
// A failure stops no rehearsal: the peers usually have them.
func (s *Server) replaceLostChunks(derived *snapshot.Snapshot) {
	missing, err := s.blobs.FindMissing(slices.Collect(maps.Keys(derived.Chunks())))
	for _, digest := range missing {
		err = cmp.Or(err, s.blobs.Put(digest, derived.Chunks()[digest]))
	}
	if err != nil {
		s.logger.Warn("cannot replace the chunks of a derived snapshot", "snapshot", derived.ID, "error", err)
	}
}

// copyRecording stores the recording of base under the current model version. The copy directly
// precedes that recording, so it is the newest only if that one was.
func (s *Server) copyRecording(ctx context.Context, base *snapshot.Snapshot) (*snapshot.Snapshot, error) {
	copied, err := base.DeriveMix(snapshot.Mix{})
	if err != nil {
		return nil, err
	}
	sourceID := cmp.Or(base.Manifest.BaseID, base.ID)
	if copied.ID == sourceID {
		return nil, fmt.Errorf("%w: snapshot %s was deleted", ledger.ErrNotFound, sourceID)
	}
	return copied, s.storeDerived(ctx, copied, sourceID)
}

// storeDerived stores a snapshot unless its source has been deleted.
func (s *Server) storeDerived(ctx context.Context, derived *snapshot.Snapshot, sourceID string) error {
	for digest, chunk := range derived.Chunks() {
		if err := s.blobs.Put(digest, chunk); err != nil {
			return err
		}
	}
	_, err := s.storeSnapshot(ctx, "", ledger.Snapshot{ID: derived.ID, CreatedBy: gateSubmitter, Source: sourceID})
	return err
}

// selectRehearsedSnapshot returns the snapshot to rehearse on, given the one that reference names: by default
// the newest recording gains the committed config, and a snapshot of an older model version gets a new ID.
func (s *Server) selectRehearsedSnapshot(ctx context.Context, reference string, named api.Snapshot) (api.Snapshot, error) {
	isDefault := reference == "" || reference == latestSnapshotAlias
	if !isDefault && named.ModelVersion >= snapshot.ModelVersion {
		return named, nil
	}
	pinned, err := s.pinCommitted(ctx)
	selected := pinned.Snapshot
	if err == nil && !isDefault {
		selected, err = s.topologies.getTopology(ctx, named.ID)
		if err == nil {
			selected, err = s.deriveSnapshot(ctx, selected, selected.Mix)
		}
	}
	if err != nil {
		return named, err
	}
	named.ID, named.BaseID, named.ModelVersion = selected.ID, selected.Manifest.BaseID, selected.Manifest.ModelVersion
	return named, nil
}

// resolveEdits returns the old and new values of change on a snapshot.
func (s *Server) resolveEdits(ctx context.Context, pinned *snapshot.Snapshot, change *spec.Change) (edits mix.Edits, err error) {
	var inferred mix.Inferred
	if mix.NeedsInferred(change) {
		inferred, err = s.topologies.getInferred(ctx, pinned)
	}
	if err != nil {
		return nil, err
	}
	return mix.ResolveEdits(&pinned.Fleet, inferred, change)
}
