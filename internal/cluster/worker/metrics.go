package worker

import (
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/monitoring"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

type metrics struct {
	registry    *monitoring.Registry
	taskSeconds *prometheus.HistogramVec
	events      *prometheus.CounterVec
	rollbacks   prometheus.Counter
	gvtStalls   prometheus.Histogram
}

func newMetrics(w *Worker) *metrics {
	registry := monitoring.NewRegistry("twin_worker_", w.config.Identity.NewCollectors()...)
	addCounter := func(name, help string, read func() int64) {
		registry.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	counters := w.node.Counters()
	addCounter("failed_attempts_total", "Attempts of runs that a peer's failure ended.", counters.FailedAttempts.Load)
	addCounter("resumed_attempts_total", "Attempts that started from a checkpoint.", counters.ResumedAttempts.Load)
	addCounter("rebalances_total", "Times that the LPs of a run were partitioned again.", counters.Rebalances.Load)
	addCounter("checkpoint_copies_total", "Checkpoint copies stored on peers.", counters.ReplicatedCheckpoints.Load)
	addCounter("peer_chunk_bytes_total", "Snapshot bytes fetched from peers.", w.chunks.peerBytes.Load)
	addCounter("server_chunk_bytes_total", "Snapshot bytes fetched from servers.", w.chunks.serverBytes.Load)
	addDuration := func(name, help string, duration *atomic.Int64) {
		registry.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return time.Duration(duration.Load()).Seconds() })
	}
	addDuration("snapshot_download_seconds", "Time to obtain the chunks of the snapshot that was loaded last.", &w.fleets.lastDownloadTime)
	addDuration("snapshot_decode_seconds", "Time to decode and prepare the snapshot that was loaded last.", &w.fleets.lastDecodeTime)
	addCounter("peer_sent_bytes_total", "Bytes sent to peers.", w.node.SentBytes)
	registry.AddGauge("peer_connections", "Open connections to peers.", w.node.ConnectionCount)
	registry.AddGauge("partitions", "Partitions hosted now.", w.node.PartitionCount)
	registry.AddGauge("tasks", "Tasks that run or await acknowledgment.", w.client.CountTasks)
	registry.AddGauge("cores", "Configured cores.", func() int { return w.config.Cores })
	registry.AddGauge("memory_limit_bytes", "Configured memory limit.", func() int { return int(w.config.MemoryLimitBytes) })
	registry.NewCounterFunc(prometheus.CounterOpts{Name: "cpu_seconds_total", Help: "CPU time, controller processes included."}, w.readCPUSeconds)
	return &metrics{
		registry: registry,
		taskSeconds: registry.NewHistogramVec(prometheus.HistogramOpts{
			Name: "task_seconds", Help: "Duration of tasks by outcome.", Buckets: prometheus.ExponentialBuckets(0.01, 3, 10),
		}, []string{"outcome"}),
		events:    registry.NewCounterVec(prometheus.CounterOpts{Name: "events_total", Help: "Events of this worker's tasks."}, []string{"kind"}),
		rollbacks: registry.NewCounter(prometheus.CounterOpts{Name: "rollbacks_total", Help: "Rollbacks in this worker's tasks."}),
		gvtStalls: registry.NewHistogram(prometheus.HistogramOpts{Name: "max_gvt_stall_seconds", Help: "Longest GVT stall of each run."}),
	}
}

func (m *metrics) recordTask(result *twinv1.TaskResult, elapsed time.Duration) {
	outcome := "completed"
	if result.GetSpread() != nil {
		outcome = "spread"
	}
	if failure := result.GetFailure(); failure != nil {
		outcome = strings.ToLower(strings.TrimPrefix(failure.GetKind().String(), "FAILURE_KIND_"))
	}
	m.taskSeconds.WithLabelValues(outcome).Observe(elapsed.Seconds())
}

func (m *metrics) recordStats(stats verdict.Stats) {
	m.events.WithLabelValues("committed").Add(float64(stats.EventsCommitted))
	m.events.WithLabelValues("executed").Add(float64(stats.EventsExecuted))
	m.events.WithLabelValues("reused").Add(float64(stats.EventsReused))
	m.events.WithLabelValues("multi_worker").Add(float64(stats.MultiWorkerEvents))
	m.rollbacks.Add(float64(stats.Rollbacks))
	m.gvtStalls.Observe(stats.MaxGVTStallSeconds)
}

// NewMonitoringHandler serves /metrics, /healthz (the process runs) and /readyz (it
// is connected to the leader and takes work).
func (w *Worker) NewMonitoringHandler() http.Handler {
	return w.metrics.registry.NewHandler(func() error {
		if err := w.checkAdmission(); err != nil || w.client.HasSession() {
			return err
		}
		return errors.New("no session with the leader")
	})
}
