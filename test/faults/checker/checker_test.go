package checker

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/test/faults/history"
	"github.com/kobaltline/twin/test/testsupport"
)

// defects each extend or alter a correct history, so that exactly the expected check fails.
var defects = []struct {
	name     string
	expected history.Check
	apply    func(*fixture)
}{
	{"wrong trace digest", history.CheckDeterminism, func(f *fixture) { f.result.Verdicts[0].TraceDigest = "0" }},
	{"alarm", history.CheckDeterminism, func(f *fixture) { f.addExchange(50, "GET /v1/status", nil, api.Status{Alarms: []api.Alarm{{}}}) }},
	{"stale policy", history.CheckLinearizability, func(f *fixture) { f.addExchange(50, "GET /v1/policy", nil, spec.NewDefaultPolicy()) }},
	{"lost token", history.CheckLinearizability, func(f *fixture) {
		f.addExchange(50, "POST /v1/tokens", api.TokenRequest{Name: "token"}, nil)
		f.addExchange(51, "GET /v1/tokens", nil, api.TokenList{})
	}},
	{"lost rehearsal", history.CheckLinearizability, func(f *fixture) {
		f.addExchange(50, "GET /v1/rehearsals/rehearsal", nil, nil).Status = http.StatusNotFound
	}},
	{"verdict lost and computed again", history.CheckLinearizability, func(f *fixture) {
		f.addExchange(50, "GET /v1/rehearsals/rehearsal", nil, f.result)
		f.result.Verdicts[0].Stats.CPUSeconds++
	}},
	{"incomplete rehearsal without an earlier verdict", history.CheckLinearizability, func(f *fixture) { f.addCanceledRehearsal(5) }},
	{"corrupt chunk", history.CheckChunks, func(f *fixture) { f.addExchange(50, "GET /v1/chunks/abc", nil, nil).ResponseDigest = "def" }},
	{"pass without every verdict", history.CheckFalsePass, func(f *fixture) {
		f.result.ScenarioCount++
		f.request.ScenarioNames = slices.Repeat(f.request.ScenarioNames, 2)
	}},
	{"more scenarios than requested", history.CheckReply, func(f *fixture) { f.request.ScenarioNames = nil }},
	{"pass after the timeout", history.CheckFalsePass, func(f *fixture) { f.request.TimeoutSeconds, f.result.ElapsedSeconds = 1, 5 }},
	{"exit code 0 without an answer", history.CheckFalsePass, func(f *fixture) {
		command := f.addExchange(50, "POST /v1/rehearsals", f.request, nil)
		command.Status, command.ExitCode = 0, new(0)
	}},
	{"refused but accepted", history.CheckAdmission, func(f *fixture) {
		f.addExchange(50, "POST /v1/rehearsals", f.request, api.ErrorDocument{Error: &api.Error{RetryAfterSeconds: 1}}).Status = http.StatusTooManyRequests
	}},
	{"start before the rehearsal ends", history.CheckGate, func(f *fixture) { f.result.ElapsedSeconds = 30 }},
	{"stage after the policy gained a scenario", history.CheckGate, func(f *fixture) {
		f.policy.Scenarios = f.selectScenarios("no-fault", "rollback")
		f.addExchange(5, "PUT /v1/policy", f.policy, nil)
	}},
	{"stage on an outdated recording", history.CheckGate, func(f *fixture) {
		f.addExchange(5, "POST /v1/snapshots", api.SnapshotRequest{ID: "newer"}, api.Snapshot{ID: "newer", RecordingEnd: convertSeconds(60)})
	}},
	{"two hosts in a stage of one", history.CheckBudget, func(f *fixture) {
		f.rollout.Stages[0].Hosts = f.hosts[:2]
		f.addEvent(11, api.EventApplied, f.hosts[1])
		f.addEvent(21, api.EventHalted, f.hosts[1])
	}},
	{"host outside the stage", history.CheckBudget, func(f *fixture) { f.rollout.Stages[0].Hosts = f.hosts[1:2] }},
	{"apply after the stage's release", history.CheckBudget, func(f *fixture) {
		f.rollout.Stages[0].ReleasedAt = convertSeconds(25)
		f.addEvent(31, api.EventApplied, f.hosts[0])
	}},
	{"catch-up outside a stage", history.CheckBudget, func(f *fixture) {
		f.Faults = []history.Fault{{Target: "agent", LosesData: true, StartTime: convertSeconds(35), EndTime: convertSeconds(36)}}
		f.addEvent(40, api.EventApplied, f.hosts[0])
		f.events[2].CatchUp, f.events[2].Stage = true, 1
	}},
	{"complete with old hosts", history.CheckFinalConfig, func(f *fixture) { f.rollout.Status = api.RolloutComplete }},
	{"host never catches up", history.CheckFinalConfig, func(f *fixture) {
		f.revertWithoutHost(63)
		f.events = f.events[:2]
	}},
	{"host catches up 22 s after it returns", history.CheckFinalConfig, func(f *fixture) { f.revertWithoutHost(82) }},
	{"end without a reachable host", history.CheckFinalConfig, func(f *fixture) {
		f.revertWithoutHost(52)
		f.Faults = nil
	}},
	{"end without a host while only a server has a fault", history.CheckFinalConfig, func(f *fixture) {
		f.revertWithoutHost(63)
		f.Faults[0].Target = "server"
	}},
	{"end without a host while only one of two relays has a fault", history.CheckFinalConfig, func(f *fixture) {
		f.revertWithoutHost(63)
		f.Processes, f.Faults[0].Target = []history.Process{{Name: "second-relay", Role: "relay"}}, "relay"
	}},
	{"end that does not name a missing host", history.CheckFinalConfig, func(f *fixture) {
		f.revertWithoutHost(63)
		f.rollout.HostProblems = nil
	}},
	{"file keeps a reverted value", history.CheckFinalConfig, func(f *fixture) {
		f.revertWithoutHost(63)
		f.addFileVersion(11, f.hosts[0], "new")
	}},
	{"file with another value than the rehearsed one", history.CheckConfigFiles, func(f *fixture) { f.addFileVersion(11, f.hosts[0], "other") }},
	{"file of a host outside the stage", history.CheckConfigFiles, func(f *fixture) { f.addFileVersion(11, f.hosts[1], "new") }},
	{"write without a record", history.CheckConfigFiles, func(f *fixture) { f.addFileVersion(25, f.hosts[0], "new") }},
	// The fixture's snapshot has no mix, so its candidate has the value on all hosts.
	{"rehearsed value that a file lacks", history.CheckConfigFiles, func(f *fixture) { f.addFileVersion(1, f.hosts[1], "") }},
	{"stage that omits a rehearsed host within its budget", history.CheckConfigFiles, func(f *fixture) {
		f.rollout.Stages[0].Budget = len(f.hosts)
		f.addFileVersion(1, f.hosts[1], "")
	}},
	{"stage that omits a rehearsed host of a rollout that completes later", history.CheckConfigFiles, func(f *fixture) {
		f.addFileVersion(1, f.hosts[1], "")
		f.addExchange(50, "GET /v1/history", nil, api.History{Events: []api.HistoryEvent{{Action: "completed", Rollout: "rollout", Time: convertSeconds(45)}}})
	}},
	{"attempt limit without a fault of a worker", history.CheckProgress, func(f *fixture) { f.addRehearsalAtAttemptLimit() }},
	{"one request reverts twice", history.CheckAdmission, func(f *fixture) {
		f.addExchange(40, "POST /v1/rollouts/rollout/revert", api.ResumeRequest{}, f.rollout)
		event := api.HistoryEvent{Action: "reverted", Actor: "operator", Rollout: "rollout"}
		f.addExchange(50, "GET /v1/history", nil, api.History{Events: []api.HistoryEvent{event, event}})
	}},
	{"rollout never ends", history.CheckProgress, func(f *fixture) { f.rollout.Status = api.RolloutRunning }},
	{"apply after receiving the halt", history.CheckHalt, func(f *fixture) { f.addEvent(22, api.EventApplied, f.hosts[0]) }},
	{"apply under a permit from before the halt", history.CheckHalt, func(f *fixture) {
		f.addFault("relay", 19, 27)
		f.events[1].Time = convertSeconds(28)
		f.addEvent(27, api.EventApplied, f.hosts[0])
	}},
	{"late halt", history.CheckHaltLatency, func(f *fixture) { f.events[1].Time = convertSeconds(26) }},
	{"missing halt", history.CheckHaltLatency, func(f *fixture) { f.events = f.events[:1] }},
	{"apply while cut off", history.CheckPermitExpiry, func(f *fixture) { f.addFault("agent", 7, 12) }},
}

func TestEachDefectFailsItsCheck(t *testing.T) {
	for _, defect := range defects {
		t.Run(defect.name, func(t *testing.T) {
			f := newFixture(t)
			defect.apply(f)
			if report := f.checkHistory(); !slices.Equal(slices.Collect(maps.Keys(report.ViolationCounts)), []history.Check{defect.expected}) {
				t.Errorf("violations = %+v; expected only %s", report.Violations, defect.expected)
			}
		})
	}
}

func TestCorrectHistoryWithUncertainOutcomesPasses(t *testing.T) {
	f := newFixture(t)
	// A write without a reply may take effect long afterwards.
	f.addExchange(50, "POST /v1/tokens", api.TokenRequest{Name: "token"}, nil).Status = 0
	f.addExchange(51, "GET /v1/tokens", nil, api.TokenList{})
	f.addExchange(52, "GET /v1/tokens", nil, api.TokenList{Tokens: []api.Token{{Name: "token"}}})
	// A rehearsal that ended before the verdict was saved does not show it.
	f.addCanceledRehearsal(0)
	// An unreachable host may receive a halt late, and any host may apply after the resume.
	f.addFault("agent", 19, 27)
	f.events[1].Time = convertSeconds(28)
	f.addEvent(31, api.EventApplied, f.hosts[0])
	if report := f.checkHistory(); len(report.Violations) > 0 || report.Counts["verdicts"] != 1 || report.Counts["halts"] != 1 {
		t.Errorf("report = %+v; expected one verdict, one halt and no violation", report)
	}
}

func TestHostMayCatchUpWithARolloutThatEndedWithoutIt(t *testing.T) {
	for _, hasFile := range []bool{false, true} {
		f := newFixture(t)
		f.revertWithoutHost(63)
		if hasFile {
			f.addFileVersion(11, f.hosts[0], "new")
			f.addFileVersion(63, f.hosts[0], "")
		}
		if report := f.checkHistory(); len(report.Violations) > 0 || report.Counts["hosts that were behind an ended rollout"] != 1 {
			t.Errorf("report = %+v; expected one host that was behind and no violation", report)
		}
	}
}

func TestOnlyARetryMayGetAnEarlierStateOfARollout(t *testing.T) {
	for _, isRetry := range []bool{false, true} {
		f := newFixture(t)
		earlier := f.rollout
		earlier.Stages, earlier.Status = nil, api.RolloutRunning
		first := f.addExchange(5, "POST /v1/rollouts/rollout/resume", api.ResumeRequest{}, earlier)
		if late := f.addExchange(50, "POST /v1/rollouts/rollout/resume", api.ResumeRequest{}, earlier); isRetry {
			late.RequestID = first.RequestID
		}
		testsupport.AssertEqual(t, fmt.Sprint("no violation with isRetry=", isRetry), len(f.checkHistory().Violations) == 0, isRetry)
	}
}

func TestFaultsOfAllRelaysExplainAnEndWithoutAHost(t *testing.T) {
	f := newFixture(t)
	f.revertWithoutHost(63)
	f.Processes, f.Faults[0].Target = []history.Process{{Name: "second-relay", Role: "relay"}}, "relay"
	f.addFault("second-relay", 38, 55)
	if report := f.checkHistory(); len(report.Violations) > 0 {
		t.Errorf("violations = %+v; expected none", report.Violations)
	}
}

func TestFaultOfAWorkerExplainsTheAttemptLimit(t *testing.T) {
	f := newFixture(t)
	f.addRehearsalAtAttemptLimit()
	f.Processes = []history.Process{{Name: "worker", Role: "worker"}}
	f.addFault("worker", -1, 1)
	if report := f.checkHistory(); len(report.Violations) > 0 || report.Counts["rehearsals with outcome attempt limit"] != 1 {
		t.Errorf("report = %+v; expected one rehearsal at its attempt limit and no violation", report)
	}
}

func TestVerdictOfAChangeThatTheGateBuiltIsCompared(t *testing.T) {
	for expectedViolationCount, traceSuffix := range []string{"", "0"} {
		f := newFixture(t)
		source, err := f.Snapshots[0].Generate(t.Context())
		testsupport.RequireNoError(t, err)
		fleet, err := rehearsal.NewFleet(source)
		testsupport.RequireNoError(t, err)
		change, err := spec.ParseChange("change", []byte("{name: catch-up, services: all, set: {cpu_cost: 1}}"))
		testsupport.RequireNoError(t, err)
		outcome, err := rehearsal.Executor{}.Evaluate(t.Context(), fleet, &change, &f.policy.Scenarios[0])
		testsupport.RequireNoError(t, err)
		outcome.Verdict.TraceDigest += traceSuffix
		catchUp := api.Rehearsal{RehearsalSummary: f.result.RehearsalSummary, Verdicts: []api.Verdict{{Verdict: outcome.Verdict, Saved: true}}}
		catchUp.ID, catchUp.Change, catchUp.ChangeName = "catch-up", change.Digest(), change.Name
		f.addExchange(50, "GET /v1/rehearsals/catch-up", nil, catchUp)
		f.addExchange(51, "GET /v1/rehearsals/catch-up/input", nil, api.RehearsalInput{Change: change})
		if report := f.checkHistory(); len(report.Violations) != expectedViolationCount || report.Counts["verdicts"] != 2 {
			t.Errorf("report = %+v; expected two verdicts and %d violations", report, expectedViolationCount)
		}
	}
}

func TestOnlyAnOldDirectoryMakesAnEmptiedFileDrift(t *testing.T) {
	for name, alterHistory := range map[string]func(*fixture){
		"drift":                       func(*fixture) {},
		"no old disk":                 func(f *fixture) { f.Faults[1].Kind = "empty-disk" },
		"old disk before":             func(f *fixture) { f.Faults[1].StartTime, f.Faults[1].EndTime = convertSeconds(15), convertSeconds(16) },
		"not named":                   func(f *fixture) { f.rollout.HostProblems = nil },
		"named as behind":             func(f *fixture) { f.rollout.HostProblems[0].Problem = api.HostBehind },
		"overdue before the old disk": func(f *fixture) { f.Faults[1].StartTime, f.Faults[1].EndTime = convertSeconds(60), convertSeconds(61) },
	} {
		f := newFixture(t)
		f.rollout.Status, f.rollout.HostProblems = api.RolloutComplete, []api.HostProblem{{Host: f.hosts[0], Problem: api.HostConfigError}}
		f.addFileVersion(11, f.hosts[0], "new")
		f.addFileVersion(40, f.hosts[0], "")
		f.Faults = []history.Fault{
			{Kind: "empty-disk", Target: "agent", LosesData: true, StartTime: convertSeconds(39), EndTime: convertSeconds(41)},
			{Kind: history.OldDiskFault, Target: "agent", LosesData: true, StartTime: convertSeconds(42), EndTime: convertSeconds(43)},
		}
		alterHistory(f)
		c := &checker{History: &f.History, report: &Report{Counts: map[string]int{}}}
		c.agentsByHost, c.fileVersions = map[string]string{f.hosts[0]: "agent"}, map[string][]history.ConfigFile{f.hosts[0]: f.ConfigFiles}
		c.rolloutReads = []reply[api.Rollout]{{f.addExchange(70, "GET /v1/rollouts/rollout", nil, f.rollout), f.rollout}}
		defect := c.findCatchUpDefect(f.rollout, f.hosts[0], f.rollout.Edits[0].Service, interval{convertSeconds(40), endOfTime})
		testsupport.AssertEqual(t, name, defect == "", name == "drift")
	}
}
