package agent

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"github.com/kobaltline/twin/internal/base/durable"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

const originalsKey = "originals"

// configFile is a JSON object in which rollouts own some keys. The others are left as they are.
type configFile struct {
	path  string
	store *store
	// originals holds the JSON text that each owned key had before; "" if the key was absent.
	originals map[string]string
}

func openConfigFile(path string, states *store) (*configFile, error) {
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		return nil, spec.Errorf(path, 0, "the config file's directory is not accessible: %v", err)
	}
	file := &configFile{path: path, store: states, originals: map[string]string{}}
	encoded, err := states.getValue(originalsKey)
	if encoded != nil {
		err = json.Unmarshal(encoded, &file.originals)
	}
	return file, err
}

func (f *configFile) readContent() (map[string]json.RawMessage, error) {
	content := map[string]json.RawMessage{}
	data, err := os.ReadFile(f.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if len(bytes.TrimSpace(data)) == 0 {
		return content, nil
	}
	if err := json.Unmarshal(data, &content); err != nil || content == nil {
		return nil, spec.Errorf(f.path, 0, "the config file must hold a JSON object: %v", err)
	}
	return content, nil
}

// writeConfig sets the keys of settings, and restores the keys that no rollout owns any more.
// An original value is stored before it is overwritten, and forgotten after it is restored.
func (f *configFile) writeConfig(settings map[string]string) (isChanged bool, err error) {
	content, err := f.readContent()
	if err != nil {
		return false, err
	}
	previous, originals := maps.Clone(content), maps.Clone(f.originals)
	for key, original := range originals {
		if content[key] = json.RawMessage(original); original == "" {
			delete(content, key)
		}
	}
	for key, value := range settings {
		originals[key] = string(content[key])
		if content[key], err = json.Marshal(spec.Value(value)); err != nil {
			return false, err
		}
	}
	if err := f.saveOriginals(originals); err != nil {
		return false, err
	}
	isChanged = !maps.EqualFunc(content, previous, func(a, b json.RawMessage) bool { return bytes.Equal(a, b) })
	if isChanged {
		if err := f.replaceContent(content); err != nil {
			return false, err
		}
	}
	owned := map[string]string{}
	for key := range settings {
		owned[key] = originals[key]
	}
	return isChanged, f.saveOriginals(owned)
}

// replaceContent is durable, because the caller then forgets the original values that it restored.
func (f *configFile) replaceContent(content map[string]json.RawMessage) error {
	data, err := json.MarshalIndent(content, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(f.path, append(data, '\n'), 0o644)
}

func (f *configFile) saveOriginals(originals map[string]string) error {
	if maps.Equal(originals, f.originals) {
		return nil
	}
	encoded, err := json.Marshal(originals)
	if err != nil {
		return err
	}
	if err := f.store.putValue(originalsKey, encoded); err != nil {
		return err
	}
	f.originals = originals
	return nil
}
