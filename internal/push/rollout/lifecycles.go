package rollout

import (
	"maps"
	"time"

	"github.com/kobaltline/twin/internal/model/health"
)

// lifecycleRetention is how long the lifecycle of a disconnected host is kept, in milliseconds.
const lifecycleRetention = int64(24 * time.Hour / time.Millisecond)

// Lifecycles holds the lifecycle of each host that is connected, or recently was. Its maps are immutable.
type Lifecycles struct {
	// ByService is keyed by service and then by host, so a host that moves leaves one service and joins another.
	ByService map[string]map[string]health.Lifecycle
	// Clock is at least every time in ByService, and less than that of any later event.
	Clock int64
}

// ObserveAgents returns the lifecycles after an observation of agents at the Unix time unixMillis, which may be wrong.
// changed holds the hosts whose lifecycles differ from those in l, or have expired. recordingID is that of the latest recording.
func (l Lifecycles) ObserveAgents(agents *Agents, recordingID string, unixMillis int64) (next Lifecycles, changed []Member) {
	next = Lifecycles{ByService: map[string]map[string]health.Lifecycle{}, Clock: max(l.Clock+1, unixMillis)}
	maps.Copy(next.ByService, l.ByService)
	isCloned := map[string]bool{}
	setLifecycle := func(service, host string, lifecycle health.Lifecycle) {
		if !isCloned[service] {
			isCloned[service], next.ByService[service] = true, map[string]health.Lifecycle{}
			maps.Copy(next.ByService[service], l.ByService[service])
		}
		changed = append(changed, Member{Name: host, Service: service})
		if next.ByService[service][host] = lifecycle; lifecycle == (health.Lifecycle{}) {
			delete(next.ByService[service], host)
		}
	}
	for service, presences := range agents.ByService {
		for _, presence := range presences {
			previous := l.ByService[service][presence.GetHost()]
			if lifecycle := previous.ObserveConnection(next.Clock, presence.GetDiskId()); lifecycle != previous {
				setLifecycle(service, presence.GetHost(), lifecycle)
			}
		}
	}
	for service, lifecycles := range l.ByService {
		for host, previous := range lifecycles {
			if agent := agents.ByName[host]; agent != nil && agent.GetService() == service {
				continue
			}
			lifecycle := previous.ObserveDisconnection(next.Clock, agents.IsStopped[host], recordingID)
			if next.Clock-lifecycle.GetDisconnectionTime() > lifecycleRetention {
				lifecycle = health.Lifecycle{}
			}
			if lifecycle != previous {
				setLifecycle(service, host, lifecycle)
			}
		}
	}
	return next, changed
}
