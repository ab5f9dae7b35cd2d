package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/push/supervisor"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// recordingRetryInterval is the time between two attempts to load the newest recording.
const recordingRetryInterval = time.Second

// currentConfig caches what the server derives from the newest recording and the committed config.
type currentConfig struct {
	recording atomic.Pointer[rollout.Recording]
	committed atomic.Pointer[committedConfigs]
	fixFinder mix.FixFinder

	// mutex guards pinned, and makes concurrent submissions derive it once.
	mutex  sync.Mutex
	pinned pinnedConfig
	// pinnedSequence is that of pinned's recording. Each upload renews it, and may follow a loss of chunks.
	pinnedSequence uint64
	// pinnedEventSequence is that of the newest history event before pinned. An abort or a revert alters mix.Past without a commit.
	pinnedEventSequence uint64
}

type committedConfigs struct {
	revision uint64
	configs  mix.Configs
}

// pinnedConfig is a stored snapshot, with the recording and the revision of the config from which it derives.
type pinnedConfig struct {
	*snapshot.Snapshot
	recordingID string
	revision    uint64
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
	recording := supervisor.ReadRecording(topology)
	return recording, s.ledger.ReadLocal(func(view *ledger.View) error {
		if latest, _ := view.GetLatestRecording(); latest.ID == id {
			s.current.recording.Store(recording)
		}
		return nil
	})
}

// readCommitted returns the committed config of view. Callers must not modify it.
func (s *Server) readCommitted(view *ledger.View) *committedConfigs {
	revision := view.CommittedRevision()
	if cached := s.current.committed.Load(); cached != nil && cached.revision == revision {
		return cached
	}
	committed := &committedConfigs{revision, mix.Configs{}}
	for service, settings := range view.ScanCommitted() {
		committed.configs[service] = rollout.ServiceConfig{Committed: view.SelectSettingsInForce(settings)}
	}
	s.current.committed.Store(committed)
	return committed
}

// readDesiredConfigs returns the committed config of view with its layers. Callers may modify only the map and the layers.
func (s *Server) readDesiredConfigs(view *ledger.View) mix.Configs {
	configs := maps.Clone(s.readCommitted(view).configs)
	for service, layers := range view.ScanLayers() {
		configs[service] = rollout.ServiceConfig{Committed: configs[service].Committed, Layers: layers}
	}
	return configs
}

// pinCommitted returns the snapshot of the newest recording with the committed config.
func (s *Server) pinCommitted(ctx context.Context) (pinnedConfig, error) {
	s.current.mutex.Lock()
	defer s.current.mutex.Unlock()
	cached := s.current.pinned
	var latest api.Snapshot
	var committed *committedConfigs
	var recording ledger.Snapshot
	var eventSequence uint64
	isCurrent := false
	err := s.ledger.ReadLocal(func(view *ledger.View) (err error) {
		for event := range view.ScanHistory("") {
			eventSequence = event.Sequence
			break
		}
		committed = s.readCommitted(view)
		latest, err = findSnapshot(view, "")
		recording, _ = view.GetSnapshot(latest.ID)
		if err == nil && cached.recordingID == latest.ID && cached.revision == committed.revision && s.current.pinnedSequence == recording.Sequence &&
			s.current.pinnedEventSequence == eventSequence {
			_, isCurrent = view.GetSnapshot(cached.ID)
		}
		return err
	})
	if err != nil || isCurrent {
		return cached, err
	}
	pinned, err := s.pinConfigs(ctx, latest.ID, committed.configs, mix.Stage{})
	if err == nil {
		pinned.revision = committed.revision
		s.current.pinned, s.current.pinnedSequence, s.current.pinnedEventSequence = pinned, recording.Sequence, eventSequence
	}
	return pinned, err
}

// pinMix returns the snapshot of the newest recording with every host's desired config, and the mix's revision.
func (s *Server) pinMix(ctx context.Context, stage mix.Stage) (pinnedConfig, error) {
	if err := s.requireRecording(ctx); err != nil {
		return pinnedConfig{}, err
	}
	var latest api.Snapshot
	var configs mix.Configs
	var revision uint64
	err := s.readLedger(ctx, func(view *ledger.View) (err error) {
		configs, revision = s.readDesiredConfigs(view), view.MixRevision()
		stage.AcceptedServices = map[string][]string{}
		for _, config := range configs {
			for _, layer := range config.Layers {
				if _, isRead := stage.AcceptedServices[layer.Rollout]; !isRead {
					other, _ := view.GetRollout(layer.Rollout)
					stage.AcceptedServices[layer.Rollout] = other.AcceptedServices
				}
			}
		}
		s.removeRetiredHosts(configs)
		s.addDrift(view, configs)
		s.addOutdatedValues(view, configs, stage)
		s.addControllerValues(view, configs)
		s.addImportedDrift(view, configs)
		removeUncommittedControllerKeys(view, configs, stage)
		staged, _ := view.GetRollout(stage.Rollout)
		stage.LacksApproval, stage.StartedAt = staged.Approval == nil || staged.IsVerified, staged.StartedAt
		removeLayers(configs, stage.OmittedRollouts)
		latest, err = findSnapshot(view, "")
		return err
	})
	if err != nil {
		return pinnedConfig{}, err
	}
	pinned, err := s.pinConfigs(ctx, latest.ID, configs, stage)
	pinned.revision = revision
	return pinned, err
}

// removeRetiredHosts takes the hosts that have left the fleet out of the layers of aborted rollouts. The model would give
// their autoscaler keys to the whole service.
func (s *Server) removeRetiredHosts(configs mix.Configs) {
	recording, connected := s.getRecording(), s.hub.Presence.Connected()
	for _, config := range configs {
		for _, layer := range config.Layers {
			if layer.Rollout != "" && !layer.IsLocked {
				maps.DeleteFunc(layer.Hosts, func(name string, _ int64) bool { return !recording.HasMember(name) && !connected.HasMember(name) })
			}
		}
	}
}

// addDrift gives hosts the values to which they have drifted, because they run those whatever is desired.
// It skips a value that the model rejects, which would otherwise stop every rollout. It returns the added values.
func (s *Server) addDrift(view *ledger.View, configs mix.Configs) map[hostKey]rollout.Value {
	recording, added := s.getRecording(), map[hostKey]rollout.Value{}
	resolvers := map[string]*rollout.HostResolver{}
	for name := range view.ScanDriftedHosts() {
		host, _ := view.GetHostConfig(name)
		if !recording.HasMember(name) && !host.IsController {
			continue
		}
		config := configs[host.Service]
		if resolvers[host.Service] == nil {
			resolvers[host.Service] = rollout.NewHostResolver(recording, host.Service, config)
		}
		desired := resolvers[host.Service].ResolveHost(host.Member)
		drifted, _ := desired.CompareHost(&host)
		drifted = reconcileDrift(view, config.Layers, name, host.HasOpenPermit, drifted)
		// The time of the edit is unknown, so no recording counts as reflecting it.
		layer := rollout.Layer{Hosts: map[string]int64{name: recording.End.Add(time.Hour).UnixMilli()}}
		for _, key := range drifted {
			isSecret := desired.GetSetting(&host, key).IsSecret
			layer.Settings = append(layer.Settings, rollout.Setting{Key: key, Value: host.GetDriftValue(key), IsSecret: isSecret, Sequence: math.MaxUint64})
		}
		err := mix.CheckHostValues(&recording.Config, host.Service, append(desired.ListSettings(), layer.Settings...))
		if len(drifted) > 0 && host.Service != "" && err == nil {
			config.Layers = append(config.Layers, layer)
			configs[host.Service] = config
			for _, setting := range layer.Settings {
				added[hostKey{host.Service, name, setting.Key}] = setting.Value
			}
		}
	}
	return added
}

// addControllerValues gives all hosts of a service the controller keys that its controller's agent has adopted or drifted to.
func (s *Server) addControllerValues(view *ledger.View, configs mix.Configs) {
	recording := s.getRecording()
	for service, config := range configs {
		for _, layer := range config.Layers {
			if layer.Rollout != "" {
				continue
			}
			for _, name := range slices.Sorted(maps.Keys(layer.Hosts)) {
				if host, _ := view.GetHostConfig(name); !host.IsController {
					continue
				}
				extended := rollout.Layer{Hosts: map[string]int64{}, Settings: slices.DeleteFunc(slices.Clone(layer.Settings),
					func(setting rollout.Setting) bool { return !spec.IsControllerKey(setting.Key) })}
				for _, member := range recording.ListMembers(service) {
					extended.Hosts[member.Name] = layer.Hosts[name]
				}
				delete(layer.Hosts, name) // The model would take an unrecorded name for a new host.
				config.Layers = append(config.Layers, extended)
				configs[service] = config
			}
		}
	}
}

// reconcileDrift returns the drifted keys of a host that no stage is about to overwrite. It removes the host
// from the layers of which it has no value left, so that a candidate run does not give it those.
// An open permit overwrites drift also after the abort of its rollout.
func reconcileDrift(view *ledger.View, layers []rollout.Layer, host string, hasOpenPermit bool, drifted []string) []string {
	for _, layer := range layers {
		// Drift in a controller's key must not hide the value that an unfinished rollout gives to the whole service.
		if layer.IsLocked && !layer.HasHost(host) {
			drifted = slices.DeleteFunc(drifted, func(key string) bool {
				return spec.IsControllerKey(key) && slices.ContainsFunc(layer.Settings, func(setting rollout.Setting) bool { return setting.Key == key })
			})
		}
		isKept := func(setting rollout.Setting) bool { return !slices.Contains(drifted, setting.Key) }
		if record, _ := view.GetRolloutHost(layer.Rollout, host); record.Status == rollout.HostListed && (layer.IsLocked || hasOpenPermit) {
			for _, setting := range layer.Settings {
				drifted = slices.DeleteFunc(drifted, func(key string) bool { return rollout.ContainsKey(setting.Key, key) })
			}
		} else if !slices.ContainsFunc(layer.Settings, isKept) {
			delete(layer.Hosts, host)
		}
	}
	return drifted
}

func (s *Server) pinConfigs(ctx context.Context, latestID string, configs mix.Configs, stage mix.Stage) (pinned pinnedConfig, err error) {
	defer func() {
		if errors.Is(err, ledger.ErrNotFound) { // A retry pins the recording that is now the newest.
			err = api.Errorf(api.CodeUnavailable, "the newest recording has changed: %v", err)
		}
	}()
	recording, err := s.topologies.getTopology(ctx, latestID)
	if err == nil && recording.Manifest.ModelVersion < snapshot.ModelVersion {
		recording, err = s.copyRecording(ctx, recording)
	}
	if err != nil {
		return pinned, err
	}
	var past mix.Past
	var fixes mix.Fixes
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		history := mix.DeclassifiedView{View: view, Fleet: &recording.Fleet}
		configs = history.CompleteConfigs(configs)
		past, fixes = mix.ReadPast(&recording.Fleet, configs, history), s.current.fixFinder.ReadFixes(&recording.Fleet, configs, view)
		var drifted []rollout.HostConfig
		for name := range view.ScanDriftedHosts() {
			host, _ := view.GetHostConfig(name)
			drifted = append(drifted, host)
		}
		past.AddUncommitted(&recording.Fleet, configs, stage.Rollout, view.ScanLayers(), drifted)
		return nil
	})
	if err != nil {
		return pinned, err
	}
	built, err := mix.Build(&recording.Fleet, configs, past, stage)
	if err = cmp.Or(err, snapshot.CheckModelVersion(recording.ID, recording.Manifest.ModelVersion, "the cluster")); err != nil {
		return pinned, err
	}
	fixes.AddTo(&built)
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
