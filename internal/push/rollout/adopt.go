package rollout

// Adoption makes the values that a service's hosts hold their desired config. The ledger fills in
// the order and the times of its settings.
type Adoption struct {
	Service string `json:"service"`
	// Keys holds the sorted keys that had drifted.
	Keys []string `json:"keys"`
	// Committed holds the values that most hosts have, and Layers those of the others.
	ServiceConfig
}

// ClearAdoptedDrift ends the drift of each key in which host holds a setting from minSequence on, and reports whether there is one.
// The host's next report would, but a later rollout may have replaced the setting by then.
func (c *ServiceConfig) ClearAdoptedDrift(host *HostConfig, minSequence uint64) (isChanged bool) {
	desired := DesiredConfig{pushed: c.ResolveHost(host.Name, host.Zone)}
	for key, state := range host.Keys {
		setting, _ := desired.findSetting(key)
		if !state.HasDrifted || setting.Sequence < minSequence || !desired.isHeld(host, key) {
			continue
		}
		state.HasDrifted, state.DriftValue, state.IsWriteLost, state.Lost, state.Rollout = false, "", false, LostValue{}, ""
		if setting.Corrects == nil {
			state.Rollout = setting.Rollout
		}
		host.Keys[key], isChanged = state, true
	}
	return isChanged
}
