package signals

import (
	"context"
	"time"

	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/internal/push/rollout"
)

// bisectionCount narrows the start of an outage to an eighth of its duration.
const bisectionCount = 3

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

// omitEndedSpikes returns Result.StageStartErrorRates. The query's range behind stageStart can hold errors that had ended before the stage,
// so a much lower rate in the last quarter of a bake replaces it. A host without such a rate keeps that of the whole range.
func (q *Query) omitEndedSpikes(ctx context.Context, source *store, stageStart map[string]hostRate) map[string]int64 {
	rates, highestRate := map[string]int64{}, int64(0)
	for host, rate := range stageStart {
		rates[host], highestRate = rate.errorRate, max(highestRate, rate.errorRate)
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
