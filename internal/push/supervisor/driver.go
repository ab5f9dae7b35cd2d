package supervisor

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	invitationInterval = time.Second
	// A failover repeats the part of a bake since the last checkpoint. The interval starts short and grows
	// with the term, so a bake ends even if every leader lasts only a second.
	minCheckpointInterval = 200 * time.Millisecond
	maxCheckpointInterval = 5 * time.Second
	// limitsInterval is the time after which the limits follow a new policy.
	limitsInterval    = time.Minute
	minSignalInterval = 500 * time.Millisecond
	maxSignalInterval = 15 * time.Second
)

// driver performs the I/O of one rollout's planner. It has its own goroutine, so that a
// pusher that hangs delays no other rollout.
type driver struct {
	supervisor *Supervisor
	// observations holds the newest observation, and submitted is the last one that was put there.
	observations chan *rollout.Observation
	submitted    atomic.Pointer[rollout.Observation]
	// Other goroutines load these, so that a revert waits for neither a snapshot nor Prometheus.
	limits         atomic.Pointer[loadedLimits]
	signals        atomic.Pointer[rollout.Signals]
	cpuCorrections atomic.Pointer[map[string]rollout.CPUCorrection]
	// signalWindow is nil until the first step.
	signalWindow atomic.Pointer[timedSignalWindow]
	// limitsRequests and signalRequests trigger loadLimits and loadSignals before their intervals end.
	limitsRequests, signalRequests chan struct{}

	planner *rollout.Planner
	// The times are monotonic readings.
	startedAt, steppedAt, savedAt, invitedAt time.Time
	invitedStage                             int
}

type loadedLimits struct {
	limits *rollout.Limits
	err    error
	// measuredRollouts is the result of Rollout.ListMeasuredRollouts that limits includes.
	measuredRollouts []string
}

func newDriver(supervisor *Supervisor, first *rollout.Observation) *driver {
	now := time.Now()
	d := &driver{supervisor: supervisor, observations: make(chan *rollout.Observation, 1), startedAt: now, steppedAt: now, savedAt: now}
	d.limitsRequests, d.signalRequests = make(chan struct{}, 1), make(chan struct{}, 1)
	d.limits.Store(&loadedLimits{})
	d.signals.Store(&rollout.Signals{Err: errors.New("Prometheus has not answered yet")}) //nolint:staticcheck // A proper noun.
	d.submitObservation(first)
	return d
}

// submitObservation replaces an observation that the driver has not taken yet.
func (d *driver) submitObservation(current *rollout.Observation) {
	select {
	case <-d.observations:
	default:
	}
	d.submitted.Store(current)
	d.observations <- current
}

// run returns when ctx ends.
func (d *driver) run(ctx context.Context) {
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { repeatUntilDone(ctx, d.limitsRequests, d.loadLimits) })
	background.Go(func() { repeatUntilDone(ctx, d.signalRequests, d.loadSignals) })
	corrector := &cpuCorrector{loadRehearsal: d.supervisor.LoadRehearsal}
	background.Go(func() {
		repeatUntilDone(ctx, nil, func(ctx context.Context) time.Duration { return d.loadCPUCorrections(ctx, corrector) })
	})
	r := d.submitted.Load().Rollout
	d.planner = rollout.NewPlanner(d.supervisor.OpenPusher(ctx, r), r)
	warnings := rate.Sometimes{Interval: warningInterval}
	for {
		select {
		case <-ctx.Done():
			return
		case current := <-d.observations:
			if err := d.stepRollout(ctx, *current); err != nil && !errors.Is(err, ledger.ErrConflict) && ctx.Err() == nil {
				warnings.Do(func() { d.supervisor.Hub.logger.Warn("cannot advance a rollout", "rollout", r.ID, "error", err) })
			}
		}
	}
}

// repeatUntilDone calls action again after each delay that it returns, or earlier on a value from requests.
func repeatUntilDone(ctx context.Context, requests <-chan struct{}, action func(context.Context) time.Duration) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-requests:
		case <-time.After(action(ctx)):
		}
	}
}

func (d *driver) loadLimits(ctx context.Context) time.Duration {
	current := d.submitted.Load()
	if current.Rollout.IsReversing {
		return limitsInterval
	}
	loaded := *d.limits.Load()
	limits, err := d.supervisor.loadMergedLimits(ctx, current.Rollout, current.Policy)
	if err == nil {
		loaded.limits, loaded.measuredRollouts = limits, current.Rollout.ListMeasuredRollouts()
	}
	loaded.err = err
	d.limits.Store(&loaded)
	wakeup.Send(d.supervisor.observationRequests)
	if err != nil {
		return time.Second
	}
	return limitsInterval
}

// loadCPUCorrections keeps the previous result after an error.
func (d *driver) loadCPUCorrections(ctx context.Context, corrector *cpuCorrector) time.Duration {
	current := d.submitted.Load()
	interval := min(max(current.Rollout.GetCurrentBake(current.Policy).Standard()/10, minSignalInterval), maxSignalInterval)
	var influences cpuInfluences
	readInfluences := func(view *ledger.View) error {
		influences = readCPUInfluences(view, current, time.Now())
		return nil
	}
	if current.Rollout.IsReversing || d.supervisor.Hub.ledger.ReadLocal(readInfluences) != nil {
		return interval
	}
	if corrections, err := corrector.computeCorrections(ctx, current, influences); err == nil {
		d.cpuCorrections.Store(&corrections)
	} else if ctx.Err() == nil {
		d.supervisor.Hub.logger.Warn("cannot correct CPU readings for other rollouts", "rollout", current.Rollout.ID, "error", err)
	}
	return interval
}

func (d *driver) stepRollout(ctx context.Context, current rollout.Observation) error {
	r, elapsed := current.Rollout, time.Since(d.steppedAt).Truncate(time.Millisecond)
	d.steppedAt = d.steppedAt.Add(elapsed)
	loaded := d.limits.Load()
	current.Limits, current.LimitsError = loaded.limits, loaded.err
	if !r.IsReversing && !slices.Equal(loaded.measuredRollouts, r.ListMeasuredRollouts()) {
		if current.Limits = nil; loaded.err == nil {
			wakeup.Send(d.limitsRequests)
		}
	}
	if current.Policy.Signals != nil {
		current.Signals = d.signals.Load()
	}
	if corrections := d.cpuCorrections.Load(); corrections != nil {
		current.CPUCorrections = *corrections
	}
	d.inviteUnconfirmed(&current)
	proposal := d.planner.PlanStep(elapsed.Milliseconds(), &current)
	d.publishSignalWindow(&current)
	// A step over a whole fleet takes tens of milliseconds. The pause keeps that to a fifth of a core.
	pause := min(time.Second, observationPauseFactor*time.Since(d.steppedAt))
	defer time.Sleep(pause)
	if survey := d.planner.TakeSurvey(); survey != nil {
		d.supervisor.Hub.Presence.sendInvitation(survey)
	}
	if proposal.Action != rollout.ActionWait {
		waitingFor, err := d.submitAction(ctx, r, proposal)
		if errors.Is(err, ledger.ErrGateRefused) {
			waitingFor = "the gate: " + err.Error()
		}
		if waitingFor == "" {
			return err
		}
		proposal = d.planner.ConvertToWait(r, proposal, waitingFor)
	}
	interval := min(max(time.Since(d.startedAt)/8, minCheckpointInterval), maxCheckpointInterval)
	isNews := proposal.Action != rollout.ActionWait || proposal.Checkpoint.StageCount != r.Checkpoint.StageCount
	if proposal.WaitingFor != r.WaitingFor {
		interval = minCheckpointInterval
	}
	if !isNews && time.Since(d.savedAt) < interval {
		return nil
	}
	return d.submitProposal(ctx, r, proposal)
}

func (d *driver) submitAction(ctx context.Context, r *rollout.Rollout, proposal rollout.Proposal) (waitingFor string, err error) {
	needsVerdicts := r.NeedsVerdicts(&proposal)
	if r.HasEnded() && proposal.Action == rollout.ActionStage {
		needsVerdicts = d.supervisor.Hub.ledger.ReadLocal(func(view *ledger.View) error { return view.CheckCatchUpVerdicts(r, d.supervisor.BuiltIn) }) != nil
	}
	isCompletion := proposal.Action == rollout.ActionFinish && !r.HasEnded() && !r.IsReversing
	if needsVerdicts || isCompletion && d.supervisor.Gate.NeedsCompletionVerdicts(ctx, r) {
		return d.supervisor.Gate.SubmitStage(ctx, r, proposal)
	}
	return "", d.submitProposal(ctx, r, proposal)
}

func (d *driver) submitProposal(ctx context.Context, r *rollout.Rollout, proposal rollout.Proposal) error {
	hub := d.supervisor.Hub
	if err := hub.ledger.AdvanceRollout(ctx, proposal, ledger.RehearsedMix{}, d.supervisor.BuiltIn); err != nil {
		return err
	}
	d.savedAt = time.Now()
	if proposal.Action != rollout.ActionWait {
		hub.logger.Info("rollout advanced", "rollout", r.ID, "action", proposal.Action, "stage", proposal.ExpectedStage,
			"new_hosts", len(proposal.Hosts), "reversing", r.IsReversing, "reason", proposal.Reason)
	}
	return nil
}

// inviteUnconfirmed prompts the current stage's hosts until they confirm it.
func (d *driver) inviteUnconfirmed(current *rollout.Observation) {
	stage := current.Rollout.CountStages() - 1
	if current.IsHalted || stage == d.invitedStage && time.Since(d.invitedAt) < invitationInterval {
		return
	}
	invitation := &twinv1.Invitation{Rollout: current.Rollout.ID, Stage: uint32(stage)}
	for name, record := range current.Records {
		if current.Rollout.IsPermitted(&record) {
			invitation.Hosts = append(invitation.Hosts, name)
		}
	}
	d.supervisor.Hub.Presence.sendInvitation(invitation)
	d.invitedStage, d.invitedAt = stage, time.Now()
}
