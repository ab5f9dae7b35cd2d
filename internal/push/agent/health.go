package agent

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/push/rollout"
)

const (
	// reportRetention is how long a presence repeats the answer to a survey.
	reportRetention = time.Minute
	// A passed health check answers surveys for half of the stage's age, and for at least minCheckLifetime.
	minCheckLifetime = 10 * time.Second
	// maxStartErrorLength keeps a presence within its size limit.
	maxStartErrorLength = 300
)

// hostCondition is the part of a presence that the host sends as soon as it changes.
type hostCondition struct {
	isDuplicate, isUnavailable, isStarting, isStopping bool
	configError, processName, startError               string
}

// timedReport is the answer to a rollout's latest survey.
type timedReport struct {
	*twinv1.HealthReport
	builtAt time.Duration
}

func (a *Agent) monitorHealth(ctx context.Context) {
	requests := make(chan struct{}, 1)
	for _, h := range a.hosts {
		h.mutex.Lock()
		h.checkRequests = requests
		h.mutex.Unlock()
	}
	for {
		if a.rules != nil {
			a.rules.reloadFile()
		}
		for _, h := range a.hosts {
			h.checkHealth(ctx)
		}
		if a.rules == nil {
			wakeup.Send(a.stepRequests)
		}
		select {
		case <-ctx.Done():
			return
		case <-requests:
		case <-time.After(a.config.HealthInterval):
		}
	}
}

// checkHealth drops the result of a check that overlapped an apply.
func (h *host) checkHealth(ctx context.Context) {
	usedCPU, hasCPU := h.target.readCPU()
	now := readBootClock()
	h.mutex.Lock()
	if hasCPU {
		h.history.recordCPU(cpuSample{now, usedCPU})
	}
	generation, isApplying := h.machine.GetGeneration()
	if isApplying {
		h.mutex.Unlock()
		return
	}
	if status, _ := h.getReplicaStatus(); status.IsStarting {
		h.history.recordReload(now) // The replacement of a process is no failure.
		h.history.checkedAt = now
		h.mutex.Unlock()
		return
	}
	h.history.checkStartedAt = now
	h.mutex.Unlock()
	hasPassed := h.target.checkHealth(ctx)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// A reload resets checkStartedAt.
	if h.history.checkStartedAt == now && ctx.Err() == nil {
		h.machine.SetHealth(generation, h.recordCheck(hasPassed))
	}
}

// recordCheck needs h.mutex, as the following functions do. It returns the host's health.
func (h *host) recordCheck(hasPassed bool) bool {
	now := readBootClock()
	if h.history.recordCheck(now, hasPassed) {
		h.machine.SetStartupTime(h.history.startupTime)
	}
	return h.isHealthy(now)
}

func (h *host) isHealthy(now time.Duration) bool {
	return h.history.isHealthy(now) && !h.target.hasReloadFailed()
}

func (h *host) answerSurvey(invitation *twinv1.Invitation) {
	now := readBootClock()
	report := h.history.buildReport(now, invitation)
	isSameRollout := func(other timedReport) bool { return other.GetRollout() == report.GetRollout() }
	// A survey arrives through both relays.
	if index := slices.IndexFunc(h.reports, isSameRollout); index >= 0 &&
		h.reports[index].GetStage() == report.GetStage() && h.reports[index].GetClockMillis() == report.GetClockMillis() {
		return
	}
	// A check that passed long ago is no evidence, whether the cause is the interval or a suspended machine.
	checkAge, maxCheckAge := now-h.history.checkedAt, max(minCheckLifetime, time.Duration(invitation.GetSurvey().GetStageAgeMillis())*time.Millisecond/2)
	if checkAge > maxCheckAge/2 {
		wakeup.Send(h.checkRequests)
	}
	if checkAge > maxCheckAge && h.isHealthy(now) {
		return
	}
	isActive := h.machine.IsConfigActive()
	report.Healthy, report.ReloadFailed = h.isHealthy(now) && isActive, h.target.hasReloadFailed() && !h.machine.IsActivating()
	if !isActive {
		// A reload that is under way has not failed, however long it takes.
		report.FailingMillis = 0
	}
	report.WasHealthy = h.history.hasPassed && !h.target.hasReloadFailed() || h.machine.WasHealthy()
	if status, isReplica := h.getReplicaStatus(); isReplica {
		status.adjustReport(report)
	}
	h.reports = slices.DeleteFunc(h.reports, func(other timedReport) bool {
		return isSameRollout(other) || now-other.builtAt > reportRetention
	})
	h.reports = append(h.reports[max(0, len(h.reports)+1-rollout.MaxHealthReportCount):], timedReport{report, now})
	h.hasNewReport = true
}

func (h *host) getCondition(now time.Duration) hostCondition {
	status, _ := h.getReplicaStatus()
	isUnavailable := !h.isHealthy(now)
	if status.StartError != "" {
		status.StartError = strings.ToValidUTF8(fmt.Sprintf("%.*s", maxStartErrorLength, status.StartError), "?")
	}
	return hostCondition{
		isDuplicate: h.isDuplicate, isUnavailable: isUnavailable, isStarting: isUnavailable && (status.IsStarting || h.machine.IsActivating()),
		isStopping: h.agent.isDraining.Load(), configError: h.machine.ConfigError(), processName: status.Name,
		startError: status.StartError,
	}
}

// takePresence returns the host's presence if it has changed. Only the confirmation of a halt is not urgent.
func (h *host) takePresence(now time.Duration) (presence *twinv1.HostPresence, isUrgent bool) {
	condition := h.getCondition(now)
	isUrgent = h.hasNewReport || condition != h.sentCondition
	if !isUrgent && h.presenceVersion > 0 && slices.Equal(h.machine.ListHalts(), h.confirmedHalts) {
		return nil, false
	}
	h.presenceVersion++
	h.confirmedHalts, h.sentCondition, h.hasNewReport = h.machine.ListHalts(), condition, false
	presence = &twinv1.HostPresence{
		Host: h.Name, Service: h.Service, Instance: h.agent.instance, DiskId: h.agent.store.diskID, Version: h.presenceVersion,
		Controller: h.agent.config.IsController, Unchecked: !h.target.hasHealthCheck(), ProcessName: condition.processName,
		Duplicate: condition.isDuplicate, Unavailable: condition.isUnavailable, Error: condition.configError, Stopping: condition.isStopping,
		Starting: condition.isStarting, StartError: condition.startError,
	}
	for _, halt := range rollout.SelectNewestHalts(h.confirmedHalts, rollout.MaxConfirmedHaltCount) {
		presence.Halts = append(presence.Halts, halt.GetId())
	}
	for _, report := range h.reports {
		presence.Reports = append(presence.Reports, report.HealthReport)
	}
	return presence, isUrgent
}
