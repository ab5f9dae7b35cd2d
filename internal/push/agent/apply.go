package agent

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/configfile"
)

const (
	// A failed write is tried again after readInterval, and the delay doubles up to maxWriteRetryDelay.
	maxWriteRetryDelay = time.Minute
	// startupCheckInterval is the resolution of short startup times.
	startupCheckInterval = 250 * time.Millisecond
)

// applyConfig stores the state before it writes, so that a crash cannot leave a written config without its reload.
func (h *host) applyConfig(permit *twinv1.Permit, startedAt time.Time) {
	defer h.requestStep()
	conditions := h.target.readWriteConditions()
	h.mutex.Lock()
	findHeldSource := h.machine.NewSourceLookup(permit)
	h.mutex.Unlock()
	err := h.target.prepareWrite(permit, findHeldSource)
	if err == nil && h.agent.rules == nil && h.dropOutdatedPermit(permit) {
		return
	}
	h.mutex.Lock()
	h.writeConditions = conditions
	h.machine.CommitApply(permit, h.target.wasHealthy(h.isHealthy(readBootClock())))
	err = cmp.Or(err, h.machine.CheckValueSizes())
	h.mutex.Unlock()
	// The step that closes committed starts after this, and must not skip the host.
	h.isStepDue.Store(true)
	committed := h.agent.nextCommit.Load()
	h.requestStep()
	<-*committed
	h.mutex.Lock()
	mayWrite := h.machine.StartWrite(readBootClock(), permit)
	h.mutex.Unlock()
	if !mayWrite {
		return
	}
	if err == nil {
		err = h.target.writeValues(permit.GetValues())
	}
	if errors.Is(err, ErrWriteDeferred) {
		h.deferWrite()
		return
	}
	if err == nil || errors.Is(err, configfile.ErrIncompleteWrite) {
		h.recordApply(permit, startedAt)
	}
	if err != nil {
		h.failWrite(err)
		return
	}
	h.activateConfig()
}

// checkNotHalted defers the write under way if a halt has arrived during its sync. A permit that has only expired meanwhile still holds,
// because a slow disk could otherwise never take a write.
func (h *host) checkNotHalted() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.machine.IsApplyHalted() {
		return ErrWriteDeferred
	}
	return nil
}

// dropOutdatedPermit follows prepareWrite. The write itself detects any later edit, also one that fails this read.
func (h *host) dropOutdatedPermit(permit *twinv1.Permit) bool {
	values, err := h.target.readValues(slices.Collect(maps.Keys(permit.GetValues())))
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isOutdated := err == nil && h.machine.DropOutdatedPermit(values)
	if isOutdated {
		h.nextReadAt = 0
	}
	return isOutdated
}

// restoreActivation loads the permit of the last write, and resumes the retries of its reload.
func (h *host) restoreActivation() error {
	encoded, err := h.agent.store.getValue(activationKey)
	permit := &twinv1.Permit{}
	if err := errors.Join(err, proto.Unmarshal(encoded, permit)); err != nil {
		return err
	}
	h.machine.RestoreActivation(permit)
	h.scheduleReloadRetry()
	return nil
}

func (h *host) resumeActivation() {
	defer h.requestStep()
	if err := h.target.finishWrite(); err != nil {
		h.failWrite(err)
		return
	}
	h.activateConfig()
}

func getNextRetryDelay(previous time.Duration) time.Duration {
	return min(max(readInterval, 2*previous), maxWriteRetryDelay)
}

// scheduleReloadRetry needs h.mutex. A failed reload of a stage's value on a running service reverses that stage. No such remedy follows
// on a service that was down, or after a revert, a catch-up or a controller's value, so those reloads are repeated until they succeed.
func (h *host) scheduleReloadRetry() {
	stages := h.machine.GetActivation().GetStages()
	isCatchUp := len(stages) > 0 && !slices.ContainsFunc(stages, func(stage *twinv1.PermitStage) bool { return !stage.GetCatchUp() })
	if !h.target.hasReloadFailed() || h.machine.WasHealthy() && !h.history.wasFailingAtWrite && !h.machine.HasReverted() && !isCatchUp && !h.agent.config.IsController {
		h.nextReloadAt, h.reloadRetryDelay = 0, 0
		return
	}
	h.reloadRetryDelay = getNextRetryDelay(h.reloadRetryDelay)
	h.nextReloadAt = readBootClock() + h.reloadRetryDelay
}

func (h *host) failWrite(err error) {
	h.agent.config.Logger.Error("cannot write the config", "host", h.Name, "error", err)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if errors.Is(err, configfile.ErrIncompleteWrite) {
		h.machine.InterruptApply(err)
	} else {
		h.machine.FailApply(err)
	}
	h.writeRetryDelay = getNextRetryDelay(h.writeRetryDelay)
	h.nextReadAt = readBootClock() + h.writeRetryDelay
}

func (h *host) recordApply(permit *twinv1.Permit, startedAt time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.history.recordWrite(readBootClock())
	for _, stage := range permit.GetStages() {
		if stage.GetMerged() {
			continue
		}
		// The permit of a new host has the number of a catch-up stage that has not begun.
		if !stage.GetCatchUp() {
			h.history.recordStageStart(stage.GetRollout(), stage.GetStage(), readBootClock())
		}
		h.recordEvent(api.AgentEvent{
			Time: startedAt, Event: api.EventApplied, Rollout: stage.GetRollout(), Stage: int(stage.GetStage()),
			Direction: api.GetDirection(stage.GetReverse()), CatchUp: stage.GetCatchUp(),
		})
	}
}

// activateConfig reloads the service, and ends the apply at the first passed check or once the host counts as
// unhealthy. It has no deadline of its own: each command has a timeout, and a shutdown waits for it.
func (h *host) activateConfig() {
	h.mutex.Lock()
	h.history.recordReload(readBootClock())
	h.history.watchStartups(h.machine.GetActivation())
	h.mutex.Unlock()
	h.target.reloadService(context.Background())
	interval := h.agent.config.HealthInterval
	deadline := time.Now().Add(time.Duration(h.history.attemptCount-1) * interval)
	hasPassed := h.target.checkHealth(context.Background())
	for !hasPassed && !h.target.hasReloadFailed() && time.Now().Before(deadline) {
		time.Sleep(min(interval, startupCheckInterval))
		hasPassed = h.target.checkHealth(context.Background())
	}
	status, _ := h.getReplicaStatus()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.machine.FinishApply(h.recordCheck(hasPassed) || status.IsStarting) // A start that outlasts maxStartWait has not failed.
	h.writeRetryDelay = 0
	h.scheduleReloadRetry()
	h.requestStep()
}
