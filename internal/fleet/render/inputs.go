package render

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// This file finds the files that a chart or a kustomization reads.

// listReferences returns the files, charts and kustomizations that the kustomization or the chart of a directory names.
func (t *tree) listReferences(directory string) (references []string) {
	path := cmp.Or(t.findKustomization(directory), filepath.Join(directory, "Chart.yaml"))
	fields := t.readMapping(path)
	globals, _ := fields["helmGlobals"].(map[string]any)
	chartHome, _ := globals["chartHome"].(string)
	visitStrings(fields, func(text string) {
		_, afterKey, _ := strings.Cut(text, "=") // as in a generator's KEY=FILE
		for _, name := range []string{strings.TrimPrefix(text, "file://"), afterKey, filepath.Join(cmp.Or(chartHome, "charts"), text)} {
			if reference := filepath.Join(directory, name); reference != directory && (t.hasFile(reference) || t.isChart(reference) || t.findKustomization(reference) != "") {
				references = append(references, reference)
			}
		}
	})
	return references
}

// addInputs adds to isInput what a directory's kustomization or chart names, directly or through others.
func (t *tree) addInputs(directory string, isInput map[string]bool) {
	for _, reference := range t.listReferences(directory) {
		if !isInput[reference] {
			if isInput[reference] = true; !t.hasFile(reference) {
				t.addInputs(reference, isInput)
			}
		}
	}
}

func visitStrings(value any, visit func(text string)) {
	switch value := value.(type) {
	case string:
		visit(value)
	case []any:
		for _, item := range value {
			visitStrings(item, visit)
		}
	case map[string]any:
		for _, member := range value {
			visitStrings(member, visit)
		}
	}
}

// mayDependOn reports whether the rendering of a source may read one of paths.
func (t *tree) mayDependOn(from source, paths []string) bool {
	isInput := map[string]bool{}
	t.addInputs(from.Path, isInput)
	for _, path := range append([]string{from.Path}, from.Values...) {
		isInput[path] = true
	}
	for input := range isInput {
		if slices.ContainsFunc(paths, func(path string) bool { return isWithin(t.locate(path), t.locate(input)) }) || t.hasSymbolicLink(input) {
			return true
		}
	}
	return false
}

func (t *tree) hasSymbolicLink(path string) (found bool) {
	resolved, _ := filepath.EvalSymlinks(t.locate(path))
	_ = filepath.WalkDir(resolved, func(_ string, entry fs.DirEntry, err error) error { // The renderer reports what cannot be read.
		found = found || err == nil && entry.Type()&fs.ModeSymlink != 0
		return nil
	})
	return found || resolved != t.locate(path)
}

// findEnclosingChart returns the outermost chart of the reviewed directory that has path, or "".
func (t *tree) findEnclosingChart(path string) (chart string) {
	for filepath.IsLocal(path) && path != "." {
		if path = filepath.Dir(path); t.isChart(path) {
			chart = path
		}
	}
	return chart
}

var chartInputPattern = regexp.MustCompile(`^((templates|charts|crds)/|(Chart\.yaml|values\.yaml|values\.schema\.json|requirements\.yaml)$)`)

// isReadByChart reports whether path is a part of a chart, or a file that one of its templates names.
func (t *tree) isReadByChart(path string) (isRead bool) {
	chart := t.findEnclosingChart(path)
	if chart == "" {
		return false
	}
	relative, _ := filepath.Rel(chart, path) // The chart encloses it.
	topDirectory, _, isNested := strings.Cut(relative, "/")
	_ = filepath.WalkDir(t.locate(filepath.Join(chart, "templates")), func(template string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(template) // A directory has no text.
		text := string(data)
		isRead = isRead || strings.Contains(text, ".Files") && (strings.Contains(text, `"`+relative+`"`) || isNested && strings.Contains(text, `"`+topDirectory+"/"))
		return nil
	})
	return isRead || chartInputPattern.MatchString(relative)
}

// findChartOfValues returns a chart that has path, or whose values have half of the file's top-level names, or "".
func (t *tree) findChartOfValues(path string) string {
	fields := t.readMapping(path)
	if chart := t.findEnclosingChart(path); chart != "" && (chart != "." || strings.Contains(path, "values")) {
		return chart
	}
	for _, candidate := range t.sources {
		if len(fields) == 0 || !t.isChart(candidate.Path) {
			continue
		}
		commonCount := 0
		for name := range t.readMapping(filepath.Join(candidate.Path, "values.yaml")) {
			if _, isCommon := fields[name]; isCommon {
				commonCount++
			}
		}
		if 2*commonCount >= len(fields) || strings.Contains(path, "values") {
			return candidate.Path
		}
	}
	return ""
}
