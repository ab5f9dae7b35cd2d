package rollout

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// HostConfig is the ledger's record of what one host holds.
type HostConfig struct {
	Member
	// Revision counts the updates of this record.
	Revision uint64 `json:"revision"`
	// Instance and RequestID identify the request of the last update, so that an older one is ignored.
	Instance  string `json:"instance,omitempty"`
	RequestID uint64 `json:"request_id,omitempty"`
	// HasOpenPermit is true if that request got a permit, which the host may have applied since.
	HasOpenPermit bool `json:"open_permit,omitempty"`
	// JoinRevision is one more than the committed config's revision when the host joined its service.
	// It is zero once the host has had that config.
	JoinRevision uint64              `json:"join_revision,omitempty"`
	Keys         map[string]KeyState `json:"keys,omitempty"`
	// CatchUpRollout is the ended rollout through whose stages the host caught up last.
	CatchUpRollout string `json:"catch_up_rollout,omitempty"`
	// IsController is true for the agent of a service's live controllers, which no stage lists.
	IsController bool `json:"controller,omitempty"`
	// Error says why the agent cannot read or write its file.
	Error string `json:"error,omitempty"`
}

// KeyState is the state of one key on one host. A key that no rollout touched and that has not drifted has none.
type KeyState struct {
	// Original is the host's own value, to which it returns if no rollout gives it one.
	Original Value `json:"original,omitempty"`
	// Held and Permitted are the fingerprints of the value in the file, and of one that the host may have written since.
	Held      string `json:"held"`
	Permitted string `json:"permitted,omitempty"`
	// Rollout last gave the host a value for the key.
	Rollout string `json:"rollout,omitempty"`
	// HasDrifted is true if no permit explains the value in the file, which is then DriftValue.
	HasDrifted bool  `json:"drifted,omitempty"`
	DriftValue Value `json:"drift_value,omitempty"`
}

// HasValueOf reports whether the host holds a value of a rollout, or had a permit for one.
func (h *HostConfig) HasValueOf(rolloutID string) bool {
	for _, state := range h.Keys {
		if state.Rollout == rolloutID {
			return true
		}
	}
	return false
}

// HasDrift reports whether any key had drifted in the host's last report.
func (h *HostConfig) HasDrift() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(h.Keys)), func(state KeyState) bool { return state.HasDrifted })
}

// HostUpdate replaces a host's record if that has the previous revision, and then applies Reports.
type HostUpdate struct {
	Config  HostConfig `json:"config"`
	Reports []Report   `json:"reports,omitempty"`
}

// DesiredConfig is what one host should hold.
type DesiredConfig struct {
	// pushed holds the settings that its agent writes, by key.
	pushed map[string]Setting
	// expected holds the values that other keys have, unless the file lacks them.
	expected map[string]Value
}

// HostResolver computes the desired config of one service's hosts.
type HostResolver struct {
	fleet    *spec.FleetConfig
	config   ServiceConfig
	compared map[string]Value
}

// NewHostResolver returns the resolver of a service that has config on top of fleet.yaml.
func NewHostResolver(recording *Recording, service string, config ServiceConfig) *HostResolver {
	fleet := &recording.Config
	return &HostResolver{fleet, config.SelectEffective(fleet, recording.Zones, service), listComparedValues(fleet, service)}
}

// ResolveHost returns the desired config of member.
func (r *HostResolver) ResolveHost(member Member) DesiredConfig {
	desired := DesiredConfig{pushed: r.config.ResolveHost(member.Name, member.Zone), expected: r.compared}
	for key, setting := range desired.pushed {
		if setting.Corrects == nil {
			continue
		}
		delete(desired.pushed, key)
		if _, isCompared := desired.expected[key]; isCompared {
			desired.expected = maps.Clone(desired.expected)
			desired.expected[key] = setting.Value
		}
	}
	return desired
}

// ResolveAgent is ResolveHost for a record that may be that of a controller's agent, which gets no secret
// of the service's hosts.
func (r *HostResolver) ResolveAgent(host *HostConfig) DesiredConfig {
	desired := r.ResolveHost(host.Member)
	if host.IsController {
		maps.DeleteFunc(desired.pushed, func(key string, setting Setting) bool {
			isSecret := setting.IsSecret || setting.Value != "" && r.fleet.IsSecretValue(key, setting.Value.Decode())
			return isSecret && !spec.IsControllerKey(key)
		})
	}
	return desired
}

// ListSettings returns the pushed settings, in any order.
func (d *DesiredConfig) ListSettings() []Setting { return slices.Collect(maps.Values(d.pushed)) }

// GetSetting returns the setting that a key with the given state should have.
func (d *DesiredConfig) GetSetting(key string, state KeyState) Setting {
	if setting, isPushed := d.pushed[key]; isPushed {
		return setting
	}
	return Setting{Key: key, Value: cmp.Or(d.expected[key], state.Original)}
}

// getValue returns the value that the agent should give to a key with the given state.
func (d *DesiredConfig) getValue(key string, state KeyState) Value {
	if setting, isPushed := d.pushed[key]; isPushed {
		return setting.Value
	}
	if d.isOverridden(key) {
		return ""
	}
	return state.Original
}

// isOverridden reports whether a rollout replaced or removed a mapping of which key is a member.
func (d *DesiredConfig) isOverridden(key string) bool {
	_, isPushed := d.pushed[key]
	_, hasParent := findParent(d.pushed, key)
	return hasParent && !isPushed
}

// isHeld reports whether the agent has nothing to write for a key.
func (d *DesiredConfig) isHeld(key string, state KeyState) bool {
	return state.Held == d.getValue(key, state).computeFingerprint() || d.isOverridden(key)
}

// hasDrifted is KeyState.HasDrifted, unless the desired config has since taken the host's value.
func (d *DesiredConfig) hasDrifted(key string, state KeyState) bool {
	if setting, isPushed := d.pushed[key]; isPushed {
		return state.HasDrifted && state.DriftValue != setting.Value
	}
	expected, isCompared := d.expected[key]
	return state.HasDrifted && (!isCompared || state.DriftValue != expected)
}

// CompareHost returns the sorted keys in which host has drifted, and those in which it is behind.
func (d *DesiredConfig) CompareHost(host *HostConfig) (drifted, behind []string) {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(d.pushed)), maps.Keys(host.Keys))
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		if d.hasDrifted(key, host.Keys[key]) {
			drifted = append(drifted, key)
		} else if !d.isHeld(key, host.Keys[key]) {
			behind = append(behind, key)
		}
	}
	return drifted, behind
}

// MayLackValues reports whether host is behind in one of keys, or had a permit for another value than the
// desired one and has not reported since.
func (d *DesiredConfig) MayLackValues(host *HostConfig, keys []string) bool {
	return slices.ContainsFunc(keys, func(key string) bool {
		state, hasState := host.Keys[key]
		if _, isPushed := d.pushed[key]; !isPushed && !hasState || d.hasDrifted(key, state) {
			return false
		}
		permitted := state
		permitted.Held = cmp.Or(state.Permitted, state.Held)
		return !d.isHeld(key, state) || host.HasOpenPermit && !d.isHeld(key, permitted)
	})
}

// heldValue is an agent's report of one key.
type heldValue struct {
	value Value
	// isWritten is true if the agent's disk records a write of the key. The next two fields need it.
	isWritten bool
	// isEdited is true if value is not what the agent wrote last.
	isEdited bool
	original Value
}

// decodeHeldValue converts the report of key. Until it is restored, a pushed mapping whose members other
// rollouts changed counts as holding what the agent wrote, because those members are compared by themselves.
func (d *DesiredConfig) decodeHeldValue(key string, previous KeyState, reports map[string]*twinv1.HeldValue) heldValue {
	report := reports[key]
	held := heldValue{value: normalizeValue(report.GetValue())}
	if report == nil || report.Written == nil {
		return held
	}
	written := normalizeValue(report.GetWritten())
	if _, isPushed := d.pushed[key]; written != held.value && (isPushed || previous.Held != "" && !d.isHeld(key, previous)) {
		for member := range reports {
			if member != key && ContainsKey(key, member) {
				held.value = written
			}
		}
	}
	held.isWritten, held.isEdited, held.original = true, written != held.value, normalizeValue(report.GetOriginal())
	return held
}

// observeKey returns the state of a key after a report. previous is zero if the key has no state, and
// isNewInstance is true in the first report of an agent process.
func (d *DesiredConfig) observeKey(key string, previous KeyState, held heldValue, isNewInstance bool) KeyState {
	setting, isPushed := d.pushed[key]
	state := previous
	state.Held = held.value.computeFingerprint()
	if previous.Held == "" {
		state.Original = selectOriginal(held, setting, isPushed)
	}
	switch {
	case d.isHeld(key, state) || state.Held == previous.Permitted:
		state.HasDrifted = false
	case state.Held == previous.Held:
	case isPushed && !held.isWritten && (isNewInstance || previous.Held == ""):
		// The host is new, was reimaged, or has not had the value yet.
		state = KeyState{Original: held.value, Held: state.Held}
	case !isPushed && (!held.isWritten || held.isEdited):
		// No rollout owns the key, so whoever manages the host may change it.
		state = KeyState{Original: held.value, Held: state.Held}
	default:
		// Someone edited a pushed value, or the agent wrote one that a restored ledger does not know.
		state.HasDrifted = true
	}
	if state.Held == state.Permitted {
		state.Permitted = ""
	}
	if isPushed && held.value == setting.Value {
		state.Rollout = setting.Rollout
	}
	if expected := d.expected[key]; !isPushed && expected != "" && held.value != "" && !d.isOverridden(key) {
		state.HasDrifted = state.HasDrifted || held.value == state.Original && held.value != expected
	}
	state.DriftValue = ""
	if state.HasDrifted {
		state.DriftValue = held.value
	}
	return state
}

// selectOriginal returns a host's own value of a key that it reports for the first time.
func selectOriginal(held heldValue, setting Setting, isPushed bool) Value {
	switch {
	case held.isWritten:
		return held.original
	case isPushed && held.value == setting.Value && setting.Old != "" && setting.Old != NewValue(spec.RedactedValue):
		// The host's image already has the pushed value, which a revert must still remove. The old value of
		// an adopted secret is a placeholder, which no host may get.
		return setting.Old
	}
	return held.value
}

// findMemberOriginal returns the original value of key from that of a mapping which a rollout has replaced.
func findMemberOriginal(states map[string]KeyState, key string) (Value, bool) {
	for index := range len(key) {
		parent, found := states[key[:index]]
		if !found || key[index] != '.' || parent.Held == parent.Original.computeFingerprint() {
			continue
		}
		value := json.RawMessage(parent.Original)
		for name := range strings.SplitSeq(key[index+1:], ".") {
			var members map[string]json.RawMessage
			_ = json.Unmarshal(value, &members) // Any other value has no members.
			value = members[name]
		}
		return Value(value), true
	}
	return "", false
}
