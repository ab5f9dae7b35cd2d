package spec

// repairTimeoutKey is a built-in key that is newer than some controllers, so a controller may declare it as its own.
const repairTimeoutKey = "repair.startup_timeout"

// findBuiltInKey returns nil for an application key, and for a setting that a controller declares.
func (f *FleetConfig) findBuiltInKey(name string) *Key {
	if name == repairTimeoutKey && f.IsControllerSetting(name) {
		return nil
	}
	return keysByName[name]
}
