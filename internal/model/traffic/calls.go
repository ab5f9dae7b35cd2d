package traffic

import "github.com/kobaltline/twin/internal/model/vec"

// ShareUnit is the share of a caller that sends all of a service's recorded load.
const ShareUnit = 1 << 20

// timeoutClustering divided by the host count is what clustering adds to the odds ratio of a retry's timeout. The queues
// of few hosts grow together, since they share one stream of arrivals. The value is fitted to simulated requests.
const timeoutClustering = 10

// Health is what a service publishes to its callers.
type Health struct {
	// Latency is the mean over all requests.
	ErrorRate, Latency vec.Float
	// DelayGap is how much longer the delay of the slow requests is than that of the others.
	DelayGap vec.Float
	Shape    LatencyShape
}

// RetryPolicy is how a host makes outgoing calls.
type RetryPolicy struct {
	// The timeouts that RecordedTimeout causes at the recorded latency are part of the recording.
	Timeout, RecordedTimeout vec.Float
	MaxRetries, Budget       vec.Float
	// CallFactor is the count of calls per request, relative to the recording. It does not affect one call's outcome.
	CallFactor vec.Float
}

// CallGroups lists the distinct retry policies with which a service is called. Timeouts and retries are computed once
// for each of these groups of callers. It is immutable once it is in a CallTable.
type CallGroups struct {
	rows           []policyRow
	count          int
	recorded       latencyDistribution
	recordedMedian vec.Float
	// retryOddsRatio is the odds that a retry times out, divided by those of a first attempt.
	retryOddsRatio vec.Float
}

type policyRow struct{ timeout, recordedTimeouts, maxRetries, budget vec.Column }

// OutcomeRow holds the outcome of a call for 16 groups.
type OutcomeRow struct {
	// AttemptFailure and CallFailure are the probabilities of failure before and after retries.
	AttemptFailure, CallFailure vec.Column
	// retries is their count per first attempt.
	retries vec.Column
	// waitColumns holds what a call waits beyond the recording, and FirstWait the mean of that in its first attempt.
	waitColumns
	FirstWait vec.Column
}

// CallTable holds the outcome of the calls to one service.
type CallTable struct {
	CallGroups
	// Outcomes has RowCount elements.
	Outcomes []OutcomeRow
	// FirstAttempts holds each group's load without retries, in units of 1/(ShareUnit*LoadUnit).
	FirstAttempts []int64

	health                  Health
	attempt                 attemptDistribution
	isEvaluated, hasRetries bool
}

// NewCallGroups returns one group for each policy, for the service with the given profile.
func NewCallGroups(profile Profile, policies []RetryPolicy) CallGroups {
	groups := CallGroups{
		rows: make([]policyRow, (len(policies)+vec.LaneCount-1)/vec.LaneCount), count: len(policies),
		recorded: profile.fitLatency(), recordedMedian: profile.LatencyP50,
		retryOddsRatio: vec.Float(timeoutClustering).Div(profile.HostCount).Add(1),
	}
	for index, policy := range policies {
		row, lane := &groups.rows[index/vec.LaneCount], index%vec.LaneCount
		row.timeout[lane], row.maxRetries[lane], row.budget[lane] = policy.Timeout, policy.MaxRetries, policy.Budget
		row.recordedTimeouts[lane] = computeTimeouts(policy.RecordedTimeout, groups.recorded.rootMean, groups.recorded.rootDeviation)
	}
	return groups
}

// Count returns the count of groups.
func (g *CallGroups) Count() int { return g.count }

// RowCount returns the count of rows that hold the groups.
func (g *CallGroups) RowCount() int { return len(g.rows) }

// attemptDistribution describes one attempt of a call. Its duration is a value of latency, which includes the
// congestion, plus one of the two delays.
type attemptDistribution struct {
	latency                         latencyDistribution
	congestion, squaredCongestion   vec.Float
	fastDelay, slowDelay, slowShare vec.Float
}

// Evaluate sets Outcomes for the given health of the callee.
func (t *CallTable) Evaluate(health Health) {
	if t.isEvaluated && health == t.health {
		return
	}
	slowShare, congestionShare, variation := health.Shape.unpack()
	congestion := health.Latency.Mul(congestionShare)
	fastDelay := health.Latency.Sub(congestion).Sub(health.DelayGap.Mul(slowShare)).Max(0)
	t.attempt = attemptDistribution{latency: t.recorded, fastDelay: fastDelay, slowDelay: fastDelay.Add(health.DelayGap), slowShare: slowShare}
	if congestion > 0 {
		square := congestion.Mul(congestion)
		t.attempt.latency = newLatencyDistribution(t.recorded.mean.Add(congestion), t.recorded.variance.Add(square.Mul(variation)))
		t.attempt.congestion, t.attempt.squaredCongestion = congestion, square.Mul(variation.Add(1))
	}
	t.health, t.isEvaluated = health, true
	t.hasRetries = kernels.evaluateCalls(t)
}

// sumRetries returns the load of all groups' retries.
func (t *CallTable) sumRetries() (load vec.Float) {
	if !t.hasRetries {
		return 0
	}
	for group, attempts := range t.FirstAttempts {
		retries := t.Outcomes[uint(group)/vec.LaneCount].retries[uint(group)%vec.LaneCount]
		load = load.Add(vec.Float(attempts).Mul(retries))
	}
	return load.Mul(1.0 / (ShareUnit * LoadUnit))
}

func (t *CallTable) computeMeanTimeout(fallback vec.Float) vec.Float {
	var weightedSum, total vec.Float
	for group, attempts := range t.FirstAttempts {
		weightedSum = weightedSum.Add(vec.Float(attempts).Mul(t.rows[group/vec.LaneCount].timeout[group%vec.LaneCount]))
		total = total.Add(vec.Float(attempts))
	}
	return weightedSum.Div(total.Max(1)).Merge(fallback, total > 0)
}

// sumExpiredLoad returns the first attempts whose timeout is shorter than delay.
func (t *CallTable) sumExpiredLoad(delay vec.Float) vec.Float {
	var load int64
	for group, attempts := range t.FirstAttempts {
		if t.rows[group/vec.LaneCount].timeout[group%vec.LaneCount] < delay {
			load += attempts
		}
	}
	return vec.Float(load).Mul(1.0 / (ShareUnit * LoadUnit))
}

// chooseLatencyStep returns the resolution of a service's published latency. It is finer than maxStep only if both the
// service's latency and some caller's timeout are short.
func (g *CallGroups) chooseLatencyStep(profile Profile) vec.Float {
	const maxStep = 1.0 / 64
	step := vec.Float(maxStep)
	for group := range g.count {
		step = step.Min(g.rows[group/vec.LaneCount].timeout[group%vec.LaneCount].Div(32))
	}
	return step.Max(profile.LatencyP50.Div(8)).Min(maxStep)
}
