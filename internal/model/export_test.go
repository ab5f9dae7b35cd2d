package model

import (
	"fmt"

	"github.com/kobaltline/twin/internal/model/traffic"
	"github.com/kobaltline/twin/internal/sim"
)

// InvalidateLanes makes a shard's next step skip no work, and returns its blocks.
func InvalidateLanes(target sim.Shard) (blocks []*traffic.Block) {
	for _, b := range target.(*shard).blocks {
		b.calleeLanes, b.totalsLanes, b.probeLanes, b.touchedLanes = b.ownedLanes, b.ownedLanes, b.ownedLanes, b.ownedLanes
		b.loadLanes, b.earliestTimer = b.ownedLanes, 0
		b.MarkHostsChanged(b.ownedLanes)
		b.MarkAttemptsChanged(b.ownedLanes)
		for lane := range b.ownedLanes.All() {
			b.nextTimers[lane] = 0
			if len(b.Hosts[lane%len(b.Hosts)].MixedSettings) == 0 {
				b.AllowMixedSettings(lane) // No row is then regular.
			}
			for index := range b.services[lane].watches {
				watch := &b.services[lane].watches[index]
				for slot := range watch.hosts {
					watch.markPending(slot)
				}
			}
		}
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

// CheckSkippedCalls returns an error if a shard would skip a call that affects its caller.
func CheckSkippedCalls(target sim.Shard) error {
	s := target.(*shard)
	for index, edge := range s.effectEdges {
		effect, isSoft := s.effects[edge.cell], edge.kind == edgeSoft || edge.kind == edgeSoftInCycle
		if (effect.hasWait() || effect.hasFailure() && !isSoft) && s.affectedEdges[index/64]>>(index%64)&1 == 0 {
			return fmt.Errorf("edge %+v has the effect %+v, but is not in affectedEdges", edge, effect)
		}
	}
	return nil
}

// RetainPacking keeps what the scoped runs of scope share in memory, for as long as countWirings is referenced.
func RetainPacking(prepared *Prepared, scope []int) (countWirings func() int) {
	var services []int32
	for _, service := range scope {
		services = append(services, int32(service))
	}
	retained := prepared.getPacking(services, maxCopiedTelemetryBytes)
	return func() int { return len(retained.wirings) }
}
