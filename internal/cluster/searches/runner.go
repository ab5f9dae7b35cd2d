package searches

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/cluster/dispatch"
	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/search"
)

// workerRetryInterval is the time between two attempts to queue a task while no worker is connected.
const workerRetryInterval = 500 * time.Millisecond

// waitForWorker returns once a worker takes tasks, or with an error when ctx ends.
func (s *Service) waitForWorker(ctx context.Context) error {
	for s.dispatcher.CountCores() == 0 {
		select {
		case <-ctx.Done():
			return api.Errorf(api.CodeUnavailable, "no worker is connected to execute the search")
		case <-time.After(workerRetryInterval):
		}
	}
	return nil
}

// newSearchRunner returns a runner whose tasks the workers execute on target, at batch priority.
func (s *Service) newSearchRunner(caller string, target *snapshot.Snapshot) search.Runner {
	// minCoreCount leaves work for workers that connect later, and maxCoreCount bounds the leader's queue.
	const minCoreCount, maxCoreCount = 16, 256
	countCores := func() int { return min(max(s.dispatcher.CountCores(), minCoreCount), maxCoreCount) }
	runTask := func(ctx context.Context, task search.Task) (result search.Result, err error) {
		analysis, err := encodeSearchTask(target, task)
		if err == nil {
			err = s.waitForWorker(ctx) // A search outlasts a restart of all workers.
		}
		if err != nil {
			return result, err
		}
		analysis.ID, analysis.Caller = s.dispatcher.NewAnalysisID("search-"), caller
		output, err := s.dispatcher.RequestAnalysis(ctx, analysis)
		if err != nil {
			return result, err
		}
		err = json.Unmarshal(output, &result)
		return result, err
	}
	return search.Runner{RunTask: runTask, CountCores: countCores}
}

func encodeSearchTask(target *snapshot.Snapshot, task search.Task) (analysis scheduler.Analysis, err error) {
	// A wide change in a relative scenario shares no control, so a task without a scenario goes to any worker.
	analysis.Input = dispatch.NewInput(target)
	analysis.IsWide = true
	analysis.Scenario = scheduler.Scenario{Name: string(task.Kind), IsRelative: true}
	if task.Scenario != nil {
		encoded, err := scenarioset.Encode([]spec.Scenario{*task.Scenario})
		if err != nil {
			return analysis, err
		}
		analysis.Scenario, analysis.IsWide = encoded[0].Scenario, !rehearsal.IsNarrow(&target.Fleet, task.Change)
	}
	if task.Change != nil {
		analysis.ChangeDigest = task.Change.Digest()
		analysis.ChangeJSON, err = json.Marshal(task.Change)
	}
	encoded, taskErr := json.Marshal(task)
	analysis.Request = &twinv1.Analysis{SearchTaskJson: encoded}
	return analysis, errors.Join(err, taskErr)
}
