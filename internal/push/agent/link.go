package agent

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/rpc/agentlink"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

const (
	// linkCount is the number of relays to which each host holds a stream.
	linkCount = 2
	// dialTimeout and maxReconnectDelay together stay well below the 5 s in which a halt must
	// reach a host that has become reachable.
	dialTimeout       = 2 * time.Second
	maxReconnectDelay = time.Second
	// The second link opens secondLinkDelay after the first answers, which halves the handshakes that
	// compete when many agents start together. With its jitter that stays below the 5 s, in case the
	// first relay then pauses. If the first link has not answered after hedgeDelay, it opens sooner.
	secondLinkDelay = 2 * time.Second
	hedgeDelay      = time.Second
)

// hostGroup is the hosts whose streams share connections. A host's index is its stream number.
type hostGroup struct {
	agent *Agent
	hosts []*host
	// linkEnded signals a failed link, and linkAnswered a message from a relay.
	linkEnded, linkAnswered chan struct{}

	mutex sync.Mutex
	// presences holds the latest presence of each host, with which a new connection starts.
	presences []*twinv1.HostPresence
	// outboxes holds nil for a link that is down.
	outboxes [linkCount]*agentlink.Queue[hostMessage]
}

func newHostGroup(a *Agent, hosts []*host) *hostGroup {
	group := &hostGroup{agent: a, hosts: hosts, linkEnded: make(chan struct{}, 1), linkAnswered: make(chan struct{}, 1)}
	for _, h := range hosts {
		group.presences = append(group.presences, h.buildPresence())
	}
	return group
}

// splitRelays deals the relays, in random order, into one disjoint list for each link.
func splitRelays(relays []string) [][]string {
	relays = slices.Compact(slices.Sorted(slices.Values(relays)))
	lists := make([][]string, min(linkCount, len(relays)))
	for position, index := range rand.Perm(len(relays)) {
		lists[position%linkCount] = append(lists[position%linkCount], relays[index])
	}
	return lists
}

// sendMessages sends on every link. The first reply counts, so a dead or paused relay costs no time.
// Confirmations of halts wait for the next heartbeat, or they would compete with the broadcast.
func (g *hostGroup) sendMessages(messages []hostMessage) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, message := range messages {
		if message.GetPresence() != nil {
			g.presences[message.GetStream()] = message.GetPresence()
		}
	}
	hasRequest := slices.ContainsFunc(messages, func(message hostMessage) bool { return message.GetRequest() != nil })
	for _, outbox := range g.outboxes {
		switch {
		case outbox == nil:
		case hasRequest:
			outbox.Push(messages...)
		default:
			outbox.PushDeferred(messages...)
		}
	}
}

// sendHeartbeats alternates between the links that are up, until ctx ends. The random phase
// spreads the heartbeats of agents that started together.
func (g *hostGroup) sendHeartbeats(ctx context.Context) {
	timer := time.NewTimer(rand.N(agentlink.HeartbeatInterval))
	for linkIndex := rand.N(linkCount); ; linkIndex = (linkIndex + 1) % linkCount {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		timer.Reset(agentlink.HeartbeatInterval)
		g.mutex.Lock()
		if outbox := cmp.Or(g.outboxes[linkIndex], cmp.Or(g.outboxes[:]...)); outbox != nil {
			outbox.Push(&twinv1.AgentMessage{})
		}
		g.mutex.Unlock()
	}
}

// maintainLink keeps a connection to one of relays until ctx ends.
func (g *hostGroup) maintainLink(ctx context.Context, linkIndex int, relays []string) {
	tlsConfig := g.agent.config.Identity.ClientTLS(pki.RoleRelay)
	tlsConfig.NextProtos, tlsConfig.Time = []string{agentlink.Protocol}, g.agent.readWallClock
	if linkIndex > 0 {
		g.delaySecondLink()
	}
	for attempt := 0; ; attempt++ {
		address := relays[attempt%len(relays)]
		if err := g.runLink(ctx, linkIndex, address, tlsConfig); ctx.Err() == nil {
			g.agent.warnings.Do(func() { g.agent.config.Logger.Warn("no connection to a relay", "relay", address, "error", err) })
		}
		wakeup.Send(g.linkEnded)
		select {
		case <-ctx.Done():
			return
		case <-time.After(rand.N(maxReconnectDelay)):
		}
	}
}

// delaySecondLink returns at once when the first link fails, as it does at shutdown.
func (g *hostGroup) delaySecondLink() {
	answered, delay, jitter := g.linkAnswered, hedgeDelay, rand.N(maxReconnectDelay)
	for {
		select {
		case <-answered:
			answered, delay = nil, secondLinkDelay
		case <-g.linkEnded:
			return
		case <-time.After(delay + jitter):
			return
		}
	}
}

func (g *hostGroup) runLink(ctx context.Context, linkIndex int, address string, tlsConfig *tls.Config) error {
	dialed, err := (&net.Dialer{Timeout: dialTimeout, KeepAlive: -1}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer dialed.Close()
	connection := tls.Client(dialed, tlsConfig)
	if err := agentlink.CompleteHandshake(ctx, connection); err != nil {
		return err
	}
	outbox := g.openStreams(linkIndex)
	defer g.closeStreams(linkIndex)
	return agentlink.ExchangeMessages(ctx, connection, outbox, g.handleMessage)
}

func (g *hostGroup) openStreams(linkIndex int) *agentlink.Queue[hostMessage] {
	outbox := agentlink.NewQueue[hostMessage]()
	g.mutex.Lock()
	for stream, presence := range g.presences {
		outbox.Push(&twinv1.AgentMessage{Stream: uint32(stream), Presence: presence, Secondary: linkIndex > 0})
	}
	wasCutOff := g.outboxes == [linkCount]*agentlink.Queue[hostMessage]{}
	g.outboxes[linkIndex] = outbox
	g.mutex.Unlock()
	g.agent.connectionCount.Add(1)
	if wasCutOff {
		for _, h := range g.hosts {
			h.schedulePoll()
		}
		g.agent.requestStep()
	}
	return outbox
}

func (g *hostGroup) closeStreams(linkIndex int) {
	g.agent.connectionCount.Add(-1)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.outboxes[linkIndex] = nil
}

func (g *hostGroup) handleMessage(message *twinv1.RelayMessage) error {
	wakeup.Send(g.linkAnswered)
	if message.GetNotice() == nil && message.GetInvitation() == nil && message.GetReply() == nil {
		return nil
	}
	if int(message.GetStream()) >= len(g.hosts) {
		return fmt.Errorf("stream %d is not open", message.GetStream())
	}
	g.hosts[message.GetStream()].handleMessage(message)
	g.agent.requestStep()
	return nil
}
