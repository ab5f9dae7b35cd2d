package agent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

const (
	// linkCount is the number of regular links, on each of which a host holds a stream. The fallback link follows them.
	linkCount         = 2
	fallbackIndex     = linkCount
	maxReconnectDelay = time.Second
	// The second link opens secondLinkDelay after the first answers, which halves the handshakes that
	// compete when many agents start together. With its jitter that stays below the 5 s, in case the
	// first relay then pauses. If the first link has not answered after hedgeDelay, it opens sooner.
	secondLinkDelay = 2 * time.Second
	hedgeDelay      = 500 * time.Millisecond
)

// relayLink is the sending side of a link.Conn.
type relayLink interface {
	QueueMessage(message proto.Message)
	Flush()
}

// linkState is the zero value for a link that is down.
type linkState struct {
	conn    relayLink
	address string
	// isolation is the relay's last report, or the highest value once it has missed an answer.
	isolation   twinv1.Isolation
	isAnswerDue bool
}

// hostGroup is the hosts whose streams share connections. A host's index is its stream number.
type hostGroup struct {
	agent *Agent
	hosts []*host
	// linkEnded signals a failed link, and linkAnswered a message from a relay.
	linkEnded, linkAnswered chan struct{}
	// isolationMeasured signals that the isolation of a link may have changed.
	isolationMeasured chan struct{}

	mutex sync.Mutex
	// presences holds the latest presence of each host, with which a new connection starts.
	presences []*twinv1.HostPresence
	links     [linkCount + 1]linkState
}

func newHostGroup(a *Agent, hosts []*host) *hostGroup {
	group := &hostGroup{
		agent: a, hosts: hosts,
		linkEnded: make(chan struct{}, 1), linkAnswered: make(chan struct{}, 1), isolationMeasured: make(chan struct{}, 1),
	}
	for _, h := range hosts {
		presence, _ := h.takePresence(readBootClock())
		group.presences = append(group.presences, presence)
	}
	return group
}

// shuffleRelays returns the distinct relays in random order.
func shuffleRelays(relays []string) []string {
	relays = slices.Compact(slices.Sorted(slices.Values(relays)))
	rand.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	return relays
}

// splitRelays deals the relays, in random order, into one disjoint list for each regular link.
func splitRelays(relays []string) [][]string {
	relays = shuffleRelays(relays)
	lists := make([][]string, min(linkCount, len(relays)))
	for index, address := range relays {
		lists[index%linkCount] = append(lists[index%linkCount], address)
	}
	return lists
}

// sendMessages sends on every link. The first reply counts, so a dead or paused relay costs no time.
// A routine request takes only the first link, unless that relay is isolated or has missed a heartbeat.
// Messages that are not urgent wait for the next heartbeat, or the confirmations of a halt would compete with its broadcast.
func (g *hostGroup) sendMessages(messages []hostMessage, isUrgent bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, message := range messages {
		if message.GetPresence() != nil {
			g.presences[message.GetStream()] = message.GetPresence()
		}
	}
	isFirstLinkWorking := g.links[0].conn != nil && g.links[0].isolation == twinv1.Isolation_ISOLATION_NONE
	for index, state := range g.links {
		conn := state.conn
		if conn == nil {
			continue
		}
		for _, message := range messages {
			if index == 0 || !message.isRoutine || !isFirstLinkWorking {
				conn.QueueMessage(message.AgentMessage)
			}
		}
		if isUrgent {
			conn.Flush()
		}
	}
}

// maintainLinks keeps the group's links open until ctx ends.
func (g *hostGroup) maintainLinks(ctx context.Context, dialers dialerPair) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { g.sendHeartbeats(ctx) })
	for index, addresses := range splitRelays(g.agent.config.Relays) {
		// The delays of the second link and of the fallback link count from the first dial, not from the wait for its slot.
		var releaseSlot func()
		if index == 0 {
			releaseSlot = dialers.urgent.acquireSlot(ctx)
			running.Go(func() { g.maintainFallbackLink(ctx, dialers) })
		} else {
			releaseSlot = g.acquireSecondSlot(ctx, dialers)
		}
		running.Go(func() { g.maintainLink(ctx, index, addresses, dialers, releaseSlot) })
	}
}

// hasLink needs g.mutex.
func (g *hostGroup) hasLink() bool {
	return slices.ContainsFunc(g.links[:], func(state linkState) bool { return state.conn != nil })
}

func (g *hostGroup) selectDialer(dialers dialerPair) *dialer {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.hasLink() {
		return dialers.urgent
	}
	return dialers.background
}

// acquireSlot keeps an urgent slot only if the group still has no link after the wait for it.
func (g *hostGroup) acquireSlot(ctx context.Context, dialers dialerPair) (releaseSlot func()) {
	for {
		selected := g.selectDialer(dialers)
		if releaseSlot = selected.acquireSlot(ctx); selected == dialers.background || g.selectDialer(dialers) == selected {
			return releaseSlot
		}
		releaseSlot()
	}
}

// maintainLink keeps a connection to one of addresses until ctx ends. The first attempts follow each other at
// once: only agents that lose a relay together need to be spread out.
func (g *hostGroup) maintainLink(ctx context.Context, linkIndex int, addresses []string, dialers dialerPair, releaseSlot func()) {
	for attempt := 0; ctx.Err() == nil; attempt++ {
		address := addresses[attempt%len(addresses)]
		relay, err := g.selectDialer(dialers).dialFirst(ctx, address, addresses[(attempt+1)%len(addresses)])
		releaseSlot()
		if err == nil {
			g.openStreams(linkIndex, relay.address, relay.conn)
			err = g.receiveMessages(ctx, linkIndex, relay.conn)
		}
		if ctx.Err() == nil {
			g.agent.warnings.Do(func() { g.agent.config.Logger.Warn("no connection to a relay", "relay", address, "error", err) })
		}
		if pki.IsUnknownIssuerAlert(err) {
			wakeup.Send(g.agent.config.IssuerRefusals)
		}
		wakeup.Send(g.linkEnded)
		if relay.conn != nil || attempt+1 >= len(addresses) {
			sleep(ctx, rand.N(maxReconnectDelay))
		}
		releaseSlot = g.acquireSlot(ctx, dialers)
	}
}

// acquireSecondSlot returns when the second link is due. That is at once if the first link fails, as it does at shutdown.
func (g *hostGroup) acquireSecondSlot(ctx context.Context, dialers dialerPair) (releaseSlot func()) {
	select {
	case <-g.linkAnswered:
	case <-g.linkEnded:
		return dialers.urgent.acquireSlot(ctx)
	case <-time.After(hedgeDelay):
		releaseSlot = dialers.urgent.acquireSlot(ctx)
		// The first link may have answered during the wait for the slot.
		if len(g.linkAnswered) == 0 {
			return releaseSlot
		}
		releaseSlot()
	}
	select {
	case <-g.linkEnded:
	case <-time.After(secondLinkDelay + rand.N(maxReconnectDelay)):
	}
	return g.acquireSlot(ctx, dialers)
}

// receiveMessages follows openStreams, and returns when the link has ended.
func (g *hostGroup) receiveMessages(ctx context.Context, linkIndex int, conn *link.Conn) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.FlushAndClose)()
	defer g.closeStreams(linkIndex)
	for {
		var message twinv1.RelayMessage
		if err := conn.ReceiveMessage(&message); err != nil {
			return err
		}
		if err := g.handleMessage(linkIndex, &message); err != nil {
			return err
		}
	}
}

func (g *hostGroup) openStreams(linkIndex int, address string, conn relayLink) {
	g.mutex.Lock()
	for stream, presence := range g.presences {
		conn.QueueMessage(&twinv1.AgentMessage{Stream: uint32(stream), Presence: presence, Secondary: linkIndex > 0})
	}
	conn.Flush()
	wasCutOff := !g.hasLink()
	g.links[linkIndex] = linkState{conn: conn, address: address}
	g.mutex.Unlock()
	wakeup.Send(g.isolationMeasured)
	g.agent.connectionCount.Add(1)
	g.resetClearedHalts() // The other link's relay may be cut off.
	if wasCutOff || linkIndex == fallbackIndex {
		for _, h := range g.hosts {
			h.schedulePoll()
			h.requestStep()
		}
	}
}

func (g *hostGroup) resetClearedHalts() {
	for _, h := range g.hosts {
		h.resetClearedHalts()
	}
}

func (g *hostGroup) closeStreams(linkIndex int) {
	g.agent.connectionCount.Add(-1)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.links[linkIndex] = linkState{}
}

func (g *hostGroup) handleMessage(linkIndex int, message *twinv1.RelayMessage) error {
	wakeup.Send(g.linkAnswered)
	if signed := message.GetRevocations(); len(signed) > 0 {
		if err := g.agent.config.Identity.AddSignedRevocations(signed); err != nil {
			g.agent.config.Logger.Warn("ignoring a relay's list of revoked certificates", "error", err)
		}
	}
	if message.GetResetClearedHalts() {
		g.resetClearedHalts()
		for _, h := range g.hosts {
			h.schedulePoll() // The servers may have restarted, and compare the agent's ledger position.
		}
		return nil
	}
	if message.GetNotice() == nil && message.GetInvitation() == nil && message.GetReply() == nil {
		g.recordIsolation(linkIndex, message.GetIsolation())
		return nil
	}
	if int(message.GetStream()) >= len(g.hosts) {
		return fmt.Errorf("stream %d is not open", message.GetStream())
	}
	if g.agent.isEventLogFull.Load() {
		message.Reply = nil // Its apply could not be recorded.
	}
	g.hosts[message.GetStream()].handleMessage(message)
	g.hosts[message.GetStream()].requestStep()
	return nil
}
