package catalog

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/store/blobstore"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	latestSnapshotAlias     = "latest"
	minSnapshotPrefixLength = 6
	// oldestImportedModelVersion is that of the oldest release with a rolling upgrade.
	oldestImportedModelVersion = 6
	// replicationTimeout bounds the copying of one snapshot to a majority of servers.
	replicationTimeout = time.Minute
)

// CreateSnapshot verifies and stores a snapshot whose chunks are uploaded. It is idempotent by requestID.
func (c *Catalog) CreateSnapshot(ctx context.Context, requestID string, request api.SnapshotRequest) (api.Snapshot, error) {
	if access.GetToken(ctx).Role == ledger.RoleImporter {
		if err := c.checkSameControllers(ctx, request.ID); err != nil {
			return api.Snapshot{}, err
		}
	}
	var isRetry bool
	var added ledger.Snapshot
	err := c.ledger.ReadWithTimeout(ctx, func(view *ledger.View) (err error) {
		added, isRetry, err = view.FindAddedSnapshot(requestID)
		return err
	})
	if err != nil {
		return api.Snapshot{}, err
	}
	if isRetry {
		return describeSnapshot(added)
	}
	if err := c.requireUpgradedServers(ctx); err != nil {
		return api.Snapshot{}, err
	}
	if err := c.VerifyTelemetry(ctx, request.ID); err != nil {
		return api.Snapshot{}, err
	}
	return c.storeSnapshot(ctx, requestID, ledger.Snapshot{ID: request.ID, CreatedBy: access.GetToken(ctx).Name})
}

// requireUpgradedServers precedes the first recording of this model version. A server of an earlier release that leads
// would take it for the newest one, and halt every rollout because it cannot rehearse on it.
func (c *Catalog) requireUpgradedServers(ctx context.Context) error {
	hasEarlierRecording := false
	err := c.ledger.ReadLocal(func(view *ledger.View) error {
		latest, err := FindSnapshot(view, "")
		hasEarlierRecording = err == nil && latest.ModelVersion < snapshot.ModelVersion
		return nil
	})
	if err != nil || !hasEarlierRecording {
		return err
	}
	return c.ledger.CallWithTimeout(ctx, c.ledger.RequireVersion5)
}

// VerifyTelemetry checks once what would otherwise cost every worker as much.
func (c *Catalog) VerifyTelemetry(ctx context.Context, id string) error {
	topology, err := c.GetTopology(ctx, id)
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
func (c *Catalog) storeSnapshot(ctx context.Context, requestID string, record ledger.Snapshot) (api.Snapshot, error) {
	id, creator := record.ID, record.CreatedBy
	ctx, cancel := context.WithTimeout(ctx, replicationTimeout)
	defer cancel()
	topology, err := c.GetTopology(ctx, id)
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
	// A recording of an importer that is not upgraded yet gets a copy at its first use, like a stored one.
	isEarlierRecording := manifest.BaseID == "" && manifest.ModelVersion >= oldestImportedModelVersion && manifest.ModelVersion < snapshot.ModelVersion
	if err := CheckModelVersion(document); err != nil && !isEarlierRecording {
		return document, err
	}
	document.ReplacedControllers, err = c.listReplacedControllers(ctx, topology)
	if err != nil {
		return document, err
	}
	record.Parent, record.RecordingEnd, record.ReplacedControllers = manifest.BaseID, document.RecordingEnd, document.ReplacedControllers
	record.Controllers = slices.Sorted(maps.Values(topology.ControllerDigests))
	if record.Summary, err = json.Marshal(document); err != nil {
		return document, api.Errorf(api.CodeInvalidInput, "snapshot %s: %v", id, err)
	}
	if record, err = c.ledger.AddSnapshot(ctx, requestID, record, append(manifest.ChunkDigests(), id), c.blobs); err != nil {
		return document, err
	}
	c.logger.Info("snapshot stored", "snapshot", id, "hosts", document.HostCount, "caller", creator)
	return describeSnapshot(record)
}

// CheckModelVersion refuses a snapshot that this release cannot simulate.
func CheckModelVersion(document api.Snapshot) error {
	return snapshot.CheckModelVersion(document.ID, document.ModelVersion, "the cluster")
}

func describeSnapshot(record ledger.Snapshot) (document api.Snapshot, err error) {
	if err := json.Unmarshal(record.Summary, &document); err != nil {
		return document, api.Errorf(api.CodeInternal, "decode the record of snapshot %s: %v", record.ID, err)
	}
	document.CreatedAt = record.CreatedAt
	return document, nil
}

// FindSnapshot resolves an ID, a unique ID prefix, or an empty or "latest"
// reference to the latest recording.
func FindSnapshot(view *ledger.View, reference string) (api.Snapshot, error) {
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

// GetSnapshot is FindSnapshot in a linearizable read.
func (c *Catalog) GetSnapshot(ctx context.Context, reference string) (document api.Snapshot, err error) {
	err = c.ledger.ReadWithTimeout(ctx, func(view *ledger.View) (err error) {
		document, err = FindSnapshot(view, reference)
		return err
	})
	return document, err
}

// ListSnapshots returns the recordings, and with includesDerived also the snapshots that derive from them.
func (c *Catalog) ListSnapshots(ctx context.Context, includesDerived bool) (api.SnapshotList, error) {
	list := api.SnapshotList{Snapshots: []api.Snapshot{}}
	err := c.ledger.ReadWithTimeout(ctx, func(view *ledger.View) error {
		records := view.ScanSnapshots("")
		if includesDerived {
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

// DeleteSnapshot deletes a snapshot under all model versions. It is idempotent by requestID.
func (c *Catalog) DeleteSnapshot(ctx context.Context, requestID, reference string) (api.Snapshot, error) {
	// A retry no longer finds the snapshot, and gets the first outcome from the ledger.
	target, err := c.GetSnapshot(ctx, reference)
	if err != nil && !api.HasCode(err, api.CodeNotFound) {
		return target, err
	}
	versions, err := c.listOtherVersions(ctx, target)
	if err != nil {
		return target, err
	}
	var deleted ledger.Snapshot
	err = c.ledger.CallWithTimeout(ctx, func(ctx context.Context) (err error) {
		deleted, err = c.ledger.DeleteAllVersions(ctx, ledger.FormatStepID(requestID, reference), cmp.Or(target.ID, reference), versions)
		return err
	})
	if err != nil {
		return api.Snapshot{}, err
	}
	c.logger.Info("snapshot deleted", "snapshot", deleted.ID, "caller", access.GetToken(ctx).Name)
	return describeSnapshot(deleted)
}

// listOtherVersions returns the recordings that differ from target only in their model version. It compares
// manifests, because older releases did not record which recording a copy was made from.
func (c *Catalog) listOtherVersions(ctx context.Context, target api.Snapshot) (ids []string, err error) {
	if target.ID == "" || target.BaseID != "" {
		return nil, nil
	}
	var candidates []ledger.Snapshot
	err = c.ledger.ReadLocal(func(view *ledger.View) error {
		candidates = view.ListSimultaneousRecordings(ledger.Snapshot{RecordingEnd: target.RecordingEnd})
		return nil
	})
	for _, candidate := range candidates {
		if other, _ := describeSnapshot(candidate); other.ModelVersion == target.ModelVersion {
			continue
		}
		targetManifest, targetErr := snapshot.OpenManifest(ctx, target.ID, c.blobs.Get)
		manifest, err := snapshot.OpenManifest(ctx, candidate.ID, c.blobs.Get)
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
