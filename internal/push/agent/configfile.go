package agent

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kobaltline/twin/internal/base/durable"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// configFile is a JSON object in which rollouts own some keys. The others are left as they are.
type configFile struct{ path string }

func openConfigFile(path string) (*configFile, error) {
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		return nil, spec.Errorf(path, 0, "the config file's directory is not accessible: %v", err)
	}
	return &configFile{path: path}, nil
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

func (f *configFile) readValues(keys []string) (map[string]string, error) {
	content, err := f.readContent()
	values := map[string]string{}
	for _, key := range keys {
		values[key] = string(content[key])
	}
	return values, err
}

func (f *configFile) writeValues(values map[string]string) error {
	content, err := f.readContent()
	if err != nil {
		return err
	}
	for key, value := range values {
		content[key] = json.RawMessage(value)
		if value == "" {
			delete(content, key)
		}
	}
	data, err := json.MarshalIndent(content, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(f.path, append(data, '\n'), 0o644)
}
