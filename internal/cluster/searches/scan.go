package searches

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/rehearsal/search"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// StartScan returns the document of a scan with the same input, or else starts one.
func (s *Service) StartScan(ctx context.Context, requestID string, request api.ScanRequest) (any, error) {
	if err := checkTimeLimit(request.TimeLimitSeconds); err != nil {
		return nil, err
	}
	var policy *replica.Policy
	err := s.ledger.ReadWithTimeout(ctx, func(view *ledger.View) (err error) {
		policy, err = s.ledger.ReadPolicy(view)
		return err
	})
	if err != nil {
		return nil, err
	}
	pinned, err := s.catalog.PinCommitted(ctx)
	if err != nil {
		return nil, err
	}
	if err := search.CheckScanInput(&pinned.Fleet, request.Service); err != nil {
		return nil, err
	}
	record := ledger.Search{
		Kind: scanKind, ID: requestID[:rehearsalrecord.IDLength], Caller: access.GetCaller(ctx).GetShare(), Subject: request.Service,
		InputKey: formatScanInputKey(pinned.ID, policy), TimeLimitSeconds: request.TimeLimitSeconds,
	}
	initial := api.Scan{ID: record.ID, Service: request.Service, SearchState: search.NewState(pinned.ID), Findings: []api.Finding{}}
	return s.startSearch(ctx, record, initial)
}

func (s *Service) executeScan(record ledger.Search, saved ledger.SearchContent, onProgress func(*searchProgress)) (*searchProgress, error) {
	options := search.ScanOptions{TimeLimit: getTimeLimit(record), OnProgress: func(scan api.Scan, checkpoint search.ScanCheckpoint) {
		onProgress(&searchProgress{document: scan, checkpoint: checkpoint, status: scan.Status})
	}}
	err := s.ledger.ReadLocal(func(view *ledger.View) error {
		policy, err := s.ledger.ReadPolicy(view)
		if err == nil {
			options.Scenarios = policy.Scenarios
		}
		return err
	})
	if err := errors.Join(err, json.Unmarshal(saved.Document, &options.Initial), json.Unmarshal(saved.Checkpoint, &options.Checkpoint)); err != nil {
		return nil, err
	}
	target, err := s.catalog.GetTopology(s.term, options.Initial.Snapshot)
	if err != nil {
		return nil, err
	}
	scan := search.Scan(s.term, s.newSearchRunner(record.Caller, target), options)
	return &searchProgress{document: scan, status: scan.Status}, nil
}

// GetScan takes the ID "latest" for the most recently requested scan of the whole fleet.
func (s *Service) GetScan(ctx context.Context, id string, wait time.Duration) (any, error) {
	var inputKey string
	document, err := s.waitForSearch(ctx, wait, scanKind, func(scan ledger.Search) bool {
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
	scan.Outdated = s.describeScanInputChange(ctx, scan.Snapshot, inputKey)
	return scan, nil
}

func formatScanInputKey(snapshotID string, policy *replica.Policy) string {
	return fmt.Sprintf("%s %d", snapshotID, policy.Revision)
}

// describeScanInputChange returns "" only if a new scan would have the same input as the one of snapshotID and inputKey.
func (s *Service) describeScanInputChange(ctx context.Context, snapshotID, inputKey string) (change string) {
	pinned, err := s.catalog.PinCommitted(ctx)
	if err == nil {
		err = s.ledger.ReadLocal(func(view *ledger.View) error {
			policy, err := s.ledger.ReadPolicy(view)
			scanned, _ := view.GetSnapshot(snapshotID)
			switch {
			case err != nil || formatScanInputKey(pinned.ID, policy) == inputKey:
			case cmp.Or(scanned.Parent, scanned.ID) != pinned.RecordingID:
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
