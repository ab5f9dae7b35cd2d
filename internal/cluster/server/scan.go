package server

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rehearsal/search"
	"github.com/kobaltline/twin/internal/store/ledger"
)

func (l *leaderState) startScan(r *http.Request) (any, error) {
	request, err := decodeBody[api.ScanRequest](r)
	if err := cmp.Or(err, checkTimeLimit(request.TimeLimitSeconds)); err != nil {
		return nil, err
	}
	var policy *decodedPolicy
	err = l.readLedger(r.Context(), func(view *ledger.View) (err error) {
		policy, err = l.readPolicy(view)
		return err
	})
	if err != nil {
		return nil, err
	}
	pinned, err := l.pinCommitted(r.Context())
	if err != nil {
		return nil, err
	}
	if err := search.CheckScanInput(&pinned.Fleet, request.Service); err != nil {
		return nil, err
	}
	record := ledger.Search{
		Kind: scanKind, ID: getRequestID(r)[:rehearsalIDLength], Caller: convertCaller(getCaller(r)).GetShare(), Subject: request.Service,
		InputKey: formatScanInputKey(pinned.ID, policy), TimeLimitSeconds: request.TimeLimitSeconds,
	}
	initial := api.Scan{ID: record.ID, Service: request.Service, SearchState: search.NewState(pinned.ID), Findings: []api.Finding{}}
	return l.startSearch(r.Context(), record, initial)
}

func (l *leaderState) executeScan(record ledger.Search, saved ledger.SearchContent, onProgress func(*searchProgress)) (*searchProgress, error) {
	options := search.ScanOptions{TimeLimit: getTimeLimit(record), OnProgress: func(scan api.Scan, checkpoint search.ScanCheckpoint) {
		onProgress(&searchProgress{document: scan, checkpoint: checkpoint, status: scan.Status})
	}}
	err := l.ledger.ReadLocal(func(view *ledger.View) error {
		policy, err := l.readPolicy(view)
		if err == nil {
			options.Scenarios = policy.Scenarios
		}
		return err
	})
	if err := errors.Join(err, json.Unmarshal(saved.Document, &options.Initial), json.Unmarshal(saved.Checkpoint, &options.Checkpoint)); err != nil {
		return nil, err
	}
	target, err := l.topologies.getTopology(l.term, options.Initial.Snapshot)
	if err != nil {
		return nil, err
	}
	scan := search.Scan(l.term, l.newSearchRunner(record.Caller, target), options)
	return &searchProgress{document: scan, status: scan.Status}, nil
}

// getScan takes the ID "latest" for the most recently requested scan of the whole fleet.
func (l *leaderState) getScan(r *http.Request) (any, error) {
	id := r.PathValue("id")
	var inputKey string
	document, err := l.waitForSearch(r, scanKind, func(scan ledger.Search) bool {
		inputKey = scan.InputKey
		return scan.ID == id || id == "latest" && scan.Subject == ""
	})
	if err != nil {
		return nil, err
	}
	if document == nil {
		return nil, api.Errorf(api.CodeNotFound, "there is no scan %.80q; start one with `twin scan`", id)
	}
	var scan api.Scan
	encoded, err := json.Marshal(document)
	if err := cmp.Or(err, json.Unmarshal(encoded, &scan)); err != nil {
		return nil, err
	}
	scan.Outdated = l.describeScanInputChange(r.Context(), scan.Snapshot, inputKey)
	return scan, nil
}

func formatScanInputKey(snapshotID string, policy *decodedPolicy) string {
	return fmt.Sprintf("%s %d", snapshotID, policy.revision)
}

// describeScanInputChange returns "" only if a new scan would have the same input as the one of snapshotID and inputKey.
func (l *leaderState) describeScanInputChange(ctx context.Context, snapshotID, inputKey string) (change string) {
	pinned, err := l.pinCommitted(ctx)
	if err == nil {
		err = l.ledger.ReadLocal(func(view *ledger.View) error {
			policy, err := l.readPolicy(view)
			scanned, _ := view.GetSnapshot(snapshotID)
			switch {
			case err != nil || formatScanInputKey(pinned.ID, policy) == inputKey:
			case cmp.Or(scanned.Parent, scanned.ID) != pinned.recordingID:
				change = "another recording is now the newest"
			case snapshotID != pinned.ID:
				change = "the config has changed since"
			default:
				change = "the policy has changed since"
			}
			return err
		})
	}
	if err != nil {
		return fmt.Sprintf("the current config is unknown: %v", err)
	}
	return change
}
