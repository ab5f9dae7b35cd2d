package agent

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pushlink"
)

// A halt must arrive within 5 s even if both relays fail as it is sent. The next heartbeat is due after 1.5 s, two
// answers time out after 1 s, and the last relay is dialed 1 s later. See journal/relay-failover.md.
const (
	// searchDuration is the time over which the first dials of a search are spread, and maxSearchGap the longest between two.
	searchDuration = time.Second
	maxSearchGap   = 250 * time.Millisecond
	// A relay that has refused is dialed again after one to two times searchRetryDelay.
	searchRetryDelay = 2 * time.Second
	// initialSearchDelay leaves the start of a process to the dials of the regular links.
	initialSearchDelay = redialDelay + hedgeDelay
)

// maintainFallbackLink keeps a link to the least isolated relay, for as long as both regular links are silent or isolated.
// Those stay open, because a halt may come only through their side of a partition.
func (g *hostGroup) maintainFallbackLink(ctx context.Context, dialers dialerPair) {
	closeLink := func() {}
	defer func() { closeLink() }()
	sleep(ctx, initialSearchDelay)
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.isolationMeasured:
		}
		if g.getLeastIsolation(linkCount) == twinv1.Isolation_ISOLATION_NONE {
			closeLink()
		}
		if relay, found := g.searchRelay(ctx, dialers); found {
			closeLink()
			closeLink = g.startFallbackLink(ctx, relay)
		}
	}
}

// startFallbackLink returns a function that closes the link and waits for its end.
func (g *hostGroup) startFallbackLink(ctx context.Context, relay dialedRelay) (closeLink func()) {
	g.agent.warnings.Do(func() {
		g.agent.config.Logger.Warn("both relays are silent or isolated; opened a fallback link", "relay", relay.address)
	})
	ctx, cancel := context.WithCancel(ctx)
	g.openStreams(fallbackIndex, relay.address, relay.conn)
	var running sync.WaitGroup
	running.Go(func() { _ = g.receiveMessages(ctx, fallbackIndex, relay.conn) }) // The next search replaces a failed link.
	return func() {
		cancel()
		running.Wait()
	}
}

// searchRelay returns a connection to a relay that is less isolated than every link. It gives up when their least isolation changes.
func (g *hostGroup) searchRelay(ctx context.Context, dialers dialerPair) (relay dialedRelay, found bool) {
	isolation := g.getLeastIsolation(len(g.links))
	if isolation == twinv1.Isolation_ISOLATION_NONE {
		return relay, false
	}
	selected := dialers.background
	if isolation == twinv1.Isolation_ISOLATION_FROM_SERVERS {
		selected = dialers.urgent
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	opened, addresses := make(chan dialedRelay), g.listUnlinkedRelays()
	for index, address := range addresses {
		delay := time.Duration(index) * min(maxSearchGap, searchDuration/time.Duration(len(addresses)))
		go func() {
			sleep(ctx, delay)
			selected.dialUntilOpen(ctx, address, pushlink.NewSearchConfig(isolation), opened)
		}()
	}
	for {
		select {
		case <-ctx.Done():
			return relay, false
		case relay = <-opened:
			return relay, true
		case <-g.isolationMeasured:
			if g.getLeastIsolation(len(g.links)) != isolation {
				wakeup.Send(g.isolationMeasured)
				return relay, false
			}
		}
	}
}

// dialUntilOpen sends one connection to opened, unless ctx ends first.
func (d *dialer) dialUntilOpen(ctx context.Context, address string, config link.Config, opened chan<- dialedRelay) {
	for ; ctx.Err() == nil; sleep(ctx, searchRetryDelay+rand.N(searchRetryDelay)) {
		releaseSlot := d.acquireSlot(ctx)
		err := d.dialRelay(ctx, address, config, opened)
		releaseSlot()
		if err == nil {
			return
		}
	}
}

// getLeastIsolation returns the least isolation of the first count links.
func (g *hostGroup) getLeastIsolation(count int) twinv1.Isolation {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	least := twinv1.Isolation_ISOLATION_FROM_SERVERS
	for _, state := range g.links[:count] {
		if state.conn != nil {
			least = min(least, state.isolation)
		}
	}
	return least
}

// listUnlinkedRelays returns, in random order, the relays to which no link is open.
func (g *hostGroup) listUnlinkedRelays() []string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.DeleteFunc(shuffleRelays(g.agent.config.Relays), func(address string) bool {
		return slices.ContainsFunc(g.links[:], func(state linkState) bool { return state.address == address })
	})
}
