package configfile

import (
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// sectionSuffix follows the key of a mapping in the Original that says whether the file had it without members.
const sectionSuffix = "."

// ListOriginalKeys returns the sorted keys whose originals a write needs: those that it writes, and one for each mapping that contains any.
func ListOriginalKeys(written ...string) []string {
	keys := slices.Clone(written)
	for _, key := range written {
		for end := strings.LastIndexByte(key, '.'); end > 0; end = strings.LastIndexByte(key[:end], '.') {
			keys = append(keys, key[:end]+sectionSuffix)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// IsEmptySection reports whether o is a mapping without members, or a null in its place. It applies to every write, and not only to a revert.
func (o Original) IsEmptySection() bool { return strings.HasSuffix(o.Key, sectionSuffix) }

// updateEmptySection is AddOriginal for a section. While the section has members, its original stays the one from before the first.
func (d *Document) updateEmptySection(originals []Original, section string) ([]Original, error) {
	if len(d.listPaths(section)) == 0 {
		return nil, nil
	}
	// Its members may all be dotted names beside it.
	path := d.resolvePath(section)
	node := d.findNode(path)
	if isEmpty := node != nil && (node.Kind == yaml.MappingNode && len(node.Content) == 0 || resolveTag(node) == nullTag); !isEmpty {
		return originals, nil
	}
	entry, err := d.describeEntry(path)
	return []Original{{Key: section + sectionSuffix, Entries: []originalEntry{entry}}}, err
}

// restoreEmptySections follows the removal of members, which also removes the mappings that it empties. A section that values states stays as it is.
func (d *Document) restoreEmptySections(values map[string]string, originals []Original) error {
	for _, original := range originals {
		if !original.IsEmptySection() {
			continue
		}
		isStated := func(key string) bool {
			_, found := values[strings.TrimSuffix(key, sectionSuffix)]
			return found
		}
		section := strings.TrimSuffix(original.Key, sectionSuffix)
		if len(d.listPaths(section)) > 0 || slices.ContainsFunc(ListOriginalKeys(section), isStated) {
			continue
		}
		if err := d.restoreEntry(original.Entries[0]); err != nil {
			return err
		}
	}
	return nil
}
