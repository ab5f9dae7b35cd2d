package spec

import (
	"bytes"
	"encoding/json"
)

// repairTimeoutKey is a built-in key that a controller could declare before model version 6.
const repairTimeoutKey = "repair.startup_timeout"

// findBuiltInKey returns nil for an application key, and for a setting that a stored controller declares.
func (f *FleetConfig) findBuiltInKey(name string) *Key {
	if name == repairTimeoutKey && f.IsControllerSetting(name) {
		return nil
	}
	return keysByName[name]
}

// removeRepairTimeoutSetting returns stored controllers without a declaration of repairTimeoutKey, and its default or "".
func removeRepairTimeoutSetting(stored json.RawMessage) (remaining json.RawMessage, defaultValue Value) {
	var controllers map[ControllerName]map[string]json.RawMessage
	var settings Settings
	if !bytes.Contains(stored, []byte(repairTimeoutKey)) || json.Unmarshal(stored, &controllers) != nil ||
		json.Unmarshal(controllers[Repair]["settings"], &settings) != nil {
		return stored, ""
	}
	defaultValue = settings[repairTimeoutKey]
	delete(settings, repairTimeoutKey)
	controllers[Repair]["settings"], _ = json.Marshal(settings) // Decoded JSON always encodes.
	remaining, _ = json.Marshal(controllers)
	return remaining, defaultValue
}
