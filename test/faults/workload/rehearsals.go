package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/faults/history"
)

const (
	maxRehearsalDelay = time.Second
	// pacedSpeed makes a run take 3 s, which spans several checkpoints and often a fault.
	pacedSpeed = 6 * 3600 / 3
	// overloadCount exceeds one submitter's share of a queue capacity of 32.
	overloadCount = 12
)

// newHarmlessChange returns a change that no other call returns.
func (s *session) newHarmlessChange(services spec.ServiceSet) *spec.Change {
	return &spec.Change{Name: s.newName(), Services: services, Edits: []spec.ScopedEdit{{Edit: spec.Edit{
		Set:      spec.Settings{history.UniqueKey: spec.Value(s.newName())},
		Multiply: map[string]spec.Ratio{history.ModelledKey: spec.One - spec.Ratio(1+s.random.Int64N(int64(spec.One/50)))},
	}}}}
}

// newHarmfulChange returns one of two changes that fail some scenarios and pass others. Clients
// thus share executions, and read each other's verdicts.
func (s *session) newHarmfulChange() *spec.Change {
	return &spec.Change{Name: s.newName(), Services: spec.ServiceSet{Names: []string{"checkout"}}, Edits: []spec.ScopedEdit{{Edit: spec.Edit{
		Set: spec.Settings{"startup_time": spec.Value(fmt.Sprintf("%ds", 240+10*s.random.IntN(2)))},
	}}}}
}

// drawRequest returns a request for scenarioCount of the required scenarios.
func (s *session) drawRequest(scenarioCount int, options api.RunOptions) api.RehearsalRequest {
	target := s.latestSnapshot.Load()
	request := api.RehearsalRequest{Snapshot: target.ID, RunOptions: options}
	for _, index := range s.random.Perm(len(requiredScenarios))[:scenarioCount] {
		request.ScenarioNames = append(request.ScenarioNames, requiredScenarios[index])
	}
	switch s.random.IntN(6) {
	case 0:
		request.Change = s.newHarmfulChange()
	case 1:
		request.Change = s.newHarmlessChange(spec.ServiceSet{Group: spec.GroupAll})
	default:
		skewedIndex := s.random.IntN(1 + s.random.IntN(len(target.Services)))
		request.Change = s.newHarmlessChange(spec.ServiceSet{Names: []string{target.Services[skewedIndex].Name}})
	}
	return request
}

// submitRehearsal repeats a refused submission as a new request.
func (s *session) submitRehearsal(ctx context.Context, request api.RehearsalRequest) (api.Rehearsal, error) {
	for {
		s.sleepUpTo(ctx, maxRehearsalDelay)
		accepted, err := call[api.Rehearsal](ctx, s, http.MethodPost, "/v1/rehearsals", request)
		if !api.HasCode(err, api.CodeOverloaded) {
			return accepted, err
		}
		request.Change.Name = s.newName()
	}
}

func (s *session) waitForRehearsal(ctx context.Context, id string) (api.Rehearsal, error) {
	for {
		current, err := call[api.Rehearsal](ctx, s, http.MethodGet, "/v1/rehearsals/"+id+"?wait=400ms", nil)
		if err != nil || current.Status.IsFinal() {
			return current, err
		}
	}
}

func (s *session) runRehearsal(ctx context.Context, request api.RehearsalRequest) (api.Rehearsal, error) {
	accepted, err := s.submitRehearsal(ctx, request)
	if err != nil {
		return accepted, err
	}
	return s.waitForRehearsal(ctx, accepted.ID)
}

// Rehearse returns nil once a new rehearsal on several partitions has its verdict.
func (w *Workload) Rehearse(ctx context.Context) error {
	s := w.newProbeSession()
	request := s.drawRequest(1, api.RunOptions{Partitions: 2})
	request.Change, request.Priority = s.newHarmlessChange(request.Change.Services), api.PriorityUrgent
	result, err := s.runRehearsal(ctx, request)
	if result.Error != nil {
		return result.Error
	}
	return err
}

func (s *session) rehearseDifferential(ctx context.Context) error {
	_, err := s.runRehearsal(ctx, s.drawRequest(len(requiredScenarios), api.RunOptions{}))
	return err
}

func (s *session) rehearsePartitioned(ctx context.Context) error {
	engines := []string{"optimistic", "optimistic", "optimistic", "conservative", "sequential"}
	options := api.RunOptions{Engine: engines[s.random.IntN(len(engines))], Partitions: 2 + s.random.IntN(5), NoReuse: s.random.IntN(3) > 0}
	_, err := s.runRehearsal(ctx, s.drawRequest(1, options))
	return err
}

func (s *session) rehearseCheckpointed(ctx context.Context) error {
	_, err := s.runRehearsal(ctx, s.drawRequest(1, api.RunOptions{Partitions: 1 + s.random.IntN(4), NoReuse: true, Speed: pacedSpeed}))
	return err
}

// rehearseWithProcessControllers requests differential runs in the first session, and partitioned
// ones, half of them checkpointed, in the others.
func (s *session) rehearseWithProcessControllers(ctx context.Context) error {
	request := s.drawRequest(1, api.RunOptions{})
	if s.index > 0 {
		request.RunOptions = api.RunOptions{Partitions: 1 + s.random.IntN(4), NoReuse: true, Speed: pacedSpeed * float64(s.random.IntN(2))}
	}
	request.Snapshot = s.processSnapshot.ID
	_, err := s.runRehearsal(ctx, request)
	return err
}

// rehearseInterrupted cancels a rehearsal, or lets it time out, at about the time of its verdicts.
// One of its scenarios already has a verdict.
func (s *session) rehearseInterrupted(ctx context.Context) error {
	request := s.drawRequest(3, api.RunOptions{})
	subset := request
	subset.ScenarioNames = request.ScenarioNames[:1]
	if _, err := s.runRehearsal(ctx, subset); err != nil {
		return err
	}
	request.Change.Name, request.Speed = s.newName(), 4*pacedSpeed
	if s.random.IntN(2) == 0 {
		request.TimeoutSeconds = 0.01 + 1.5*s.random.Float64()
		_, err := s.runRehearsal(ctx, request)
		return err
	}
	accepted, err := s.submitRehearsal(ctx, request)
	if err != nil {
		return err
	}
	s.sleepUpTo(ctx, 1500*time.Millisecond)
	_, err = call[any](ctx, s, http.MethodPost, "/v1/rehearsals/"+accepted.ID+"/cancel", nil)
	return err
}

// overloadQueue submits more slow rehearsals than the queue admits, and cancels them together.
func (s *session) overloadQueue(ctx context.Context) error {
	s.sleepUpTo(ctx, 8*time.Second)
	request := s.drawRequest(1, api.RunOptions{Speed: pacedSpeed})
	request.Priority = api.PriorityBatch
	for range overloadCount {
		request.Change.Name = s.newName()
		if _, err := call[any](ctx, s, http.MethodPost, "/v1/rehearsals", request); err != nil && !api.HasCode(err, api.CodeOverloaded) {
			return err
		}
	}
	_, err := call[any](ctx, s, http.MethodPost, "/v1/rehearsals/cancel", api.CancelRequest{Submitter: s.name})
	return err
}

// rehearseWithCLI records the exit code, on which a deployment pipeline relies.
func (s *session) rehearseWithCLI(ctx context.Context) error {
	s.sleepUpTo(ctx, 2*maxRehearsalDelay)
	request := s.drawRequest(len(requiredScenarios), api.RunOptions{})
	timeout := time.Duration(s.random.IntN(2)*(1+s.random.IntN(200))) * time.Millisecond
	request.TimeoutSeconds = timeout.Seconds()
	changeFile, err := os.CreateTemp("", "change-*.yaml")
	if err != nil {
		return err
	}
	defer os.Remove(changeFile.Name())
	if err := errors.Join(json.NewEncoder(changeFile).Encode(request.Change), changeFile.Close()); err != nil {
		return err
	}
	arguments := []string{"rehearse", changeFile.Name(), "--snapshot", request.Snapshot, "--timeout", timeout.String()}
	for _, name := range request.ScenarioNames {
		arguments = append(arguments, "--scenario", name)
	}
	s.runCommand(ctx, s.newRequest(http.MethodPost, "/v1/rehearsals", request), arguments...)
	return nil
}

// readAllRehearsals waits for the final document of every rehearsal that the ledger lists.
func (s *session) readAllRehearsals(ctx context.Context) error {
	list, err := call[api.RehearsalList](ctx, s, http.MethodGet, "/v1/rehearsals?limit=10000", nil)
	for _, listed := range list.Rehearsals {
		s.resetWatchdog()
		if _, err := s.waitForRehearsal(ctx, listed.ID); err != nil {
			return err
		}
		// No client has the change of a catch-up or a revert, which the gate builds.
		if _, err := call[api.RehearsalInput](ctx, s, http.MethodGet, "/v1/rehearsals/"+listed.ID+"/input", nil); err != nil {
			return err
		}
	}
	return err
}
