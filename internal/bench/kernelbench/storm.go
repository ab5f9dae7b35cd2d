package kernelbench

import (
	"context"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/sim"
)

const (
	stormStart      = 30 * spec.Minute
	maxStormMinutes = 330
	maxStormFactor  = 1000
)

// Storm describes a restart storm in a generated fleet: every host of the first partition starts Factor times instead
// of once, at even intervals within Minutes. Its callers and callees are on all other partitions.
type Storm struct {
	HostCount       int
	Factor, Minutes float64
}

// NewWorkload generates the storm's fleet for partitionCount partitions. Invalid values yield a *spec.InputError.
func (s Storm) NewWorkload(ctx context.Context, partitionCount int) (Workload, error) {
	isValid := s.Factor >= 1 && s.Factor <= maxStormFactor && s.Minutes > 0 && s.Minutes <= maxStormMinutes
	if !isValid {
		return Workload{}, spec.Errorf("", 0, "--factor is %g and --end is %g, expected 1 to %d and at most %d minutes",
			s.Factor, s.Minutes, maxStormFactor, maxStormMinutes)
	}
	if partitionCount < 1 || partitionCount > sim.MaxShardCount {
		return Workload{}, spec.Errorf("", 0, "--partitions is %d, expected 1 to %d", partitionCount, sim.MaxShardCount)
	}
	serviceCount := max(s.HostCount*3/40, 1)
	source, err := generator.GenerateSnapshot(ctx, generator.Options{
		HostCount: s.HostCount, ServiceCount: serviceCount, CallCount: serviceCount * min(20, (serviceCount-1)/5),
		Seed: 1, End: time.Date(2027, 1, 1, 18, 0, 0, 0, time.UTC),
	})
	if err != nil {
		return Workload{}, err
	}
	fleet, err := model.Prepare(source)
	if err != nil {
		return Workload{}, err
	}
	request := &engine.Request{SnapshotID: source.ID}
	services, restartCount := fleet.ListShardServices(partitionCount, 0), int(s.Factor)-1
	for index := range restartCount {
		delay := spec.Duration(s.Minutes * float64(spec.Minute) * float64(index) / float64(restartCount))
		request.Faults = append(request.Faults, model.Fault{Kind: spec.FaultMassRestart, At: stormStart + delay, Services: services})
	}
	return Workload{Request: request, Fleet: fleet}, nil
}
