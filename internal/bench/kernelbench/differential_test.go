package kernelbench_test

import (
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/differential"
	"github.com/kobaltline/twin/internal/sim/sequential"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/simtest"
)

// generateReferenceInputs returns the reference fleet and changes of growing reach.
func generateReferenceInputs(b *testing.B) (*rehearsal.Fleet, []spec.Change) {
	b.Helper()
	generated, err := generator.Generate(b.Context(), generator.Options{
		HostCount: 40_000, ServiceCount: 3000, CallCount: 60_000, Seed: 1, End: time.Date(2027, 1, 8, 4, 0, 0, 0, time.UTC),
	})
	testsupport.RequireNoError(b, err)
	source, err := snapshot.New(generated.Fleet, nil)
	testsupport.RequireNoError(b, err)
	fleet, err := rehearsal.NewFleet(source)
	testsupport.RequireNoError(b, err)
	var changes []spec.Change
	for _, name := range []string{"safe", "slow-start", "hub-cheaper", "fleet-wide"} {
		change, err := spec.ParseChange(name, []byte(generated.Files["changes/"+name+".yaml"]))
		testsupport.RequireNoError(b, err)
		changes = append(changes, change)
	}
	// The worst case: the log is still used, but little of it can be reused.
	document := "name: tenth-of-fleet\nmultiply: {cpu_cost: 1.05}\nservices:\n"
	for index, name := range source.ServiceNames() {
		if index%10 == 0 {
			document += "- " + name + "\n"
		}
	}
	change, err := spec.ParseChange("tenth-of-fleet", []byte(document))
	testsupport.RequireNoError(b, err)
	return fleet, append(changes, change)
}

// BenchmarkDifferential times the candidate runs of all built-in scenarios in full and from their
// control logs, alternately, and requires equal results.
func BenchmarkDifferential(b *testing.B) {
	fleet, changes := generateReferenceInputs(b)
	buildModel := func(request engine.Request) sim.Model {
		model, err := fleet.BuildModel(request)
		testsupport.RequireNoError(b, err)
		return *model
	}
	_, noFaultLog, err := differential.Record(b.Context(), buildModel(engine.Request{SnapshotID: fleet.Snapshot.ID}), nil)
	testsupport.RequireNoError(b, err)
	for _, change := range changes {
		b.Run(change.Name, func(b *testing.B) {
			var totals differentialTotals
			for b.Loop() {
				totals = differentialTotals{}
				for _, source := range scenario.ListBuiltIn() {
					request, err := fleet.PlanCandidate(&change, &source)
					testsupport.RequireNoError(b, err)
					candidate := buildModel(request)
					request.Change = nil
					totals.measureScenario(b, noFaultLog, buildModel(request), candidate)
				}
			}
			b.ReportMetric(totals.controls.Seconds(), "controls-s")
			b.ReportMetric(totals.full.Seconds(), "full-s")
			b.ReportMetric(totals.differential.Seconds(), "differential-s")
			b.ReportMetric(totals.worstRatio, "worst-ratio")
			b.ReportMetric(float64(totals.logBytes)/1e6, "log-MB")
		})
	}
}

type differentialTotals struct {
	controls, full, differential time.Duration
	worstRatio                   float64
	logBytes                     int64
}

func (t *differentialTotals) measureScenario(b *testing.B, noFaultLog *differential.Log, control, candidate sim.Model) {
	b.Helper()
	start := time.Now()
	_, log, err := differential.Record(b.Context(), control, noFaultLog)
	testsupport.RequireNoError(b, err)
	t.controls, t.logBytes = t.controls+time.Since(start), t.logBytes+log.OwnSizeBytes()
	fullTime, differentialTime := timeCandidate(b, candidate, log)
	t.full, t.differential = t.full+fullTime, t.differential+differentialTime
	// The maximum of 50 single ratios is mostly noise, so a ratio over 1 uses the best of up to four timings.
	for repeat := 0; repeat < 3 && differentialTime > fullTime; repeat++ {
		nextFull, nextDifferential := timeCandidate(b, candidate, log)
		fullTime, differentialTime = min(fullTime, nextFull), min(differentialTime, nextDifferential)
	}
	t.worstRatio = max(t.worstRatio, differentialTime.Seconds()/fullTime.Seconds())
}

func timeCandidate(b *testing.B, candidate sim.Model, log *differential.Log) (fullTime, differentialTime time.Duration) {
	b.Helper()
	start := time.Now()
	expected, err := sequential.Run(b.Context(), candidate, sequential.Options{})
	testsupport.RequireNoError(b, err)
	fullTime = time.Since(start)
	actual, err := differential.Run(b.Context(), candidate, log)
	testsupport.RequireNoError(b, err)
	differentialTime = time.Since(start) - fullTime
	testsupport.RequireNoError(b, simtest.CompareResults(expected, actual))
	return fullTime, differentialTime
}
