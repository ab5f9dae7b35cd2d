// Package monitoring serves the metrics and health endpoints of the roles that have no API port.
package monitoring

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Registry holds the metrics of one process. Its Factory prefixes the names of new ones.
type Registry struct {
	promauto.Factory
	gatherer prometheus.Gatherer
}

// NewRegistry returns a registry with the Go runtime's and the process's metrics, and with unprefixed.
func NewRegistry(prefix string, unprefixed ...prometheus.Collector) *Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(unprefixed...)
	return &Registry{Factory: promauto.With(prometheus.WrapRegistererWithPrefix(prefix, registry)), gatherer: registry}
}

// AddGauge adds a gauge that calls read at each scrape.
func (r *Registry) AddGauge(name, help string, read func() int) {
	r.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
}

// NewHandler serves /metrics, /healthz (the process runs) and /readyz (checkReadiness returns nil).
func (r *Registry) NewHandler(checkReadiness func() error) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(r.gatherer, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) {
		if err := checkReadiness(); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
		}
	})
	return mux
}
