package model

import (
	"github.com/kobaltline/twin/internal/base/fixed"
	"github.com/kobaltline/twin/internal/sim"
)

// controlDelay is the delay of a message from a service to a zone or the distributor. Those LPs
// step only at this offset from a tick, and every message to a service arrives on a tick.
const controlDelay sim.Time = 5

// The message kinds, with their payloads.
const (
	// Between services.
	messageLoad         sim.Kind = iota + 1 // deviation of first attempts
	messageRetryPolicy                      // share of hosts, timeout, max retries, budget
	messageHealth                           // error rate, latency
	messageBoots                            // count of processes that started
	messageBackendReset                     // empty: a host dropped its connections

	// Between a service and a zone.
	messageRequest // slot, requestKind, platform config version
	messageRelease // tick at which the machine becomes a spare
	messageGrant   // slot, tick of completion
	messageDenial  // slot, tick of the timeout, 1 if another zone may grant the request

	// Between a service and the distributor.
	messagePushRequest   // empty
	messagePushDelivered // empty
	messagePushTimeout   // empty
	messageMembership    // pushing service, time of its request
	messageStage         // zone, host count, config version
	messageRolloutEnd    // final config version
	messageErrorIncrease // increase over the pre-stage error rate
)

var messageKindNames = [...]string{
	"", "load", "retry_policy", "health", "boots", "backend_reset", "request", "release", "grant", "denial",
	"push_request", "push_delivered", "push_timeout", "membership", "stage", "rollout_end", "error_increase",
}

// GetMessageName returns the name of an event kind, or the empty string if the kind is unknown.
func GetMessageName(kind sim.Kind) string {
	if int(kind) >= len(messageKindNames) {
		return ""
	}
	return messageKindNames[kind]
}

// topicKind distinguishes the topics of one service.
type topicKind int

const (
	topicLoad       topicKind = iota // to hard and soft callees
	topicHealth                      // to hard and boot callers
	topicBoots                       // to boot callees
	topicMembership                  // to hard and soft callers
	topicsPerService
)

func getTopic(service int, kind topicKind) sim.TopicID {
	return sim.TopicID(service*int(topicsPerService) + int(kind))
}

// The grids of the values that cross between LPs. A difference between two runs that stays within
// one grid cell does not leave its LP. Latency is in seconds.
var (
	loadGrid    = fixed.Grid{SignificantBits: 5, Deadband: fixed.One / 32}
	errorGrid   = fixed.Grid{SignificantBits: 5, Deadband: fixed.One / 128}
	latencyGrid = fixed.Grid{SignificantBits: 5, Deadband: fixed.One / 32}
	gateGrid    = fixed.Grid{SignificantBits: 5, Deadband: fixed.One / 1024}
)

// getDelayUntil returns the delay of a message that arrives at the given tick.
func getDelayUntil(ctx *sim.Context, arrival tick) sim.Time { return arrival.toTime() - ctx.Now() }

func encodeBool(value bool) int64 {
	if value {
		return 1
	}
	return 0
}
