package agent

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/configfile"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/push/rollout"
)

// minPollInterval is the shortest time between the requests that nothing prompts.
const minPollInterval = rollout.MaxPollInterval / 3

// readInterval is the time between two reads of a config file, which find edits by others.
const readInterval = time.Second

type hostMessage struct {
	*twinv1.AgentMessage
	// isRoutine is true for a message with only a request of rollout.Host.IsRequestRoutine.
	isRoutine bool
}

// target is the machine that a host configures.
type target interface {
	// readValues returns the JSON text of those of keys that the config has.
	readValues(keys []string) (map[string]string, error)
	// getSpelling returns that of the keys of the last readValues.
	getSpelling() fileSpelling
	// prepareWrite saves what a restart or a revert needs to know about the write of permit.
	prepareWrite(permit *twinv1.Permit, findHeldSource revision.SourceLookup) error
	readWriteConditions() configfile.WriteConditions
	// finishWrite completes an interrupted write, if there is one.
	finishWrite() error
	// writeValues atomically gives keys their JSON text, and removes those whose text is empty.
	writeValues(values map[string]string) error
	// wasHealthy returns the health against which the next config is judged, given the measured one.
	wasHealthy(isHealthy bool) bool
	// reloadService makes the service use the written config.
	reloadService(ctx context.Context)
	hasReloadFailed() bool
	hasHealthCheck() bool
	// checkHealth runs one health check.
	checkHealth(ctx context.Context) bool
	// readCPU returns the CPU time that the service has used.
	readCPU() (used time.Duration, isKnown bool)
}

// host performs the I/O of one rollout.Host.
type host struct {
	rollout.Member
	agent  *Agent
	target target
	// isStepDue is true from requestStep until a step visits the host, and during an apply.
	isStepDue atomic.Bool

	mutex                                   sync.Mutex
	machine                                 *rollout.Host
	nextPollAt, nextReadAt, writeRetryDelay time.Duration
	// writeConditions are those before the last attempt to write.
	writeConditions           configfile.WriteConditions
	history                   history
	reports                   []timedReport
	hasNewReport, isDuplicate bool
	// checkRequests starts the next health check before its interval ends. It is nil until monitorHealth runs.
	checkRequests chan struct{}
	// nextReloadAt is zero unless a failed reload waits for its retry.
	nextReloadAt, reloadRetryDelay time.Duration
	// These describe the latest presence.
	presenceVersion uint64
	confirmedHalts  []*twinv1.Halt
	sentCondition   hostCondition
}

// stepOutput collects the results of one step over all hosts.
type stepOutput struct {
	// now precedes the sending of every request, so a permit expires early rather than late.
	now    time.Duration
	states map[string][]byte
	// history is nil unless that of a real host has changed.
	history    []byte
	isApplying bool
	err        error
}

// readConfig reads the reported keys if that is due. It holds no lock meanwhile, so a slow disk delays no halt.
func (h *host) readConfig(now time.Duration) {
	h.mutex.Lock()
	generation, isApplying := h.machine.GetGeneration()
	// After a failed write, the delay of the next read is the backoff.
	needsCurrentValues := h.machine.IsRequestDue(now) && h.machine.ConfigError() == ""
	isDue := !isApplying && (h.machine.HasUnreadKeys() || h.agent.rules == nil && (now >= h.nextReadAt || needsCurrentValues))
	var keys []string
	if isDue {
		keys, h.nextReadAt = h.machine.ListKeys(), now+readInterval
	}
	h.mutex.Unlock()
	if !isDue {
		return
	}
	previous := h.target.getSpelling()
	values, err := h.target.readValues(keys)
	conditions := h.target.readWriteConditions()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.machine.ObserveValues(generation, keys, values, err)
	// An edit of only quotes or a tag changes no value, but decides what new hosts get.
	if slices.Equal(previous.keys, keys) && !maps.Equal(previous.styles, h.target.getSpelling().styles) {
		h.machine.ScheduleRequest(nil)
	}
	if conditions.HaveImproved(h.writeConditions) {
		h.machine.ClearWriteError()
	}
}

// collectOutput adds the host's changed state to output, and returns the message to send once
// that state is stored, or the zero value.
func (h *host) collectOutput(output *stepOutput) (message hostMessage, isUrgent bool) {
	h.readConfig(output.now)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if state := h.machine.TakeDirtyState(); state != nil {
		encoded, err := proto.Marshal(state)
		output.states[h.Name], output.err = encoded, errors.Join(output.err, err)
	}
	if h.agent.config.File != nil && h.history.isSaveDue(output.now) {
		output.history = h.history.encodeHistory(readBootClock(), time.Now())
	}
	_, isApplying := h.machine.GetGeneration()
	if output.isApplying = output.isApplying || isApplying; isApplying {
		h.isStepDue.Store(true)
	}
	presence, isUrgent := h.takePresence(output.now)
	request := h.pollRequest(output.now)
	if presence == nil && request == nil {
		return message, false
	}
	isRoutine := presence == nil && h.machine.IsRequestRoutine() && !h.agent.config.IsController
	return hostMessage{&twinv1.AgentMessage{Presence: presence, Request: request}, isRoutine}, isUrgent || request != nil
}

// pollRequest returns nil until the host's first connection, which a request would only miss.
func (h *host) pollRequest(now time.Duration) *twinv1.PermitRequest {
	if h.nextPollAt == 0 {
		return nil
	}
	if now >= h.nextPollAt {
		h.machine.ScheduleRequest(nil)
	}
	if h.nextReloadAt > 0 && now >= h.nextReloadAt {
		h.nextReloadAt = 0
		h.machine.ScheduleReload()
	}
	request, expired := h.machine.PollRequest(now)
	if expired != nil {
		h.recordEvent(api.AgentEvent{Time: h.agent.readWallClock(), Event: api.EventPermitExpired, Rollout: expired.GetRollout(), Stage: int(expired.GetStage())})
	}
	if request != nil {
		request.Controller, request.Unavailable = h.agent.config.IsController, !h.isHealthy(now)
		spelling := h.target.getSpelling()
		request.DottedNames, request.Styles, request.ReportsStyles = spelling.dottedNames, spelling.styles, true
		request.DiskId, request.Positions = h.agent.store.diskID, h.agent.positions.List()
		h.nextPollAt = now + minPollInterval + rand.N(rollout.MaxPollInterval-minPollInterval)
	}
	return request
}

// schedulePoll makes the next step ask for a permit.
func (h *host) schedulePoll() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.nextPollAt = time.Nanosecond
}

func (h *host) resetClearedHalts() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.machine.ResetClearedHalts()
}

// recordEvent needs h.mutex, so that an event is written no later than the state that it describes.
func (h *host) recordEvent(event api.AgentEvent) {
	event.Host = h.Name
	h.agent.events.appendEvent(event)
	h.agent.metrics.events[event.Event].Inc()
}

func (h *host) handleMessage(message *twinv1.RelayMessage) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if notice := message.GetNotice(); notice != nil && h.machine.ReceiveNotice(notice) {
		halt := notice.GetHalt()
		h.recordEvent(api.AgentEvent{
			Time: h.agent.readWallClock(), Event: api.EventHalted, Rollout: halt.GetRollout(), Stage: h.machine.GetStage(halt.GetRollout()), Halt: halt.GetId(),
		})
	}
	if invitation := message.GetInvitation(); invitation.GetSurvey() != nil {
		h.answerSurvey(invitation)
	} else if invitation != nil {
		h.machine.ScheduleRequest(invitation)
	}
	if message.GetReply() != nil && !h.agent.isDraining.Load() {
		h.handleReply(message.GetReply())
	}
}

// handleReply needs h.mutex. The connection's reader must stay free for halts, so an apply gets a goroutine.
func (h *host) handleReply(reply *twinv1.PermitReply) {
	h.agent.positions.Record(reply.GetPosition())
	if reply.GetDuplicate() && !h.isDuplicate {
		h.agent.duplicateWarnings.Do(func() {
			h.agent.config.Logger.Error("another connected agent has this host name, so this one gets no permit: "+
				"give a cloned machine its own certificate, and a second service --host MACHINE/SERVICE", "host", h.Name)
		})
	}
	h.isDuplicate = reply.GetDuplicate()
	if h.isDuplicate {
		// The other agent may be this one's predecessor, whose link has yet to time out.
		h.nextPollAt = min(h.nextPollAt, readBootClock()+rollout.PermitLifetime)
	}
	startedAt := h.agent.readWallClock()
	if permit := h.machine.ReceiveReply(readBootClock(), reply); permit != nil {
		go h.applyConfig(permit, startedAt)
	} else if h.machine.ResumeActivation() {
		go h.resumeActivation()
	}
}
