package render

import (
	"archive/tar"
	"compress/gzip"
	"io"
	"maps"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// This file reads the templates of charts, to find those whose result a rendering without the cluster may not show.

// minSupportedMinorVersion is that of the oldest supported Kubernetes. A test for an earlier version has one result on every cluster.
const minSupportedMinorVersion = 30

var (
	lookupPattern           = regexp.MustCompile(`\{\{[^}]*\blookup\s+[("$.]`)
	versionPattern          = regexp.MustCompile(`Capabilities\.KubeVersion`)
	minorVersionPattern     = regexp.MustCompile(`\b1\.(\d+)`)
	valueNamePattern        = regexp.MustCompile(`\.Values\.(\w+)`)
	helperDefinitionPattern = regexp.MustCompile(`\{\{-?\s*define\s+"([^"]+)"`)
	inclusionPattern        = regexp.MustCompile(`\b(?:include|template)\s+"([^"]+)"`)
)

// templateSet holds the texts of templates by their paths. A packaged dependency counts as unpacked beside its archive.
type templateSet map[string]string

// readTemplates returns those of the source at path, and of its dependencies.
func (t *tree) readTemplates(path string) templateSet {
	templates, inputs := templateSet{}, t.inputs[path]
	if inputs == nil {
		return templates
	}
	for input := range inputs.isRead {
		if isTemplatePath(input) {
			templates[input] = t.readText(input)
		}
	}
	for _, chart := range inputs.charts {
		for _, archive := range t.listFiles(filepath.Join(chart, "charts")) {
			if filepath.Ext(archive) == ".tgz" {
				templates.addArchive(filepath.Dir(archive), strings.NewReader(t.readText(archive)))
			}
		}
	}
	return templates
}

func isTemplatePath(path string) bool { return strings.Contains("/"+path, "/templates/") }

// addArchive stops at an error, which Helm reports.
func (s templateSet) addArchive(directory string, packed io.Reader) {
	unpacked, err := gzip.NewReader(packed)
	if err != nil {
		return
	}
	archive := tar.NewReader(io.LimitReader(unpacked, maxArchiveBytes))
	for header, err := archive.Next(); err == nil; header, err = archive.Next() {
		if path := filepath.Join(directory, header.Name); isTemplatePath(header.Name) {
			text, _ := io.ReadAll(archive)
			s[path] = string(text)
		}
	}
}

// buildIncluderMatcher returns a function that reports whether isMatch accepts a text, or a definition that the text includes at any depth.
func (s templateSet) buildIncluderMatcher(isMatch func(text string) bool) func(text string) bool {
	definitions, isMatched := map[string]string{}, map[string]bool{}
	for _, text := range s {
		// A definition is assumed to last until the next one.
		bodies := helperDefinitionPattern.Split(text, -1)
		for index, match := range helperDefinitionPattern.FindAllStringSubmatch(text, -1) {
			definitions[match[1]] += bodies[index+1]
		}
	}
	matchesText := func(text string) bool {
		return isMatch(text) || slices.ContainsFunc(inclusionPattern.FindAllStringSubmatch(text, -1), func(match []string) bool { return isMatched[match[1]] })
	}
	for previousCount := -1; len(isMatched) > previousCount; {
		previousCount = len(isMatched)
		for name, body := range definitions {
			if !isMatched[name] && matchesText(body) {
				isMatched[name] = true
			}
		}
	}
	return matchesText
}

// findUnrenderedTemplate returns a template of a source that depends on `lookup`, and that differs or names values that do, or "". Without
// kube_version, one that tests the cluster's version counts too, unless the rendering shows an edit and the test is for an unsupported version.
func (r *revisions) findUnrenderedTemplate(path string, changedInputs []string, isDifferent bool) string {
	editedNames, nestedNames := map[string]bool{}, map[string]bool{}
	for _, input := range changedInputs {
		oldValues, newValues := r.base.readMapping(input), r.head.readMapping(input)
		addEditedNames(editedNames, oldValues, newValues, false)
		addEditedNames(nestedNames, oldValues, newValues, true)
	}
	oldTemplates, templates := r.base.readTemplates(path), r.head.readTemplates(path)
	dependsOnLookup := templates.buildIncluderMatcher(lookupPattern.MatchString)
	for _, input := range slices.Sorted(maps.Keys(templates)) {
		text, names := templates[input], editedNames
		dependsOnVersion := r.head.config.KubeVersion == "" && r.head.inputs[path].isRead[input] && versionPattern.MatchString(text) &&
			(!isDifferent || !namesOnlyUnsupportedVersions(text))
		if !dependsOnVersion && !dependsOnLookup(text) {
			continue
		}
		if !isWithin(r.head.locate(input), r.head.locate(filepath.Join(r.head.resolveLinks(path), "templates"))) {
			names = nestedNames // A dependency's values are members of its parent's.
		}
		if oldTemplates[input] != text ||
			slices.ContainsFunc(valueNamePattern.FindAllStringSubmatch(text, -1), func(match []string) bool { return names[match[1]] }) {
			return input
		}
	}
	return ""
}

// addEditedNames marks the names whose values differ between two mappings. With includesNested, it marks those at any depth.
func addEditedNames(isEdited map[string]bool, oldValues, newValues map[string]any, includesNested bool) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(oldValues)), maps.Keys(newValues))))) {
		isEdited[name] = isEdited[name] || !reflect.DeepEqual(oldValues[name], newValues[name])
		if includesNested {
			oldMembers, _ := oldValues[name].(map[string]any)
			newMembers, _ := newValues[name].(map[string]any)
			addEditedNames(isEdited, oldMembers, newMembers, true)
		}
	}
}

// namesOnlyUnsupportedVersions is false for a text that names no version.
func namesOnlyUnsupportedVersions(text string) bool {
	matches := minorVersionPattern.FindAllStringSubmatch(text, -1)
	return len(matches) > 0 && !slices.ContainsFunc(matches, func(match []string) bool {
		minor, err := strconv.Atoi(match[1])
		return err != nil || minor >= minSupportedMinorVersion
	})
}
