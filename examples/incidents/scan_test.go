package incidents_test

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/search"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/test/testsupport"
)

var (
	recallServiceCount = flag.Int("scan-services", 0, "measure the recall of a scan on a busy fleet of this many services")
	recallLoopCount    = flag.Int("scan-loops", 30, "with -scan-services: the count of loops to plant")
	recallSeed         = flag.Uint64("scan-seed", 1, "with -scan-services: the seed of the fleet, and of the choice of services")
	copiesLoad         = flag.Bool("scan-copy-load", false, "with -scan-services: give planted services the utilization and only the settings of their incident")
	scanTimeLimit      = flag.Duration("scan-time-limit", search.DefaultScanTimeLimit, "the time limit of each scan")
)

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
	current := &incidents[slices.IndexFunc(incidents, func(candidate incident) bool { return candidate.directory == "slack-2022" })]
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

// plantedLoop is an incident whose services are ordinary ones of a generated fleet.
type plantedLoop struct {
	directory string
	services  []string
	change    *spec.Change
	scenario  *spec.Scenario
}

// plantLoop gives the first of the unused services the settings and the calls of an incident. They keep their
// hosts and their other calls.
func plantLoop(t *testing.T, fleet *snapshot.Fleet, current *incident, unused []int) plantedLoop {
	source, planted := current.buildSnapshot(t), plantedLoop{directory: current.directory, change: current.loadChange(t, "change.yaml")}
	for index, service := range source.Services {
		target := &fleet.Services[unused[index]]
		name := target.Name
		if *copiesLoad {
			fleet.Config.Services[name], target.Metrics = nil, nil
			for sample, cpu := range target.CPU {
				target.CPU[sample] = min(cpu, 1) * service.CPU[0]
			}
		}
		fleet.Config.Services[name] = spec.Edit{Set: fleet.Config.Services[name]}.Override(spec.Edit{Set: source.Config.Services[service.Name]}).Set
		planted.services = append(planted.services, name)
	}
	maps.Copy(fleet.Config.Keys, source.Config.Keys)
	for _, call := range source.Calls {
		call.Caller, call.Callee = unused[call.Caller], unused[call.Callee]
		fleet.Calls = slices.DeleteFunc(fleet.Calls, func(other snapshot.Call) bool {
			return other.Caller == call.Caller && other.Callee == call.Callee && other.Kind == call.Kind
		})
		for index := range fleet.Calls {
			if other := &fleet.Calls[index]; other.Callee == call.Callee && call.Kind != snapshot.CallBoot {
				other.Share = max(1, other.Share*(spec.One-call.Share*99/100)/spec.One)
			}
		}
		call.Share = call.Share * 98 / 100
		fleet.Calls = append(fleet.Calls, call)
	}
	slices.SortFunc(fleet.Calls, func(a, b snapshot.Call) int {
		return cmp.Or(a.Caller-b.Caller, a.Callee-b.Callee, cmp.Compare(a.Kind, b.Kind))
	})
	scenarios, err := spec.LoadScenarios(filepath.Join(current.directory, "scenario.yaml"))
	checkError(t, err)
	renameService := func(services spec.ServiceSet) {
		index, _ := source.FindService(services.Names[0])
		services.Names[0] = planted.services[index]
	}
	renameService(planted.change.Services)
	planted.scenario = &scenarios[0]
	for _, fault := range planted.scenario.Faults {
		renameService(fault.Services)
	}
	return planted
}

// measureLastingHarm executes the incident's own scenario, without code of the scan. It returns the highest error rate in a
// span without idle capacity, and the count of repairs, in the planted services. Both count from 40 minutes after the
// latest start of any incident's faults.
func measureLastingHarm(t *testing.T, fleet *rehearsal.Fleet, planted plantedLoop) (errorRate float64, repairCount int) {
	request, err := fleet.PlanCandidate(nil, planted.scenario)
	checkError(t, err)
	result, err := rehearsal.Executor{}.ExecuteRun(t.Context(), fleet, request.RunSpec)
	checkError(t, err)
	const startTime = sim.Time(100 * spec.Minute)
	for _, name := range planted.services {
		service, _ := fleet.Snapshot.FindService(name)
		report := fleet.Prepared.DecodeService(service, result.GetRecords(service))
		for _, span := range report.Spans[startTime/model.SpanLength:] {
			if span.Utilization == 0 || span.Utilization >= spec.One*98/100 {
				errorRate = max(errorRate, float64(span.FailedRequests)/float64(max(span.Requests, 1)))
			}
		}
		for _, activity := range report.Activities {
			if activity.Time >= startTime && strings.HasPrefix(activity.Kind.String(), "repair.") {
				repairCount += activity.HostCount
			}
		}
	}
	return errorRate, repairCount
}

// TestScanRecall is a measurement. Other telemetry and platform settings can leave a planted loop without effect, so
// it is confirmed only if its scenario does lasting harm.
func TestScanRecall(t *testing.T) {
	if *recallServiceCount == 0 {
		t.Skip("needs -scan-services")
	}
	generated, err := generator.Generate(t.Context(), generator.Options{
		Profile: generator.ProfileBusy, HostCount: *recallServiceCount * 40 / 3, ServiceCount: *recallServiceCount,
		CallCount: *recallServiceCount * 20, Seed: *recallSeed, End: time.Date(2026, 1, 1, 18, 0, 0, 0, time.UTC),
	})
	checkError(t, err)
	source := &generated.Fleet
	unused := slices.DeleteFunc(rand.New(rand.NewPCG(*recallSeed, 0)).Perm(len(source.Services)), func(service int) bool {
		return len(source.Services[service].Slots) < 8 || len(source.Services[service].Slots) > 100
	})
	var loops []plantedLoop
	var changes []*spec.Change
	for index := range *recallLoopCount {
		planted := plantLoop(t, source, &incidents[index%len(incidents)], unused)
		loops, changes, unused = append(loops, planted), append(changes, planted.change), unused[len(planted.services):]
	}
	fleet := newFleet(t, deployChanges(*source, changes...))
	startTime, phaseEnds := cpumeter.ReadProcessTime(), map[string][2]int{}
	scan := scanFleet(t, fleet, "", func(scan api.Scan) {
		phase := "1 probes"
		if slices.ContainsFunc(scan.Findings, func(finding api.Finding) bool { return finding.Fix != nil && finding.FixStatus != api.StatusIncomplete }) {
			phase = "4 rehearsals"
		} else if slices.ContainsFunc(scan.Findings, func(finding api.Finding) bool { return finding.Fix != nil }) {
			phase = "3 fixes"
		} else if len(scan.Findings) > 0 {
			phase = "2 findings"
		}
		phaseEnds[phase] = [2]int{int(scan.ElapsedSeconds), int((cpumeter.ReadProcessTime() - startTime).Seconds())}
	})
	counts := map[string]int{}
	for _, finding := range scan.Findings {
		counts["fix "+cmp.Or(string(finding.FixStatus), "none")]++
		t.Logf("%g %v: %s: %v %v %+v. %s (%s)", finding.Score, finding.Services, finding.Scenario.Description,
			finding.Chain, finding.Reasons, finding.Harm, finding.FixDescription, finding.FixStatus)
	}
	for _, planted := range loops {
		rank := slices.IndexFunc(scan.Findings, func(finding api.Finding) bool { return slices.Contains(planted.services, finding.Service) })
		errorRate, repairCount := measureLastingHarm(t, fleet, planted)
		counts[fmt.Sprintf("confirmed=%t found=%t", errorRate >= 0.1 || repairCount >= 50, rank >= 0)]++
		t.Logf("%s in %v: errors %.2f, repairs %d, rank %d", planted.directory, planted.services, errorRate, repairCount, rank+1)
	}
	t.Logf("%s in %.0f s; probed %d services; %d findings; [seconds core-seconds] at the end of each phase: %v; %v",
		scan.Status, scan.ElapsedSeconds, scan.ProbedCount, len(scan.Findings), phaseEnds, counts)
}
