package promimport

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// ServiceQueries holds PromQL expressions with one series per service. An empty one is skipped.
type ServiceQueries struct {
	Rate                   string // requests per second
	LatencyP50, LatencyP99 string // seconds
	ErrorRate              string // from 0 to 1
}

// findService returns the service that the first service label or callee label of a series names.
func (r *recording) findService(labels model.Metric) (index int, found bool) {
	if label := r.findServiceLabel(labels); label != "" {
		return r.fleet.FindService(r.server.getServiceName(labels, label))
	}
	return 0, false
}

func (r *recording) findServiceLabel(labels model.Metric) string {
	for _, label := range r.listServiceLabels() {
		if labels[model.LabelName(label)] != "" {
			return label
		}
	}
	return ""
}

func (r *recording) listServiceLabels() []string {
	return append([]string{r.server.options.CalleeLabel}, r.server.options.ServiceLabels...)
}

func (r *recording) describeMissingServices(flag string) error {
	return spec.Errorf("", 0, "%s returned no value whose label %s names a service of the fleet", flag, strings.Join(r.listServiceLabels(), " or "))
}

// metricQuery fills one field of the services' metrics.
type metricQuery struct {
	flag, expression string
	// scale converts a value, which is at most maximum, to the field's unit.
	scale, maximum float64
	getField       func(*snapshot.MetricsPoint) *spec.Ratio
}

// serviceSample identifies a service at a sample of the window.
type serviceSample struct{ service, sample int }

// fetchServiceMetrics sets the services' Metrics at the times for which the rate query has a value.
func (r *recording) fetchServiceMetrics(ctx context.Context) error {
	type point = snapshot.MetricsPoint
	queries := r.server.options.ServiceQueries
	points := map[serviceSample]*point{}
	var rates revisionValues
	for index, query := range []metricQuery{
		{"--service-rate-query", queries.Rate, 1, 1e9, func(p *point) *spec.Ratio { return &p.RequestsPerSecond }},
		{"--latency-p50-query", queries.LatencyP50, 1000, 1e6, func(p *point) *spec.Ratio { return &p.LatencyP50Millis }},
		{"--latency-p99-query", queries.LatencyP99, 1000, 1e6, func(p *point) *spec.Ratio { return &p.LatencyP99Millis }},
		{"--error-rate-query", queries.ErrorRate, 1, 1, func(p *point) *spec.Ratio { return &p.ErrorRate }},
	} {
		parts, err := r.fetchMetric(ctx, query)
		if err != nil {
			return err
		}
		if index == 0 {
			rates = parts
		}
		values := mergeRevisionValues(parts, rates, index == 0)
		for key, value := range values {
			if index == 0 {
				points[key] = &point{FirstSample: key.sample}
			}
			if points[key] != nil {
				*query.getField(points[key]) = value
			}
		}
		if len(values) == 0 && query.expression != "" && query.expression != queries.ErrorRate { // A fleet may have no errors.
			if !r.hasPresetServiceQueries {
				return r.describeMissingServices(query.flag)
			}
			r.server.addWarning("the preset finds no series for " + query.flag + ", so latency is unknown")
		}
	}
	measurements := make([][]point, len(r.fleet.Services))
	for _, key := range slices.SortedFunc(maps.Keys(points), func(a, b serviceSample) int { return cmp.Compare(a.sample, b.sample) }) {
		measurements[key.service] = append(measurements[key.service], *points[key])
	}
	for index := range r.fleet.Services {
		r.fleet.Services[index].SetMetrics(r.server.window, measurements[index])
	}
	r.fleet.Window = r.server.window
	return nil
}

// revisionValues holds a metric under each name that the series have for a service, as for the revisions of a workload.
type revisionValues map[serviceSample]amounts

// mergeRevisionValues returns the sum of each service's values, or else their mean weighted by rates.
func mergeRevisionValues(parts, rates revisionValues, isSum bool) map[serviceSample]spec.Ratio {
	values := map[serviceSample]spec.Ratio{}
	for key, byName := range parts {
		if total := rates[key].computeSum(); !isSum && (len(byName) > 1 || len(rates[key]) > 1) {
			for name := range byName {
				byName[name] *= rates[key][name] / cmp.Or(total, 1)
			}
		}
		values[key] = snapshot.RoundToRatio(byName.computeSum())
	}
	return values
}

func (r *recording) fetchMetric(ctx context.Context, query metricQuery) (revisionValues, error) {
	values := revisionValues{}
	if query.expression == "" {
		return values, nil
	}
	addSeries := func(stream *model.SampleStream) error {
		service, found := r.findService(stream.Metric)
		if !found {
			return nil
		}
		for sample, value := range r.server.listFiniteValues(stream) {
			key, name := serviceSample{service, sample}, stream.Metric[model.LabelName(r.findServiceLabel(stream.Metric))]
			if _, isDuplicate := values[key][name]; isDuplicate {
				return fmt.Errorf("service %q has several series; aggregate them by the service label", r.fleet.Services[service].Name)
			}
			if value < 0 || checkFraction(value/query.maximum) != nil {
				return fmt.Errorf("value %v is outside the range 0 to %v", value, query.maximum)
			}
			if values[key] == nil {
				values[key] = amounts{}
			}
			values[key][name] = min(value, query.maximum) * query.scale
		}
		return nil
	}
	return values, r.server.fetchRange(ctx, &rangeQuery{flag: query.flag, expression: query.expression, isCoarse: true, addSeries: addSeries}, nil)
}
