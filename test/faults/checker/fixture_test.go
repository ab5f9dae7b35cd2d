package checker

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/test/faults/history"
	"github.com/kobaltline/twin/test/testsupport"
)

// fixture is a correct history. A rehearsal passes at second 1. Its rollout starts at 10, is applied
// by one host at 11, is halted from 20 to 30, and is then aborted.
type fixture struct {
	history.History
	t       *testing.T
	hosts   []string
	policy  spec.Policy
	request api.RehearsalRequest
	result  api.Rehearsal
	rollout api.Rollout
	events  []api.AgentEvent
}

func convertSeconds(seconds int) time.Time { return time.Unix(1_600_000_000+int64(seconds), 0) }

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, policy: spec.NewDefaultPolicy()}
	options := generator.Options{HostCount: 12, ServiceCount: 1, End: convertSeconds(0)}
	source, err := generator.GenerateSnapshot(t.Context(), options)
	testsupport.RequireNoError(f.t, err)
	fleet, err := rehearsal.NewFleet(source)
	testsupport.RequireNoError(f.t, err)
	f.Snapshots = []history.Snapshot{{ID: source.ID, Options: options}}
	f.hosts, _ = source.ListHostNames()
	f.policy.Scenarios, f.policy.MaxSnapshotAge = f.selectScenarios("no-fault"), 2*spec.Hour
	f.addExchange(0, "PUT /v1/policy", f.policy, nil)

	change, err := spec.ParseChange("change", []byte("{name: change, services: all, set: {banner_text: new}}"))
	testsupport.RequireNoError(f.t, err)
	outcome, err := rehearsal.Executor{}.Evaluate(t.Context(), fleet, &change, &f.policy.Scenarios[0])
	judged := outcome.Verdict
	testsupport.RequireNoError(f.t, err)
	f.request = api.RehearsalRequest{Change: &change, Snapshot: source.ID, ScenarioNames: []string{"no-fault"}}
	f.result = api.Rehearsal{Verdicts: []api.Verdict{{Verdict: judged, Saved: true}}, RehearsalSummary: api.RehearsalSummary{
		ID: "rehearsal", Change: change.Digest(), ChangeName: change.Name, Snapshot: source.ID, Status: api.StatusPass, ScenarioCount: 1,
		SubmittedAt: convertSeconds(1),
	}}
	f.rollout = api.Rollout{
		RolloutSummary: api.RolloutSummary{ID: "rollout", Status: api.RolloutAborted, Change: change.Digest(), Snapshot: source.ID},
		Stages:         []api.RolloutStage{{Direction: api.DirectionForward, StartedAt: convertSeconds(10), Hosts: f.hosts[:1], Snapshot: source.ID}},
	}
	f.rollout.StartedAt = convertSeconds(10)
	f.rollout.Edits = []api.KeyEdit{{Service: source.Services[0].Name, Key: history.UniqueKey, New: new(spec.Value("new"))}}
	f.addEvent(11, api.EventApplied, f.hosts[0])
	f.addExchange(20, "POST /v1/halts", api.HaltRequest{ID: "halt", Rollout: "rollout"}, api.Halt{Committed: true})
	f.addEvent(21, api.EventHalted, f.hosts[0])
	f.addExchange(30, "POST /v1/rollouts/rollout/resume", api.ResumeRequest{Halts: []string{"halt"}}, f.rollout)
	return f
}

func (f *fixture) selectScenarios(names ...string) []spec.Scenario {
	scenarios, err := spec.SelectScenarios(scenario.ListBuiltIn(), names)
	testsupport.RequireNoError(f.t, err)
	return scenarios
}

func (f *fixture) encodeJSON(document any) []byte {
	encoded, err := json.Marshal(document)
	testsupport.RequireNoError(f.t, err)
	return encoded
}

func (f *fixture) addExchange(second int, endpoint string, request, response any) *history.Exchange {
	exchange := &history.Exchange{
		RequestID: fmt.Sprint(len(f.Exchanges)), Request: f.encodeJSON(request), Response: f.encodeJSON(response),
		Status: http.StatusOK, CallTime: convertSeconds(second), ReturnTime: convertSeconds(second).Add(time.Millisecond),
	}
	exchange.Method, exchange.Path, _ = strings.Cut(endpoint, " ")
	f.Exchanges = append(f.Exchanges, exchange)
	return exchange
}

// addCanceledRehearsal adds a read at second 50 of another rehearsal of the change, which ended without a verdict.
func (f *fixture) addCanceledRehearsal(endSecond int) {
	f.addIncompleteRehearsal(endSecond, &api.Error{Code: api.CodeCanceled})
}

func (f *fixture) addRehearsalAtAttemptLimit() {
	f.addIncompleteRehearsal(0, &api.Error{Code: api.CodeUnavailable, Message: "scenario no-fault has no verdict: attempt 12 on worker a failed"})
}

func (f *fixture) addIncompleteRehearsal(endSecond int, cause *api.Error) {
	canceled := api.Rehearsal{
		RehearsalSummary: f.result.RehearsalSummary, MissingRequired: []string{"no-fault"}, Pending: []api.PendingScenario{{Scenario: "no-fault"}},
	}
	canceled.ID, canceled.ChangeName, canceled.SubmittedAt = "canceled", "canceled", convertSeconds(endSecond)
	canceled.Status, canceled.Error = api.StatusIncomplete, cause
	f.addExchange(50, "GET /v1/rehearsals/canceled", nil, canceled)
}

func (f *fixture) addEvent(second int, kind api.AgentEventKind, host string) {
	f.events = append(f.events, api.AgentEvent{
		Time: convertSeconds(second), Host: host, Rollout: "rollout", Event: kind, Halt: "halt", Direction: api.DirectionForward,
	})
}

func (f *fixture) addFault(target string, startSecond, endSecond int) {
	f.Faults = append(f.Faults, history.Fault{
		Kind: "cut", Target: target, IsIsolated: true, StartTime: convertSeconds(startSecond), EndTime: convertSeconds(endSecond),
	})
}

// addFileVersion also adds the empty first version, if the host has none.
func (f *fixture) addFileVersion(second int, host string, value spec.Value) {
	if !slices.ContainsFunc(f.ConfigFiles, func(version history.ConfigFile) bool { return version.Host == host }) {
		f.ConfigFiles = append(f.ConfigFiles, history.ConfigFile{Host: host, WrittenBefore: convertSeconds(0)})
	}
	f.ConfigFiles = append(f.ConfigFiles, history.ConfigFile{
		Host: host, Values: spec.Settings{history.UniqueKey: value}, WrittenAfter: convertSeconds(second), WrittenBefore: convertSeconds(second),
	})
}

// revertWithoutHost ends the rollout as reverted at second 50, while its host is cut off from 35 to 60.
// The host catches up at catchUpSecond.
func (f *fixture) revertWithoutHost(catchUpSecond int) {
	f.addFault("agent", 35, 60)
	f.rollout.Status, f.rollout.EndedAt = api.RolloutReverted, convertSeconds(50)
	f.rollout.HostProblems = []api.HostProblem{{Host: f.hosts[0], Problem: api.HostDisconnected}}
	f.rollout.Stages = append(f.rollout.Stages, api.RolloutStage{
		Index: 1, Direction: api.DirectionReverse, CatchUp: true, StartedAt: convertSeconds(catchUpSecond), Hosts: f.hosts[:1],
	})
	f.Exchanges[len(f.Exchanges)-1].Response = f.encodeJSON(f.rollout)
	f.addEvent(catchUpSecond, api.EventApplied, f.hosts[0])
	f.events[2].Direction, f.events[2].CatchUp, f.events[2].Stage = api.DirectionReverse, true, 1
}

// checkHistory adds the records whose documents a test may have changed, and runs the checker.
func (f *fixture) checkHistory() *Report {
	f.addExchange(1, "POST /v1/rehearsals", f.request, f.result)
	f.addExchange(10, "POST /v1/rollouts", api.RolloutRequest{Rehearsal: "rehearsal"}, f.rollout)
	f.Processes = append(f.Processes, []history.Process{
		{Name: "server", Role: "server"}, {Name: "relay", Role: "relay"}, {Name: "agent", Role: "agent", Events: f.events},
	}...)
	report, err := CheckHistory(f.t.Context(), &f.History)
	testsupport.RequireNoError(f.t, err)
	return report
}
