package model

import (
	"math/bits"
	"unsafe"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model/traffic"
	"github.com/kobaltline/twin/internal/sim"
)

type messageKind uint16

// The message kinds, with the meaning of message.index, first and second. A message arrives in the next tick.
const (
	// To the shards of a service's callees or callers.
	messageLoad         messageKind = iota // route; the low and the high word of its load
	messageHealth                          // a traffic.Health; see decodeHealth
	messageBoots                           // none; the count of processes that started
	messageBackendReset                    // none: a host dropped its connections

	// To the platform, of which every shard has a replica.
	messageRequest         // zone; slot; requestKind, plus requestHasChange
	messageRelease         // zone; the tick at which the machine becomes a spare
	messagePushRequest     // none; the count of the callers' hosts
	messageStageHealth     // index into evidenceCounts; that count; layer
	messageInstanceRelease // none; slot; releaseKind
	messageProtection      // none; 1 if the disruption budget permits no eviction

	// From the platform to message.service, or to its callers.
	messageGrant       // zone; slot; the tick of completion
	messageDenial      // twice the zone, plus 1 if another may grant the request; slot; the tick of the timeout
	messagePending     // zone; slot: the request waits in that pool
	messageNotice      // notice; slot; the tick at which a lost machine returns
	messageMembership  // none; the tick of the push request
	messagePushTimeout // none
	messageStageStart  // none; the bake in ticks; layer
	messageStage       // zone; the host count, negated in a reverse stage; layer
	messageRolloutEnd  // 1 if the rollout completed; none; layer
)

var messageKindNames = [...]string{
	"load", "health", "boots", "backend_reset", "request", "release", "push_request", "stage_health", "instance_release", "protection",
	"grant", "denial", "pending", "notice", "membership", "push_timeout", "stage_start", "stage", "rollout_end",
}

// message is four words of a sim.Batch. Its meaning depends neither on the shard count nor on other services' configs.
type message struct {
	// service is the sender, or the subject of a message from the platform.
	service       int32
	kind          messageKind
	index         uint16
	first, second int32
}

const messageWords = int(unsafe.Sizeof(message{}) / 4)

func decodeBatch(batch sim.Batch) []message {
	if len(batch) == 0 {
		return nil
	}
	return unsafe.Slice((*message)(unsafe.Pointer(&batch[0])), len(batch)/messageWords)
}

func encodeBatch(messages []message) sim.Batch {
	return unsafe.Slice((*uint32)(unsafe.Pointer(unsafe.SliceData(messages))), len(messages)*messageWords)
}

// send appends a message to the batches of some shards, and chains it into the service's checksum.
func (s *service) send(shards []uint16, kind messageKind, index uint16, first, second int32) {
	header, batches := uint32(kind)|uint32(index)<<16, s.shard.output.Batches
	for _, shard := range shards {
		batches[shard] = append(batches[shard], uint32(s.id), header, uint32(first), uint32(second))
	}
	const multiplier = 0xe7037ed1a0b428db
	high, low := bits.Mul64(s.checksum^(uint64(header)<<32|uint64(s.shard.now)+1), multiplier)
	high, low = bits.Mul64(high^low^(uint64(first)<<32|uint64(uint32(second))), multiplier)
	s.checksum = high ^ low
	s.shard.output.EventCount++
	if s.shard.transcript != nil {
		s.shard.sent = append(s.shard.sent, message{s.id, kind, index, first, second})
	}
	if s.shard.onMessage != nil {
		s.shard.onMessage(message{s.id, kind, index, first, second}.describe(s.shard.now))
	}
}

func (s *service) sendToPlatform(kind messageKind, index uint16, first, second int32) {
	s.send(s.shard.allShards, kind, index, first, second)
}

// Message is a message that a service sent to its neighbors or to the platform, or received from the platform.
type Message struct {
	Time         sim.Time
	Service      int
	FromPlatform bool
	Name         string
	// Values holds a route and its load in millionths for "load", and the error rate in millionths and the latency in
	// microseconds for "health". The message kinds describe the others.
	Values [3]int64
	Peer   MessagePeer
}

// MessagePeer is the other party of a service's message.
type MessagePeer uint8

// The peers. The index of a PeerZone is the message's first value.
const (
	PeerDistributor MessagePeer = iota
	PeerZone
	PeerCallees
	PeerCallers
)

var messagePeers = [len(messageKindNames)]MessagePeer{
	messageLoad: PeerCallees, messageBoots: PeerCallees, messageHealth: PeerCallers, messageBackendReset: PeerCallers,
	messageRequest: PeerZone, messageRelease: PeerZone, messageGrant: PeerZone, messageDenial: PeerZone, messagePending: PeerZone,
}

func (m message) describe(now tick) Message {
	values := [...]int64{int64(m.index), int64(m.first), int64(m.second)}
	switch m.kind {
	case messageLoad:
		values = [...]int64{int64(m.index), decodeLoad(&m) * int64(spec.One) / traffic.LoadUnit, 0}
	case messageDenial:
		values[0] >>= 1
	case messageHealth:
		health := decodeHealth(&m)
		values = [...]int64{int64(roundToRatio(health.ErrorRate)), int64(roundToRatio(health.Latency)), 0}
	}
	return Message{now.toTime(), int(m.service), m.kind >= messageGrant, messageKindNames[m.kind], values, messagePeers[m.kind]}
}
