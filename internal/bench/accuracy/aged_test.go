package accuracy

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/bench/accuracy/oracle"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

var (
	agedSeed       = flag.Uint64("aged.seed", 813500, "seed of the fleet of BenchmarkAgedFleet")
	agedPushCount  = flag.Int("aged.pushes", 1000, "pushes of BenchmarkAgedFleet")
	replacesSpares = flag.Bool("aged.replace-spares", true, "give the fleet of BenchmarkAgedFleet a spare for each one that its pushes occupy")
)

// agedFleet is a generated fleet with completed pushes.
type agedFleet struct {
	benchmark
	t      testing.TB
	pushes []snapshot.Push
	// recorded has no pushes and no added spares.
	recorded *rehearsal.Fleet
}

func newAgedFleet(t testing.TB, options generator.Options) *agedFleet {
	recorded := testsupport.RequireValue(generateFleet(t.Context(), options, 0))
	executor := rehearsal.Executor{Cache: rehearsal.NewControlCache(minCacheBytes)}
	return &agedFleet{benchmark: benchmark{fleet: recorded, scenarios: scenario.ListBuiltIn(), executor: executor}, t: t, recorded: recorded}
}

// deriveFleet returns the fleet with its pushes and spareCount further spares.
func (f *agedFleet) deriveFleet(spareCount int) *rehearsal.Fleet {
	source := f.recorded.Snapshot.Fleet
	source.Spares = slices.Clone(source.Spares)
	for index := range spareCount {
		source.Spares = append(source.Spares, snapshot.Host{Name: fmt.Sprintf("spare-added-%05d", index), Zone: index % len(source.Zones), Capacity: spec.One})
	}
	recording := testsupport.RequireValue(snapshot.New(source, nil))
	return testsupport.RequireValue(rehearsal.NewFleet(testsupport.RequireValue(recording.DeriveMix(snapshot.Mix{Pushes: f.pushes}))))
}

// countPeakHosts returns the most hosts that the services of fleet have at once without any fault.
func (f *agedFleet) countPeakHosts(fleet *rehearsal.Fleet) int {
	result := testsupport.RequireValue(rehearsal.Executor{}.ExecuteRun(f.t.Context(), fleet, model.RunSpec{}))
	hostTicks := make([]int64, len(fleet.Prepared.GetRecordedSpans(0)))
	for service := range fleet.Snapshot.Services {
		for index, span := range fleet.Prepared.DecodeService(service, result.GetRecords(service)).Spans {
			hostTicks[index] += span.HostTicks
		}
	}
	return int(slices.Max(hostTicks) / int64(model.SpanLength/model.TickLength))
}

// applyPushes sets f.fleet.
func (f *agedFleet) applyPushes() {
	spareCount := 0
	if *replacesSpares {
		spareCount = max(f.countPeakHosts(f.deriveFleet(f.recorded.Snapshot.HostCount()))-f.countPeakHosts(f.recorded), 0)
	}
	f.fleet = f.deriveFleet(spareCount)
}

// drawCase returns a change of one service that adds no more hosts than one on the recorded fleet can.
func (f *agedFleet) drawCase(random *rand.Rand, isCommonSense bool) Case {
	limited := *f.fleet
	limited.Snapshot = new(*f.fleet.Snapshot)
	limited.Snapshot.Spares = f.recorded.Snapshot.Spares
	for {
		if drawn, isValid := drawCase(&limited, random, "any", isCommonSense); isValid && drawn.Earlier.IsEmpty() {
			drawn.Change.Rollout = drawn.Change.GetStages()
			return drawn
		}
	}
}

func (f *agedFleet) rehearseCases(cases []Case) []Outcome {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	outcomes := make([]Outcome, len(cases))
	for index := range cases {
		outcomes[index].Case = cases[index]
		group.Go(func() error {
			_, _, err := f.rehearseCase(f.t.Context(), f.fleet, &outcomes[index])
			return err
		})
	}
	testsupport.RequireNoError(f.t, group.Wait())
	return outcomes
}

// pushChanges rehearses changes of distinct services, two thirds of them random, and pushes all that pass, with or without an approval.
func (f *agedFleet) pushChanges(random *rand.Rand, count int) {
	var cases []Case
	for len(cases) < count {
		drawn := f.drawCase(random, random.IntN(3) == 0)
		if !slices.ContainsFunc(cases, func(other Case) bool { return other.Change.TargetsService(drawn.Change.Services.Names[0]) }) {
			cases = append(cases, drawn)
		}
	}
	for _, outcome := range f.rehearseCases(cases) {
		if name := outcome.Change.Services.Names[0]; outcome.BlockedBy == "" {
			f.pushes = append(f.pushes, snapshot.Push{Service: name, Edit: outcome.Change.GetEdit(name, "")})
		}
	}
	f.applyPushes()
}

// countObjections rehearses 150 common-sense changes, and counts those that fail and those that need an approval.
func (f *agedFleet) countObjections() (failureCount, approvalCount float64) {
	cases, random := make([]Case, 150), rand.New(rand.NewPCG(7, 8))
	for index := range cases {
		cases[index] = f.drawCase(random, true)
	}
	for _, outcome := range f.rehearseCases(cases) {
		if name := fmt.Sprint(len(f.pushes), " pushes, ", outcome.Template, outcome.Change.Services.Names); outcome.BlockedBy != "" {
			failureCount++
			finding := testsupport.RequireValue(f.labelCase(f.t.Context(), &oracle.Oracle{Fleet: f.fleet, Executor: f.executor}, &outcome))
			fmt.Printf("%s fails %s: %+v; the oracle finds %+v\n", name, outcome.BlockedBy, *outcome.Violation, finding)
		} else if len(outcome.Unverified) > 0 {
			approvalCount++
			fmt.Printf("%s needs an approval: %.160s\n", name, outcome.Unverified[0].Reason)
		}
	}
	return failureCount, approvalCount
}

// BenchmarkAgedFleet counts the objections to common-sense changes before and after many pushes.
func BenchmarkAgedFleet(b *testing.B) {
	f, random := newAgedFleet(b, generator.Options{Seed: *agedSeed, HostCount: 800, ServiceCount: 100, CallCount: 300}), rand.New(rand.NewPCG(5, 6))
	reportObjections := func(age string) {
		failureCount, approvalCount := f.countObjections()
		b.ReportMetric(failureCount, age+"-failures")
		b.ReportMetric(approvalCount, age+"-approvals")
	}
	reportObjections("new")
	for len(f.pushes) < *agedPushCount {
		f.pushChanges(random, 40)
	}
	reportObjections("old")
}

func TestAddedCapacityNeverCutsAPushedSize(t *testing.T) {
	f, random := newAgedFleet(t, generator.Options{Seed: 8, HostCount: 100, ServiceCount: 10, CallCount: 20}), rand.New(rand.NewPCG(1, 2))
	const pushedSize = 200
	f.pushes = []snapshot.Push{{Edit: setKeys("autoscaler.enabled", false, "replicas", pushedSize)}}
	f.fleet = f.deriveFleet(0)
	for checkedCount := 0; checkedCount < 10; {
		if drawn := f.drawCase(random, true); drawn.Template == "added-capacity" {
			checkedCount++
			if _, after, err := f.fleet.Prepared.ResolveEdit(0, drawn.Change.Edits[0].Edit); err != nil || after.Replicas <= pushedSize {
				t.Errorf("added capacity sets %d replicas with error %v: expected more than %d", after.Replicas, err, pushedSize)
			}
		}
	}
}

// judgeAddedHosts adds two hosts to each of the first pushCount services, and then rehearses that for one more in a rack loss.
func judgeAddedHosts(t *testing.T, seed uint64, pushCount, service int) (verdict.Result, oracle.Label) {
	t.Helper()
	f := newAgedFleet(t, generator.Options{Seed: seed, HostCount: 800, ServiceCount: 100, CallCount: 300})
	services := f.recorded.Snapshot.Services
	buildEdit := func(index int) spec.Edit {
		config, _, err := f.recorded.Prepared.ResolveEdit(index, spec.Edit{})
		testsupport.RequireNoError(t, err)
		return addHosts(&target{config: config, hostCount: len(services[index].Slots), addableHostCount: 2}, 2)
	}
	for index := range pushCount {
		f.pushes = append(f.pushes, snapshot.Push{Service: services[index].Name, Edit: buildEdit(index)})
	}
	fleet, change := f.deriveFleet(0), spec.NewChange(spec.ServiceSet{Names: []string{services[service].Name}}, buildEdit(service))
	source := &testsupport.RequireValue(spec.SelectScenarios(f.scenarios, []string{"rack-loss"}))[0]
	finding := testsupport.RequireValue((&oracle.Oracle{Fleet: fleet, Executor: f.executor}).JudgeScenario(t.Context(), change, source))
	return testsupport.RequireValue(f.executor.Evaluate(t.Context(), fleet, change, source)).Verdict.Result, finding.Label
}

func TestConesDoNotFailAddedHostsInARaceForSpares(t *testing.T) {
	result, label := judgeAddedHosts(t, 4, 8, 52)
	testsupport.AssertEqual(t, "label", label, oracle.Harmless)
	testsupport.AssertEqual(t, "result", result, verdict.Pass)
}

// The change adds under a ten-thousandth of a margin to the harm of the earlier pushes, in two of 32 pairs.
func TestARoundingErrorIsNotChargedWithTheHarmOfEarlierPushes(t *testing.T) {
	result, label := judgeAddedHosts(t, 28, 12, 50)
	testsupport.AssertEqual(t, "label", label, oracle.Harmless)
	testsupport.AssertEqual(t, "result", result, verdict.Pass)
}

func TestHarmlessAddedHostsPassAfterPushesHaveTakenTheSpares(t *testing.T) {
	result, label := judgeAddedHosts(t, 36, 12, 50)
	testsupport.AssertEqual(t, "label", label, oracle.Harmless)
	knownbug.Expect(t, "added-hosts-fail-without-spares", result == verdict.Fail, "two more hosts fail the rack loss")
}
