package spec

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

const (
	maxKeyDepth   = 8
	maxValueBytes = 64 << 10
)

// Value is the text of a key's value: a JSON scalar such as 16, true or "1.10",
// or, if it is not valid JSON, a bare string such as 240s.
type Value string

// Settings maps built-in and application keys to values.
type Settings map[string]Value

// Edit modifies a configuration. Set applies before Multiply.
type Edit struct {
	Set      Settings         `json:"set,omitempty"`
	Multiply map[string]Ratio `json:"multiply,omitempty"`
}

// MarshalJSON encodes the value as a JSON scalar.
func (v Value) MarshalJSON() ([]byte, error) {
	if json.Valid([]byte(v)) {
		return []byte(v), nil
	}
	return json.Marshal(string(v))
}

// UnmarshalJSON decodes a JSON scalar.
func (v *Value) UnmarshalJSON(data []byte) error {
	*v = Value(data)
	if text, isString := v.Decode().(string); isString {
		*v = newStringValue(text)
	}
	return nil
}

// Decode returns the value as an int64, float64, bool or string.
func (v Value) Decode() any {
	if integer, err := strconv.ParseInt(string(v), 10, 64); err == nil && json.Valid([]byte(v)) {
		return integer
	}
	var decoded any
	if json.Unmarshal([]byte(v), &decoded) != nil {
		return string(v)
	}
	return decoded
}

func newStringValue(text string) Value {
	if !json.Valid([]byte(text)) {
		return Value(text)
	}
	quoted, _ := json.Marshal(text) // A string always encodes.
	return Value(quoted)
}

func newFloatValue(number float64) Value { return Value(strconv.FormatFloat(number, 'f', -1, 64)) }

// multiplyValue scales an application key's value. An integer stays an integer.
func multiplyValue(value Value, factor Ratio) (Value, error) {
	switch number := value.Decode().(type) {
	case int64:
		return Value(multiplyRounded(number, factor).String()), nil
	case float64:
		return newFloatValue(number * float64(factor) / float64(One)), nil
	}
	return "", fmt.Errorf("the current value %q is not a number", value)
}

// normalize returns a copy with built-in keys' values in canonical spelling.
func (s Settings) normalize() Settings {
	normalized := make(Settings, len(s))
	for name, value := range s {
		normalized[name] = value
		if key := keysByName[name]; key != nil {
			if canonical, err := key.normalizeValue(string(value)); err == nil {
				normalized[name] = canonical
			}
		}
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
			keyName := prefix + readScalar(d, name, key, parseName)
			if builtIn := keysByName[normalizeName(keyName)]; builtIn != nil {
				keyName = builtIn.Name
			}
			switch {
			case strings.Count(keyName, ".") >= maxKeyDepth || len(keyName) > maxNameBytes:
				d.failf(key, "key %q exceeds the limit of %d levels or %d bytes", keyName, maxKeyDepth, maxNameBytes)
			case value.Kind == yaml.MappingNode:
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
		parse := func(string) (Value, error) { return parseApplicationValue(value) }
		if key := keysByName[keyName]; key != nil {
			parse = key.normalizeValue
		}
		settings[keyName] = readScalar(d, keyName, value, parse)
		inspect(keyName, value)
	})
	return settings
}

func parseApplicationValue(node *yaml.Node) (Value, error) {
	if len(node.Value) > maxValueBytes {
		return "", fmt.Errorf("the value exceeds the limit of %d bytes", maxValueBytes)
	}
	var decoded any
	if err := node.Decode(&decoded); err != nil {
		return "", err
	}
	switch scalar := decoded.(type) {
	case bool, int, int64, uint64:
		return Value(fmt.Sprint(scalar)), nil
	case float64:
		if math.IsNaN(scalar) || math.IsInf(scalar, 0) {
			return "", fmt.Errorf("%s is not a finite number", node.Value)
		}
		if scalar == 0 {
			return "0", nil // Negative zero has the same digest as zero.
		}
		return newFloatValue(scalar), nil
	}
	return newStringValue(node.Value), nil
}
