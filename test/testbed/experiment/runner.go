package experiment

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/kobaltline/twin/test/testbed"
	"github.com/kobaltline/twin/test/testbed/appserver"
)

const (
	// Speed is that of every recording and real run.
	Speed appserver.Speed = 5
	// startInterval keeps the process starts and surges of concurrent runs apart.
	startInterval = 700 * time.Millisecond
	// jobsPerBurningHost is the number of ordinary runs that need as much CPU as one host that burns it.
	jobsPerBurningHost = 4
)

// Runner executes the real runs that a set lacks.
type Runner struct {
	testbed.Tools
	Fleets      map[string]*testbed.Fleet
	RepeatCount int
	JobCount    int // concurrent runs
	// Of the missing runs, every ShardCount-th is executed, from ShardIndex.
	ShardIndex, ShardCount int
	OutputPath             string // a file like RunsFileName, which is appended to
}

// RunMissing also stores distorted runs, which remain missing.
func (r *Runner) RunMissing(ctx context.Context, set *Set) error {
	var group errgroup.Group
	jobs := semaphore.NewWeighted(int64(r.JobCount))
	isPlanned := map[runKey]bool{}
	for repeat := range r.RepeatCount {
		for _, experiment := range set.Experiments {
			for _, setup := range []Setup{experiment.getControl(), experiment.Setup} {
				key := runKey{setup.computeDigest(), repeat}
				if _, isStored := set.outcomes[key]; isStored || isPlanned[key] {
					continue
				}
				isPlanned[key] = true
				if len(isPlanned)%r.ShardCount != r.ShardIndex {
					continue
				}
				weight := r.computeWeight(setup)
				if err := jobs.Acquire(ctx, weight); err != nil {
					return errors.Join(err, group.Wait())
				}
				group.Go(func() error {
					defer jobs.Release(weight)
					return r.executeRun(ctx, setup, repeat)
				})
				time.Sleep(startInterval)
			}
		}
	}
	return group.Wait()
}

func (r *Runner) computeWeight(setup Setup) int64 {
	weight := 1
	for _, service := range r.Fleets[setup.Fleet].Services {
		if service.BurnsCPU {
			weight += jobsPerBurningHost * service.HostCount
		}
	}
	return int64(min(weight, r.JobCount))
}

func (r *Runner) executeRun(ctx context.Context, setup Setup, repeat int) error {
	options := testbed.Options{Tools: r.Tools, Fleet: r.Fleets[setup.Fleet], Speed: Speed, Change: setup.Change,
		Faults: setup.Faults}
	run := Run{SetupDigest: setup.computeDigest(), Repeat: repeat}
	err := UseSystem(ctx, options, func(system *testbed.System) (err error) {
		run.Outcome, err = system.Run(ctx, RunDuration)
		return err
	})
	slog.Info("run ended", "fleet", setup.Fleet, "setup", run.SetupDigest,
		"late_share", run.LateShare, "max_lag_ms", run.MaxLagMillis, "distorted", run.IsDistorted(), "error", err)
	if err != nil {
		return err
	}
	return appendRun(r.OutputPath, run)
}

// UseSystem starts a fleet in a temporary directory, which it keeps for its logs after an error.
func UseSystem(ctx context.Context, options testbed.Options, use func(*testbed.System) error) (err error) {
	options.Directory, err = os.MkdirTemp("", "testbed")
	if err != nil {
		return err
	}
	system, err := testbed.Start(ctx, options)
	if err == nil {
		err = use(system)
		system.Close()
	}
	if err != nil {
		return fmt.Errorf("%w; the logs are in %s", err, options.Directory)
	}
	return os.RemoveAll(options.Directory)
}
