package catalog

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// PruneSnapshots deletes one recording per ledger entry, so that no entry delays a halt.
func (c *Catalog) PruneSnapshots(ctx context.Context, requestID string, request api.PruneRequest) (api.SnapshotList, error) {
	pruned := api.SnapshotList{Snapshots: []api.Snapshot{}}
	if request.OlderThanSeconds < 0 {
		return pruned, api.Errorf(api.CodeInvalidInput, "older_than_seconds (%v) must not be negative", request.OlderThanSeconds)
	}
	if request.EndedRollouts && access.GetToken(ctx).Role == ledger.RoleImporter {
		return pruned, api.Errorf(api.CodeForbidden, "only an operator may delete the snapshots of ended rollouts")
	}
	var unused []ledger.Snapshot
	err := c.ledger.ReadWithTimeout(ctx, func(view *ledger.View) (err error) {
		unused, err = listUnusedRecordings(view, request)
		return err
	})
	if err != nil {
		return pruned, err
	}
	if !request.DryRun {
		if unused, err = c.deleteUnusedRecordings(ctx, requestID, unused); err != nil {
			return pruned, err
		}
	}
	for _, record := range unused {
		document, err := describeSnapshot(record)
		if err != nil {
			return pruned, err
		}
		pruned.Snapshots = append(pruned.Snapshots, document)
	}
	c.logger.Info("snapshots pruned", "count", len(pruned.Snapshots), "dry_run", request.DryRun, "caller", access.GetToken(ctx).Name)
	return pruned, nil
}

// deleteUnusedRecordings deletes those of unused that the first attempt of the request selected.
// It returns what all attempts have deleted.
func (c *Catalog) deleteUnusedRecordings(ctx context.Context, requestID string, unused []ledger.Snapshot) (deleted []ledger.Snapshot, err error) {
	var targets []string
	isUnused := map[string]bool{}
	for _, record := range unused {
		targets, isUnused[record.ID] = append(targets, record.ID), true
	}
	err = c.ledger.CallWithTimeout(ctx, func(ctx context.Context) (err error) {
		targets, err = c.ledger.SaveTargets(ctx, requestID, targets)
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, id := range targets {
		var record ledger.Snapshot
		stepID := ledger.FormatStepID(requestID, id)
		err := c.ledger.CallWithTimeout(ctx, func(ctx context.Context) (err error) {
			if isUnused[id] {
				record, err = c.ledger.DeleteSnapshot(ctx, stepID, id)
				return err
			}
			return c.ledger.ReadLocal(func(view *ledger.View) (err error) {
				record, _, err = view.FindDeletedSnapshot(stepID)
				return err
			})
		})
		if err != nil && !errors.Is(err, ledger.ErrConflict) && !errors.Is(err, ledger.ErrNotFound) {
			return nil, err
		}
		if record.ID != "" {
			deleted = append(deleted, record)
		}
	}
	return deleted, nil
}

func listUnusedRecordings(view *ledger.View, request api.PruneRequest) (unused []ledger.Snapshot, err error) {
	latest, _ := view.GetLatestRecording()
	isUsed := map[string]bool{latest.ID: true}
	markUsed := func(id string) {
		record, _ := view.GetSnapshot(id)
		isUsed[cmp.Or(record.Parent, id)] = true
	}
	for _, rehearsal := range view.ListUnfinishedRehearsals() {
		markUsed(rehearsal.Snapshot)
	}
	for _, search := range view.ListRunningSearches() {
		var state api.SearchState
		if err := json.Unmarshal(view.GetSearchContent(search).Document, &state); err != nil {
			return nil, fmt.Errorf("decode search %s: %w", search.ID, err)
		}
		markUsed(state.Snapshot)
	}
	for unfinished := range view.ScanUnfinishedRollouts() {
		for _, id := range unfinished.Snapshots {
			markUsed(id)
		}
	}
	for rolloutID := range records.ScanRolloutIDs(view) {
		if request.EndedRollouts {
			break
		}
		ids, err := records.ListSnapshots(view, rolloutID)
		if err != nil {
			return nil, err
		}
		for _, id := range ids {
			markUsed(id)
		}
	}
	for recording := range view.ScanSnapshots("") {
		if !isUsed[recording.ID] && time.Since(recording.RecordingEnd).Seconds() >= request.OlderThanSeconds {
			unused = append(unused, recording)
		}
	}
	return unused, nil
}
