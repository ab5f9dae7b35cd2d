// Package loadbench submits generated changes to a running cluster, measures the
// waits as a client sees them, and checks the answers.
package loadbench

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/fleet/generator"
)

// Mode is an arrival pattern.
type Mode string

// Arrival patterns.
const (
	// ModeSerial submits each change when the previous one has ended, with the control runs stored.
	ModeSerial Mode = "serial"
	// ModeVersions is ModeSerial with the first version of a different service in each change.
	ModeVersions Mode = "versions"
	// ModeBurst stores a fresh snapshot, submits changes within a short window, and waits for them.
	ModeBurst Mode = "burst"
	// ModeOpenLoop submits at a mean rate whatever the cluster's backlog, on sliding snapshots.
	ModeOpenLoop Mode = "open-loop"
)

const (
	// slideStep is the recorded time between two successive snapshots.
	slideStep        = 15 * time.Minute
	idlePollInterval = 100 * time.Millisecond
	// heartbeatDelay lets the workers' last heartbeats report their CPU time.
	heartbeatDelay = 500 * time.Millisecond
)

// Options configures a benchmark.
type Options struct {
	Mode Mode
	// Seed determines the changes and their arrival times.
	Seed uint64
	// Fleet describes the snapshots to generate, unless SnapshotID names a stored one to use throughout.
	Fleet      generator.Options
	SnapshotID string
	// ControllersPath, unless it is empty, names a fleet.yaml whose controllers the generated snapshots pin.
	ControllersPath string
	// MaxWarming bounds the delay of each generated snapshot.
	MaxWarming time.Duration
	Mix        Mix
	// SubmitterCount tokens are created for the run and revoked after it.
	SubmitterCount int

	// ChangeCount is the number of changes in ModeSerial, and per burst in ModeBurst.
	ChangeCount int
	BurstCount  int
	// A burst arrives within BurstWindow, from BurstDelay after its snapshot is stored.
	BurstWindow, BurstDelay time.Duration
	// BurstPeriod, unless it is zero, delays each burst's snapshot until the Unix time is a multiple of it.
	BurstPeriod time.Duration
	// Rate is the mean number of submissions per second in ModeOpenLoop.
	Rate                    float64
	Duration, SlideInterval time.Duration

	// Timeout cancels a rehearsal, which then counts as a miss.
	Timeout time.Duration
	// VerifyCount verdicts are computed again in this process with the sequential engine.
	VerifyCount int
	// Logf receives progress messages.
	Logf func(format string, arguments ...any)
}

type benchmark struct {
	Options
	operator   *client.Client
	submitters []*client.Client
	workload   *workload
	// snapshotID is the snapshot on which changes are submitted now.
	snapshotID atomic.Pointer[string]
	// hasLaterRecording reports that no generated snapshot becomes the cluster's latest.
	hasLaterRecording bool
	// loadStart is when the upload of the latest snapshot began, or the first use of a stored one.
	loadStart time.Time
	report    Report
	outcomes  []outcome
}

// outcome is what the client saw of one submission.
type outcome struct {
	submission
	// wait counts from the scheduled arrival, so a late submission adds to it.
	wait   time.Duration
	result api.Rehearsal
	err    error
}

// Run executes the benchmark. operator needs the operator role.
func Run(ctx context.Context, operator *client.Client, options Options) (Report, error) {
	b := &benchmark{Options: options, operator: operator, report: Report{Mode: options.Mode, Seed: options.Seed, Profile: options.Fleet.Profile, Mix: options.Mix}}
	run, err := b.selectMode()
	if err != nil {
		return b.report, err
	}
	if err := b.moveAfterLatestRecording(ctx); err != nil {
		return b.report, err
	}
	for index := range b.SubmitterCount {
		token, err := operator.CreateToken(ctx, fmt.Sprintf("load-%d", index), api.RoleProposer)
		if err != nil {
			return b.report, err
		}
		defer func() { _, _ = operator.RevokeTokens(context.WithoutCancel(ctx), token.ID) }()
		b.submitters = append(b.submitters, operator.WithToken(token.Token))
	}
	if err := run(ctx); err != nil {
		return b.report, err
	}
	b.report.summarizeOutcomes(b.outcomes)
	b.report.WrongAnswers = checkOutcomes(b.outcomes)
	err = b.verifySample(ctx)
	return b.report, err
}

// selectMode validates the options, and returns the function that generates the load.
func (b *benchmark) selectMode() (run func(context.Context) error, err error) {
	if min(b.ChangeCount, b.BurstCount, b.SubmitterCount) < 1 || min(b.Duration, b.SlideInterval, b.Timeout) <= 0 || !(b.Rate > 0) {
		return nil, spec.Errorf("", 0, "the counts of changes, bursts and submitters, the rate and the durations must be positive")
	}
	if !b.Mix.isValid() {
		return nil, spec.Errorf("", 0, "the shares %+v must not be negative, and must sum to at most 1", b.Mix)
	}
	snapshotCount := 1
	switch b.Mode {
	case ModeSerial:
		run = func(ctx context.Context) error { return b.runSerial(ctx, (*workload).drawSubmissions) }
	case ModeVersions:
		run = b.runVersions
	case ModeBurst:
		run, snapshotCount = b.runBursts, b.BurstCount
	case ModeOpenLoop:
		run, snapshotCount = b.runOpenLoop, 1+int(b.Duration/b.SlideInterval)
	default:
		return nil, spec.Errorf("", 0, "mode %q must be %s, %s, %s or %s", b.Mode, ModeSerial, ModeVersions, ModeBurst, ModeOpenLoop)
	}
	// The recorded times depend only on the seed, so that a seed reproduces its snapshots.
	const epochUnixSeconds, secondsPerDay, dayCount = 1_700_000_000, 24 * 60 * 60, 5000
	b.Fleet.End = time.Unix(epochUnixSeconds-int64(b.Seed%dayCount)*secondsPerDay, 0).Add(-time.Duration(snapshotCount) * slideStep)
	return run, nil
}

func (b *benchmark) runSerial(ctx context.Context, drawSubmissions func(w *workload, count int) []submission) error {
	if err := b.advanceSnapshot(ctx); err != nil {
		return err
	}
	if err := b.waitForControlRuns(ctx); err != nil {
		return err
	}
	return b.measureClusterUsage(ctx, func() error {
		for _, next := range drawSubmissions(b.workload, b.ChangeCount) {
			answered := b.rehearse(ctx, next, time.Now())
			b.outcomes = append(b.outcomes, answered)
			b.report.ElapsedSeconds += answered.wait.Seconds()
		}
		return nil
	})
}

// waitForControlRuns returns once the cluster is idle, and records how long the
// snapshot took to reach every worker.
func (b *benchmark) waitForControlRuns(ctx context.Context) error {
	for start := time.Now(); time.Since(start) < b.Timeout; {
		sleepUntil(ctx, time.Now().Add(idlePollInterval))
		status, err := b.operator.GetStatus(ctx)
		if err != nil {
			return err
		}
		isDistributed := b.SnapshotID != "" || b.hasLaterRecording || b.report.DistributionSeconds > 0
		lacksSnapshot := func(worker api.Worker) bool {
			return !slices.Contains(worker.Snapshots, *b.snapshotID.Load())
		}
		if !isDistributed && !slices.ContainsFunc(status.Workers, lacksSnapshot) {
			b.report.DistributionSeconds = time.Since(start).Seconds()
		}
		if isDistributed && status.Leader != "" && status.QueuedTasks+status.RunningTasks == 0 {
			b.Logf("control runs stored after %.1f s", time.Since(start).Seconds())
			return nil
		}
	}
	return api.Errorf(api.CodeTimeout, "the cluster did not load the snapshot and become idle within %v", b.Timeout)
}

func (b *benchmark) runBursts(ctx context.Context) error {
	for burst := 1; burst <= b.BurstCount; burst++ {
		err := b.measureClusterUsage(ctx, func() error {
			stopSampling := startSampling(ctx, b.operator)
			defer stopSampling()
			if err := b.advanceSnapshot(ctx); err != nil {
				return err
			}
			sleepUntil(ctx, time.Now().Add(b.BurstDelay))
			b.Logf("burst %d of %d started", burst, b.BurstCount)
			start := time.Now()
			elapsed := b.rehearseConcurrently(ctx, b.workload.drawBurstOffsets(b.ChangeCount, b.BurstWindow))
			b.report.BurstSeconds = append(b.report.BurstSeconds, elapsed.Seconds())
			b.Logf("burst %d of %d ended after %.1f s", burst, b.BurstCount, elapsed.Seconds())
			b.report.TimeTables = append(b.report.TimeTables, newTimeTable(stopSampling(), *b.snapshotID.Load(), b.loadStart, start, start.Add(elapsed)))
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) runOpenLoop(ctx context.Context) error {
	if err := b.advanceSnapshot(ctx); err != nil {
		return err
	}
	return b.measureClusterUsage(ctx, func() error {
		start := time.Now()
		var windowUpdates errgroup.Group
		windowUpdates.Go(func() (err error) {
			for offset := b.SlideInterval; offset < b.Duration && err == nil; offset += b.SlideInterval {
				sleepUntil(ctx, start.Add(offset))
				err = b.advanceSnapshot(ctx)
			}
			return err
		})
		b.rehearseConcurrently(ctx, b.workload.drawBurstyOffsets(int(math.Ceil(b.Rate*b.Duration.Seconds())), b.Duration))
		return windowUpdates.Wait()
	})
}

// measureClusterUsage adds the cluster's CPU time during generateLoad to the report.
func (b *benchmark) measureClusterUsage(ctx context.Context, generateLoad func() error) error {
	before, _ := b.operator.GetStatus(ctx)
	if err := generateLoad(); err != nil {
		return err
	}
	sleepUntil(ctx, time.Now().Add(heartbeatDelay))
	after, _ := b.operator.GetStatus(ctx)
	b.report.addClusterUsage(before, after)
	return ctx.Err()
}

// rehearseConcurrently submits one change at each offset from now, and waits for all of them.
func (b *benchmark) rehearseConcurrently(ctx context.Context, offsets []time.Duration) (elapsed time.Duration) {
	start, outcomes := time.Now(), make([]outcome, len(offsets))
	var running sync.WaitGroup
	for index, next := range b.workload.drawSubmissions(len(offsets)) {
		arrival := start.Add(offsets[index])
		sleepUntil(ctx, arrival)
		running.Go(func() { outcomes[index] = b.rehearse(ctx, next, arrival) })
	}
	running.Wait()
	b.outcomes = append(b.outcomes, outcomes...)
	elapsed = time.Since(start)
	b.report.ElapsedSeconds += elapsed.Seconds()
	return elapsed
}

func (b *benchmark) rehearse(ctx context.Context, next submission, arrival time.Time) outcome {
	submitter := b.submitters[next.submitterIndex]
	request := api.RehearsalRequest{Change: &next.change, Snapshot: *b.snapshotID.Load(), TimeoutSeconds: b.Timeout.Seconds()}
	result, err := submitter.SubmitRehearsal(ctx, request)
	if err == nil {
		result, err = submitter.WaitForRehearsal(ctx, result.ID, nil)
	}
	return outcome{submission: next, wait: time.Since(arrival), result: result, err: err}
}

func sleepUntil(ctx context.Context, deadline time.Time) {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(deadline)):
	}
}
