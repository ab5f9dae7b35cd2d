package manifest

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

// difference is the edit from one version of a workload to another, with the old values of its keys.
type difference struct {
	spec.Edit
	previous spec.Settings
}

// diffWorkload is the only place that may omit a field that differs: if it means the same in both versions, or if a
// built-in key of the result represents it. Any other becomes an opaque key.
func diffWorkload(before, after *Workload) (*difference, error) {
	d := &difference{spec.Edit{Set: spec.Settings{}, Multiply: map[string]spec.Ratio{}}, spec.Settings{}}
	switch {
	case after.hasPods && !before.hasPods:
		return nil, errors.New("it is new, so no recording shows its load; `twin review` asks for an approval instead")
	case before.hasPods && !after.hasPods:
		d.Set = spec.Settings{"replicas": "0", autoscalerEnabledKey: "false"}
		return d, nil
	case before.kind != "" && after.kind != "" && before.kind != after.kind:
		return nil, fmt.Errorf("its kind changes from %.40q to %.40q, so it is new, and no recording shows its load", before.kind, after.kind)
	}
	d.addSettings(before, after)
	isRepresented := d.addResources(before, after)
	names := slices.AppendSeq(slices.Collect(maps.Keys(before.fields)), maps.Keys(after.fields))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if isRepresented[name] || isFieldEquivalent(before, after, name) || d.representsField(before, after, name) {
			continue
		}
		if err := d.addField(before, after, name); err != nil {
			return nil, err
		}
	}
	if d.IsEmpty() {
		return d, nil
	}
	d.addApprovals(before, after)
	d.addReadinessDelay(before, after)
	d.abbreviateObjects(before, after)
	d.markInertMetadata(before, after)
	return d, d.preserveCoveredFields(before, after)
}

// abbreviateObjects replaces the keys of an object with its digest if they may exceed the limits of a change, as those of a schema do,
// or if a push would take one for a member of another.
func (d *difference) abbreviateObjects(before, after *Workload) {
	const maxKeyCount, maxKeyDepth, maxKeyBytes, maxValueBytes, maxValueDepth = 100, 16, 512, 32 << 10, 32
	keysByObject, isTooLarge := map[objectID][]string{}, map[objectID]bool{}
	for _, key := range d.ListKeys() {
		if source, value := cmp.Or(after.sources[key], before.sources[key]), string(d.Set[key]); source.object != nil && source.prefix != "" {
			id := source.objectID
			keysByObject[id] = append(keysByObject[id], key)
			isTooLarge[id] = isTooLarge[id] || len(keysByObject[id]) > maxKeyCount || strings.Count(key, ".") >= maxKeyDepth || len(key) > maxKeyBytes ||
				len(value) > maxValueBytes || measureDepth(after.fields[key]) > maxValueDepth || value != "" && hasDottedSibling(after.otherObjects[id], source.path)
		}
	}
	for id, keys := range keysByObject {
		if !isTooLarge[id] {
			continue
		}
		for _, key := range keys {
			delete(d.Set, key)
			delete(d.previous, key)
		}
		d.Unset = slices.DeleteFunc(d.Unset, func(key string) bool { _, found := slices.BinarySearch(keys, key); return found })
		prefix := cmp.Or(after.otherObjects[id].prefix, before.otherObjects[id].prefix)
		key, content := prefix+"sha256", spec.EncodeValue(after.otherObjects[id].tree)
		// A public digest would confirm a guess of the secret.
		if defaults := new(spec.FleetConfig); !defaults.IsSecret(key) && defaults.IsSecretValue(key, content) {
			key = prefix + "secret_sha256"
		}
		d.Set[key] = spec.EncodeValue(fmt.Sprintf("%x", sha256.Sum256([]byte(content))))
	}
}

// hasDottedSibling reports whether path is a key of config data whose name another extends by a dot, as config.yaml extends config.
func hasDottedSibling(source object, path string) bool {
	section, key, _ := strings.Cut(path, ".")
	return slices.ContainsFunc(slices.Collect(maps.Keys(getMember[map[string]any](source.tree, section))), func(name string) bool { return strings.HasPrefix(name, key+".") })
}

func measureDepth(tree any) (depth int) {
	for _, member := range slices.AppendSeq(slices.Clone(getMember[[]any](tree)), maps.Values(getMember[map[string]any](tree))) {
		depth = max(depth, 1+measureDepth(member))
	}
	return depth
}

// preserveCoveredFields accounts for the unchanged fields whose names extend an edited key by a dot, as the label
// app.kubernetes.io/name extends app. A push takes them for members of that key, and removes them with it.
func (d *difference) preserveCoveredFields(before, after *Workload) error {
	isUnset := map[string]bool{}
	for _, key := range d.Unset {
		isUnset[key] = true
	}
	for _, name := range slices.Sorted(maps.Keys(after.fields)) {
		for end := strings.LastIndexByte(name, '.'); end > 0; end = strings.LastIndexByte(name[:end], '.') {
			switch parent := name[:end]; {
			case d.Set[parent] != "":
				return fmt.Errorf("a change cannot set %q and keep %q, because a push takes the second key for a member of the first", parent, name)
			case isUnset[parent] && d.Set[name] == "":
				if err := d.addField(before, after, name); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (d *difference) addSettings(before, after *Workload) {
	for key, value := range after.Settings {
		if before.Settings[key] != value {
			d.Set[key] = value
		}
	}
	if after.isRecreated && !before.isRecreated { // The old settings may rest on an initial count of replicas.
		maps.Copy(d.Set, after.TranslateStrategy(0))
	}
	if before.Settings[startupTimeoutKey] != "" && after.Settings[startupTimeoutKey] == "" {
		d.Set[startupTimeoutKey] = "0s"
	}
	addsScaledObject := len(after.listControllers("ScaledObject")) > len(before.listControllers("ScaledObject")) // It needs an approval.
	losesAutoscaler := before.Autoscaler != nil && after.Autoscaler == nil && !addsScaledObject
	if losesAutoscaler {
		d.Set[autoscalerEnabledKey] = "false"
	}
	if (after.Autoscaler != nil || addsScaledObject) && !after.hasReplicas {
		delete(d.Set, "replicas")
	}
	for key := range d.Set {
		if value := before.Settings[key]; value != "" {
			d.previous[key] = value
		}
	}
	// The old version did not determine the count, so a stated one is an edit, whatever its value.
	if count := after.Settings["replicas"]; after.hasReplicas && count != "" && (!before.hasReplicas || losesAutoscaler) {
		d.Set["replicas"] = count
		delete(d.previous, "replicas")
	}
}

func isFieldEquivalent(before, after *Workload, name string) bool {
	oldValue, existed := before.fields[name]
	newValue, exists := after.fields[name]
	oldOrder, wasList := oldValue.(itemOrder)
	newOrder, isList := newValue.(itemOrder)
	// The fields of added and removed items are differences of their own.
	switch listName := strings.TrimSuffix(name, orderSuffix); {
	case wasList && isList:
		return slices.Equal(intersectNames(oldOrder, newOrder), intersectNames(newOrder, oldOrder))
	case wasList && !exists:
		return !hasTree(after.fields, listName+"."+oldOrder[0])
	case isList && !existed:
		return !hasTree(before.fields, listName+"."+newOrder[0])
	}
	oldTranslation, wasTranslated := before.translations[name]
	newTranslation, isTranslated := after.translations[name]
	return existed == exists && reflect.DeepEqual(oldValue, newValue) ||
		wasTranslated && isTranslated && oldTranslation.quantity == newTranslation.quantity
}

// intersectNames returns those of names that others has too, in the order of names.
func intersectNames(names, others []string) []string {
	others = slices.Sorted(slices.Values(others))
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, isCommon := slices.BinarySearch(others, name)
		return !isCommon
	})
}

// representsField reports whether a key that addSettings added accounts for the difference of a field.
func (d *difference) representsField(before, after *Workload, name string) bool {
	translated, isTranslated := after.translations[name]
	if _, exists := after.fields[name]; !isTranslated && !exists {
		translated, isTranslated = before.translations[name]
	}
	if path, isOfAutoscaler := strings.CutPrefix(name, autoscalerPrefix); isOfAutoscaler && (before.Autoscaler == nil) != (after.Autoscaler == nil) {
		isIdentityField := path == "apiVersion" || path == "kind" || spec.CoversKey("scaleTargetRef", path)
		if isIdentityField || isTranslated && after.Autoscaler == nil {
			return true
		}
	}
	return slices.ContainsFunc(translated.keys, func(key string) bool { return d.Set[key] != "" })
}

// addField sets or unsets the key that has the field's own name.
func (d *difference) addField(before, after *Workload, name string) error {
	switch value, exists := after.fields[name]; {
	case !exists:
		d.Unset = append(d.Unset, name)
	case value == nil || hasUnportable(value):
		return fmt.Errorf("the new value of %s is null, has a YAML tag, has a number that is not in plain decimal form, or has text "+
			"that YAML readers disagree on, such as off or a date; a change cannot hold it, so quote it, write true or false, or remove it", name)
	default:
		d.Set[name] = spec.EncodeValue(value)
	}
	const maxValueBytes = 200 // Reports do not show longer values.
	if value := before.fields[name]; value != nil && !hasUnportable(value) {
		if encoded := spec.EncodeValue(value); len(encoded) <= maxValueBytes && spec.IsValidValue(name, encoded) {
			d.previous[name] = encoded
		}
	}
	return nil
}

func hasUnportable(tree any) bool {
	switch tree := tree.(type) {
	case []any:
		return slices.ContainsFunc(tree, hasUnportable)
	case map[string]any:
		return slices.ContainsFunc(slices.Collect(maps.Values(tree)), hasUnportable)
	}
	_, isUnportable := tree.(spec.Unportable)
	return isUnportable
}
