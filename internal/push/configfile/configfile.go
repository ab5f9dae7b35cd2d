// Package configfile reads and edits keys in a service's JSON or YAML config file. Values are JSON
// text, and the empty string is an absent key. Other keys, their order and YAML comments are kept.
package configfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Document is the parsed content of a config file.
type Document struct {
	path string
	// root is a YAML document node with one mapping, also for a JSON file.
	root *yaml.Node
}

// Read parses the file at path: as YAML if its name ends in .yaml or .yml, and otherwise as JSON.
// A missing or empty file has no keys.
func Read(path string) (*Document, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if err != nil {
		return nil, err
	}
	d := &Document{path: path, root: &yaml.Node{Kind: yaml.DocumentNode, Content: []*yaml.Node{newMapping()}}}
	if d.isYAML() {
		err = parseYAML(data, d.root)
	} else if len(bytes.TrimSpace(data)) > 0 {
		d.root.Content[0], err = parseJSON(data)
	}
	if err == nil && d.root.Content[0].Kind != yaml.MappingNode {
		err = errors.New("expected a mapping of keys to values at the top level")
	}
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	return d, nil
}

func (d *Document) isYAML() bool {
	extension := strings.ToLower(filepath.Ext(d.path))
	return extension == ".yaml" || extension == ".yml"
}

// parseYAML leaves the mapping of root as it is if data has only comments.
func parseYAML(data []byte, root *yaml.Node) error {
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	err := decoder.Decode(root)
	if errors.Is(err, io.EOF) {
		root.HeadComment = strings.TrimSpace(string(data))
		return nil
	}
	if err != nil {
		return err
	}
	if !errors.Is(decoder.Decode(new(yaml.Node)), io.EOF) {
		return errors.New("expected one YAML document")
	}
	// Decoding into a value rejects duplicate keys and aliases that contain themselves.
	return root.Decode(new(any))
}

// GetValue returns the value of a dotted key.
func (d *Document) GetValue(key string) (string, error) {
	node := d.root.Content[0]
	for rest := key; rest != ""; {
		if node.Kind != yaml.MappingNode {
			return "", nil
		}
		var name string
		name, rest = splitKey(node, rest)
		node = findMember(node, name)
		if node == nil {
			return "", nil
		}
	}
	encoded, err := appendJSON(nil, node)
	if err != nil {
		return "", fmt.Errorf("read key %q of %s: %w", key, d.path, err)
	}
	return string(encoded), nil
}

// WriteValues sets or removes keys, and durably replaces the file's content.
func (d *Document) WriteValues(values map[string]string) error {
	// A mapping sorts before its members, which are then set inside it.
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if err := d.setValue(key, values[key]); err != nil {
			return fmt.Errorf("set key %q of %s: %w", key, d.path, err)
		}
	}
	data, err := d.encodeContent()
	if err != nil {
		return err
	}
	return replaceContent(d.path, data)
}

func (d *Document) setValue(key, text string) (err error) {
	var value *yaml.Node
	if text != "" {
		value, err = parseJSON([]byte(text))
		if err != nil {
			return err
		}
	} else if current, err := d.GetValue(key); current == "" && err == nil {
		return nil
	}
	return d.setMember(d.root.Content[0], key, value)
}

func (d *Document) encodeContent() ([]byte, error) {
	if !d.isYAML() {
		return formatJSON(d.root.Content[0])
	}
	var output bytes.Buffer
	encoder := yaml.NewEncoder(&output)
	encoder.SetIndent(2)
	clearMergeTags(d.root)
	err := errors.Join(encoder.Encode(d.root), encoder.Close())
	return output.Bytes(), err
}
