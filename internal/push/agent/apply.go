package agent

import (
	"context"
	"time"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

const (
	// A failed write is tried again after readInterval, and the delay doubles up to maxWriteRetryDelay.
	maxWriteRetryDelay = time.Minute
	// startupCheckInterval is the resolution of short startup times.
	startupCheckInterval = 250 * time.Millisecond
)

// applyConfig stores the state before it writes, so that a crash cannot leave a written config without its reload.
func (h *host) applyConfig(permit *twinv1.Permit, startedAt time.Time) {
	defer h.agent.requestStep()
	h.mutex.Lock()
	h.machine.CommitApply(permit, h.target.wasHealthy(h.isHealthy(readBootClock())))
	h.mutex.Unlock()
	committed := h.agent.nextCommit.Load()
	h.agent.requestStep()
	<-*committed
	h.mutex.Lock()
	mayWrite := h.machine.StartWrite(readBootClock(), permit)
	h.mutex.Unlock()
	if mayWrite && h.writeConfig(permit, startedAt) {
		h.activateConfig()
	}
}

func (h *host) writeConfig(permit *twinv1.Permit, startedAt time.Time) (isWritten bool) {
	err := h.target.writeValues(permit.GetValues())
	if err != nil {
		h.agent.config.Logger.Error("cannot write the config", "host", h.Name, "error", err)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err != nil {
		h.machine.FailApply(err)
		h.writeRetryDelay = min(max(readInterval, 2*h.writeRetryDelay), maxWriteRetryDelay)
		h.nextReadAt = readBootClock() + h.writeRetryDelay
		return false
	}
	h.writeRetryDelay = 0
	for _, stage := range permit.GetStages() {
		h.recordEvent(api.AgentEvent{
			Time: startedAt, Event: api.EventApplied, Rollout: stage.GetRollout(), Stage: int(stage.GetStage()),
			Direction: api.GetDirection(stage.GetReverse()), CatchUp: stage.GetCatchUp(),
		})
	}
	return true
}

// activateConfig reloads the service, and ends the apply at the first passed check or once the host counts as
// unhealthy. It has no deadline of its own: each command has a timeout, and a shutdown waits for it.
func (h *host) activateConfig() {
	h.mutex.Lock()
	h.history.recordReload(readBootClock())
	h.mutex.Unlock()
	h.target.reloadService(context.Background())
	interval := h.agent.config.HealthInterval
	deadline := time.Now().Add(time.Duration(h.history.attemptCount-1) * interval)
	hasPassed := h.target.checkHealth(context.Background())
	for !hasPassed && !h.target.hasReloadFailed() && time.Now().Before(deadline) {
		time.Sleep(min(interval, startupCheckInterval))
		hasPassed = h.target.checkHealth(context.Background())
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.machine.FinishApply(h.recordCheck(hasPassed))
	h.agent.requestStep()
}
