package spec

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// builtInSections lists the mappings that hold built-in keys.
var builtInSections = []string{"autoscaler", "repair", "pusher", "platform", "node_autoscaler"}

// isMemberKey reports whether key is inside the mapping parent, as db.pool.max is inside db.
func isMemberKey(key, parent string) bool {
	return len(key) > len(parent) && key[len(parent)] == '.' && strings.HasPrefix(key, parent)
}

// ListAffectedKeys returns the sorted built-in keys that an edit of key can alter: itself, its members, and their declared effects.
func (f *FleetConfig) ListAffectedKeys(key string) (affected []string) {
	if keysByName[key] != nil {
		return []string{key}
	}
	for _, name := range append(f.ListKnownMembers([]string{key}), key) {
		if keysByName[name] != nil {
			affected = append(affected, name)
		}
		affected = slices.AppendSeq(affected, maps.Keys(f.Keys[name].Effects))
	}
	return sortUnique(affected)
}

// ListKnownMembers returns the sorted built-in and declared keys that are inside one of parents, and not among them.
func (f *FleetConfig) ListKnownMembers(parents []string) (members []string) {
	addMember := func(name string) {
		if slices.ContainsFunc(parents, func(parent string) bool { return isMemberKey(name, parent) }) && !slices.Contains(parents, name) {
			members = append(members, name)
		}
	}
	for index := range builtInKeys {
		addMember(builtInKeys[index].Name)
	}
	for name := range f.Keys {
		addMember(name)
	}
	return sortUnique(members)
}

// listReplacedMappings returns the keys that edit sets, and that have members with a modelled effect. An agent
// replaces the whole mapping, so those members are removed.
func (f *FleetConfig) listReplacedMappings(edit Edit) (keys []string) {
	addKeys := func(parents []string) {
		for _, parent := range parents {
			// A host's own value can be a mapping that still has members.
			if value, isSet := edit.Set[parent]; isSet && !strings.HasPrefix(string(value), `{"`) {
				keys = append(keys, parent)
			}
		}
	}
	addKeys(builtInSections)
	for name, declaration := range f.Keys {
		if len(declaration.Effects) > 0 && strings.Contains(name, ".") {
			addKeys(listKeyAndParents(name)[1:])
		}
	}
	return keys
}

// IsServiceKey reports whether a built-in key has one value for a service as a whole.
func IsServiceKey(key string) bool {
	return isMemberKey(key, "autoscaler") || isMemberKey(key, "pusher") || key == "replicas" || key == "max_backends" ||
		key == "repair.max_unhealthy" || key == "disruption_budget"
}

// CheckNewChange returns an *InputError if the edits of a change have no single meaning. It applies to a user's
// submission only: the stages and the revert of a stored change must remain possible.
func (f *FleetConfig) CheckNewChange(c *Change) error {
	source, edits := cmp.Or(c.source, &changeSource{}), c.listExplicitEdits()
	editsByKey := map[string][]*ScopedEdit{}
	for index := range edits {
		for _, key := range edits[index].ListKeys() {
			editsByKey[key] = append(editsByKey[key], &edits[index])
		}
	}
	for _, key := range slices.Sorted(maps.Keys(editsByKey)) {
		serviceKeys := slices.DeleteFunc(f.ListAffectedKeys(key), func(affected string) bool { return !IsServiceKey(affected) })
		for _, edit := range editsByKey[key] {
			if len(edit.Zones) > 0 && len(serviceKeys) > 0 {
				return Errorf(source.file, source.keyLines[key], "%s has one value for a whole service, so an edit of %s cannot have zones", serviceKeys[0], key)
			}
			if switchKey := normalizeName(key) + ".enabled"; keysByName[switchKey] != nil && f.isUndeclaredSwitch(key, edit.Set[key]) {
				return Errorf(source.file, source.keyLines[key], "%s is a section of keys; did you mean %q? If not, declare it as `%[1]s: {}`", key, switchKey)
			}
			for _, parent := range listKeyAndParents(key)[1:] {
				if slices.ContainsFunc(editsByKey[parent], func(other *ScopedEdit) bool { return contradictsMember(other, parent, edit, key) }) {
					return Errorf(source.file, source.keyLines[key],
						"the change gives %s a value on hosts on which it also replaces or unsets %s; name the same key in both edits", key, parent)
				}
			}
		}
	}
	return nil
}

// isUndeclaredSwitch reports whether key is not declared, and value is a boolean in any spelling.
func (f *FleetConfig) isUndeclaredSwitch(key string, value Value) bool {
	_, isDeclared := f.Keys[key]
	_, err := parseBoolean(strings.Trim(string(value), `"`))
	return !isDeclared && err == nil
}

// contradictsMember reports whether the edit of a mapping should remove a member that the merged edit would keep.
func contradictsMember(parentEdit *ScopedEdit, parent string, memberEdit *ScopedEdit, member string) bool {
	if !intersects(parentEdit.Services.Names, memberEdit.Services.Names) || !intersects(parentEdit.Zones, memberEdit.Zones) ||
		slices.Contains(memberEdit.Unset, member) {
		return false
	}
	// Unset applies first, which is right unless it is in the narrower edit.
	return !slices.Contains(parentEdit.Unset, parent) || !memberEdit.isWithin(parentEdit)
}
