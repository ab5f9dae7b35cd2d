package render

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"sigs.k8s.io/yaml"

	"github.com/kobaltline/twin/api/spec"
)

// ConfigFileName is the optional file of the reviewed directory that says what to render.
const ConfigFileName = "twin-review.yaml"

// config is the content of ConfigFileName. Its paths are relative to the reviewed directory.
type config struct {
	// Sources replaces what discovery finds at or below each one's path.
	Sources []source `json:"sources"`
	// Ignore holds patterns of filepath.Match. A match of a directory covers its content.
	Ignore []string `json:"ignore"`
	// Change holds fields that no manifest has, such as envelope.
	Change map[string]json.RawMessage `json:"change"`
}

// source is a chart, a kustomization, a file or directory of manifests, or an application's file.
type source struct {
	Path string `json:"path"`
	// Namespace is that of the objects which state none.
	Namespace string `json:"namespace"`
	// Release and Values apply to a chart. The default release has the name of its directory.
	Release string   `json:"release"`
	Values  []string `json:"values"`
	// Service makes Path the config file of that service.
	Service string `json:"service"`
}

func (t *tree) loadConfig() error {
	if !t.hasFile(ConfigFileName) {
		return nil
	}
	data, err := spec.ReadDocument(t.locate(ConfigFileName))
	if err == nil {
		err = yaml.UnmarshalStrict(data, &t.config)
	}
	if err != nil {
		return spec.Errorf(ConfigFileName, 0, "%v", err)
	}
	for index, pattern := range t.config.Ignore {
		if _, err := filepath.Match(pattern, ""); err != nil {
			return spec.Errorf(ConfigFileName, 0, "ignore: %q: %v", pattern, err)
		}
		t.config.Ignore[index] = filepath.Clean(pattern)
	}
	for index := range t.config.Sources {
		stated := &t.config.Sources[index]
		for _, path := range append(slices.Clone(stated.Values), stated.Path) {
			if _, err := os.Stat(t.locate(path)); err != nil || path == "" || filepath.IsAbs(path) || !isWithin(t.locate(path), t.root) {
				return spec.Errorf(ConfigFileName, 0, "sources[%d]: %q is not a relative path to a file or directory of the repository", index, path)
			}
		}
		if stated.Path = filepath.Clean(stated.Path); !t.isChart(stated.Path) && (len(stated.Values) > 0 || stated.Release != "") {
			return spec.Errorf(ConfigFileName, 0, "sources[%d]: release and values need a chart, and %s has no Chart.yaml", index, stated.Path)
		}
	}
	return nil
}

func (c *config) isIgnored(path string) bool {
	for ; path != "." && path != ".."; path = filepath.Dir(path) {
		if slices.ContainsFunc(c.Ignore, func(pattern string) bool { isMatch, _ := filepath.Match(pattern, path); return isMatch }) {
			return true
		}
	}
	return false
}
