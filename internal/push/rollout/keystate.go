package rollout

import (
	"maps"
	"math"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// heldValue is an agent's report of one key.
type heldValue struct {
	// text is the value as the file has it, and part is its HostConfig.selectPart.
	text, part Value
	// isWritten is true if the agent's disk records a write of the key. The next three fields need it.
	isWritten bool
	// isEdited is true if part is not what the agent wrote last, and isOriginal if it is what the agent first overwrote.
	isEdited, isOriginal bool
	original             Value
}

func (h *reconciler) decodeHeldValue(key string) heldValue {
	report := h.request.GetHeld()[key]
	held := heldValue{text: Value(report.GetValue()), original: Value(report.GetOriginal()), isWritten: report != nil && report.Written != nil}
	held.part = h.host.selectPart(key, held.text)
	if held.isWritten {
		held.isEdited = held.part != h.host.selectPart(key, Value(report.GetWritten()))
		held.isOriginal = held.part == h.host.selectPart(key, held.original)
	}
	return held
}

// observeKeys gives a state to every key in watched, and to every key that the agent has written. The known keys are
// compared first, because a new member takes its part out of theirs.
func (h *reconciler) observeKeys(previous *HostConfig, watched []string) {
	h.host.Instance = h.request.GetInstance()
	h.updateFingerprints()
	for key := range previous.Keys {
		h.host.Keys[key] = h.selectOriginal(key, h.verifyOriginal(key, h.host.Keys[key]))
		h.host.Keys[key] = h.finishTransition(key, h.host.Keys[key], previous.Keys[key])
		h.host.Keys[key] = h.observeKnownKey(key, previous)
	}
	var newKeys []string
	for key, report := range h.request.GetHeld() {
		_, isWatched := slices.BinarySearch(watched, key)
		if _, isKnown := previous.Keys[key]; !isKnown && (isWatched || report != nil && report.Written != nil) {
			newKeys, h.host.Keys[key] = append(newKeys, key), KeyState{}
		}
	}
	slices.Sort(newKeys)
	for _, key := range newKeys {
		h.host.Keys[key] = h.observeNewKey(key, previous)
	}
	if len(newKeys) > 0 {
		h.updateFingerprints()
	}
	h.updateLostValues(newKeys)
	for key, state := range h.host.Keys {
		h.storeState(key, state)
	}
	h.releaseLostValues()
	h.keepPartlyReplacedRollouts()
	h.keepIrreversibleImages()
}

func (h *reconciler) updateFingerprints() {
	for key, state := range h.host.Keys {
		state.Held = h.host.selectPart(key, Value(h.request.GetHeld()[key].GetValue())).computeFingerprint()
		h.host.Keys[key] = state
	}
}

// finishTransition attributes a key to the rollout whose value the last permit has left in it.
func (h *reconciler) finishTransition(key string, state, previous KeyState) KeyState {
	switch {
	case state.Transition == Transition{}:
		return state
	case state.Held == state.Permitted:
		state.Rollout = state.Transition.To
	case state.Held == previous.Held || !h.hasWrittenValue(key, state.Permitted):
		state.Rollout = state.Transition.From
	}
	state.Transition, state.Fallbacks = Transition{}, h.selectFallbacks(state.Fallbacks, h.getRollout(state.Rollout).Sequence)
	return state
}

// observeKnownKey attributes a change of a key's value to a permit, to the host's owner, or to drift.
func (h *reconciler) observeKnownKey(key string, previous *HostConfig) KeyState {
	state := h.host.Keys[key]
	isReimaged := previous.Instance != h.host.Instance && !h.hasWritten(key) && !h.request.GetHeld()[key].GetChanged()
	if isReimaged && h.host.JoinRevision != 0 && state.Rollout == "" {
		// The host was reimaged for another service, so an equal value says nothing about its previous file.
		image := h.observeImage(key, h.decodeHeldValue(key))
		image.Held = state.Held
		return image
	}
	setting, isPushed := h.desired.findSetting(key)
	isUnchanged, isHeld := state.Held == previous.Keys[key].Held, h.desired.isHeld(&h.host, key)
	if isUnchanged && isHeld && !state.HasDrifted && h.getRollout(setting.Rollout).Sequence > h.getRollout(state.Rollout).Sequence {
		// A rollout has set the value that the host had, which skips the missed ones without a write.
		state.Fallbacks = h.addFallback(key, setting, setting.Rollout)
	}
	if !isUnchanged {
		isWriteLost := h.isWriteLost(key, KeyState{Held: state.Held, Permitted: state.Permitted})
		if isWriteLost && state.IsWriteLost {
			state.Lost = h.recoverLostValue(key, state)
		}
		// A lost write can have the value of a later rollout, whose revert must keep it.
		state.IsWriteLost, state.RestoreHaltCount = isHeld && isWriteLost, 0
	}
	if isUnchanged || isHeld {
		return state
	}
	held := h.decodeHeldValue(key)
	mayHaveApplied := previous.HasOpenPermit && (state.Held == state.Permitted || h.hasWrittenValue(key, state.Permitted))
	isManaged := state.Rollout != "" || slices.Contains(h.desired.fixed, key) || isPushed && (mayHaveApplied || h.desired.isHeld(previous, key))
	// Only a restored ledger lacks the permit of a write.
	isUnknownWrite := held.isWritten && !held.isEdited && !held.isOriginal && state.Held != state.Permitted
	switch {
	case isManaged && previous.HasOpenPermit && state.Held == state.Permitted:
		state.HasDrifted = false
	case isReimaged && h.findImageRollout(key, held) != "":
		state = KeyState{Original: state.Original, Image: state.Image, Held: state.Held, Rollout: h.findImageRollout(key, held)}
	case isReimaged || !isManaged && !isUnknownWrite:
		if held.part != h.host.selectPart(key, state.Original) {
			state.Image = ImageValue{}
		}
		state = KeyState{Original: held.text, Image: state.Image, Held: state.Held, Permitted: state.Permitted}
	default:
		state.HasDrifted = true
	}
	return state
}

// findImageRollout returns the completed rollout whose value of a known key the host's image has, or "" if the value is its own.
func (h *reconciler) findImageRollout(key string, held heldValue) string {
	if held.part == h.host.selectPart(key, h.host.Keys[key].Original) {
		return ""
	}
	for setting, found := h.findEarlierSetting(key, math.MaxUint64); found; setting, found = h.findEarlierSetting(key, setting.Sequence-1) {
		if h.host.selectPart(key, setting.Value) == held.part {
			return setting.Rollout
		}
	}
	return ""
}

// hasWritten reports whether the agent's disk records a write of key, or of a mapping that contains it.
func (h *reconciler) hasWritten(key string) bool {
	for found := true; found; key, found = h.host.findParentKey(key) {
		if h.decodeHeldValue(key).isWritten {
			return true
		}
	}
	return false
}

// hasWrittenValue reports whether the agent's last write of key, or of a mapping that contains it, gave key the value with fingerprint.
func (h *reconciler) hasWrittenValue(key, fingerprint string) bool {
	for parent, found := key, true; found; parent, found = h.host.findParentKey(parent) {
		report := h.request.GetHeld()[parent]
		if report != nil && report.Written != nil && fingerprint == h.host.selectPart(key, Value(report.GetWritten()).getMember(parent, key)).computeFingerprint() {
			return true
		}
	}
	return false
}

// observeNewKey returns the first state of a key, without its fingerprint. The keys that contain it have theirs.
func (h *reconciler) observeNewKey(key string, previous *HostConfig) KeyState {
	held := h.decodeHeldValue(key)
	setting, isPushed := h.desired.findSetting(key)
	if parentKey, found := h.host.findParentKey(key); found {
		parent := h.host.Keys[parentKey]
		original := parent.Original.getMember(parentKey, key)
		isOverwritten := normalizeValue(string(original)) != normalizeValue(string(h.decodeHeldValue(parentKey).text.getMember(parentKey, key)))
		_, isKnown := previous.Keys[parentKey]
		// A joining host takes the original of a removed mapping from the other hosts, where it includes the members that were pushed before.
		isPushedEarlier := !isKnown && isPushed && h.host.JoinRevision != 0 && !h.hasWritten(key) && len(h.listSettingHistory(setting)) > 1
		if isOverwritten && (isKnown || held.original == "") && !isPushedEarlier {
			return KeyState{Original: original, Rollout: parent.Rollout, HasDrifted: parent.HasDrifted, IsWriteLost: parent.IsWriteLost, RestoreHaltCount: parent.RestoreHaltCount}
		}
	}
	switch {
	case held.isWritten && (isPushed || !held.isEdited):
		// The agent may have written the original in a revert that came after the backup.
		isUnknownRevert := isPushed && !held.isEdited && h.view.IsRestored()
		return KeyState{Original: held.original, Rollout: setting.Rollout, HasDrifted: !held.isOriginal || isUnknownRevert}
	case !held.isWritten && h.host.JoinRevision != 0:
		return h.observeImage(key, held)
	}
	return KeyState{Original: held.text}
}

// observeImage is observeNewKey for a joining host, whose image may have a pushed value that a revert must still remove.
func (h *reconciler) observeImage(key string, held heldValue) KeyState {
	var history []Setting
	if setting, isPushed := h.desired.findSetting(key); isPushed && setting.CommitRevision != 0 && setting.CommitRevision < h.host.JoinRevision {
		history = h.listSettingHistory(setting)
	}
	for _, layer := range h.config.Layers {
		setting, found := h.findSettingIn(layer.Settings, key)
		if found && layer.IsLocked && len(layer.Hosts) > 0 && !h.host.IsController && setting.Value == held.part && (held.part != "" || len(history) == 0 && h.hasImageOf(&layer)) {
			history = slices.Insert(history, 0, setting)
		}
	}
	index := slices.IndexFunc(history, func(setting Setting) bool { return h.host.selectPart(key, setting.Value) == held.part })
	if index < 0 {
		return KeyState{Original: held.text}
	}
	oldest, given := history[len(history)-1], GetGivenValue(&h.recording.Config, h.host.Service, key)
	isExported := func(setting Setting) bool {
		return setting.CommitRevision != 0 && !setting.IsSecret && EqualValues(key, setting.Value, given)
	}
	if !EqualValues(key, given, oldest.Old) && slices.ContainsFunc(history, isExported) && len(h.listOverwrittenValues(oldest.Rollout, key)) > 0 {
		given = "" // An export says nothing about the value before the rollouts.
	}
	state := KeyState{Original: oldest.Old, Rollout: history[index].Rollout}
	switch {
	case oldest.IsSecret || oldest.IsOldUnknown || slices.Contains([]Value{oldest.Old, given}, NewValue(spec.RedactedValue)):
		// The old value is unknown, or a placeholder that no host may get.
		state.Original = held.text
	case given == "" && spec.IsBuiltInKey(key) && !h.host.IsController:
		// The old value is the model's default, which no file had.
		state.Original = ""
	case oldest.Old == "" && oldest.Value == "" && !spec.IsBuiltInKey(key):
		// The removal of a mapping has no old values of its members.
		state.Original = given
	}
	// No snapshot has the old value of a secret, or of a key that fleet.yaml does not state. Only the files that the rollout overwrote show it.
	if !oldest.IsOldUnknown && !h.host.IsController && (oldest.IsSecret || given == "" && (oldest.Old == "" || spec.IsBuiltInKey(key))) {
		originals := h.listOverwrittenValues(oldest.Rollout, key)
		// The secret of a single host may be its own credential.
		if len(originals) > 1 || len(originals) == 1 && !oldest.IsSecret {
			state.Original = findMajority(originals, held.text)
		}
		var sharedSecret Value
		if h.view.HasVersion3() && state.Original != "" && state.Original != held.text &&
			isSecretSetting(&h.recording.Config, Setting{Key: key, Value: state.Original, IsSecret: oldest.IsSecret}) {
			if sharedSecret = state.Original; h.host.IsServiceUnverified {
				state.Original = held.text
			}
		}
		isHeld := func(original Value) bool { return h.host.selectPart(key, original) == held.part }
		if isHeld(state.Original) && len(originals) > 0 && !slices.ContainsFunc(originals, isHeld) && h.view.HasVersion3() {
			state.Image = ImageValue{IsPushed: true, IsSecret: history[index].IsSecret}
		}
		state.Image.SharedSecret = sharedSecret
	} else if state.Original != held.text && !h.host.IsController && findMajority(h.listOverwrittenValues(oldest.Rollout, key), state.Original) == "" {
		state.Original = "" // fleet.yaml states a value that the files leave to the application's default.
	}
	return state
}

// listOverwrittenValues returns the own values of key on the first hosts that a rollout listed in the host's service.
func (h *reconciler) listOverwrittenValues(rolloutID, key string) (originals []Value) {
	const maxHostCount, maxStageCount = 15, 15
	isRead := map[string]bool{}
	for stage := range min(h.getRollout(rolloutID).ForwardStageCount, maxStageCount) {
		for _, name := range h.view.ListStageHosts(rolloutID, stage) {
			if isRead[name] || h.recording.isMachineElsewhere(name, h.host.Service) {
				continue
			}
			isRead[name] = true
			other, _ := h.view.GetHostConfig(name)
			if state, found := other.Keys[key]; found && !state.Image.IsPushed && other.Service == h.host.Service && name != h.host.Name {
				if originals = append(originals, state.Original); len(originals) == maxHostCount {
					return originals
				}
			}
		}
	}
	return originals
}

// findMajority returns the value of over half of values, or else defaultValue.
func findMajority(values []Value, defaultValue Value) Value {
	counts := map[Value]int{}
	for _, value := range values {
		normalized := normalizeValue(string(value))
		if counts[normalized]++; 2*counts[normalized] > len(values) {
			return value
		}
	}
	return defaultValue
}

// listSettingHistory returns a committed setting, and then those that it and its predecessors replaced.
func (h *reconciler) listSettingHistory(setting Setting) []Setting {
	history := []Setting{setting}
	for {
		replaced, found := h.findSettingIn(h.view.ListReplacedSettings(setting.Rollout, h.host.Service), setting.Key)
		if !found || replaced.Sequence >= setting.Sequence {
			return history
		}
		history, setting = append(history, replaced), replaced
	}
}

// findSettingIn is DesiredConfig.findSetting for a host that has only settings.
func (h *reconciler) findSettingIn(settings []Setting, key string) (Setting, bool) {
	resolver := HostResolver{config: ServiceConfig{Committed: settings}}
	desired := resolver.ResolveHost(h.host.Member)
	return desired.findSetting(key)
}

// storeState stores the state of a key, with the owner and the drift that follow from the desired config.
func (h *reconciler) storeState(key string, state KeyState) {
	held := h.decodeHeldValue(key)
	setting, isPushed := h.desired.findSetting(key)
	if expected, isCompared := h.desired.expected[key]; state.HasDrifted && !isPushed && isCompared && held.part == expected {
		state.Original = held.text
	}
	h.host.Keys[key] = state
	// fleet.yaml may have been corrected, and the key pushed, since the last report.
	state.HasDrifted = state.HasDrifted && (setting.Rollout == "" || held.isWritten || !h.desired.isOwnValueStated(&h.host, key))
	isWriteLost := false
	if h.desired.isHeld(&h.host, key) {
		if (state.HasDrifted || state.IsWriteLost) && h.followsLostWrite(h.getRollout(setting.Rollout), state) && h.isWriteLost(key, state) {
			state.Lost = h.saveLostValue(key, state, setting)
		}
		state.HasDrifted, state.Rollout = h.desired.hasDrifted(&h.host, key), setting.Rollout
		if !isPushed && held.part != "" {
			state.Original = held.text // It has the current order of the members.
		}
		state.Fallbacks = h.selectFallbacks(state.Fallbacks, setting.Sequence)
	} else if state.HasDrifted && (state.IsWriteLost || h.hasWrittenValue(key, held.part.computeFingerprint())) {
		isWriteLost = h.isWriteLost(key, state)
		state = h.attributeUnknownWrite(key, held, state, isWriteLost)
		if writtenAt := h.request.GetHeld()[key].GetWrittenUnixMs(); writtenAt > state.EditedUnixMilli && !held.isEdited && h.view.HasVersion3() {
			state.EditedUnixMilli = writtenAt
		}
	}
	state.DriftValue, state.IsWriteLost = "", isWriteLost && state.HasDrifted
	if state.IsWriteLost {
		state.RestoreHaltCount = h.getRestoreHaltCount(state)
	} else {
		state.RestoreHaltCount = 0
	}
	if state.HasDrifted {
		state.DriftValue = held.part
	}
	h.host.Keys[key] = state
}

// attributeUnknownWrite finds the unfinished or reverted rollout whose value the agent wrote in a stage that a restored ledger lacks.
// The value is drift until that rollout lists the host, or is reverted: a catch-up stage of the revert then takes it back.
func (h *reconciler) attributeUnknownWrite(key string, held heldValue, state KeyState, isWriteLost bool) KeyState {
	hasHeldValue := func(settings []Setting) bool {
		setting, found := h.findSettingIn(settings, key)
		return found && h.host.selectPart(key, setting.Value) == held.part
	}
	// Version 1 stored no HostConfig, so only the rollout's record shows that an absent host has its value.
	for _, id := range h.listMigratedReverts() {
		if record, found := h.view.GetRolloutHost(id, h.host.Name); found && record.NeedsStage(true) && hasHeldValue(h.view.ListRolloutSettings(id, h.host.Service)) {
			state.Rollout = id
		}
	}
	for _, id := range slices.Backward(h.listRevertsAfterRestore()) {
		if hasHeldValue(h.view.ListRolloutSettings(id, h.host.Service)) {
			state.Rollout = id
		}
	}
	for _, layer := range h.config.Layers {
		if layer.IsLocked && !layer.HasHost(h.host.Name) && hasHeldValue(layer.Settings) && (!isWriteLost || !h.followsLostWrite(h.getRollout(layer.Rollout), state)) {
			state.Rollout = layer.Rollout
		}
	}
	desired, _ := h.desired.findSetting(key)
	if r := h.getRollout(state.Rollout); r.IsReversing && r.Sequence > desired.Sequence {
		// Any other value is that of a rollout after the backup, which the revert leaves in place.
		if state.HasDrifted = isWriteLost && (h.followsLostWrite(r, state) || !hasHeldValue(h.view.ListRolloutSettings(r.ID, h.host.Service))); state.HasDrifted {
			state.Rollout = desired.Rollout
		}
	}
	return state
}

// removeUnusedStates removes the states that the next report would reproduce, and from which no reader derives drift.
func (h *reconciler) removeUnusedStates() {
	for _, key := range slices.Sorted(maps.Keys(h.host.Keys)) {
		state := h.host.Keys[key]
		_, isPushed := h.desired.pushed[key]
		_, isCompared := h.desired.expected[key]
		_, isMember := h.host.findParentKey(key)
		if !isPushed && !isCompared && !isMember && state.Rollout == "" && state.Permitted == "" && !state.HasDrifted && !h.hasWritten(key) {
			delete(h.host.Keys, key)
		}
	}
}
