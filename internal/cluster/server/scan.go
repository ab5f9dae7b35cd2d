package server

import (
	"cmp"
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
		Kind: scanKind, ID: getRequestID(r)[:rehearsalIDLength], Caller: getCaller(r).Name, Subject: request.Service,
		InputKey: fmt.Sprintf("%s %d", pinned.ID, policy.revision), TimeLimitSeconds: request.TimeLimitSeconds,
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
	document, err := l.waitForSearch(r, scanKind, func(scan ledger.Search) bool { return scan.ID == id || id == "latest" && scan.Subject == "" })
	if document == nil && err == nil {
		return nil, api.Errorf(api.CodeNotFound, "there is no scan %.80q; start one with `twin scan`", id)
	}
	return document, err
}
