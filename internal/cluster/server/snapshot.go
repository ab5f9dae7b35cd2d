package server

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/store/blobstore"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	latestSnapshotAlias     = "latest"
	minSnapshotPrefixLength = 6
	// replicationTimeout bounds the copying of one snapshot to a majority of servers.
	replicationTimeout = time.Minute
)

func (s *Server) findMissingChunks(r *http.Request) (api.ChunkList, error) {
	offered, err := decodeBody[api.ChunkList](r)
	if err != nil {
		return offered, err
	}
	missing, err := s.blobs.FindMissing(offered.Digests)
	return api.ChunkList{Digests: append([]string{}, missing...)}, err
}

func (s *Server) putChunk(r *http.Request) (struct{}, error) {
	data, err := readBody(r, blobstore.MaxChunkBytes)
	if err == nil {
		err = s.blobs.Put(r.PathValue("digest"), data)
	}
	return struct{}{}, err
}

func (s *Server) serveChunk(w http.ResponseWriter, r *http.Request) {
	chunk, err := s.blobs.OpenChunk(r.Context(), r.PathValue("digest"))
	if err != nil {
		writeError(w, err)
		return
	}
	defer chunk.Close()
	var inspected bytes.Buffer
	if err := s.authorizeChunk(r, io.TeeReader(chunk, &inspected)); err != nil {
		writeError(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	_, _ = io.Copy(w, io.MultiReader(&inspected, chunk)) // The client detects truncation by the digest.
}

// announceSnapshot makes the workers download a snapshot's chunks as they are uploaded.
func (l *leaderState) announceSnapshot(r *http.Request) (struct{}, error) {
	request, err := decodeBody[api.SnapshotRequest](r)
	if err == nil {
		err = blobstore.CheckDigests(request.ID)
	}
	if err == nil {
		l.updateScheduler(func(time.Time) { l.scheduler.StartDownloads(request.ID) })
	}
	return struct{}{}, err
}

func (s *Server) createSnapshot(r *http.Request) (api.Snapshot, error) {
	request, err := decodeBody[api.SnapshotRequest](r)
	if err != nil {
		return api.Snapshot{}, err
	}
	requestID, isRetry := getRequestID(r), false
	var added ledger.Snapshot
	err = s.readLedger(r.Context(), func(view *ledger.View) (err error) {
		added, isRetry, err = view.FindAddedSnapshot(requestID)
		return err
	})
	if err != nil {
		return api.Snapshot{}, err
	}
	if isRetry {
		return describeSnapshot(added)
	}
	if err := s.verifyTelemetry(r.Context(), request.ID); err != nil {
		return api.Snapshot{}, err
	}
	return s.storeSnapshot(r.Context(), requestID, ledger.Snapshot{ID: request.ID, CreatedBy: getCaller(r).Name})
}

// verifyTelemetry checks once what would otherwise cost every worker as much.
func (s *Server) verifyTelemetry(ctx context.Context, id string) error {
	topology, err := s.topologies.getTopology(ctx, id)
	if err == nil {
		err = topology.VerifyTelemetry(ctx)
	}
	if errors.Is(err, snapshot.ErrInvalidTelemetry) {
		return api.Errorf(api.CodeInvalidInput, "snapshot %s is invalid: %v", id, err)
	}
	return err
}

// storeSnapshot validates the snapshot whose chunks are in the chunk store,
// replicates them to a majority of servers, and records it in the ledger. record needs only ID, CreatedBy and Source.
func (s *Server) storeSnapshot(ctx context.Context, requestID string, record ledger.Snapshot) (api.Snapshot, error) {
	id, creator := record.ID, record.CreatedBy
	ctx, cancel := context.WithTimeout(ctx, replicationTimeout)
	defer cancel()
	topology, err := s.topologies.getTopology(ctx, id)
	if err != nil {
		return api.Snapshot{}, err
	}
	manifest := &topology.Manifest
	if err := manifest.CheckNotInFuture(time.Now()); err != nil {
		return api.Snapshot{}, api.Errorf(api.CodeInvalidInput, "%v", err)
	}
	document := api.Snapshot{
		ID: id, RecordingStart: manifest.SampleTime(0), RecordingEnd: manifest.EndTime(), BaseID: manifest.BaseID,
		HostCount: manifest.HostCount, ServiceCount: manifest.ServiceCount, CallCount: manifest.CallCount, ModelVersion: manifest.ModelVersion,
	}
	if err := checkModelVersion(document); err != nil {
		return document, err
	}
	document.ReplacedControllers, err = s.listReplacedControllers(ctx, topology)
	if err != nil {
		return document, err
	}
	record.Parent, record.RecordingEnd, record.ReplacedControllers = manifest.BaseID, document.RecordingEnd, document.ReplacedControllers
	record.Controllers = slices.Sorted(maps.Values(topology.ControllerDigests))
	if record.Summary, err = json.Marshal(document); err != nil {
		return document, api.Errorf(api.CodeInvalidInput, "snapshot %s: %v", id, err)
	}
	if record, err = s.ledger.AddSnapshot(ctx, requestID, record, append(manifest.ChunkDigests(), id), s.blobs); err != nil {
		return document, err
	}
	s.logger.Info("snapshot stored", "snapshot", id, "hosts", document.HostCount, "caller", creator)
	return describeSnapshot(record)
}

func checkModelVersion(document api.Snapshot) error {
	return snapshot.CheckModelVersion(document.ID, document.ModelVersion, "the cluster")
}

func describeSnapshot(record ledger.Snapshot) (document api.Snapshot, err error) {
	if err := json.Unmarshal(record.Summary, &document); err != nil {
		return document, api.Errorf(api.CodeInternal, "decode the record of snapshot %s: %v", record.ID, err)
	}
	document.CreatedAt = record.CreatedAt
	return document, nil
}

// findSnapshot resolves an ID, a unique ID prefix, or an empty or "latest"
// reference to the latest recording.
func findSnapshot(view *ledger.View, reference string) (api.Snapshot, error) {
	if reference == "" || reference == latestSnapshotAlias {
		if record, found := view.GetLatestRecording(); found {
			return describeSnapshot(record)
		}
		return api.Snapshot{}, api.Errorf(api.CodeNotFound, "the cluster has no snapshot; store one with `twin snapshot create FLEET_DIR`")
	}
	if record, found := view.GetSnapshot(reference); found {
		return describeSnapshot(record)
	}
	var matches []ledger.Snapshot
	if len(reference) >= minSnapshotPrefixLength {
		matches = view.ListSnapshotsByPrefix(reference)
	}
	switch len(matches) {
	case 0:
		return api.Snapshot{}, api.Errorf(api.CodeNotFound, "snapshot %.80q does not exist", reference)
	case 1:
		return describeSnapshot(matches[0])
	default:
		return api.Snapshot{}, api.Errorf(api.CodeInvalidInput, "%d snapshot IDs start with %q", len(matches), reference)
	}
}

func (s *Server) getSnapshot(r *http.Request) (document api.Snapshot, err error) {
	err = s.readLedger(r.Context(), func(view *ledger.View) (err error) {
		document, err = findSnapshot(view, r.PathValue("id"))
		return err
	})
	return document, err
}

func (s *Server) listSnapshots(r *http.Request) (api.SnapshotList, error) {
	list := api.SnapshotList{Snapshots: []api.Snapshot{}}
	err := s.readLedger(r.Context(), func(view *ledger.View) error {
		records := view.ScanSnapshots("")
		if r.URL.Query().Get("derived") == "true" {
			records = slices.Values(view.ListSnapshots())
		}
		for record := range records {
			document, err := describeSnapshot(record)
			if err != nil {
				return err
			}
			list.Snapshots = append(list.Snapshots, document)
		}
		return nil
	})
	return list, err
}

func (s *Server) deleteSnapshot(r *http.Request) (api.Snapshot, error) {
	reference := r.PathValue("id")
	// A retry no longer finds the snapshot, and gets the first outcome from the ledger.
	target, err := s.getSnapshot(r)
	if err != nil && !api.HasCode(err, api.CodeNotFound) {
		return target, err
	}
	versions, err := s.listOtherVersions(r.Context(), target)
	if err != nil {
		return target, err
	}
	var deleted ledger.Snapshot
	err = s.callLedger(r.Context(), func(ctx context.Context) (err error) {
		deleted, err = s.ledger.DeleteAllVersions(ctx, ledger.FormatStepID(getRequestID(r), reference), cmp.Or(target.ID, reference), versions)
		return err
	})
	if err != nil {
		return api.Snapshot{}, err
	}
	s.logger.Info("snapshot deleted", "snapshot", deleted.ID, "caller", getCaller(r).Name)
	return describeSnapshot(deleted)
}

// listOtherVersions returns the recordings that differ from target only in their model version. It compares
// manifests, because older releases did not record which recording a copy was made from.
func (s *Server) listOtherVersions(ctx context.Context, target api.Snapshot) (ids []string, err error) {
	if target.ID == "" || target.BaseID != "" {
		return nil, nil
	}
	var candidates []ledger.Snapshot
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		candidates = view.ListSimultaneousRecordings(ledger.Snapshot{RecordingEnd: target.RecordingEnd})
		return nil
	})
	for _, candidate := range candidates {
		if other, _ := describeSnapshot(candidate); other.ModelVersion == target.ModelVersion {
			continue
		}
		targetManifest, targetErr := snapshot.OpenManifest(ctx, target.ID, s.blobs.Get)
		manifest, err := snapshot.OpenManifest(ctx, candidate.ID, s.blobs.Get)
		if err = cmp.Or(targetErr, err); errors.Is(err, blobstore.ErrLost) {
			continue // A lost recording must remain deletable.
		} else if err != nil {
			return nil, api.Errorf(api.CodeUnavailable, "compare snapshots %.12s and %.12s: %v", target.ID, candidate.ID, err)
		}
		if manifest.ModelVersion = targetManifest.ModelVersion; reflect.DeepEqual(manifest, targetManifest) {
			ids = append(ids, candidate.ID)
		}
	}
	return ids, err
}
