package promimport

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/telemetry"
)

// samplesPerFleetWideQuery is the initial length of a query that cannot be split by host.
const samplesPerFleetWideQuery = 60

// rangeQuery is a PromQL expression to evaluate at every sample time of the window.
type rangeQuery struct {
	flag       string
	expression string
	// isCoarse evaluates the expression only about every five minutes.
	isCoarse bool
	// includesEnd evaluates a coarse query at the last sample too, which may repeat a value.
	includesEnd bool
	// prepareSeries, if it is set, edits the series of each part together.
	prepareSeries func(model.Matrix) model.Matrix
	// addSeries receives each series of each part. Calls are serialized.
	addSeries func(*model.SampleStream) error
	mutex     sync.Mutex
}

// queryPart selects some hosts (nil: all) and a half-open range of samples.
type queryPart struct {
	hosts      model.LabelValues
	start, end int
}

// splitInHalf divides the hosts, or else the time range. It returns nil if neither can be divided.
func (p queryPart) splitInHalf() []queryPart {
	if middle := len(p.hosts) / 2; middle > 0 {
		return []queryPart{{p.hosts[:middle], p.start, p.end}, {p.hosts[middle:], p.start, p.end}}
	}
	if middle := (p.start + p.end) / 2; middle > p.start {
		return []queryPart{{p.hosts, p.start, middle}, {p.hosts, middle, p.end}}
	}
	return nil
}

// fetchLabelValues reads the index for every value of a label in the window, among the metrics of expressions. Some
// stores answer only if each selector has a metric's exact name.
func (s *server) fetchLabelValues(ctx context.Context, selector, label string, expressions ...string) (values model.LabelValues, err error) {
	var matches []string
	matchers := strings.TrimPrefix(selector+","+formatLabelName(label)+`!=""`, ",")
	for _, name := range listMetricNames(expressions...) {
		matches = append(matches, fmt.Sprintf("{__name__=%q,%s}", name, matchers))
	}
	if matches == nil && selector != "" {
		matches = []string{"{" + matchers + "}"}
	}
	err = s.sendRequest(ctx, "listing the values of label "+label, false, func(ctx context.Context) (warnings promv1.Warnings, err error) {
		values, warnings, _, err = s.api.LabelValues(ctx, label, matches, s.window.SampleTime(0), s.window.EndTime())
		return warnings, err
	})
	return values, err
}

// fetchRange evaluates query in parts: by batches of hosts if it has the selector placeholder and
// hosts is not empty, otherwise by time.
func (s *server) fetchRange(ctx context.Context, query *rangeQuery, hosts model.LabelValues) error {
	var parts []queryPart
	if len(hosts) > 0 && strings.Contains(query.expression, selectorPlaceholder) {
		for batch := range slices.Chunk(hosts, s.options.HostsPerQuery) {
			parts = append(parts, queryPart{batch, 0, s.window.SampleCount})
		}
	} else {
		for start := 0; start < s.window.SampleCount; start += samplesPerFleetWideQuery {
			parts = append(parts, queryPart{nil, start, min(start+samplesPerFleetWideQuery, s.window.SampleCount)})
		}
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(s.options.Concurrency)
	for _, part := range parts {
		group.Go(func() error { return s.fetchPart(groupContext, query, part) })
		if query.includesEnd && part.end == s.window.SampleCount {
			group.Go(func() error { return s.fetchPart(groupContext, query, queryPart{part.hosts, part.end - 1, part.end}) })
		}
	}
	return group.Wait()
}

// fetchPart evaluates one part, halving it for as long as it exceeds a limit of the server.
func (s *server) fetchPart(ctx context.Context, query *rangeQuery, part queryPart) error {
	expression := s.expandSelector(query.expression, part.hosts)
	times := promv1.Range{Start: s.window.SampleTime(part.start), End: s.window.SampleTime(part.end - 1), Step: s.window.Interval.Standard()}
	if query.isCoarse {
		times.Step *= time.Duration(telemetry.MaxInterval / s.window.Interval)
	}
	var value model.Value
	halves := part.splitInHalf()
	err := s.sendRequest(ctx, query.flag, halves != nil, func(ctx context.Context) (warnings promv1.Warnings, err error) {
		value, warnings, _, err = s.api.QueryRange(ctx, expression, times, newTimeoutOption(s.options.QueryTimeout))
		return warnings, err
	})
	if errors.Is(err, errQueryTooLarge) && halves != nil {
		if err := s.fetchPart(ctx, query, halves[0]); err != nil {
			return err
		}
		return s.fetchPart(ctx, query, halves[1])
	} else if err != nil {
		return err
	}
	matrix, isMatrix := value.(model.Matrix)
	if !isMatrix {
		return spec.Errorf("", 0, "%s returned %T; expected a matrix", query.flag, value)
	}
	if slices.Contains(matrix, nil) {
		return spec.Errorf("", 0, "%s returned a null series", query.flag)
	}
	if query.prepareSeries != nil {
		matrix = query.prepareSeries(matrix)
	}
	query.mutex.Lock()
	defer query.mutex.Unlock()
	for _, series := range matrix {
		if err := query.addSeries(series); err != nil {
			return spec.Errorf("", 0, "%s: series %.300s: %v", query.flag, series.Metric.String(), err)
		}
	}
	return nil
}
