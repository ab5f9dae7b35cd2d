package mix

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestOnlyAPersonMovesTheBaseline(t *testing.T) {
	for _, test := range []struct {
		// steps holds values of replicas, which is 12 before them. A "!" marks an accept, and "cost" another key's step.
		config, steps string
		expected      int
	}{
		{"", "11 10 9", 12},
		{"# imported", "11 10 9", 12},
		{"services: {api: {replicas: 12}}", "11 10 9", 12},
		{"services: {api: {replicas: 10}}", "11 10 9", 10},
		{"", "11 10! 9 8", 10},
		{"services: {api: {replicas: 12}}", "11 10! 9", 10},
		{"services: {api: {replicas: 9}}", "11! 10 9 8", 9},
		{"services: {api: {replicas: 12}}", "14! 12 11", 12},
		{"", "11 cost! cost 10 9", 11},
		{"", "11 cost!", 11},
		{"", "cost! 11 10", 12},
	} {
		f := newTestFleet(t, snapshottest.Fleet{Services: []snapshottest.Service{{Name: "api", HostCount: 9, CPU: 0.4}}})
		f.inferred = Inferred{"api": {Replicas: 12}}
		if strings.HasSuffix(test.config, "12}}") {
			f.recording.Config.Services = map[string]spec.Settings{"api": {"replicas": "12"}}
		}
		for step := range strings.FieldsSeq(test.steps) {
			value, hasAccept := strings.CutSuffix(step, "!")
			settings, request := "replicas: "+value, plan.Request{}
			if value == "cost" {
				settings = "cpu_cost: 2"
			}
			if hasAccept {
				request.AcceptedServices = []string{"api"}
			}
			f.commitRollout(f.startChange(parseChange("services: [api], set: {"+settings+"}"), request))
		}
		f.recording.Config = snapshottest.New(t, snapshottest.Fleet{Services: []snapshottest.Service{{Name: "api", HostCount: 9, CPU: 0.4}}, ConfigYAML: test.config}).Config
		if test.config == "# imported" {
			f.recording.Config.Imported = map[string]spec.Settings{"api": {"replicas": "9"}}
		}
		pinned := f.pinCommitted()
		baseline := testsupport.RequireValue(pinned.Config.Resolve("api", spec.Inferred{Replicas: 9}, pinned.ListBaselineEdits("api")...))
		testsupport.AssertEqual(t, "baseline after "+test.steps+" with "+test.config, baseline.Replicas, test.expected)
	}
}

func TestAcceptMovesNoBaselineOfAnUnrelatedService(t *testing.T) {
	recording := snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "api", HostCount: 3, CPU: 0.4}, {Name: "db", HostCount: 3, CPU: 0.4}, {Name: "web", HostCount: 3, CPU: 0.4}},
		Calls:    []snapshottest.Call{{Caller: "api", Callee: "db", Share: 1}},
	})
	for _, test := range []struct{ key, accepted, expected string }{{"banner", "api", "api"}, {"cpu_cost", "api", "api db"}, {"cpu_cost", "", "api db web"}} {
		var edits []plan.Target
		for _, service := range recording.Services {
			edits = append(edits, plan.Target{Service: service.Name, Edits: []plan.Edit{{Path: revision.Path(test.key), Value: "2"}}})
		}
		services := ListAcceptedServices(&recording.Fleet, []spec.Acceptance{{Service: test.accepted}}, edits)
		testsupport.AssertEqual(t, test.key+" with an accept for "+test.accepted, strings.Join(services, " "), test.expected)
	}
}

func TestAcceptMovesTheBaselineOfAnIndirectCause(t *testing.T) {
	var description snapshottest.Fleet
	for _, name := range []string{"api", "db", "idle", "web"} {
		description.Services = append(description.Services, snapshottest.Service{Name: name, HostCount: 3, CPU: 0.4})
	}
	description.Calls = []snapshottest.Call{{Caller: "web", Callee: "api", Share: 1}, {Caller: "api", Callee: "db", Share: 1}}
	recording := snapshottest.New(t, description)
	for _, test := range []struct{ edited, accepted, expected string }{{"idle web", "db", "db web"}, {"db idle", "web", "db web"}, {"idle", "db", "db idle"}} {
		var targets []plan.Target
		for service := range strings.FieldsSeq(test.edited) {
			targets = append(targets, plan.Target{Service: service, Edits: []plan.Edit{{Path: "call_factor", Value: "2"}}})
		}
		services := ListAcceptedServices(&recording.Fleet, []spec.Acceptance{{Service: test.accepted}}, targets)
		testsupport.AssertEqual(t, test.edited+" with an accept for "+test.accepted, strings.Join(services, " "), test.expected)
	}
}

func TestAnAcceptMovesTheBaselineOfAController(t *testing.T) {
	f := newSmallFleet(t)
	upgradeController := func(gain string, request plan.Request) string {
		return f.commitRollout(f.startChange(parseChange("services: all, controllers: {autoscaler: {executable: ./autoscaler, settings: {autoscaler.gain: "+gain+"}}}"), request))
	}
	getBaselineGain := func() spec.Value {
		return f.pinCommitted().GetBaselineController(spec.Autoscaler).Settings["autoscaler.gain"]
	}
	upgradeController("2", plan.Request{})
	testsupport.AssertEqual(t, "baseline without an accept", getBaselineGain(), "")
	accepted := upgradeController("3", plan.Request{AcceptedServices: []string{""}})
	testsupport.AssertEqual(t, "baseline after the accept", getBaselineGain(), "3")
	later := upgradeController("4", plan.Request{})
	testsupport.AssertEqual(t, "baseline after a later upgrade", getBaselineGain(), "3")
	f.revertRollout(later)
	f.revertRollout(accepted)
	testsupport.AssertEqual(t, "baseline after the reverts", getBaselineGain(), "")
}

func TestAnAcceptMovesTheBaselineOfAPlatformKey(t *testing.T) {
	f := newSmallFleet(t)
	pushValue := func(value string, request plan.Request) string {
		return f.commitRollout(f.startChange(parseChange("services: all, set: {platform.provision_time: "+value+"}"), request))
	}
	getBaselineValue := func() spec.Duration {
		pinned := f.pinCommitted()
		return testsupport.RequireValue(pinned.Config.Resolve("api", spec.Inferred{}, pinned.ListBaselineEdits("api")...)).Platform.ProvisionTime
	}
	original := getBaselineValue()
	first := pushValue("10m", plan.Request{})
	testsupport.AssertEqual(t, "baseline without an accept", getBaselineValue(), original)
	accepted := pushValue("20m", plan.Request{AcceptedServices: []string{""}})
	testsupport.AssertEqual(t, "baseline after the accept", getBaselineValue(), 20*spec.Minute)
	later := pushValue("30m", plan.Request{})
	testsupport.AssertEqual(t, "baseline after a later push", getBaselineValue(), 20*spec.Minute)
	for _, rolloutID := range []string{later, accepted, first} {
		f.revertRollout(rolloutID)
	}
	testsupport.AssertEqual(t, "baseline after the reverts", getBaselineValue(), original)
}

func TestAnAcceptStoresTheCallsOfEarlierPushes(t *testing.T) {
	f := newTestFleet(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "api", HostCount: 3, CPU: 0.4}, {Name: "batch", HostCount: 3, CPU: 0.4}, {Name: "db", HostCount: 3, CPU: 0.4}, {Name: "web", HostCount: 3, CPU: 0.4}},
		Calls:    []snapshottest.Call{{Caller: "web", Callee: "api", Share: 1}, {Caller: "api", Callee: "db", Share: 1}},
	})
	f.commitChange("services: [batch, web], set: {call_factor: 2}")
	request := plan.Request{AcceptedServices: []string{"db"}}
	request.AcceptedCallFactors = ListAcceptedCallFactors(&f.pinCommitted().Fleet, []spec.Acceptance{{Service: "db"}}, request.AcceptedServices)
	accepted := f.commitRollout(f.startChange(parseChange("services: [db], set: {cpu_cost: 2}"), request))
	f.commitChange("services: [web], set: {call_factor: 3}")
	testsupport.AssertEqual(t, "factors", f.pinCommitted().GetAcceptedCallFactors("db"), map[string]spec.Ratio{"web": 2 * spec.One})
	f.revertRollout(accepted)
	testsupport.AssertEqual(t, "factors after the revert", f.pinCommitted().GetAcceptedCallFactors("db"), nil)
}

func TestAnAcceptMovesTheBaselineOfANamedServiceThatItDoesNotEdit(t *testing.T) {
	for _, hasOwnPush := range []bool{false, true} {
		f := newTestFleet(t, snapshottest.Fleet{
			Services: []snapshottest.Service{{Name: "api", HostCount: 3, CPU: 0.4}, {Name: "batch", HostCount: 3, CPU: 0.4}, {Name: "db", HostCount: 3, CPU: 0.4}},
			Calls:    []snapshottest.Call{{Caller: "api", Callee: "db", Share: 0.5}, {Caller: "batch", Callee: "db", Share: 0.5}},
		})
		acceptedCost := spec.One
		if f.commitChange("services: [api], set: {call_factor: 2}"); hasOwnPush {
			f.commitChange("services: [db], set: {cpu_cost: 2}")
			acceptedCost = 2 * spec.One
		}
		assertBaseline := func(name string, cost spec.Ratio, factors map[string]spec.Ratio) {
			pinned := f.pinCommitted()
			testsupport.AssertEqual(t, "cost "+name, testsupport.RequireValue(pinned.Config.Resolve("db", spec.Inferred{}, pinned.ListBaselineEdits("db")...)).CPUCost, cost)
			testsupport.AssertEqual(t, "factors "+name, pinned.GetAcceptedCallFactors("db"), factors)
		}
		pinned, accept := &f.pinCommitted().Fleet, []spec.Acceptance{{Service: "db"}}
		request := plan.Request{AcceptedServices: ListAcceptedServices(pinned, accept, []plan.Target{{Service: "batch", Edits: []plan.Edit{{Path: "call_factor", Value: "2"}}}})}
		request.AcceptedCallFactors = ListAcceptedCallFactors(pinned, accept, request.AcceptedServices)
		accepted := f.commitRollout(f.startChange(parseChange("services: [batch], set: {call_factor: 2}"), request))
		assertBaseline("after the accept", acceptedCost, map[string]spec.Ratio{"api": 2 * spec.One})
		f.revertRollout(accepted)
		assertBaseline("after the revert", spec.One, nil)
	}
}

func TestAStageIsNotChargedWithAnUnfinishedAccept(t *testing.T) {
	for _, acceptedServices := range [][]string{nil, {"", "web"}} {
		for _, isAborted := range []bool{false, true} {
			f := newSmallFleet(t)
			f.commitChange("services: [web], set: {cpu_cost: 1.1}")
			other := f.startOnFiles("services: all, set: {platform.provision_time: 30m}", "")
			rollout, _ := f.state.GetRollout(other)
			rollout.AcceptedServices = acceptedServices
			if f.reportValues("api", "platform.provision_time: 30m", 0); isAborted {
				f.abortRollout(other)
			}
			live, _ := f.pinStage(f.startRollout("services: [api], set: {drain_time: 11s}"), "api-0001")
			isChanged := func(edits []spec.Edit) bool {
				return testsupport.RequireValue(live.Config.Resolve("api", spec.Inferred{}, edits...)).Platform.ProvisionTime == 30*spec.Minute
			}
			isAccepted := acceptedServices != nil
			testsupport.AssertEqual(t, fmt.Sprint("control, baseline, and marks of web and api with ", acceptedServices, isAborted),
				[4]bool{isChanged(live.ListCurrentEdits("api", nil)), isChanged(live.ListBaselineEdits("api")), live.HasAcceptedPush("web"), live.HasAcceptedPush("api")},
				[4]bool{true, isAccepted, isAccepted, false})
		}
	}
}
