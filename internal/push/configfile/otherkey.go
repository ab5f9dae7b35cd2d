package configfile

import (
	"slices"

	"go.yaml.in/yaml/v4"
)

// HasOtherKey reports whether the document has a value that is neither that of one of the dotted keys, nor a member of one.
func (d *Document) HasOtherKey(keys []string) bool { return hasOtherKey(d.root.Content[0], "", keys) }

func hasOtherKey(mapping *yaml.Node, prefix string, keys []string) bool {
	for pair := range slices.Chunk(mapping.Content, 2) {
		key, value := prefix+pair[0].Value, pair[1]
		if !slices.Contains(keys, key) && (value.Kind != yaml.MappingNode || len(value.Content) == 0 || hasOtherKey(value, key+".", keys)) {
			return true
		}
	}
	return false
}
