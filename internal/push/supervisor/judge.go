package supervisor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/push/evidence"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// The signals and the CPU corrections are read after a tenth of the bake, within these bounds.
const (
	minSignalInterval = 500 * time.Millisecond
	maxSignalInterval = 15 * time.Second
)

var errStageNotJudged = errors.New("the stage is no longer judged")

// stageJudge performs the I/O of one stage's evidence.Monitor. It has its own goroutines, so that neither
// a snapshot nor Prometheus nor the judgement of a whole fleet delays the gate.
type stageJudge struct {
	*Supervisor
	// stage is an early version of the record.
	stage *plan.Stage
	stop  context.CancelFunc
	// requests triggers a judgement, and signalRequests a reading of the signals, before their intervals end.
	requests, signalRequests chan struct{}

	// earlier holds the closed stages of the rollout, and baselineAt precedes their applies. They are set before observed is.
	earlier    []*plan.Stage
	baselineAt time.Time
	monitor    evidence.Monitor

	observed       atomic.Pointer[timedObservation]
	judged         atomic.Pointer[timedHealth]
	signals        atomic.Pointer[evidence.Signals]
	cpuCorrections atomic.Pointer[map[string]evidence.CPUCorrection]
}

type timedObservation struct {
	*evidence.Observation
	madeAt time.Time
}

// timedHealth is the judgement of a stage whose phase began at phaseStart.
type timedHealth struct {
	plan.Health
	phaseStart time.Duration
}

// getHealth does not block.
func (j *stageJudge) getHealth(stage *plan.Stage) plan.Health {
	judged := j.judged.Load()
	if judged != nil && judged.phaseStart == stage.PhaseStart {
		return judged.Health
	}
	wakeup.Send(j.requests)
	return plan.Health{IsStarting: judged == nil || judged.IsStarting}
}

// run returns when ctx ends.
func (j *stageJudge) run(ctx context.Context) {
	var background sync.WaitGroup
	defer background.Wait()
	j.signalRequests = make(chan struct{}, 1)
	j.signals.Store(&evidence.Signals{ReadAt: j.stage.StartClock, Err: errors.New("Prometheus has not answered yet")}) //nolint:staticcheck // A proper noun.
	for j.Hub.ledger.ReadLocal(j.loadEarlierStages) != nil || j.clockOrigin.Load() == nil {
		if !sleepUnlessDone(ctx, pollInterval) {
			return
		}
	}
	startReaders := sync.OnceFunc(func() {
		background.Go(func() { repeatUntilDone(ctx, j.signalRequests, j.loadSignals) })
		background.Go(func() { repeatUntilDone(ctx, nil, j.loadCPUCorrections) })
	})
	repeatUntilDone(ctx, j.requests, func(ctx context.Context) time.Duration {
		start := time.Now()
		observation, err := j.observeStage(ctx)
		if err != nil {
			return time.Second
		}
		previous := j.observed.Swap(&timedObservation{observation, time.Now()})
		if startReaders(); previous != nil && observation.IsBakeOver() && !previous.IsBakeOver() {
			wakeup.Send(j.signalRequests)
		}
		health, survey := j.monitor.JudgeStage(observation)
		j.Hub.Presence.sendInvitation(survey)
		j.publishHealth(health, observation.Stage)
		delay := planningInterval
		if observation.IsBakeOver() && j.monitor.IsAwaitingAnswers() && health.Judgement == plan.JudgementPending {
			delay = 0
		} else if !observation.IsBakeOver() {
			delay = min(delay, observation.GetAppliedAt()+observation.GetBake()-observation.Clock)
		}
		return max(delay, getObservationDelay(start))
	})
}

func (j *stageJudge) loadEarlierStages(view *ledger.View) (err error) {
	if j.baselineAt = j.stage.StartedAt; j.stage.Rollout == "" {
		return nil
	}
	rollout, err := records.ReadRollout(view, j.stage.Rollout)
	if err == nil {
		j.baselineAt = rollout.StartedAt
		j.earlier, err = records.ListClosedStages(view, j.stage.Rollout)
	}
	j.earlier = slices.DeleteFunc(j.earlier, func(stage *plan.Stage) bool { return stage.ID >= j.stage.ID })
	return err
}

func (j *stageJudge) publishHealth(health plan.Health, stage *plan.Stage) {
	previous := j.judged.Swap(&timedHealth{health, stage.PhaseStart})
	if previous == nil || previous.Judgement != health.Judgement || previous.IsStarting != health.IsStarting {
		wakeup.Send(j.stepRequests)
	}
}

// observeStage publishes an error of the limits as what the stage waits for.
func (j *stageJudge) observeStage(ctx context.Context) (*evidence.Observation, error) {
	var policy *spec.Policy
	err := j.Hub.ledger.ReadLocal(func(view *ledger.View) (err error) {
		policy, err = j.ReadPolicy(view)
		return err
	})
	if err != nil {
		return nil, err
	}
	limits, limitsError := j.loadLimits(ctx, policy)
	completeUntil := *j.viewCompleteUntil.Load()
	fleet := j.lifecycles.getView()
	o := &evidence.Observation{Policy: policy, Limits: limits, Recording: j.Hub.GetRecording(), Agents: fleet.agents, Lifecycles: fleet.lifecycles}
	err = j.Hub.store.ReadLocal(func(_ *ledger.View, mirror *records.Mirror) error {
		var isJudged bool
		if o.StageState, isJudged = mirror.State.ReadStageState(j.stage.ID, j.earlier); !isJudged {
			return errStageNotJudged
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if limitsError != nil {
		j.publishHealth(plan.Health{Reason: fmt.Sprintf("the rehearsed limits: %v", limitsError)}, o.Stage)
		return nil, limitsError
	}
	if policy.Signals != nil {
		o.Signals = j.signals.Load()
	}
	if corrections := j.cpuCorrections.Load(); corrections != nil {
		o.CPUCorrections = *corrections
	}
	o.Clock, o.Delay = time.Since(*j.clockOrigin.Load()), time.Since(completeUntil)
	return o, nil
}

// loadLimits reuses those of the last observation unless the policy has changed.
func (j *stageJudge) loadLimits(ctx context.Context, policy *spec.Policy) (*evidence.Limits, error) {
	if last := j.observed.Load(); last != nil && last.Policy.Envelope == policy.Envelope && last.Policy.MaxErrorRate == policy.MaxErrorRate {
		return last.Limits, nil
	}
	return j.loadStageLimits(ctx, j.stage, policy)
}

func (j *stageJudge) getSignalInterval() time.Duration {
	return min(max(j.stage.Bake/10, minSignalInterval), maxSignalInterval)
}

func (j *stageJudge) loadSignals(ctx context.Context) time.Duration {
	if observed := j.observed.Load(); observed.Policy.Signals != nil {
		j.signals.Store(readSignals(ctx, observed.Observation, observed.madeAt, j.baselineAt))
		wakeup.Send(j.requests)
	}
	return j.getSignalInterval()
}

// loadCPUCorrections keeps the previous result after an error.
func (j *stageJudge) loadCPUCorrections(ctx context.Context) time.Duration {
	observed := j.observed.Load()
	var replaced map[string]replacedValues
	err := j.Hub.store.ReadLocal(func(_ *ledger.View, mirror *records.Mirror) error {
		replaced = listReplacedValues(mirror.State, j.stage)
		return nil
	})
	var corrections map[string]evidence.CPUCorrection
	if err == nil {
		corrections, err = j.computeCPUCorrections(ctx, j.stage, replaced, observed.Policy, time.Now())
	}
	if err == nil {
		j.cpuCorrections.Store(&corrections)
	} else if ctx.Err() == nil {
		j.Hub.logger.Warn("cannot correct CPU readings for other rollouts", "rollout", j.stage.Rollout, "error", err)
	}
	return j.getSignalInterval()
}
