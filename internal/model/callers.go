package model

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/base/prefetch"
	"github.com/kobaltline/twin/internal/sim"
)

// policyShareSteps is the resolution of the published share of hosts that have another retry policy.
const policyShareSteps = 16

// policyOverride says that a share of a caller's hosts do not use its recorded retry policy.
// A callee computes the retries that it receives, so a caller needs no message per edge.
type policyOverride struct {
	share  fixed.Value
	policy retryPolicy
}

// callerPolicy is the policyOverride of the caller on one edge.
type callerPolicy struct {
	edge int
	policyOverride
}

func decodePolicyOverride(payload *sim.Payload) policyOverride {
	return policyOverride{
		share:  fixed.Value(payload[0]),
		policy: retryPolicy{timeout: fixed.Value(payload[1]), maxRetries: payload[2], budget: fixed.Value(payload[3])},
	}
}

// publishRetryPolicy announces the most common policy that differs from the recorded one.
func (s *service) publishRetryPolicy() {
	if !s.epoch.hasPolicyOverride && s.publishedPolicy.share == 0 {
		return
	}
	var override policyOverride
	for index, count := range s.census.liveByConfig {
		if policy := &s.epoch.configs[index].policy; count > 0 && *policy != s.prepared.recorded.policy {
			share := fixed.One / policyShareSteps * fixed.Value(policyShareSteps*count/s.census.counts[classLive])
			if share > override.share {
				override = policyOverride{share: share, policy: *policy}
			}
		}
	}
	if override != s.publishedPolicy && s.census.counts[classLive] > 0 {
		s.publishedPolicy = override
		policy := &override.policy
		s.publish(topicLoad, messageRetryPolicy, sim.Payload{int64(override.share), int64(policy.timeout), policy.maxRetries, int64(policy.budget)})
	}
}

func (s *service) setCallerPolicy(edge int, override policyOverride) {
	index, isFound := slices.BinarySearchFunc(s.callerPolicies, edge, func(entry callerPolicy, edge int) int {
		return cmp.Compare(entry.edge, edge)
	})
	if isFound {
		s.callerPolicies = slices.Delete(s.callerPolicies, index, index+1)
	}
	if override.share > 0 {
		s.callerPolicies = slices.Insert(s.callerPolicies, index, callerPolicy{edge: edge, policyOverride: override})
	}
}

// loadUpdate is a deviation received on a caller edge.
type loadUpdate struct{ edge, deviation int32 }

// receiveCallerLoad defers the update to applyCallerLoads, so that the cache misses of a hub's
// edges overlap.
func (s *service) receiveCallerLoad(edge int, deviation int32) {
	prefetch.AddValue(&s.step.prefetches, &s.prepared.callers[edge])
	prefetch.AddValue(&s.step.prefetches, &s.callerLoads[edge])
	s.step.loadUpdates = append(s.step.loadUpdates, loadUpdate{int32(edge), deviation})
}

// applyCallerLoads updates the sums of deviations incrementally. They are exact, so they equal those
// of sumCallerLoads after any sequence of updates.
func (s *service) applyCallerLoads(isRetried bool) {
	s.step.prefetches.Flush()
	for _, update := range s.step.loadUpdates {
		previous := s.getWeightedDeviation(int(update.edge))
		s.callerLoads[update.edge] = update.deviation
		change := s.getWeightedDeviation(int(update.edge)) - previous
		if s.totalDeviation += change; isRetried {
			s.groupDeviations[s.prepared.callers[update.edge].group] += change
		}
	}
}

func (s *service) getWeightedDeviation(edge int) fixed.Value {
	return fixed.Value(s.prepared.callers[edge].dampedShare).Mul(fixed.Value(s.callerLoads[edge]))
}

func (s *service) sumCallerLoads() {
	s.totalDeviation = 0
	s.groupDeviations = append(s.groupDeviations[:0], make([]fixed.Value, len(s.prepared.callerGroups))...)
	for edge, deviation := range s.callerLoads {
		if deviation != 0 {
			s.totalDeviation += s.getWeightedDeviation(edge)
			s.groupDeviations[s.prepared.callers[edge].group] += s.getWeightedDeviation(edge)
		}
	}
}

// isRetried reports whether the callers have received a health at which they may retry.
func (s *service) isRetried() bool { return s.publishedHealth != health{} }

// computeExternalLoad returns the offered load if every caller follows its recording.
func (s *service) computeExternalLoad() fixed.Value {
	return fixed.One + s.prepared.externalShare.Mul(s.epoch.surge-fixed.One)
}

// computeOfferedLoad returns the load as a multiple of the recorded demand: external demand, the
// callers' first attempts, and their retries at the health that they last received.
func (s *service) computeOfferedLoad() fixed.Value {
	load := s.computeExternalLoad() + s.totalDeviation
	if s.isRetried() {
		computeRetries := func(policy *retryPolicy) fixed.Value {
			return policy.computeRetries(policy.computeAttemptFailure(s.publishedHealth))
		}
		groups := s.prepared.callerGroups
		for index := range groups {
			load += (groups[index].share + s.groupDeviations[index]).Mul(computeRetries(&groups[index].policy))
		}
		for index := range s.callerPolicies {
			override := &s.callerPolicies[index]
			edge := &s.prepared.callers[override.edge]
			firstAttempts := (fixed.Value(edge.share) + s.getWeightedDeviation(override.edge)).Mul(override.share)
			load += firstAttempts.Mul(computeRetries(&override.policy) - computeRetries(&groups[edge.group].policy))
		}
	}
	return clamp(load, 0, fixed.Max)
}
