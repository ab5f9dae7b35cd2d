package testbed

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testbed/appserver"
	"github.com/kobaltline/twin/test/testsupport"
	prometheusv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"
)

var testsOutcomes = flag.Bool("outcomes", false, "run TestOutcomesFindALateRegression, which takes 25 minutes")

// metricsPeriod is the real time over which a snapshot averages request metrics. twin needs three of them after the completion.
const metricsPeriod = 5 * time.Minute

func TestOutcomesFindALateRegression(t *testing.T) {
	if !*testsOutcomes {
		t.Skip("-outcomes is not set")
	}
	t.Parallel()
	for name, planted := range map[string]struct {
		workFactor     float64
		fault          Fault
		expectedChecks []string
	}{
		"cpu":    {1.7, Fault{}, []string{"cpu_cost"}},
		"errors": {1, Fault{Kind: FaultErrors, Services: []string{"api"}, Rate: 0.05}, []string{"error_rate"}},
		"demand": {1, Fault{Kind: FaultTrafficSurge, Services: []string{"web"}, Factor: 1.7}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, system := t.Context(), startTestSystem(t, Settings{"autoscaler.enabled": false})
			fleetDirectory := filepath.Join(system.Directory, "fleet")
			testsupport.RequireValue(system.Record(ctx, 5*minute, fleetDirectory))
			policy := map[string]any{"min_bake": "5s", "signals": system.GetSignals(), "scenarios": []any{map[string]any{"name": "steady"}}}
			testsupport.RequireNoError(t, system.StartCluster(ctx, fleetDirectory, policy))
			change := map[string]any{"services": []string{"api"}, "set": Settings{"version": "v2"}, "rollout": []any{map[string]any{"budget": 1, "bake": "8s"}}}
			rollout := testsupport.RequireValue(system.PushChange(ctx, change, 60*minute))
			if rollout.Status != "complete" {
				t.Fatalf("the rollout is %+v; expected it to complete", rollout)
			}

			completedAt := time.Now()
			testsupport.RequireValue(system.Run(ctx, 5*minute))
			planted.fault.At = system.now + second
			system.Faults = append(system.Faults, planted.fault)
			testsupport.RequireNoError(t, system.scaleWork("api", planted.workFactor))
			end := time.Now().Add(time.Minute).Truncate(metricsPeriod).Add(4 * metricsPeriod)
			testsupport.RequireValue(system.Run(ctx, Duration(float64(time.Until(end))*float64(testSpeed))))
			system.recordRealTime(t, completedAt, fleetDirectory)

			var outcome api.Outcome
			testsupport.RequireNoError(t, system.CallTwin(ctx, new(any), "snapshot", "create", fleetDirectory))
			testsupport.RequireNoError(t, system.CallTwin(ctx, &outcome, "outcomes", rollout.ID))
			if len(outcome.Services) != 1 || outcome.Services[0].Utilization == nil {
				t.Fatalf("the outcome is %+v; expected a comparison of the utilization of api", outcome)
			}
			t.Logf("demand %.2f, utilization %+v, harms %+v", outcome.Services[0].DemandFactor, *outcome.Services[0].Utilization, outcome.Harms)
			var checks []string
			for _, harm := range outcome.Harms {
				checks = append(checks, harm.Check)
			}
			testsupport.AssertEqual(t, "checks with harm", checks, planted.expectedChecks)
		})
	}
}

// scaleWork changes the work of a request on the running servers of a service, without a config change.
func (s *System) scaleWork(name string, factor float64) error {
	scaled := s.services[slices.IndexFunc(s.services, func(candidate *service) bool { return candidate.Name == name })]
	scaled.program.MeanWork = Duration(factor * float64(scaled.program.MeanWork))
	for _, running := range scaled.selectHosts((*host).isListening) {
		if err := WriteJSON(filepath.Join(running.directory, appserver.ProgramFileName), scaled.program); err != nil {
			return err
		}
		running.signalReload()
	}
	return nil
}

// recordRealTime is Record whose samples from start on keep their real times, as the rollout's completion does. The earlier ones repeat the first.
func (s *System) recordRealTime(t *testing.T, start time.Time, fleetDirectory string) {
	step, end := time.Duration(sampleInterval), time.Now().Truncate(time.Duration(sampleInterval))
	const requests = "sum by (service) (rate(request_seconds_count[30s]))"
	queries := s.listQueries(minute)
	queries["host_cpu"], queries["request_rate"] = "clamp_max(rate(cpu_seconds_per_core_total[30s]), 1)", fmt.Sprintf("%s / %g", requests, s.Speed)
	queries["error_rate"] = "sum by (service) (rate(request_seconds_count{result='error'}[30s])) / " + requests
	var backfill bytes.Buffer
	for name, query := range queries {
		result, _, _, err := s.monitoring.client.QueryRange(t.Context(), query, prometheusv1.Range{Start: start.Truncate(step), End: end, Step: step})
		testsupport.RequireNoError(t, err)
		for _, series := range result.(model.Matrix) {
			series.Values = append(slices.Repeat(series.Values[:1], int(recordingDuration/step)+1-len(series.Values)), series.Values...)
		}
		appendRepeatedSamples(&backfill, name, result.(model.Matrix), end)
	}
	backfill.WriteString("# EOF\n")
	testsupport.RequireNoError(t, os.RemoveAll(filepath.Join(s.Directory, "backfill")))
	testsupport.RequireNoError(t, s.importBackfill(t.Context(), backfill.Bytes(), end, fleetDirectory))
}
