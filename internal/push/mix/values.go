package mix

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// assignments holds what a config puts on top of fleet.yaml, by key. The empty value removes the key and its members.
type assignments map[string]spec.Value

func (a assignments) toEdit() (edit spec.Edit) {
	for _, key := range slices.Sorted(maps.Keys(a)) {
		switch {
		case a[key] == "":
			edit.Unset = append(edit.Unset, key)
		case edit.Set == nil:
			edit.Set = spec.Settings{key: a[key]}
		default:
			edit.Set[key] = a[key]
		}
	}
	return edit
}

func (a assignments) selectKeys(isSelected func(key string) bool) assignments {
	selected := assignments{}
	for key, value := range a {
		if isSelected(key) {
			selected[key] = value
		}
	}
	return selected
}

// removesParent reports whether a removes a mapping of which key is a member.
func (a assignments) removesParent(key string) bool {
	for parent := revision.Path(key).GetParent(); parent != ""; parent = parent.GetParent() {
		if value, found := a[string(parent)]; found && value == "" {
			return true
		}
	}
	return false
}

// listDifferentKeys returns the keys in which two configs differ.
func listDifferentKeys(a, b assignments) (keys []string) {
	for key, value := range a {
		if other, found := b[key]; !found || other != value {
			keys = append(keys, key)
		}
	}
	for key := range b {
		if _, found := a[key]; !found {
			keys = append(keys, key)
		}
	}
	return keys
}

// builder converts configs for one recording.
type builder struct {
	// fleet pins no pushes.
	fleet     *snapshot.Fleet
	recording plan.Recording
}

func newBuilder(fleet *snapshot.Fleet) *builder {
	return &builder{fleet, plan.Recording{Fleet: fleet.Config}.IndexKeys()}
}

func (b *builder) isModelled(key string) bool { return b.recording.IsModelled(revision.ParsePath(key)) }

// service converts the configs of one service, or of the platform.
type service struct {
	*builder
	plan.ServiceConfig
	name string
	// slots is empty if the recording lacks the service.
	slots []snapshot.Slot
	// controller is the record of the agent of its live controllers, or nil.
	controller *plan.Host
	// timeline and laterModelled are the results of plan.Timeline.SelectModelled.
	timeline      plan.Timeline
	laterModelled revision.Paths
}

func (b *builder) newService(name string, config plan.ServiceConfig) *service {
	s := &service{builder: b, ServiceConfig: config, name: name}
	if config.Record != nil {
		s.timeline, s.laterModelled = config.Record.Timeline.SelectModelled(&b.recording)
	}
	if index, isRecorded := b.fleet.FindService(name); isRecorded {
		s.slots = b.fleet.Services[index].Slots
	}
	if index := slices.IndexFunc(config.Members, func(host *plan.Host) bool { return host.IsController }); index >= 0 {
		s.controller = config.Members[index]
	}
	return s
}

func (s *service) getGivenValue(key string) spec.Value { return s.recording.GetGivenValue(s.name, key) }

func areEqual(key string, a, b spec.Value) bool {
	return a == b || a != "" && b != "" && spec.EqualValues(key, a, b)
}

// isEcho reports whether value is one that a revert has withdrawn. In fleet.yaml it then comes from an earlier export or import.
func isEcho(key string, original plan.Original, value spec.Value) bool {
	return !original.IsUnknown && slices.ContainsFunc(original.Reverted, func(reverted revision.Value) bool { return areEqual(key, reverted.Decode(), value) })
}

// isUnreadable reports whether the model rejects a value that a file has under the name of a built-in key, or of one with effects.
func (s *service) isUnreadable(key string, value spec.Value) bool {
	return value != "" && !s.fleet.Config.AcceptsValue(key, value)
}

// resolveConfig returns the assignments of config. A captured value has one only if it says something that fleet.yaml does not.
func (s *service) resolveConfig(config revision.Config) assignments {
	resolved := assignments{}
	for _, setting := range config {
		key, value := s.Record.GetKey(setting.Path), s.maskSecret(setting)
		if s.isUnreadable(key, value) || spec.IsPlatformKey(key) != (s.name == "") {
			continue
		}
		if setting.Source.Rollout != "" || value != "" && (s.isNeededByRehearsals(setting.Path, key, value) || resolved.removesParent(key)) {
			resolved[key] = value
		}
	}
	for path, original := range s.Record.Originals {
		key := s.Record.GetKey(path)
		_, isAssigned := resolved[key]
		if len(original.Reverted) > 0 && !isAssigned && !resolved.removesParent(key) && spec.IsPlatformKey(key) == (s.name == "") &&
			config.GetValue(path) == "" && isEcho(key, original, s.getGivenValue(key)) {
			resolved[key] = original.GetUnpushedValue()
		}
	}
	for _, leaf := range s.Record.AdoptedImports {
		resolved[s.Record.GetKey(leaf.Path)] = leaf.Value.Decode()
	}
	return resolved
}

// isNeededByRehearsals reports whether rehearsals need a value that was captured from the hosts, or adopted.
func (s *service) isNeededByRehearsals(path revision.Path, key string, value spec.Value) bool {
	if s.Record.Adopted.Covers(path) && s.Record.Originals[path].Value != "" {
		return true // fleet.yaml may follow the pushes.
	}
	given := s.getGivenValue(key)
	if given == spec.RedactedValue || areEqual(key, given, value) {
		return false
	}
	return given != "" || isEcho(key, s.Record.Originals[path], given) || s.Record.Adopted.Covers(path) || s.recording.IsModelled(path)
}

// maskSecret replaces a secret value with a reference that differs for each rollout, so that a start notices a newer one.
// The snapshot redacts the values that only fleet.yaml makes secret.
func (s *service) maskSecret(setting revision.Setting) spec.Value {
	if setting.Value == "" || !s.Record.Secrets.Overlaps(setting.Path) || s.fleet.Config.IsReadInPublic(string(setting.Path)) ||
		s.recording.IsPublicValue(s.Record, setting.Leaf) {
		return setting.Value.Decode()
	}
	digest := sha256.Sum256([]byte(setting.Source.Rollout))
	return spec.Value(fmt.Sprintf("%s%x", ledger.SecretPrefix, digest[:8]))
}

// selectValues returns the assignments that give any host the values that resolved has in keys.
func (s *service) selectValues(resolved assignments, keys []string) assignments {
	selected := assignments{}
	for _, key := range keys {
		if value, isAssigned := resolved[key]; isAssigned || resolved.removesParent(key) {
			selected[key] = value
		} else {
			s.addUnpushedValue(selected, key)
		}
	}
	for key, value := range resolved {
		// A CPU target is a fraction of the capacity that the same edit states.
		isUnit := key == spec.AssumedCoresKey && selected[targetCPUKey] != ""
		if isUnit || selected.removesParent(key) {
			selected[key] = value
		}
	}
	return selected
}

// addUnpushedValue adds the value of key, or those of its members, on a host that has never got one. An import follows the pushes,
// and so may a person's export, so the original value counts unless a person has stated a third one.
func (s *service) addUnpushedValue(selected assignments, key string) {
	path, value := revision.ParsePath(key), s.getGivenValue(key)
	if original, isKnown := s.Record.Originals[path]; isKnown && !original.IsUnknown {
		stated := s.getStatedValue(key)
		if stated == "" || s.isPushedValue(key, stated) || isEcho(key, original, stated) {
			value = original.GetUnpushedValue()
		}
	}
	if value == spec.RedactedValue || s.isUnreadable(key, value) {
		value = ""
	}
	if selected[key] = value; value != "" {
		return
	}
	fleet := &s.fleet.Config
	members := mergeSettings(fleet.ImportedDefaults, fleet.Defaults, fleet.Imported[s.name], fleet.Services[s.name])
	for member, original := range s.Record.Originals {
		members[string(member)] = cmp.Or(members[string(member)], original.GetUnpushedValue())
	}
	for member, memberValue := range members {
		if member != key && path.Contains(revision.Path(member)) && memberValue != "" && memberValue != spec.RedactedValue {
			selected[member] = memberValue
		}
	}
}

// getStatedValue returns the value of a key in fleet.yaml, unless that comes from an import.
func (s *service) getStatedValue(key string) spec.Value {
	if fleet := &s.fleet.Config; fleet.Services[s.name][key] != "" || fleet.Imported[s.name][key] == "" && fleet.Defaults[key] != "" {
		return s.getGivenValue(key)
	}
	return ""
}

// isPushedValue reports whether a rollout has given value to some host, as far as the service's record tells.
func (s *service) isPushedValue(key string, value spec.Value) bool {
	path := revision.ParsePath(key)
	return slices.ContainsFunc(s.Record.Committed.ListScopes(), func(scope revision.Scope) bool {
		config := s.Record.Committed.SelectConfig(scope)
		return config.FindSource(path).Rollout != "" && areEqual(key, config.GetValue(path).Decode(), value)
	})
}

// computeDifference returns the assignments that turn the config from into to.
func (s *service) computeDifference(from, to assignments) assignments {
	return s.selectValues(to, listDifferentKeys(from, to))
}

// splitByEffects returns the edits of resolved in the order of their pushes. A key starts another edit if it affects a built-in key
// that an earlier push affects too, because within one edit the built-in key would win.
func (s *service) splitByEffects(resolved assignments) (edits []spec.Edit) {
	if len(resolved) == 0 {
		return nil
	}
	getPushTime := func(key string) int64 {
		// What an import has observed is later than every push.
		if path := revision.ParsePath(key); s.Record.AdoptedImports.GetValue(path) == "" && s.Imported.GetValue(path) == "" {
			return s.Record.LastPushes[path].EndedAt.UnixMilli()
		}
		return math.MaxInt64
	}
	keys := slices.Sorted(maps.Keys(resolved))
	if resolved[spec.AssumedCoresKey] == "" && !slices.ContainsFunc(keys, func(key string) bool { return len(s.fleet.Config.Keys[key].Effects) > 0 }) {
		return []spec.Edit{resolved.toEdit()}
	}
	slices.SortStableFunc(keys, func(a, b string) int { return cmp.Compare(getPushTime(a), getPushTime(b)) })
	first := resolved.selectKeys(func(key string) bool { return resolved[key] == "" })
	layers, pushTimes := []assignments{first}, map[string]int64{}
	for _, key := range keys {
		if resolved[key] == "" {
			continue
		}
		affected := slices.DeleteFunc(s.fleet.Config.ListAffectedKeys(key), func(name string) bool { return name == "cpu_cost" })
		// A CPU target refers only to the capacity of its own push.
		if key == spec.AssumedCoresKey {
			affected = append(affected, targetCPUKey)
		}
		if slices.ContainsFunc(affected, func(name string) bool { return pushTimes[name] != 0 && pushTimes[name] != getPushTime(key) }) {
			layers, pushTimes = append(layers, assignments{}), map[string]int64{}
		}
		layers[len(layers)-1][key] = resolved[key]
		for _, name := range affected {
			pushTimes[name] = getPushTime(key)
		}
	}
	for _, layer := range layers {
		edits = append(edits, layer.toEdit())
	}
	return edits
}
