package rollout

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// PermitLifetime is how long after sending its request a host may start to apply a permit.
const PermitLifetime = 3 * time.Second

// Host is the state machine of one host's agent. Its times are readings of one clock that
// never jumps and keeps counting during a suspend. It is not safe for concurrent use.
type Host struct {
	state *twinv1.HostState
	halts HaltSet
	// isDirty is true if state changed since the last call of TakeDirtyState.
	isDirty bool

	needsRequest bool
	// requestID names the outstanding request if isWaiting is true.
	requestID   uint64
	isWaiting   bool
	requestedAt time.Duration
	// invitation prompted the outstanding or the next request; it may be nil.
	invitation *twinv1.Invitation
	isApplying bool
}

// Apply is a permit that a host has started to apply. The caller writes Settings and then
// calls CommitApply, or CancelApply if that failed.
type Apply struct {
	// Updates are the permitted updates that change the host's config.
	Updates []*twinv1.ConfigUpdate
	// Settings merges the settings of all rollouts that the host has afterwards.
	Settings map[string]string
	next     *twinv1.HostState
}

// NewHost continues from a stored state, which it retains. Request IDs start after
// firstRequestID, which must differ between restarts. If state.Activating is set, the
// caller finishes the interrupted activation and calls FinishApply.
func NewHost(state *twinv1.HostState, firstRequestID uint64) *Host {
	return &Host{state: state, halts: HaltSet{held: state.GetHalts()}, requestID: firstRequestID, needsRequest: true, isApplying: state.GetActivating()}
}

// GetSettings returns the merged settings of the rollouts that the host has.
func (h *Host) GetSettings() map[string]string { return mergeSettings(h.state) }

// GetGeneration returns the number of config changes, and whether an apply is under way.
func (h *Host) GetGeneration() (generation uint64, isApplying bool) {
	return h.state.GetGeneration(), h.isApplying
}

// GetStage returns the stage of a rollout that the host applied last, or 0.
func (h *Host) GetStage(rolloutID string) int {
	return int(findLayer(h.state, rolloutID).GetUpdate().GetStage())
}

// ListHalts returns the halts that the host holds. Callers must not modify the slice.
func (h *Host) ListHalts() []*twinv1.Halt { return h.halts.ListHalts() }

// TakeDirtyState returns the state to store, or nil if it has not changed. The result is
// valid until the next call of any method. It must be durable before the next request is sent.
func (h *Host) TakeDirtyState() *twinv1.HostState {
	if !h.isDirty {
		return nil
	}
	h.isDirty, h.state.Halts = false, h.halts.ListHalts()
	return h.state
}

// ReceiveNotice holds or clears a halt, and reports whether the host has newly halted.
func (h *Host) ReceiveNotice(notice *twinv1.HaltNotice) bool {
	isChanged := h.halts.ApplyNotice(notice)
	h.isDirty = h.isDirty || isChanged
	return isChanged && !notice.GetCleared()
}

// ScheduleRequest makes the host ask for a permit. invitation may be nil.
func (h *Host) ScheduleRequest(invitation *twinv1.Invitation) {
	h.needsRequest = true
	if invitation.GetRollout() != "" {
		h.invitation = invitation
	}
}

// PollRequest returns the request to send now, if any. If the previous request expired
// unanswered and a stage had prompted it, expired names that stage.
func (h *Host) PollRequest(now time.Duration) (request *twinv1.PermitRequest, expired *twinv1.Invitation) {
	if h.isWaiting && now-h.requestedAt >= PermitLifetime {
		expired, h.invitation = h.invitation, nil
		h.isWaiting, h.needsRequest = false, true
	}
	if !h.needsRequest || h.isWaiting || h.isApplying {
		return nil, expired
	}
	h.requestID++
	h.needsRequest, h.isWaiting, h.requestedAt = false, true, now
	request = &twinv1.PermitRequest{Id: h.requestID, Generation: h.state.GetGeneration(), EndSequence: h.state.GetEndSequence(), Halts: h.ListHalts()}
	for _, layer := range h.state.GetLayers() {
		if layer.GetReport() != nil {
			request.Reports = append(request.Reports, proto.CloneOf(layer.GetReport()))
		}
	}
	return request, expired
}

// ReceiveReply returns the apply to start at once, or nil. It accepts only the first reply
// to the outstanding request, within PermitLifetime, for the current config generation, and
// only if the permit clears every halt that the host holds.
func (h *Host) ReceiveReply(now time.Duration, reply *twinv1.PermitReply) *Apply {
	for _, id := range reply.GetClearedHalts() {
		h.ReceiveNotice(NewClearedNotice(id))
	}
	if !h.isWaiting || reply.GetRequestId() != h.requestID || now-h.requestedAt >= PermitLifetime || reply.GetGeneration() != h.state.GetGeneration() {
		return nil
	}
	h.isWaiting, h.invitation = false, nil
	for _, id := range reply.GetEndedRollouts() {
		if layer := findLayer(h.state, id); layer != nil {
			layer.Report, h.isDirty = nil, true
		}
	}
	h.state.Layers = slices.DeleteFunc(h.state.Layers, func(layer *twinv1.ConfigLayer) bool {
		return layer.GetUpdate().GetReverse() && layer.GetReport() == nil
	})
	if len(reply.GetUpdates()) == 0 || h.halts.BlocksPermit(reply.GetUpdates()) {
		return nil
	}
	apply := &Apply{next: proto.CloneOf(h.state)}
	for _, update := range reply.GetUpdates() {
		h.needsRequest = apply.addUpdate(update) || h.needsRequest
	}
	if len(apply.Updates) == 0 {
		h.state, h.isDirty = apply.next, true
		return nil
	}
	apply.Settings, h.isApplying = mergeSettings(apply.next), true
	return apply
}

// addUpdate reports whether the host has something new to confirm.
func (a *Apply) addUpdate(update *twinv1.ConfigUpdate) bool {
	a.next.EndSequence = max(a.next.GetEndSequence(), update.GetEndSequence())
	layer := findLayer(a.next, update.GetRollout())
	// A rollout never turns forward again, so a reverse layer is final.
	if layer != nil && (layer.GetUpdate().GetReverse() || !update.GetReverse()) {
		// A ledger that was restored from a backup may list a host that has stopped reporting.
		needsReport := layer.GetReport() == nil && update.GetEndSequence() == 0
		if needsReport {
			layer.Report = &twinv1.HostReport{Rollout: update.GetRollout(), Version: 1}
		}
		return needsReport
	}
	if layer != nil || !update.GetReverse() {
		a.Updates = append(a.Updates, update)
	}
	if layer == nil {
		layer = &twinv1.ConfigLayer{}
		a.next.Layers = append(a.next.Layers, layer)
	}
	layer.Update = update
	layer.Report = &twinv1.HostReport{Rollout: update.GetRollout(), Reverse: update.GetReverse(), Version: 1}
	slices.SortStableFunc(a.next.Layers, func(a, b *twinv1.ConfigLayer) int {
		return cmp.Compare(a.GetUpdate().GetSequence(), b.GetUpdate().GetSequence())
	})
	return true
}

// CommitApply records that apply.Settings is written. wasHealthy is the host's health before it.
func (h *Host) CommitApply(apply *Apply, wasHealthy bool) {
	h.state, h.isDirty = apply.next, true
	h.state.Generation++
	h.state.Activating = true
	for _, update := range apply.Updates {
		findLayer(h.state, update.GetRollout()).WasHealthy = wasHealthy
	}
}

// RestartActivation records that the config was rewritten from the stored state. The caller
// reloads the service and calls FinishApply.
func (h *Host) RestartActivation() { h.isApplying, h.state.Activating, h.isDirty = true, true, true }

// CancelApply ends an apply that wrote nothing. The host stays unconfirmed.
func (h *Host) CancelApply() { h.isApplying = false }

// FinishApply records the result of the reload and the health check, and confirms the apply.
func (h *Host) FinishApply(isHealthy bool) {
	h.isApplying, h.state.Activating, h.isDirty, h.needsRequest = false, false, true, true
	h.SetHealth(h.state.GetGeneration(), isHealthy)
}

// SetHealth records a health check that began on the given generation with no apply under way.
func (h *Host) SetHealth(generation uint64, isHealthy bool) {
	if h.isApplying || generation != h.state.GetGeneration() {
		return
	}
	for _, layer := range h.state.GetLayers() {
		if report := layer.GetReport(); report != nil && report.GetUnhealthy() != (layer.GetWasHealthy() && !isHealthy) {
			report.Unhealthy = !report.GetUnhealthy()
			report.Version++
			h.isDirty, h.needsRequest = true, true
		}
	}
}

func findLayer(state *twinv1.HostState, rolloutID string) *twinv1.ConfigLayer {
	for _, layer := range state.GetLayers() {
		if layer.GetUpdate().GetRollout() == rolloutID {
			return layer
		}
	}
	return nil
}

func mergeSettings(state *twinv1.HostState) map[string]string {
	settings := map[string]string{}
	for _, layer := range state.GetLayers() {
		maps.Copy(settings, layer.GetUpdate().GetSettings())
	}
	return settings
}
