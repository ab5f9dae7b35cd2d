package model_test

import (
	"math/rand/v2"
	"testing"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim/timewarp"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestForksHaveTheResultsAndLogsOfWholeRuns(t *testing.T) {
	forkCount := 0
	for _, seed := range listSeeds(120) {
		random := rand.New(rand.NewPCG(seed, 2))
		fleet := newRandomFleet(t, seed, drawFleet(random, 5, 1))
		run, prefix := drawRunSpec(t, random, fleet), model.Prefix{}
		for range 4 {
			run.Faults = nil
			for range random.IntN(3) {
				fault := drawFault(t, random, len(fleet.Snapshot.Services))
				// Some faults start in the tick of a checkpoint.
				fault.At = pickOne(random, fault.At+50*minute, fault.At+25*minute, 50*minute, 50*minute)
				run.Faults = append(run.Faults, fault)
			}
			if min(len(prefix), fleet.CountSharedCheckpoints(run)) > 0 {
				forkCount++
			}
			recorder, expected := new(model.Recorder), fleet.executeRun(run)
			outcome := testsupport.RequireValue(timewarp.Run(fleet.newSimulation(run, model.Options{Recorder: recorder, Prefix: &prefix}), timewarp.Options{}))
			result, log, err := recorder.BuildResult(outcome.Outcome)
			checkError(t, err)
			if result.Digest != expected.Digest || outcome.EventCount != expected.eventCount {
				t.Fatalf("seed %d: the fork %+v differs from the whole run", seed, run)
			}
			// The other services reach the changed one only through the log.
			changed := run
			changed.Change = parseChange(t, "services: [s0]\nmultiply: {cpu_cost: 1.3}")
			changedLog, _, err := model.ExecuteDifferential(fleet.Prepared, changed, log, model.DifferentialOptions{})
			checkError(t, err)
			if changedLog.GetResult().Digest != fleet.executeRun(changed).Digest {
				t.Fatalf("seed %d: the log of the fork %+v differs from that of the whole run", seed, run)
			}
		}
	}
	if forkCount < 150 {
		t.Errorf("%d runs were forks; expected at least 150", forkCount)
	}
}
