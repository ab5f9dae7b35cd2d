package model

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/kobaltline/twin/internal/sim"
)

// The log of any run predicts the batches between the shards of a similar one. Each process derives those of its own
// shards from its own copy of the log. A log does not keep the order in which a tick's messages were sent, so the
// batches of a predicted run are in the order of their streams.

// predictedTickCount is the count of ticks whose batches are derived together. During a fault, those of more ticks would
// leave the processor's cache.
const predictedTickCount = 8

// ComputeMessageDigest identifies the messages between the log's services. Logs with equal digests give equal predictions.
func (l *Log) ComputeMessageDigest() uint64 {
	l.messageDigestOnce.Do(func() {
		hasher := xxhash.New()
		for service := range l.services {
			var counts [topicReplies]int32
			for source := range counts {
				events := l.getServiceStream(service, topic(source))
				counts[source] = int32(len(events))
				_, _ = hasher.Write(viewBytes(events)) // It never fails.
			}
			_, _ = hasher.Write(viewBytes(counts[:]))
		}
		l.messageDigest = hasher.Sum64()
	})
	return l.messageDigest
}

// listReceivers returns the shards that receive a stream of an owned service.
func (w *wiring) listReceivers(id streamID, allShards []uint16) []uint16 {
	service, source := id.split()
	switch owned := &w.owned[w.positions[w.peerIndexes[service]]]; source {
	case topicLoad, topicBoots:
		return owned.calleeShards
	case topicHealth, topicBackendReset:
		return owned.callerShards
	default:
		return allShards
	}
}

// orderingShard sends the messages of each tick in the order of their streams.
type orderingShard struct {
	*shard
	// discarded makes the shard collect each tick's messages.
	discarded transcript
	// An element of keys has a stream in its high word, and an index into shard.sent in its low word.
	keys []uint64
}

func newOrderingShard(inner *shard) *orderingShard {
	s := &orderingShard{shard: inner}
	s.transcript = &s.discarded
	return s
}

// Step implements sim.Shard.
func (s *orderingShard) Step(step int, inputs []sim.Batch, output *sim.Output) error {
	s.discarded, s.keys = s.discarded[:0], s.keys[:0]
	if err := s.shard.Step(step, inputs, output); err != nil {
		return err
	}
	for index := range s.sent {
		s.keys = append(s.keys, uint64(getStreamID(s.sent[index].service, messageTopics[s.sent[index].kind]))<<32|uint64(index))
	}
	slices.Sort(s.keys)
	for receiver, batch := range output.Batches {
		output.Batches[receiver] = batch[:0]
	}
	for _, key := range s.keys {
		for _, receiver := range s.listReceivers(streamID(key>>32), s.allShards) {
			output.Batches[receiver] = appendMessage(output.Batches[receiver], s.sent[uint32(key)])
		}
	}
	return nil
}

func appendMessage(batch sim.Batch, m message) sim.Batch {
	return append(batch, uint32(m.service), uint32(m.kind)|uint32(m.index)<<16, uint32(m.first), uint32(m.second))
}

// predictedStream is the rest of a stream that crosses the boundary of a shard.
type predictedStream struct {
	service int32
	events  []event
	// batchIndexes selects elements of a row of logPrediction.batches.
	batchIndexes []uint16
}

// logPrediction implements sim.Prediction for one shard.
type logPrediction struct {
	streams []predictedStream
	// nextTicks has the tick of each stream's first event, or neverTick.
	nextTicks []tick
	// batches has a row for each tick from start to before end. A row has the received batches, and then the sent ones.
	batches    [predictedTickCount][]sim.Batch
	start, end tick
}

func (p *plan) newLogPrediction(log *Log, id shardID) *logPrediction {
	connections, owners := p.getWiring(id), p.assignOwners(id.count)
	subscriptions, allShards := make([]topicSet, len(owners)), make([]uint16, id.count)
	for service, owner := range owners {
		if int(owner) != id.index {
			continue
		}
		for _, edge := range p.services[service].incoming {
			subscriptions[edge.peer] |= 1<<topicLoad | 1<<topicBoots
		}
		for _, edge := range p.services[service].outgoing {
			subscriptions[edge.peer] |= 1<<topicHealth | 1<<topicBackendReset
		}
	}
	for index := range allShards {
		allShards[index] = uint16(index)
	}
	prediction := &logPrediction{}
	for stream := range getStreamID(int32(len(owners)), 0) {
		service, source := stream.split()
		events, owner := log.getStream(stream), owners[service]
		var batchIndexes []uint16
		switch {
		case len(events) == 0 || source > topicRequests:
		case int(owner) == id.index:
			for _, receiver := range connections.listReceivers(stream, allShards) {
				if receiver != owner {
					batchIndexes = append(batchIndexes, uint16(id.count)+receiver)
				}
			}
		case source == topicRequests || subscriptions[service].contains(source):
			batchIndexes = allShards[owner : owner+1]
		}
		if len(batchIndexes) > 0 {
			prediction.streams = append(prediction.streams, predictedStream{service, events, batchIndexes})
			prediction.nextTicks = append(prediction.nextTicks, events[0].at)
		}
	}
	for row := range prediction.batches {
		prediction.batches[row] = make([]sim.Batch, 2*id.count)
	}
	return prediction
}

// Predict implements sim.Prediction.
func (p *logPrediction) Predict(step int, received, sent []sim.Batch) {
	if step == 0 {
		return
	}
	sentAt := tick(step - 1)
	if sentAt >= p.end {
		p.deriveBatches(sentAt)
	}
	row := p.batches[sentAt-p.start]
	for other := range received {
		received[other], sent[other] = append(received[other], row[other]...), append(sent[other], row[len(received)+other]...)
	}
}

func (p *logPrediction) deriveBatches(start tick) {
	p.start, p.end = start, start+predictedTickCount
	for _, row := range &p.batches {
		for index, batch := range row {
			row[index] = batch[:0]
		}
	}
	for index, next := range p.nextTicks {
		if next < p.end {
			p.nextTicks[index] = p.takeEvents(&p.streams[index])
		}
	}
}

// takeEvents moves a stream's events before the tick end to their batches, and returns the tick of the next one.
func (p *logPrediction) takeEvents(stream *predictedStream) tick {
	for ; len(stream.events) > 0; stream.events = stream.events[1:] {
		switch logged := &stream.events[0]; {
		case logged.at >= p.end:
			return logged.at
		case logged.at >= p.start: // A resumed run skips the earlier ones.
			row, m := p.batches[logged.at-p.start], message{stream.service, logged.kind, logged.index, logged.first, logged.second}
			for _, batch := range stream.batchIndexes {
				row[batch] = appendMessage(row[batch], m)
			}
		}
	}
	return neverTick
}
