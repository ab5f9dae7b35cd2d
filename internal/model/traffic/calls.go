package traffic

import "github.com/kobaltline/twin/internal/model/vec"

// ShareUnit is the share of a caller that sends all of a service's recorded load.
const ShareUnit = 1 << 20

// UndelayedUnit is the resolution of Health.Undelayed.
const UndelayedUnit = 64

// Health is what a service publishes to its callers.
type Health struct {
	// Latency is the mean over all requests.
	ErrorRate, Latency vec.Float
	// Undelayed is the share of the requests that have none of that latency, in whole units of 1/UndelayedUnit. It is below 1.
	Undelayed vec.Float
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
	rows  []policyRow
	count int
	// The recorded latency is log-normal, with this median and this inverse standard deviation of its binary logarithm.
	latencyP50, inverseSigma vec.Float
}

type policyRow struct{ timeout, recordedTimeouts, maxRetries, budget vec.Column }

// OutcomeRow holds the outcome of a call for 16 groups.
type OutcomeRow struct {
	// AttemptFailure and CallFailure are the probabilities of failure before and after retries.
	AttemptFailure, CallFailure vec.Column
	// Wait is the time that a delayed call waits beyond the recording, and retries their count per first attempt.
	Wait, retries vec.Column
}

// CallTable holds the outcome of the calls to one service.
type CallTable struct {
	CallGroups
	// Outcomes has RowCount elements.
	Outcomes []OutcomeRow
	// FirstAttempts holds each group's load without retries, in units of 1/(ShareUnit*LoadUnit).
	FirstAttempts []int64

	health                  Health
	isEvaluated, hasRetries bool
}

// NewCallGroups returns one group for each policy, for the service with the given profile.
func NewCallGroups(profile Profile, policies []RetryPolicy) CallGroups {
	groups := CallGroups{
		rows: make([]policyRow, (len(policies)+vec.LaneCount-1)/vec.LaneCount), count: len(policies),
		latencyP50: profile.LatencyP50, inverseSigma: vec.Float(1).Div(profile.computeSigma()),
	}
	for index, policy := range policies {
		row, lane := &groups.rows[index/vec.LaneCount], index%vec.LaneCount
		row.timeout[lane], row.maxRetries[lane], row.budget[lane] = policy.Timeout, policy.MaxRetries, policy.Budget
		row.recordedTimeouts[lane] = computeTimeouts(policy.RecordedTimeout, groups.latencyP50, groups.inverseSigma)
	}
	return groups
}

// Count returns the count of groups.
func (g *CallGroups) Count() int { return g.count }

// RowCount returns the count of rows that hold the groups.
func (g *CallGroups) RowCount() int { return len(g.rows) }

// computeSigma returns the standard deviation of the binary logarithm of the latency.
func (p Profile) computeSigma() vec.Float {
	const normalP99 = 2.326
	return computeLog2(p.LatencyP99.Div(p.LatencyP50)).Div(normalP99).Max(1.0 / 64)
}

// computeVariation returns the squared coefficient of variation of the service time. That of a log-normal
// distribution is exp(sigma^2)-1. Queues and callees widen the recorded latency too, hence the upper limit.
func (p Profile) computeVariation() vec.Float {
	const ln2, maxVariation = 0.693147, 1
	sigma := p.computeSigma().Mul(ln2)
	return sigma.Mul(sigma).Mul(computeExponentialSlope(sigma.Mul(sigma))).Min(maxVariation)
}

// Evaluate sets Outcomes for the given health of the callee.
func (t *CallTable) Evaluate(health Health) {
	if !t.isEvaluated || health != t.health {
		t.health, t.isEvaluated = health, true
		t.hasRetries = kernels.evaluateCalls(t)
	}
}

// GetUndelayed returns Health.Undelayed of the latest Evaluate.
func (t *CallTable) GetUndelayed() vec.Float { return t.health.Undelayed }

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
