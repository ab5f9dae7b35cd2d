package traffic

import (
	"slices"

	"github.com/kobaltline/twin/internal/model/vec"
)

// ShareUnit is the share of a caller that sends all of a service's recorded load.
const ShareUnit = 1 << 20

// The queues of a few hosts share one stream of arrivals, so they grow together, and retries lengthen them. A retry is
// thus likelier to time out than a first attempt. From a share fullClusteringTimeouts of timeouts, the ratio of their
// odds is 1 + timeoutClustering/hosts. Both constants are fitted; see journal/model-mechanisms.md.
const timeoutClustering, fullClusteringTimeouts = 20, 0.08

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
// for each of these groups of callers. It is immutable.
type CallGroups struct {
	rows           []policyRow
	count          int
	recorded       latencyDistribution
	recordedMedian vec.Float
	// hasNewTimeout is true if some group's timeout differs from the recorded one.
	hasNewTimeout bool
	// clustering is timeoutClustering divided by the host count.
	clustering vec.Float
}

type policyRow struct{ timeout, recordedTimeouts, maxRetries, budget vec.Column }

// OutcomeRow holds the outcome of a call for 16 groups.
type OutcomeRow struct {
	// AttemptFailure and CallFailure are the probabilities of failure before and after retries.
	AttemptFailure, CallFailure vec.Column
	// Retries is their count per first attempt.
	Retries vec.Column
	// waitColumns holds what a call waits beyond the recording, and FirstWait the mean of that in its first attempt.
	waitColumns
	FirstWait vec.Column
}

// Outcomes holds the outcome of a call for each group.
type Outcomes struct {
	Rows []OutcomeRow
	// If HasWaits is false, no call waits longer than in the recording, and the waits of Rows are not set.
	HasWaits bool
}

// CallTable describes the calls to one service. Its slices have an element for each group.
type CallTable struct {
	CallGroups
	// FirstAttempts is the load without retries, in units of 1/(ShareUnit*LoadUnit).
	FirstAttempts []int64
	// Retries is OutcomeRow.Retries at the service's published health. Serve keeps it up to date.
	Retries []vec.Float
}

// NewCallGroups returns one group for each policy, for the service with the given profile.
func NewCallGroups(profile Profile, policies []RetryPolicy) CallGroups {
	groups := CallGroups{
		rows: make([]policyRow, (len(policies)+vec.LaneCount-1)/vec.LaneCount), count: len(policies),
		recorded: profile.fitLatency(), recordedMedian: profile.LatencyP50,
		clustering: vec.Float(timeoutClustering).Div(profile.HostCount),
	}
	for index, policy := range policies {
		row, lane := &groups.rows[index/vec.LaneCount], index%vec.LaneCount
		row.timeout[lane], row.maxRetries[lane], row.budget[lane] = policy.Timeout, policy.MaxRetries, policy.Budget
		groups.hasNewTimeout = groups.hasNewTimeout || policy.Timeout != policy.RecordedTimeout
		row.recordedTimeouts[lane] = computeTimeouts(policy.RecordedTimeout, groups.recorded.rootMean, groups.recorded.rootDeviation)
	}
	return groups
}

// Count returns the count of groups.
func (g *CallGroups) Count() int { return g.count }

// attemptDistribution describes one attempt of a call. Its duration is a value of latency, which includes the
// congestion, plus one of the two delays.
type attemptDistribution struct {
	latency                         latencyDistribution
	congestion, squaredCongestion   vec.Float
	fastDelay, slowDelay, slowShare vec.Float
	errorRate                       vec.Float
	// mayTimeOut is false if the latency and the timeouts are those of the recording.
	mayTimeOut bool
}

// Evaluate returns the outcome of each group's calls at the given health of the callee. The result is valid until the
// next use of workspace.
func (g *CallGroups) Evaluate(health Health, workspace *Workspace) Outcomes {
	return g.evaluate(health, workspace, true)
}

func (g *CallGroups) evaluate(health Health, workspace *Workspace, needsWaits bool) Outcomes {
	slowShare, congestionShare, variation := health.Shape.unpack()
	congestion, attempt := health.Latency.Mul(congestionShare), &workspace.attempt
	fastDelay := health.Latency.Sub(congestion).Sub(health.DelayGap.Mul(slowShare)).Max(0)
	*attempt = attemptDistribution{
		latency: g.recorded, errorRate: health.ErrorRate,
		fastDelay: fastDelay, slowDelay: fastDelay.Add(health.DelayGap), slowShare: slowShare,
	}
	if congestion > 0 {
		square := congestion.Mul(congestion)
		attempt.latency = newLatencyDistribution(g.recorded.mean.Add(congestion), g.recorded.variance.Add(square.Mul(variation)))
		attempt.congestion, attempt.squaredCongestion = congestion, square.Mul(variation.Add(1))
	}
	workspace.outcomes = slices.Grow(workspace.outcomes[:0], len(g.rows))[:len(g.rows)]
	attempt.mayTimeOut = health.Latency > 0 || g.hasNewTimeout
	outcomes := Outcomes{workspace.outcomes, needsWaits && attempt.mayTimeOut}
	kernels.evaluateCalls(g, attempt, outcomes.Rows, outcomes.HasWaits)
	return outcomes
}

// updateRetries sets Retries for the given health of the callee.
func (t *CallTable) updateRetries(health Health, workspace *Workspace) {
	outcomes := t.evaluate(health, workspace, false).Rows
	for index := range outcomes {
		copy(t.Retries[index*vec.LaneCount:], outcomes[index].Retries[:])
	}
}

func (t *CallTable) hasRetries() bool {
	return slices.ContainsFunc(t.Retries, func(retries vec.Float) bool { return retries > 0 })
}

// sumRetries returns the load of all groups' retries.
func (t *CallTable) sumRetries() (load vec.Float) {
	for group, attempts := range t.FirstAttempts {
		load = load.Add(vec.Float(attempts).Mul(t.Retries[group]))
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
	return g.findMinTimeout().Div(32).Max(profile.LatencyP50.Div(8)).Min(maxStep)
}

func (g *CallGroups) findMinTimeout() vec.Float {
	timeout := vec.Float(unreachable)
	for group := range g.count {
		timeout = timeout.Min(g.rows[group/vec.LaneCount].timeout[group%vec.LaneCount])
	}
	return timeout
}
