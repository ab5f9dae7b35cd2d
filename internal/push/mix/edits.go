package mix

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// KeyEdit is what a change does to one key of a service, or of the platform if Service is empty.
// The Value of a secret key is its reference.
type KeyEdit struct {
	Service string
	rollout.Setting
	// IsOldInferred is true if Old comes from telemetry, and so may differ in each recording.
	IsOldInferred bool
}

// Edits holds all edits of one change, grouped by service.
type Edits []KeyEdit

// ResolveValues returns the config of a service's hosts in zone, without the values that only some of them have.
func ResolveValues(fleet *snapshot.Fleet, inferred Inferred, service, zone string, edits ...spec.Edit) (map[string]spec.Setting, error) {
	return fleet.Config.ResolveValues(service, inferred[service], append(fleet.ListZoneEdits(service, zone), edits...)...)
}

// ResolveEdits fixes the old and the new value of every key of change on the config that fleet pins.
func ResolveEdits(fleet *snapshot.Fleet, inferred Inferred, change *spec.Change) (edits Edits, err error) {
	for _, name := range slices.Sorted(maps.Keys(change.Controllers)) {
		setting := rollout.Setting{Key: spec.ControllerKeyPrefix + string(name), Value: encodeValue(change.Controllers[name])}
		if previous := fleet.GetController(name); previous.Executable != "" {
			setting.Old = encodeValue(previous)
		}
		edits = append(edits, KeyEdit{Setting: setting})
	}
	for _, service := range append([]string{""}, fleet.ServiceNames()...) {
		if !change.TargetsService(service) {
			continue
		}
		for _, zone := range append([]string{""}, listDistinctZones(fleet, change, service)...) {
			edits, err = edits.appendZone(fleet, inferred, change, service, zone)
			if err != nil {
				return nil, err
			}
		}
	}
	return edits, nil
}

func encodeValue(process spec.ControllerProcess) rollout.Value {
	encoded, _ := json.Marshal(process) // Plain data always encodes.
	return rollout.Value(encoded)
}

// listDistinctZones returns the zones in which the change or the current config of a service may differ from the rest.
func listDistinctZones(fleet *snapshot.Fleet, change *spec.Change, service string) []string {
	zones := change.ListZones(service)
	sharedCount := len(fleet.ListCurrentEdits(service, nil))
	for index, zone := range fleet.Zones {
		if len(fleet.ListCurrentEdits(service, &snapshot.Host{Zone: index})) > sharedCount {
			zones = append(zones, zone.Name)
		}
	}
	slices.Sort(zones)
	return slices.Compact(zones)
}

// appendZone omits the edits of a single zone that equal those of all zones, which e already has.
func (e Edits) appendZone(fleet *snapshot.Fleet, inferred Inferred, change *spec.Change, service, zone string) (Edits, error) {
	edit := change.GetEdit(service, zone)
	if service == "" {
		edit = edit.FilterKeys(spec.IsPlatformKey)
	}
	if edit.IsEmpty() {
		return e, nil
	}
	// The envelope is an assumed effect, and no value that hosts get.
	edit.Envelope = spec.Envelope{}
	edit = prepareTargetPush(fleet, inferred, service, zone, edit)
	before, beforeError := ResolveValues(fleet, inferred, service, zone)
	after, afterError := ResolveValues(fleet, inferred, service, zone, edit)
	for _, key := range listReplacedKeys(edit, before, change.GetEdit(service, "")) {
		resolved := KeyEdit{Service: service, Setting: rollout.Setting{Key: key}}
		// An assumed value of such a key must not return as a pushed one, in a recording or after a revert.
		if old, exists := before[key]; exists && (old.Origin != spec.OriginDefault || !spec.IsFittedKey(key)) {
			resolved.Old = rollout.NewValue(fleet.Config.RedactValue(key, old.Value))
			resolved.IsOldInferred, resolved.IsSecret = old.Origin == spec.OriginInferred, isSecret(&fleet.Config, key, old.Value)
		}
		if value, isSet := edit.Set[key]; isSet {
			resolved.Value = rollout.NewValue(value)
			resolved.IsSecret = resolved.IsSecret && !fleet.Config.IsDeclaredPublic(key) || isSecret(&fleet.Config, key, value)
		} else if _, isMultiplied := edit.Multiply[key]; isMultiplied {
			resolved.Value = rollout.NewValue(after[key].Value)
		}
		if zone == "" || !e.endsWithEdit(resolved) {
			resolved.Zone = zone
			e = append(e, resolved)
		}
	}
	return e, cmp.Or(beforeError, afterError)
}

// listReplacedKeys returns the keys of edit, and the members that it removes with them: those that before states, and those
// of wider, which is the change's edit of all zones.
func listReplacedKeys(edit spec.Edit, before map[string]spec.Setting, wider spec.Edit) []string {
	edited, members := edit.ListKeys(), wider.ListKeys()
	for key, setting := range before {
		if setting.Origin != spec.OriginDefault && setting.Origin != spec.OriginInferred {
			members = append(members, key)
		}
	}
	members = slices.DeleteFunc(members, func(member string) bool {
		return !slices.ContainsFunc(edited, func(key string) bool { return rollout.ContainsKey(key, member) })
	})
	return slices.Compact(slices.Sorted(slices.Values(append(members, edited...))))
}

// endsWithEdit reports whether edit is among those of the last service.
func (e Edits) endsWithEdit(edit KeyEdit) bool {
	for _, other := range slices.Backward(e) {
		if other == edit || other.Service != edit.Service {
			return other == edit
		}
	}
	return false
}

func isSecret(fleet *spec.FleetConfig, key string, value spec.Value) bool {
	return IsSecretReference(value) || fleet.RedactValue(key, value) == spec.RedactedValue
}

// IsSecretReference reports whether value stands for a secret value in the ledger.
func IsSecretReference(value spec.Value) bool {
	digits, hasPrefix := strings.CutPrefix(string(value), ledger.SecretPrefix)
	return hasPrefix && len(digits) >= 16 && strings.Trim(digits, "0123456789abcdef") == ""
}

// DescribeValue returns a value as the API shows it: nil if the key is absent, and never a secret.
func DescribeValue(fleet *spec.FleetConfig, setting rollout.Setting, value rollout.Value) *spec.Value {
	switch {
	case value == "":
		return nil
	case setting.IsSecret || isSecret(fleet, setting.Key, value.Decode()):
		return new(spec.RedactedValue)
	}
	return new(value.Decode())
}

// Describe returns the edits as the API shows them.
func (e Edits) Describe(fleet *spec.FleetConfig) []api.KeyEdit {
	described := make([]api.KeyEdit, len(e))
	for index, edit := range e {
		described[index] = api.KeyEdit{
			Service: edit.Service, Zone: edit.Zone, Key: edit.Key, IsOldUnknown: edit.IsOldUnknown,
			Old: DescribeValue(fleet, edit.Setting, edit.Old), New: DescribeValue(fleet, edit.Setting, edit.Value),
		}
		if edit.Service == "" && strings.HasPrefix(edit.Key, spec.ControllerKeyPrefix) {
			described[index].Old, described[index].New = describeController(edit.Old), describeController(edit.Value)
		}
	}
	return described
}

func describeController(value rollout.Value) *spec.Value {
	var process spec.ControllerProcess
	_ = json.Unmarshal([]byte(value), &process) // Fails only for the empty value, which is the stock controller.
	return new(process.Describe())
}

// removeInferred returns the edit without an old value that a newer recording may change.
func (e KeyEdit) removeInferred() KeyEdit {
	if e.IsOldInferred {
		e.Old = ""
	}
	return e
}

// editIndex holds edits by service, and then by zone and key.
type editIndex map[string]map[[2]string]KeyEdit

func (e Edits) buildIndex() editIndex {
	index := editIndex{}
	for _, edit := range e {
		if index[edit.Service] == nil {
			index[edit.Service] = map[[2]string]KeyEdit{}
		}
		index[edit.Service][[2]string{edit.Zone, edit.Key}] = edit
	}
	return index
}

// findEdit returns what happens to the key of target in its service and zone. It has no values if nothing does.
func (i editIndex) findEdit(target KeyEdit) KeyEdit {
	edit := cmp.Or(i[target.Service][[2]string{target.Zone, target.Key}], i[target.Service][[2]string{"", target.Key}])
	edit.Service, edit.Zone, edit.Key = target.Service, target.Zone, target.Key
	return edit
}

// CheckUnchanged returns an error that names the first edit in which current differs from the rehearsed e.
func (e Edits) CheckUnchanged(fleet *spec.FleetConfig, current Edits) error {
	rehearsedIndex, currentIndex := e.buildIndex(), current.buildIndex()
	for _, target := range slices.Concat(current, e) {
		// A service that has joined the fleet since is rehearsed at the start.
		if rehearsedIndex[target.Service] == nil || currentIndex[target.Service] == nil {
			continue
		}
		if previous, edit := rehearsedIndex.findEdit(target), currentIndex.findEdit(target); previous.removeInferred() != edit.removeInferred() {
			described := Edits{previous, edit}.Describe(fleet)
			return fmt.Errorf("it was rehearsed as %v, and would now be %v", described[0], described[1])
		}
	}
	return nil
}

// ComputeApprovalKey returns the digest that an approval binds: that of the change and of the old values.
func (e Edits) ComputeApprovalKey(changeDigest string) string {
	hash := sha256.New()
	fmt.Fprintln(hash, changeDigest)
	for _, edit := range e {
		fmt.Fprintf(hash, "%q %q %q %q\n", edit.Service, edit.Zone, edit.Key, edit.removeInferred().Old)
	}
	return fmt.Sprintf("%x", hash.Sum(nil))
}

// GroupServices returns the edits with each distinct list of settings once.
func (e Edits) GroupServices() (groups []ledger.ServiceEdit) {
	byService := map[string][]rollout.Setting{}
	for _, edit := range e {
		byService[edit.Service] = append(byService[edit.Service], edit.Setting)
	}
	groupIndexes := map[string]int{}
	for _, service := range slices.Sorted(maps.Keys(byService)) {
		content, _ := json.Marshal(byService[service]) // Plain data always encodes.
		index, found := groupIndexes[string(content)]
		if !found {
			index, groupIndexes[string(content)] = len(groups), len(groups)
			groups = append(groups, ledger.ServiceEdit{Settings: byService[service]})
		}
		groups[index].Services = append(groups[index].Services, service)
	}
	return groups
}

// InvertRollout returns the change that undoes a completed rollout. recording pins no pushes.
func InvertRollout(recording *snapshot.Fleet, r *rollout.Rollout, rolloutEdits []ledger.RolloutEdit) (*spec.Change, error) {
	restored := make([]ledger.RolloutEdit, len(rolloutEdits))
	for index, edit := range rolloutEdits {
		restored[index] = ledger.RolloutEdit{Service: edit.Service, Settings: listRestoredSettings(&recording.Config, edit)}
		if err := setRestoredControllers(recording, edit, restored[index].Settings); err != nil {
			return nil, err
		}
	}
	return BuildChange(recording, "revert of rollout "+r.ID, r.Stages, restored)
}

// BuildChange returns the change that gives the settings of rolloutEdits to the recorded hosts. It may modify them.
func BuildChange(recording *snapshot.Fleet, name string, stages []spec.Stage, rolloutEdits []ledger.RolloutEdit) (*spec.Change, error) {
	change := &spec.Change{Name: name, Rollout: stages}
	services := recording.ServiceNames()
	var edits Edits
	for _, edit := range rolloutEdits {
		settings := edit.Settings
		if edit.Service == "" {
			platform, controllers, err := splitControllers(settings)
			if err != nil {
				return nil, err
			}
			change.Controllers, change.Services.Group = controllers, spec.GroupAll
			for _, push := range groupSettings("", platform) {
				change.Edits = append(change.Edits, spec.ScopedEdit{Edit: push.Edit})
			}
		} else if index := slices.Index(services, edit.Service); index >= 0 {
			settings = selectRecordedZones(recording, &recording.Services[index], settings)
			for _, setting := range slices.DeleteFunc(settings, func(s rollout.Setting) bool { return spec.IsPlatformKey(s.Key) }) {
				edits = append(edits, KeyEdit{Service: edit.Service, Setting: setting})
			}
		}
	}
	for _, group := range edits.GroupServices() {
		if change.Services.Group == "" {
			change.Services.Names = append(change.Services.Names, group.Services...)
		}
		for _, push := range groupSettings("", group.Settings) {
			change.Edits = append(change.Edits, spec.ScopedEdit{Services: spec.ServiceSet{Names: group.Services}, Zones: push.Zones, Edit: push.Edit})
		}
	}
	slices.Sort(change.Services.Names)
	return fillEmptyChange(change), nil
}

// fillEmptyChange adds an edit without effect if change has none, because a change needs a key.
func fillEmptyChange(change *spec.Change) *spec.Change {
	if len(change.Edits)+len(change.Controllers) == 0 {
		change.Services.Group = spec.GroupAll
		change.Edits = []spec.ScopedEdit{{Edit: spec.Edit{Multiply: map[string]spec.Ratio{"cpu_cost": spec.One}}}}
	}
	return change
}

// selectRecordedZones returns settings under the current names of their zones, without the zones in which service has no host.
func selectRecordedZones(recording *snapshot.Fleet, service *snapshot.Service, settings []rollout.Setting) []rollout.Setting {
	config := rollout.ServiceConfig{Committed: settings}
	return slices.DeleteFunc(config.SelectEffective(&recording.Config, recording.Zones, service.Name).Committed, func(setting rollout.Setting) bool {
		isInZone := func(slot snapshot.Slot) bool { return recording.Zones[slot.Zone].Name == setting.Zone }
		return setting.Zone != "" && !slices.ContainsFunc(service.Slots, isInZone)
	})
}

// listRestoredSettings returns the values that a service has once edit is reverted.
func listRestoredSettings(fleet *spec.FleetConfig, edit ledger.RolloutEdit) (restored []rollout.Setting) {
	replaced := rollout.ServiceConfig{Committed: edit.Replaced}
	for _, setting := range addRemovedMembers(fleet, edit) {
		given := rollout.GetGivenValue(fleet, edit.Service, setting.Key)
		if !setting.IsOldUnknown && rollout.EqualValues(setting.Key, given, setting.Value) {
			given = "" // fleet.yaml was exported since.
		}
		if setting.Old == rollout.NewValue(spec.RedactedValue) { // A public value has replaced a secret one.
			setting.Old, setting.IsSecret = "", true
		}
		// A migrated rollout has no old values.
		setting.Value = cmp.Or(setting.Old, replaced.ResolveHost("", setting.Zone)[setting.Key].Value, given)
		if setting.Old = ""; isUnreadable(fleet, setting) {
			setting.Value = ""
		}
		restored = append(restored, setting)
	}
	// A secret member has no old value of its own, and returns with its adopted mapping.
	return slices.DeleteFunc(slices.Clone(restored), func(member rollout.Setting) bool {
		return member.Value == "" && slices.ContainsFunc(restored, func(parent rollout.Setting) bool {
			return parent.Zone == member.Zone && parent.Value.ListLeaves(parent.Key)[member.Key] != ""
		})
	})
}

// addRemovedMembers returns the settings of edit with one for each member that it removed. A rollout of an older release has none.
func addRemovedMembers(fleet *spec.FleetConfig, edit ledger.RolloutEdit) []rollout.Setting {
	settings, members := slices.Clip(edit.Settings), slices.Clip(edit.Replaced)
	for _, key := range rollout.ListGivenKeys(fleet, edit.Service) {
		members = append(members, rollout.Setting{Key: key, IsSecret: fleet.IsSecret(key)})
	}
	for _, parent := range edit.Settings {
		for _, member := range members {
			removal := rollout.Setting{Key: member.Key, Zone: cmp.Or(parent.Zone, member.Zone), IsSecret: member.IsSecret, Sequence: parent.Sequence}
			isSame := func(other rollout.Setting) bool { return other.Key == removal.Key && other.Zone == removal.Zone }
			if member.Key != parent.Key && rollout.ContainsKey(parent.Key, member.Key) && !slices.ContainsFunc(settings, isSame) {
				settings = append(settings, removal)
			}
		}
	}
	return settings
}
