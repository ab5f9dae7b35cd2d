package relay

import (
	"slices"
	"sync"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rpc/agentlink"
)

type presenceQueue = agentlink.Queue[*twinv1.HostPresence]

// presenceTable holds the connected hosts, and publishes their changes to each Watch stream.
type presenceTable struct {
	mutex       sync.Mutex
	hosts       map[string]*presenceEntry
	subscribers map[*presenceQueue]bool
}

// presenceEntry has several streams while a reconnected host's old connection times out.
type presenceEntry struct {
	latest  *twinv1.HostPresence
	streams []*stream
}

// subscribe returns a queue that starts with every connected host.
func (t *presenceTable) subscribe() (changes *presenceQueue, unsubscribe func()) {
	changes = agentlink.NewQueue[*twinv1.HostPresence]()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.subscribers[changes] = true
	for _, entry := range t.hosts {
		changes.Push(entry.latest)
	}
	return changes, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.subscribers, changes)
	}
}

func (t *presenceTable) publishPresence(presence *twinv1.HostPresence) {
	for subscriber := range t.subscribers {
		subscriber.Push(presence)
	}
}

func (t *presenceTable) updateStream(s *stream, halts []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.hosts[s.host]
	if entry == nil {
		entry = &presenceEntry{}
		t.hosts[s.host] = entry
	}
	if !slices.Contains(entry.streams, s) {
		entry.streams = append(entry.streams, s)
	}
	entry.latest = &twinv1.HostPresence{Host: s.host, Service: s.service, Halts: halts}
	t.publishPresence(entry.latest)
}

func (t *presenceTable) removeStreams(streams []*stream) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, s := range streams {
		entry := t.hosts[s.host]
		if entry.streams = slices.DeleteFunc(entry.streams, func(other *stream) bool { return other == s }); len(entry.streams) == 0 {
			delete(t.hosts, s.host)
			t.publishPresence(&twinv1.HostPresence{Host: s.host, Disconnected: true})
		}
	}
}

// forwardInvitation sends an invitation to those of its hosts that are connected.
func (t *presenceTable) forwardInvitation(invitation *twinv1.Invitation) {
	forwarded := &twinv1.Invitation{Rollout: invitation.GetRollout(), Stage: invitation.GetStage()}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, host := range invitation.GetHosts() {
		if entry := t.hosts[host]; entry != nil {
			for _, s := range entry.streams {
				s.outbox.Push(&twinv1.RelayMessage{Stream: s.index, Invitation: forwarded})
			}
		}
	}
}

func (t *presenceTable) countHosts() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.hosts)
}
