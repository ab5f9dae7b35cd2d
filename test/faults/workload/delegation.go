package workload

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/test/faults/history"
)

// mediumFleetOptions generate a fleet whose runs are long enough for faults to interrupt them, and
// whose largest services have stored telemetry summaries.
var mediumFleetOptions = generator.Options{HostCount: 800, ServiceCount: 24, CallCount: 90, Seed: 3, End: staleEndTime}

func (s *session) uploadMediumSnapshot(ctx context.Context) (err error) {
	options := mediumFleetOptions
	options.Profile = s.options.Profile
	s.mediumSnapshot, err = s.storeSnapshot(ctx, history.Snapshot{Options: options})
	return err
}

// drawHarmfulRequest returns a request for a new change that is likely to need placebos and
// replicates, which its task delegates to other workers. Its scenario is any of the built-in ones.
func (s *session) drawHarmfulRequest() api.RehearsalRequest {
	change := s.newHarmlessChange(spec.ServiceSet{Group: spec.GroupAll})
	switch s.random.IntN(4) {
	case 0:
		change.Edits[0].Multiply["cpu_cost"] = spec.One + spec.Ratio(1+s.random.Int64N(int64(spec.One)))
	case 1:
		change.Services = spec.ServiceSet{Names: []string{"checkout"}}
		change.Edits[0].Set["startup_time"] = spec.Value(fmt.Sprintf("%ds", 180+s.random.IntN(120)))
	default: // Only the replicates of a change with local harm are delegated as differential runs.
		services := s.mediumSnapshot.Services
		change.Services = spec.ServiceSet{Names: []string{services[s.random.IntN(len(services))].Name}}
		change.Edits[0].Set["autoscaler.target_cpu"] = "0.15"
	}
	builtIn := scenario.ListBuiltIn()
	selected := builtIn[s.random.IntN(len(builtIn))]
	return api.RehearsalRequest{Snapshot: s.mediumSnapshot.ID, Change: change, Scenarios: []spec.Scenario{selected}, ScenarioNames: []string{selected.Name}}
}

func (s *session) rehearseWithDelegatedRuns(ctx context.Context) error {
	request := s.drawHarmfulRequest()
	if slices.Contains(request.Change.Services.Names, "checkout") && s.random.IntN(2) == 0 {
		request.Snapshot = s.processSnapshot.ID
	}
	_, err := s.runRehearsal(ctx, request)
	return err
}

// RehearseHarmfulChange submits a change with delegated runs at once, and returns nil once the rehearsal has ended.
func (w *Workload) RehearseHarmfulChange(ctx context.Context) error {
	s := w.newProbeSession()
	request := s.drawHarmfulRequest()
	request.Priority = api.PriorityUrgent
	accepted, err := call[api.Rehearsal](ctx, s, http.MethodPost, "/v1/rehearsals", request)
	if err == nil {
		_, err = s.waitForRehearsal(ctx, accepted.ID)
	}
	return err
}
