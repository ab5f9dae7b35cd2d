package render

import (
	"cmp"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// This file finds the files that a chart or a kustomization reads. Both revisions are rendered whatever it finds, so an input that it
// omits costs an approval, and hides nothing.

// inputSet holds the inputs of a source, at any depth.
type inputSet struct {
	// isNamed holds the files and directories that the source names, and the targets of links among them. They need not exist.
	isNamed map[string]bool
	// isRead holds the files whose content reaches the renderer.
	isRead map[string]bool
	charts []string
}

func (t *tree) collectInputs(from source) *inputSet {
	inputs := &inputSet{isNamed: map[string]bool{}, isRead: map[string]bool{}}
	if t.isRenderedByHelm(from) {
		inputs.addChart(t, from.Path)
	} else {
		inputs.addPath(t, from.Path)
	}
	return inputs
}

// addPath adds a file, or a kustomization with its inputs.
func (s *inputSet) addPath(t *tree, path string) {
	resolved := t.resolveLinks(path)
	isVisited := s.isNamed[resolved]
	s.isNamed[path], s.isNamed[resolved] = true, true
	kustomization := t.findKustomization(resolved)
	if kustomization == "" {
		s.isRead[path], s.isRead[resolved] = true, true
	}
	if kustomization == "" || isVisited || !isWithin(t.locate(resolved), t.root) {
		return
	}
	s.addPath(t, kustomization)
	fields := t.readMapping(kustomization)
	globals, _ := fields["helmGlobals"].(map[string]any)
	chartHome, _ := globals["chartHome"].(string)
	visitScalars("", fields, func(field string, scalar any) {
		text, _ := scalar.(string)
		if strings.HasSuffix(field, ".files") { // KEY=FILE
			text = text[strings.IndexByte(text, '=')+1:]
		}
		if field == ".helmCharts.name" {
			s.addChart(t, filepath.Join(resolved, cmp.Or(chartHome, "charts"), text))
		} else if text != "" && pathFieldPattern.MatchString(field) {
			s.addPath(t, filepath.Join(resolved, text))
		}
	})
}

var (
	// pathFieldPattern matches the fields of a kustomization that hold a path.
	pathFieldPattern = regexp.MustCompile(`^\.(resources|bases|components|crds|configurations|generators|transformers|validators|patchesStrategicMerge|` +
		`(patches|patchesJson6902|replacements|openapi)\.path|\w+Generator\.(files|envs?)|helmCharts\.(valuesFile|additionalValuesFiles))$`)
	chartInputPattern = regexp.MustCompile(`^(charts/[^/]+/)*((templates|crds)/|(charts/[^/]+|(Chart|requirements)\.(yaml|lock)|values\.yaml|values\.schema\.json|\.helmignore)$)`)
)

// addChart adds the parts of a chart, the files that its templates name, and its local dependencies.
func (s *inputSet) addChart(t *tree, chart string) {
	resolved := t.resolveLinks(chart)
	s.isNamed[chart], s.isNamed[resolved] = true, true
	if slices.Contains(s.charts, resolved) || !t.isChart(resolved) || !isWithin(t.locate(resolved), t.root) {
		return
	}
	s.charts = append(s.charts, resolved)
	var readers string
	for _, path := range t.listFiles(filepath.Join(resolved, "templates")) {
		if text := t.readText(path); strings.Contains(text, ".Files") {
			readers += text
		}
	}
	for _, path := range t.listFiles(resolved) {
		relative, _ := filepath.Rel(resolved, path) // The chart encloses it.
		topDirectory, _, isNested := strings.Cut(relative, "/")
		if !chartInputPattern.MatchString(relative) && !strings.Contains(readers, `"`+relative+`"`) && (!isNested || !strings.Contains(readers, `"`+topDirectory+"/")) {
			continue
		}
		if s.isRead[path] = true; t.resolveLinks(path) == path {
			continue
		} else if t.isChart(path) {
			s.addChart(t, path)
			continue
		}
		for _, target := range t.listFiles(path) {
			s.isNamed[target], s.isRead[target] = true, true
		}
	}
	missing := t.listMissingDependencies(resolved)
	t.missingDependencies[chart], t.missingDependencies[resolved] = missing, missing
	for _, required := range missing {
		if path, isLocal := required.findLocalPath(resolved); isLocal {
			s.addChart(t, path)
		}
	}
}

// includes reports whether file is an input, or a link or submodule above one. A nil set is empty.
func (s *inputSet) includes(file changedFile) bool {
	if s == nil {
		return false
	}
	if file.isLink || file.isSubmodule {
		for path := range s.isNamed {
			if isWithin(path, file.path) {
				return true
			}
		}
	}
	return s.isRead[file.path]
}

// readsOnlyRepository reports whether no text in a kustomization, or in those that it names, is a path outside the repository.
// It is false if one has plugins, whose configurations name further files.
func (t *tree) readsOnlyRepository(directory string, isVisited map[string]bool) bool {
	if directory = t.resolveLinks(directory); isVisited[directory] {
		return true
	}
	isVisited[directory] = true
	fields := t.readMapping(t.findKustomization(directory))
	isConfined := fields != nil
	visitScalars("", fields, func(field string, scalar any) {
		text, _ := scalar.(string)
		isConfined = isConfined && !pluginFieldPattern.MatchString(field)
		for _, name := range []string{text, text[strings.IndexByte(text, '=')+1:]} {
			// A path through a link may leave the repository, although its cleaned form does not.
			resolved, err := filepath.EvalSymlinks(t.locate(directory) + "/" + name)
			isConfined = isConfined && (err != nil || isWithin(resolved, t.root)) && isWithin(t.locate(filepath.Join(directory, name)), t.root) &&
				(!filepath.IsAbs(name) || !isExistingPath(name))
			if path := filepath.Join(directory, name); isConfined && t.findKustomization(path) != "" {
				isConfined = t.readsOnlyRepository(path, isVisited)
			}
		}
	})
	return isConfined
}

var pluginFieldPattern = regexp.MustCompile(`(?i)^\.(generators|transformers|validators|helmChartInflationGenerator)`)

func isExistingPath(path string) bool {
	_, err := filepath.EvalSymlinks(path)
	return err == nil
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

// mayHoldValues reports whether a document is in chart, has the chart's name, or the chart's values and templates have half of its top-level names.
func (t *tree) mayHoldValues(path, chart string) bool {
	if enclosing := t.findEnclosingChart(path); enclosing != "" && (enclosing != "." || strings.Contains(path, "values")) {
		return enclosing == chart
	}
	fields, commonCount, isKnown := t.readMapping(path), 0, t.listValueNames(chart)
	for name := range fields {
		if isKnown[name] || (File{Path: path}).GetServiceName() == t.getReleaseName(source{Path: chart}) {
			commonCount++
		}
	}
	return len(fields) > 0 && 2*commonCount >= len(fields)
}

// listValueNames returns the top-level names that the values or the templates of chart have.
func (t *tree) listValueNames(chart string) map[string]bool {
	if t.valueNames[chart] == nil {
		isKnown := map[string]bool{}
		for name := range t.readMapping(filepath.Join(chart, "values.yaml")) {
			isKnown[name] = true
		}
		for _, path := range t.listFiles(filepath.Join(chart, "templates")) {
			for _, match := range valueNamePattern.FindAllStringSubmatch(t.readText(path), -1) {
				isKnown[match[1]] = true
			}
		}
		t.valueNames[chart] = isKnown
	}
	return t.valueNames[chart]
}

// findChartOfValues returns a chart of which a document may hold values, or "".
func (t *tree) findChartOfValues(path string) (chart string) {
	for _, candidate := range t.sources {
		if t.isChart(candidate.Path) && t.mayHoldValues(path, candidate.Path) {
			return candidate.Path
		} else if t.isChart(candidate.Path) && strings.Contains(path, "values") {
			chart = cmp.Or(chart, candidate.Path)
		}
	}
	return chart
}
