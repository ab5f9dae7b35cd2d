package server

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"strconv"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/push/outcome"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/recordstore"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/prometheus/client_golang/prometheus"
)

func (l *leaderState) newOutcomeMonitor() *outcome.Monitor {
	return outcome.NewMonitor(outcome.Config{
		Ledger: l.ledger, Logger: l.logger, LoadTopology: l.topologies.getTopology, LoadInferred: l.topologies.getInferred,
		LoadRehearsal: l.loadRolloutRehearsal, ReadPolicy: l.readPolicyFields,
		CommitDecision: func(ctx context.Context, decide recordstore.Decider) error { return l.commitDecision(ctx, "", decide) },
	})
}

// readOutcomes calls read once the stored outcomes cover the newest recording. If they cannot, it gets the earlier ones, and the log has the cause.
func (l *leaderState) readOutcomes(ctx context.Context, read func(*ledger.View) error) error {
	if err := l.readLedger(ctx, func(*ledger.View) error { return nil }); err != nil {
		return err
	}
	if err := l.outcomes.UpdateOutcomes(ctx); err != nil && ctx.Err() == nil {
		l.logger.Warn("the outcomes of some rollouts are out of date", "error", err)
	}
	return l.readLedger(ctx, read)
}

func (l *leaderState) listOutcomes(r *http.Request) (list api.OutcomeList, err error) {
	limit, err := parseQuery(r, "limit", strconv.Atoi, defaultListLimit, maxListLimit)
	if err != nil {
		return list, err
	}
	err = l.readOutcomes(r.Context(), func(view *ledger.View) (err error) {
		list, err = outcome.ListOutcomes(view, limit)
		return err
	})
	return list, err
}

func (l *leaderState) getOutcome(r *http.Request) (found *api.Outcome, err error) {
	err = l.readOutcomes(r.Context(), func(view *ledger.View) error {
		record, err := records.ReadRollout(view, r.PathValue("id"))
		if err != nil {
			return err
		}
		if found, err = records.ReadOutcome(view, record); err == nil && found == nil && record.Status != plan.StatusComplete {
			return api.Errorf(api.CodeNotFound, "rollout %s has no outcome, because it is not complete", record.ID)
		}
		found = cmp.Or(found, new(outcome.NewPending(record)))
		return err
	})
	return found, err
}

// addOutcomeMetrics adds nothing if the replica cannot be read.
func (sink metricSink) addOutcomeMetrics(s *Server) {
	var list api.OutcomeList
	if err := s.ledger.ReadLocal(func(view *ledger.View) (err error) {
		list, err = outcome.ListOutcomes(view, 0)
		return err
	}); err != nil {
		return
	}
	addLabelled := func(name, help, label, labelValue string, value float64) {
		sink <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, []string{label}, nil), prometheus.GaugeValue, value, labelValue)
	}
	for status, count := range list.Counts {
		addLabelled("twin_outcomes", "The newest 1,000 completed rollouts, by what later recordings have shown.", "status", string(status), float64(count))
	}
	precision := &list.Precision
	for measure, mean := range map[string]api.MeanError{
		"utilization": precision.Utilization, "error_rate": precision.ErrorRate, "restarts": precision.Restarts, "hosts": precision.Hosts,
	} {
		addLabelled("twin_prediction_comparisons", "Services of those rollouts whose prediction was compared.", "measure", measure, float64(mean.Count))
		if mean.Count == 0 {
			mean.Mean = math.NaN()
		}
		addLabelled("twin_prediction_error", "Mean absolute error of those predictions.", "measure", measure, mean.Mean)
	}
}
