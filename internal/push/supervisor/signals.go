package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"slices"
	"time"

	promapi "github.com/prometheus/client_golang/api"
	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/health"
	"github.com/kobaltline/twin/internal/push/rollout"
)

const signalTimeout = 10 * time.Second

// hostLabels are tried in this order if the policy names no host_label.
var hostLabels = []model.LabelName{"host", "hostname", "pod", "instance", "node"}

// signalQuery is one reading of the policy's signals.
type signalQuery struct {
	*spec.Signals
	// isHost accepts the connected hosts and those that the rollout has listed. recorded also has hosts without an agent.
	isHost   func(name string) bool
	recorded rollout.Membership
	// lowerBaselines, unless it is nil, corrects the past error rates.
	lowerBaselines func(rates map[string]health.Reading)
	// A host's error rate at before is compared with the lower one of those at confirmedAt and now,
	// so that a single spike, such as that of a restart, is no excess.
	before, confirmedAt, now time.Time
}

func (q *signalQuery) readSignals(ctx context.Context) *rollout.Signals {
	ctx, cancel := context.WithTimeout(ctx, signalTimeout)
	defer cancel()
	current, currentError := q.fetchValues(ctx, q.ErrorRate, q.now)
	earlier, earlierError := q.fetchValues(ctx, q.ErrorRate, q.confirmedAt)
	before, beforeError := q.fetchValues(ctx, q.ErrorRate, q.before)
	requestRates, rateError := q.fetchValues(ctx, q.RequestsPerSecond, q.now)
	if err := cmp.Or(currentError, earlierError, beforeError, rateError); err != nil {
		return &rollout.Signals{Err: err}
	}
	signals, maxima := &rollout.Signals{ErrorRates: map[string]health.Reading{}}, map[string]health.Reading{}
	for _, values := range []map[string]hostSeries{before, current, requestRates} {
		for host := range values {
			reading := selectLargestIncrease(before[host], earlier[host], current[host])
			reading.IsKnown = (len(current[host]) > 0 || q.ErrorRate == "") && (requestRates[host].findMaximum() > 0 || q.RequestsPerSecond == "")
			maximum := selectLargestIncrease(before[host].mergeSeries(), earlier[host].mergeSeries(), current[host].mergeSeries())
			maximum.IsKnown = reading.IsKnown
			signals.ErrorRates[host], maxima[host] = reading, maximum
		}
	}
	if q.lowerBaselines != nil {
		q.lowerBaselines(signals.ErrorRates)
		q.lowerBaselines(maxima)
	}
	// A series that recovers from a spike has risen less than a constant one, so only the maxima show that recovery.
	for host, maximum := range maxima {
		if reading := signals.ErrorRates[host]; maximum.After-maximum.Before > reading.After-reading.Before {
			signals.ErrorRates[host] = maximum
		}
	}
	if !slices.ContainsFunc(slices.Collect(maps.Keys(signals.ErrorRates)), q.isHost) {
		signals.Err = errors.New("no series has a label with the name of a connected host")
	}
	return signals
}

// hostSeries holds the values of one host's series, such as those of its ports.
type hostSeries map[model.Fingerprint]float64

func (s hostSeries) findMaximum() (maximum float64) {
	for _, value := range s {
		maximum = max(maximum, value)
	}
	return maximum
}

// mergeSeries returns one series with the largest value, or none if s is empty.
func (s hostSeries) mergeSeries() hostSeries {
	if len(s) == 0 {
		return nil
	}
	return hostSeries{0: s.findMaximum()}
}

// getValue returns the host's largest value if the series is missing, because a restart may have changed its labels.
func (s hostSeries) getValue(id model.Fingerprint) float64 {
	if value, found := s[id]; found {
		return value
	}
	return s.findMaximum()
}

// selectLargestIncrease returns the error rates of the series of current that has risen most. The arguments
// hold the values at the three times of signalQuery.
func selectLargestIncrease(before, earlier, current hostSeries) health.Reading {
	selected := health.Reading{Before: convertRate(before.findMaximum())}
	for index, id := range slices.Sorted(maps.Keys(current)) {
		rate := current[id]
		if len(earlier) > 0 {
			rate = min(rate, earlier.getValue(id))
		}
		reading := health.Reading{Before: convertRate(before.getValue(id)), After: convertRate(rate)}
		if index == 0 || reading.After-reading.Before > selected.After-selected.Before {
			selected = reading
		}
	}
	return selected
}

// lowerBaselines removes from each host's past error rate the errors from which the service's unlisted hosts
// have since recovered. A spike at the start of a rollout would otherwise excuse as many errors of its value.
func lowerBaselines(rates map[string]health.Reading, agents *rollout.Agents, records map[string]rollout.HostRecord) {
	for _, presences := range agents.ByService {
		var beforeSum, afterSum, controlCount int64
		for _, presence := range presences {
			status := records[presence.GetHost()].Status
			if rate := rates[presence.GetHost()]; rate.IsKnown && (status == "" || status == rollout.HostBehind) {
				beforeSum, afterSum, controlCount = beforeSum+rate.Before, afterSum+rate.After, controlCount+1
			}
		}
		if afterSum >= beforeSum {
			continue
		}
		for _, presence := range presences {
			if rate, found := rates[presence.GetHost()]; found {
				// A host that had no part in the spike keeps its past rate, up to the current rate of the others.
				rate.Before = max(rate.Before-(beforeSum-afterSum)/controlCount, min(rate.Before, afterSum/controlCount))
				rates[presence.GetHost()] = rate
			}
		}
	}
}

func convertRate(rate float64) int64 { return int64(max(0, min(rate, 1)) * float64(spec.One)) }

// fetchValues returns the series by host. An empty expression has none.
func (q *signalQuery) fetchValues(ctx context.Context, expression string, at time.Time) (map[string]hostSeries, error) {
	values := map[string]hostSeries{}
	if expression == "" {
		return values, nil
	}
	client, err := promapi.NewClient(promapi.Config{Address: q.Prometheus})
	if err != nil {
		return nil, err
	}
	result, _, _, err := promv1.NewAPI(client).Query(ctx, expression, at)
	if err != nil {
		return nil, fmt.Errorf("query %.80q: %w", expression, err)
	}
	vector, isVector := result.(model.Vector)
	if !isVector {
		return nil, fmt.Errorf("query %.80q returned a %s; expected a series per host", expression, result.Type())
	}
	for _, sample := range vector {
		host := cmp.Or(q.findHost(sample.Metric, q.isHost), q.findHost(sample.Metric, q.recorded.HasMember))
		if host != "" && !math.IsNaN(float64(sample.Value)) {
			if values[host] == nil {
				values[host] = hostSeries{}
			}
			values[host][sample.Metric.Fingerprint()] = float64(sample.Value)
		}
	}
	return values, nil
}

// findHost returns the host that a label names, with or without a port, or "".
func (q *signalQuery) findHost(labels model.Metric, isHost func(name string) bool) string {
	candidates := hostLabels
	if q.HostLabel != "" {
		candidates = []model.LabelName{model.LabelName(q.HostLabel)}
	}
	for _, label := range candidates {
		withoutPort, _, _ := net.SplitHostPort(string(labels[label])) // A value without a port gives "".
		for _, name := range []string{string(labels[label]), withoutPort} {
			if isHost(name) {
				return name
			}
		}
	}
	return ""
}
