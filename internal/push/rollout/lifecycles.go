package rollout

import (
	"maps"
	"slices"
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
	return l.observeHosts(agents, recordingID, unixMillis, func(observe func(service, host string)) {
		for host, presence := range agents.ByName {
			observe(presence.GetService(), host)
		}
		for service, lifecycles := range l.ByService {
			for host := range lifecycles {
				observe(service, host)
			}
		}
	})
}

// ObserveChanges is ObserveAgents for lifecycles that have observed previous. It visits only the hosts that differ, so none expires.
func (l Lifecycles) ObserveChanges(previous, agents *Agents, recordingID string, unixMillis int64) (next Lifecycles, changed []Member) {
	// A shutdown notice also concerns the services that its host has left.
	stopped := slices.DeleteFunc(slices.Collect(maps.Keys(agents.IsStopped)), func(host string) bool { return previous.IsStopped[host] })
	if len(stopped)*len(l.ByService) > len(agents.ByName) {
		return l.ObserveAgents(agents, recordingID, unixMillis)
	}
	return l.observeHosts(agents, recordingID, unixMillis, func(observe func(service, host string)) {
		for presence := range agents.ScanChangedAgents(previous) {
			observe(presence.GetService(), presence.GetHost())
		}
		for _, host := range stopped {
			for service, lifecycles := range l.ByService {
				if _, isKnown := lifecycles[host]; isKnown {
					observe(service, host)
				}
			}
		}
	})
}

// observeHosts updates the hosts that visit names, once or more often.
func (l Lifecycles) observeHosts(agents *Agents, recordingID string, unixMillis int64, visit func(func(service, host string))) (next Lifecycles, changed []Member) {
	next = Lifecycles{ByService: map[string]map[string]health.Lifecycle{}, Clock: max(l.Clock+1, unixMillis)}
	maps.Copy(next.ByService, l.ByService)
	isCloned := map[string]bool{}
	visit(func(service, host string) {
		lifecycle := l.ByService[service][host]
		if agent := agents.ByName[host]; agent != nil && agent.GetService() == service {
			lifecycle = lifecycle.ObserveConnection(next.Clock, agent.GetDiskId())
		} else if lifecycle = lifecycle.ObserveDisconnection(next.Clock, agents.IsStopped[host], recordingID); next.Clock-lifecycle.GetDisconnectionTime() > lifecycleRetention {
			lifecycle = health.Lifecycle{}
		}
		if lifecycle == next.ByService[service][host] {
			return
		}
		if !isCloned[service] {
			isCloned[service], next.ByService[service] = true, map[string]health.Lifecycle{}
			maps.Copy(next.ByService[service], l.ByService[service])
		}
		changed = append(changed, Member{Name: host, Service: service})
		if next.ByService[service][host] = lifecycle; lifecycle == (health.Lifecycle{}) {
			delete(next.ByService[service], host)
		}
	})
	return next, changed
}
