package model

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
)

// boundaryRequests is what the platform of a scoped run reads of the services outside the scope.
type boundaryRequests struct {
	*requestIndex
	seed      sim.Seed
	isInScope []bool
	// repeatsRollout is true if the change has targets outside the scope.
	repeatsRollout bool
}

func (b *boundaryRequests) appendOutside(buffer, messages []message) []message {
	for _, m := range messages {
		if !b.isInScope[m.service] {
			buffer = append(buffer, m)
		}
	}
	return buffer
}

// answersService is false for a service outside the scope of a scoped run, which has the replies of the boundary.
func (p *platform) answersService(service int32) bool {
	return p.boundary == nil || p.boundary.isInScope[service]
}

func (p *platform) addReply(reply message) {
	if p.answersService(reply.service) {
		p.replies = append(p.replies, reply)
	}
}

// addBoundaryRequests adds the logged requests that may get a spare. The others would change no state.
func (p *platform) addBoundaryRequests() {
	for index := range p.zoneStates {
		remainingCount := int64(p.zoneStates[index].spareCount) - p.zoneStates[index].lostCount
		for _, m := range p.boundary.spares.getMessages(p.now*tick(len(p.zoneStates)) + tick(index)) {
			if remainingCount <= 0 {
				break
			}
			if p.boundary.isInScope[m.service] {
				continue
			}
			p.inbox = append(p.inbox, m)
			// If such a request is denied, so is every later one with the same timeout.
			if requestKind(m.second) == requestScaleUp && p.spareSizes[m.service] == 1 && !p.shard.stagesPlatformChange {
				remainingCount--
			}
		}
	}
}

// repeatRollout replaces advanceRollout by the effects that the logged rollout of the change had on the platform.
func (p *platform) repeatRollout(r *rollout) {
	logged, isLogged := p.boundary.rolloutTicks[p.now]
	if !isLogged {
		return
	}
	for _, hostCount := range logged.hostCounts {
		p.addPushWork(int(hostCount), p.getDistributorConfig())
	}
	r.status = logged.status
}

// getRandomSource returns the random numbers with which a service has sent its requests.
func (p *platform) getRandomSource(service int32) randomSource {
	if p.boundary != nil && !p.boundary.isInScope[service] {
		return randomSource(p.boundary.seed.Derive(uint64(service)))
	}
	return p.shard.getRandomSource(service)
}

// requestIndex holds the requests of a log. It is immutable.
type requestIndex struct {
	// spares holds those that need a spare, by tick and then by zone, in the order in which the zone serves them.
	// others holds the rest by tick, without the health reports of the change's rollout.
	spares, others timeline
	// rolloutTicks has the ticks in which that rollout changed its status or started a stage.
	rolloutTicks map[tick]*rolloutTick
}

type rolloutTick struct {
	status RolloutStatus
	// hostCounts has an element for each host group of the stage.
	hostCounts []int32
}

func (l *Log) getRequestIndex() *requestIndex {
	l.requestIndexOnce.Do(func() { l.requestIndex = l.buildRequestIndex() })
	return l.requestIndex
}

func (l *Log) buildRequestIndex() *requestIndex {
	var all timeline
	streams := make([]streamID, len(l.services))
	for service := range streams {
		streams[service] = getStreamID(int32(service), topicRequests)
	}
	all.mergeStreams(l, streams)
	index := &requestIndex{spares: timeline{starts: []int32{0}}, others: timeline{starts: []int32{0}}, rolloutTicks: l.indexRollout()}
	type queuedRequest struct {
		priority int32
		message
	}
	byZone := make([][]queuedRequest, l.common.zoneCount)
	for now := range l.common.tickCount {
		for _, m := range all.getMessages(now) {
			switch {
			case m.kind == messageRequest && requestKind(m.second) != requestReimage && !l.common.hasMachines:
				priority := l.common.getRandomSource(m.service).drawFraction(int(m.first), purposeQueueOrder, now)
				byZone[m.index] = append(byZone[m.index], queuedRequest{int32(priority), m})
			case m.kind != messageStageHealth || layer(m.second) != changeLayer:
				index.others.messages = append(index.others.messages, m)
			}
		}
		index.others.starts = append(index.others.starts, int32(len(index.others.messages)))
		for zone, requests := range byZone {
			slices.SortFunc(requests, func(a, b queuedRequest) int {
				return int(cmp.Or(a.priority-b.priority, a.service-b.service, a.first-b.first))
			})
			for _, request := range requests {
				index.spares.messages = append(index.spares.messages, request.message)
			}
			index.spares.starts, byZone[zone] = append(index.spares.starts, int32(len(index.spares.messages))), requests[:0]
		}
	}
	if l.stored != nil {
		index.spares.moveToFile(l.stored.file)
		index.others.moveToFile(l.stored.file)
	}
	return index
}

// indexRollout returns requestIndex.rolloutTicks. A stage is delivered before the rollout's next record.
func (l *Log) indexRollout() map[tick]*rolloutTick {
	var ticks []tick
	byTick := map[tick]*rolloutTick{}
	for encoded := range slices.Chunk(l.rolloutRecords, recordSize) {
		record := readRecord[rolloutRecord](encoded)
		ticks, byTick[record.at] = append(ticks, record.at), &rolloutTick{status: RolloutStatus(record.status)}
	}
	for index := 0; index < len(l.services) && len(ticks) > 0; index++ {
		for _, reply := range l.getServiceStream(index, topicReplies) {
			if reply.kind == messageStage && layer(reply.second) == changeLayer {
				next, _ := slices.BinarySearch(ticks, reply.at+1)
				stage := byTick[ticks[next-1]]
				stage.hostCounts = append(stage.hostCounts, max(reply.first, -reply.first))
			}
		}
	}
	return byTick
}
