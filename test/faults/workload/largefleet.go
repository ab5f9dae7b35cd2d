package workload

import (
	"context"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/test/faults/history"
)

// uploadLargeSnapshot stores a fleet of Options.LargeHostCount hosts, with the proportions of the reference size.
func (s *session) uploadLargeSnapshot(ctx context.Context) (err error) {
	hostCount := s.options.LargeHostCount
	if hostCount == 0 {
		return nil
	}
	s.largeSnapshot, err = s.storeSnapshot(ctx, history.Snapshot{Options: generator.Options{
		Profile: s.options.Profile, HostCount: hostCount, ServiceCount: hostCount * 3 / 40, CallCount: hostCount * 3 / 2,
		Seed: s.options.Seed, End: staleEndTime,
	}})
	return err
}

// rehearseOnLargeFleet requests any built-in scenario. It leaves a third of the executions to the scheduler.
func (s *session) rehearseOnLargeFleet(ctx context.Context) error {
	services, builtIn := s.largeSnapshot.Services, scenario.ListBuiltIn()
	targets := spec.ServiceSet{Names: []string{services[s.random.IntN(len(services))].Name}}
	if s.random.IntN(4) == 0 {
		targets = spec.ServiceSet{Group: spec.GroupAll}
	}
	selected := builtIn[s.random.IntN(len(builtIn))]
	request := api.RehearsalRequest{
		Snapshot: s.largeSnapshot.ID, Change: s.newHarmlessChange(targets),
		Scenarios: []spec.Scenario{selected}, ScenarioNames: []string{selected.Name},
	}
	if s.random.IntN(3) > 0 {
		request.RunOptions = api.RunOptions{Partitions: 2 + s.random.IntN(5), NoReuse: s.random.IntN(2) == 0}
	}
	_, err := s.runRehearsal(ctx, request)
	return err
}
