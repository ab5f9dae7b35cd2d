package manifest

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// visitMappings calls visit for each mapping in tree, with the name of the field that holds it or its list.
// It skips metadata, which neither selects nor refers to an object.
func visitMappings(tree any, field string, visit func(field string, members map[string]any)) {
	for _, item := range getMember[[]any](tree) {
		visitMappings(item, field, visit)
	}
	members := getMember[map[string]any](tree)
	if members != nil {
		visit(field, members)
	}
	for name, member := range members {
		if name != "metadata" {
			visitMappings(member, name, visit)
		}
	}
}

// labelSet holds the names and values of labels. A nil value stands for any.
type labelSet map[[2]any]bool

func (s labelSet) contains(name string, value any) bool {
	return s[[2]any{name, nil}] || s[[2]any{name, formatScalar(value)}]
}

var labelNamePattern = regexp.MustCompile(`[\w./-]+`)

// listSelectedLabels returns the labels that the selectors of objects read.
func listSelectedLabels(objects []object) labelSet {
	labels := labelSet{}
	for _, current := range objects {
		visitMappings(current.getBody(), "", func(field string, members map[string]any) {
			// A selector can also be an expression, as in Calico's policies. Any of its words may name a label.
			for _, name := range labelNamePattern.FindAllString(getMember[string](members, "selector")+" "+getMember[string](members, "labelSelector"), -1) {
				labels[[2]any{name, nil}] = true
			}
			switch field {
			case "matchExpressions":
				labels[[2]any{formatScalar(members["key"]), nil}] = true
			case "selector", "matchLabels", "labels":
				for name, value := range members {
					if text, isText := value.(string); isText {
						labels[[2]any{name, text}] = true
					}
				}
			}
		})
	}
	return labels
}

// referencePatterns match the fields that name an object of each kind, such as configMapKeyRef, imagePullSecrets and credentialName.
var referencePatterns = map[string]*regexp.Regexp{
	ConfigMapKind: regexp.MustCompile(`(?i)configmap`), SecretKind: regexp.MustCompile(`(?i)secret|credential|certificate`),
}

// reference names a ConfigMap or a Secret.
type reference struct{ kind, name string }

// visitReferences calls visit for each field in tree that names a ConfigMap or a Secret, with the mapping that has the field.
func visitReferences(tree any, visit func(target reference, members map[string]any)) {
	visitMappings(tree, "", func(field string, members map[string]any) {
		for name, member := range members {
			text, isText := member.(string)
			for kind, pattern := range referencePatterns {
				if isText && (pattern.MatchString(name) || name == "name" && (pattern.MatchString(field) || members["kind"] == any(kind))) {
					visit(reference{kind, text}, members)
				}
			}
		}
	})
}

// listReferenced returns the ConfigMaps and Secrets that tree names, each once.
func listReferenced(tree any) (targets []reference) {
	visitReferences(tree, func(target reference, _ map[string]any) {
		if !slices.Contains(targets, target) {
			targets = append(targets, target)
		}
	})
	return targets
}

// listReferences returns the mappings in tree that name the ConfigMap or Secret id.
func listReferences(tree any, id objectID) (references []map[string]any) {
	if referencePatterns[id.kind] == nil || id.group != "" {
		return nil
	}
	visitReferences(tree, func(target reference, members map[string]any) {
		if target == (reference{id.kind, id.Name}) {
			references = append(references, members)
		}
	})
	return references
}

func hasReference(tree any, id objectID) bool { return len(listReferences(tree, id)) > 0 }

// listReferrers returns the objects that name the ConfigMap or Secret id.
func (w *Workload) listReferrers(id objectID) (referrers []object) {
	for _, other := range slices.AppendSeq(slices.Clone(w.neighbors.getReferrers()[reference{id.kind, id.Name}]), maps.Values(w.otherObjects)) {
		if mayShareNamespace(other.WorkloadID, id.WorkloadID) && hasReference(other.getBody(), id) {
			referrers = append(referrers, other)
		}
	}
	return referrers
}

// findReferenced returns the ConfigMap or Secret that the workload's pods get for target. It is zero if the manifests lack that.
func (w *Workload) findReferenced(target reference) object {
	for _, other := range w.listNeighbors(target.kind) {
		if other.group == "" && other.Name == target.name {
			return other
		}
	}
	return object{}
}

// listRequiredKeys returns the keys that a reference to a ConfigMap or Secret names, unless it is optional.
func listRequiredKeys(reference map[string]any) (keys []string) {
	for _, item := range append([]any{reference}, getMember[[]any](reference, "items")...) {
		if key := getMember[string](item, "key"); key != "" && !getMember[bool](reference, "optional") {
			keys = append(keys, key)
		}
	}
	return keys
}

// requiresKey reports whether an object has a reference to a key of the ConfigMap or Secret id that is not optional.
func (w *Workload) requiresKey(id objectID, key string) bool {
	return slices.ContainsFunc(w.listReferrers(id), func(referrer object) bool {
		return slices.ContainsFunc(listReferences(referrer.getBody(), id), func(reference map[string]any) bool {
			return slices.Contains(listRequiredKeys(reference), key)
		})
	})
}

// hasKey reports whether a ConfigMap or Secret has key.
func (o object) hasKey(key string) bool {
	return slices.ContainsFunc([]string{"data", "stringData", "binaryData"}, func(section string) bool { return getMember[any](o.tree, section, key) != nil })
}

// listMissingKeys describes, in order, the keys that only the new pods require, and that their ConfigMap or Secret in the manifests lacks. No such pod starts.
func listMissingKeys(before, after *Workload) (names []string) {
	visitReferences(after.source.getTemplate(), func(target reference, members map[string]any) {
		for _, key := range listRequiredKeys(members) {
			if source := after.findReferenced(target); source.tree != nil && !source.hasKey(key) && !before.requiresKey(source.objectID, key) {
				names = append(names, "the key "+key+", which "+source.formatName()+" lacks")
			}
		}
	})
	slices.Sort(names)
	return slices.Compact(names)
}

// platformNamespacePattern matches the namespaces of the controllers of a cluster, its mesh and its ingress.
var platformNamespacePattern = regexp.MustCompile(`-system$|^(kube|knative|openshift)-|ingress|^linkerd$`)

// isConfigData reports whether source is a ConfigMap or Secret that the pods may read, and not one that configures a controller or a chart.
func isConfigData(before, after *Workload, source object) bool {
	if source.group != "" || referencePatterns[source.kind] == nil {
		return false
	}
	referrers := slices.Concat(before.listReferrers(source.objectID), after.listReferrers(source.objectID))
	if slices.ContainsFunc(referrers, func(other object) bool { // Flux renders objects from these.
		return hasReference([]any{getMember[any](other.tree, "spec", "valuesFrom"), getMember[any](other.tree, "spec", "postBuild")}, source.objectID)
	}) {
		return false
	}
	return slices.ContainsFunc(referrers, object.isWorkload) ||
		!platformNamespacePattern.MatchString(source.Namespace) && mayShareNamespace(cmp.Or(after.source.WorkloadID, before.source.WorkloadID), source.WorkloadID)
}

// isConfigFieldCovered judges the field at path of a ConfigMap or Secret that is in both versions.
func isConfigFieldCovered(after *Workload, oldObject, newObject object, path string) bool {
	section, key, _ := strings.Cut(path, ".")
	// The API server refuses an edit of an immutable object.
	return section != "metadata" && !getMember[bool](oldObject.tree, "immutable") && (newObject.hasKey(key) || key == "" || !after.requiresKey(newObject.objectID, key))
}
