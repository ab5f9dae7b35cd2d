package manifest

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

// Omission is a part of a pull request whose effect no rehearsal shows. It needs an approval.
type Omission struct {
	// Name is that of a file, a source or an object. Reason is a relative clause about it.
	Name, Reason string
}

// BuildOmissionChange returns a change that needs an approval which names omissions, or nil if there are none. digest identifies the
// reviewed revisions, so that the approval covers no others.
func BuildOmissionChange(omissions []Omission, digest string) (*spec.Change, error) {
	if len(omissions) == 0 {
		return nil, nil
	}
	var names []string
	for _, omission := range omissions {
		names = append(names, strings.Trim(strconv.Quote(fmt.Sprintf("%.200s", omission.Name)), `"`))
	}
	slices.Sort(names)
	value := spec.WorkloadUnreviewed + " " + digest + ": " + strings.Join(abbreviateNames(slices.Compact(names)), ", ")
	return buildChange(map[string]spec.Edit{spec.UnreviewedService: {Set: spec.Settings{spec.WorkloadChangeKey: spec.Value(value)}}}, nil)
}

func abbreviateNames(names []string) []string {
	const maxNameCount = 50
	if len(names) > maxNameCount {
		return append(names[:maxNameCount], fmt.Sprintf("and %d more", len(names)-maxNameCount))
	}
	return names
}

// listMovedObjects returns an omission for each object that both revisions have, but not in the same units. Those may be different clusters.
func listMovedObjects(base, head []Rendering, versions map[objectID][2][]object) (omissions []Omission) {
	var units [2]map[string]string
	for index, renderings := range [][]Rendering{base, head} {
		units[index] = map[string]string{}
		for _, rendering := range renderings {
			units[index][rendering.Source] = rendering.Unit
		}
	}
	for _, pair := range versions {
		var ownUnits, sources [2][]string
		for index, objects := range pair {
			for _, current := range objects {
				unit := units[index][current.file]
				ownUnits[index], sources[index] = append(ownUnits[index], unit), append(sources[index], cmp.Or(unit, current.file))
			}
			slices.Sort(ownUnits[index])
		}
		if len(pair[0]) > 0 && len(pair[1]) > 0 && !slices.Equal(ownUnits[0], ownUnits[1]) {
			omissions = append(omissions, Omission{pair[1][0].formatName(), fmt.Sprintf("which was in %s, and is in %s; if those are of different clusters, ignore the others in twin-review.yaml",
				strings.Join(abbreviateNames(sources[0]), " and "), strings.Join(abbreviateNames(sources[1]), " and "))})
		}
	}
	return omissions
}

// listUnresolvedReferences returns an omission for each ConfigMap or Secret that the head's pods require, and that neither its
// manifests provide nor the base's pods already got from elsewhere.
func listUnresolvedReferences(oldObjects, newObjects []object) (omissions []Omission) {
	external := findUnresolvedReferences(oldObjects)
	for target, users := range findUnresolvedReferences(newObjects) {
		for _, user := range users {
			if !slices.ContainsFunc(external[target], func(other object) bool { return mayShareNamespace(other.WorkloadID, user.WorkloadID) }) && !isFirstPullSecret(oldObjects, user, target) {
				omissions = append(omissions, Omission{target.Kind + " " + target.Name, "which " + user.formatName() + " requires, and no manifest has; no pod starts unless it exists"})
			}
		}
	}
	return omissions
}

// getPodOwner returns the part of an object that has a pod template at spec.template.
func (o object) getPodOwner() map[string]any {
	if job := getMember[map[string]any](o.tree, "spec", "jobTemplate"); job != nil {
		return job
	}
	return o.tree
}

// findUnresolvedReferences returns the users of each required object that the manifests lack. A controller's object, such as an
// ExternalSecret or a Certificate, provides the one that it names.
func findUnresolvedReferences(objects []object) map[PodReference][]object {
	providers, users := map[PodReference][]WorkloadID{}, map[PodReference][]object{}
	for _, current := range objects {
		if current.group == "" {
			providers[PodReference{current.kind, current.Name}] = append(providers[PodReference{current.kind, current.Name}], current.WorkloadID)
		} else if secretProviderPattern.MatchString(current.kind) {
			name := cmp.Or(getMember[string](current.tree, "spec", "secretName"), getMember[string](current.tree, "spec", "target", "name"),
				getMember[string](current.tree, "spec", "destination", "name"), current.Name)
			providers[PodReference{SecretKind, name}] = append(providers[PodReference{SecretKind, name}], current.WorkloadID)
		}
	}
	for _, current := range objects {
		if getMember[any](current.getPodOwner(), "spec", "template", "spec", "containers") == nil {
			continue
		}
		for _, target := range ListRequiredReferences(current.getPodOwner()) {
			if !slices.ContainsFunc(providers[target], func(id WorkloadID) bool { return mayShareNamespace(id, current.WorkloadID) }) {
				users[target] = append(users[target], current)
			}
		}
	}
	return users
}

var secretProviderPattern = regexp.MustCompile(`Secret$|^Certificate$|^OnePasswordItem$`)

// isFirstPullSecret reports whether target is a pull secret of pods that had none. They pull as before if it does not exist.
func isFirstPullSecret(oldObjects []object, user object, target PodReference) bool {
	listSecrets := func(o object) []any {
		return getMember[[]any](o.getPodOwner(), "spec", "template", "spec", "imagePullSecrets")
	}
	return slices.ContainsFunc(listSecrets(user), func(item any) bool { return getMember[string](item, "name") == target.Name }) &&
		!slices.ContainsFunc(oldObjects, func(old object) bool { return old.objectID == user.objectID && len(listSecrets(old)) > 0 })
}

// listReselectedObjects returns an omission for each object of which a label differs that a selector of other than pods reads.
func listReselectedObjects(objects []object, versions map[objectID][2][]object) (omissions []Omission) {
	selected := listSelectedLabels(slices.DeleteFunc(slices.Clone(objects), func(current object) bool {
		return current.getTemplate() != nil && current.group != "argoproj.io" || current.isWorkload() || slices.Contains(podSelectorKinds, current.kind)
	}))
	for _, pair := range versions {
		if len(pair[0]) == 0 || len(pair[1]) == 0 {
			continue
		}
		oldLabels, newLabels := getMember[map[string]any](pair[0][0].tree, "metadata", "labels"), getMember[map[string]any](pair[1][0].tree, "metadata", "labels")
		for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(oldLabels)), maps.Keys(newLabels)) {
			if !reflect.DeepEqual(oldLabels[name], newLabels[name]) && (selected.contains(name, oldLabels[name]) || selected.contains(name, newLabels[name])) {
				omissions = append(omissions, Omission{pair[1][0].formatName(), "whose label " + name + " differs, and is read by a selector"})
			}
		}
	}
	return omissions
}

// podSelectorKinds select only pods or namespaces, whose labels the diff judges, or only observe.
var podSelectorKinds = []string{"Service", "PodDisruptionBudget", "NetworkPolicy", "CronJob", "PodMonitor", "DestinationRule", "CustomResourceDefinition"}
