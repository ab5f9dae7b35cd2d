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
		groups, behindHosts := map[adoptedValue]*adoptedGroup{}, map[string]string{}
		abandonedValues := listAbandonedValues(hosts, desired, key)
		for index := range hosts {
			host := &hosts[index]
			_, isOverwritten := findParent(adoption.ResolveHost(host.Name, host.Zone), key)
			value, needsSetting := desired[index].selectAdoptedValue(host, key, isOverwritten)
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
			if desired[index].lacksValue(host, key) && abandonedValues[desired[index].getValue(host, key)] {
				behindHosts[host.Name] = host.Keys[key].Held
			}
			template.IsSecret = template.IsSecret || desired[index].GetSetting(host, key).IsSecret
		}
		adoption.addKey(template, groups, behindHosts)
	}
	for index, setting := range adoption.Committed {
		if setting.Corrects != nil {
			adoption.Committed[index].EditedUnixMilli = findMedianEditTime(hosts, setting)
		}
	}
	return adoption
}

// listAbandonedValues returns the desired values of key from which a host has drifted. Only a host that waits for one of those follows the majority.
func listAbandonedValues(hosts []HostConfig, desired []DesiredConfig, key string) map[Value]bool {
	values := map[Value]bool{}
	for index := range hosts {
		if host := &hosts[index]; desired[index].hasDrifted(host, cmp.Or(host.findEnclosingKey(key), key)) {
			values[desired[index].getValue(host, key)] = true
		}
	}
	return values
}

// findMedianEditTime returns the median KeyState.EditedUnixMilli of the hosts that have drifted to the value of setting.
func findMedianEditTime(hosts []HostConfig, setting Setting) int64 {
	var times []int64
	for index := range hosts {
		if host := &hosts[index]; host.GetDriftValue(setting.Key) == setting.Value {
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
		if !spec.IsPlatformKey(setting.Key) || hasValue("") {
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
		return adoptedValue{host.GetDriftValue(key), isPushed || isOverwritten || !d.isHeld(host, key)}, true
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

// findMajorityGroup returns the group with drifted hosts whose value most hosts have, or nil. behindHosts maps the hosts that
// lack the value of their own group to the fingerprint of the value that they hold.
func findMajorityGroup(groups map[adoptedValue]*adoptedGroup, behindHosts map[string]string) *adoptedGroup {
	byFingerprint, counts, hostCount := map[string]*adoptedGroup{}, map[*adoptedGroup]int{}, 0
	for adopted, group := range groups {
		if adopted.isPushed && len(group.driftedHosts) > 0 {
			byFingerprint[adopted.value.computeFingerprint()] = group
		}
	}
	for _, group := range groups {
		for host := range group.hosts {
			counts[cmp.Or(byFingerprint[behindHosts[host]], group)]++
			hostCount++
		}
	}
	for group, count := range counts {
		if len(group.driftedHosts) > 0 && 2*count > hostCount {
			return group
		}
	}
	return nil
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

// addKey commits a drifted value if most hosts have it. template.Old is the value in fleet.yaml.
func (a *Adoption) addKey(template Setting, groups map[adoptedValue]*adoptedGroup, behindHosts map[string]string) {
	majority := findMajorityGroup(groups, behindHosts)
	if majority != nil {
		// A host cannot keep a value that it lacks, so it follows the committed one.
		for _, group := range groups {
			for host := range behindHosts {
				group.moveHost(host, majority)
			}
		}
	}
	for adopted, group := range groups {
		setting := template
		setting.Value = adopted.value
		if !adopted.isPushed {
			setting.Corrects = &template.Old
		}
		if group == majority {
			a.Committed = append(a.Committed, setting)
			// A mapping in a layer would override the committed member.
			layers := ServiceConfig{Layers: a.Layers}
			maps.DeleteFunc(group.driftedHosts, func(host string, _ int64) bool {
				_, isOverridden := findParent(layers.ResolveHost(host, ""), setting.Key)
				return !isOverridden
			})
		} else if majority != nil {
			maps.Copy(group.driftedHosts, group.hosts)
		}
		if len(group.driftedHosts) > 0 {
			a.Layers = append(a.Layers, Layer{Settings: []Setting{setting}, Hosts: group.driftedHosts})
		}
	}
}
