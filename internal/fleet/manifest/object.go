package manifest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

// objectID identifies a Kubernetes object.
type objectID struct {
	group, kind string
	WorkloadID
}

// object is a document of a manifest, or an item of a list of objects.
type object struct {
	objectID
	file string
	tree map[string]any
	// prefix starts the keys of an object that is no workload or autoscaler.
	prefix string
	// hasWorkloadName is true if an object of workloadKinds has the same namespace and name, as during a migration.
	hasWorkloadName bool
	// omitsNamespace is true if Namespace comes from the other version of the file.
	omitsNamespace bool
	// hasGuessedOwner is true in a review if nothing links the object to the workload that has its fields.
	hasGuessedOwner bool
	// isChartValues is true for the input of a tool that renders objects. It has no other fields.
	isChartValues bool
}

const omittedNamespacePath = "metadata.omits_namespace"

// isWorkload also accepts an Argo Rollout that has a pod template of its own, whose fields are those of a Deployment.
func (o object) isWorkload() bool {
	return slices.Contains(workloadKinds, o.kind) ||
		o.kind == "Rollout" && !o.hasWorkloadName && o.group == "argoproj.io" && getMember[any](o.getTemplate(), "spec", "containers") != nil
}

func (o object) getTemplate() any { return getMember[any](o.tree, "spec", "template") }

// getTargetName returns the workload that a controller's object refers to, or "".
func (o object) getTargetName() (name string) {
	for _, field := range []string{"scaleTargetRef", "targetRef", "workloadRef"} {
		name = cmp.Or(name, getMember[string](o.tree, "spec", field, "name"))
	}
	return name
}

func (o object) formatName() string { return strings.TrimSpace(o.kind + " " + o.Name) }

func (o object) hasType() bool { return o.kind != "" && getMember[string](o.tree, "apiVersion") != "" }

func (o object) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return spec.Errorf(o.file, 0, "%s %q: %v", o.kind, o.Name, err)
}

// newFieldSet returns the object's fields, without its name and status. Of its metadata, it has what a controller may act on.
func (o object) newFieldSet() *fieldSet {
	tree := map[string]any{}
	for name, member := range o.tree {
		if name != "metadata" && name != "status" {
			tree[name] = member
		}
	}
	for _, section := range []string{"labels", "annotations"} {
		for name, value := range getMember[map[string]any](o.tree, "metadata", section) {
			if prefix, suffix, _ := strings.Cut(name, "/"); !plainNamePattern.MatchString(name) || section == "labels" && o.isSelectedBy(name) {
				// With its dots, router.tls.options would be a member of router.tls. No such name has a colon.
				tree["metadata."+section+"."+strings.TrimSuffix(prefix+"/"+strings.ReplaceAll(suffix, ".", ":"), "/")] = value
			}
		}
	}
	for _, name := range []string{"ownerReferences", "finalizers"} { // They decide when the object is deleted.
		if value := getMember[any](o.tree, "metadata", name); !isEmpty(value) {
			tree["metadata."+name] = value
		}
	}
	if o.omitsNamespace {
		tree[omittedNamespacePath] = true
	}
	convertFileModes(getMember[any](tree, "spec", "template", "spec", "volumes"))
	// Kubernetes requires the selector of a workload, so one without it is a patch, in which a default overrides the base.
	switch hasSelector := getMember[any](tree, "spec", "selector") != nil; {
	case hasSelector && (o.isWorkload() || o.kind == "Service" && o.group == ""):
		tree["spec"] = mapLeaves(o.kind, tree["spec"], func(path string, value any) (any, bool) {
			return value, !defaultPattern.MatchString(path + "=" + formatScalar(value))
		})
	case o.isWorkload() && tree["spec"] != nil:
		tree["spec"] = mapLeaves(o.kind, tree["spec"], func(path string, value any) (any, bool) {
			if value == nil && !strings.HasSuffix(path, ".creationTimestamp") {
				return map[string]any{patchDirective: "delete"}, true
			}
			return value, true
		})
	}
	return newFieldSet(tree, true)
}

// isSelectedBy reports whether a controller may select the object by a plain label, as meshes do with namespaces, and routers with routes.
func (o object) isSelectedBy(label string) bool {
	if o.kind == "Namespace" {
		return label != "helm.sh/chart" && label != "app.kubernetes.io/version"
	}
	return (o.kind == "Ingress" || strings.HasSuffix(o.kind, "Route")) && !descriptiveLabelPattern.MatchString(label)
}

// getBody returns the members of the object that may select or name another: all but its data, its status, and its metadata except annotations.
func (o object) getBody() map[string]any {
	body := maps.Clone(o.tree)
	for _, name := range []string{"metadata", "kind", "status", "data", "stringData", "binaryData"} {
		delete(body, name)
	}
	if annotations := getMember[any](o.tree, "metadata", "annotations"); annotations != nil {
		body["annotations"] = annotations
	}
	return body
}

// patchDirective is the field with which a strategic merge patch deletes or replaces one of its base, as null does.
const patchDirective = "$patch"

// defaultPattern matches a field that states the API server's default, as the kind, the path below spec without list items, and the value.
var defaultPattern = regexp.MustCompile(`^Service\.(type=ClusterIP|sessionAffinity=None|ports\.protocol=TCP|(in|ex)ternalTrafficPolicy=Cluster)$|` +
	`^\w+\.(minReadySeconds=0|podManagementPolicy=OrderedReady|template\.spec\.(restartPolicy=Always|dnsPolicy=ClusterFirst|schedulerName=default-scheduler|` +
	`host(Network|PID|IPC)=false|enableServiceLinks=true|(c|initC)ontainers\.(ports\.protocol=TCP|\w+Probe\.httpGet\.scheme=HTTP|` +
	`terminationMessage(Path=/dev/termination-log|Policy=File))))$`)

// mapLeaves returns a copy of tree in which convert has replaced or dropped each member that is no list or mapping. Paths have no list items.
func mapLeaves(path string, tree any, convert func(path string, value any) (converted any, isKept bool)) any {
	switch tree := tree.(type) {
	case []any:
		items := slices.Clone(tree)
		for index, item := range items {
			items[index] = mapLeaves(path, item, convert)
		}
		return items
	case map[string]any:
		members := map[string]any{}
		for name, member := range tree {
			switch member.(type) {
			case []any, map[string]any:
				members[name] = mapLeaves(path+"."+name, member, convert)
			default:
				if converted, isKept := convert(path+"."+name, member); isKept {
					members[name] = converted
				}
			}
		}
		return members
	}
	return tree
}

// convertFileModes replaces the octal file modes of volumes with the numbers that Kubernetes reads.
func convertFileModes(tree any) {
	for _, item := range getMember[[]any](tree) {
		convertFileModes(item)
	}
	members := getMember[map[string]any](tree)
	for name, member := range members {
		text, _ := member.(spec.Unportable)
		if mode, err := strconv.ParseUint(string(text), 0, 32); err == nil && (name == "mode" || name == "defaultMode") {
			members[name] = json.Number(strconv.FormatUint(mode, 10))
		}
		convertFileModes(member)
	}
}

// listObjects returns a document as an object or, if it is a list of objects, its items.
func listObjects(file string, document any) (objects []object) {
	tree := getMember[map[string]any](document)
	getMetadata := func(name string) string { return formatScalar(getMember[any](tree, "metadata", name)) }
	id := objectID{kind: getMember[string](tree, "kind")}
	id.Namespace, id.Name = getMetadata("namespace"), cmp.Or(getMetadata("name"), getMetadata("generateName"))
	if group, _, hasGroup := strings.Cut(getMember[string](tree, "apiVersion"), "/"); hasGroup {
		id.group = group
	}
	if !isObjectList(id, tree) {
		return []object{{objectID: id, file: file, tree: tree}}
	}
	for _, item := range getMember[[]any](tree, "items") {
		objects = append(objects, listObjects(file, item)...)
	}
	return objects
}

// isObjectList distinguishes a list of objects from a custom resource such as an IPAllowList.
func isObjectList(id objectID, tree map[string]any) bool {
	for name, member := range tree {
		_, isList := member.([]any)
		if name != "apiVersion" && name != "kind" && name != "metadata" && (name != "items" || !isList && member != nil) {
			return false
		}
	}
	return id.kind == "List" || strings.HasSuffix(id.kind, "List") && id.Name == ""
}

// mayShareNamespace takes an omitted namespace for any, because it is chosen when the manifest is applied.
func mayShareNamespace(a, b WorkloadID) bool {
	return a.Namespace == b.Namespace || a.Namespace == "" || b.Namespace == ""
}

// nameObjects returns the prefix of each object's keys: its kind and name, with its group and namespace where
// objects differ only in those.
func nameObjects(objects []object) map[objectID]string {
	objectsByName := map[[2]string][]objectID{}
	for _, current := range objects {
		key := [2]string{current.kind, current.Name}
		objectsByName[key] = append(objectsByName[key], current.objectID)
	}
	prefixes := map[objectID]string{}
	for _, ids := range objectsByName {
		hasGroups := slices.ContainsFunc(ids, func(id objectID) bool { return id.group != ids[0].group })
		hasNamespaces := slices.ContainsFunc(ids, func(id objectID) bool { return id.Namespace != ids[0].Namespace })
		for _, id := range ids {
			parts := []string{strings.ToLower(id.kind), "", id.Name, ""}
			if hasGroups {
				parts[1] = id.group
			}
			if hasNamespaces {
				parts[3] = id.Namespace
			}
			prefixes[id] = strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), ".") + "."
		}
	}
	return prefixes
}

// addOtherObject adds the fields of an object that no built-in key represents.
func (w *Workload) addOtherObject(other object, prefix string) error {
	if first, isDefined := w.otherObjects[other.objectID]; isDefined {
		if reflect.DeepEqual(first.tree, other.tree) {
			return nil
		}
		return other.wrapError(errDuplicateDefinition)
	}
	other.prefix = prefix
	w.otherObjects[other.objectID] = other
	return other.wrapError(w.addFields(other, func(path string) string {
		name := strings.TrimPrefix(path, "data.")
		if section, _, _ := strings.Cut(name, "."); other.tree[section] != nil {
			return prefix + path
		}
		return prefix + name
	}))
}

func formatScalar(value any) string {
	if value == nil {
		return ""
	}
	return fmt.Sprint(value)
}
