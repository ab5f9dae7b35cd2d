package server

import (
	"cmp"
	"math"
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/push/outcome"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

func (l *leaderState) listOutcomes(r *http.Request) (list api.OutcomeList, err error) {
	limit, err := parseQuery(r, "limit", strconv.Atoi, defaultListLimit, maxListLimit)
	if err != nil {
		return list, err
	}
	err = l.livePush.ReadOutcomes(r.Context(), func(view *ledger.View) (err error) {
		list, err = outcome.ListOutcomes(view, limit)
		return err
	})
	return list, err
}

func (l *leaderState) getOutcome(r *http.Request) (found *api.Outcome, err error) {
	err = l.livePush.ReadOutcomes(r.Context(), func(view *ledger.View) error {
		record, err := records.ReadRollout(view, r.PathValue("id"))
		if err != nil {
			return err
		}
		found, err = records.ReadOutcome(view, record)
		if err == nil && (found == nil && record.Status != plan.StatusComplete || found != nil && outcome.IsWithdrawn(record, found)) {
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
