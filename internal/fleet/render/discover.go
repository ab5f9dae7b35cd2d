package render

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"sigs.k8s.io/yaml"
)

var kustomizationNames = []string{"kustomization.yaml", "kustomization.yml", "Kustomization"}

// tree is one revision on disk. The paths of its methods are relative to the reviewed directory.
type tree struct {
	revision string
	// root is the checkout of the whole repository, and directory that of the reviewed directory.
	root, directory string
	config          config
	sources         []source
	// isReferenced holds the files and directories that a kustomization, a chart or a stated source names.
	isReferenced map[string]bool
	// dependencyMutex keeps two releases of one chart from building its dependencies together.
	dependencyMutex sync.Mutex
}

func (t *tree) locate(path string) string { return filepath.Join(t.directory, path) }

func (t *tree) hasFile(path string) bool {
	info, err := os.Stat(t.locate(path))
	return err == nil && info.Mode().IsRegular()
}

func (t *tree) isChart(directory string) bool {
	return t.hasFile(filepath.Join(directory, "Chart.yaml"))
}

// findKustomization returns the path of a directory's kustomization, or "".
func (t *tree) findKustomization(directory string) string {
	for _, name := range kustomizationNames {
		if path := filepath.Join(directory, name); t.hasFile(path) {
			return path
		}
	}
	return ""
}

// readMapping returns nil unless the file starts with a YAML mapping. A renderer reports what is wrong with it.
func (t *tree) readMapping(path string) (members map[string]any) {
	if data, err := os.ReadFile(t.locate(path)); err != nil || yaml.Unmarshal(data, &members) != nil {
		return nil
	}
	return members
}

func hasDocumentExtension(path string) bool {
	return slices.Contains([]string{".yaml", ".yml", ".json"}, strings.ToLower(filepath.Ext(path)))
}

// discoverSources lists the stated sources, and outside those every chart, every kustomization and every other document.
func (t *tree) discoverSources() error {
	t.isReferenced = map[string]bool{ConfigFileName: true}
	starts := slices.Clone(t.config.Sources)
	if !t.isStated(".") {
		starts = append(starts, source{Path: "."})
	}
	for _, start := range starts {
		if err := t.addSources(start); err != nil {
			return err
		}
	}
	return nil
}

// removeIncludedSources removes the discovered sources that another includes in either revision. A base that an overlay drops is not applied alone.
func (t *tree) removeIncludedSources(other *tree) {
	t.sources = slices.DeleteFunc(t.sources, func(found source) bool {
		return (t.isReferenced[found.Path] || other.isReferenced[found.Path]) && !t.isStated(found.Path)
	})
}

func (t *tree) isStated(path string) bool {
	return slices.ContainsFunc(t.config.Sources, func(stated source) bool { return stated.Path == path })
}

// addSources adds the sources at and below start.Path, with its fields.
func (t *tree) addSources(start source) error {
	for _, path := range start.Values {
		t.isReferenced[filepath.Clean(path)] = true
	}
	return filepath.WalkDir(t.locate(start.Path), func(located string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		found := start
		found.Path, _ = filepath.Rel(t.directory, located) // Both are absolute.
		isStart := found.Path == start.Path
		isSkipped := !isStart && (strings.HasPrefix(entry.Name(), ".") || t.config.isIgnored(found.Path) || t.isStated(found.Path))
		switch {
		case !entry.IsDir():
			isInKustomization := t.findKustomization(filepath.Dir(found.Path)) != ""
			if isStart || !isSkipped && hasDocumentExtension(found.Path) && !isInKustomization {
				t.sources = append(t.sources, found)
			}
		case isSkipped:
			return fs.SkipDir
		case t.findKustomization(found.Path) != "":
			t.isReferenced[t.findKustomization(found.Path)] = true
			t.addInputs(found.Path, t.isReferenced)
			if t.readMapping(t.findKustomization(found.Path))["kind"] != "Component" {
				t.sources = append(t.sources, found)
			}
			if t.isStated(found.Path) {
				return fs.SkipDir
			}
		case t.isChart(found.Path):
			t.addInputs(found.Path, t.isReferenced)
			if t.readMapping(filepath.Join(found.Path, "Chart.yaml"))["type"] != "library" {
				t.sources = append(t.sources, found)
			}
			return fs.SkipDir
		}
		return nil
	})
}
