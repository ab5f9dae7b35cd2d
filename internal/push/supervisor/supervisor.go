package supervisor

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/push/evidence"
	"github.com/kobaltline/twin/internal/push/gate"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	// planningInterval is the longest time between two steps of the gate, and pollInterval the shortest between two observations.
	planningInterval = 200 * time.Millisecond
	pollInterval     = 25 * time.Millisecond
	// maxStepPause bounds how long a rollback waits for the gate after a slow step.
	maxStepPause = time.Second
	// Pausing for observationPauseFactor times an observation's duration keeps it to a fifth of a core.
	observationPauseFactor = 4
	warningInterval        = 10 * time.Second
)

var errPresencesUnknown = errors.New("this server has not read the hosts' presences yet")

// Supervisor runs the gate during one term of leadership. All that it needs after a failover is in the ledger.
type Supervisor struct {
	Hub        *Hub
	BuiltIn    ledger.BuiltInScenarios
	ReadPolicy func(*ledger.View) (*spec.Policy, error)
	// RehearseStep blocks until the rehearsal has a result, or ctx ends.
	RehearseStep func(ctx context.Context, rehearsal gate.Rehearsal) gate.Result
	// LoadRehearsal returns only the Topology for the empty rolloutID.
	LoadRehearsal func(ctx context.Context, rolloutID string) (*Rehearsal, error)
	// OpenPusher returns the pusher of a rollout's rehearsal, which is used until ctx ends. Neither it nor Decide may block:
	// that returns gate.ErrPusherPending instead, and onAnswer is called once there is a decision.
	OpenPusher func(ctx context.Context, rolloutID string, onAnswer func()) controller.Pusher

	running    sync.WaitGroup
	lifecycles *lifecycleRecorder
	// viewCompleteUntil is a Presence.getCompletenessTime that the view of lifecycles includes.
	viewCompleteUntil atomic.Pointer[time.Time]
	limits            *lru.Cache[limitsKey, *evidence.Limits]
	writes            recentWrites
	// stepRequests holds a value while the gate has an input that no step has seen.
	stepRequests chan struct{}
	// clockOrigin is the time at which plan.Progress.Clock was zero. It is nil until the gate leads.
	clockOrigin atomic.Pointer[time.Time]

	// resultMutex guards results, which holds the finished rehearsals that the gate has not seen.
	resultMutex sync.Mutex
	results     map[uint64]gate.Result
}

// Run returns once ctx has ended and all its work has stopped.
func (s *Supervisor) Run(ctx context.Context) {
	defer s.running.Wait()
	s.limits, _ = lru.New[limitsKey, *evidence.Limits](cachedLimitsCount) // The only error is a size below one.
	s.stepRequests, s.results = make(chan struct{}, 1), map[uint64]gate.Result{}
	for s.Hub.store.ReadLocal(s.loadHistory) != nil {
		if !sleepUnlessDone(ctx, pollInterval) {
			return
		}
	}
	observeAgents := func(context.Context) time.Duration {
		start := time.Now()
		completeUntil := s.Hub.Presence.getCompletenessTime()
		s.lifecycles.observeAgents(s.Hub.Presence.Agents(), s.Hub.GetRecording().ID)
		s.viewCompleteUntil.Store(&completeUntil)
		return getObservationDelay(start)
	}
	observeAgents(ctx)
	s.running.Go(func() { repeatUntilDone(ctx, nil, observeAgents) })
	s.running.Go(func() { s.lifecycles.commitChanges(ctx, s.Hub) })
	s.running.Go(func() { s.maintainHosts(ctx) })
	s.running.Go(func() { repeatEachFullHour(ctx, s.deleteExpiredHistory) })
	// The delayed claim of an earlier leader deposes a gate.
	for ctx.Err() == nil {
		s.runGate(ctx)
	}
}

func (s *Supervisor) loadHistory(view *ledger.View, mirror *records.Mirror) error {
	if !s.Hub.hasPresences.Load() {
		return errPresencesUnknown
	}
	if err := s.Hub.checkMayPlan(view, s.Hub.GetRecording()); err != nil {
		return err
	}
	s.lifecycles = newLifecycleRecorder(view, mirror.State.ListStages())
	return s.writes.loadStages(view, mirror.State)
}

// gateRun is the I/O of one gate. Only the goroutine of runGate uses it.
type gateRun struct {
	*Supervisor
	gate      *gate.Gate
	startedAt time.Time
	// These hold the work that is under way: by rehearsal, by stage and by rollout.
	rehearsals map[uint64]context.CancelFunc
	judges     map[string]*stageJudge
	pushers    map[string]openPusher
	// ctx ends with the gate. The gate's callbacks take none.
	ctx context.Context
}

type openPusher struct {
	controller.Pusher
	close context.CancelFunc
}

// runGate returns when ctx ends or the gate is deposed.
func (s *Supervisor) runGate(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	r := &gateRun{Supervisor: s, ctx: ctx, startedAt: time.Now(), rehearsals: map[uint64]context.CancelFunc{}, judges: map[string]*stageJudge{}, pushers: map[string]openPusher{}}
	r.gate = gate.New(gate.Config{ID: rand.Text(), Timeouts: gate.NewDefaultTimeouts(), JudgeStage: r.getHealth, CallPusher: r.callPusher})
	s.takeResults()
	changed, unsubscribe := s.Hub.ledger.Subscribe(ledger.TablePushRecords, ledger.TableHalts)
	defer unsubscribe()
	warnings := rate.Sometimes{Interval: warningInterval}
	for ctx.Err() == nil && !r.gate.IsDeposed() {
		if err := r.stepGate(&running); err != nil && !errors.Is(err, ledger.ErrConflict) && ctx.Err() == nil {
			warnings.Do(func() { s.Hub.logger.Warn("cannot advance the rollouts", "error", err) })
			sleepUnlessDone(ctx, planningInterval)
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-s.stepRequests:
		case <-time.After(planningInterval):
		}
	}
}

func (s *Supervisor) takeResults() map[uint64]gate.Result {
	s.resultMutex.Lock()
	defer s.resultMutex.Unlock()
	results := s.results
	s.results = map[uint64]gate.Result{}
	return results
}

// stepGate performs the output of one step. It starts the rehearsals in running.
func (r *gateRun) stepGate(running *sync.WaitGroup) error {
	for id, result := range r.takeResults() {
		r.gate.FinishRehearsal(id, result)
		r.cancelRehearsal(id)
	}
	unlock, err := r.Hub.store.LockDecisions(r.ctx)
	if err != nil {
		return err
	}
	var output gate.Output
	var command ledger.Decision
	var stepDuration time.Duration
	err = r.Hub.store.ReadLocal(func(view *ledger.View, mirror *records.Mirror) (err error) {
		now := time.Now()
		defer func() { stepDuration = time.Since(now) }()
		latest, _ := view.GetLatestRecording()
		r.gate.SetLoadingRecording(latest.ID != mirror.State.GetRecordingID() && !r.Hub.IsRecordingLost.Load())
		output = r.gate.Step(mirror.State, now.Sub(r.startedAt), now)
		if clock, isLeader := r.gate.GetClock(now.Sub(r.startedAt)); isLeader {
			r.clockOrigin.Store(new(now.Add(-clock)))
			r.updateWork(mirror.State)
		}
		if output.Decision == nil {
			return nil
		}
		for _, stage := range output.Decision.Stages {
			if mirror.State.GetStage(stage.ID) == nil {
				stage.LifecycleClock = r.lifecycles.getView().lifecycles.Clock
			}
		}
		if command, err = mirror.EncodeDecision(output.Decision, r.BuiltIn); len(output.Decision.Evidence) > 0 {
			// A recording that commits first makes the step repeat its rehearsal.
			premises := *cmp.Or(command.Premises, &ledger.Premises{PolicyRevision: view.GetPolicyRevision()})
			premises.Recording, command.Premises = latest.ID, &premises
		}
		return err
	})
	for _, id := range output.Canceled {
		r.cancelRehearsal(id)
	}
	for _, rehearsal := range output.Rehearsals {
		r.startRehearsal(running, rehearsal)
	}
	r.sendInvitations(output.Invitations)
	if output.Decision != nil {
		err = r.proposeDecision(&output, command, err)
	}
	unlock()
	// Permits and commands get at least half of the store's time. The step that follows a decision invites its hosts, and waits less.
	if output.Decision != nil {
		stepDuration = min(planningInterval, stepDuration)
	}
	sleepUnlessDone(r.ctx, min(maxStepPause, stepDuration))
	return err
}

// proposeDecision commits command unless encodingError is set, and tells the gate the outcome.
func (r *gateRun) proposeDecision(output *gate.Output, command ledger.Decision, encodingError error) (err error) {
	if err = encodingError; err == nil {
		err = r.Hub.ledger.CommitDecision(r.ctx, "", command)
	}
	switch {
	case err == nil:
		r.gate.FinishProposal(gate.OutcomeCommitted)
		r.logDecision(output)
	case errors.Is(err, ledger.ErrNeedsVerdicts), errors.Is(err, ledger.ErrOutdated):
		r.gate.FinishProposal(gate.OutcomeNeedsVerdicts)
	case errors.Is(err, ledger.ErrTooLarge):
		r.gate.RejectOversizedProposal(output.Decision, err)
	default:
		r.gate.FinishProposal(gate.OutcomeRefused)
	}
	wakeup.Send(r.stepRequests)
	return err
}

func (r *gateRun) logDecision(output *gate.Output) {
	decision := output.Decision
	if charge := decision.Charge; charge != nil {
		stage, rolloutID := charge.Stage, charge.Stage.Rollout
		if rolloutID == "" {
			rolloutID = stage.Writes[0].Sources[0].Rollout
		}
		r.Hub.logger.Info("stage started", "rollout", rolloutID, "stage", stage.Indexes[rolloutID], "new_hosts", len(stage.Writes),
			"reversing", stage.IsReverse, "catch_up", stage.Rollout == "" && !stage.IsReverse, "wait_seconds", output.WaitTime.Seconds(), "turn_seconds", output.TurnTime.Seconds())
	}
	for _, event := range decision.Events {
		r.Hub.logger.Info("rollout advanced", "rollout", event.Rollout, "event", event.Kind, "reason", event.Detail)
	}
}

func (r *gateRun) startRehearsal(running *sync.WaitGroup, rehearsal gate.Rehearsal) {
	ctx, cancel := context.WithCancel(r.ctx)
	r.rehearsals[rehearsal.ID] = cancel
	running.Go(func() {
		result := r.RehearseStep(ctx, rehearsal)
		r.resultMutex.Lock()
		defer r.resultMutex.Unlock()
		r.results[rehearsal.ID] = result
		wakeup.Send(r.stepRequests)
	})
}

func (r *gateRun) cancelRehearsal(id uint64) {
	if cancel := r.rehearsals[id]; cancel != nil {
		cancel()
		delete(r.rehearsals, id)
	}
}

func (r *gateRun) sendInvitations(invitations []plan.Invitation) {
	for _, invitation := range invitations {
		message := &twinv1.Invitation{Hosts: invitation.Hosts, Urgent: invitation.IsUrgent, Keys: invitation.Keys.ListNames()}
		if stage := invitation.Stage; stage != nil {
			if message.Rollout = stage.Rollout; stage.Rollout == "" {
				message.Rollout = stage.Writes[0].Sources[0].Rollout
			}
			message.Stage = uint32(stage.Indexes[message.GetRollout()])
		}
		r.Hub.Presence.sendInvitation(message)
	}
}

// updateWork notes the writes of new stages, and stops the judges and the pushers that state no longer needs.
func (r *gateRun) updateWork(state *plan.State) {
	r.writes.addStages(state.ListStages())
	maps.DeleteFunc(r.judges, func(id string, judge *stageJudge) bool {
		stage := state.GetStage(id)
		if stage != nil && state.IsJudged(stage) {
			return false
		}
		judge.stop()
		return true
	})
	maps.DeleteFunc(r.pushers, func(id string, pusher openPusher) bool {
		if rollout, _ := state.GetRollout(id); rollout != nil && rollout.Status == plan.StatusForward {
			return false
		}
		pusher.close()
		return true
	})
}

// getHealth returns the last judgement of a stage in its current phase, and starts the stage's judge if it has none.
func (r *gateRun) getHealth(stage *plan.Stage, _ time.Duration) plan.Health {
	if r.judges[stage.ID] == nil {
		ctx, stop := context.WithCancel(r.ctx)
		judge := &stageJudge{Supervisor: r.Supervisor, stage: stage, stop: stop, requests: make(chan struct{}, 1)}
		r.judges[stage.ID] = judge
		r.running.Go(func() { judge.run(ctx) })
	}
	return r.judges[stage.ID].getHealth(stage)
}

func (r *gateRun) callPusher(rollout *plan.Rollout, input *controller.PusherInput) (*controller.Decision, error) {
	if _, isOpen := r.pushers[rollout.ID]; !isOpen {
		ctx, closePusher := context.WithCancel(r.ctx)
		r.pushers[rollout.ID] = openPusher{r.OpenPusher(ctx, rollout.ID, func() { wakeup.Send(r.stepRequests) }), closePusher}
	}
	decision := &controller.Decision{}
	input.Settings = records.DecodeDetails(rollout).Pusher
	return decision, r.pushers[rollout.ID].Decide(input, decision)
}

// getObservationDelay returns the pause after an observation that began at start.
func getObservationDelay(start time.Time) time.Duration {
	return min(max(pollInterval, observationPauseFactor*time.Since(start)), time.Second)
}

// sleepUnlessDone reports whether ctx has outlasted duration.
func sleepUnlessDone(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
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
