package process

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/controllertest"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func decideThroughTable(t *testing.T, session *Session, input controller.AutoscalerInput) (decision controller.Decision) {
	invoker := &session.NewControllerSet().Autoscaler
	if request := testsupport.RequireValue(invoker.Invoke(&input, &decision)); request != nil {
		calls := []sim.Call{{Request: request}}
		testsupport.RequireNoError(t, session.CallBatch(calls))
		testsupport.RequireNoError(t, invoker.Finish(calls[0].Reply, &decision))
	}
	return decision
}

// compareWithPlainPolling calls the controller only when its derived wake conditions hold, and returns them.
func compareWithPlainPolling(t *testing.T, session *Session, seed uint64) (wakes []controller.Wake) {
	const pollCount, period = 400, 15_000
	random := rand.New(rand.NewPCG(seed, 0))
	settings := controller.AutoscalerSettings{Enabled: true, Period: period, MaxHosts: 100}
	observation := controller.AutoscalerObservation{Ready: 5, CPU: random.Int64N(2 * controller.One)}
	var lastTotal int
	var plainState []byte
	last := controller.Decision{Wake: controller.Wake{OnChange: true}}
	for poll := range int64(pollCount) {
		observation.CPU = max(0, observation.CPU+random.Int64N(30_001)-15_000)
		if random.IntN(20) == 0 {
			observation.Unready = random.IntN(2) * random.IntN(3)
		}
		var plain controller.Decision
		plainInput := controller.AutoscalerInput{Now: period, State: plainState, Settings: settings, Observation: observation}
		testsupport.RequireNoError(t, controllertest.DecideByHash(&plainInput, &plain))
		plainState = plain.State

		last.Actions = nil
		if last.Wake.IsDue(poll*period, observation.Total() != lastTotal, observation.CPU) {
			last = decideThroughTable(t, session, controller.AutoscalerInput{
				Now: poll * period, Seed: uint32(seed), State: last.State, Settings: settings, Observation: observation,
			})
			lastTotal, wakes = observation.Total(), append(wakes, last.Wake)
		}
		if !slices.Equal(last.Actions, plain.Actions) || !slices.Equal(last.State, plain.State) {
			t.Fatalf("seed %d, poll %d: decision %+v; plain polling gives %+v", seed, poll, last, plain)
		}
	}
	if len(wakes) > pollCount*9/10 {
		t.Errorf("seed %d: %d of %d polls were calls", seed, len(wakes), pollCount)
	}
	return wakes
}

func TestDerivedWakesEqualPlainPollingWhateverTheTableHolds(t *testing.T) {
	t.Parallel()
	fleet := snapshottest.New(t, snapshottest.Fleet{
		Services:    []snapshottest.Service{{Name: "web", HostCount: 1, CPU: 0.5}},
		ConfigYAML:  "controllers: {autoscaler: {executable: ./custom, polling: true, resolution: {cpu: 1%, partial_cpu: 0.1%}}}",
		Executables: map[spec.ControllerName][]byte{spec.Autoscaler: controllertest.GetExecutable(t, controllertest.Polls)},
	})
	forward, backward := openSession(t.Context(), t, new(Host), fleet), openSession(t.Context(), t, new(Host), fleet)
	var wakes [][]controller.Wake
	for seed := range uint64(100) {
		wakes = append(wakes, compareWithPlainPolling(t, forward, seed))
	}
	for seed, expected := range slices.Backward(wakes) {
		testsupport.AssertEqual(t, "wake conditions", compareWithPlainPolling(t, backward, uint64(seed)), expected)
	}
	testsupport.RequireNoError(t, errors.Join(forward.Verify(), backward.Verify()))
}

func TestCheckTestsTheDeclaredResolution(t *testing.T) {
	t.Parallel()
	for resolution, expected := range map[spec.InputResolution]CheckStatus{
		{CPU: spec.One / 100, PartialCPU: spec.One / 1000}: CheckPassed,
		{CPU: spec.One / 100}:                              CheckFailed,
	} {
		result := testsupport.RequireValue(Check(t.Context(), CheckOptions{
			Command: controllertest.GetCommand(t, controllertest.Polls), Roles: []controller.Role{controller.RoleAutoscaler},
			Codecs: []wire.Codec{wire.Protobuf{}}, Timeout: testsupport.Timeout,
			Declarations: map[spec.ControllerName]spec.ControllerProcess{spec.Autoscaler: {Polling: true, Resolution: resolution}},
		}))[0]
		if result.Status != expected || result.Fault != nil && result.Fault.Kind != FaultDeclaration {
			t.Errorf("resolution %+v: result %+v; expected %s", resolution, result, expected)
		}
	}
}

func TestDamagedExecutableIsReplacedAndNeverRun(t *testing.T) {
	t.Parallel()
	host := new(Host)
	session := openBehaviorSession(t.Context(), t, host, controllertest.Stock)
	path := session.backends[controller.RoleAutoscaler].command[0]
	testsupport.RequireNoError(t, os.Remove(path))
	testsupport.RequireNoError(t, os.WriteFile(path, controllertest.GetExecutable(t, controllertest.InvalidAction), 0o700))
	calls, expected := generateCalls(t, 1, 1)
	if fault, _ := errors.AsType[*Fault](session.CallBatch(calls)); fault == nil || !fault.IsKilled {
		t.Fatalf("fault = %v; expected one that permits a retry", fault)
	}
	testsupport.RequireNoError(t, openBehaviorSession(t.Context(), t, host, controllertest.Stock).CallBatch(calls))
	testsupport.AssertEqual(t, "reply", calls[0].Reply, expected[0])
}
