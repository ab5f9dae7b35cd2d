// Package faults checks the promises on real processes: it injects faults into a local cluster under
// load, records every client request and reply, and judges that history. See docs/internals/testing.md.
package faults

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/model/controllers/sandbox"
	"github.com/kobaltline/twin/test/faults/checker"
	"github.com/kobaltline/twin/test/faults/history"
	"github.com/kobaltline/twin/test/faults/injector"
	"github.com/kobaltline/twin/test/faults/workload"
)

const (
	// DefaultProgressTimeout is far above a normal recovery, so that only a stall exceeds it.
	DefaultProgressTimeout = 3 * time.Minute

	historyFileName = "history.jsonl.zst"
)

// Options describes one run.
type Options struct {
	// Executable is the twin binary.
	Executable string
	// OutputDirectory receives the history, and the logs and data of a local cluster.
	OutputDirectory string
	Seed            uint64
	ProgressTimeout time.Duration
	// HasAgents adds rollouts to the load. A local cluster always has agents.
	HasAgents bool
	// These are the fields of workload.Options.
	Profile           generator.Profile
	LargeHostCount    int
	SendsLateRequests bool
	HasLiveProcesses  bool
	HasAgeingLoad     bool

	// The remaining fields apply only to a local cluster; see injector.Options and injector.Schedule.
	ServerCount, WorkerCount int
	UseTmpfs, HasRealAgents  bool
	PlanPattern              string
	RoundCount               int
}

// RunLocal starts a cluster, injects faults under load, and checks the history.
func RunLocal(ctx context.Context, options Options) (*checker.Report, error) {
	plans, err := regexp.Compile(options.PlanPattern)
	if err != nil {
		return nil, err
	}
	if options.ServerCount < 3 || options.WorkerCount < 3 || options.RoundCount < 1 {
		return nil, errors.New("a run needs at least 3 servers, 3 workers and 1 round")
	}
	// The workload's controller scripts execute the twin binary, which the workers' sandbox must allow.
	options.Executable, err = filepath.Abs(options.Executable)
	if err := errors.Join(err, os.Setenv(sandbox.PathsVariable, options.Executable)); err != nil {
		return nil, err
	}
	options.HasAgents = true
	err = options.recordHistory(func(recorder *history.Recorder) error {
		cluster, err := injector.StartCluster(ctx, injector.Options{
			Executable: options.Executable, DataDirectory: filepath.Join(options.OutputDirectory, "cluster"),
			ServerCount: options.ServerCount, WorkerCount: options.WorkerCount, UseTmpfs: options.UseTmpfs,
			Fleet: workload.GetFleetOptions(options.Profile), HasRealAgents: options.HasRealAgents,
		}, recorder)
		if err != nil {
			return err
		}
		defer cluster.Stop()
		load, err := options.startWorkload(ctx, cluster.ClientConfigPath, recorder)
		if err != nil {
			return err
		}
		defer load.Finish(ctx)
		return cluster.InjectFaults(ctx, injector.Schedule{
			Seed: options.Seed, Plans: plans, RoundCount: options.RoundCount, ProgressTimeout: options.ProgressTimeout,
			Rehearse: load.Rehearse, RehearseHarmfulChange: load.RehearseHarmfulChange, HaltFleet: load.HaltFleet,
		})
	})
	if err != nil {
		return nil, err
	}
	return CheckFiles(ctx, options.getHistoryPath())
}

// RecordExternal loads an existing cluster for duration, and writes the history. The faults come from
// outside, and must be healed when the duration ends.
func RecordExternal(ctx context.Context, options Options, clientConfigPath string, duration time.Duration) error {
	return options.recordHistory(func(recorder *history.Recorder) error {
		load, err := options.startWorkload(ctx, clientConfigPath, recorder)
		if err != nil {
			return err
		}
		defer load.Finish(ctx)
		select {
		case <-ctx.Done():
		case <-time.After(duration):
		}
		return ctx.Err()
	})
}

func (o Options) startWorkload(ctx context.Context, clientConfigPath string, recorder *history.Recorder) (*workload.Workload, error) {
	return workload.Start(ctx, workload.Options{
		ClientConfigPath: clientConfigPath, Executable: o.Executable, Seed: o.Seed, HasAgents: o.HasAgents, ProgressTimeout: o.ProgressTimeout,
		Profile: o.Profile, LargeHostCount: o.LargeHostCount, WaitsForCatchUp: o.HasRealAgents, SendsLateRequests: o.SendsLateRequests,
		HasLiveProcesses: o.HasLiveProcesses, HasAgeingLoad: o.HasAgeingLoad,
	}, recorder)
}

func (o Options) getHistoryPath() string { return filepath.Join(o.OutputDirectory, historyFileName) }

func (o Options) recordHistory(record func(*history.Recorder) error) error {
	if err := os.MkdirAll(o.OutputDirectory, 0o700); err != nil {
		return err
	}
	recorder, err := history.NewRecorder(o.getHistoryPath())
	if err != nil {
		return err
	}
	return errors.Join(record(recorder), recorder.Close())
}

// CheckFiles merges history files and checks the result.
func CheckFiles(ctx context.Context, paths ...string) (*checker.Report, error) {
	recorded, err := history.Load(paths...)
	if err != nil {
		return nil, err
	}
	return checker.CheckHistory(ctx, recorded)
}
