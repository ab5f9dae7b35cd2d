package server

import (
	"context"
	"net/http"
	"time"

	"github.com/kobaltline/twin/api"
)

func (l *leaderState) startScan(r *http.Request) (any, error) {
	return callCommand(r, l.searches.StartScan)
}

func (l *leaderState) getScan(r *http.Request) (any, error) {
	return waitForDocument(r, l.searches.GetScan)
}

func (l *leaderState) startSuggestions(r *http.Request) (any, error) {
	request, err := decodeBody[api.SuggestRequest](r)
	if err != nil {
		return nil, err
	}
	return l.searches.StartSuggestions(r.Context(), getRequestID(r), r.PathValue("id"), request)
}

func (l *leaderState) getSuggestions(r *http.Request) (any, error) {
	return waitForDocument(r, l.searches.GetSuggestions)
}

// waitForDocument passes the ID in the path of r, and its query parameter wait, to get.
func waitForDocument(r *http.Request, get func(context.Context, string, time.Duration) (any, error)) (any, error) {
	wait, err := parseQuery(r, "wait", time.ParseDuration, 0, maxWaitDuration)
	if err != nil {
		return nil, err
	}
	return get(r.Context(), r.PathValue("id"), wait)
}
