package spec

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
)

// Edit modifies the configuration of one host: Unset applies first, then Set, then Multiply.
type Edit struct {
	Set      Settings         `json:"set,omitempty"`
	Multiply map[string]Ratio `json:"multiply,omitempty"`
	Unset    []string         `json:"unset,omitempty"` // removes these keys and their members
	// Envelope is the effect that Resolve assumes if the edit has an opaque key. Change.GetEdit sets it.
	Envelope Envelope `json:"envelope,omitzero"`
	// IsHeld marks values that hosts hold or held. Resolve rejects only proposals: it skips a held value that it cannot apply.
	IsHeld bool `json:"-"`
}

// IsEmpty reports whether the edit has no key.
func (e Edit) IsEmpty() bool { return len(e.Set)+len(e.Multiply)+len(e.Unset) == 0 }

// ListKeys returns the sorted keys that the edit sets, multiplies or unsets.
func (e Edit) ListKeys() []string { return slices.Compact(e.appendKeys(nil)) }

// appendKeys fills the empty buffer keys with the edit's keys, sorted, once for each operation on them.
func (e Edit) appendKeys(keys []string) []string {
	for key := range e.Set {
		keys = append(keys, key)
	}
	for key := range e.Multiply {
		keys = append(keys, key)
	}
	keys = append(keys, e.Unset...)
	slices.Sort(keys)
	return keys
}

// FilterKeys returns a copy of the edit with the keys for which keep returns true. Its maps are not nil.
func (e Edit) FilterKeys(keep func(key string) bool) Edit {
	filtered := Edit{Set: Settings{}, Multiply: map[string]Ratio{}, Envelope: e.Envelope, IsHeld: e.IsHeld}
	for key, value := range e.Set {
		if keep(key) {
			filtered.Set[key] = value
		}
	}
	for key, factor := range e.Multiply {
		if keep(key) {
			filtered.Multiply[key] = factor
		}
	}
	for _, key := range e.Unset {
		if keep(key) {
			filtered.Unset = append(filtered.Unset, key)
		}
	}
	return filtered
}

// Override returns one edit with the keys of both. For a key of both, it has the operation of other.
func (e Edit) Override(other Edit) Edit {
	overridden := other.ListKeys()
	merged := e.FilterKeys(func(key string) bool {
		_, isOverridden := slices.BinarySearch(overridden, key)
		return !isOverridden
	})
	maps.Copy(merged.Set, other.Set)
	maps.Copy(merged.Multiply, other.Multiply)
	merged.Unset = sortUnique(append(merged.Unset, other.Unset...))
	return merged
}

// ScopedEdit is an edit of some of a change's target hosts.
type ScopedEdit struct {
	Services ServiceSet `json:"services"`        // the zero value is all services of the change
	Zones    []string   `json:"zones,omitempty"` // empty means all zones
	Edit
}

func (e *ScopedEdit) targetsHost(service, zone string) bool {
	return e.Services.Contains(service) && (len(e.Zones) == 0 || slices.Contains(e.Zones, zone))
}

// isWithin reports whether other targets every host that e targets.
func (e *ScopedEdit) isWithin(other *ScopedEdit) bool {
	return isSubset(e.Services.Names, other.Services.Names) && isSubset(e.Zones, other.Zones)
}

// isSubset compares two lists of names, of which an empty one means all names.
func isSubset(names, superset []string) bool {
	if len(names) == 0 || len(superset) == 0 {
		return len(superset) == 0
	}
	return len(sortUnique(slices.Concat(names, superset))) == len(sortUnique(superset))
}

// compareScopes orders an edit before every edit that is strictly within it.
func compareScopes(a, b ScopedEdit) int {
	countNames := func(names []string) int { return cmp.Or(len(names), math.MaxInt) }
	return cmp.Or(
		cmp.Compare(countNames(b.Services.Names), countNames(a.Services.Names)),
		cmp.Compare(countNames(b.Zones), countNames(a.Zones)),
		slices.Compare(a.Services.Names, b.Services.Names),
		slices.Compare(a.Zones, b.Zones),
	)
}

// listExplicitEdits returns the edits in the order of compareScopes, each with its own services.
func (c *Change) listExplicitEdits() []ScopedEdit {
	edits := slices.Clone(c.Edits)
	for index := range edits {
		edit := &edits[index]
		if edit.Services.IsAll() {
			edit.Services = c.Services
		}
		edit.Services, edit.Zones = edit.Services.normalize(), sortUnique(edit.Zones)
	}
	slices.SortStableFunc(edits, compareScopes)
	return edits
}

// listCanonicalEdits returns edits that depend only on what the change does to each host, and not on how
// its file groups services and keys. They are input for the digest, not for GetEdit.
func (c *Change) listCanonicalEdits() []ScopedEdit {
	normalize := func(edit Edit) Edit {
		return Edit{Set: edit.Set.normalize(), Multiply: edit.Multiply, Unset: sortUnique(edit.Unset)}
	}
	editsByContent := map[string]ScopedEdit{}
	for _, group := range groupServicesByEdits(c.listExplicitEdits()) {
		service := group.services[0]
		part := Change{Edits: group.edits}
		for _, zone := range append(part.ListZones(service), "") {
			if !part.TargetsHost(service, zone) {
				continue
			}
			edit := ScopedEdit{Edit: normalize(part.GetEdit(service, zone))}
			if zone != "" {
				edit.Zones = []string{zone}
			}
			content, _ := json.Marshal([]any{service == "", edit}) // An edit always encodes.
			if service != "" {
				edit.Services.Names = slices.Concat(editsByContent[string(content)].Services.Names, group.services)
			}
			editsByContent[string(content)] = edit
		}
	}
	var edits []ScopedEdit
	for _, content := range slices.Sorted(maps.Keys(editsByContent)) {
		edits = append(edits, editsByContent[content])
	}
	return edits
}

// editGroup holds services and all the edits that apply to each of them.
type editGroup struct {
	services []string
	edits    []ScopedEdit
}

// groupServicesByEdits partitions the services of explicit edits. The empty name stands for the
// services that only `services: all` includes, and is alone in its group.
func groupServicesByEdits(edits []ScopedEdit) []editGroup {
	indexesByService := map[string][]int{}
	for index, edit := range edits {
		if edit.Services.IsAll() {
			indexesByService[""] = append(indexesByService[""], index)
		}
		for _, service := range edit.Services.Names {
			indexesByService[service] = append(indexesByService[service], index)
		}
	}
	var groups []editGroup
	groupIndexes := map[string]int{}
	for _, service := range slices.Sorted(maps.Keys(indexesByService)) {
		signature := fmt.Sprint(indexesByService[service])
		if _, exists := groupIndexes[signature]; !exists {
			groupIndexes[signature] = len(groups)
			var group editGroup
			for _, index := range sortUnique(slices.Concat(indexesByService[""], indexesByService[service])) {
				group.edits = append(group.edits, edits[index])
			}
			groups = append(groups, group)
		}
		group := &groups[groupIndexes[signature]]
		group.services = append(group.services, service)
	}
	return groups
}

// checkEdits returns an *InputError if the change does nothing, or is ambiguous for some host.
func (c *Change) checkEdits() error {
	source := cmp.Or(c.source, &changeSource{})
	if len(c.Controllers) == 0 && len(c.ListKeys()) == 0 {
		return Errorf(source.file, source.line, "the change needs at least one key in set, multiply or unset")
	}
	if len(c.Controllers) > 0 && !c.Services.IsAll() {
		return Errorf(source.file, source.line, "controllers are fleet-wide, so the change needs `services: all`")
	}
	editsByKey := map[string][]*ScopedEdit{}
	for _, edit := range c.listExplicitEdits() {
		for _, key := range edit.appendKeys(nil) {
			if cause := findConflict(key, &edit, editsByKey[key]); cause != "" {
				return Errorf(source.file, source.keyLines[key], "%s %s", key, cause)
			}
			editsByKey[key] = append(editsByKey[key], &edit)
		}
	}
	return nil
}

// findConflict returns why edit cannot have key, given the edits of that key that compareScopes orders before it.
func findConflict(key string, edit *ScopedEdit, earlierEdits []*ScopedEdit) (cause string) {
	if isPlatformKey(key) && (!edit.Services.IsAll() || len(edit.Zones) > 0) {
		return "is fleet-wide, so the change needs `services: all` and no zones"
	}
	for _, earlier := range earlierEdits {
		switch {
		case earlier == edit:
			return "is in more than one of set, multiply and unset"
		case !intersects(edit.Services.Names, earlier.Services.Names) || !intersects(edit.Zones, earlier.Zones):
		case !edit.isWithin(earlier) || earlier.isWithin(edit):
			return "is in two edits with common hosts, and neither edit is narrower than the other"
		}
	}
	return ""
}

// intersects compares two sorted lists of names, of which an empty one means all names.
func intersects(a, b []string) bool {
	return len(a) == 0 || len(b) == 0 || slices.ContainsFunc(a, func(name string) bool {
		_, found := slices.BinarySearch(b, name)
		return found
	})
}
