package server

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	// maxSearchedCount bounds the rehearsals that one request decodes, and so the duration of its read.
	maxSearchedCount   = 2000
	maxSearchWordCount = 20
)

// statusesByWord holds the words that match only a rehearsal's status.
var statusesByWord = map[string]api.RehearsalStatus{
	"pass": api.StatusPass, "passed": api.StatusPass, "fail": api.StatusFail, "failed": api.StatusFail, "failure": api.StatusFail,
	"queued": api.StatusQueued, "running": api.StatusRunning, "incomplete": api.StatusIncomplete,
}

// rehearsalSearch holds the query parameters of GET /v1/rehearsals/search.
type rehearsalSearch struct {
	words         []string
	service       string
	includesGate  bool
	limit, before int
}

func parseRehearsalSearch(r *http.Request) (rehearsalSearch, error) {
	words := strings.Fields(strings.ToLower(r.URL.Query().Get("q")))
	if len(words) > maxSearchWordCount {
		return rehearsalSearch{}, api.Errorf(api.CodeInvalidInput, "query parameter q has %d words; the limit is %d", len(words), maxSearchWordCount)
	}
	limit, limitError := parseQuery(r, "limit", strconv.Atoi, 0, maxListLimit)
	before, beforeError := parseQuery(r, "before", strconv.Atoi, math.MaxInt, math.MaxInt)
	search := rehearsalSearch{
		words: words, service: r.URL.Query().Get("service"), includesGate: r.URL.Query().Get("gate") == "true",
		limit: cmp.Or(limit, defaultListLimit), before: before,
	}
	return search, cmp.Or(limitError, beforeError)
}

// matchesRehearsal reports whether a rehearsal has every word. It does not search values, which may be secret.
func (s *rehearsalSearch) matchesRehearsal(record *rehearsalRecord, summary api.RehearsalSummary) bool {
	if summary.Submitter == gateSubmitter && !s.includesGate {
		return false
	}
	if len(s.words) == 0 && s.service == "" {
		return true
	}
	terms := []string{summary.ID, summary.ChangeName, summary.Submitter, string(summary.Priority)}
	if summary.ChangeName == "" {
		terms = append(terms, summary.Change)
	}
	if summary.Partial {
		terms = append(terms, "partial")
	}
	if summary.Error != nil {
		terms = append(terms, string(summary.Error.Code))
	}
	change, err := record.decodeChange()
	if s.service != "" && (err != nil || !change.TargetsService(s.service)) {
		return false
	}
	if err == nil {
		terms = append(terms, change.Services.Names...)
		for _, edit := range change.Edits {
			terms = append(terms, edit.ListKeys()...)
		}
	}
	text := strings.ToLower(strings.Join(terms, " "))
	return !slices.ContainsFunc(s.words, func(word string) bool {
		if status, isStatus := statusesByWord[word]; isStatus {
			return summary.Status != status
		}
		return !strings.Contains(text, word)
	})
}

func (l *leaderState) searchRehearsals(r *http.Request) (api.RehearsalList, error) {
	list := api.RehearsalList{Rehearsals: []api.RehearsalSummary{}}
	search, err := parseRehearsalSearch(r)
	if err != nil {
		return list, err
	}
	err = l.readLedger(r.Context(), func(view *ledger.View) error {
		policy, err := l.readPolicy(view)
		if err != nil {
			return err
		}
		searchedCount := 0
		for stored := range view.ScanRehearsals(uint64(search.before)) {
			if len(list.Rehearsals) == search.limit || searchedCount == maxSearchedCount {
				list.NextBefore = stored.Sequence + 1
				break
			}
			searchedCount++
			record, err := decodeRehearsal(stored)
			if err != nil {
				return err
			}
			summary := l.summarizeRecord(view, record, policy.required)
			if search.matchesRehearsal(record, summary) {
				list.Rehearsals = append(list.Rehearsals, summary)
			}
		}
		return nil
	})
	return list, err
}
