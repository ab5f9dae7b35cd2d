package rollout

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// Adoption makes the values that a service's hosts hold their desired config. The ledger fills in
// the order and the times of its settings.
type Adoption struct {
	Service string `json:"service"`
	// Keys holds the sorted keys that had drifted.
	Keys []string `json:"keys"`
	// Committed holds the values that most hosts have, and Layers those of the others.
	ServiceConfig
}

// PlanAdoption returns the adoption that leaves none of hosts, which are the agents of service, with drift.
func PlanAdoption(recording *Recording, service string, config *ServiceConfig, hosts []HostConfig) Adoption {
	adoption := Adoption{Service: service}
	desired := make([]DesiredConfig, len(hosts))
	resolver := NewHostResolver(recording, service, *config)
	knownKeys := map[string]bool{}
	for index := range hosts {
		desired[index] = resolver.ResolveAgent(&hosts[index])
		drifted, _ := desired[index].CompareHost(&hosts[index])
		adoption.Keys = append(adoption.Keys, drifted...)
		for _, key := range desired[index].listKeys(&hosts[index]) {
			knownKeys[key] = true
		}
	}
	slices.Sort(adoption.Keys)
	adoption.Keys = slices.Compact(adoption.Keys)
	committed := config.ResolveHost("", "")
	for _, key := range slices.Sorted(maps.Keys(knownKeys)) {
		// An adopted mapping replaces the settings of its members, so those are adopted with it.
		if !slices.ContainsFunc(adoption.Keys, func(parent string) bool { return ContainsKey(parent, key) }) {
			continue
		}
		template := Setting{Key: key, Old: GetGivenValue(&recording.Config, service, key), Rollout: committed[key].Rollout}
		groups, behindHosts := map[adoptedValue]*adoptedGroup{}, map[string]behindValue{}
		// peers holds the hosts that are not behind, by their desired value, and zoneValues the values that they keep, by zone.
		peers, zoneValues := map[zoneValue][]string{}, map[string][]Value{}
		isLost := slices.ContainsFunc(hosts, func(host HostConfig) bool { return host.Keys[key].IsWriteLost })
		for index := range hosts {
			host := &hosts[index]
			_, isOverwritten := findParent(adoption.ResolveHost(host.Name, host.Zone), key)
			value, needsSetting := desired[index].selectAdoptedValue(host, key, isOverwritten)
			if isLost && host.IsJoinDeferred && !value.isPushed && !needsSetting {
				continue // The host gets the committed value once it is verified.
			}
			if groups[value] == nil {
				groups[value] = &adoptedGroup{hosts: map[string]int64{}, driftedHosts: map[string]int64{}}
			}
			if needsSetting {
				groups[value].driftedHosts[host.Name] = 0
			}
			// A controller's agent has no vote, and follows the committed value unless it has drifted.
			if !host.IsController {
				groups[value].hosts[host.Name] = 0
			}
			setting, _ := desired[index].findSetting(key)
			if desiredValue := (zoneValue{setting.Zone, desired[index].getValue(host, key)}); desired[index].lacksValue(host, key) {
				behindHosts[host.Name] = behindValue{host.Keys[key].Held, desiredValue}
			} else if !host.IsController {
				peers[desiredValue] = append(peers[desiredValue], host.Name)
				zoneValues[host.Zone] = append(zoneValues[host.Zone], value.value)
			}
			template.IsSecret = template.IsSecret || desired[index].GetSetting(host, key).IsSecret
		}
		majority, adopted := findMajorityGroup(groups, behindHosts, peers, committed[key].Sequence > 0 && committed[key].Corrects == nil)
		if majority != nil {
			majority.addBehindHosts(groups, behindHosts, peers)
			adoption.Committed = append(adoption.Committed, listKeptZoneSettings(&resolver.config, key, adopted, zoneValues)...)
		}
		adoption.addKey(template, groups, majority, hosts)
	}
	for index, setting := range adoption.Committed {
		adoption.Committed[index].EditedUnixMilli = findMedianEditTime(hosts, setting)
	}
	return adoption
}

// findMedianEditTime returns the median KeyState.EditedUnixMilli of the hosts that have drifted to the value of setting.
func findMedianEditTime(hosts []HostConfig, setting Setting) int64 {
	var times []int64
	for index := range hosts {
		if host := &hosts[index]; host.GetDriftValue(setting.Key) == setting.Value && (setting.Corrects != nil || host.Keys[setting.Key].HasDrifted) {
			times = append(times, host.Keys[setting.Key].EditedUnixMilli)
		}
	}
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[len(times)/2]
}

// PlanPlatform returns the adoption that gives the platform those of a's values that are then committed for most of the fleet's hosts.
func (a *Adoption) PlanPlatform(recording *Recording, getConfig func(service string) ServiceConfig) (platform Adoption) {
	for _, setting := range a.Committed {
		hasValue := func(service string) bool {
			config := getConfig(service)
			committed, found := config.ResolveHost("", "")[setting.Key]
			return found && committed.Corrects == nil && EqualValues(setting.Key, committed.Value, setting.Value)
		}
		if !spec.IsPlatformKey(setting.Key) || setting.Zone != "" || hasValue("") {
			continue
		}
		hostCount := 0
		for service, members := range recording.byService {
			if service == a.Service || hasValue(service) {
				hostCount += len(members)
			}
		}
		if 2*hostCount > recording.CountMembers() {
			platform.Keys, platform.Committed = append(platform.Keys, setting.Key), append(platform.Committed, setting)
		}
	}
	return platform
}

// adoptedValue is what a host's desired config says about a key after an adoption.
type adoptedValue struct {
	value Value
	// isPushed is false if no agent has written the key, and none may.
	isPushed bool
}

// adoptedGroup holds the hosts with one adoptedValue, in the form of Layer.Hosts.
type adoptedGroup struct{ hosts, driftedHosts map[string]int64 }

// behindValue holds the fingerprint of the value that a host has, and the value for which it waits.
type behindValue struct {
	held    string
	desired zoneValue
}

// zoneValue is a desired value with the Zone of its setting.
type zoneValue struct {
	zone  string
	value Value
}

// selectAdoptedValue returns the value that host keeps. isOverwritten is true if key is a member of an adopted mapping.
func (d *DesiredConfig) selectAdoptedValue(host *HostConfig, key string, isOverwritten bool) (value adoptedValue, needsSetting bool) {
	_, isPushed := d.findSetting(key)
	_, hasOwnSetting := d.pushed[key]
	enclosingKey := host.findEnclosingKey(key)
	switch {
	case enclosingKey != "" && isOverwritten && !hasOwnSetting:
		// The host reports key only as a part of that mapping.
		mapping := d.getValue(host, enclosingKey)
		if d.hasDrifted(host, enclosingKey) {
			mapping = host.GetDriftValue(enclosingKey)
		}
		return adoptedValue{host.selectPart(key, mapping.getMember(enclosingKey, key)), true}, true
	case d.hasDrifted(host, key):
		return adoptedValue{host.GetDriftValue(key), isPushed || isOverwritten || !d.isHeld(host, key) || host.Keys[key].Image.IsPushed}, true
	case isPushed || isOverwritten:
		return adoptedValue{host.selectPart(key, d.getValue(host, key)), true}, isOverwritten
	}
	return adoptedValue{d.expected[key], false}, false
}

// lacksValue reports whether host is behind in a pushed key, or in the mapping as a part of which it reports that key.
func (d *DesiredConfig) lacksValue(host *HostConfig, key string) bool {
	if _, hasOwnSetting := d.pushed[key]; !hasOwnSetting {
		key = cmp.Or(host.findEnclosingKey(key), key)
	}
	_, isPushed := d.findSetting(key)
	return isPushed && !host.Keys[key].HasDrifted && !d.isHeld(host, key)
}

// findEnclosingKey returns the innermost key with a state of which key is a member, or "" if key has a state of its own.
func (h *HostConfig) findEnclosingKey(key string) (enclosingKey string) {
	for parent := range h.Keys {
		if ContainsKey(parent, key) && len(parent) > len(enclosingKey) {
			enclosingKey = parent
		}
	}
	if enclosingKey == key {
		return ""
	}
	return enclosingKey
}

// findMajorityGroup returns the group with drifted hosts whose value most hosts have, or nil.
// A host that is behind counts with the value that it holds, if most of its peers have drifted to that.
func findMajorityGroup(
	groups map[adoptedValue]*adoptedGroup, behindHosts map[string]behindValue, peers map[zoneValue][]string,
	isPushedToAllZones bool,
) (*adoptedGroup, adoptedValue) {
	byFingerprint, counts, hostCount := map[string]*adoptedGroup{}, map[*adoptedGroup]int{}, 0
	var unpushedHosts []string
	for adopted, group := range groups {
		if !adopted.isPushed {
			unpushedHosts = slices.AppendSeq(unpushedHosts, maps.Keys(group.hosts))
		} else if len(group.driftedHosts) > 0 {
			byFingerprint[adopted.value.computeFingerprint()] = group
		}
	}
	for _, group := range groups {
		for host := range group.hosts {
			if held := byFingerprint[behindHosts[host].held]; held != nil && held.hasMostOf(peers[behindHosts[host].desired]) {
				counts[held]++
			} else {
				counts[group]++
			}
			hostCount++
		}
	}
	for adopted, group := range groups {
		// Only some of the hosts with one value may have had a pushed one.
		pushed := groups[adoptedValue{adopted.value, true}]
		if !adopted.isPushed && !isPushedToAllZones && len(group.driftedHosts) > 0 && group.hasMostOf(unpushedHosts) {
			counts[group], counts[pushed] = counts[group]+counts[pushed], 0
		}
	}
	for adopted, group := range groups {
		if len(group.driftedHosts) > 0 && 2*counts[group] > hostCount {
			return group, adopted
		}
	}
	return nil, adoptedValue{}
}

func (g *adoptedGroup) hasMostOf(names []string) bool {
	count := 0
	for _, name := range names {
		if _, isMember := g.hosts[name]; isMember {
			count++
		}
	}
	return 2*count > len(names)
}

// addBehindHosts moves each host that is behind to g if most of its peers have drifted to g's value.
func (g *adoptedGroup) addBehindHosts(groups map[adoptedValue]*adoptedGroup, behindHosts map[string]behindValue, peers map[zoneValue][]string) {
	for value, names := range peers {
		isAbandoned := g.hasMostOf(names)
		for host, behind := range behindHosts {
			if isAbandoned && behind.desired == value {
				for _, group := range groups {
					group.moveHost(host, g)
				}
			}
		}
	}
}

// listKeptZoneSettings returns the committed settings of key that single zones have after the adoption. A zone takes adopted
// if most of its zoneValues are that. It then needs a setting only to keep the key a pushed one.
func listKeptZoneSettings(config *ServiceConfig, key string, adopted adoptedValue, zoneValues map[string][]Value) (kept []Setting) {
	for _, setting := range config.Committed {
		if setting.Key != key || setting.Zone == "" || setting.Corrects != nil || config.ResolveHost("", setting.Zone)[key].Sequence != setting.Sequence {
			continue
		}
		if findMajority(zoneValues[setting.Zone], setting.Value) == adopted.value {
			if setting.Value = adopted.value; adopted.isPushed {
				continue
			}
		}
		kept = append(kept, setting)
	}
	return kept
}

// moveHost transfers the membership of host from g to target.
func (g *adoptedGroup) moveHost(host string, target *adoptedGroup) {
	delete(g.hosts, host)
	if _, needsSetting := g.driftedHosts[host]; needsSetting {
		delete(g.driftedHosts, host)
		target.driftedHosts[host] = 0
	}
	target.hosts[host] = 0
}

// addKey commits the value of majority, unless that is nil, and gives a layer to the hosts that need one. template.Old is the value in fleet.yaml.
func (a *Adoption) addKey(template Setting, groups map[adoptedValue]*adoptedGroup, majority *adoptedGroup, hosts []HostConfig) {
	zoneValues := map[string]Value{}
	for _, setting := range a.Committed {
		if setting.Key == template.Key {
			zoneValues[setting.Zone] = setting.Value
		}
	}
	for adopted, group := range groups {
		setting, layers := template, ServiceConfig{Layers: a.Layers}
		setting.Value = adopted.value
		if !adopted.isPushed {
			setting.Corrects = &template.Old
		}
		if group == majority {
			a.Committed = append(a.Committed, setting)
			// A mapping in a layer would override the committed member.
			maps.DeleteFunc(group.driftedHosts, func(host string, _ int64) bool {
				_, isOverridden := findParent(layers.ResolveHost(host, ""), setting.Key)
				return !isOverridden
			})
		}
		for index := range hosts {
			_, isMember := group.hosts[hosts[index].Name]
			keptValue, hasZoneValue := zoneValues[hosts[index].Zone]
			isCommitted := hasZoneValue && keptValue == adopted.value || !hasZoneValue && group == majority
			if isMember && majority != nil && !isCommitted {
				group.driftedHosts[hosts[index].Name] = 0
			}
		}
		if len(group.driftedHosts) > 0 {
			a.Layers = append(a.Layers, Layer{Settings: []Setting{setting}, Hosts: group.driftedHosts})
		}
	}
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
