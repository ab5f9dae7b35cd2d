package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"net/url"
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
	// agents and records are the arguments of lowerBaselines.
	agents  rollout.Agents
	records map[string]rollout.HostRecord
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
	signals := &rollout.Signals{ErrorRates: map[string]health.Reading{}}
	for _, values := range []map[string]hostSeries{before, current, requestRates} {
		for host := range values {
			isKnown := (len(current[host]) > 0 || q.ErrorRate == "") && (requestRates[host].findMaximum() > 0 || q.RequestsPerSecond == "")
			signals.ErrorRates[host] = newErrorReading(isKnown, maximumID, before[host], earlier[host], current[host])
		}
	}
	// The maxima also show a recovery if the labels of the hosts' series do not correspond.
	lowerBaselines(signals.ErrorRates, &q.agents, q.records)
	isUnmatched := map[string]bool{}
	for _, ids := range q.groupSeries(current) {
		rates, hasControl := map[string]health.Reading{}, false
		for host, id := range ids {
			rates[host] = newErrorReading(signals.ErrorRates[host].IsKnown, id, before[host], earlier[host], current[host])
			hasControl = hasControl || isControlReading(rates[host], q.records[host].Status)
		}
		lowerBaselines(rates, &q.agents, q.records)
		for host, id := range ids {
			signals.ErrorRates[host] = selectLargerIncrease(signals.ErrorRates[host], rates[host])
			isUnmatched[host] = isUnmatched[host] || !hasControl || len(ids) == 1 || before[host][id] == nil
		}
	}
	for host, rate := range q.compareByRank(signals.ErrorRates, before, earlier, current) {
		if isUnmatched[host] {
			signals.ErrorRates[host] = selectLargerIncrease(signals.ErrorRates[host], rate)
		}
	}
	if !slices.ContainsFunc(slices.Collect(maps.Keys(signals.ErrorRates)), q.isHost) {
		signals.Err = errors.New("no series has a label with the name of a connected host")
	}
	return signals
}

func selectLargerIncrease(first, second health.Reading) health.Reading {
	if second.After-second.Before > first.After-first.Before {
		return second
	}
	return first
}

// isControlReading reports whether rate, of a host with the given status, belongs to the comparison group.
func isControlReading(rate health.Reading, status rollout.HostStatus) bool {
	return rate.IsKnown && (status == "" || status == rollout.HostBehind)
}

// rankKey identifies the readings of one rank on the hosts with seriesCount series.
type rankKey struct{ rank, seriesCount int }

// compareByRank returns each host's largest increase without matching labels across hosts, which dynamic ports prevent.
// IsKnown comes from hostRates.
func (q *signalQuery) compareByRank(hostRates map[string]health.Reading, before, earlier, current map[string]hostSeries) map[string]health.Reading {
	byValue, byChange := map[string][]health.Reading{}, map[string][]health.Reading{}
	for host, series := range current {
		byValue[host] = listReadingsByValue(hostRates[host].IsKnown, before[host], earlier[host], series)
		byChange[host] = listReadingsByChange(hostRates[host].IsKnown, before[host], earlier[host], series)
	}
	q.lowerRankedBaselines(byValue)
	q.lowerRankedBaselines(byChange)
	largest := map[string]health.Reading{}
	for host, rates := range byValue {
		largest[host] = rates[0]
		var totalIncrease int64
		for _, rate := range rates {
			largest[host] = selectLargerIncrease(largest[host], rate)
			totalIncrease += max(0, rate.After-rate.Before)
		}
		// A series that overtakes others spreads its increase over their ranks. Their total also bounds the error
		// of byChange, which pairs a steady series with another host's recovering one if only that host had a spike.
		for _, rate := range byChange[host] {
			rate.Before = max(rate.Before, rate.After-totalIncrease)
			largest[host] = selectLargerIncrease(largest[host], rate)
		}
	}
	return largest
}

// lowerRankedBaselines applies lowerBaselines to each index of the hosts' readings.
func (q *signalQuery) lowerRankedBaselines(readings map[string][]health.Reading) {
	groups := map[rankKey]map[string]health.Reading{}
	for host, rates := range readings {
		for rank, rate := range rates {
			key := rankKey{rank, len(rates)}
			if groups[key] == nil {
				groups[key] = map[string]health.Reading{}
			}
			groups[key][host] = rate
		}
	}
	for key, rates := range groups {
		lowerBaselines(rates, &q.agents, q.records)
		for host, rate := range rates {
			readings[host][key.rank] = rate
		}
	}
}

// listReadingsByValue returns the order statistics of a host's error rates, which correspond across times even if the labels do not.
func listReadingsByValue(isKnown bool, before, earlier, current hostSeries) (rates []health.Reading) {
	beforeRates, earlierRates := before.listLargestRates(len(current)), earlier.listLargestRates(len(current))
	for rank, rate := range current.listLargestRates(len(current)) {
		if len(earlier) > 0 {
			rate = min(rate, earlierRates[rank])
		}
		rates = append(rates, health.Reading{IsKnown: isKnown, Before: beforeRates[rank], After: rate})
	}
	return rates
}

// listReadingsByChange returns a reading of each series, from the largest decrease on, or nil if one has new labels.
func listReadingsByChange(isKnown bool, before, earlier, current hostSeries) (rates []health.Reading) {
	for id := range current {
		if before[id] == nil {
			return nil
		}
		rates = append(rates, newErrorReading(isKnown, id, before, earlier, current))
	}
	slices.SortFunc(rates, func(a, b health.Reading) int {
		return cmp.Or(cmp.Compare(a.After-a.Before, b.After-b.Before), cmp.Compare(b.Before, a.Before))
	})
	return rates
}

// hostSeries holds the samples of one host's series, such as those of its ports.
type hostSeries map[model.Fingerprint]*model.Sample

// maximumID is the ID of no series, for which getValue returns the host's largest value.
const maximumID model.Fingerprint = 0

func (s hostSeries) findMaximum() (maximum float64) {
	for _, sample := range s {
		maximum = max(maximum, float64(sample.Value))
	}
	return maximum
}

// getValue returns the host's largest value if the series is missing, because a restart may have changed its labels.
func (s hostSeries) getValue(id model.Fingerprint) float64 {
	if sample, found := s[id]; found {
		return float64(sample.Value)
	}
	return s.findMaximum()
}

// listLargestRates returns count rates in descending order. As in getValue, a missing series has the host's largest value.
func (s hostSeries) listLargestRates(count int) []int64 {
	rates := slices.Repeat([]int64{convertRate(s.findMaximum())}, max(0, count-len(s)))
	for _, sample := range s {
		rates = append(rates, convertRate(float64(sample.Value)))
	}
	slices.Sort(rates)
	slices.Reverse(rates)
	return rates[:count]
}

// listVaryingLabels returns the names of the labels that distinguish the series, with repetitions.
func (s hostSeries) listVaryingLabels() (names []model.LabelName) {
	counts := map[model.LabelPair]int{}
	for _, sample := range s {
		for name, value := range sample.Metric {
			counts[model.LabelPair{Name: name, Value: value}]++
		}
	}
	for label, count := range counts {
		if count < len(s) {
			names = append(names, label.Name)
		}
	}
	return names
}

// seriesKey identifies the corresponding series of a service's hosts.
type seriesKey struct {
	service string
	labels  model.Fingerprint
}

// groupSeries returns the IDs of corresponding series, by host. Series of one service correspond if they agree
// in the labels that vary within any of its hosts. Of an address, only the port counts.
func (q *signalQuery) groupSeries(values map[string]hostSeries) map[seriesKey]map[string]model.Fingerprint {
	varyingLabels := map[string][]model.LabelName{}
	for host, series := range values {
		service := q.agents.ByName[host].GetService()
		varyingLabels[service] = slices.Compact(slices.Sorted(slices.Values(append(series.listVaryingLabels(), varyingLabels[service]...))))
	}
	groups := map[seriesKey]map[string]model.Fingerprint{}
	for host, series := range values {
		for _, id := range slices.Sorted(maps.Keys(series)) {
			service, labels := q.agents.ByName[host].GetService(), model.LabelSet{}
			for _, name := range varyingLabels[service] {
				labels[name] = series[id].Metric[name]
				if _, port, err := net.SplitHostPort(string(labels[name])); err == nil {
					labels[name] = model.LabelValue(port)
				}
			}
			key := seriesKey{service, labels.Fingerprint()}
			if _, isDuplicate := groups[key][host]; isDuplicate {
				key.labels = id
			}
			if groups[key] == nil {
				groups[key] = map[string]model.Fingerprint{}
			}
			groups[key][host] = id
		}
	}
	return groups
}

// newErrorReading returns the error rates of the series id. The last arguments hold the values at the three times of signalQuery.
func newErrorReading(isKnown bool, id model.Fingerprint, before, earlier, current hostSeries) health.Reading {
	rate := current.getValue(id)
	if len(earlier) > 0 {
		rate = min(rate, earlier.getValue(id))
	}
	return health.Reading{IsKnown: isKnown, Before: convertRate(before.getValue(id)), After: convertRate(rate)}
}

// lowerBaselines removes from each host's past error rate the errors from which the service's unlisted hosts
// have since recovered. A spike at the start of a rollout would otherwise excuse as many errors of its value.
func lowerBaselines(rates map[string]health.Reading, agents *rollout.Agents, records map[string]rollout.HostRecord) {
	hostsByService := map[string][]string{}
	for host := range rates {
		if presence := agents.ByName[host]; presence != nil {
			hostsByService[presence.GetService()] = append(hostsByService[presence.GetService()], host)
		}
	}
	for _, hosts := range hostsByService {
		var beforeSum, afterSum, controlCount int64
		for _, host := range hosts {
			if rate := rates[host]; isControlReading(rate, records[host].Status) {
				beforeSum, afterSum, controlCount = beforeSum+rate.Before, afterSum+rate.After, controlCount+1
			}
		}
		if afterSum >= beforeSum {
			continue
		}
		for _, host := range hosts {
			// A host that had no part in the spike keeps its past rate, up to the current rate of the others.
			rate := rates[host]
			rate.Before = max(rate.Before-(beforeSum-afterSum)/controlCount, min(rate.Before, afterSum/controlCount))
			rates[host] = rate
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
	if requestErr, hasURL := errors.AsType[*url.Error](err); hasURL {
		err = requestErr.Err // Viewers read this error, and the URL's user name may be a token.
	}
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
			values[host][sample.Metric.Fingerprint()] = sample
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
