package rollout

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// reconciler compares one host's request with its desired config.
type reconciler struct {
	*grantBuilder
	request *twinv1.PermitRequest
	config  *ServiceConfig
	desired DesiredConfig
	// host is the record after the request.
	host    HostConfig
	reports []Report
	permit  *twinv1.Permit
	// isStaged holds the keys that only a stage of an unfinished rollout may write on this host.
	isStaged map[string]bool
	// isBehind is true if the host waits for a resume or a catch-up stage.
	isBehind bool
}

// reconcileHost fills in reply, and adds the host's update to the grant if it has changed.
func (b *grantBuilder) reconcileHost(request *twinv1.PermitRequest, reply *twinv1.PermitReply) {
	previous, _ := b.view.GetHostConfig(request.GetHost())
	if previous.Instance == request.GetInstance() && request.GetId() < previous.RequestID {
		return
	}
	h := b.newReconciler(request, previous)
	reply.Keys = h.listWatchedKeys()
	if previous.Instance != "" && previous.Instance != request.GetInstance() && request.GetChallenge() != previous.Revision {
		reply.Challenge = previous.Revision
		return
	}
	isMissing := func(key string) bool { return request.GetHeld()[key] == nil }
	if !slices.ContainsFunc(reply.GetKeys(), isMissing) {
		h.observeKeys()
		for index := range h.config.Layers {
			h.reconcileLayer(&h.config.Layers[index])
		}
		h.reconcileCommitted()
		reply.Permit, reply.Behind = h.permit, h.isBehind
		h.host.HasOpenPermit = h.permit != nil
	}
	if len(h.host.Keys) == 0 {
		h.host.Keys = nil
	}
	h.addUpdate(&previous, reply)
}

// addUpdate adds the host's record to the grant if it differs from previous, or if reply has a new permit.
func (h *reconciler) addUpdate(previous *HostConfig, reply *twinv1.PermitReply) {
	isChanged := len(h.reports) > 0 || !reflect.DeepEqual(&h.host, previous)
	isRepeated := previous.Instance == h.request.GetInstance() && previous.RequestID == h.request.GetId()
	switch {
	case isRepeated && isChanged:
		// The host may have applied the permit for the request's first copy, so a late copy says nothing
		// about its file. It could otherwise confirm the revert of that very permit.
		reply.Reset()
	case isChanged || h.permit != nil && !isRepeated:
		h.host.Revision++
		if h.host.Instance == h.request.GetInstance() {
			h.host.RequestID = h.request.GetId()
		}
		h.Updates = append(h.Updates, HostUpdate{Config: h.host, Reports: h.reports})
	}
}

func (b *grantBuilder) newReconciler(request *twinv1.PermitRequest, previous HostConfig) *reconciler {
	name, service := request.GetHost(), request.GetService()
	h := &reconciler{grantBuilder: b, request: request, config: &b.getResolver(service).config, host: previous, isStaged: map[string]bool{}}
	h.host.Member = Member{Name: name, Service: service, Zone: cmp.Or(b.recording.byName[name].Zone, previous.Zone)}
	h.host.Error, h.host.IsController = request.GetError(), request.GetController()
	h.host.Keys = map[string]KeyState{}
	maps.Copy(h.host.Keys, previous.Keys)
	if previous.Revision == 0 || previous.Service != service {
		h.host.JoinRevision, h.host.CatchUpRollout = b.view.CommittedRevision()+1, ""
		for key, state := range h.host.Keys {
			state.Rollout = ""
			h.host.Keys[key] = state
		}
	}
	h.desired = b.getResolver(service).ResolveAgent(&h.host)
	return h
}

// listWatchedKeys returns the sorted keys whose values the host must report.
func (h *reconciler) listWatchedKeys() []string {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(h.desired.pushed)), maps.Keys(h.desired.expected))
	keys = slices.AppendSeq(keys, maps.Keys(h.host.Keys))
	for _, layer := range h.config.Layers {
		for _, setting := range layer.Settings {
			keys = append(keys, setting.Key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

func (h *reconciler) observeKeys() {
	isNewInstance := h.host.Instance != h.request.GetInstance()
	h.host.Instance = h.request.GetInstance()
	previousStates := maps.Clone(h.host.Keys)
	for key := range h.request.GetHeld() {
		previous, hasState := h.host.Keys[key]
		held := h.desired.decodeHeldValue(key, previous, h.request.GetHeld())
		state := h.desired.observeKey(key, previous, held, isNewInstance)
		if original, found := findMemberOriginal(previousStates, key); found && !hasState {
			state.Original = original
		}
		if _, isPushed := h.desired.pushed[key]; isPushed || hasState || state.HasDrifted {
			h.host.Keys[key] = state
		}
	}
}

// reconcileLayer reports the host's state in the layer's rollout, and permits that rollout's current stage.
func (h *reconciler) reconcileLayer(layer *Layer) {
	record, hasRecord := h.view.GetRolloutHost(layer.Rollout, h.host.Name)
	if !hasRecord || record.Service != h.host.Service || !record.IsReverse && !layer.HasHost(h.host.Name) {
		return
	}
	var lackingKeys []string
	hasDrifted := false
	for _, setting := range layer.Settings {
		if !setting.appliesToZone(h.host.Zone) || h.desired.pushed[setting.Key].Sequence > setting.Sequence {
			continue
		}
		state, hasState := h.host.Keys[setting.Key]
		if !layer.IsLocked && h.getRollout(state.Rollout).Sequence > setting.Sequence {
			continue // The host has not lost this aborted rollout's value: the revert of a later one restores it.
		}
		h.isStaged[setting.Key] = true
		// The revert of a member removes it from a mapping that an earlier rollout had removed or replaced.
		isLeftOver := record.IsReverse && h.desired.isOverridden(setting.Key) && state.Held != Value("").computeFingerprint()
		if hasState && (!h.desired.isHeld(setting.Key, state) || isLeftOver) {
			lackingKeys, hasDrifted = append(lackingKeys, setting.Key), hasDrifted || state.HasDrifted
		}
	}
	r := h.getRollout(layer.Rollout)
	// A rollout does not list a host again to undo an edit by hand.
	isApplied := len(lackingKeys) == 0 || hasDrifted && record.Status == HostConfirmed
	h.addReport(r, record, Report{IsReverse: record.IsReverse, IsApplied: isApplied})
	// This report takes the host out of an aborted rollout, and it may then lack the committed value.
	h.isBehind = h.isBehind || !isApplied && r.HasEnded() && !record.IsReverse
	if r.IsPermitted(&record) {
		h.permitKeys(h.describeStage(r, h.request), lackingKeys)
	}
}

// reconcileCommitted permits the values that the host lacks and that no unfinished rollout will give it.
// A new host gets them at once. Another waits for a catch-up stage of the rollout that ended last.
func (h *reconciler) reconcileCommitted() {
	_, behindKeys := h.desired.CompareHost(&h.host)
	behindKeys = slices.DeleteFunc(behindKeys, func(key string) bool { return h.isStaged[key] })
	if len(behindKeys) == 0 {
		h.host.JoinRevision = 0
	}
	var budgetedKeys []string
	catchUp := h.getRollout(h.host.CatchUpRollout)
	for _, key := range behindKeys {
		source := h.findSource(key)
		stage := h.describeStage(source, h.request)
		switch {
		case source.Outcome == OutcomeAborted && source.ID != "":
			// An abort leaves every host as it is, also in the middle of a revert.
		case stage == nil:
			h.isBehind = true
		case h.isExemptFromBudgets(key, source):
			stage.Stage, stage.CatchUp = uint32(source.CountStages()), true
			h.permitKeys(stage, []string{key})
		case source.CanCatchUp():
			if len(budgetedKeys) == 0 || source.EndSequence > catchUp.EndSequence {
				catchUp = source
			}
			budgetedKeys, h.isBehind = append(budgetedKeys, key), true
		}
	}
	if len(budgetedKeys) > 0 || len(behindKeys) == 0 {
		h.reconcileCatchUp(catchUp, budgetedKeys)
	}
}

func (h *reconciler) isExemptFromBudgets(key string, source *Rollout) bool {
	setting, isPushed := h.desired.pushed[key]
	return source.ID == "" || h.host.IsController || isPushed && setting.CommitRevision < h.host.JoinRevision
}

// findSource returns the rollout that made the host's value of key outdated: the one that pushed the
// desired value, or a later one whose value was taken back.
func (h *reconciler) findSource(key string) *Rollout {
	pusher, last := h.getRollout(h.desired.pushed[key].Rollout), h.getRollout(h.host.Keys[key].Rollout)
	if last.IsReversing && last.Sequence > h.desired.pushed[key].Sequence {
		return last
	}
	return pusher
}

// reconcileCatchUp asks r for a catch-up stage if keys is not empty, and permits keys once that lists the host.
func (h *reconciler) reconcileCatchUp(r *Rollout, keys []string) {
	// A host stays with the rollout in which it already waits.
	if current := h.getRollout(h.host.CatchUpRollout); current.IsCatchingUp {
		if record, _ := h.view.GetRolloutHost(current.ID, h.host.Name); record.Status != HostConfirmed {
			r = current
		}
	}
	if !r.CanCatchUp() || len(keys) == 0 && !r.IsCatchingUp {
		h.host.CatchUpRollout = ""
		return
	}
	h.host.CatchUpRollout = r.ID
	record, _ := h.view.GetRolloutHost(r.ID, h.host.Name)
	h.addReport(r, record, Report{IsReverse: r.IsReversing, IsApplied: len(keys) == 0})
	if r.IsPermitted(&record) {
		h.permitKeys(h.describeStage(r, h.request), keys)
	}
}

func (h *reconciler) addReport(r *Rollout, record HostRecord, report Report) {
	report.Rollout, report.IsUnhealthy = r.ID, h.request.GetUnhealthy()
	if _, isChanged := ApplyReport(r, record, report); isChanged {
		h.reports = append(h.reports, report)
	}
}

// permitKeys adds the desired values of keys to the permit, unless stage is nil.
func (h *reconciler) permitKeys(stage *twinv1.PermitStage, keys []string) {
	if stage == nil || len(keys) == 0 {
		return
	}
	if h.permit == nil {
		h.permit = &twinv1.Permit{Values: map[string]string{}}
	}
	isSameRollout := func(other *twinv1.PermitStage) bool { return other.GetRollout() == stage.GetRollout() }
	if !slices.ContainsFunc(h.permit.GetStages(), isSameRollout) {
		h.permit.Stages = append(h.permit.Stages, stage)
	}
	for _, key := range keys {
		h.permitValue(key)
		// Writing a mapping removes the members that later rollouts gave it.
		for member := range h.desired.pushed {
			if ContainsKey(key, member) && !h.isStaged[member] {
				h.permitValue(member)
			}
		}
	}
}

func (h *reconciler) permitValue(key string) {
	state := h.host.Keys[key]
	value := h.desired.getValue(key, state)
	state.Permitted = value.computeFingerprint()
	// Until the host has taken a value back, the key belongs to the rollout of that value.
	if setting := h.desired.pushed[key]; setting.Sequence > h.getRollout(state.Rollout).Sequence {
		state.Rollout = setting.Rollout
	}
	h.host.Keys[key], h.permit.Values[key] = state, string(value)
}
