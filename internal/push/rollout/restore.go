package rollout

import (
	"strings"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// RestoreHaltPrefix starts the IDs of the halts with which a restored ledger begins.
const RestoreHaltPrefix = "restore-"

// IsRestoreHalt reports whether halt comes from a ledger whose records of the hosts may be out of date.
func IsRestoreHalt(halt *twinv1.Halt) bool { return strings.HasPrefix(halt.GetId(), RestoreHaltPrefix) }

// LostValue is a lost write that a rollout has overwritten. The host returns to it instead of any earlier setting, and it is then drift again.
type LostValue struct {
	Value    Value `json:"value,omitempty"`
	IsSecret bool  `json:"secret,omitempty"`
	// Rollout and RestoreHaltCount are those of the KeyState before the overwrite.
	Rollout          string `json:"rollout,omitempty"`
	RestoreHaltCount int    `json:"restore_halt_count,omitempty"`
	// Sequence is that of the setting that overwrote Value.
	Sequence uint64 `json:"sequence"`
}

// replaceSetting gives the lost value to a setting of key that precedes the overwrite. The zero setting stands for the host's own value.
func (v LostValue) replaceSetting(key string, setting Setting) Setting {
	if setting.Sequence < v.Sequence {
		setting.Key, setting.Value, setting.IsSecret = key, v.Value, setting.IsSecret || v.IsSecret
	}
	return setting
}

func (h *HostConfig) listLostValues() (values map[string]LostValue) {
	for key, state := range h.Keys {
		if state.Lost.Sequence > 0 {
			if values == nil {
				values = map[string]LostValue{}
			}
			values[key] = state.Lost
		}
	}
	return values
}
