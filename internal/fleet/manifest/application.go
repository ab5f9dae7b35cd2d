package manifest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// diffApplicationFiles is DiffFiles for files that are not Kubernetes manifests.
func diffApplicationFiles(oldFile, newFile file, service string) (*spec.Change, error) {
	before, oldErr := readApplicationFile(oldFile)
	after, newErr := readApplicationFile(newFile)
	if err := cmp.Or(oldErr, newErr); err != nil {
		return nil, err
	}
	if err := checkNesting(oldFile.getFirstTree(), nil, newFile.getFirstTree()); err != nil {
		return nil, newFile.wrapError(err)
	}
	change, err := diffWorkloads(Workloads{{}: before}, Workloads{{}: after}, service)
	return change, newFile.wrapError(err)
}

func readApplicationFile(source file) (*Workload, error) {
	if len(source.documents) > 1 || len(source.documents) == 1 && source.getFirstTree() == nil {
		return nil, spec.Errorf(source.path, 0, "expected Kubernetes manifests, or one YAML or JSON document of `name: value` entries")
	}
	workload, fields := newWorkload(), newFieldSet(source.getFirstTree(), false)
	for name, value := range fields.values {
		// The type of a built-in key decides what a spelling such as `off` means.
		if text, isUnportable := value.(spec.Unportable); isUnportable && spec.IsBuiltInKey(name) {
			value = string(text)
		}
		workload.fields[name] = value
	}
	return workload, source.wrapError(fields.err)
}

// checkNesting refuses a leaf of tree, which is at path in the new file, that an agent would write to another path of
// oldRoot. A key does not distinguish a dot in a name from one between names.
func checkNesting(oldRoot map[string]any, path []string, tree map[string]any) error {
	for _, name := range slices.Sorted(maps.Keys(tree)) {
		if err := checkNesting(oldRoot, append(path, name), getMember[map[string]any](tree, name)); err != nil {
			return err
		}
	}
	key := strings.Join(path, ".")
	if len(tree) > 0 || spec.IsBuiltInKey(key) {
		return nil
	}
	if writtenPath := findWrittenPath(oldRoot, key); !slices.Equal(writtenPath, path) {
		return fmt.Errorf("a change cannot hold the key %q, because hosts would receive it in another spelling: nested as %q instead of %q",
			key, writtenPath, path)
	}
	return nil
}

// findWrittenPath splits key as an agent does: at the longest name that the file has, or else at the first dot.
func findWrittenPath(tree map[string]any, key string) (path []string) {
	for key != "" {
		var name string
		for end := len(key); end > 0; end = strings.LastIndexByte(name, '.') {
			name = key[:end]
			if _, exists := tree[name]; exists {
				break
			}
		}
		path, tree, key = append(path, name), getMember[map[string]any](tree, name), strings.TrimPrefix(key[len(name):], ".")
	}
	return path
}
