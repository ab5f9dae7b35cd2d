package render

import (
	"encoding/json"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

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
	// KubeVersion is the version of the cluster for charts, or empty for Helm's default.
	KubeVersion string `json:"kube_version"`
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

func (s source) isEqual(other source) bool {
	return s.getKey() == other.getKey() && s.Service == other.Service && slices.Equal(s.Values, other.Values)
}

// getKey pairs the versions of a source in two revisions.
func (s source) getKey() [3]string { return [3]string{s.Path, s.Namespace, s.Release} }

var kubeVersionPattern = regexp.MustCompile(`^(v?\d+\.\d+\.\d+\S*)?$`)

// readConfig returns the revision's own ConfigFileName.
func (t *tree) readConfig() (loaded config, err error) {
	if !t.hasFile(ConfigFileName) {
		return loaded, nil
	}
	data, err := spec.ReadDocument(t.locate(ConfigFileName))
	if err == nil {
		err = yaml.UnmarshalStrict(data, &loaded)
	}
	if err != nil {
		return config{}, spec.Errorf(ConfigFileName, 0, "%v", err)
	}
	if !kubeVersionPattern.MatchString(loaded.KubeVersion) {
		return config{}, spec.Errorf(ConfigFileName, 0, "kube_version: %.80q is not a version with three numbers, such as 1.30.0", loaded.KubeVersion)
	}
	for index, pattern := range loaded.Ignore {
		if err := spec.CheckPattern(pattern); err != nil {
			return config{}, spec.Errorf(ConfigFileName, 0, "ignore: %v", err)
		} else if filepath.IsAbs(pattern) || strings.Contains(pattern, "**") {
			return config{}, spec.Errorf(ConfigFileName, 0, "ignore: %q: write a path relative to this file, with one * for each level of directories", pattern)
		}
		loaded.Ignore[index] = filepath.Clean(pattern)
	}
	for index := range loaded.Sources {
		stated := &loaded.Sources[index]
		for _, path := range append(slices.Clone(stated.Values), stated.Path) {
			if !t.hasPath(path) || path == "" || filepath.IsAbs(path) || !isWithin(t.locate(path), t.root) {
				return config{}, spec.Errorf(ConfigFileName, 0, "sources[%d]: %q is not a relative path to a file or directory of the repository; correct or remove it", index, path)
			}
		}
		for position, path := range stated.Values {
			stated.Values[position] = filepath.Clean(path)
		}
		if stated.Path = filepath.Clean(stated.Path); !t.isChart(stated.Path) && stated.hasChartFields() {
			return config{}, spec.Errorf(ConfigFileName, 0, "sources[%d]: release and values need a chart, and %s has no Chart.yaml", index, stated.Path)
		}
	}
	return loaded, nil
}

func (s source) hasChartFields() bool { return len(s.Values) > 0 || s.Release != "" }

// adaptConfig returns the head's config for the base, whose own is oldConfig. A source that the head has moved, removed or given
// a new file of values keeps its old entry.
func adaptConfig(base, head *tree, oldConfig config) config {
	adapted := head.config
	adapted.Sources = slices.DeleteFunc(slices.Clone(oldConfig.Sources), func(old source) bool { return head.hasPath(old.Path) })
	for _, stated := range head.config.Sources {
		existing := slices.DeleteFunc(slices.Clone(stated.Values), func(path string) bool { return !base.hasPath(path) })
		position := slices.IndexFunc(oldConfig.Sources, func(old source) bool { return old.getKey() == stated.getKey() })
		if len(existing) < len(stated.Values) && position >= 0 {
			existing = oldConfig.Sources[position].Values
		}
		if stated.Values = existing; base.hasPath(stated.Path) {
			adapted.Sources = append(adapted.Sources, stated)
		}
	}
	return adapted
}

// describeConfigEdit returns what the head's config hides or renders otherwise than oldConfig does, or "".
func describeConfigEdit(base, head *tree, oldConfig config) string {
	if oldConfig.KubeVersion != head.config.KubeVersion {
		return "changes kube_version"
	}
	for _, lists := range [][2][]source{{oldConfig.Sources, head.config.Sources}, {head.config.Sources, oldConfig.Sources}} {
		for _, stated := range lists[0] {
			if base.hasPath(stated.Path) && head.hasPath(stated.Path) && !slices.ContainsFunc(lists[1], stated.isEqual) {
				return "changes how " + stated.Path + " is rendered"
			}
		}
	}
	for _, t := range []*tree{head, base} {
		for _, path := range t.listFiles(".") {
			if head.config.isIgnored(path) && !oldConfig.isIgnored(path) && !t.isInert(path) {
				return "hides " + path
			}
		}
	}
	return ""
}

func (c *config) isIgnored(path string) bool {
	for ; path != "." && path != ".."; path = filepath.Dir(path) {
		if slices.ContainsFunc(c.Ignore, func(pattern string) bool { isMatch, _ := filepath.Match(pattern, path); return isMatch }) {
			return true
		}
	}
	return false
}
