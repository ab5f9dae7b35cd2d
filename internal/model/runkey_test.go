package model_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// keyedInput is a run on a mix of some recording.
type keyedInput struct {
	mix snapshot.Mix
	run model.RunSpec
}

// keyedFleetKeys has application keys that affect the model directly, as a member of a mapping, and not at all.
const keyedFleetKeys = "keys: {banner: {inert: true}, pool.threads: {effects: {concurrency: value}}, "

func drawKeyedEdit(t *testing.T, random *rand.Rand) spec.Edit {
	fields := pickOne(random,
		fmt.Sprintf("set: {%s: v%d}", pickOne(random, "image", "flavor", "banner", "pool"), random.IntN(3)),
		"unset: ["+pickOne(random, "image", "pool", "cpu_cost", "autoscaler.min_hosts")+"]",
		fmt.Sprintf("set: {pool.threads: %d}", 1+random.IntN(2)),
		"multiply: {cpu_cost: "+pickOne(random, "1", "1.5")+"}",
		"set: "+drawSettings(random, 30, false))
	return parseChange(t, "services: [s0]\n"+fields).Edits[0].Edit
}

// mutateInput returns a copy of input that differs in one respect, which may or may not affect its runs.
func mutateInput(t *testing.T, random *rand.Rand, fleet testFleet, input keyedInput) keyedInput {
	change, service := *input.run.Change, pickOne(random, fleet.Snapshot.Services...)
	input.run.Change = &change
	switch random.IntN(12) {
	case 0, 1, 2:
		change.Edits = []spec.ScopedEdit{{Edit: drawKeyedEdit(t, random)}}
	case 3:
		change.Envelope = pickOne(random, spec.Envelope{}, spec.Envelope{CPUCost: 2 * spec.One}, spec.Envelope{StartupTime: 9 * spec.One})
	case 4:
		change.Rollout = parseChange(t, "services: all\nset: {a: 1}\nrollout: [{budget: "+pickOne(random, "1", "50%")+", bake: "+pickOne(random, "1m", "4m")+"}]").Rollout
	case 5:
		change.Services = pickOne(random, spec.ServiceSet{Names: []string{service.Name}}, spec.ServiceSet{Group: spec.GroupAll})
	case 6:
		input.run.Mode, input.run.IsChangeHeld = pickOne(random, spec.ModeDeployed, spec.ModeStaged, spec.ModeReverted), random.IntN(3) == 0
	case 7:
		input.run.Faults = []model.Fault{drawFault(t, random, len(fleet.Snapshot.Services))}
	case 8:
		set := pickOne(random, spec.Settings{"autoscaler.max_hosts": "2"}, spec.Settings{"pool.threads": "1"})
		input.run.Faults = []model.Fault{{Kind: spec.FaultBadValue, At: 10 * minute, Set: set}}
	case 9, 10:
		push := snapshot.Push{Service: pickOne(random, "", service.Name), Edit: drawKeyedEdit(t, random)}
		push.AppliedUnixMilli = pickOne(random, 0, 1, fleet.Snapshot.SampleTime(9).UnixMilli())
		input.mix.Pushes = append(slices.Clip(input.mix.Pushes[:min(len(input.mix.Pushes), 1)]), push)
	default:
		input.mix.Stage = []snapshot.Push{{Service: service.Name, Hosts: []string{pickOne(random, service.Slots...).Name}}}
	}
	return input
}

func TestRunsWithEqualKeysHaveEqualResults(t *testing.T) {
	sharedCount := 0
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 1))
		description := drawFleet(random, 3, 1)
		description.ConfigYAML = keyedFleetKeys + "}" + description.ConfigYAML[len("keys: {banner: {inert: true}}"):]
		base := newTestFleet(t, description)
		latest, inputs := base.Prepared, []keyedInput{{run: model.RunSpec{Change: parseChange(t, "services: [s0]\nset: {image: v0}")}}}
		digestsByKey := map[model.RunKey][2]sim.Digest{}
		for range 30 {
			input := mutateInput(t, random, base, pickOne(random, inputs...))
			source := testsupport.RequireValue(base.Snapshot.DeriveMix(input.mix))
			// The key comes from a chain of derived snapshots, as on a worker, and the runs from an independent one.
			latest = testsupport.RequireValue(latest.Derive(source))
			independent := prepareFleet(t, source)
			key, err := latest.ComputeRunKey(input.run)
			independentKey, independentErr := independent.ComputeRunKey(input.run)
			if key != independentKey || (err == nil) != (independentErr == nil) {
				t.Fatalf("seed %d: the key of %+v depends on how its snapshot was prepared (errors %v, %v)", seed, input, err, independentErr)
			}
			if _, runErr := model.NewSimulation(independent.Prepared, input.run, model.Options{}); err != nil || runErr != nil {
				if runErr == nil {
					t.Fatalf("seed %d: the valid run %+v has no key: %v", seed, input, err)
				}
				continue
			}
			control := input.run
			control.Change = nil
			digests := [2]sim.Digest{independent.executeRun(input.run).Digest, independent.executeRun(control).Digest}
			if previous, isShared := digestsByKey[key]; isShared && previous != digests {
				t.Fatalf("seed %d: %+v with change %+v has the key of a pair with other results", seed, input, input.run.Change)
			} else if isShared {
				sharedCount++
			}
			digestsByKey[key], inputs = digests, append(inputs, input)
		}
	}
	if sharedCount < 100 {
		t.Errorf("only %d runs shared a key; expected at least 100", sharedCount)
	}
}

func TestRunKeyOmitsWhatNoRunReads(t *testing.T) {
	base := newTestFleet(t, describeChainFleet("{}"))
	const version = "services: [web]\nenvelope: {cpu_cost: 1.2}\n"
	computeKey := func(mix snapshot.Mix, change string, mode spec.ChangeMode) model.RunKey {
		fleet := prepareFleet(t, testsupport.RequireValue(base.Snapshot.DeriveMix(mix)))
		return testsupport.RequireValue(fleet.ComputeRunKey(model.RunSpec{Change: parseChange(t, change), Mode: mode, Faults: []model.Fault{newSurge(2)}}))
	}
	pushed := snapshot.Mix{LacksApproval: true, Pushes: []snapshot.Push{{Service: "web", Edit: spec.Edit{Set: spec.Settings{"image": "v1"}}}}}
	for _, mode := range []spec.ChangeMode{spec.ModeDeployed, spec.ModeStaged} {
		expected := computeKey(snapshot.Mix{}, version+"set: {image: v1}", mode)
		for fields, isEqual := range map[string]bool{
			"name: next\nset: {image: v2}":                                      true,
			"set: {flavor: b, color: c}":                                        true,
			"set: {image: v1}\naccept: [{service: web, check: cost, up_to: 2}]": true,
			"set: {image: v1}\nrollout: [{budget: 1, bake: 1m}]":                mode == spec.ModeDeployed,
			"set: {image: v1, max_retries: 7}":                                  false,
		} {
			if (computeKey(pushed, version+fields, mode) == expected) != isEqual {
				t.Errorf("mode %s, %q: expected equal keys to be %t", mode, fields, isEqual)
			}
		}
	}
}

func TestRunKeyCoversThePushesBelowABadValue(t *testing.T) {
	base := newTestFleet(t, describeChainFleet("{keys: {threads: {effects: {cpu_cost: value}}}, defaults: {threads: 1}}"))
	// Both pushes double the CPU cost, and the bad value undoes only one of them.
	fault := model.Fault{Kind: spec.FaultBadValue, At: minute, Set: spec.Settings{"threads": "1"}}
	var keys, faultFreeKeys [2]model.RunKey
	var digests [2]sim.Digest
	for index, key := range []string{"threads", "cpu_cost"} {
		mix := snapshot.Mix{Pushes: []snapshot.Push{{Service: "web", Edit: spec.Edit{Set: spec.Settings{key: "2"}}}}}
		fleet, run := prepareFleet(t, testsupport.RequireValue(base.Snapshot.DeriveMix(mix))), model.RunSpec{Faults: []model.Fault{fault}}
		keys[index], digests[index] = testsupport.RequireValue(fleet.ComputeRunKey(run)), fleet.executeRun(run).Digest
		faultFreeKeys[index] = testsupport.RequireValue(fleet.ComputeRunKey(model.RunSpec{}))
	}
	if faultFreeKeys[0] != faultFreeKeys[1] || digests[0] == digests[1] || keys[0] == keys[1] {
		t.Errorf("keys without the fault: %x; keys with it: %x; digests: %v", faultFreeKeys, keys, digests)
	}
}

func TestRunKeyOfManyTargetsCoversTheChangeBelowABadValue(t *testing.T) {
	for _, serviceCount := range []int{2, 130} {
		description := snapshottest.Fleet{Duration: time.Hour, ConfigYAML: "{keys: {threads: {effects: {cpu_cost: value}}}, defaults: {threads: 1}}"}
		for index := range serviceCount {
			description.Services = append(description.Services, snapshottest.Service{Name: fmt.Sprint("s", index), HostCount: 1, CPU: 0.3})
		}
		fleet, fault := newTestFleet(t, description), model.Fault{Kind: spec.FaultBadValue, At: minute, Set: spec.Settings{"threads": "1"}}
		undone := model.RunSpec{Change: parseChange(t, "services: all\nset: {threads: 2}"), Faults: []model.Fault{fault}}
		kept := model.RunSpec{Change: parseChange(t, "services: all\nset: {cpu_cost: 2}"), Faults: undone.Faults}
		if fleet.executeRun(undone).Digest == fleet.executeRun(kept).Digest ||
			testsupport.RequireValue(fleet.ComputeRunKey(undone)) == testsupport.RequireValue(fleet.ComputeRunKey(kept)) {
			t.Errorf("%d services: expected the runs to differ in their results and in their keys", serviceCount)
		}
	}
}

func TestRunKeyCoversWhatTheChangeReplacesInTheControl(t *testing.T) {
	base := newTestFleet(t, describeChainFleet("{}"))
	executable := []byte("autoscaler")
	digest := snapshot.ComputeDigest(executable)
	base.Snapshot.AddChunks(map[string][]byte{digest: executable})
	declareAutoscaler := func(argument string) map[spec.ControllerName]spec.ControllerProcess {
		return map[spec.ControllerName]spec.ControllerProcess{spec.Autoscaler: {Executable: "autoscaler", Digest: digest, Args: []string{argument}}}
	}
	pushLimit := func(value spec.Value) snapshot.Mix {
		return snapshot.Mix{Pushes: []snapshot.Push{{Edit: spec.Edit{Set: spec.Settings{"platform.max_repairing": value}}}}}
	}
	upgrade := &spec.Change{Services: spec.ServiceSet{Group: spec.GroupAll}, Controllers: declareAutoscaler("a")}
	for change, mixes := range map[*spec.Change][2]snapshot.Mix{
		upgrade: {{Controllers: declareAutoscaler("b")}, {Controllers: declareAutoscaler("c")}},
		parseChange(t, "services: all\nset: {platform.max_repairing: 0.1}"): {pushLimit("0.2"), pushLimit("0.3")},
	} {
		var keys [2]model.RunKey
		for index, mix := range mixes {
			fleet := prepareFleet(t, testsupport.RequireValue(base.Snapshot.DeriveMix(mix)))
			keys[index] = testsupport.RequireValue(fleet.ComputeRunKey(model.RunSpec{Change: change, Mode: spec.ModeDeployed}))
		}
		if keys[0] == keys[1] {
			t.Errorf("the change has one key on the mixes %+v", mixes)
		}
	}
}
