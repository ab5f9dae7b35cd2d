package signals

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	promapi "github.com/prometheus/client_golang/api"
	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"
)

// store queries a Prometheus-compatible store, and accepts only complete results. It is not safe for concurrent use.
type store struct {
	promapi.Client
	// clockLead is how far the store's clock was ahead of this server's in the last response, or 0.
	clockLead time.Duration
	// isVictoriaMetrics is true once a response has had that server's header.
	isVictoriaMetrics bool
}

func newStore(address string) (*store, error) {
	client, err := promapi.NewClient(promapi.Config{Address: address})
	return &store{Client: client}, err
}

// Do fails for a response that may lack series. Thanos and Mimir then send a warning, and VictoriaMetrics sets isPartial.
func (s *store) Do(ctx context.Context, request *http.Request) (*http.Response, []byte, error) {
	if s.isVictoriaMetrics {
		// It otherwise evaluates a recent query at an earlier time (-search.latencyOffset), and labels the result with the requested one.
		request.URL.RawQuery = strings.TrimPrefix(request.URL.RawQuery+"&nocache=1", "&")
	}
	response, body, err := s.Client.Do(ctx, request)
	if err != nil {
		return response, body, err
	}
	s.isVictoriaMetrics = response.Header.Get("X-Server-Hostname") != ""
	if sentAt, err := http.ParseTime(response.Header.Get("Date")); err == nil {
		s.clockLead = max(0, time.Until(sentAt))
	}
	var notices struct {
		IsPartial bool     `json:"isPartial"`
		Warnings  []string `json:"warnings"`
	}
	_ = json.Unmarshal(body, &notices) // The API client reports a malformed body.
	if notices.IsPartial {
		return response, nil, errors.New("the result is partial")
	}
	for _, warning := range notices.Warnings {
		// Some releases list advice on a query, which affects no series, among the warnings.
		if !strings.HasPrefix(warning, "PromQL info:") {
			return response, nil, fmt.Errorf("the result may be partial: %.200q", warning)
		}
	}
	return response, body, nil
}

// fetchVector evaluates query at a time of this server's clock. An empty query has no series. limits may be nil.
func (s *store) fetchVector(ctx context.Context, query string, at time.Time, limits *sampleLimits) (vector model.Vector, err error) {
	if query == "" {
		return nil, nil
	}
	restricted := query
	if limits != nil {
		restricted, err = restrictQuery(query, *limits)
	}
	var result model.Value
	if err == nil {
		result, _, _, err = promv1.NewAPI(s).Query(ctx, restricted, at.Add(s.clockLead))
	}
	return convertResult[model.Vector](query, result, err)
}

// fetchMatrix evaluates query at stepCount+1 times up to end.
func (s *store) fetchMatrix(ctx context.Context, query string, end time.Time, step time.Duration, stepCount int) (model.Matrix, error) {
	end = end.Add(s.clockLead)
	result, _, _, err := promv1.NewAPI(s).QueryRange(ctx, query, promv1.Range{Start: end.Add(-step * time.Duration(stepCount)), End: end, Step: step})
	return convertResult[model.Matrix](query, result, err)
}

func convertResult[Result model.Value](query string, result model.Value, err error) (converted Result, _ error) {
	if requestErr, hasURL := errors.AsType[*url.Error](err); hasURL {
		err = requestErr.Err // Viewers read this error, and the URL's user name may be a token.
	}
	if err != nil {
		return converted, fmt.Errorf("query %.80q: %w", query, err)
	}
	converted, isExpectedType := result.(Result)
	if !isExpectedType {
		return converted, fmt.Errorf("query %.80q returned a %s; expected series", query, result.Type())
	}
	return converted, nil
}
