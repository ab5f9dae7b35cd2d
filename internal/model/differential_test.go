package model_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/sequential"
)

// recordRun returns the log of a full run. wrapShard, unless it is nil, replaces each shard.
func (f testFleet) recordRun(runSpec model.RunSpec, options model.Options, wrapShard func(sim.Shard) sim.Shard) *model.Log {
	f.t.Helper()
	options.Recorder = new(model.Recorder)
	simulation := f.newSimulation(runSpec, options)
	if newShard := simulation.NewShard; wrapShard != nil {
		simulation.NewShard = func(index int) (sim.Shard, error) {
			shard, err := newShard(index)
			return wrapShard(shard), err
		}
	}
	outcome, err := sequential.Execute(simulation, nil)
	checkError(f.t, err)
	_, log, err := options.Recorder.BuildResult(outcome)
	checkError(f.t, err)
	return log
}

// executeCheckedDifferential compares a differential run with a full one.
func executeCheckedDifferential(
	t *testing.T, fleet testFleet, runSpec model.RunSpec, base *model.Log, options model.Options,
) (*model.Log, model.DifferentialStats) {
	t.Helper()
	log, stats, err := model.ExecuteDifferential(fleet.Prepared, runSpec, base, model.DifferentialOptions{
		Options: options,
		// Passes that disagree about a service's inputs may never converge.
		AllowsPass: func(_ int, previous model.DifferentialStats) bool { return previous.PassCount < 100 },
	})
	checkError(t, err)
	expected := fleet.executeSimulation(fleet.newSimulation(runSpec, model.Options{}))
	expectEqualRuns(t, expected, testRun{testFleet: fleet, Result: log.GetResult(), eventCount: log.CountEvents()})
	return log, stats
}

// drawSimilarRun changes one input of a run. original is the fleet without pushes.
func drawSimilarRun(t *testing.T, random *rand.Rand, original, fleet testFleet, runSpec model.RunSpec) (testFleet, model.RunSpec) {
	serviceCount := len(fleet.Snapshot.Services)
	service := fmt.Sprint("s", random.IntN(serviceCount))
	change := parseChange(t, "services: ["+service+"]\nset: "+drawSettings(random, pickOne(random, 8, 30), false))
	switch random.IntN(8) {
	case 0:
		runSpec.Faults = append(slices.Clip(runSpec.Faults), drawFault(t, random, serviceCount))
	case 1:
		runSpec.Change, runSpec.Faults = nil, runSpec.Faults[:random.IntN(len(runSpec.Faults)+1)]
	case 2:
		fleet = original.deriveFleet(snapshot.Mix{Pushes: []snapshot.Push{{Service: service, Edit: change.GetEdit(service, "")}}})
	case 3:
		runSpec.MeasureTicks, runSpec.MeasuredServices = !runSpec.MeasureTicks, []int{random.IntN(serviceCount)}
	case 4:
		runSpec = drawRunSpec(t, random, fleet)
	default:
		runSpec.Change, runSpec.Mode = change, pickOne(random, spec.ModeDeployed, spec.ModeStaged, spec.ModeReverted)
	}
	return fleet, runSpec
}

// Each run starts from the log of the previous one, so a wrong log gives a wrong result too.
func TestDifferentialRunsEqualFullRuns(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 1))
		original := newRandomFleet(t, seed, drawFleet(random, 24, pickOne(random, 2, 8, 20)))
		fleet, runSpec := original, drawRunSpec(t, random, original)
		runSpec.Change = pickOne(random, nil, nil, runSpec.Change)
		options := model.Options{ShardCount: pickOne(random, 1, 3)}
		if seed%4 == 0 {
			options.Controllers = controllers.NewSet(controller.RoleRepair, controller.RolePusher, controller.RoleAutoscaler)
			options.Caller = callerFunc(callStockController)
		}
		log := fleet.recordRun(runSpec, options, nil)
		for range 3 {
			fleet, runSpec = drawSimilarRun(t, random, original, fleet, runSpec)
			log, _ = executeCheckedDifferential(t, fleet, runSpec, log, options)
		}
	})
}

func TestDifferentialRunExecutesOnlyWhatDiffers(t *testing.T) {
	fleet := newChainFleet(t, "")
	runSpec := model.RunSpec{Faults: []model.Fault{{Kind: spec.FaultHostLoss, Zones: []int{0}, At: 10 * minute, Duration: 30 * minute}}}
	control := fleet.recordRun(runSpec, model.Options{}, nil)
	_, stats := executeCheckedDifferential(t, fleet, runSpec, control, model.Options{})
	if expected := (model.DifferentialStats{ReusedEventCount: control.CountEvents()}); stats != expected {
		t.Errorf("an equal run has %+v: expected %+v", stats, expected)
	}
	for _, mode := range []spec.ChangeMode{spec.ModeDeployed, spec.ModeStaged} {
		runSpec.Change, runSpec.Mode = parseChange(t, "services: [api]\nset: {repair.max_backoff: 1h}"), mode
		log, stats := executeCheckedDifferential(t, fleet, runSpec, control, model.Options{})
		expectBetween(t, "executed services", stats.ServiceCount, 1, 1)
		expectBetween(t, "size of the result", log.GetResult().SizeBytes(), 0, control.GetResult().SizeBytes()/2)
		expectBetween(t, "size of the log", log.OwnSizeBytes(), 1, control.SizeBytes()/2)
	}
}

// rollingBackShard first executes each step without its inputs, as a wrong prediction does.
type rollingBackShard struct{ sim.Shard }

func (s rollingBackShard) Step(step int, inputs []sim.Batch, output *sim.Output) error {
	state, discarded := s.Save(nil), sim.Output{Batches: make([]sim.Batch, len(inputs))}
	return errors.Join(s.Shard.Step(step, make([]sim.Batch, len(inputs)), &discarded), s.Restore(state), s.Shard.Step(step, inputs, output))
}

func TestRolledBackStepsAffectNeitherResultNorLog(t *testing.T) {
	forEachRandomRun(t, func(t *testing.T, fleet testFleet, runSpec model.RunSpec) {
		log := fleet.recordRun(runSpec, model.Options{ShardCount: 2}, func(shard sim.Shard) sim.Shard { return rollingBackShard{shard} })
		runSpec.MeasureTicks, runSpec.MeasuredServices = true, []int{0}
		_, stats := executeCheckedDifferential(t, fleet, runSpec, log, model.Options{})
		expectBetween(t, "executed services", stats.ServiceCount, 1, 1)
	})
}

func TestFailedRunsAreNeverDifferential(t *testing.T) {
	fleet := newChainFleet(t, "")
	options := model.Options{Controllers: controllers.NewSet(controller.RoleRepair), Caller: callerFunc(func(call *sim.Call) error {
		call.Reply = wire.AppendDecisionError(nil, "division by zero")
		return nil
	})}
	if fleet.recordRun(model.RunSpec{}, options, nil) != nil {
		t.Error("a run with a failure has a log")
	}
	candidate := model.RunSpec{Change: parseChange(t, "services: [api]\nset: {cpu_cost: 2}")}
	control := fleet.recordRun(model.RunSpec{}, model.Options{}, nil)
	crashingCaller := callerFunc(func(*sim.Call) error { return errors.New("the process exited") })
	for _, options.Caller = range []sim.Caller{options.Caller, crashingCaller} {
		_, _, err := model.ExecuteDifferential(fleet.Prepared, candidate, control, model.DifferentialOptions{Options: options})
		if !errors.Is(err, model.ErrNeedsFullRun) {
			t.Errorf("a differential run with a failure returned %v: expected ErrNeedsFullRun", err)
		}
	}
}
