package incidents_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/search"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

var scanTimeLimit = flag.Duration("scan-time-limit", search.DefaultScanTimeLimit, "the time limit of each scan")

func findIncident(directory string) *incident {
	return &incidents[slices.IndexFunc(incidents, func(candidate incident) bool { return candidate.directory == directory })]
}

func newFleet(t *testing.T, source snapshot.Fleet) *rehearsal.Fleet {
	t.Helper()
	built, err := snapshot.New(source, nil)
	checkError(t, err)
	fleet, err := rehearsal.NewFleet(built)
	checkError(t, err)
	return fleet
}

// deployChanges returns a copy of fleet whose config has the values that changes set.
func deployChanges(fleet snapshot.Fleet, changes ...*spec.Change) snapshot.Fleet {
	fleet.Config.Services = maps.Clone(fleet.Config.Services)
	for _, change := range changes {
		name := change.Services.Names[0]
		fleet.Config.Services[name] = spec.Edit{Set: fleet.Config.Services[name]}.Override(change.GetEdit(name, "")).Set
	}
	return fleet
}

func scanFleet(t *testing.T, fleet *rehearsal.Fleet, service string, onProgress func(api.Scan)) api.Scan {
	runner, closeRunner := search.NewLocalRunner(fleet, search.NewLocalCache())
	defer closeRunner()
	return search.Scan(t.Context(), runner, search.ScanOptions{
		Initial:   api.Scan{Service: service, SearchState: search.NewState(fleet.Snapshot.ID)},
		Scenarios: scenario.ListBuiltIn(), TimeLimit: *scanTimeLimit,
		OnProgress: func(scan api.Scan, _ search.ScanCheckpoint) { onProgress(scan) },
	})
}

// reparseDocument returns what a user gets who saves the JSON of document in a file.
func reparseDocument[T any](t *testing.T, document any, parse func(string, []byte) (T, error)) T {
	t.Helper()
	encoded, err := json.Marshal(document)
	checkError(t, err)
	parsed, err := parse("document.json", encoded)
	checkError(t, err)
	return parsed
}

func listFailedScenarios(t *testing.T, fleet *rehearsal.Fleet, change *spec.Change, scenarios []spec.Scenario) (names []string) {
	t.Helper()
	outcomes, err := rehearsal.ReferenceExecutor.Rehearse(t.Context(), fleet, new(reparseDocument(t, change, spec.ParseChange)), scenarios, nil)
	checkError(t, err)
	for _, outcome := range outcomes {
		if outcome.Verdict.Result != verdict.Pass {
			names = append(names, outcome.Verdict.Scenario)
		}
	}
	return names
}

func TestScanFindsEachIncidentWithAFix(t *testing.T) {
	forEachIncident(t, func(t *testing.T, current *incident) {
		change := current.loadChange(t, "change.yaml")
		fleet := newFleet(t, deployChanges(current.buildSnapshot(t).Fleet, change))
		scan := scanFleet(t, fleet, change.Services.Names[0], func(api.Scan) {})
		if scan.Status != api.SearchComplete || len(scan.Findings) != 1 || scan.Findings[0].Fix == nil {
			t.Fatalf("the scan is %+v: expected one finding with a fix", scan)
		}
		finding := scan.Findings[0]
		t.Logf("%s: %v. %s (%s)", finding.Scenario.Description, finding.Chain, finding.FixDescription, finding.FixStatus)
		policy := reparseDocument(t, map[string]any{"scenarios": []spec.Scenario{finding.Scenario}}, spec.ParsePolicy)
		outcome, err := rehearsal.ReferenceExecutor.Evaluate(t.Context(), fleet, finding.Fix, &policy.Scenarios[0])
		checkError(t, err)
		isReproduced := slices.ContainsFunc(outcome.Verdict.Weaknesses, func(weakness verdict.Weakness) bool {
			return slices.Contains(finding.Services, weakness.Service)
		})
		if !isReproduced || outcome.Verdict.Result != verdict.Pass {
			t.Errorf("the finding's scenario gives %+v: expected a pass, and a weakness in %v", outcome.Verdict, finding.Services)
		}
		if failed := listFailedScenarios(t, fleet, finding.Fix, scenario.ListBuiltIn()); (len(failed) == 0) != (finding.FixStatus == api.StatusPass) {
			t.Errorf("fix_status is %s, and the fix fails %v", finding.FixStatus, failed)
		}
	})
}

func TestScanFindsNothingAfterEachFix(t *testing.T) {
	// Their fixes remove one trigger. A mass restart still starts the loop.
	stillLatent := []string{"slack-2022", "buildkite-2016"}
	forEachIncident(t, func(t *testing.T, current *incident) {
		fleet := newFleet(t, deployChanges(current.buildSnapshot(t).Fleet, current.loadChange(t, "fix.yaml")))
		scan := scanFleet(t, fleet, "", func(api.Scan) {})
		if scan.Status != api.SearchComplete || (len(scan.Findings) > 0) != slices.Contains(stillLatent, current.directory) {
			t.Errorf("the scan is %+v", scan)
		}
	})
}

func TestScanContinuesFromEachCheckpoint(t *testing.T) {
	current := findIncident("slack-2022")
	fleet := newFleet(t, current.buildSnapshot(t).Fleet)
	runner, closeRunner := search.NewLocalRunner(fleet, search.NewLocalCache())
	defer closeRunner()
	var taskCount atomic.Int64
	countingRunner := runner
	countingRunner.RunTask = func(ctx context.Context, task search.Task) (search.Result, error) {
		taskCount.Add(1)
		return runner.RunTask(ctx, task)
	}
	var checkpoints [][]byte
	options := search.ScanOptions{Initial: api.Scan{SearchState: search.NewState(fleet.Snapshot.ID)}, Scenarios: scenario.ListBuiltIn()[:2]}
	options.OnProgress = func(scan api.Scan, checkpoint search.ScanCheckpoint) {
		checkpoints = append(checkpoints, testsupport.RequireValue(json.Marshal([]any{scan, checkpoint})))
	}
	expected := search.Scan(t.Context(), runner, options)
	if len(expected.Findings) == 0 {
		t.Fatalf("the scan is %+v: expected a finding", expected)
	}
	for index, encoded := range checkpoints {
		continued := search.ScanOptions{Scenarios: options.Scenarios, OnProgress: func(api.Scan, search.ScanCheckpoint) {}}
		checkError(t, json.Unmarshal(encoded, &[]any{&continued.Initial, &continued.Checkpoint}))
		taskCount.Store(0)
		actual := search.Scan(t.Context(), countingRunner, continued)
		actual.StartedAt, actual.ElapsedSeconds = expected.StartedAt, expected.ElapsedSeconds
		testsupport.AssertEqual(t, fmt.Sprint("scan from checkpoint ", index),
			string(testsupport.RequireValue(json.Marshal(actual))), string(testsupport.RequireValue(json.Marshal(expected))))
	}
	testsupport.AssertEqual(t, "task count after the last checkpoint", taskCount.Load(), 0)
}

func TestScanKeepsALoopThatBringsDownItsOwnDependency(t *testing.T) {
	cause, victim := findIncident("azure-2012"), findIncident("buildkite-2016")
	fleet := deployChanges(cause.buildSnapshot(t).Fleet, cause.loadChange(t, "change.yaml"))
	plantServices(&fleet, new(deployChanges(victim.buildSnapshot(t).Fleet, victim.loadChange(t, "change.yaml"))))
	// These close the cycle compute-node, certificates, ci-site, tenant-portal.
	for _, names := range [][2]string{{"certificates", "ci-site"}, {"ci-site", "tenant-portal"}} {
		call := snapshot.Call{Share: spec.One / 10, CallerFraction: spec.One}
		call.Caller, _ = fleet.FindService(names[0])
		call.Callee, _ = fleet.FindService(names[1])
		plantCall(&fleet, call)
	}
	scan := scanFleet(t, newFleet(t, fleet), "compute-node", func(api.Scan) {})
	if !slices.ContainsFunc(scan.Findings, func(finding api.Finding) bool { return finding.Service == "compute-node" }) {
		t.Errorf("the scan is %+v: expected a finding in compute-node", scan)
	}
}
