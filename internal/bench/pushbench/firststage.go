package pushbench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/bench/loadbench"
)

const idleTimeout = 10 * time.Minute

// FirstStageResult holds the times from the submission of a single-service change.
type FirstStageResult struct {
	LiveRolloutCount int `json:"live_rollouts"`
	TrialCount       int `json:"trials"`
	// The times end with the rehearsal's last verdict, with the answer of `rollout start`, and
	// with the first agent's record of the apply.
	RehearsedSeconds loadbench.Quantiles `json:"rehearsed_seconds"`
	StartedSeconds   loadbench.Quantiles `json:"started_seconds"`
	AppliedSeconds   loadbench.Quantiles `json:"applied_seconds"`
}

// pushTrial is the client's view of one change.
type pushTrial struct {
	rolloutID                           string
	submittedAt, rehearsedAt, startedAt time.Time
}

// MeasureFirstStage starts liveCount rollouts, and then times further changes one at a time on
// the idle cluster. Every rollout stays in its first bake, so each trial has new pending changes.
func MeasureFirstStage(ctx context.Context, options Options, liveCount int) (FirstStageResult, error) {
	result := FirstStageResult{LiveRolloutCount: liveCount, TrialCount: options.TrialCount}
	if liveCount < 0 || options.TrialCount < 1 || liveCount+options.TrialCount > options.Fleet.ServiceCount {
		return result, spec.Errorf("", 0, "%d live rollouts and %d trials need as many services, and at least one trial", liveCount, options.TrialCount)
	}
	err := runTestbed(ctx, options, func(t *testbed) error {
		if _, err := t.Client.UploadSnapshot(ctx, t.fleet); err != nil {
			return err
		}
		services := rand.New(rand.NewPCG(t.Fleet.Seed, 0)).Perm(len(t.fleet.Services))
		var live errgroup.Group
		for _, service := range services[:liveCount] {
			live.Go(func() error { return t.pushChange(ctx, service, new(pushTrial)) })
		}
		if err := live.Wait(); err != nil {
			return err
		}
		t.Logf("%d rollouts are under way", liveCount)
		trials := make([]pushTrial, t.TrialCount)
		for index := range trials {
			if err := t.waitUntilIdle(ctx); err != nil {
				return err
			}
			if err := t.pushChange(ctx, services[liveCount+index], &trials[index]); err != nil {
				return err
			}
		}
		logs, err := readEvents(t.listAgentDirectories())
		result.summarizeTrials(trials, slices.Concat(logs...))
		return err
	})
	return result, err
}

func (t *testbed) waitUntilIdle(ctx context.Context) error {
	time.Sleep(time.Second)
	return waitUntil(ctx, idleTimeout, "the workers are idle", func(ctx context.Context) bool {
		status, err := t.Client.GetStatus(ctx)
		return err == nil && status.QueuedTasks+status.RunningTasks == 0
	})
}

// pushChange makes one service 1% cheaper, and returns once its first host has applied that.
func (t *testbed) pushChange(ctx context.Context, service int, trial *pushTrial) error {
	trial.submittedAt = time.Now()
	submitted, err := t.submitChange(ctx, fmt.Sprintf("services: [%q]\nmultiply: {cpu_cost: 0.99}", t.fleet.Services[service].Name), api.RunOptions{})
	if err != nil {
		return err
	}
	if _, err := t.Client.WaitForRehearsal(ctx, submitted.ID, nil); err != nil {
		return err
	}
	trial.rehearsedAt = time.Now()
	started, err := t.Client.StartRollout(ctx, api.RolloutRequest{Rehearsal: submitted.ID})
	if err != nil {
		return err
	}
	trial.rolloutID, trial.startedAt = started.ID, time.Now()
	t.Logf("rollout %s: rehearsal %v, gate %v", started.ID, trial.rehearsedAt.Sub(trial.submittedAt), trial.startedAt.Sub(trial.rehearsedAt))
	_, err = t.Client.WaitForRollout(ctx, started.ID, func(current api.Rollout) bool { return current.UpdatedHostCount > 0 })
	return err
}

func (r *FirstStageResult) summarizeTrials(trials []pushTrial, events []api.AgentEvent) {
	var rehearsed, started, applied []float64
	for _, trial := range trials {
		rehearsed = append(rehearsed, trial.rehearsedAt.Sub(trial.submittedAt).Seconds())
		started = append(started, trial.startedAt.Sub(trial.submittedAt).Seconds())
		if index := slices.IndexFunc(events, func(event api.AgentEvent) bool {
			return event.Event == api.EventApplied && event.Rollout == trial.rolloutID
		}); index >= 0 {
			applied = append(applied, events[index].Time.Sub(trial.submittedAt).Seconds())
		}
	}
	r.RehearsedSeconds = loadbench.NewQuantiles(rehearsed, len(trials))
	r.StartedSeconds = loadbench.NewQuantiles(started, len(trials))
	r.AppliedSeconds = loadbench.NewQuantiles(applied, len(trials))
}
