package model

// A service may have requestQuotaFactor times its recorded slots, plus requestQuotaBase, in requests that no zone has
// granted. The platform drops further ones.
const (
	requestQuotaFactor = 2
	requestQuotaBase   = 8
)

// reconcileReplicas gives a service without an autoscaler the size that replicas states. During a rollout, the size
// moves toward the new value by as many hosts as the stages have covered.
func (s *service) reconcileReplicas() {
	if !s.statesReplicas {
		return
	}
	config := s.getImageConfig()
	if config.Autoscaler.Enabled {
		return
	}
	target, budget := config.Replicas, int(s.staging.stagedCount)
	if budget > 0 {
		target += clamp(s.getChangedConfig().Replicas-target, -budget, budget)
	}
	if delta := target - int(s.counts[classPresent]); delta != 0 {
		s.resizeService(delta, ReasonDemand, 0)
	}
}

// resizeService adds or removes hosts. utilization is the metric that the autoscaler observed, in millionths.
func (s *service) resizeService(delta int, reason Reason, utilization int32) {
	activity, counts := newActivity(RecordScaleUp, reason), s.scaling.counts
	activity.ready, activity.total, activity.utilization = counts.ready, counts.ready+counts.unready+counts.pending, utilization
	if delta > 0 {
		s.addHosts(min(delta, requestQuotaFactor*len(s.slots)+requestQuotaBase-int(s.counts[classRequested])), &activity)
	} else {
		activity.kind = RecordScaleDown
		s.removeHosts(-delta, &activity)
	}
	s.addActivity(activity)
}

// isRecordedMember reports whether the recording has a serving host in the slot at this tick.
func (s *service) isRecordedMember(slot int) bool {
	return slot < len(s.slots) && s.block.GetRecordedWeight(int(s.lane), slot) != 0
}

// addHosts requests hosts for count empty slots. Those with a recorded host come first, and have its zone. Each other
// one goes to the zone in which the service has the fewest hosts.
func (s *service) addHosts(count int, activity *pendingActivity) {
	if count <= 0 {
		return
	}
	s.resizeSlots(max(len(s.hosts), int(s.counts[classPresent])+count))
	requestHost := func(slot int, zone uint16) {
		s.hosts[slot] = host{phase: phaseRequested, flags: flagRequestDue, request: requestScaleUp, homeZone: zone}
		s.updateHost(slot)
		s.countHost(slot, activity)
		count--
	}
	for slot := 0; slot < len(s.slots) && count > 0; slot++ {
		if s.summaries[slot].classes == 0 && s.isRecordedMember(slot) {
			requestHost(slot, s.slots[slot].zone)
		}
	}
	if count == 0 {
		return
	}
	countByZone := append(s.shard.zoneBuffer[:0], make([]int32, s.shard.zoneCount)...)
	s.shard.zoneBuffer = countByZone
	for slot := range s.hosts {
		countByZone[s.hosts[slot].homeZone] += encodeBool(s.hosts[slot].phase != phaseAbsent)
	}
	for slot := 0; count > 0; slot++ {
		if s.summaries[slot].classes == 0 {
			zone := s.findSmallestZone(countByZone)
			countByZone[zone]++
			requestHost(slot, zone)
		}
	}
}

// findSmallestZone breaks ties differently for each service, or the first zone would run out of spares first.
func (s *service) findSmallestZone(countByZone []int32) uint16 {
	start := int(uint32(s.id) % uint32(len(s.zones)))
	smallest := s.zones[start]
	for _, zones := range [...][]uint16{s.zones[start:], s.zones[:start]} {
		for _, zone := range zones {
			if countByZone[zone] < countByZone[smallest] {
				smallest = zone
			}
		}
	}
	return smallest
}

// removalOrder lists the kinds of host that a scale-down removes, from first to last. No host has classCount.
var removalOrder = [...]struct {
	required, excluded hostClass
	acceptsRecorded    bool
}{
	{classRequested, classCount, true},
	{classPending, classCount, true},
	{classPresent, classAdmitted, true},
	{classPresent, classReady, true},
	{classPresent, classCount, false},
	{classPresent, classCount, true},
}

// removeHosts empties up to count slots.
func (s *service) removeHosts(count int, activity *pendingActivity) {
	for _, rank := range removalOrder {
		if s.counts[rank.required] == 0 || rank.excluded != classCount && s.counts[rank.excluded] == s.counts[classPresent] {
			continue
		}
		for slot := len(s.hosts) - 1; slot >= 0 && count > 0; slot-- {
			classes := s.summaries[slot].classes
			if classes.count(rank.required) <= classes.count(rank.excluded) || !rank.acceptsRecorded && s.isRecordedMember(slot) {
				continue
			}
			s.countHost(slot, activity)
			s.removeMember(slot)
			s.releaseMachine(slot, s.shard.now)
			if s.shard.hasMachines {
				kind := releaseUnready
				if classes.count(classReady) > 0 {
					kind = releaseReady
				}
				s.sendToPlatform(messageInstanceRelease, 0, int32(slot), kind)
			}
			s.endProcess(slot, phaseAbsent, 0)
			s.hosts[slot] = host{}
			s.updateHost(slot)
			count--
		}
	}
	slotCount := len(s.hosts)
	for slotCount > len(s.slots) && s.hosts[slotCount-1].phase == phaseAbsent {
		slotCount--
	}
	s.resizeSlots(slotCount)
	s.controllers[instanceRepair].hasChange = true
}
