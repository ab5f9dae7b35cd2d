package relay

import (
	"errors"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kobaltline/twin/internal/base/monitoring"
)

type metrics struct {
	registry               *monitoring.Registry
	permits, failedBatches prometheus.Counter
}

func newMetrics(r *Relay) *metrics {
	registry := monitoring.NewRegistry("twin_relay_", r.config.Identity.NewCollectors()...)
	registry.AddGauge("hosts", "Hosts with a stream to this relay.", r.presence.countHosts)
	registry.AddGauge("servers", "Servers from which this relay receives halts.", r.countWatches)
	registry.AddGauge("halts", "Halts that this relay holds.", func() int { return len(r.getHalts().ListHalts()) })
	return &metrics{
		registry:      registry,
		permits:       registry.NewCounter(prometheus.CounterOpts{Name: "permits_total", Help: "Permits forwarded to hosts."}),
		failedBatches: registry.NewCounter(prometheus.CounterOpts{Name: "failed_batches_total", Help: "Batches of permit requests that a server did not answer."}),
	}
}

// NewMonitoringHandler serves /metrics, /healthz and /readyz (a server can send halts to the relay).
func (r *Relay) NewMonitoringHandler() http.Handler {
	return r.metrics.registry.NewHandler(func() error {
		if r.countWatches() == 0 {
			return errors.New("no stream to a server")
		}
		return nil
	})
}
