package signals

import (
	"context"
	"slices"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/internal/push/rollout"
)

// bisectionCount narrows the start of an outage to an eighth of its duration.
const bisectionCount = 3

// normalReadingCount is the number of rates before an outage, at doubling ages, of which the lowest is the normal one.
const normalReadingCount = 5

// findOutageAge returns Result.OutageAge. A time at which the repaired hosts have no series counts as one before the outage.
// So does one for which the store gives no answer, because the current rates remain evidence.
func (q *Query) findOutageAge(ctx context.Context, source *store, rates map[string]health.Reading) time.Duration {
	var repaired []string
	for host, rate := range rates {
		if health.HasEndedErrors(rate) && q.IsUpdated[host] {
			repaired = append(repaired, host)
		}
	}
	if len(repaired) == 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	// The outage was in progress at failingAge before BaselineAt, and not at healthyAge, which is 0 until such a time is found.
	var failingAge, healthyAge time.Duration
	probeAge := func(age time.Duration) {
		past, _ := q.fetchRates(ctx, source, q.BaselineAt.Add(-age), nil)
		failingCount := 0
		for _, host := range repaired {
			if rate := rates[host]; past[host].errorRate-rate.After > (rate.Before-rate.After)/4 {
				failingCount++
			}
		}
		if 2*failingCount >= len(repaired) {
			failingAge = age
		} else {
			healthyAge = age
		}
	}
	for healthyAge == 0 && failingAge < rollout.MaxOutageAge {
		probeAge(max(2*failingAge, q.Bake, time.Second))
	}
	for index := 0; healthyAge > 0 && index < bisectionCount; index++ {
		probeAge((failingAge + healthyAge) / 2)
	}
	return q.Now.Sub(q.BaselineAt) + max(failingAge, healthyAge)
}

// restoreBaselines gives the hosts that were down their error rate from before that outage as Before, or 0 if the store has none.
// Those are the hosts in WasDown, and the hosts without a baseline if they are most of their service. It returns Result.LacksBaseline.
func (q *Query) restoreBaselines(ctx context.Context, source *store, baseline map[string]hostRate, rates map[string]health.Reading) map[string]bool {
	lacksBaseline, majorities := map[string]bool{}, map[string]int{}
	getService := func(host string) string {
		if q.IsWatched != nil && q.IsWatched(q.GetService(host)) {
			return q.GetService(host)
		}
		return ""
	}
	for host, rate := range rates {
		// An idle host has a series.
		if _, hadSeries := baseline[host]; hadSeries {
			majorities[getService(host)]--
		} else if rate.IsKnown {
			lacksBaseline[host] = true
			majorities[getService(host)]++
		}
	}
	var pending []string
	for host, rate := range rates {
		wasDown := q.WasDown[host] || lacksBaseline[host] && getService(host) != "" && majorities[getService(host)] > 0
		if wasDown && rate.IsKnown && (!baseline[host].isKnown || rate.Before > 0) {
			if rates[host] = (health.Reading{IsKnown: true, After: min(rate.After, int64(spec.One))}); rate.After > 0 {
				pending = append(pending, host)
			}
		}
	}
	readingCounts, hasReading := map[string]int{}, map[string]bool{}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	for age := max(q.Bake, time.Second); len(pending) > 0 && age < 2*rollout.MaxOutageAge; age *= 2 {
		past, _ := q.fetchRates(ctx, source, q.BaselineAt.Add(-min(age, rollout.MaxOutageAge)), nil)
		pending = slices.DeleteFunc(pending, func(host string) bool {
			if !past[host].isKnown {
				return false
			}
			rate := rates[host]
			// Errors may have preceded the crash, so the lowest of several ordinary rates counts.
			if !hasReading[host] || past[host].errorRate < rate.Before {
				rate.Before = min(past[host].errorRate, int64(spec.One))
			}
			if rates[host], hasReading[host] = rate, true; !health.IsOutageErrorRate(rate.Before) {
				readingCounts[host]++
			}
			return rate.Before == 0 || readingCounts[host] == normalReadingCount
		})
	}
	q.raiseBaselinesToPeers(lacksBaseline, rates)
	return lacksBaseline
}

// raiseBaselinesToPeers allows a host that was down or is new the mean past rate of the others of its service, which it would have had too.
// A host in WasDown is not allowed the rate of an outage, because the others may have been overloaded by its requests.
func (q *Query) raiseBaselinesToPeers(lacksBaseline map[string]bool, rates map[string]health.Reading) {
	if q.GetService == nil {
		return
	}
	sums, counts := map[string]int64{}, map[string]int64{}
	for host, rate := range rates {
		if service := q.GetService(host); service != "" && rate.IsKnown && !lacksBaseline[host] && !q.WasDown[host] {
			sums[service], counts[service] = sums[service]+rate.Before, counts[service]+1
		}
	}
	for host, rate := range rates {
		service := q.GetService(host)
		if counts[service] == 0 || !lacksBaseline[host] && !q.WasDown[host] {
			continue
		}
		if peerRate := sums[service] / counts[service]; !q.WasDown[host] || !health.IsOutageErrorRate(peerRate) {
			rate.Before = max(rate.Before, min(rate.After, peerRate))
			rates[host] = rate
		}
	}
}

// omitEndedSpikes returns Result.StageStartErrorRates. The query's range behind stageStart can hold errors that had ended before the stage,
// so a much lower rate in the last quarter of a bake replaces it. A host without such a rate keeps that of the whole range.
func (q *Query) omitEndedSpikes(ctx context.Context, source *store, stageStart map[string]hostRate) map[string]int64 {
	rates, highestRate := map[string]int64{}, int64(0)
	for host, rate := range stageStart {
		if rate.isKnown {
			rates[host], highestRate = rate.errorRate, max(highestRate, rate.errorRate)
		}
	}
	if !health.HasEndedErrors(health.Reading{IsKnown: true, Before: highestRate}) {
		return rates
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	limits := q.getSampleLimits(q.Now)
	limits.maxRange, limits.maxAge = q.Bake/4, min(q.Bake/4, maxSampleAge)
	latest, _ := q.fetchRates(ctx, source, q.StageStartedAt, limits)
	for host, rate := range latest {
		if health.HasEndedErrors(health.Reading{IsKnown: rate.isKnown, Before: rates[host], After: rate.errorRate}) {
			rates[host] = rate.errorRate
		}
	}
	return rates
}
