// Package model simulates a fleet as logical processes (LPs): one per service, one per zone and
// one that distributes pushes. It replays the recorded demand and computes utilization, errors,
// health and host counts from it, so that controller loops emerge from the mechanisms.
//
// The package is deterministic: it has no I/O, clock, goroutine or floating-point operation.
// docs/model.md gives the formulas.
package model

import (
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/sim"
)

// Version identifies the behavior of the model, the stock controllers and the verdict rules.
const Version = snapshot.ModelVersion

// New returns the model of one run. The caller sets Model.Caller if set has process controllers.
func New(prepared *Prepared, runSpec RunSpec, set *controllers.Set) (*sim.Model, error) {
	r, err := newRun(prepared, runSpec, set)
	if err != nil {
		return nil, err
	}
	return &sim.Model{
		LPCount:          int(prepared.GetDistributorLP()) + 1,
		NewLP:            r.newLP,
		Subscribers:      prepared.subscribers,
		Subscriptions:    prepared.subscriptions,
		EndTime:          prepared.tickCount.toTime(),
		Lookahead:        controlDelay,
		ReceiveTimeBound: getReceiveTimeBound,
		SpanLength:       SpanLength,
		EventBudget:      prepared.eventBudget,
		Cost:             r.estimateCost,
		AppendParameters: r.appendParameters,
	}, nil
}

// getReceiveTimeBound implements sim.Model.ReceiveTimeBound: between ticks, LPs send only to services.
func getReceiveTimeBound(sendTime sim.Time) sim.Time {
	return (sendTime + TickLength - 1) / TickLength * TickLength
}

func (r *run) newLP(id sim.LPID) sim.LP {
	switch {
	case int(id) < len(r.services):
		return newService(r, int(id))
	case id < r.GetDistributorLP():
		return newZone(r, int(id)-len(r.services))
	default:
		return newDistributor(r)
	}
}

// estimateCost returns the relative cost of an LP, in units of one host's share of a step.
func (r *run) estimateCost(id sim.LPID) int64 {
	const stepCost = 30
	if int(id) >= len(r.services) {
		return stepCost
	}
	service := &r.services[id]
	return int64(stepCost + len(service.slots) + len(service.callers) + len(service.callees))
}

func (r *run) appendParameters(buffer []byte, id sim.LPID) []byte {
	buffer = append(buffer, r.commonParameters...)
	switch {
	case int(id) < len(r.services):
		if r.isMeasured(int(id)) {
			buffer = append(buffer, "measured"...)
		}
		return append(buffer, r.plans[id].parameters...)
	case id < r.GetDistributorLP():
		return append(append(buffer, r.platformPlan.parameters...), r.zonePlans[int(id)-len(r.services)].parameters...)
	case r.rolloutPlan != nil:
		buffer = append(buffer, r.rolloutPlan.parameters...)
	}
	return append(buffer, r.platformPlan.parameters...)
}
