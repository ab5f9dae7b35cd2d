package model_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/model"
)

func TestPassEndsOnceTheNextOneIsKnownToBeRefused(t *testing.T) {
	source, err := generator.GenerateSnapshot(t.Context(), generator.Options{
		HostCount: 600, ServiceCount: 100, CallCount: 600, Seed: 1, End: time.Date(2027, 1, 1, 18, 0, 0, 0, time.UTC),
	})
	checkError(t, err)
	fleet := prepareFleet(t, source)
	control := fleet.recordRun(model.RunSpec{}, model.Options{}, nil)
	fault := model.Fault{Kind: spec.FaultErrors, Rate: spec.One / 2, At: hour, Duration: 10 * minute}
	for service := range 20 {
		fault.Services = append(fault.Services, service)
	}
	execute := func(allowsPass func(int, model.DifferentialStats) bool) (model.DifferentialStats, error) {
		runSpec := model.RunSpec{Faults: []model.Fault{fault}}
		_, stats, err := model.ExecuteDifferential(fleet.Prepared, runSpec, control, model.DifferentialOptions{AllowsPass: allowsPass})
		return stats, err
	}

	// The last size of each pass is its real one.
	sizesByPass := map[int][]int{}
	_, err = execute(func(serviceCount int, previous model.DifferentialStats) bool {
		sizesByPass[previous.PassCount] = append(sizesByPass[previous.PassCount], serviceCount)
		return true
	})
	checkError(t, err)
	for index, sizes := range sizesByPass {
		if !slices.IsSorted(sizes) {
			t.Errorf("pass %d was announced with the sizes %v: expected lower bounds of the last one", index, sizes)
		}
	}

	stats, err := execute(func(_ int, previous model.DifferentialStats) bool { return previous.PassCount == 0 })
	if !errors.Is(err, model.ErrNeedsFullRun) {
		t.Fatalf("a run that needs a second pass returned %v: expected ErrNeedsFullRun", err)
	}
	const ticksPerHour = 360
	expectBetween(t, "executed events", stats.ExecutedEventCount, 20*ticksPerHour, 20*(ticksPerHour+10))
}
