package model

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
)

// pass executes some services of a differential run on one shard. The log stands in for the other services, and for
// the platform until the requests differ from the logged ones.
type pass struct {
	*passBuffers
	run *differential
	// services is sorted.
	services []int32
	// packing stays in its cache for as long as a pass refers to it.
	packing     *packing
	shard       *shard
	hasPlatform bool
	// monitor may be nil.
	monitor *spreadMonitor
}

// passBuffers is the memory that one pass leaves to the next.
type passBuffers struct {
	output sim.Output
	// sent and replies collect the messages of the services and of the platform, and streams sorts them.
	sent, replies transcript
	streams       streamTable
	// These hold the logged messages that the services receive from their neighbors and from the platform.
	loggedInputs, loggedReplies timeline
	// These hold the logged requests of the pass's services, and of all others.
	ownRequests, otherRequests timeline
	requests                   []message
	pools                      pools
}

// The shard of a pass has the index passShard. All other services belong to loggedShard, which never executes.
const (
	loggedShard = iota
	passShard
	passShardCount
)

func newPass(run *differential, services []int32) *pass {
	p := &pass{passBuffers: run.buffers, run: run, services: services}
	maxCopiedBytes := int64(maxCopiedTelemetryBytes)
	if len(services) >= minMonitoredServiceCount && run.options.AllowsPass != nil {
		p.monitor, maxCopiedBytes = newSpreadMonitor(run), 0 // Such a pass may end early, and few others have its services.
	}
	p.packing = run.getPacking(services, maxCopiedBytes)
	p.shard = newShard(run.plan, p.packing.getWiring(run.plan), true, run.options.Options)
	p.shard.platform.pools = &p.pools
	p.shard.allShards, p.shard.answerRequests = []uint16{passShard}, p.answerRequests
	p.sent, p.replies = p.sent[:0], p.replies[:0]
	p.shard.transcript, p.shard.platform.transcript = &p.sent, &p.replies
	p.output = sim.Output{Batches: make([]sim.Batch, passShardCount), Records: p.output.Records[:0]}
	p.mergeLoggedStreams()
	return p
}

func (p *pass) mergeLoggedStreams() {
	subscriptions := make([]topicSet, len(p.run.services))
	for _, service := range p.services {
		for _, edge := range p.run.services[service].incoming {
			subscriptions[edge.peer] |= topicsToCallee[edge.kind]
		}
		for _, edge := range p.run.services[service].outgoing {
			subscriptions[edge.peer] |= topicsToCaller[edge.kind]
		}
	}
	var inputs, replies, requests []streamID
	for _, service := range p.services {
		subscriptions[service] = 0
		replies, requests = append(replies, getStreamID(service, topicReplies)), append(requests, getStreamID(service, topicRequests))
	}
	for service, topics := range subscriptions {
		for source := topic(0); topics != 0 && source < topicRequests; source++ {
			if topics.contains(source) {
				inputs = append(inputs, getStreamID(int32(service), source))
			}
		}
		if topics.contains(topicMembership) {
			replies = append(replies, getStreamID(int32(service), topicMembership))
		}
	}
	p.loggedInputs.mergeStreams(p.run.log, inputs)
	p.loggedReplies.mergeStreams(p.run.log, replies)
	p.ownRequests.mergeStreams(p.run.log, requests)
}

// stepError is an error of a pass's shard.
type stepError struct{ error }

func (e *stepError) Unwrap() error { return e.error }

func (p *pass) execute() error {
	inputs := make([]sim.Batch, passShardCount)
	for now := range p.run.tickCount {
		if beforeSpan := p.run.options.BeforeSpan; beforeSpan != nil && now%spanTicks == 0 {
			if err := beforeSpan(int(now)); err != nil {
				return err
			}
		}
		if err := sim.ExecuteStep(p.shard, int(now), inputs, &p.output); err != nil {
			return &stepError{err}
		}
		if p.monitor != nil && !p.allowsNextPass(now) {
			return ErrNeedsFullRun
		}
		inputs[passShard], p.output.Batches[passShard] = p.output.Batches[passShard], inputs[passShard]
		inputs[loggedShard] = encodeBatch(p.loggedInputs.getMessages(now))
	}
	return nil
}

// allowsNextPass follows each tick. It reports false if the next pass will be refused.
func (p *pass) allowsNextPass(now tick) bool {
	previousCount, stats := p.monitor.staleCount, p.run.stats
	p.monitor.addTick(now, p.shard.sent)
	stats.PassCount++
	stats.ServiceCount += len(p.services)
	return p.monitor.staleCount == previousCount || p.run.options.AllowsPass(p.monitor.staleCount, stats)
}

// answerRequests is the shard's answerRequests.
func (p *pass) answerRequests(now tick, requests []message) ([]message, error) {
	if !p.hasPlatform {
		if !p.run.isPlatformStale && p.repeatsLoggedRequests(now, requests) {
			return p.loggedReplies.getMessages(now), nil
		}
		if err := p.startPlatform(now); err != nil {
			return nil, err
		}
	}
	return p.stepPlatform(now, requests)
}

// repeatsLoggedRequests sorts requests by service.
func (p *pass) repeatsLoggedRequests(now tick, requests []message) bool {
	slices.SortStableFunc(requests, func(a, b message) int { return cmp.Compare(a.service, b.service) })
	return slices.Equal(requests, p.ownRequests.getMessages(now))
}

// startPlatform executes the platform's ticks before end.
func (p *pass) startPlatform(end tick) error {
	var streams []streamID
	for service := range p.run.log.services {
		if !p.run.progress[service].isInPass && len(p.run.log.getServiceStream(service, topicRequests)) > 0 {
			streams = append(streams, getStreamID(int32(service), topicRequests))
		}
	}
	p.otherRequests.mergeStreams(p.run.log, streams)
	p.hasPlatform = true
	for now := range end {
		if _, err := p.stepPlatform(now, p.ownRequests.getMessages(now)); err != nil {
			return err
		}
	}
	return nil
}

func (p *pass) stepPlatform(now tick, ownRequests []message) ([]message, error) {
	p.requests = append(append(p.requests[:0], ownRequests...), p.otherRequests.getMessages(now)...)
	return p.shard.platform.step(now, p.requests)
}
