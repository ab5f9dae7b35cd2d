package manifest

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

const (
	replicasPath           = "spec.replicas"
	templateSpecPrefix     = "spec.template.spec."
	templateMetadataPrefix = "spec.template.metadata."
	// keptCount stands for an edit that leaves spec.replicas as it is.
	keptCount = "kept"
)

func decodeJSONTree(data []byte) (tree any, err error) {
	stream := json.NewDecoder(bytes.NewReader(data))
	stream.UseNumber()
	err = stream.Decode(&tree)
	return tree, err
}

// decodeJSONObjects returns the objects of a sequence of JSON documents. Errors name source.
func decodeJSONObjects(source, text string) (objects []object, err error) {
	stream := json.NewDecoder(strings.NewReader(text))
	stream.UseNumber()
	for {
		var tree any
		if err := stream.Decode(&tree); errors.Is(err, io.EOF) {
			return objects, checkTypes(objects)
		} else if err != nil {
			return nil, spec.Errorf(source, 0, "invalid JSON: %v", err)
		}
		objects = append(objects, listObjects(source, tree)...)
	}
}

func computeDigest(values ...any) string {
	encoded, _ := json.Marshal(values) // A parsed document always encodes.
	return fmt.Sprintf("%.16x", sha256.Sum256(encoded))
}

// Object is one version of an object of a kind that the admission webhook gates. A nil one does not exist.
type Object struct {
	object
	// fields holds the leaves by their paths, except defaults and the count of replicas.
	fields map[string]any
	// replicas is empty if it is not stated.
	replicas string
}

// ParseObject reads an object in JSON, from a manifest or from the API server. It returns nil for an empty text.
func ParseObject(text string) (*Object, error) {
	objects, err := decodeJSONObjects("", text)
	switch {
	case err != nil || len(objects) == 0:
		return nil, err
	case len(objects) > 1 || !objects[0].isGated():
		return nil, spec.Errorf("", 0, "expected one object of the kinds %s", strings.Join(slices.Sorted(maps.Keys(gatedKinds)), ", "))
	}
	return normalizeObject(objects[0])
}

func normalizeObject(source object) (*Object, error) {
	normalized := &Object{object: source.canonicalize()}
	withoutDefaults := normalized.object
	withoutDefaults.tree = getMember[map[string]any](removeDefaults(source.kind, normalized.tree))
	fields := withoutDefaults.newFieldSet()
	normalized.fields, normalized.replicas = fields.values, formatScalar(fields.values[replicasPath])
	delete(normalized.fields, replicasPath)
	return normalized, source.wrapError(fields.err)
}

// String returns the object's kind and name.
func (o *Object) String() string { return o.formatName() }

// GetKey identifies the object within its namespace.
func (o *Object) GetKey() string { return o.group + "/" + o.kind + "/" + o.Name }

// computeContentDigest covers all fields of the object.
func (o *Object) computeContentDigest() string { return computeDigest(o.fields) }

// computeVersionDigest covers the fields of a workload at paths, and the whole spec of its pods. A pull policy counts only if paths has it,
// because the API server keeps the default of an earlier image.
func (o *Object) computeVersionDigest(paths []string) string {
	values := maps.Clone(o.fields)
	maps.DeleteFunc(values, func(path string, _ any) bool {
		return (!strings.HasPrefix(path, templateSpecPrefix) || strings.HasSuffix(path, "ullPolicy")) && !slices.Contains(paths, path)
	})
	return computeDigest(values)
}

// computePodDigest covers the spec of a workload's pods, except pull policies and the suffix that Flagger gives to the names in its copy.
func (o *Object) computePodDigest() string {
	values := map[string]string{}
	for path, value := range o.fields {
		if strings.HasPrefix(path, templateSpecPrefix) && !strings.HasSuffix(path, "ullPolicy") {
			encoded, _ := json.Marshal(value) // A parsed document always encodes.
			values[path] = strings.ReplaceAll(string(encoded), `-primary"`, `"`)
		}
	}
	return computeDigest(values)
}

// listVersionPaths returns Binding.Paths. Other writers add to the metadata of a pod template, so only its stated fields count.
func (e *ObjectEdit) listVersionPaths() []string {
	paths := slices.Clone(e.paths)
	for path := range e.Object.fields {
		if strings.HasPrefix(path, templateMetadataPrefix) {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// Kinds of a PodReference.
const (
	ConfigMapKind = "ConfigMap"
	SecretKind    = "Secret"
)

// PodReference names a ConfigMap or a Secret in the namespace of a pod.
type PodReference struct {
	Kind string `json:"kind"`
	Name string `json:"name"`
}

// ListPodReferences returns the sorted objects that the pods of a workload's object mount, read, or pull their images with.
func ListPodReferences(workload map[string]any) []PodReference {
	return listPodReferences(workload, true)
}

// ListRequiredReferences returns those of ListPodReferences that are not optional.
func ListRequiredReferences(workload map[string]any) []PodReference {
	return listPodReferences(workload, false)
}

func listPodReferences(workload map[string]any, includeOptional bool) (targets []PodReference) {
	visitMappings(getMember[any](workload, "spec", "template"), "", func(field string, members map[string]any) {
		name, secretName := getMember[string](members, "name"), getMember[string](members, "secretName")
		switch {
		case getMember[bool](members, "optional") && !includeOptional:
		case name != "" && strings.HasPrefix(field, "configMap"):
			targets = append(targets, PodReference{ConfigMapKind, name})
		case secretName != "" || name != "" && strings.Contains(strings.ToLower(field), "secret"):
			targets = append(targets, PodReference{SecretKind, cmp.Or(secretName, name)})
		}
	})
	slices.SortFunc(targets, func(a, b PodReference) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Name, b.Name)) })
	return slices.Compact(targets)
}

// ObjectEdit is the creation, update or deletion of an object. It is the same for two manifests and for the objects that the API server
// derives from them, whatever the fields that neither version changes.
type ObjectEdit struct {
	// Object is the new version, or the deleted one.
	Object *Object
	// Digest covers the kind, the name, an autoscaler's target, and the old and new value of each field that differs, except the count of replicas.
	Digest string
	// AddedConfigMaps holds the names of those that only the new version refers to.
	AddedConfigMaps []string

	// itemDigest is Digest without the orders of lists, and orders has the new order of each list whose names differ, by path.
	itemDigest               string
	orders                   map[string][]string
	paths                    []string
	oldReplicas, newReplicas string
	isCreation, isDeletion   bool
}

// CompareObjects returns the edit from before to after, of which one may be nil.
func CompareObjects(before, after *Object) ObjectEdit {
	edit := ObjectEdit{Object: cmp.Or(after, before), paths: []string{}, isCreation: before == nil, isDeletion: after == nil}
	if edit.isDeletion {
		edit.Digest = computeDigest(before.GetKey(), before.getTargetName())
		return edit
	}
	before = cmp.Or(before, &Object{})
	edit.oldReplicas, edit.newReplicas = before.replicas, after.replicas
	values := map[string][2]any{}
	for _, fields := range []map[string]any{before.fields, after.fields} {
		for path := range fields {
			if !reflect.DeepEqual(before.fields[path], after.fields[path]) && !keepsPullPolicy(before, after, path) {
				values[path] = [2]any{before.fields[path], after.fields[path]}
			}
		}
	}
	edit.paths, edit.Digest = append(edit.paths, slices.Sorted(maps.Keys(values))...), computeDigest(after.GetKey(), after.getTargetName(), values)
	edit.orders = map[string][]string{}
	for path, versions := range values {
		_, wasList := versions[0].(itemOrder)
		if order, isList := versions[1].(itemOrder); wasList || isList {
			edit.orders[path] = order
			delete(values, path)
		}
	}
	edit.itemDigest = computeDigest(after.GetKey(), after.getTargetName(), values)
	oldTargets := ListPodReferences(before.tree)
	for _, target := range ListPodReferences(after.tree) {
		if target.Kind == ConfigMapKind && !slices.Contains(oldTargets, target) {
			edit.AddedConfigMaps = append(edit.AddedConfigMaps, target.Name)
		}
	}
	return edit
}

// keepsPullPolicy reports whether path is an unchanged pull policy, which can become, or cease to be, the default of its image.
func keepsPullPolicy(before, after *Object, path string) bool {
	return strings.HasSuffix(path, "ullPolicy") && reflect.DeepEqual(before.newFieldSet().values[path], after.newFieldSet().values[path])
}

func (e *ObjectEdit) keepsCount() bool {
	return !e.isCreation && cmp.Or(e.oldReplicas, "1") == cmp.Or(e.newReplicas, "1")
}

// IsEmpty reports whether the edit leaves all that a review would compare as it is.
func (e *ObjectEdit) IsEmpty() bool { return !e.isDeletion && len(e.paths) == 0 && e.keepsCount() }

// String describes the edit without its values, which may be secret.
func (e *ObjectEdit) String() string {
	const maxPathCount = 8
	paths := slices.Clone(e.paths[:min(len(e.paths), maxPathCount)])
	if len(e.paths) > maxPathCount {
		paths = append(paths, fmt.Sprintf("%d more", len(e.paths)-maxPathCount))
	}
	switch {
	case e.isCreation:
		return "the creation of " + e.Object.String()
	case e.isDeletion:
		return "the deletion of " + e.Object.String()
	case !e.keepsCount():
		paths = append(paths, fmt.Sprintf("%s from %s to %s", replicasPath, cmp.Or(e.oldReplicas, "1"), cmp.Or(e.newReplicas, "1")))
	}
	return fmt.Sprintf("this edit of %s (%s)", e.Object, strings.Join(paths, ", "))
}

// Binding is an edit of one object that a reviewed change stands for. Servers store it with the rehearsal.
type Binding struct {
	// Key is Object.GetKey. Namespace is empty if neither the manifests nor the fleet state it.
	Key       string `json:"key"`
	Namespace string `json:"namespace,omitempty"`
	// Digest is ObjectEdit.Digest.
	Digest string `json:"digest"`
	// ItemDigest is Digest without the orders of lists, and Orders has the new names of those lists, by path. Both are empty if the edit has no such order.
	ItemDigest string              `json:"item_digest,omitempty"`
	Orders     map[string][]string `json:"orders,omitempty"`
	// Counts holds the values that spec.replicas may have afterwards, or keptCount.
	Counts []string `json:"counts"`
	// ConfigMaps holds the content digest of each of ObjectEdit.AddedConfigMaps that the manifests have, by name.
	ConfigMaps map[string]string `json:"config_maps,omitempty"`
	// Owners holds the names of the workloads on which the edit of a ConfigMap is rehearsed. It is empty if there are none, which needs an approval.
	Owners []string `json:"owners,omitempty"`
	// Service is set for a workload. Paths then holds its edited fields and its pods' metadata, and ContentDigest covers those and the pods' spec.
	Service       string   `json:"service,omitempty"`
	Paths         []string `json:"paths,omitempty"`
	ContentDigest string   `json:"content_digest,omitempty"`
	// BaseDigest covers the pods' spec before the edit.
	BaseDigest string `json:"base_digest,omitempty"`
	// Services holds those whose edit lacks something until the object is stored. Bit stands for the object among theirs.
	Services []string   `json:"services,omitempty"`
	Bit      ObjectMask `json:"bit,omitempty"`
	// PartialEdits holds, in the first binding of each service, its modelled edit for each set of pending objects. An absent one is empty.
	PartialEdits map[string]map[ObjectMask]spec.Edit `json:"partial_edits,omitempty"`
}

// HasSameEdit reports whether other, which may be of another review, has the same edit of an object with the same key.
func (b *Binding) HasSameEdit(other *Binding) bool {
	return b.Digest == other.Digest && slices.Equal(b.Counts, other.Counts) && (other.Namespace == "" || b.matchesNamespace(other.Namespace))
}

func (b *Binding) matchesNamespace(namespace string) bool {
	return b.Namespace == "" || b.Namespace == namespace
}

// Covers reports whether edit is the reviewed one. configMaps holds those of its AddedConfigMaps that exist.
func (b *Binding) Covers(edit *ObjectEdit, configMaps []*Object) bool {
	isAltered := func(stored *Object) bool {
		return b.ConfigMaps[stored.Name] != "" && b.ConfigMaps[stored.Name] != stored.computeContentDigest()
	}
	hasCount := slices.Contains(b.Counts, cmp.Or(edit.newReplicas, "1")) || slices.Contains(b.Counts, keptCount) && edit.keepsCount()
	return (b.Digest == edit.Digest || b.coversItems(edit)) && b.matchesNamespace(edit.Object.Namespace) && hasCount && !slices.ContainsFunc(configMaps, isAltered)
}

// coversItems reports whether edit is the reviewed one in lists to which other writers have added items.
func (b *Binding) coversItems(edit *ObjectEdit) bool {
	return b.ItemDigest != "" && b.ItemDigest == edit.itemDigest && maps.EqualFunc(b.Orders, edit.orders, func(reviewed, applied []string) bool {
		return slices.Equal(intersectNames(reviewed, applied), intersectNames(applied, reviewed))
	})
}

// CoversReader reports whether the edit of a ConfigMap is rehearsed on a workload that reads it, given as Object.GetKey. Flagger's copy counts as its original.
func (b *Binding) CoversReader(key string) bool {
	name := key[strings.LastIndexByte(key, '/')+1:]
	return len(b.Owners) == 0 || slices.Contains(b.Owners, name) || slices.Contains(b.Owners, strings.TrimSuffix(name, "-primary"))
}

// HasOldValuesOf reports whether other edits only the pods' spec, and b edits each of those fields from the same old value.
func (b *Binding) HasOldValuesOf(other *Binding) bool {
	isEditedByOther := func(path string) bool { return !strings.HasPrefix(path, templateMetadataPrefix) }
	return b.Service != "" && b.Service == other.Service && b.Key == other.Key && b.BaseDigest == other.BaseDigest && slices.Equal(other.Counts, []string{keptCount}) &&
		slices.ContainsFunc(other.Paths, isEditedByOther) && !slices.ContainsFunc(other.Paths, func(path string) bool {
		return isEditedByOther(path) && (!strings.HasPrefix(path, templateSpecPrefix) || !slices.Contains(b.Paths, path))
	})
}

// EditsOnlyTemplate reports whether b is of a workload, and edits nothing outside its pod template.
func (b *Binding) EditsOnlyTemplate() bool {
	return b.Service != "" && slices.Equal(b.Counts, []string{keptCount}) && !slices.ContainsFunc(b.Paths, func(path string) bool {
		return !strings.HasPrefix(path, templateMetadataPrefix) && !strings.HasPrefix(path, templateSpecPrefix)
	})
}

// IsApplied reports whether a workload has the reviewed values and the reviewed pod template.
func (b *Binding) IsApplied(workload *Object) bool {
	return b.Service != "" && b.Key == workload.GetKey() && b.matchesNamespace(workload.Namespace) &&
		b.ContentDigest == workload.computeVersionDigest(b.Paths)
}

// CoversStep reports whether workload is the reviewed version, and all that its pods' spec has changed since stable is reviewed.
func (b *Binding) CoversStep(stable, workload *Object) bool {
	return b.IsApplied(workload) && slices.Contains([]string{b.BaseDigest, workload.computePodDigest()}, stable.computePodDigest())
}
