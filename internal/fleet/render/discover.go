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
	// id is that of the git tree.
	revision, id string
	// root is the checkout of the whole repository, and directory that of the reviewed directory.
	root, directory string
	config          config
	sources         []source
	// includedSources are the charts, kustomizations and documents that others include, and components those of that kind.
	includedSources []source
	components      []string
	// inputs holds what each of those reads, by its path. It is complete before a renderer alters the checkout.
	inputs map[string]*inputSet
	// includers holds the sources that name each file or directory, directly or through others.
	includers map[string][]string
	// linkTargets holds the directories to which discovery does not follow a link.
	linkTargets []string
	// missingDependencies holds those of each chart that the revision does not vendor.
	missingDependencies map[string][]dependency
	// dependencyBuilds holds the *dependencyBuild of each chart, by its path.
	dependencyBuilds sync.Map
	// programsByPath holds the program of each file, once deployingLines is set.
	programsByPath map[string][]*programFile
	// deployingLines caches listDeployingLines for all programs, by path.
	deployingLines map[string][]string
	// valueNames caches listValueNames.
	valueNames map[string]map[string]bool
	outside    outsideFiles
}

// normalizePath returns the shortest form of a path that may leave the reviewed directory and enter it again.
func (t *tree) normalizePath(path string) string {
	path, _ = filepath.Rel(t.directory, t.locate(path)) // Both are absolute.
	return path
}

func (t *tree) getRootPath() string {
	path, _ := filepath.Rel(t.directory, t.root) // Both are absolute.
	return path
}

// listEntryNames returns nil unless directory exists.
func (t *tree) listEntryNames(directory string) (names []string) {
	entries, _ := os.ReadDir(t.locate(directory))
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func (t *tree) locate(path string) string { return filepath.Join(t.directory, path) }

func (t *tree) hasFile(path string) bool {
	info, err := os.Stat(t.locate(path))
	return err == nil && info.Mode().IsRegular()
}

func (t *tree) hasPath(path string) bool {
	_, err := os.Stat(t.locate(path))
	return err == nil
}

// readText returns "" unless path is a readable file.
func (t *tree) readText(path string) string {
	data, _ := os.ReadFile(t.locate(path))
	return string(data)
}

// resolveLinks returns path without symbolic links, or path itself if it does not exist.
func (t *tree) resolveLinks(path string) string {
	if resolved, err := filepath.EvalSymlinks(t.locate(path)); err == nil {
		path, _ = filepath.Rel(t.directory, resolved) // Both are absolute.
	}
	return path
}

// listFiles returns the files and links at or below path.
func (t *tree) listFiles(path string) (paths []string) {
	_ = filepath.WalkDir(t.locate(t.resolveLinks(path)), func(located string, entry fs.DirEntry, err error) error { // A missing path has no files.
		if err == nil && !entry.IsDir() {
			relative, _ := filepath.Rel(t.directory, located) // Both are absolute.
			paths = append(paths, relative)
		}
		return nil
	})
	return paths
}

// isRenderedByHelm is false for a chart beside a kustomization, unless its source states a release or values.
func (t *tree) isRenderedByHelm(from source) bool {
	return t.isChart(from.Path) && (from.hasChartFields() || t.findKustomization(from.Path) == "")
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
	t.inputs, t.includers, t.missingDependencies = map[string]*inputSet{}, map[string][]string{}, map[string][]dependency{}
	starts := slices.Clone(t.config.Sources)
	if !t.isStated(".") {
		starts = append(starts, source{Path: "."})
	}
	for _, start := range starts {
		if err := t.addSources(start); err != nil {
			return err
		}
	}
	slices.SortStableFunc(t.sources, func(a, b source) int { return strings.Compare(a.Path, b.Path) })
	return nil
}

// separateIncludedSources moves the discovered sources that another includes in either revision to includedSources. A base that an
// overlay drops is not applied alone, but one that gets its first overlay was.
func separateIncludedSources(base, head *tree) {
	for _, t := range []*tree{base, head} {
		t.sources = slices.DeleteFunc(t.sources, func(found source) bool {
			isIncluded := !t.isStated(found.Path) && (len(base.includers[found.Path]) > 0 ||
				slices.ContainsFunc(head.includers[found.Path], func(includer string) bool { return t.inputs[includer] != nil }))
			if isIncluded {
				t.includedSources = append(t.includedSources, found)
			}
			return isIncluded
		})
	}
}

func (t *tree) isStated(path string) bool {
	return slices.ContainsFunc(t.config.Sources, func(stated source) bool { return stated.Path == path })
}

// addSources adds the sources at and below start.Path, with its fields.
func (t *tree) addSources(start source) error {
	return filepath.WalkDir(t.locate(start.Path), func(located string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		found := start
		found.Path, _ = filepath.Rel(t.directory, located) // Both are absolute.
		isStart := found.Path == start.Path
		isSkipped := !isStart && (strings.HasPrefix(entry.Name(), ".") || t.config.isIgnored(found.Path) || t.isStated(found.Path))
		switch {
		case isSkipped && entry.IsDir():
			return fs.SkipDir
		case isSkipped:
		case t.hasFile(found.Path):
			if isStart || hasDocumentExtension(found.Path) && found.Path != ConfigFileName && !t.isToolFile(found.Path) &&
				t.findKustomization(filepath.Dir(found.Path)) == "" {
				t.addSource(found, true)
			}
		case !entry.IsDir() && (!isStart || !t.isChart(found.Path) && t.findKustomization(found.Path) == ""):
			t.linkTargets = append(t.linkTargets, t.resolveLinks(found.Path))
		case t.isRenderedByHelm(found):
			if t.addSource(found, t.readMapping(filepath.Join(found.Path, "Chart.yaml"))["type"] != "library"); entry.IsDir() {
				return fs.SkipDir
			}
		case t.findKustomization(found.Path) != "":
			isComponent := t.readMapping(t.findKustomization(found.Path))["kind"] == "Component"
			if t.addSource(found, !isComponent); isComponent {
				t.components = append(t.components, found.Path)
			}
			if t.isStated(found.Path) && entry.IsDir() {
				return fs.SkipDir
			}
		}
		return nil
	})
}

// addSource records the inputs of found, and lists it if it renders on its own.
func (t *tree) addSource(found source, isRenderable bool) {
	if t.inputs[found.Path] == nil {
		t.inputs[found.Path] = t.collectInputs(found)
	}
	for _, path := range found.Values {
		t.inputs[found.Path].addPath(t, path)
	}
	for path := range t.inputs[found.Path].isNamed {
		if path != found.Path && !t.hasFile(found.Path) {
			t.includers[path] = append(t.includers[path], found.Path)
		}
	}
	if isRenderable {
		t.sources = append(t.sources, found)
	}
}
