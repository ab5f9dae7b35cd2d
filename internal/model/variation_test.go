package model_test

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
)

func TestLoadJitterCoversItsRangeEvenly(t *testing.T) {
	fleet := newChainFleet(t, "defaults: {"+noControllers+"}")
	var utilizations []float64
	measureUtilization := func(replicate int) float64 {
		return fleet.executeRun(model.RunSpec{Replicate: replicate, LoadJitter: true}).getUtilization("web", hour)
	}
	expectBetween(t, "utilization at the highest load", measureUtilization(model.StressReplicate), 0.435, 0.44)
	for index := range 8 {
		utilizations = append(utilizations, measureUtilization(model.StressReplicate+1+index))
	}
	slices.Sort(utilizations)
	for index, utilization := range utilizations {
		expected := 0.365 + 0.01*float64(index)
		expectBetween(t, "utilization", utilization, max(expected-0.01, 0.36), min(expected+0.01, 0.44))
	}
}

func TestPushDelayPostponesTheWholeRollout(t *testing.T) {
	fleet := newChainFleet(t, "")
	runSpec := model.RunSpec{Change: parseChange(t, "services: [web]\nset: {max_retries: 1}"), Mode: spec.ModeStaged}
	end := spec.Duration(fleet.executeRun(runSpec).Rollout.Time)
	runSpec.PushDelay = 20 * minute
	delayed := fleet.executeRun(runSpec)
	expectBetween(t, "first stage", delayed.getFirstTime("web", model.RecordConfigPush), 25*minute, 26*minute)
	expectBetween(t, "delay of the end", spec.Duration(delayed.Rollout.Time)-end, 20*minute, 20*minute)
}
