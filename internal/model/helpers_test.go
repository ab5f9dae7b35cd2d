package model_test

import (
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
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

func (f testFleet) newSimulation(runSpec model.RunSpec, options model.Options) sim.Simulation {
	f.t.Helper()
	simulation, err := model.NewSimulation(f.Prepared, runSpec, options)
	checkError(f.t, err)
	return simulation
}

// testRun is a finished run. Only executeRun collects its messages.
type testRun struct {
	testFleet
	*model.Result
	eventCount int64
	messages   []model.Message
}

func (f testFleet) executeSimulation(simulation sim.Simulation) testRun {
	f.t.Helper()
	outcome, err := sequential.Execute(simulation, nil)
	checkError(f.t, err)
	result, err := model.BuildResult(f.Prepared, outcome)
	checkError(f.t, err)
	return testRun{testFleet: f, Result: result, eventCount: outcome.EventCount}
}

func (f testFleet) executeRun(runSpec model.RunSpec) testRun {
	f.t.Helper()
	var messages []model.Message
	addMessage := func(message model.Message) { messages = append(messages, message) }
	run := f.executeSimulation(f.newSimulation(runSpec, model.Options{OnMessage: addMessage}))
	if run.Failure != nil {
		f.t.Fatal(run.Failure)
	}
	run.messages = messages
	return run
}

// deriveFleet returns the fleet after the pushes.
func (f testFleet) deriveFleet(mix snapshot.Mix) testFleet {
	f.t.Helper()
	source, err := f.Snapshot.DeriveMix(mix)
	checkError(f.t, err)
	derived, err := f.Derive(source)
	checkError(f.t, err)
	return testFleet{derived, f.t}
}

func (f testFleet) injectFaults(faults ...model.Fault) testRun {
	f.t.Helper()
	return f.executeRun(model.RunSpec{Faults: faults})
}

func (r testRun) getReport(service string) model.ServiceReport {
	index := r.findServices(service)[0]
	return r.DecodeService(index, r.GetRecords(index))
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
