package model_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/model/controllers/autoscaler"
	"github.com/kobaltline/twin/internal/model/controllers/nodeautoscaler"
	"github.com/kobaltline/twin/internal/model/controllers/pusher"
	"github.com/kobaltline/twin/internal/model/controllers/repair"
	"github.com/kobaltline/twin/internal/sim"
)

// callerFunc answers the calls to process controllers one at a time.
type callerFunc func(call *sim.Call) error

func (f callerFunc) CallBatch(calls []sim.Call) error {
	for index := range calls {
		if err := f(&calls[index]); err != nil {
			return err
		}
	}
	return nil
}

func decideEncoded[S, O any](call *sim.Call, schema wire.Schema[S, O], stock controller.Controller[S, O]) error {
	var input controller.Input[S, O]
	var decision controller.Decision
	if err := schema.ParseInput(call.Request, &input); err != nil {
		return err
	}
	err := stock.Decide(&input, &decision)
	call.Reply = wire.AppendDecision(nil, &decision)
	return err
}

func callStockController(call *sim.Call) error {
	switch controller.Role(call.Endpoint) {
	case controller.RoleAutoscaler:
		return decideEncoded(call, wire.Autoscaler, autoscaler.Controller{})
	case controller.RoleRepair:
		return decideEncoded(call, wire.Repair, repair.Controller{})
	case controller.RoleNodeAutoscaler:
		return decideEncoded(call, wire.NodeAutoscaler, nodeautoscaler.Controller{})
	default:
		return decideEncoded(call, wire.Pusher, pusher.Controller{})
	}
}

func (f testFleet) executeWithProcesses(runSpec model.RunSpec, caller callerFunc, roles ...controller.Role) testRun {
	return f.executeSimulation(f.newSimulation(runSpec, model.Options{Controllers: controllers.NewSet(roles...), Caller: caller}))
}

func TestProcessControllersGiveSameTrace(t *testing.T) {
	roles := []controller.Role{controller.RoleRepair, controller.RolePusher, controller.RoleAutoscaler, controller.RoleNodeAutoscaler}
	forEachRandomRun(t, func(t *testing.T, fleet testFleet, runSpec model.RunSpec) {
		expectEqualRuns(t, fleet.executeRun(runSpec), fleet.executeWithProcesses(runSpec, callStockController, roles[runSpec.Replicate:]...))
	})
}

func TestControllerErrorFailsTheRun(t *testing.T) {
	failDecision := func(call *sim.Call) error {
		call.Reply = wire.AppendDecisionError(nil, "division by zero")
		return nil
	}
	result := newChainFleet(t, "").executeWithProcesses(model.RunSpec{}, failDecision, controller.RoleRepair)
	if result.Failure == nil || !strings.Contains(result.Failure.Message, "repair controller could not decide") {
		t.Errorf("the failure is %v: expected a decision error", result.Failure)
	}
}

func TestUpgradedAutoscalerReceivesItsDeclaredInputs(t *testing.T) {
	change := parseChange(t, `services: all
controllers:
  autoscaler: {executable: ./next, inputs: [service, requests, concurrency, memory, latency, ready_ages], settings: {autoscaler.step: 2}}`)
	inputs := map[controller.Millis]controller.AutoscalerInput{}
	recordInput := func(call *sim.Call) error {
		var input controller.AutoscalerInput
		err := wire.Autoscaler.ParseInput(call.Request, &input)
		if input.Service == "web" {
			inputs[input.Now] = input
		}
		call.Reply = wire.AppendDecision(nil, &controller.Decision{Wake: controller.Wake{At: input.Now + 15_000}})
		return err
	}
	set := controllers.NewProcessSet([controller.RoleCount]*spec.ControllerProcess{new(change.Controllers[spec.Autoscaler])})
	restart := model.Fault{Kind: spec.FaultMassRestart, Hosts: []string{"web-0000"}, At: 10 * minute}
	fleet := newChainFleet(t, "defaults: {startup_time: 1s}")
	runSpec := model.RunSpec{Change: change, Mode: spec.ModeStaged, Faults: []model.Fault{restart}}
	run := fleet.executeSimulation(fleet.newSimulation(runSpec, model.Options{Controllers: set, Caller: callerFunc(recordInput)}))

	expectBetween(t, "hosts that got a push", run.countHosts("web", model.RecordConfigPush), 0, 0)
	expectBetween(t, "polls in two hours", len(inputs), 480, 480)
	input := inputs[int64(15*minute)]
	metrics := input.Observation.Metrics
	if input.Settings.Custom != `{"step":"2"}` || !slices.Equal(metrics.ReadyAges, []int64{290_000}) || run.Rollout.Status != model.RolloutCompleted {
		t.Errorf("the settings are %+v, the metrics %+v and the rollout %+v", input.Settings, metrics, run.Rollout)
	}
	expectBetween(t, "requests to 8 workers of 50 ms at 40%", metrics.Requests, 63_999_000, 64_001_000)
	expectBetween(t, "concurrency", metrics.Concurrency, 3_199_000, 3_201_000)
	expectBetween(t, "memory", metrics.Memory, 599_990, 600_010)
	expectBetween(t, "latency", metrics.Latency, 50, 50)
}
