package server

import (
	"math"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/kobaltline/twin/internal/cluster/dispatch"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// metrics holds one server's Prometheus registry.
type metrics struct {
	registry       *prometheus.Registry
	requestSeconds *prometheus.HistogramVec
	dispatch       *dispatch.Metrics
}

func newMetrics(s *Server) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), stateCollector{s})
	registry.MustRegister(s.config.Identity.NewCollectors()...)
	factory := promauto.With(registry)
	return &metrics{
		registry: registry,
		requestSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "twin_http_request_duration_seconds", Help: "Duration of client requests, long polls included.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 9),
		}, []string{"route", "code"}),
		dispatch: dispatch.NewMetrics(registry),
	}
}

func (m *metrics) newHandler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{})
}

func (m *metrics) instrumentRoute(pattern string, next http.Handler) http.Handler {
	return promhttp.InstrumentHandlerDuration(m.requestSeconds.MustCurryWith(prometheus.Labels{"route": pattern}), next)
}

// stateCollector reads the ledger and the scheduler at scrape time.
type stateCollector struct{ server *Server }

// Describe sends nothing, because the set of metrics depends on leadership.
func (stateCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c stateCollector) Collect(output chan<- prometheus.Metric) {
	sink, replica := metricSink(output), c.server.ledger.GetStatus()
	sink.addFlag("twin_ledger_is_leader", "Whether this replica leads.", replica.IsLeader())
	sink.addFlag("twin_ledger_has_leader", "Whether this replica knows a leader.", replica.Leader != "")
	sink.addGauge("twin_ledger_term", "Raft term of this replica.", float64(replica.Term))
	sink.addGauge("twin_ledger_applied_index", "Last log index that this replica applied.", float64(replica.AppliedIndex))
	if alarms, quarantines, err := c.server.listNondeterminism(); err == nil {
		sink.addGauge("twin_determinism_alarms", "Results that differed from a saved verdict.", float64(len(alarms)))
		sink.addGauge("twin_quarantined_controllers", "Controller executables that were found nondeterministic.", float64(len(quarantines)))
	}
	sink.addGauge("twin_ledger_loss_alarms", "Halts in force because the ledger has lost committed commands.", float64(len(c.server.listLossAlarms())))
	sink.addRecordingMetrics(c.server)
	sink.addPushMetrics(c.server)
	if leading := c.server.leaderState.Load(); leading != nil {
		sink.addSchedulerMetrics(leading)
		sink.addOutcomeMetrics(c.server)
	}
}

type metricSink chan<- prometheus.Metric

// addRecordingMetrics adds nothing if the replica cannot be read.
func (sink metricSink) addRecordingMetrics(s *Server) {
	_ = s.ledger.ReadLocal(func(view *ledger.View) error {
		age := math.Inf(1)
		if latest, found := view.GetLatestRecording(); found {
			age = time.Since(latest.RecordingEnd).Seconds()
		}
		policy, err := s.ledger.ReadPolicy(view)
		if err == nil {
			sink.addGauge("twin_recording_age_seconds", "Time since the end of the newest recording; infinite without one.", age)
			sink.addGauge("twin_recording_max_age_seconds", "The policy's max_snapshot_age.", policy.MaxSnapshotAge.Standard().Seconds())
		}
		return err
	})
}

func (sink metricSink) addSchedulerMetrics(l *leaderState) {
	status, counters := l.dispatcher.GetStatus(), l.dispatcher.GetCounters()
	workerCount, coreCount := 0, 0
	for _, worker := range status.Workers {
		if !worker.Incompatible {
			workerCount, coreCount = workerCount+1, coreCount+worker.Cores
		}
	}
	sink.addGauge("twin_queue_depth", "Unfinished rehearsals.", float64(status.QueueDepth))
	sink.addGauge("twin_queued_tasks", "Tasks that wait for a worker.", float64(status.QueuedTasks))
	sink.addGauge("twin_running_tasks", "Tasks that run or are being saved.", float64(status.RunningTasks))
	sink.addGauge("twin_workers", "Connected workers with the leader's model version.", float64(workerCount))
	sink.addGauge("twin_cluster_cores", "Cores of those workers.", float64(coreCount))
	sink.addCounter("twin_cluster_cpu_seconds_total", "CPU time of all workers.", status.CPUSeconds)
	sink.addCounter("twin_refused_rehearsals_total", "Submissions refused because the queue was full.", float64(counters.Refusals))
	sink.addCounter("twin_shared_tasks_total", "Requested tasks that joined an identical one.", float64(counters.SharedTasks))
	sink.addCounter("twin_assignments_total", "Task attempts started.", float64(counters.Assignments))
	sink.addCounter("twin_cold_assignments_total", "Attempts started on a worker without the control run.", float64(counters.ColdAssignments))
	sink.addCounter("twin_duplicate_attempts_total", "Second attempts started for stragglers.", float64(counters.DuplicateAttempts))
	sink.addCounter("twin_adopted_attempts_total", "Attempts found running on a worker that connected.", float64(counters.AdoptedAttempts))
	sink.addCounter("twin_lost_attempts_total", "Attempts lost with their worker.", float64(counters.LostAttempts))
	sink.addCounter("twin_failed_attempts_total", "Attempts that reported a failure.", float64(counters.FailedAttempts))
}

func (sink metricSink) addGauge(name, help string, value float64) {
	sink <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.GaugeValue, value)
}

func (sink metricSink) addCounter(name, help string, value float64) {
	sink <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.CounterValue, value)
}

func (sink metricSink) addFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	sink.addGauge(name, help, value)
}

// addPushMetrics reports this server's view of the live push.
func (sink metricSink) addPushMetrics(s *Server) {
	sink.addGauge("twin_relays", "Relays connected to this server.", float64(len(s.hub.Presence.ListRelays())))
	sink.addGauge("twin_agents", "Hosts with a stream to one of those relays.", float64(s.hub.Presence.CountAgents()))
	sink.addGauge("twin_halts", "Halts that this server holds.", float64(len(s.hub.ListHalts())))
	// A recovering replica reports no rollout metrics.
	_ = s.push.ReadLocal(func(_ *ledger.View, mirror *records.Mirror) error {
		open, activeHostCount, unhealthyHostCount, incidentCount := mirror.State.ListRollouts(), 0, 0, 0
		for _, r := range open {
			if r.Incident != nil {
				incidentCount++
			}
			unhealthyHostCount += mirror.State.CountHosts(r.ID).Unhealthy
		}
		for _, stage := range mirror.State.ListStages() {
			activeHostCount += len(stage.Writes)
		}
		sink.addGauge("twin_rollouts", "Rollouts under way.", float64(len(open)))
		sink.addGauge("twin_incident_rollouts", "Rollouts under way that started with an incident.", float64(incidentCount))
		sink.addGauge("twin_rollout_active_hosts", "Hosts in the current stages of all rollouts.", float64(activeHostCount))
		sink.addGauge("twin_rollout_unhealthy_hosts", "Hosts that turned unhealthy in a rollout under way.", float64(unhealthyHostCount))
		return nil
	})
}
