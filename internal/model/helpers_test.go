package model_test

import (
	"testing"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/sequential"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

const (
	minute = spec.Minute
	hour   = spec.Hour
)

// testFleet is a prepared snapshot whose services are addressed by name.
type testFleet struct {
	*model.Prepared
	t testing.TB
}

func newTestFleet(t testing.TB, description snapshottest.Fleet) testFleet {
	t.Helper()
	return prepareFleet(t, snapshottest.New(t, description))
}

func prepareFleet(t testing.TB, source *snapshot.Snapshot) testFleet {
	t.Helper()
	prepared, err := model.Prepare(source)
	checkError(t, err)
	return testFleet{Prepared: prepared, t: t}
}

func (f testFleet) findServices(names ...string) []int {
	f.t.Helper()
	var indexes []int
	for _, name := range names {
		index, isFound := f.Snapshot.FindService(name)
		if !isFound {
			f.t.Fatalf("no service %q", name)
		}
		indexes = append(indexes, index)
	}
	return indexes
}

func (f testFleet) buildModel(runSpec model.RunSpec) *sim.Model {
	f.t.Helper()
	built, err := model.New(f.Prepared, runSpec, controllers.NewSet())
	checkError(f.t, err)
	return built
}

// testRun is a finished run with all of its messages.
type testRun struct {
	testFleet
	*sim.Result
	events []sim.Event
}

func (f testFleet) executeModel(built *sim.Model) testRun {
	f.t.Helper()
	run := testRun{testFleet: f}
	options := sequential.Options{OnEvent: func(event sim.Event) error {
		run.events = append(run.events, event)
		return nil
	}}
	var err error
	if run.Result, err = sequential.Run(f.t.Context(), *built, options); err != nil {
		f.t.Fatal(err)
	}
	if run.Failure != nil {
		f.t.Fatal(run.Failure)
	}
	return run
}

func (f testFleet) executeRun(runSpec model.RunSpec) testRun {
	f.t.Helper()
	return f.executeModel(f.buildModel(runSpec))
}

func (f testFleet) injectFaults(faults ...model.Fault) testRun {
	f.t.Helper()
	return f.executeRun(model.RunSpec{Faults: faults})
}

func (r testRun) getReport(service string) model.ServiceReport {
	index := r.findServices(service)[0]
	return r.DecodeService(index, model.ServiceRecords(r.LPs[index].Records))
}

func (r testRun) getRollout() model.RolloutOutcome {
	return model.DecodeRollout(r.LPs[r.GetDistributorLP()].Records)
}

func (r testRun) getSpan(service string, at spec.Duration) model.SpanMetrics {
	return r.getReport(service).Spans[sim.Time(at)/model.SpanLength]
}

func (r testRun) getErrorRate(service string, at spec.Duration) float64 {
	span := r.getSpan(service, at)
	return float64(span.FailedRequests) / float64(span.Requests)
}

func (r testRun) getHostCount(service string, at spec.Duration) float64 {
	return float64(r.getSpan(service, at).HostTicks) / float64(model.SpanLength/model.TickLength)
}

func (r testRun) listActivities(service string, kind model.RecordKind) []model.Activity {
	var activities []model.Activity
	for _, activity := range r.getReport(service).Activities {
		if activity.Kind == kind {
			activities = append(activities, activity)
		}
	}
	return activities
}

func (r testRun) countHosts(service string, kind model.RecordKind) (hostCount int) {
	for _, activity := range r.listActivities(service, kind) {
		hostCount += activity.HostCount
	}
	return hostCount
}

func parseChange(t testing.TB, text string) *spec.Change {
	t.Helper()
	change, err := spec.ParseChange("change.yaml", []byte(text))
	checkError(t, err)
	return &change
}

func expectBetween[T ~int | ~int64 | ~float64](t testing.TB, name string, actual, lowest, highest T) {
	t.Helper()
	if isWithin := actual >= lowest && actual <= highest; !isWithin {
		t.Errorf("%s is %v: expected %v to %v", name, actual, lowest, highest)
	}
}

func checkError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
