// Package search finds latent loops in a fleet's config (Scan), and passing alternatives to a failed change (Suggest).
// Both drivers only submit tasks to a Runner, so they need no fleet and execute no simulation. ExecuteTask does that,
// in this process or on a worker.
package search

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

type taskKind string

// The comments give the fields of Task that a kind reads, and those of Result that it sets.
const (
	taskPlanScan          taskKind = "plan_scan"          // Service -> Services, Candidates
	taskProbe             taskKind = "probe"              // Service -> Candidates
	taskMinimize          taskKind = "minimize"           // Candidates -> Finding, Remedies
	taskTestFix           taskKind = "test_fix"           // Finding, Change -> Passed
	taskPlanAlternatives  taskKind = "plan_alternatives"  // Change, Violations -> Remedies, CurrentValues and SecretKeys, by edit
	taskAttributeFailures taskKind = "attribute_failures" // Change, Failures -> Services, Omitted
	taskEvaluate          taskKind = "evaluate"           // Change, Scenario -> Passed, Verdict
)

// Task is one step of a search. Its Result is a pure function of the task and the snapshot. Both are JSON-serializable.
type Task struct {
	Kind       taskKind            `json:"kind"`
	Service    string              `json:"service,omitempty"`
	Candidates []candidate         `json:"candidates,omitempty"`
	Finding    *api.Finding        `json:"finding,omitempty"`
	Violations []verdict.Violation `json:"violations,omitempty"`
	Failures   []verdict.Verdict   `json:"failures,omitempty"`
	// Change and Scenario travel in the fields that every assignment has. A task with both computes a verdict.
	Change   *spec.Change   `json:"-"`
	Scenario *spec.Scenario `json:"-"`
}

// Result is the output of a Task.
type Result struct {
	Services      []string             `json:"services,omitempty"`
	Candidates    []candidate          `json:"candidates,omitempty"`
	Finding       *api.Finding         `json:"finding,omitempty"`
	Remedies      []remedy             `json:"remedies,omitempty"`
	CurrentValues []spec.Settings      `json:"current_values,omitempty"`
	SecretKeys    [][]string           `json:"secret_keys,omitempty"`
	Omitted       []api.OmittedService `json:"omitted,omitempty"`
	Passed        bool                 `json:"passed,omitempty"`
	Verdict       *verdict.Verdict     `json:"verdict,omitempty"`
}

// Runner executes the tasks of one search, on one snapshot.
type Runner struct {
	// RunTask is called concurrently, and queues the tasks for which there is no core.
	RunTask func(context.Context, Task) (Result, error)
	// CountCores returns how many tasks can execute at once. That can change during a search.
	CountCores func() int
}

// NewLocalCache returns a cache for the control runs that the rehearsals of one local search share.
func NewLocalCache() *rehearsal.ControlCache { return rehearsal.NewControlCache(2 << 30) }

// NewLocalRunner returns a runner that uses all cores of this process, until closeRunner is called.
func NewLocalRunner(fleet *rehearsal.Fleet, cache *rehearsal.ControlCache) (_ Runner, closeRunner func()) {
	executor := rehearsal.Executor{Engine: &engine.Engine{Controllers: &process.Host{}}, Cache: cache}
	coreCount := runtime.GOMAXPROCS(0)
	cores := semaphore.NewWeighted(int64(coreCount))
	runTask := func(ctx context.Context, task Task) (Result, error) {
		if err := cores.Acquire(ctx, 1); err != nil {
			return Result{}, err
		}
		defer cores.Release(1)
		return ExecuteTask(ctx, executor, fleet, task)
	}
	return Runner{RunTask: runTask, CountCores: func() int { return coreCount }}, func() { _ = executor.Engine.Controllers.Close() }
}

// simulator executes the runs of one task.
type simulator struct {
	executor rehearsal.Executor
	*rehearsal.Fleet
	// scope is nil for exact runs. Otherwise only these services execute, which costs a small part of a run in which
	// the fault reaches most of the fleet. Such a run only selects the exact ones to execute.
	scope []int
	// getHardCallers returns the result of indexHardCallers, which it computes once.
	getHardCallers func() map[int][]int
}

// limitScope returns a simulator whose scope is the neighborhood of services.
func (s *simulator) limitScope(services ...int) *simulator {
	return &simulator{s.executor, s.Fleet, s.listNeighborhood(services...), s.getHardCallers}
}

// ExecuteTask returns the result of task on fleet.
func ExecuteTask(ctx context.Context, executor rehearsal.Executor, fleet *rehearsal.Fleet, task Task) (Result, error) {
	s := &simulator{executor: executor, Fleet: fleet}
	s.getHardCallers = sync.OnceValue(s.indexHardCallers)
	if task.Change != nil {
		// A derived change can have a value out of range. It then does not pass.
		err := fleet.Snapshot.NewChangeValidator().ValidateChange(task.Change)
		if _, isInvalid := errors.AsType[*spec.InputError](err); isInvalid && task.Kind != taskPlanAlternatives {
			return Result{}, nil
		} else if err != nil {
			return Result{}, err
		}
	}
	switch task.Kind {
	case taskPlanScan:
		return s.planScan(ctx, task.Service)
	case taskProbe:
		return s.probeService(ctx, s.getIndex(task.Service))
	case taskMinimize:
		return s.confirmWeakestTrigger(ctx, task.Candidates)
	case taskTestFix:
		return s.testFix(ctx, task.Finding, task.Change)
	case taskPlanAlternatives:
		return s.planAlternatives(task.Change, task.Violations)
	case taskAttributeFailures:
		return s.attributeFailures(task.Change, task.Failures), nil
	case taskEvaluate:
		outcome, err := executor.Evaluate(ctx, fleet, task.Change, task.Scenario)
		return Result{Passed: outcome.Verdict.Result == verdict.Pass, Verdict: &outcome.Verdict}, err
	}
	return Result{}, fmt.Errorf("unknown search task kind %q", task.Kind)
}

// getIndex takes the name of a service that the snapshot has.
func (s *simulator) getIndex(name string) int {
	service, _ := s.Snapshot.FindService(name)
	return service
}

func (s *simulator) getName(service int) string { return s.Snapshot.Services[service].Name }

func (s *simulator) listNames(services []int) (names []string) {
	for _, service := range services {
		names = append(names, s.getName(service))
	}
	return names
}
