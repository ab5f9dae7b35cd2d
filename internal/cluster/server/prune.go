package server

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// pruneSnapshots deletes one recording per ledger entry, so that no entry delays a halt.
func (s *Server) pruneSnapshots(r *http.Request) (api.SnapshotList, error) {
	pruned := api.SnapshotList{Snapshots: []api.Snapshot{}}
	request, err := decodeBody[api.PruneRequest](r)
	if err != nil {
		return pruned, err
	}
	if request.OlderThanSeconds < 0 {
		return pruned, api.Errorf(api.CodeInvalidInput, "older_than_seconds (%v) must not be negative", request.OlderThanSeconds)
	}
	if request.EndedRollouts && getCaller(r).Role == ledger.RoleImporter {
		return pruned, api.Errorf(api.CodeForbidden, "only an operator may delete the snapshots of ended rollouts")
	}
	var unused []ledger.Snapshot
	err = s.readLedger(r.Context(), func(view *ledger.View) error {
		unused, err = listUnusedRecordings(view, request)
		return err
	})
	if err != nil {
		return pruned, err
	}
	if !request.DryRun {
		if unused, err = s.deleteUnusedRecordings(r.Context(), getRequestID(r), unused); err != nil {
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
	s.logger.Info("snapshots pruned", "count", len(pruned.Snapshots), "dry_run", request.DryRun, "caller", getCaller(r).Name)
	return pruned, nil
}

// deleteUnusedRecordings deletes those of unused that the first attempt of the request selected.
// It returns what all attempts have deleted.
func (s *Server) deleteUnusedRecordings(ctx context.Context, requestID string, unused []ledger.Snapshot) (deleted []ledger.Snapshot, err error) {
	var targets []string
	isUnused := map[string]bool{}
	for _, record := range unused {
		targets, isUnused[record.ID] = append(targets, record.ID), true
	}
	err = s.callLedger(ctx, func(ctx context.Context) (err error) {
		targets, err = s.ledger.SaveTargets(ctx, requestID, targets)
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, id := range targets {
		var record ledger.Snapshot
		stepID := ledger.FormatStepID(requestID, id)
		err := s.callLedger(ctx, func(ctx context.Context) (err error) {
			if isUnused[id] {
				record, err = s.ledger.DeleteSnapshot(ctx, stepID, id)
				return err
			}
			return s.ledger.ReadLocal(func(view *ledger.View) (err error) {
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
