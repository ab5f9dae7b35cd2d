package pushsim

import (
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/gate"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/internal/store/ledger/storage"
	"github.com/kobaltline/twin/test/testsupport"
)

var (
	benchmarkHostCount    = flag.Int("hosts", 40_000, "number of hosts of the benchmark")
	benchmarkServiceCount = flag.Int("services", 3_000, "number of services of the benchmark")
)

// largeFleet drives the gate and the ledger with hosts that apply at once, and rehearsals that pass at once.
type largeFleet struct {
	store   *storage.Store
	mirror  *records.Mirror
	gate    *gate.Gate
	now     time.Duration
	reports map[string]*plan.Report
	// stepTimes holds the duration of each gate.Step, and commitTimes that of each decision's encoding, apply and sync.
	stepTimes, commitTimes                   []time.Duration
	reportTime                               time.Duration
	reportCount, stageCount, maxCommandBytes int
}

func (f *largeFleet) applyCommand(kind string, input any) {
	testsupport.RequireValue(ledger.ApplyCommand(f.store, kind, time.Time{}, input))
	if err := ledger.ReadStore(f.store, f.mirror.Sync); err != nil {
		panic(err)
	}
}

func newLargeFleet(b testing.TB, random *rand.Rand, hostCount, serviceCount int) (f *largeFleet, names []string) {
	f = &largeFleet{mirror: records.NewMirror(records.DefaultMaxReverseBake), reports: map[string]*plan.Report{}}
	f.store = testsupport.RequireValue(storage.Open(storage.Options{Directory: b.TempDir(), Logger: slog.New(slog.DiscardHandler)}))
	b.Cleanup(func() { _ = f.store.Close() })
	for _, kind := range []string{"upgrade", "upgrade_version3", "upgrade_version4", "upgrade_version5"} {
		f.applyCommand(kind, struct{}{})
	}
	f.applyCommand("set_policy", map[string]any{"rules": ledger.PolicyRules{
		MaxStageHosts: hostCount / 10, MaxActiveHosts: hostCount / 5, MaxServicePercent: 25 * spec.One, Scenarios: []ledger.ScenarioReference{builtIn.Rollback},
	}})
	f.applyCommand("save_verdict", ledger.Verdict{Key: ledger.VerdictKey{Change: "mix", Snapshot: "mix", Scenario: "rollback"}, Result: ledger.ResultPass, Canonical: []byte("pass")})
	for index := range serviceCount {
		names = append(names, fmt.Sprint("service-", index))
	}
	var hosts []string
	for index := range hostCount {
		// Every service has a host, and the first ones have thousands.
		service := names[index%len(names)]
		if fraction := random.Float64(); index >= len(names) {
			service = names[int(fraction*fraction*fraction*float64(len(names)))]
		}
		name := fmt.Sprint("host-", index)
		identity := plan.Identity{Name: name, Service: service, Zone: fmt.Sprint("zone-", index%3), Trust: plan.TrustVerified}
		f.reports[name], hosts = &plan.Report{Identity: identity, Instance: name, DiskID: name, Values: map[revision.Path]string{}}, append(hosts, name)
		f.mirror.State.SetPresence(name, service, plan.PresenceHealthy)
	}
	f.answerHosts(hosts)
	f.gate = gate.New(gate.Config{ID: "leader", Timeouts: gate.NewDefaultTimeouts(), CallPusher: callStockPusher, JudgeStage: func(*plan.Stage, time.Duration) plan.Health {
		return plan.Health{Judgement: plan.JudgementPassed}
	}})
	return f, names
}

// answerHosts lets hosts ask until they have reported all keys and applied their permits.
func (f *largeFleet) answerHosts(hosts []string) {
	startedAt := time.Now()
	for hosts = slices.Compact(slices.Sorted(slices.Values(hosts))); len(hosts) > 0; {
		var reports []ledger.Report
		hosts = slices.DeleteFunc(hosts, func(name string) bool {
			report := f.reports[name]
			report.RequestID++
			f.reportCount++
			answer, keyCount := f.mirror.State.AnswerReport(report), len(report.Values)
			if answer.Host != nil {
				reports = append(reports, testsupport.RequireValue(f.mirror.EncodeAnswer(&answer)))
			}
			for _, key := range answer.Keys {
				if _, isRead := report.Values[key]; !isRead {
					report.Values[key] = `"own"`
				}
			}
			for key, value := range answer.Values {
				report.Values[key] = value
			}
			return answer.Write == nil && keyCount == len(report.Values)
		})
		for batch := range slices.Chunk(reports, 1000) {
			f.applyCommand("record_reports", batch)
		}
	}
	f.reportTime += time.Since(startedAt)
}

func (f *largeFleet) commitDecision(decision *plan.Decision) {
	startedAt := time.Now()
	command := testsupport.RequireValue(f.mirror.EncodeDecision(decision, builtIn))
	f.applyCommand("commit_decision", command)
	f.commitTimes = append(f.commitTimes, time.Since(startedAt))
	if f.maxCommandBytes = max(f.maxCommandBytes, len(testsupport.RequireValue(json.Marshal(command)))); decision.Charge != nil {
		f.stageCount++
	}
}

// runGate steps until the gate has nothing to do, and then advances the time.
func (f *largeFleet) runGate() {
	for isBusy := true; isBusy; {
		startedAt := time.Now()
		output := f.gate.Step(f.mirror.State, f.now, time.Time{})
		f.stepTimes = append(f.stepTimes, time.Since(startedAt))
		for _, rehearsal := range output.Rehearsals {
			f.gate.FinishRehearsal(rehearsal.ID, gate.Result{Evidence: []plan.Rehearsed{{Change: "mix", Snapshot: "mix"}}})
		}
		if isBusy = output.Decision != nil || len(output.Rehearsals) > 0; output.Decision != nil {
			f.commitDecision(output.Decision)
			f.gate.FinishProposal(gate.OutcomeCommitted)
		}
		f.answerHosts(listInvitedHosts(output))
	}
	f.now += time.Minute
}

func reportPercentiles(b *testing.B, name string, times []time.Duration) {
	slices.Sort(times)
	for suffix, index := range map[string]int{"p50": len(times) / 2, "p99": len(times) * 99 / 100, "max": len(times) - 1} {
		b.ReportMetric(times[index].Seconds()*1000, name+"-"+suffix+"-ms")
	}
}

// BenchmarkTwoHundredRollouts runs a simulated hour with 200 rollouts under way, of which a tenth are fleet-wide.
func BenchmarkTwoHundredRollouts(b *testing.B) {
	const rolloutCount = 200
	steps := []spec.Stage{{Budget: spec.Budget{Hosts: 1}}, {Budget: spec.Budget{Fraction: spec.One / 100}}, {Budget: spec.Budget{Fraction: spec.One / 10}}, {Budget: spec.Budget{Fraction: spec.One / 4}}}
	for index := range steps {
		steps[index].Bake = 10 * spec.Minute
	}
	for b.Loop() {
		random := rand.New(rand.NewPCG(1, 0))
		f, names := newLargeFleet(b, random, *benchmarkHostCount, *benchmarkServiceCount)
		queuedCount := 0
		for f.now < time.Hour {
			for fleetWideCount := 0; len(f.mirror.State.ListRollouts()) < rolloutCount; queuedCount++ {
				id, targetNames := fmt.Sprint("r", queuedCount), names[random.IntN(len(names)):][:1]
				if f.now == 0 && fleetWideCount < rolloutCount/10 {
					targetNames, fleetWideCount = names, fleetWideCount+1
				}
				var targets []plan.Target
				for _, name := range targetNames {
					targets = append(targets, plan.Target{Service: name, Edits: []plan.Edit{{Path: revision.Path(id), Value: `"new"`}}})
				}
				decision := f.mirror.State.BeginDecision(time.Time{})
				testsupport.RequireNoError(b, decision.QueueRollout(plan.Request{ID: id, Plan: steps}, targets))
				f.commitDecision(decision)
			}
			f.runGate()
		}
		reportPercentiles(b, "step", f.stepTimes)
		reportPercentiles(b, "commit", f.commitTimes)
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
		b.ReportMetric(float64(f.reportTime.Microseconds())/float64(f.reportCount), "us/request")
		b.ReportMetric(float64(f.maxCommandBytes>>10), "max-decision-KiB")
		b.ReportMetric(float64(f.stageCount), "stages")
		b.ReportMetric(float64(queuedCount-len(f.mirror.State.ListRollouts())), "completions")
	}
}
