package model_test

import (
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

const goldenPath = "testdata/golden.txt"

var updateGolden = flag.Bool("update", false, "rewrite "+goldenPath+" after raising snapshot.ModelVersion")

// listTraceDigests covers the model and the stock controllers: traces and metric records.
func listTraceDigests(t *testing.T) (lines []string) {
	const runCount, runsPerLine = 200, 20
	var firstSeeds []uint64
	for first := uint64(0); first < runCount; first += runsPerLine {
		firstSeeds = append(firstSeeds, first)
	}
	for _, first := range append(firstSeeds, firstMachineSeed, firstMachineSeed+runsPerLine) {
		hasher := sha256.New()
		for seed := first; seed < first+runsPerLine; seed++ {
			fleet, runSpec := drawRun(t, seed)
			run := fleet.executeRun(runSpec)
			hasher.Write(run.Digest[:])
			for service := range fleet.Snapshot.Services {
				fmt.Fprint(hasher, fleet.DecodeService(service, run.GetRecords(service)))
			}
		}
		lines = append(lines, fmt.Sprintf("%x random runs from seed %d", hasher.Sum(nil), first))
	}
	return lines
}

// listVerdictDigests covers the verdict rules, on the example incidents.
func listVerdictDigests(t *testing.T) (lines []string) {
	scenarioPaths, err := filepath.Glob("../../examples/incidents/*/scenario.yaml")
	checkError(t, err)
	for _, path := range scenarioPaths {
		directory := filepath.Dir(path)
		source, _, err := snapshot.Build(t.Context(), directory)
		checkError(t, err)
		fleet, err := rehearsal.NewFleet(source)
		checkError(t, err)
		scenarios, err := spec.LoadScenarios(path)
		checkError(t, err)
		if filepath.Base(directory) == "slow-start" {
			scenarios = append(scenarios, scenario.ListBuiltIn()...) // These also cover varied replicates and pushes.
		}
		for _, file := range []string{"change.yaml", "fix.yaml"} {
			change, err := spec.LoadChange(filepath.Join(directory, file))
			checkError(t, err)
			executor := rehearsal.Executor{Options: rehearsal.ReferenceExecutor.Options}
			outcomes, err := executor.Rehearse(t.Context(), fleet, &change, scenarios, nil)
			checkError(t, err)
			var verdicts []verdict.Verdict
			for _, outcome := range outcomes {
				outcome.Verdict.ModelVersion = 0
				verdicts = append(verdicts, outcome.Verdict)
			}
			encoded, err := json.Marshal(verdicts)
			checkError(t, err)
			lines = append(lines, fmt.Sprintf("%x verdict of %s/%s", sha256.Sum256(encoded), filepath.Base(directory), file))
		}
	}
	return lines
}

// A saved verdict never changes, so any change in behavior needs a new model version.
func TestGoldenDigests(t *testing.T) {
	header := fmt.Sprintf("model version %d\n", model.Version)
	actual := header + strings.Join(append(listTraceDigests(t), listVerdictDigests(t)...), "\n") + "\n"
	expected, _ := os.ReadFile(goldenPath) // Deleting the file allows new digests for a version that is not released.
	switch {
	case actual == string(expected):
	case *updateGolden && !strings.HasPrefix(string(expected), header):
		checkError(t, os.WriteFile(goldenPath, []byte(actual), 0o644))
	default:
		t.Errorf("the digests differ from %s. If the behavior changed on purpose, raise snapshot.ModelVersion and run\n"+
			"  go test ./internal/model -run TestGoldenDigests -update\nactual:\n%sexpected:\n%s", goldenPath, actual, expected)
	}
}
