package supervisor

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/rollout"
)

const (
	// trackedHaltCount is the number of recent halts whose confirmations are kept.
	trackedHaltCount = 64
	// hostRetention is how long a disconnected host is still expected to confirm a halt.
	hostRetention = time.Hour
)

// Presence is soft state that the relays send to every server: which hosts are connected,
// and which have confirmed each halt.
type Presence struct {
	mutex    sync.Mutex
	sessions map[*relaySession]bool
	// connected is nil if it must be rebuilt from sessions.
	connected *rollout.Membership
	lastSeen  map[string]time.Time
	// confirmations maps a halt's ID to a set of hosts.
	confirmations *simplelru.LRU[string, map[string]bool]
}

func newPresence() *Presence {
	// The only error is a size below one.
	confirmations, _ := simplelru.NewLRU[string, map[string]bool](trackedHaltCount, nil)
	return &Presence{sessions: map[*relaySession]bool{}, lastSeen: map[string]time.Time{}, confirmations: confirmations}
}

func (p *Presence) addSession(session *relaySession) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sessions[session] = true
}

func (p *Presence) removeSession(session *relaySession) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.sessions, session)
	now := time.Now()
	for host := range session.services {
		p.lastSeen[host], p.connected = now, nil
	}
}

func (p *Presence) updateSession(session *relaySession, request *twinv1.WatchRequest) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	session.address = request.GetRelayAddress()
	now := time.Now()
	for _, presence := range request.GetHosts() {
		host := presence.GetHost()
		if service, isKnown := session.services[host]; presence.GetDisconnected() {
			delete(session.services, host)
			p.lastSeen[host], p.connected = now, nil
		} else if !isKnown || service != presence.GetService() {
			session.services[host] = presence.GetService()
			p.lastSeen[host], p.connected = now, nil
		}
		for _, id := range presence.GetHalts() {
			hosts, found := p.confirmations.Get(id)
			if !found {
				hosts = map[string]bool{}
				p.confirmations.Add(id, hosts)
			}
			hosts[host] = true
		}
	}
}

// GetConnected returns the hosts that have a stream to a relay. The result is immutable.
func (p *Presence) GetConnected() *rollout.Membership {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connected != nil {
		return p.connected
	}
	p.connected = &rollout.Membership{}
	for session := range p.sessions {
		for host, service := range session.services {
			p.connected.AddMember(rollout.Member{Name: host, Service: service})
		}
	}
	expiry := time.Now().Add(-hostRetention)
	maps.DeleteFunc(p.lastSeen, func(host string, seenAt time.Time) bool { return seenAt.Before(expiry) && !p.connected.HasMember(host) })
	return p.connected
}

// ListRelays returns the connected relays, sorted by address.
func (p *Presence) ListRelays() []api.Relay {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	relays := []api.Relay{}
	for session := range p.sessions {
		if session.address != "" {
			relays = append(relays, api.Relay{Address: session.address, HostCount: len(session.services)})
		}
	}
	slices.SortFunc(relays, func(a, b api.Relay) int { return cmp.Compare(a.Address, b.Address) })
	return relays
}

// DescribeHalt adds the confirmations to a halt, with at most nameLimit names in each list.
func (p *Presence) DescribeHalt(halt api.Halt, nameLimit int) api.HaltProgress {
	p.mutex.Lock()
	hasConfirmed, _ := p.confirmations.Peek(halt.ID)
	progress := api.HaltProgress{Halt: halt, AgentCount: len(hasConfirmed), ConfirmedCount: len(hasConfirmed)}
	var confirmed, unconfirmed []string
	for host := range p.lastSeen {
		if !hasConfirmed[host] {
			unconfirmed = append(unconfirmed, host)
		}
	}
	if nameLimit > 0 {
		confirmed = slices.Collect(maps.Keys(hasConfirmed))
	}
	p.mutex.Unlock()
	progress.AgentCount += len(unconfirmed)
	if nameLimit > 0 {
		slices.Sort(confirmed)
		slices.Sort(unconfirmed)
		progress.ConfirmedHosts, progress.UnconfirmedHosts = confirmed[:min(nameLimit, len(confirmed))], unconfirmed[:min(nameLimit, len(unconfirmed))]
	}
	return progress
}

// inviteHosts sends each relay an invitation for its share of hosts.
func (p *Presence) inviteHosts(rolloutID string, stage int, hosts []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for session := range p.sessions {
		invitation := &twinv1.Invitation{Rollout: rolloutID, Stage: uint32(stage)}
		for _, host := range hosts {
			if _, isConnected := session.services[host]; isConnected {
				invitation.Hosts = append(invitation.Hosts, host)
			}
		}
		if len(invitation.GetHosts()) > 0 {
			session.outbox.Push(&twinv1.WatchResponse{Invitations: []*twinv1.Invitation{invitation}})
		}
	}
}
