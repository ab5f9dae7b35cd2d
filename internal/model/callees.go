package model

import (
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// deepCheckFailure is the failure probability of a hard call at which a deep health check fails.
const deepCheckFailure = fixed.One / 2

// dependencies caches what the callees' health does to the service. It is recomputed only after a
// health message or a change of epoch.
type dependencies struct {
	isStale bool
	// hasEffect and failsDeepCheck are true if they hold for any element of effects.
	hasEffect, failsDeepCheck bool
	// effects is parallel to epoch.configs, because timeouts and retries are per-host settings.
	effects []calleeEffect
}

// calleeEffect holds the largest effect of any one callee. Taking the maximum, where a product of
// success rates would count one failure once per path, keeps errors from amplifying themselves.
type calleeEffect struct {
	// attemptFailure and errorRate are the fractions of requests with a failed hard call, before
	// and after retries.
	attemptFailure, errorRate fixed.Value
	// wait is the added time, in seconds, that a request waits for hard calls.
	wait           fixed.Value
	bootFailure    fixed.Value
	failsDeepCheck bool
}

func (s *service) aggregateCallees() {
	d := &s.dependencies
	*d = dependencies{effects: d.effects[:0]}
	var effect calleeEffect
	for index, config := range s.epoch.configs {
		if index == 0 || config != s.epoch.configs[index-1] {
			effect = s.computeCalleeEffect(config)
		}
		d.effects = append(d.effects, effect)
		d.hasEffect = d.hasEffect || effect != calleeEffect{}
		d.failsDeepCheck = d.failsDeepCheck || effect.failsDeepCheck
	}
}

func (s *service) computeCalleeEffect(config *hostConfig) calleeEffect {
	var effect calleeEffect
	var hardFailure fixed.Value
	for index, callee := range s.calleeHealth {
		if callee == (health{}) {
			continue
		}
		edge := &s.prepared.callees[index]
		attemptFailure := config.policy.computeAttemptFailure(callee)
		callFailure := config.policy.computeCallFailure(attemptFailure)
		if edge.isBoot {
			effect.bootFailure = max(effect.bootFailure, callFailure)
		}
		if weight := fixed.Value(edge.weight); weight > 0 {
			hardFailure = max(hardFailure, callFailure)
			effect.attemptFailure = max(effect.attemptFailure, attemptFailure.Mul(weight))
			effect.errorRate = max(effect.errorRate, callFailure.Mul(weight))
			effect.wait = max(effect.wait, min(fixed.Value(callee.latency), config.policy.timeout).Mul(weight))
		}
	}
	effect.failsDeepCheck = hardFailure >= deepCheckFailure && config.HealthCheck == spec.HealthCheckDeep
	return effect
}

// blendCalleeEffects averages the inherited error rate and wait over the live backends.
func (s *service) blendCalleeEffects() (errorRate, wait fixed.Value) {
	if !s.dependencies.hasEffect || s.census.counts[classLive] == 0 {
		return 0, 0
	}
	for index, count := range s.census.liveByConfig {
		errorRate += s.dependencies.effects[index].errorRate * fixed.Value(count)
		wait += s.dependencies.effects[index].wait * fixed.Value(count)
	}
	return errorRate / fixed.Value(s.census.counts[classLive]), wait / fixed.Value(s.census.counts[classLive])
}
