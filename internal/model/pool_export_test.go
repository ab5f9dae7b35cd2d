package model

import (
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/sim"
)

// CheckPools recomputes the pools' counters from their machines and placements, and returns an error if one differs.
func CheckPools(target sim.Shard) error {
	p := target.(*shard).platform
	for zone := range p.poolStates {
		state, recorded := &p.poolStates[zone], &p.layout.pools[zone]
		expected, placedCounts := poolState{placedCharge: recorded.placedRequests, totalCharge: recorded.placedRequests}, make([]int32, len(state.machines))
		for service, placements := range p.placements {
			var counts instanceCounts
			for _, at := range placements {
				if ownZone, position := at.split(); at != 0 && ownZone == zone {
					counts.total++
					if at > 0 {
						counts.placed++
						placedCounts[position]++
					}
				}
			}
			initial := p.computeWholeCharge(int32(service), zone, p.layout.instanceCounts[service*len(p.poolStates)+zone])
			expected.placedCharge += p.computeWholeCharge(int32(service), zone, counts.placed) - initial
			expected.totalCharge += p.computeWholeCharge(int32(service), zone, counts.total) - initial
		}
		for position, m := range state.machines {
			expected.machineCounts[m.getGroup()]++
			expected.capacity += spec.Ratio(m.capacity * encodeBool(m.getGroup() == groupReady))
			isEmpty := m.state == machineAbsent || m.state == machineLaunching || m.state == machineReimaging
			hasSets := state.readySet.contains(position) == (m.getGroup() == groupReady) && state.timedSet.contains(position) == (m.getNextTimer() != neverTick) &&
				state.waveSet.contains(position) == (m.state > machineReady || m.needsReimage != [causeCount]bool{})
			if !hasSets || m.instanceCount != placedCounts[position] || isEmpty && m.instanceCount > 0 || m.getNextTimer() < state.nextTimer {
				return fmt.Errorf("machine %d of pool %d is %+v, and has %d instances", position, zone, m, placedCounts[position])
			}
		}
		if state.machineCounts != expected.machineCounts || state.capacity != expected.capacity ||
			state.placedCharge != expected.placedCharge || state.totalCharge != expected.totalCharge {
			return fmt.Errorf("pool %d is %+v: expected the counters of %+v", zone, state.poolState, expected)
		}
	}
	return checkPlacedHosts(target.(*shard))
}

// checkPlacedHosts requires each host with a machine to have a placement in its zone. A service is a tick ahead of the platform.
func checkPlacedHosts(s *shard) error {
	for index := 0; index < len(s.positions) && len(s.platform.placements) > 0; index++ {
		owner := s.getService(s.positions[index])
		for slot, h := range owner.hosts {
			if !h.hasMachine() {
				continue
			}
			at := s.platform.placements[owner.id][slot]
			if zone, _ := at.split(); at <= 0 || zone != int(h.zone) {
				return fmt.Errorf("host %d of %s is %+v, but has the placement %d", slot, owner.name, h, at)
			}
		}
	}
	return nil
}

// ListServicesReachedThroughPools returns the services that get another reply from a pool in candidate than in control,
// before they have made another request.
func ListServicesReachedThroughPools(candidate, control *Log) (services []int) {
	findDifference := func(service int, source topic) tick {
		selectEvents := func(log *Log) []event {
			return slices.DeleteFunc(slices.Clone(log.services[service].streams[source]), func(e event) bool {
				return e.kind == messagePushRequest || e.kind == messageStageHealth || e.kind > messageNotice
			})
		}
		a, b := append(selectEvents(candidate), event{at: neverTick}), append(selectEvents(control), event{at: neverTick})
		for index := range min(len(a), len(b)) {
			if a[index] != b[index] {
				return min(a[index].at, b[index].at)
			}
		}
		return neverTick
	}
	for service := range candidate.services {
		if findDifference(service, topicReplies) < findDifference(service, topicRequests) {
			services = append(services, service)
		}
	}
	return services
}

// computeWholeCharge rounds the sum of count instances' requests at once, as the documentation defines it.
func (p *platform) computeWholeCharge(service int32, zone int, count int32) spec.Ratio {
	rule := p.getChargeRule(service, zone)
	sum := spec.Ratio(count)*rule.request + rule.offset
	return sum - sum%max(rule.unit, 1)
}

// MarkPlatformStale makes every later run on log execute the platform, instead of reading its replies.
func MarkPlatformStale(log *Log) *Log {
	log.common.upgradeDigest = "other"
	return log
}

// DescribeScopedPools executes a scoped run with or without the trace of its boundary. It returns its records, its replies and the
// final state of its pools, and whether it has used the trace until its end.
func DescribeScopedPools(
	prepared *Prepared, runSpec RunSpec, boundary *Log, scope []int, options Options, usesTrace bool,
) (description []byte, isReplayed bool, err error) {
	boundary.traceSource.runCount.Store(minTracedRunCount * encodeBool(usesTrace))
	p, err := newScopedPass(prepared, runSpec, boundary, scope, DifferentialOptions{Options: options})
	if err == nil {
		err = p.execute()
	}
	if err != nil || !p.hasPlatform {
		return nil, false, err
	}
	description = fmt.Append(p.output.Records, p.replies)
	for _, state := range p.pools.poolStates {
		description = fmt.Append(description, state.poolState, state.machines, len(state.queue))
	}
	return description, p.shard.platform.replay.poolTrace != nil, nil
}
