package server

import (
	"fmt"
	"net/http"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rehearsal/search"
	"github.com/kobaltline/twin/internal/store/ledger"
)

func (l *leaderState) startScan(r *http.Request) (api.Scan, error) {
	request, err := decodeBody[api.ScanRequest](r)
	if err != nil {
		return api.Scan{}, err
	}
	timeLimit, err := convertTimeLimit(request.TimeLimitSeconds)
	if err != nil {
		return api.Scan{}, err
	}
	var policy *decodedPolicy
	err = l.readLedger(r.Context(), func(view *ledger.View) (err error) {
		policy, err = l.readPolicy(view)
		return err
	})
	if err != nil {
		return api.Scan{}, err
	}
	pinned, err := l.pinCommitted(r.Context())
	if err != nil {
		return api.Scan{}, err
	}
	if err := search.CheckScanInput(&pinned.Fleet, request.Service); err != nil {
		return api.Scan{}, err
	}
	caller, key := getCaller(r).Name, fmt.Sprintln(pinned.ID, policy.revision, request.Service)
	initial := api.Scan{ID: getRequestID(r)[:rehearsalIDLength], Service: request.Service, SearchState: search.NewState(pinned.ID), Findings: []api.Finding{}}
	return l.scans.startSearch(key, caller, initial, func(onProgress func(api.Scan)) (api.Scan, bool) {
		scan := search.Scan(l.term, l.newSearchRunner(caller, pinned.Snapshot),
			search.ScanOptions{Initial: initial, Scenarios: policy.Scenarios, TimeLimit: timeLimit, OnProgress: onProgress})
		return scan, scan.Status == api.SearchComplete
	})
}

// getScan takes the ID "latest" for the most recently requested scan of the whole fleet.
func (l *leaderState) getScan(r *http.Request) (api.Scan, error) {
	id := r.PathValue("id")
	stored := l.scans.findSearch(func(scan *api.Scan) bool { return scan.ID == id || id == "latest" && scan.Service == "" })
	if stored == nil {
		return api.Scan{}, api.Errorf(api.CodeNotFound, "the current leader has no scan %.80q; start one with `twin scan`", id)
	}
	return stored.waitForDocument(l.term, r)
}
