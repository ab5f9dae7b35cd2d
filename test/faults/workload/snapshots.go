package workload

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/faults/history"
)

const (
	recordingInterval  = 30 * time.Second
	ownedSnapshotCount = 6
	// maxUploadDuration spreads the chunks of an upload, so that most faults interrupt one.
	maxUploadDuration = 1500 * time.Millisecond
)

// GetFleetOptions returns the options of the fleet that the workload rehearses and pushes to.
func GetFleetOptions(profile generator.Profile) generator.Options {
	return generator.Options{Profile: profile, HostCount: 200, ServiceCount: 16, CallCount: 50, Seed: 1, Interval: recordingInterval}
}

// staleEndTime ends the recordings that must never be the latest one.
var staleEndTime = time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)

// uploadRecording stores the rehearsed fleet's latest window, once for each sample interval.
func (s *session) uploadRecording(ctx context.Context) error {
	if latest := s.latestSnapshot.Load(); latest != nil && time.Since(latest.EndTime()) < recordingInterval {
		s.sleepUpTo(ctx, time.Second)
		return nil
	}
	record := history.Snapshot{Options: GetFleetOptions(s.options.Profile)}
	record.Options.End = time.Now()
	if s.options.HasAgeingLoad {
		record.AgedKeyCount = agedKeyCount
	}
	if s.options.HasLiveProcesses {
		record.ControllerPath = s.options.Executable
	}
	stored, err := s.storeSnapshot(ctx, record)
	if err == nil {
		s.latestSnapshot.Store(stored)
	}
	return err
}

// uploadProcessSnapshot stores an old window of the rehearsed fleet with process controllers.
func (s *session) uploadProcessSnapshot(ctx context.Context) (err error) {
	options := GetFleetOptions(s.options.Profile)
	options.End = staleEndTime
	s.processSnapshot, err = s.storeSnapshot(ctx, history.Snapshot{Options: options, ControllerPath: s.options.Executable})
	return err
}

// rotateSnapshot stores a window of a second fleet, which shares chunks with the previous windows.
// It then downloads the session's oldest snapshot and deletes it.
func (s *session) rotateSnapshot(ctx context.Context) error {
	stored, err := s.storeSnapshot(ctx, history.Snapshot{Options: generator.Options{
		HostCount: 20, ServiceCount: 3, CallCount: 2, Seed: 2, End: staleEndTime.Add(time.Duration(s.sequence.Add(1)) * recordingInterval),
	}})
	if err != nil {
		return err
	}
	if s.ownedIDs = append(s.ownedIDs, stored.ID); len(s.ownedIDs) <= ownedSnapshotCount {
		return nil
	}
	oldestID := s.ownedIDs[0]
	s.ownedIDs = s.ownedIDs[1:]
	digests, _ := s.storedSnapshots.LoadAndDelete(oldestID)
	for _, digest := range digests.([]string) {
		s.sendUntilDefinite(ctx, s.newRequest(http.MethodGet, "/v1/chunks/"+digest, nil))
	}
	_, err = call[any](ctx, s, http.MethodDelete, "/v1/snapshots/"+oldestID, nil)
	return err
}

func (s *session) storeSnapshot(ctx context.Context, record history.Snapshot) (*snapshot.Snapshot, error) {
	generated, err := record.Generate(ctx)
	if err != nil {
		return nil, err
	}
	record.ID = generated.ID
	s.recorder.Append(history.History{Snapshots: []history.Snapshot{record}})
	for {
		// After a failover, the server may lack the chunks that were sent to another one.
		if err := s.uploadChunks(ctx, generated); !api.HasCode(err, api.CodeNotFound) {
			return generated, err
		}
	}
}

func (s *session) uploadChunks(ctx context.Context, source *snapshot.Snapshot) error {
	// Only half of the uploads are announced: early downloads copy chunks between servers, which
	// could hide a missing replication.
	if s.random.IntN(2) == 0 {
		if _, err := call[any](ctx, s, http.MethodPost, "/v1/snapshots/announce", api.SnapshotRequest{ID: source.ID}); err != nil {
			return err
		}
	}
	// Workers can download during the upload only if the manifest comes first.
	digests := slices.DeleteFunc(slices.Sorted(maps.Keys(source.Chunks())), func(digest string) bool { return digest == source.ID })
	digests = slices.Insert(digests, 0, source.ID)
	missing, err := call[api.ChunkList](ctx, s, http.MethodPost, "/v1/chunks/missing", api.ChunkList{Digests: digests})
	if err != nil {
		return err
	}
	for _, digest := range missing.Digests {
		s.sleepUpTo(ctx, maxUploadDuration/time.Duration(len(missing.Digests)))
		if _, err := callSameServer[any](ctx, s, http.MethodPut, "/v1/chunks/"+digest, source.Chunks()[digest]); err != nil {
			return err
		}
	}
	if _, err := callSameServer[any](ctx, s, http.MethodPost, "/v1/snapshots", api.SnapshotRequest{ID: source.ID}); err != nil {
		return err
	}
	s.storedSnapshots.Store(source.ID, digests)
	return nil
}
