package spec

import (
	"fmt"
	"strings"

	"go.yaml.in/yaml/v4"
)

const maxKeyDepth = 16

// Settings maps built-in and application keys to values. A key is a path whose parts are joined with dots.
type Settings map[string]Value

// CoversKey reports whether name is key or a member of it, as db.pool is of db.
func CoversKey(key, name string) bool {
	return strings.HasPrefix(name, key) && (len(name) == len(key) || name[len(key)] == '.')
}

// normalizeKeyName returns the canonical spelling of a built-in key, and any other name unchanged.
func normalizeKeyName(name string) string {
	if builtIn := keysByName[normalizeName(name)]; builtIn != nil {
		return builtIn.Name
	}
	return name
}

// normalize returns a copy with built-in keys' values in canonical spelling.
func (s Settings) normalize() Settings {
	normalized := make(Settings, len(s))
	for name, value := range s {
		normalized[name] = normalizeValue(name, value)
	}
	return normalized
}

// visitKeys calls visit for each configuration key of a mapping. Nested mappings
// are joined with dots, and built-in names are case-insensitive.
func (d *decoder) visitKeys(name string, node *yaml.Node, visit func(keyName string, value *yaml.Node)) {
	seen := map[string]bool{}
	var visitLevel func(prefix string, mapping *yaml.Node)
	visitLevel = func(prefix string, mapping *yaml.Node) {
		d.visitMapping(name, mapping, func(key, value *yaml.Node) {
			keyName := normalizeKeyName(prefix + readScalar(d, name, key, parseName))
			switch {
			case strings.Count(keyName, ".") >= maxKeyDepth || len(keyName) > maxNameBytes:
				d.failf(key, "key %q exceeds the limit of %d levels or %d bytes", keyName, maxKeyDepth, maxNameBytes)
			case value.Kind == yaml.MappingNode && (len(value.Content) > 0 || isBuiltInSection(keyName)):
				visitLevel(keyName+".", value)
			case seen[keyName]:
				d.failf(key, "%q appears twice in %s", keyName, name)
			default:
				seen[keyName] = true
				visit(keyName, value)
			}
		})
	}
	visitLevel("", node)
}

// readSettings reads a mapping of keys to values and passes each to inspect.
func (d *decoder) readSettings(name string, node *yaml.Node, inspect func(keyName string, value *yaml.Node)) Settings {
	settings := Settings{}
	d.visitKeys(name, node, func(keyName string, value *yaml.Node) {
		// Resolve refuses such a number unless a controller declares the key.
		mayBeSetting := keyName == repairTimeoutKey && jsonNumberPattern.MatchString(value.Value) && !IsValidValue(keyName, Value(value.Value))
		if key := keysByName[keyName]; key != nil && !mayBeSetting {
			settings[keyName] = readScalar(d, keyName, value, func(text string) (Value, error) {
				parsed, err := key.parseValue(text)
				if err != nil && !strings.Contains(keyName, ".") {
					err = fmt.Errorf("%w (an application's own key of that name is %s)", err, EscapeKey(keyName))
				}
				return parsed, err
			})
		} else {
			settings[keyName] = d.readApplicationValue(keyName, value)
		}
		inspect(keyName, value)
	})
	return settings
}
