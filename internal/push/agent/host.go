package agent

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/rollout"
)

// meanPollInterval is the time between the requests that no invitation prompts.
const meanPollInterval = time.Minute

// readInterval is the time between two reads of a config file, which find edits by others.
const readInterval = time.Second

type hostMessage = *twinv1.AgentMessage

// target is the machine that a host configures.
type target interface {
	// readValues returns the JSON text of those of keys that the config has.
	readValues(keys []string) (map[string]string, error)
	// writeValues atomically gives keys their JSON text, and removes those whose text is empty.
	writeValues(values map[string]string) error
	// wasHealthy returns the health against which the next config is judged, without blocking.
	wasHealthy() bool
	// reloadService makes the service use the written config.
	reloadService(ctx context.Context)
	checkHealth(ctx context.Context) bool
}

// host performs the I/O of one rollout.Host.
type host struct {
	rollout.Member
	agent  *Agent
	target target
	// needsActivation is true if a crash interrupted an apply.
	needsActivation bool

	mutex   sync.Mutex
	machine *rollout.Host
	// confirmedHalts are the halts of the latest presence.
	confirmedHalts []*twinv1.Halt
	nextPollAt     time.Duration
	nextReadAt     time.Duration
}

// stepOutput collects the results of one step over all hosts.
type stepOutput struct {
	// now precedes the sending of every request, so a permit expires early rather than late.
	now        time.Duration
	states     map[string][]byte
	isApplying bool
	err        error
}

// readConfig reads the reported keys if that is due. It holds no lock meanwhile, so a slow disk delays no halt.
func (h *host) readConfig(now time.Duration) {
	h.mutex.Lock()
	generation, isApplying := h.machine.GetGeneration()
	isDue := !isApplying && (h.machine.HasUnreadKeys() || h.agent.rules == nil && now >= h.nextReadAt)
	var keys []string
	if isDue {
		keys, h.nextReadAt = h.machine.ListKeys(), now+readInterval
	}
	h.mutex.Unlock()
	if !isDue {
		return
	}
	values, err := h.target.readValues(keys)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.machine.ObserveValues(generation, keys, values, err)
}

// buildPresence needs h.mutex.
func (h *host) buildPresence() *twinv1.HostPresence {
	presence := &twinv1.HostPresence{Host: h.Name, Service: h.Service}
	h.confirmedHalts = h.machine.ListHalts()
	for _, halt := range h.confirmedHalts {
		presence.Halts = append(presence.Halts, halt.GetId())
	}
	return presence
}

// collectOutput adds the host's changed state to output, and returns the message to send once
// that state is stored, or nil.
func (h *host) collectOutput(output *stepOutput) hostMessage {
	h.readConfig(output.now)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var presence *twinv1.HostPresence
	if state := h.machine.TakeDirtyState(); state != nil {
		encoded, err := proto.Marshal(state)
		output.states[h.Name], output.err = encoded, errors.Join(output.err, err)
		if !slices.Equal(state.GetHalts(), h.confirmedHalts) {
			presence = h.buildPresence()
		}
	}
	_, isApplying := h.machine.GetGeneration()
	output.isApplying = output.isApplying || isApplying
	request := h.pollRequest(output.now)
	if presence == nil && request == nil {
		return nil
	}
	return &twinv1.AgentMessage{Presence: presence, Request: request}
}

// pollRequest returns nil until the host's first connection, which a request would only miss.
func (h *host) pollRequest(now time.Duration) *twinv1.PermitRequest {
	if h.nextPollAt == 0 {
		return nil
	}
	if now >= h.nextPollAt {
		h.machine.ScheduleRequest(nil)
	}
	request, expired := h.machine.PollRequest(now)
	if expired != nil {
		h.recordEvent(api.AgentEvent{Time: h.agent.readWallClock(), Event: api.EventPermitExpired, Rollout: expired.GetRollout(), Stage: int(expired.GetStage())})
	}
	if request != nil {
		h.nextPollAt = now + meanPollInterval/2 + rand.N(meanPollInterval)
	}
	return request
}

// schedulePoll makes the next step ask for a permit.
func (h *host) schedulePoll() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.nextPollAt = time.Nanosecond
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
	if message.GetInvitation() != nil {
		h.machine.ScheduleRequest(message.GetInvitation())
	}
	if message.GetReply() != nil && !h.agent.isDraining.Load() {
		startedAt := h.agent.readWallClock()
		permit := h.machine.ReceiveReply(readBootClock(), message.GetReply())
		if permit != nil {
			// The connection's reader must stay free for halts.
			go h.applyConfig(permit, startedAt)
		}
	}
}

// applyConfig stores the state before it writes, so that a crash cannot leave a written config without its reload.
func (h *host) applyConfig(permit *twinv1.Permit, startedAt time.Time) {
	wasHealthy := h.target.wasHealthy()
	h.mutex.Lock()
	h.machine.CommitApply(permit, wasHealthy)
	h.mutex.Unlock()
	committed := h.agent.nextCommit.Load()
	h.agent.requestStep()
	<-*committed
	err := h.target.writeValues(permit.GetValues())
	h.mutex.Lock()
	if err != nil {
		h.machine.CancelApply(err)
		h.nextReadAt = readBootClock() + readInterval
		h.mutex.Unlock()
		h.agent.config.Logger.Error("cannot write the config", "host", h.Name, "error", err)
		return
	}
	for _, stage := range permit.GetStages() {
		h.recordEvent(api.AgentEvent{
			Time: startedAt, Event: api.EventApplied, Rollout: stage.GetRollout(), Stage: int(stage.GetStage()),
			Direction: api.GetDirection(stage.GetReverse()), CatchUp: stage.GetCatchUp(),
		})
	}
	h.mutex.Unlock()
	h.activateConfig()
}

// activateConfig has no deadline of its own: each command has a timeout, and a shutdown waits for it.
func (h *host) activateConfig() {
	h.target.reloadService(context.Background())
	isHealthy := h.target.checkHealth(context.Background())
	h.mutex.Lock()
	h.machine.FinishApply(isHealthy)
	h.mutex.Unlock()
	h.agent.requestStep()
}

func (h *host) checkHealth(ctx context.Context) {
	h.mutex.Lock()
	generation, isApplying := h.machine.GetGeneration()
	h.mutex.Unlock()
	if isApplying {
		return
	}
	isHealthy := h.target.checkHealth(ctx)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.machine.SetHealth(generation, isHealthy)
}
