package legacy

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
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
	// LackingKeys holds the sorted keys for which the host waits for a catch-up stage or a resume. It is empty before ledger version 3.
	LackingKeys []string `json:"lacking_keys,omitempty"`
	// HaltedKeys holds the sorted keys that a stage must replace on a stranded host. It is empty for any other, and before ledger version 3.
	HaltedKeys []string `json:"halted_keys,omitempty"`
	// HasOmission is true from a revert with Omissions for this host, or a change of its zone, until it has caught up. It is false before ledger version 3.
	HasOmission bool `json:"omission,omitempty"`
	// BlockedReverts holds the IDs of the unfinished reverts that wait until the host has got another, or can get a rehearsed config. It is empty before ledger version 3.
	BlockedReverts []string `json:"blocked_reverts,omitempty"`
	// IsController is true for the agent of a service's live controllers, which no stage lists.
	IsController bool `json:"controller,omitempty"`
	// IsServiceUnverified is true until a recording or the agent's certificate confirms Service. It is false for a host that joined before ledger version 3.
	IsServiceUnverified bool `json:"service_unverified,omitempty"`
	// IsJoinDeferred is true if the host has had ExclusionError ever since it named Service. It is false before ledger version 3.
	IsJoinDeferred bool `json:"join_deferred,omitempty"`
	// Error says why the agent cannot read or write its file, or is ExclusionError.
	Error string `json:"error,omitempty"`
}

// KeyState is the state of one key on one host. A key that no rollout touched and that fleet.yaml lacks has none.
// The state of a mapping does not cover the members that have their own.
type KeyState struct {
	// Original is the host's own value, as its file had it, to which it returns if no rollout gives it one.
	Original Value `json:"original,omitempty"`
	// IsOriginalUnknown is true if ledger version 2 may have assumed Original, and the agent has not confirmed it.
	// The host then returns to no value, which is drift if fleet.yaml states one.
	IsOriginalUnknown bool `json:"original_unknown,omitempty"`
	// Image is zero before ledger version 3.
	Image ImageValue `json:"image,omitzero"`
	// EditedUnixMilli is when the ledger saw the file change to Original or DriftValue, or zero, as always before ledger version 3.
	EditedUnixMilli int64 `json:"edited_unix_ms,omitempty"`
	// Held and Permitted are the fingerprints of the value in the file, and of the one in the last permit.
	Held      string `json:"held"`
	Permitted string `json:"permitted,omitempty"`
	// Rollout last gave the host a value for the key. It is empty once the host has its own value again.
	Rollout string `json:"rollout,omitempty"`
	// HasDrifted is true if no permit explains the value in the file, which is then DriftValue.
	HasDrifted bool  `json:"drifted,omitempty"`
	DriftValue Value `json:"drift_value,omitempty"`
	// IsWriteLost is true if the agent wrote DriftValue under a permit that a restore has discarded. It is false before ledger version 3.
	IsWriteLost bool `json:"write_lost,omitempty"`
	// RestoreHaltCount is the result of View.CountRestoreHalts when IsWriteLost became true, or 0.
	RestoreHaltCount int `json:"restore_halt_count,omitempty"`
	// Lost is the lost write that a rollout has overwritten. It is zero before ledger version 3.
	Lost LostValue `json:"lost,omitzero"`
	// IsSecret is true if the agent was told that the key is secret. It is false before ledger version 3.
	IsSecret bool `json:"secret,omitempty"`
	// Fallbacks is in rising order of Sequence. It is empty before ledger version 3.
	Fallbacks []Fallback `json:"fallbacks,omitempty"`
	// Transition belongs to the permit for the last request. It is zero before ledger version 3.
	Transition Transition `json:"transition,omitzero"`
}

// ImageValue describes KeyState.Original of a host that joined with a pushed value in its file.
type ImageValue struct {
	// IsPushed is true if no record shows the host's own value. Original is then the pushed one, which is drift once no rollout gives the host a value.
	IsPushed bool `json:"pushed,omitempty"`
	// IsSecret is true if that value is secret. The agent drops its own mark when a revert writes it back.
	IsSecret bool `json:"secret,omitempty"`
	// SharedSecret is the secret value that most other hosts had. It is Original only while the host's service is verified.
	SharedSecret Value `json:"shared_secret,omitempty"`
}

// Transition holds KeyState.Rollout for a host that has not applied a permit, and for one that has.
type Transition struct {
	From string `json:"from,omitempty"`
	To   string `json:"to,omitempty"`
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

// RecordEditTimes sets EditedUnixMilli of each key, for an update of previous at the given time.
func (h *HostConfig) RecordEditTimes(previous *HostConfig, unixMilli int64) {
	for key, state := range h.Keys {
		old, isKnown := previous.Keys[key]
		if state.HasDrifted && state.EditedUnixMilli > old.EditedUnixMilli {
			continue // The agent has reported the time of a write that a restore lost.
		}
		state.EditedUnixMilli = old.EditedUnixMilli
		if isKnown && old.Held != state.Held && (state.HasDrifted || normalizeValue(string(old.Original)) != normalizeValue(string(state.Original))) {
			state.EditedUnixMilli = unixMilli
		} else if old.HasDrifted && old.Held != state.Held && !previous.HasOpenPermit {
			state.EditedUnixMilli = 0 // The edit was undone.
		}
		h.Keys[key] = state
	}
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
	// required holds the keys of expected whose absence from the file is drift too.
	required []string
	// fixed holds the keys of expected whose value is unknown. A change of the value that a host has is drift.
	fixed []string
	// lost holds each KeyState.Lost of the host that is not zero.
	lost map[string]LostValue
}

// HostResolver computes the desired config of one service's hosts.
type HostResolver struct {
	fleet    *spec.FleetConfig
	config   ServiceConfig
	compared map[string]Value
}

// NewHostResolver returns the resolver of a service that has config on top of fleet.yaml.
func NewHostResolver(fleet *spec.FleetConfig, zones []snapshot.Zone, service string, config ServiceConfig) *HostResolver {
	return &HostResolver{fleet, config.SelectEffective(fleet, zones, service), listComparedValues(fleet, service)}
}

// ResolveHost returns the desired config of member.
func (r *HostResolver) ResolveHost(member Member) DesiredConfig {
	desired := DesiredConfig{pushed: r.config.ResolveHost(member.Name, member.Zone), expected: r.compared}
	for key, setting := range desired.pushed {
		if setting.Corrects == nil {
			continue
		}
		delete(desired.pushed, key)
		if r.fleet != nil && setting.LacksPublicValue(r.fleet) {
			desired.fixed = append(desired.fixed, key)
		}
		if setting.IsOldUnknown {
			desired.required = append(desired.required, key)
		}
		if _, isCompared := desired.expected[key]; isCompared || setting.IsOldUnknown {
			desired.expected = maps.Clone(desired.expected)
			desired.expected[key] = setting.Value
		}
	}
	return desired
}

// ResolveAgent is ResolveHost for a record that may be that of a controller's agent, which gets no secret
// of the service's hosts. It includes the host's lost values.
func (r *HostResolver) ResolveAgent(host *HostConfig) DesiredConfig {
	desired := r.ResolveHost(host.Member)
	desired.lost = host.listLostValues()
	if host.IsController {
		maps.DeleteFunc(desired.pushed, func(key string, setting Setting) bool {
			return isSecretSetting(r.fleet, setting) && !spec.IsControllerKey(key)
		})
	}
	return desired
}

func isSecretSetting(fleet *spec.FleetConfig, setting Setting) bool {
	return setting.IsSecret || setting.Value != "" && fleet.IsSecretValue(setting.Key, setting.Value.Decode())
}

// findSetting returns the pushed setting of key. It may follow from that of a mapping of which key is a member.
func (d *DesiredConfig) findSetting(key string) (setting Setting, isPushed bool) {
	if setting, isPushed = d.pushed[key]; !isPushed {
		if setting, isPushed = findParent(d.pushed, key); isPushed {
			setting.Key, setting.Value, setting.Old = key, setting.Value.getMember(setting.Key, key), ""
		}
	}
	setting = d.lost[key].replaceSetting(key, setting)
	return setting, setting.Key != ""
}

// GetSetting returns the setting that a key of host should have.
func (d *DesiredConfig) GetSetting(host *HostConfig, key string) Setting {
	setting, isPushed := d.findSetting(key)
	if !isPushed {
		setting = Setting{Key: key, Value: cmp.Or(d.expected[key], host.Keys[key].Original)}
	}
	setting.Value, setting.IsSecret = host.selectPart(key, setting.Value), setting.IsSecret || host.Keys[key].IsSecret || host.Keys[key].Image.IsSecret
	return setting
}

// getValue returns the value that the agent should give to a key of host, before it sets the members that have states.
func (d *DesiredConfig) getValue(host *HostConfig, key string) Value {
	if setting, isPushed := d.findSetting(key); isPushed {
		return setting.Value
	}
	return host.Keys[key].Original
}

// isHeld reports whether the agent has nothing to write for a key.
func (d *DesiredConfig) isHeld(host *HostConfig, key string) bool {
	held, desired := host.Keys[key].Held, host.selectPart(key, d.getValue(host, key))
	return held == desired.computeFingerprint() || desired.isEmptyMapping() && held == Value("").computeFingerprint() && host.hasMember(key)
}

// hasDrifted is KeyState.HasDrifted for the current desired config, which may have changed since the host's report.
func (d *DesiredConfig) hasDrifted(host *HostConfig, key string) bool {
	state := host.Keys[key]
	if _, isPushed := d.findSetting(key); isPushed {
		return state.HasDrifted && !d.isHeld(host, key)
	}
	expected, isCompared := d.expected[key]
	switch {
	case isCompared && state.Held == expected.computeFingerprint():
		return false
	case d.isHeld(host, key):
		return state.Image.IsPushed || expected != "" && (state.Held != Value("").computeFingerprint() || state.IsOriginalUnknown || slices.Contains(d.required, key))
	}
	return state.HasDrifted
}

// GetDriftValue returns the value of a key that CompareHost lists as drifted.
func (h *HostConfig) GetDriftValue(key string) Value {
	if state := h.Keys[key]; state.HasDrifted {
		return state.DriftValue
	}
	return h.selectPart(key, h.Keys[key].Original)
}

// listKeys returns the sorted keys that are pushed, or of which host has a state.
func (d *DesiredConfig) listKeys(host *HostConfig) []string {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(d.pushed)), maps.Keys(host.Keys))
	slices.Sort(keys)
	return slices.Compact(keys)
}

// CompareHost returns the sorted keys in which host has drifted, and those in which it is behind.
func (d *DesiredConfig) CompareHost(host *HostConfig) (drifted, behind []string) {
	for _, key := range d.listKeys(host) {
		if d.hasDrifted(host, key) {
			drifted = append(drifted, key)
		} else if !host.Keys[key].HasDrifted && !d.isHeld(host, key) {
			behind = append(behind, key)
		}
	}
	return drifted, behind
}
