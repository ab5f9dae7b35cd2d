package server

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"time"

	"github.com/kobaltline/twin/api"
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
	var unused []ledger.Snapshot
	err = s.readLedger(r.Context(), func(view *ledger.View) error {
		unused = listUnusedRecordings(view, request)
		return nil
	})
	if err != nil {
		return pruned, err
	}
	for _, record := range unused {
		document, err := describeSnapshot(record)
		if err == nil && !request.DryRun {
			err = s.callLedger(r.Context(), func(ctx context.Context) error {
				_, err := s.ledger.DeleteSnapshot(ctx, "", record.ID)
				return err
			})
		}
		if err == nil {
			pruned.Snapshots = append(pruned.Snapshots, document)
		} else if !errors.Is(err, ledger.ErrConflict) && !errors.Is(err, ledger.ErrNotFound) {
			return pruned, err
		}
	}
	s.logger.Info("snapshots pruned", "count", len(pruned.Snapshots), "dry_run", request.DryRun, "caller", getCaller(r).Name)
	return pruned, nil
}

func listUnusedRecordings(view *ledger.View, request api.PruneRequest) (unused []ledger.Snapshot) {
	latest, _ := view.GetLatestRecording()
	isUsed := map[string]bool{latest.ID: true}
	markUsed := func(id string) {
		record, _ := view.GetSnapshot(id)
		isUsed[cmp.Or(record.Parent, id)] = true
	}
	for _, rehearsal := range view.ListUnfinishedRehearsals() {
		markUsed(rehearsal.Snapshot)
	}
	rollouts := view.ListOpenRollouts()
	if !request.EndedRollouts {
		rollouts = view.ListRollouts(math.MaxInt)
	}
	for _, r := range rollouts {
		markUsed(r.Snapshot)
		for _, stage := range view.ListStages(r.ID) {
			markUsed(stage.Snapshot)
		}
	}
	for recording := range view.ScanSnapshots("") {
		if !isUsed[recording.ID] && time.Since(recording.RecordingEnd).Seconds() >= request.OlderThanSeconds {
			unused = append(unused, recording)
		}
	}
	return unused
}
