package model

import (
	"github.com/kobaltline/twin/internal/model/traffic"
	"github.com/kobaltline/twin/internal/sim"
)

// InvalidateLanes makes a shard's next step skip no work, and returns its blocks.
func InvalidateLanes(target sim.Shard) (blocks []*traffic.Block) {
	for _, b := range target.(*shard).blocks {
		b.calleeLanes, b.totalsLanes, b.probeLanes, b.touchedLanes = b.ownedLanes, b.ownedLanes, b.ownedLanes, b.ownedLanes
		b.loadLanes, b.earliestTimer = b.ownedLanes, 0
		clear(b.nextTimers[:])
		b.MarkHostsChanged(b.ownedLanes)
		b.MarkAttemptsChanged(b.ownedLanes)
		blocks = append(blocks, &b.Block)
	}
	return blocks
}

// ListDifferingServices compares the plans of two runs.
func ListDifferingServices(prepared *Prepared, candidate, control RunSpec) ([]int32, error) {
	candidatePlan, err := newPlan(prepared, candidate, nil)
	if err != nil {
		return nil, err
	}
	controlPlan, err := newPlan(prepared, control, nil)
	if err != nil {
		return nil, err
	}
	return candidatePlan.listDifferingServices(&controlPlan.runParameters), nil
}
