package incidents_test

import (
	"cmp"
	"flag"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/sim"
)

var (
	recallServiceCount = flag.Int("scan-services", 0, "measure the recall of a scan on a busy fleet of this many services")
	recallLoopCount    = flag.Int("scan-loops", 30, "with -scan-services: the count of loops to plant")
	recallSeed         = flag.Uint64("scan-seed", 1, "with -scan-services: the seed of the fleet, and of the choice of services")
	keepsLoad          = flag.Bool("scan-keep-load", false, "with -scan-services: planted services keep their utilization and other settings")
	usesCluster        = flag.Bool("scan-cluster", false, "with -scan-services: scan on the cluster of TWIN_CONFIG, which must have no newer recording")
)

// platformSubstitutes holds, for a service of an incident, the settings that stand in for its fleet's platform settings.
// Those cannot be planted, because they would apply to all services. In slack-2021, removed hosts take about 20 minutes
// to return through the slow provisioner.
var platformSubstitutes = map[string]spec.Settings{"chat-web": {"startup_time": "15m", "repair.startup_grace": "30m"}}

// plantedLoop is an incident whose services are ordinary ones of a generated fleet.
type plantedLoop struct {
	directory string
	services  []string
	change    *spec.Change
	scenario  *spec.Scenario
}

func countInitialHosts(service *snapshot.Service) (count int) {
	for index := range service.Slots {
		if service.Slots[index].IsMember(0) {
			count++
		}
	}
	return count
}

// takeSimilarService removes from unused the first service whose host count is nearest to that of original, and
// returns it. A loop depends on its services' sizes: the load of a mass boot is proportional to their ratio.
func takeSimilarService(fleet *snapshot.Fleet, original *snapshot.Service, unused *[]int) int {
	measureDistance := func(service int) float64 {
		return math.Abs(math.Log(float64(countInitialHosts(&fleet.Services[service])) / float64(countInitialHosts(original))))
	}
	nearest := slices.MinFunc(*unused, func(a, b int) int { return cmp.Compare(measureDistance(a), measureDistance(b)) })
	*unused = slices.DeleteFunc(*unused, func(service int) bool { return service == nearest })
	return nearest
}

// plantCall adds call to fleet, and reduces the shares of the callee's other callers to make room for it.
func plantCall(fleet *snapshot.Fleet, call snapshot.Call) {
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
	slices.SortFunc(fleet.Calls, func(a, b snapshot.Call) int {
		return cmp.Or(a.Caller-b.Caller, a.Callee-b.Callee, cmp.Compare(a.Kind, b.Kind))
	})
}

// plantLoop gives some of the unused services the settings and the calls of an incident. They keep their hosts and
// their other calls.
func plantLoop(t *testing.T, fleet *snapshot.Fleet, current *incident, unused *[]int) plantedLoop {
	source, planted := current.buildSnapshot(t), plantedLoop{directory: current.directory, change: current.loadChange(t, "change.yaml")}
	var targets []int
	for index, service := range source.Services {
		targets = append(targets, takeSimilarService(fleet, &service, unused))
		target := &fleet.Services[targets[index]]
		settings := spec.Settings{}
		if *keepsLoad {
			maps.Copy(settings, fleet.Config.Services[target.Name])
		} else {
			target.Metrics = nil
			for sample, cpu := range target.CPU {
				target.CPU[sample] = min(cpu, 1) * service.CPU[0]
			}
		}
		maps.Copy(settings, source.Config.Services[service.Name])
		maps.Copy(settings, platformSubstitutes[service.Name])
		fleet.Config.Services[target.Name], planted.services = settings, append(planted.services, target.Name)
	}
	maps.Copy(fleet.Config.Keys, source.Config.Keys)
	for _, call := range source.Calls {
		call.Caller, call.Callee = targets[call.Caller], targets[call.Callee]
		plantCall(fleet, call)
	}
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

func buildRecallFleet(t *testing.T) (_ *rehearsal.Fleet, loops []plantedLoop) {
	generated, err := generator.Generate(t.Context(), generator.Options{
		Profile: generator.ProfileBusy, HostCount: *recallServiceCount * 40 / 3, ServiceCount: *recallServiceCount,
		CallCount: *recallServiceCount * 20, Seed: *recallSeed, End: time.Date(2026, 1, 1, 18, 0, 0, 0, time.UTC),
	})
	checkError(t, err)
	unused := rand.New(rand.NewPCG(*recallSeed, 0)).Perm(len(generated.Services))
	var changes []*spec.Change
	for index := range *recallLoopCount {
		planted := plantLoop(t, &generated.Fleet, &incidents[index%len(incidents)], &unused)
		loops, changes = append(loops, planted), append(changes, planted.change)
	}
	return newFleet(t, deployChanges(generated.Fleet, changes...)), loops
}

// lastingHarm is what a scenario still does to services from ten minutes after its first fault.
type lastingHarm struct {
	// outageSeconds is the length of an outage that fails as many requests, in the worst service.
	outageSeconds            int
	repairCount, resizeCount int
}

// measureLastingHarm executes a scenario in full, without code of the scan. It subtracts the harm of the run without
// faults, unless that is the scenario.
func measureLastingHarm(t *testing.T, fleet *rehearsal.Fleet, faultFree *model.Result, source *spec.Scenario, services ...string) (harm lastingHarm) {
	request, err := fleet.PlanCandidate(nil, source)
	checkError(t, err)
	signs, startTime := map[*model.Result]int{faultFree: 1}, sim.Time(0)
	if len(request.Faults) > 0 {
		result, err := rehearsal.ReferenceExecutor.ExecuteRun(t.Context(), fleet, request.RunSpec)
		checkError(t, err)
		signs, startTime = map[*model.Result]int{result: 1, faultFree: -1}, sim.Time(request.Faults[0].At+request.Faults[0].Duration+10*spec.Minute)
	}
	for _, name := range services {
		service, _ := fleet.Snapshot.FindService(name)
		errorRateSum := 0.0
		for result, sign := range signs {
			report := fleet.Prepared.DecodeService(service, result.GetRecords(service))
			for _, span := range report.Spans[(startTime+model.SpanLength-1)/model.SpanLength:] {
				errorRateSum += float64(int64(sign)*span.FailedRequests) / float64(max(span.Requests, 1))
			}
			for _, activity := range report.Activities {
				if activity.Time >= startTime && strings.HasPrefix(activity.Kind.String(), "repair.") {
					harm.repairCount += sign * activity.HostCount
				} else if activity.Time >= startTime && strings.HasPrefix(activity.Kind.String(), "autoscaler.") {
					harm.resizeCount += sign
				}
			}
		}
		harm.outageSeconds = max(harm.outageSeconds, int(errorRateSum*spec.Duration(model.SpanLength).Standard().Seconds()))
	}
	return harm
}

func (h lastingHarm) isSubstantial() bool {
	return h.outageSeconds >= 60 || h.repairCount >= 8 || h.resizeCount >= 16
}

func scanOnCluster(t *testing.T, fleet *rehearsal.Fleet, service string, onProgress func(api.Scan)) api.Scan {
	cluster, err := client.NewFromEnvironment()
	checkError(t, err)
	defer cluster.Close()
	_, err = cluster.UploadSnapshot(t.Context(), fleet.Snapshot)
	checkError(t, err)
	scan, err := cluster.RunScan(t.Context(), api.ScanRequest{Service: service, TimeLimitSeconds: scanTimeLimit.Seconds()}, onProgress)
	checkError(t, err)
	if scan.Snapshot != fleet.Snapshot.ID {
		t.Fatalf("the cluster scanned snapshot %s: expected %s", scan.Snapshot, fleet.Snapshot.ID)
	}
	return scan
}

// newProgressLogger returns a function that logs a scan's progress every five seconds.
func newProgressLogger(t *testing.T) func(api.Scan) {
	const intervalSeconds = 5
	startTime, nextSeconds := cpumeter.ReadProcessTime(), 0.0
	return func(scan api.Scan) {
		if scan.ElapsedSeconds < nextSeconds && scan.Status == api.SearchRunning {
			return
		}
		nextSeconds = scan.ElapsedSeconds + intervalSeconds
		fixCounts := map[api.RehearsalStatus]int{}
		for _, finding := range scan.Findings {
			fixCounts[cmp.Or(finding.FixStatus, "none")]++
		}
		t.Logf("%s after %.0f s and %.0f core-seconds of this process: %d probed, %d findings, fixes %v", scan.Status,
			scan.ElapsedSeconds, (cpumeter.ReadProcessTime() - startTime).Seconds(), scan.ProbedCount, len(scan.Findings), fixCounts)
	}
}

// TestScanRecall measures how many planted loops a scan finds, and checks that each finding reproduces.
func TestScanRecall(t *testing.T) {
	if *recallServiceCount == 0 {
		t.Skip("needs -scan-services")
	}
	fleet, loops := buildRecallFleet(t)
	runScan, logProgress := scanFleet, newProgressLogger(t)
	if *usesCluster {
		runScan = scanOnCluster
	}
	scan := runScan(t, fleet, "", logProgress)
	logProgress(scan)
	faultFree, err := rehearsal.ReferenceExecutor.ExecuteRun(t.Context(), fleet, model.RunSpec{})
	checkError(t, err)
	for _, finding := range scan.Findings {
		t.Logf("%g %v: %s: %v %v. %s (%s) %s", finding.Score, finding.Services, finding.Scenario.Description,
			finding.Chain, finding.Reasons, finding.FixDescription, finding.FixStatus, finding.FixFailure)
		policy := reparseDocument(t, map[string]any{"scenarios": []spec.Scenario{finding.Scenario}}, spec.ParsePolicy)
		if harm := measureLastingHarm(t, fleet, faultFree, &policy.Scenarios[0], finding.Service); !harm.isSubstantial() {
			t.Errorf("the scenario of %s does the lasting harm %+v: expected %+v", finding.Service, harm, finding.Harm)
		}
	}
	foundCount := 0
	for _, planted := range loops {
		rank := slices.IndexFunc(scan.Findings, func(finding api.Finding) bool { return slices.Contains(planted.services, finding.Service) })
		if rank >= 0 {
			foundCount++
			t.Logf("%s in %v: rank %d", planted.directory, planted.services, rank+1)
			continue
		}
		t.Logf("%s in %v: not found; its own scenario does the lasting harm %+v",
			planted.directory, planted.services, measureLastingHarm(t, fleet, faultFree, planted.scenario, planted.services...))
	}
	t.Logf("found %d of %d planted loops in %.0f s", foundCount, len(loops), scan.ElapsedSeconds)
}
