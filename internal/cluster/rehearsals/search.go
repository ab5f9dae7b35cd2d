package rehearsals

import (
	"context"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

const (
	// maxSearchedCount bounds the rehearsals that one request decodes, and so the duration of its read.
	maxSearchedCount = 2000
)

// statusesByWord holds the words that match only a rehearsal's status.
var statusesByWord = map[string]api.RehearsalStatus{
	"pass": api.StatusPass, "passed": api.StatusPass, "fail": api.StatusFail, "failed": api.StatusFail, "failure": api.StatusFail,
	"queued": api.StatusQueued, "running": api.StatusRunning, "incomplete": api.StatusIncomplete,
}

// Search holds the query parameters of GET /v1/rehearsals/search.
type Search struct {
	Words         []string
	Service       string
	IncludesGate  bool
	Limit, Before int
}

// matchesRehearsal reports whether a rehearsal has every word. It does not search values, which may be secret.
func (s *Search) matchesRehearsal(record *rehearsalrecord.Record, summary api.RehearsalSummary) bool {
	if summary.Submitter == schema.GateActor && !s.IncludesGate {
		return false
	}
	if len(s.Words) == 0 && s.Service == "" {
		return true
	}
	terms := []string{summary.ID, summary.ChangeName, summary.Submitter, string(summary.Priority)}
	if summary.ChangeName == "" {
		terms = append(terms, summary.Change)
	}
	if summary.NeedsApproval && !summary.Approved {
		terms = append(terms, "needs approval")
	}
	if summary.FailedElsewhere { // It must not look like a pass, which could start.
		terms, summary.Status = append(terms, "elsewhere"), api.StatusFail
	}
	if summary.Partial {
		terms = append(terms, "partial")
	}
	if summary.Error != nil {
		terms = append(terms, string(summary.Error.Code))
	}
	change, err := record.DecodeChange()
	if s.Service != "" && (err != nil || !change.TargetsService(s.Service)) {
		return false
	}
	if err == nil {
		terms = append(terms, change.Services.Names...)
		for _, edit := range change.Edits {
			terms = append(terms, edit.ListKeys()...)
		}
	}
	text := strings.ToLower(strings.Join(terms, " "))
	return !slices.ContainsFunc(s.Words, func(word string) bool {
		if status, isStatus := statusesByWord[word]; isStatus {
			return summary.Status != status
		}
		return !strings.Contains(text, word)
	})
}

// SearchRehearsals returns one page of matches, newest first.
func (s *Service) SearchRehearsals(ctx context.Context, search Search) (api.RehearsalList, error) {
	list := api.RehearsalList{Rehearsals: []api.RehearsalSummary{}}
	if err := s.ledger.ReadWithTimeout(ctx, func(*ledger.View) error { return nil }); err != nil {
		return list, err
	}
	isApproved := s.findApprovedChanges()
	err := s.ledger.ReadLocal(func(view *ledger.View) error {
		policy, err := s.ledger.ReadPolicy(view)
		if err != nil {
			return err
		}
		searchedCount := 0
		for stored := range view.ScanRehearsals(uint64(search.Before)) {
			if len(list.Rehearsals) == search.Limit || searchedCount == maxSearchedCount {
				list.NextBefore = stored.Sequence + 1
				break
			}
			searchedCount++
			record, err := rehearsalrecord.Decode(stored)
			if err != nil {
				return err
			}
			summary := s.summarizeRecord(view, record, policy.Required)
			if setApproved(view, &summary, isApproved); search.matchesRehearsal(record, summary) {
				list.Rehearsals = append(list.Rehearsals, summary)
			}
		}
		return nil
	})
	return list, err
}
