package agent

import (
	"errors"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/base/monitoring"
)

type metrics struct {
	registry *monitoring.Registry
	events   map[api.AgentEventKind]prometheus.Counter
}

func newMetrics(a *Agent) *metrics {
	m := &metrics{registry: monitoring.NewRegistry("twin_agent_", a.config.Identity.NewCollectors()...), events: map[api.AgentEventKind]prometheus.Counter{}}
	m.registry.AddGauge("hosts", "Hosts of this process.", func() int { return len(a.hosts) })
	m.registry.AddGauge("halted_hosts", "Hosts that hold a halt.", a.countHaltedHosts)
	m.registry.AddGauge("relay_connections", "Open connections to relays.", func() int { return int(a.connectionCount.Load()) })
	events := m.registry.NewCounterVec(prometheus.CounterOpts{Name: "events_total", Help: "Records in the event log."}, []string{"event"})
	for _, kind := range []api.AgentEventKind{api.EventApplied, api.EventHalted, api.EventPermitExpired} {
		m.events[kind] = events.WithLabelValues(string(kind))
	}
	return m
}

func (a *Agent) countHaltedHosts() (count int) {
	for _, h := range a.hosts {
		h.mutex.Lock()
		count += min(1, len(h.machine.ListHalts()))
		h.mutex.Unlock()
	}
	return count
}

// NewMonitoringHandler serves /metrics, /healthz and /readyz (the agent is connected to a relay).
func (a *Agent) NewMonitoringHandler() http.Handler {
	return a.metrics.registry.NewHandler(func() error {
		if a.connectionCount.Load() == 0 || a.isDraining.Load() {
			return errors.New("no connection to a relay, or shutting down")
		}
		return nil
	})
}
