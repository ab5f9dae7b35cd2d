package model_test

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/model/controllers/autoscaler"
	"github.com/kobaltline/twin/internal/model/controllers/pusher"
	"github.com/kobaltline/twin/internal/model/controllers/repair"
	"github.com/kobaltline/twin/internal/model"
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
	default:
		return decideEncoded(call, wire.Pusher, pusher.Controller{})
	}
}

func (f testFleet) executeWithProcesses(runSpec model.RunSpec, caller callerFunc, roles ...controller.Role) testRun {
	return f.executeSimulation(f.newSimulation(runSpec, model.Options{Controllers: controllers.NewSet(roles...), Caller: caller}))
}

func TestProcessControllersGiveSameTrace(t *testing.T) {
	roles := []controller.Role{controller.RoleRepair, controller.RolePusher, controller.RoleAutoscaler}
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
