package model

import (
	"slices"

	"github.com/kobaltline/twin/api/spec"
)

// maxReductionDepth bounds the calls through which a reduction is followed.
const maxReductionDepth = 32

// GetLoadReductions returns, by service, the share of its recorded load that lower values of call_factor in the snapshot's mix have removed.
// It returns nil if there is none. Callers must not modify the result.
func (p *Prepared) GetLoadReductions() []spec.Ratio { return p.getLoadReductions() }

// computeLoadReductions takes the lowest call_factor of any host of a service.
func (p *Prepared) computeLoadReductions() (reductions []spec.Ratio) {
	factors := make([]spec.Ratio, len(p.Snapshot.Services))
	for service := range factors {
		factors[service] = spec.One
		for _, config := range p.baseParameters[service].configs {
			factors[service] = min(factors[service], roundToRatio(config.policy.CallFactor))
		}
	}
	if !slices.ContainsFunc(factors, func(factor spec.Ratio) bool { return factor < spec.One }) {
		return nil
	}
	reductions = make([]spec.Ratio, len(factors))
	for range maxReductionDepth {
		next := make([]spec.Ratio, len(factors))
		for _, call := range p.Snapshot.Calls {
			remaining := (spec.One - reductions[call.Caller]) * factors[call.Caller] / spec.One
			next[call.Callee] = min(spec.One, next[call.Callee]+call.Share*(spec.One-remaining)/spec.One)
		}
		if slices.Equal(next, reductions) {
			break
		}
		reductions = next
	}
	return reductions
}
