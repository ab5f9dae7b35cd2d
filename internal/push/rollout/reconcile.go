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
	// base is desired without the forward stages that the host has not applied.
	base DesiredConfig
	// host is the record after the request.
	host    HostConfig
	reports []Report
	permit  *twinv1.Permit
	// isStaged holds the keys that only a stage of an unfinished rollout may write on this host.
	isStaged map[string]bool
	// isBehind is true if the host waits for a resume or a catch-up stage.
	isBehind bool
	// lackingKeys holds the keys that the host gets after a resume or in a catch-up stage.
	lackingKeys []string
	// forwardWrites and reverseWrites hold the keys that the host lacks of the rollouts with a layer.
	forwardWrites, reverseWrites keysByRollout
	// heldReverts is the result of listHeldReverts.
	heldReverts keysByRollout
	// holdersDigest is the result of computeHoldersDigest before a forward stage.
	holdersDigest uint64
	// previousCatchUp is HostConfig.CatchUpRollout before the request.
	previousCatchUp string
	// isExcluded is true if the host has ExclusionError, and permitsSecret if permit has a secret value.
	isExcluded, permitsSecret bool
}

type keysByRollout map[*Rollout][]string

// listRollouts returns the rollouts in the order of compareCatchUps.
func (k keysByRollout) listRollouts() []*Rollout {
	return slices.SortedFunc(maps.Keys(k), compareCatchUps)
}

// reconcileHost fills in reply, and adds the host's update to the grant if it has changed.
// needsSecret is true if the host's next write is known to have a secret value.
func (b *grantBuilder) reconcileHost(request *twinv1.PermitRequest, reply *twinv1.PermitReply, needsSecret bool) {
	previous, _ := b.view.GetHostConfig(request.GetHost())
	if previous.Instance == request.GetInstance() && request.GetId() < previous.RequestID {
		return
	}
	if previous.Instance != request.GetInstance() && b.view.isFull() {
		reply.Reset() // The agent asks again after PermitLifetime.
		return
	}
	h := b.newReconciler(request, previous, needsSecret)
	reply.Keys = h.listWatchedKeys()
	reply.SecretKeys = h.selectSecretKeys(reply.GetKeys())
	if previous.Instance != "" && previous.Instance != request.GetInstance() && request.GetChallenge() != previous.Revision {
		reply.Challenge = previous.Revision
		return
	}
	isMissing := func(key string) bool { return request.GetHeld()[key] == nil }
	if !slices.ContainsFunc(reply.GetKeys(), isMissing) {
		h.observeKeys(&previous, reply.GetKeys())
		for index := range h.config.Layers {
			h.reconcileLayer(&h.config.Layers[index])
		}
		h.base = h.resolveBase()
		h.heldReverts = h.listHeldReverts()
		if h.isExcluded {
			h.reconcileExcluded()
		} else if h.reconcileCommitted(); h.permitsSecret && h.host.IsServiceUnverified {
			b.reconcileHost(request, reply, true) // A halt can select an earlier config, with a secret that the current one lacks.
			return
		}
		h.confirmLostReverts(&previous)
		h.completePermit()
		h.addLayout()
		h.removeUnusedStates()
		h.markSecretStates()
		reply.Permit, reply.Behind = h.permit, h.isBehind
		h.host.HasOpenPermit = h.permit != nil
		h.clearWriteError()
	} else if request.GetError() != "" {
		h.leaveAbortedLayers()
		reply.Behind = h.isBehind
	}
	if len(h.host.Keys) == 0 {
		h.host.Keys = nil
	}
	h.addUpdate(&previous, reply)
}

// clearWriteError drops the error of a host that can read its file and has all desired values. Its agent repeats
// the error of a failed write until another write succeeds.
func (h *reconciler) clearWriteError() {
	isLacking := func(key string) bool { return !h.desired.isHeld(&h.host, key) }
	if h.host.Error != "" && !h.isExcluded && len(h.request.GetHeld()) > 0 && !slices.ContainsFunc(h.desired.listKeys(&h.host), isLacking) {
		h.host.Error = ""
	}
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

func (b *grantBuilder) newReconciler(request *twinv1.PermitRequest, previous HostConfig, needsSecret bool) *reconciler {
	name, service := request.GetHost(), request.GetService()
	h := &reconciler{grantBuilder: b, request: request, config: &b.getResolver(service).config, host: previous, isStaged: map[string]bool{}}
	h.host.Member = Member{Name: name, Service: service, Zone: cmp.Or(b.recording.byName[name].Zone, previous.Zone)}
	h.host.Error, h.host.IsController = request.GetError(), request.GetController()
	h.host.Keys, h.previousCatchUp = map[string]KeyState{}, previous.CatchUpRollout
	h.forwardWrites, h.reverseWrites = keysByRollout{}, keysByRollout{}
	maps.Copy(h.host.Keys, previous.Keys)
	// Beside the host's later values, only the whole config of its new zone was rehearsed.
	h.host.HasOmission = h.host.HasOmission || previous.Service == service && previous.Zone != "" && previous.Zone != h.host.Zone && b.view.HasVersion3()
	isJoining := previous.Revision == 0 || previous.Service != service
	if isJoining {
		h.startJoin(&previous)
	}
	h.desired = b.getResolver(service).ResolveAgent(&h.host)
	h.verifyService()
	h.updateExclusion(&previous, isJoining, needsSecret)
	return h
}

// listWatchedKeys returns the sorted keys whose values the host must report.
func (h *reconciler) listWatchedKeys() []string {
	keys := slices.AppendSeq(h.desired.listKeys(&h.host), maps.Keys(h.desired.expected))
	for _, layer := range h.config.Layers {
		if !layer.IsLocked && !layer.HasHost(h.host.Name) {
			continue
		}
		for _, setting := range layer.Settings {
			keys = append(keys, setting.Key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// leaveAbortedLayers takes a host that cannot report its values out of each aborted rollout whose keys it has never
// reported, and so was never permitted. It need then no longer report those keys, which may be the cause.
func (h *reconciler) leaveAbortedLayers() {
	for _, layer := range h.config.Layers {
		record, _ := h.view.GetRolloutHost(layer.Rollout, h.host.Name)
		hasReportedKeys := !slices.ContainsFunc(layer.Settings, func(setting Setting) bool {
			_, isKnown := h.host.Keys[setting.Key]
			return !isKnown
		})
		if !layer.IsLocked && layer.HasHost(h.host.Name) && !record.IsReverse && !hasReportedKeys && record.Status != HostConfirmed {
			h.addReport(h.getRollout(layer.Rollout), record, Report{})
			h.isBehind = true
		}
	}
}

// reconcileLayer reports the host's state in the layer's rollout, and records what a stage of that rollout has to write.
func (h *reconciler) reconcileLayer(layer *Layer) {
	record, hasRecord := h.view.GetRolloutHost(layer.Rollout, h.host.Name)
	if !hasRecord || record.Service != h.host.Service || !record.IsReverse && !layer.HasHost(h.host.Name) {
		return
	}
	var stagedKeys, lackingKeys []string
	r, hasDrifted := h.getRollout(layer.Rollout), false
	for key, state := range h.host.Keys {
		desired, isPushed := h.desired.findSetting(key)
		isDecisive := func(setting Setting) bool {
			return ContainsKey(setting.Key, key) && setting.appliesToZone(h.host.Zone) && setting.Sequence >= desired.Sequence
		}
		holder := h.getRollout(state.Rollout)
		hasCatchUp := isPushed && !holder.IsReversing || holder.CanCatchUp() && holder.Sequence < r.Sequence
		switch {
		case !slices.ContainsFunc(layer.Settings, isDecisive):
			if !record.IsReverse || !layer.IsLocked || holder != r || state.HasDrifted {
				continue
			}
		case holder.Sequence > r.Sequence && (!layer.IsLocked || r.IsReversing && (!record.IsReverse || !r.IsRevertRehearsed || !h.isHalted(holder))):
			continue // The host has not lost this rollout's value: the revert of a later one restores it.
		case record.IsReverse && state.IsWriteLost:
			continue // A rollout after the backup has replaced this rollout's value.
		case record.IsReverse && h.hasIrreversibleImage(r):
			continue
		case record.IsReverse && holder != r && (!layer.IsLocked || hasCatchUp && !state.HasDrifted):
			continue // The host has nothing to give back, and gets the committed value in a catch-up.
		default:
			stagedKeys = append(stagedKeys, key)
		}
		if !h.desired.isHeld(&h.host, key) {
			lackingKeys, hasDrifted = append(lackingKeys, key), hasDrifted || state.HasDrifted
		}
	}
	// A rollout does not list a host again to undo an edit by hand, but the host is no evidence for its stage.
	isApplied := len(lackingKeys) == 0 || hasDrifted && record.Status == HostConfirmed
	h.addReport(r, record, Report{IsReverse: record.IsReverse, IsApplied: isApplied, HasDrifted: isApplied && hasDrifted && h.view.HasVersion3()})
	// This report takes the host out of an aborted rollout, and it may then lack the committed value.
	h.isBehind = h.isBehind || !isApplied && r.HasEnded() && !record.IsReverse
	if r.IsReversing && layer.IsLocked && (!record.IsReverse || !isApplied) {
		h.reverseWrites[r] = lackingKeys
	}
	if !isApplied && !record.IsReverse {
		h.forwardWrites[r] = lackingKeys
		return
	}
	for _, key := range stagedKeys {
		h.isStaged[key] = true
	}
}

func (h *reconciler) resolveBase() DesiredConfig {
	if len(h.forwardWrites) == 0 {
		return h.desired
	}
	resolver := *h.getResolver(h.host.Service)
	resolver.config.Layers = slices.DeleteFunc(slices.Clone(h.config.Layers), func(layer Layer) bool {
		r := h.getRollout(layer.Rollout)
		_, isLacking := h.forwardWrites[r]
		// Such a stage hides that the host has lost an aborted rollout's value.
		isLost := func(setting Setting) bool {
			return setting.appliesToZone(h.host.Zone) && h.getRollout(h.host.Keys[setting.Key].Rollout).Sequence < r.Sequence && !h.desired.isHeld(&h.host, setting.Key)
		}
		return isLacking || layer.Rollout != "" && !layer.IsLocked && slices.ContainsFunc(layer.Settings, isLost)
	})
	return resolver.ResolveAgent(&h.host)
}

func (h *reconciler) addReport(r *Rollout, record HostRecord, report Report) {
	report.Rollout, report.IsUnhealthy = r.ID, h.request.GetUnhealthy()
	if _, isChanged := ApplyReport(r, record, report); isChanged || report.RemovesDepartedHost(r, record) || report.ExtendsCatchUp(r) {
		h.reports = append(h.reports, report)
	}
}

// permitGroup permits settings in the stages of those members of group that list the host. The permit names each member, so that any halt stops it.
func (h *reconciler) permitGroup(group []*Rollout, settings map[string]Setting) {
	for _, r := range group {
		stage := h.describeStage(r, h.request)
		stage.Merged = !h.isListed(r)
		h.addPermitStage(stage)
	}
	for key, setting := range settings {
		h.permitSetting(key, setting, setting.Rollout)
	}
}

func (h *reconciler) addPermitStage(stage *twinv1.PermitStage) {
	if h.permit == nil {
		h.permit = &twinv1.Permit{Values: map[string]string{}}
	}
	isSameRollout := func(other *twinv1.PermitStage) bool { return other.GetRollout() == stage.GetRollout() }
	if !slices.ContainsFunc(h.permit.GetStages(), isSameRollout) {
		h.permit.Stages = append(h.permit.Stages, stage)
	}
}

// permitSetting adds the value of setting to the permit, for a stage of the rollout with stagingID. The zero setting stands for the host's own value.
func (h *reconciler) permitSetting(key string, setting Setting, stagingID string) {
	state := h.host.Keys[key]
	if state.IsWriteLost && setting.Sequence > 0 {
		state.Lost = h.saveLostValue(key, state, setting)
	}
	setting = state.Lost.replaceSetting(key, setting)
	h.permitsSecret = h.permitsSecret || setting.Value != "" && isSecretSetting(&h.recording.Config, setting)
	if setting.Key == "" {
		setting = Setting{Value: state.Original}
	}
	if h.view.HasVersion3() {
		state.Transition = Transition{From: state.Rollout, To: setting.Rollout}
	}
	// Until the host has taken a value back, the key belongs to the rollout of that value.
	if setting.Sequence > h.getRollout(state.Rollout).Sequence {
		state.Rollout, state.Fallbacks = setting.Rollout, h.addFallback(key, setting, stagingID)
	}
	state.Permitted = h.host.selectPart(key, setting.Value).computeFingerprint()
	h.host.Keys[key], h.permit.Values[key] = state, string(setting.Value)
}

// completePermit adds the values without which the agent's write would change the part of a key that is not permitted.
// The agent writes a mapping before its members.
func (h *reconciler) completePermit() {
	values := h.permit.GetValues()
	if len(values) == 0 {
		return
	}
	keys := slices.Sorted(maps.Keys(h.host.Keys))
	for _, key := range keys {
		// Removing the last member would remove a mapping that should be empty.
		if desired := h.desired.getValue(&h.host, key); desired.isEmptyMapping() && h.desired.isHeld(&h.host, key) && removesMember(values, key) {
			values[key] = string(desired)
		}
	}
	for _, key := range keys {
		parent, isOverwritten := key, false
		for found := true; found && !isOverwritten; {
			if _, isOverwritten = values[parent]; !isOverwritten {
				parent, found = h.host.findParentKey(parent)
			}
		}
		if !isOverwritten || parent == key {
			continue
		}
		if held := h.decodeHeldValue(key); held.part != h.host.selectPart(key, Value(values[parent]).getMember(parent, key)) {
			state := h.host.Keys[key]
			state.Permitted = state.Held
			h.host.Keys[key], values[key] = state, string(held.text)
		}
	}
}

func removesMember(values map[string]string, parent string) bool {
	for key, value := range values {
		if value == "" && ContainsKey(parent, key) {
			return true
		}
	}
	return false
}
