package server

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/cluster/rehearsals"
	"github.com/kobaltline/twin/internal/store/ledger"
)

func (l *leaderState) submitRehearsal(r *http.Request) (rehearsalrecord.Document, error) {
	request, err := decodeBody[api.RehearsalRequest](r)
	if err != nil {
		return rehearsalrecord.Document{}, err
	}
	return l.rehearsals.SubmitRehearsal(r.Context(), getKeyDigest(r)[:rehearsalrecord.IDLength], request)
}

func (l *leaderState) cancelRehearsal(r *http.Request) (rehearsalrecord.Document, error) {
	return l.rehearsals.CancelRehearsal(r.Context(), r.PathValue("id"))
}

func (l *leaderState) cancelRehearsals(r *http.Request) (api.RehearsalList, error) {
	return callCommand(r, l.rehearsals.CancelRehearsals)
}

func (l *leaderState) getRehearsalOverview(r *http.Request) (api.RehearsalOverview, error) {
	return l.rehearsals.GetOverview(r.Context(), r.PathValue("id"))
}

func (l *leaderState) searchRehearsals(r *http.Request) (api.RehearsalList, error) {
	search, err := parseRehearsalSearch(r)
	if err != nil {
		return api.RehearsalList{}, err
	}
	return l.rehearsals.SearchRehearsals(r.Context(), search)
}

func (l *leaderState) getActivity(*http.Request) (api.Activity, error) {
	return l.dispatcher.GetActivity(), nil
}

const maxSearchWordCount = 20

var _ jsonWriter = rehearsalrecord.Document{}

const (
	maxWaitDuration  = 10 * time.Minute
	defaultListLimit = 1000
	maxListLimit     = 10000
)

func (l *leaderState) getRehearsal(r *http.Request) (rehearsalrecord.Document, error) {
	wait, waitError := parseQuery(r, "wait", time.ParseDuration, 0, maxWaitDuration)
	knownVerdictCount, countError := parseQuery(r, "verdict_count", strconv.Atoi, rehearsalrecord.MaxScenarioCount, rehearsalrecord.MaxScenarioCount)
	if err := cmp.Or(waitError, countError); err != nil {
		return rehearsalrecord.Document{}, err
	}
	waitContext, cancel := context.WithTimeout(r.Context(), wait)
	defer cancel()
	l.dispatcher.WaitForRehearsal(waitContext, r.PathValue("id"), knownVerdictCount)
	if err := l.term.CheckLeading(); err != nil {
		return rehearsalrecord.Document{}, err
	}
	return l.rehearsals.DescribeRehearsal(r.Context(), r.PathValue("id"))
}

func (l *leaderState) listRehearsals(r *http.Request) (api.RehearsalList, error) {
	limit, err := parseQuery(r, "limit", strconv.Atoi, 0, maxListLimit)
	if err != nil {
		return api.RehearsalList{}, err
	}
	return l.rehearsals.SummarizeRehearsals(r.Context(), func(view *ledger.View) []ledger.Rehearsal {
		return view.ListRehearsals(r.URL.Query().Get("submitter"), cmp.Or(limit, defaultListLimit))
	})
}

func (s *Server) getRehearsalInput(r *http.Request) (api.RehearsalInput, error) {
	return rehearsals.ReadInput(r.Context(), s.ledger, s.catalog, r.PathValue("id"))
}

func parseRehearsalSearch(r *http.Request) (rehearsals.Search, error) {
	words := strings.Fields(strings.ToLower(r.URL.Query().Get("q")))
	if len(words) > maxSearchWordCount {
		return rehearsals.Search{}, api.Errorf(api.CodeInvalidInput, "query parameter q has %d words; the limit is %d", len(words), maxSearchWordCount)
	}
	limit, limitError := parseQuery(r, "limit", strconv.Atoi, 0, maxListLimit)
	before, beforeError := parseQuery(r, "before", strconv.Atoi, math.MaxInt, math.MaxInt)
	search := rehearsals.Search{
		Words: words, Service: r.URL.Query().Get("service"), IncludesGate: r.URL.Query().Get("gate") == "true",
		Limit: cmp.Or(limit, defaultListLimit), Before: before,
	}
	return search, cmp.Or(limitError, beforeError)
}
