package manifest

import (
	"regexp"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

const podMetadataPrefix = "pod.metadata."

// contentMarkPattern matches the names that stand for content which the diff may lack, as checksum/secret does, or that exist to restart pods.
var contentMarkPattern = regexp.MustCompile(`(?i)checksum|hash|restart|config|secret|datadoghq`)

// markInertMetadata renames the keys of the pods' labels and annotations that only describe a release or an owner, and that neither a selector nor
// the downward API reads. They restart the pods, but need no envelope.
func (d *difference) markInertMetadata(before, after *Workload) {
	for _, key := range d.ListKeys() {
		path, isMetadata := strings.CutPrefix(key, podMetadataPrefix)
		section, name, _ := strings.Cut(path, ".")
		if !isMetadata || !descriptiveLabelPattern.MatchString(name) || contentMarkPattern.MatchString(name) || describeUncovered(before, after, key) != "" ||
			!after.hasSelector || before.readsOwnMetadata(section, name) || after.readsOwnMetadata(section, name) || after.hasNestedName(key) || before.hasNestedName(key) {
			continue
		}
		renamed := spec.InertMetadataPrefix + path
		for _, settings := range []spec.Settings{d.Set, d.previous} {
			if value, isSet := settings[key]; isSet {
				settings[renamed] = value
				delete(settings, key)
			}
		}
		if index := slices.Index(d.Unset, key); index >= 0 {
			d.Unset[index] = renamed
		}
	}
}

// readsOwnMetadata reports whether the pods get a label or annotation through the downward API, or place themselves by it.
func (w *Workload) readsOwnMetadata(section, name string) (isRead bool) {
	visitMappings(getMember[any](w.source.getTemplate(), "spec"), "", func(_ string, members map[string]any) {
		path, _ := members["fieldPath"].(string)
		isRead = isRead || path == "metadata."+section || path == "metadata."+section+"['"+name+"']" ||
			slices.Contains(slices.Concat(getMember[[]any](members, "matchLabelKeys"), getMember[[]any](members, "mismatchLabelKeys")), any(name))
	})
	return isRead
}

// hasNestedName reports whether the name of another field extends key by a dot, so that a push takes it for a member.
func (w *Workload) hasNestedName(key string) bool {
	for name := range w.fields {
		if name != key && spec.CoversKey(key, name) {
			return true
		}
	}
	return false
}
