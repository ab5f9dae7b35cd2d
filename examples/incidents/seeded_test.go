package incidents_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

var variantCount = flag.Uint64("variant-seeds", 3, "the number of other recordings of each incident")

// drawRecording returns the incident's fleet with other telemetry: each service is up to 3% more or less busy, and each sample up to 5%.
func (i *incident) drawRecording(t *testing.T, seed uint64) *rehearsal.Fleet {
	recording, random := i.buildSnapshot(t).Fleet, rand.New(rand.NewPCG(seed, 43))
	recording.Services = slices.Clone(recording.Services)
	for index := range recording.Services {
		service, factor := &recording.Services[index], 0.97+0.06*random.Float64()
		service.CPU = slices.Clone(service.CPU)
		for sample, cpu := range service.CPU {
			service.CPU[sample] = uint16(min(float64(cpu)*factor*(0.95+0.1*random.Float64()), snapshot.CPUScale))
		}
	}
	built, err := snapshot.New(recording, nil)
	checkError(t, err)
	fleet, err := rehearsal.NewFleet(built)
	checkError(t, err)
	return fleet
}

func TestOnAnyRecordingTheChangeFailsAndTheFixDoesNot(t *testing.T) {
	forEachIncident(t, func(t *testing.T, current *incident) {
		scenarios, err := spec.LoadScenarios(filepath.Join(current.directory, "scenario.yaml"))
		checkError(t, err)
		for seed := range *variantCount {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				fleet := current.drawRecording(t, seed)
				for file, expected := range map[string]verdict.Result{"change.yaml": verdict.Fail, "fix.yaml": verdict.Pass} {
					outcome, err := rehearsal.Executor{}.Evaluate(t.Context(), fleet, current.loadChange(t, file), &scenarios[0])
					checkError(t, err)
					if result := outcome.Verdict; result.Result != expected {
						t.Errorf("%s has the result %s, with the estimate %+v; expected %s", file, result.Result, result.Estimate, expected)
					}
				}
			})
		}
	})
}

// The backoff prolongs the outage a little, which on about one recording in twenty exceeds the margin of error_spike.
func TestTheBackoffOfGoogleCloud2025PassesOnAnotherRecording(t *testing.T) {
	forEachIncident(t, func(t *testing.T, current *incident) {
		if filepath.Base(current.directory) != "google-cloud-2025" {
			return
		}
		scenarios, err := spec.LoadScenarios(filepath.Join(current.directory, "scenario.yaml"))
		checkError(t, err)
		outcome, err := rehearsal.Executor{}.Evaluate(t.Context(), current.drawRecording(t, 18), current.loadChange(t, "fix.yaml"), &scenarios[0])
		checkError(t, err)
		isFailed := outcome.Verdict.Result == verdict.Fail
		if isFailed && !slices.ContainsFunc(outcome.Verdict.Violations, func(violation verdict.Violation) bool { return violation.Check == "error_spike" }) {
			t.Fatalf("the fix has the violations %+v; expected error_spike among them", outcome.Verdict.Violations)
		}
		knownbug.Expect(t, "backoff-fix-fails-on-some-recordings", isFailed, "the fix violates error_spike")
	})
}
