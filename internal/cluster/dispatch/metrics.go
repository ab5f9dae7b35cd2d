package dispatch

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// Metrics holds the measurements of all terms of one server.
type Metrics struct {
	rehearsalSeconds *prometheus.HistogramVec
	batchSizes       prometheus.Histogram
	results          *prometheus.CounterVec
	events           *prometheus.CounterVec
}

// NewMetrics registers the metrics with registerer.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	return &Metrics{
		rehearsalSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "twin_rehearsal_duration_seconds", Help: "Time from the acceptance of a rehearsal to its final status.",
			Buckets: []float64{0.5, 1, 2, 5, 10, 20, 30, 60, 120, 360, 1800},
		}, []string{"status"}),
		batchSizes: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "twin_verdict_batch_size", Help: "Verdicts in one proposed ledger command.", Buckets: prometheus.ExponentialBuckets(1, 4, 5),
		}),
		results: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "twin_verdict_results_total", Help: "Reported verdicts, by how they relate to the saved one.",
		}, []string{"source", "outcome"}),
		events: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "twin_simulation_events_total", Help: "Simulation events of reported verdicts.",
		}, []string{"state"}),
	}
}

func (m *Metrics) recordResult(kind twinv1.TaskKind, outcome ledger.SaveOutcome, stats verdict.Stats) {
	source := "rehearsal"
	if kind == twinv1.TaskKind_TASK_KIND_AUDIT {
		source = "audit"
	}
	m.results.WithLabelValues(source, string(outcome)).Inc()
	m.events.WithLabelValues("committed").Add(max(0, float64(stats.EventsCommitted)))
	m.events.WithLabelValues("executed").Add(max(0, float64(stats.EventsExecuted)))
}
