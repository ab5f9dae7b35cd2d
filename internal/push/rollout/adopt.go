package rollout

import (
	"maps"
	"slices"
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

// PlanAdoption returns the adoption that leaves none of hosts, which are those of service, with drift.
func PlanAdoption(recording *Recording, service string, config *ServiceConfig, hosts []HostConfig) Adoption {
	adoption := Adoption{Service: service}
	desired := make([]DesiredConfig, len(hosts))
	resolver := NewHostResolver(recording, service, *config)
	for index := range hosts {
		desired[index] = resolver.ResolveAgent(&hosts[index])
		drifted, _ := desired[index].CompareHost(&hosts[index])
		adoption.Keys = append(adoption.Keys, drifted...)
	}
	slices.Sort(adoption.Keys)
	adoption.Keys = slices.Compact(adoption.Keys)
	committed := config.ResolveHost("", "")
	for _, key := range adoption.Keys {
		groups := map[adoptedValue]*adoptedGroup{}
		isSecret := false
		for index, host := range hosts {
			value, hasDrifted := desired[index].selectAdoptedValue(key, host.Keys[key])
			if groups[value] == nil {
				groups[value] = &adoptedGroup{hosts: map[string]int64{}, driftedHosts: map[string]int64{}}
			}
			groups[value].hosts[host.Name] = 0
			if hasDrifted {
				groups[value].driftedHosts[host.Name] = 0
			}
			isSecret = isSecret || desired[index].pushed[key].IsSecret
		}
		template := Setting{Key: key, Old: GetGivenValue(&recording.Config, service, key), IsSecret: isSecret, Rollout: committed[key].Rollout}
		adoption.addKey(template, groups, len(hosts))
	}
	return adoption
}

// adoptedValue is what a host's desired config says about a key after an adoption.
type adoptedValue struct {
	value Value
	// isPushed is false if no agent has written the key, and none may.
	isPushed bool
}

// adoptedGroup holds the hosts with one adoptedValue, in the form of Layer.Hosts.
type adoptedGroup struct{ hosts, driftedHosts map[string]int64 }

func (d *DesiredConfig) selectAdoptedValue(key string, state KeyState) (value adoptedValue, hasDrifted bool) {
	setting, isPushed := d.pushed[key]
	switch {
	case d.hasDrifted(key, state):
		return adoptedValue{state.DriftValue, isPushed || state.DriftValue != state.Original}, true
	case isPushed:
		return adoptedValue{setting.Value, true}, false
	}
	return adoptedValue{d.expected[key], false}, false
}

// addKey commits a drifted value if most hosts have it. template.Old is the value in fleet.yaml.
func (a *Adoption) addKey(template Setting, groups map[adoptedValue]*adoptedGroup, hostCount int) {
	isMajority := func(group *adoptedGroup) bool { return len(group.driftedHosts) > 0 && 2*len(group.hosts) > hostCount }
	hasMajority := slices.ContainsFunc(slices.Collect(maps.Values(groups)), isMajority)
	for adopted, group := range groups {
		setting := template
		setting.Value = adopted.value
		if !adopted.isPushed {
			setting.Corrects = &template.Old
		}
		switch {
		case isMajority(group):
			a.Committed = append(a.Committed, setting)
		case hasMajority:
			a.Layers = append(a.Layers, Layer{Settings: []Setting{setting}, Hosts: group.hosts})
		case len(group.driftedHosts) > 0:
			a.Layers = append(a.Layers, Layer{Settings: []Setting{setting}, Hosts: group.driftedHosts})
		}
	}
}
