package spec

import (
	"encoding/json"
	"fmt"
	"math/big"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"
)

const (
	maxValueBytes = 64 << 10
	maxValueDepth = 32
)

// Value is the text of a key's value: compact JSON such as 16, 1.10, true, "16" or ["a","b"], or, if it
// is not valid JSON, a bare string such as 240s. A number keeps the digits with which it was written.
// An empty Value is an absent one, so the empty string keeps its quotes.
type Value string

// MarshalJSON encodes the value.
func (v Value) MarshalJSON() ([]byte, error) {
	if json.Valid([]byte(v)) {
		return []byte(v), nil
	}
	return json.Marshal(string(v))
}

// UnmarshalJSON decodes any JSON value. It sorts the members of objects, so that equal values have equal text.
func (v *Value) UnmarshalJSON(data []byte) error {
	text := string(data)
	if !strings.ContainsAny(text, `\[{`) { // a scalar without escapes, as nearly all values of a fleet are
		*v = Value(text)
		if unquoted, isString := strings.CutPrefix(text, `"`); isString {
			*v = EncodeValue(strings.TrimSuffix(unquoted, `"`))
		}
		return nil
	}
	decoded, err := decodeWithNumbers(text)
	*v = EncodeValue(decoded)
	return err
}

func decodeWithNumbers(text string) (decoded any, err error) {
	stream := json.NewDecoder(strings.NewReader(text))
	stream.UseNumber()
	err = stream.Decode(&decoded)
	return decoded, err
}

// EncodeValue returns the value of a string, a bool, a json.Number, or a list or map of those.
func EncodeValue(decoded any) Value {
	if text, isString := decoded.(string); isString && text != "" && !json.Valid([]byte(text)) {
		return Value(text)
	}
	encoded, _ := json.Marshal(decoded) // Decoded JSON always encodes.
	return Value(encoded)
}

// NewStringValue returns the value of a string, also of one that resembles a number.
func NewStringValue(text string) Value { return EncodeValue(text) }

// Decode returns the value as an int64, float64, bool, string, []any or map[string]any.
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

// EqualValues reports whether two values of a key mean the same, as 240s and 4m do for a built-in key.
func EqualValues(key string, a, b Value) bool {
	return a == b || normalizeValue(key, a) == normalizeValue(key, b)
}

// normalizeValue returns the canonical spelling of a built-in key's value, and any other value unchanged.
func normalizeValue(name string, value Value) Value {
	if key := keysByName[name]; key != nil {
		if canonical, err := key.normalizeValue(string(value)); err == nil {
			return canonical
		}
	}
	return value
}

var jsonNumberPattern = regexp.MustCompile(`^-?(0|[1-9]\d*)(\.\d+)?([eE][+-]?\d+)?$`)

// parseValue validates text and returns what hosts receive: a number or a duration as it is written. Spellings
// that only twin reads, such as 50%, yes or "5 M", become canonical.
func (k *Key) parseValue(text string) (Value, error) {
	canonical, err := k.normalizeValue(text)
	if err != nil || string(canonical) == text {
		return canonical, err
	}
	if _, err := time.ParseDuration(text); err == nil || jsonNumberPattern.MatchString(text) {
		return Value(text), nil
	}
	return canonical, nil
}

// multiplyValue scales an application key's value in decimal arithmetic. An integer stays an integer, and a
// float stays a float.
func multiplyValue(value Value, factor Ratio) (Value, error) {
	switch number := value.Decode().(type) {
	case int64:
		return Value(multiplyRounded(number, factor).String()), nil
	case float64:
		product, _ := new(big.Rat).SetString(strconv.FormatFloat(number, 'f', -1, 64)) // The number is finite.
		product.Mul(product, big.NewRat(int64(factor), int64(One)))
		decimalCount, _ := product.FloatPrec()
		return Value(product.FloatString(max(decimalCount, 1))), nil
	}
	return "", fmt.Errorf("the current value %q is not a number", value)
}

// readApplicationValue reads a scalar, a list or an empty mapping.
func (d *decoder) readApplicationValue(name string, node *yaml.Node) Value {
	if isNull(node) {
		d.failf(node, "%s has no value; write \"\" for an empty string, or remove the key with `unset`", name)
	}
	reader := treeReader{decoder: d, name: name, maxBytes: maxValueBytes, maxDepth: maxValueDepth}
	return EncodeValue(reader.readTree(node, 0))
}

// Unportable is the text of a YAML value that JSON cannot hold without a change of meaning.
type Unportable string

// treeReader converts nodes to the form of decodeWithNumbers.
type treeReader struct {
	*decoder
	name                          string // for error messages
	readBytes, maxBytes, maxDepth int
}

func (r *treeReader) readTree(node *yaml.Node, depth int) any {
	r.readBytes += max(len(node.Value), 1)
	if r.readBytes > r.maxBytes || depth > r.maxDepth {
		r.failf(node, "%s: the value exceeds the limit of %d bytes or %d levels", r.name, r.maxBytes, r.maxDepth)
		return nil
	}
	var tree any
	switch node.Kind {
	case yaml.SequenceNode:
		readItem := func(item *yaml.Node) any { return r.readTree(item, depth+1) }
		tree = append([]any{}, readList(r.decoder, r.name, node, r.maxBytes, readItem)...)
	case yaml.MappingNode:
		members := map[string]any{}
		r.visitMapping(r.name, node, func(key, value *yaml.Node) {
			r.readBytes += len(key.Value)
			if key.ShortTag() != "!!str" && !r.keepsUnportable {
				r.failf(key, "%s: the name %s is not a string, and hosts would receive it as one; write %[2]q", r.name, key.Value)
			}
			name, member := readScalar(r.decoder, r.name, key, parseText), r.readTree(value, depth+1)
			if first, isRepeated := members[name]; isRepeated && !reflect.DeepEqual(first, member) {
				r.failf(key, "%q appears twice in %s, with different values", name, r.name)
			}
			members[name] = member
		})
		tree = members
	default:
		var err error
		tree, err = convertScalar(node)
		if err != nil && r.keepsUnportable {
			tree = Unportable(node.Value)
		} else if err != nil {
			r.failf(node, "%s: %v", r.name, err)
		}
	}
	if hasCustomTag(node) {
		return Unportable(fmt.Sprint(node.Tag, " ", tree))
	}
	return tree
}

// ambiguousTextPattern matches the booleans, base-60 numbers and timestamps of YAML 1.1, which are strings in YAML 1.2.
var ambiguousTextPattern = regexp.MustCompile(`^(?:[yYnN]|[Yy]es|YES|[Nn]o|NO|[Oo]n|ON|[Oo]ff|OFF` +
	`|[-+]?[1-9][\d_]*(?::[0-5]?\d)+|[-+]?\d[\d_]*(?::[0-5]?\d)+\.[\d_]*` +
	`|\d{4}-\d\d-\d\d|\d{4}-\d\d?-\d\d?(?:[Tt]|\s+)\d\d?:\d\d:\d\d(?:\.\d*)?(?:\s*(?:Z|[-+]\d\d?(?::\d\d)?))?)$`)

// convertScalar refuses the scalars that readers disagree on: 010 is 8, 10 or an identifier, and off is false or a word.
func convertScalar(node *yaml.Node) (any, error) {
	if node.Style == 0 && ambiguousTextPattern.MatchString(node.Value) {
		return nil, fmt.Errorf("YAML readers disagree on whether %s is a string; write the string %[1]q, or true, false or a decimal number", node.Value)
	}
	switch node.ShortTag() {
	case "!!null":
		return nil, nil
	case "!!bool":
		return parseBoolean(node.Value)
	case "!!int", "!!float":
		text := node.Value
		if strings.HasPrefix(strings.TrimPrefix(text, "-"), ".") {
			text = strings.Replace(text, ".", "0.", 1)
		}
		if !jsonNumberPattern.MatchString(text) {
			return nil, fmt.Errorf("%s is not a finite number in plain decimal form; write it as one, or as the string %[1]q", node.Value)
		}
		return json.Number(text), nil
	}
	return node.Value, nil
}

// ConvertMeasurement returns the value of a key for a number: seconds for a duration, 0 or 1 for a boolean.
func ConvertMeasurement(keyName string, number float64) (Value, error) {
	text := strconv.FormatFloat(number, 'f', -1, 64)
	key := keysByName[normalizeKeyName(keyName)]
	if key == nil {
		return Value(text), nil
	}
	switch key.Type {
	case "duration":
		text = strconv.FormatFloat(number, 'f', 3, 64) + "s"
	case "integer":
		text = strconv.FormatFloat(number, 'f', 0, 64)
	case "boolean":
		text = strconv.FormatBool(number != 0)
	}
	return key.normalizeValue(text)
}
