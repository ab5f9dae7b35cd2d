package model_test

import (
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/model/controllers/repair"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/controllertest"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestMain(m *testing.M) {
	controllertest.ServeIfChild()
	m.Run()
}

// plainPoller is a controller that the model calls at every poll.
type plainPoller[S, O any] func(*controller.Input[S, O], *controller.Decision) error

func (decide plainPoller[S, O]) Decide(input *controller.Input[S, O], decision *controller.Decision) error {
	err := decide(input, decision)
	decision.Wake = controller.Wake{At: controllers.NextPoll}
	return err
}

func callAtEveryPoll(call *sim.Call) error {
	if controller.Role(call.Endpoint) == controller.RoleAutoscaler {
		return decideEncoded(call, wire.Autoscaler,
			plainPoller[controller.AutoscalerSettings, controller.AutoscalerObservation](controllertest.DecideByHash))
	}
	return decideEncoded(call, wire.Repair,
		plainPoller[[]controller.RepairSettings, controller.RepairObservation](repair.Controller{}.Decide))
}

// The random runs have stalls, lost telemetry and staged settings. All of them use the same transition tables.
func TestSkippedPollsDoNotChangeTheTrace(t *testing.T) {
	executable := controllertest.GetExecutable(t, controllertest.Polls)
	pinning := snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "web", HostCount: 1, CPU: 0.5}},
		ConfigYAML: `controllers:
  autoscaler: {executable: ./custom, polling: true, resolution: {cpu: 1%, partial_cpu: 0.1%}}
  repair: {executable: ./custom, polling: true}`,
		Executables: map[spec.ControllerName][]byte{spec.Autoscaler: executable, spec.Repair: executable},
	})
	host := &process.Host{Directory: t.TempDir()}
	t.Cleanup(func() { testsupport.RequireNoError(t, host.Close()) })
	session := testsupport.RequireValue(host.OpenSession(t.Context(), pinning))
	forEachRandomRun(t, func(t *testing.T, fleet testFleet, runSpec model.RunSpec) {
		executeWith := func(caller sim.Caller) testRun {
			return fleet.executeSimulation(fleet.newSimulation(runSpec, model.Options{Controllers: session.NewControllerSet(), Caller: caller}))
		}
		expected := executeWith(callerFunc(callAtEveryPoll))
		if expected.Failure != nil {
			t.Fatal(expected.Failure)
		}
		expectEqualRuns(t, expected, executeWith(session))
	})
}
