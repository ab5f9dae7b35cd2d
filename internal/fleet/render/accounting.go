package render

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/manifest"
)

// This file accounts for each changed file: a source renders it as it is deployed, the base ignores it, it is inert, or it needs an approval.

// RemedyStateSource ends the reason of an omission that the config can remove.
const RemedyStateSource = "state its source, or ignore it, in " + ConfigFileName

func (c *Comparison) addOmission(path, format string, arguments ...any) {
	c.Omissions = append(c.Omissions, manifest.Omission{Name: path, Reason: fmt.Sprintf(format, arguments...)})
}

// listChangedInputs returns the changed files that the source at path reads in either revision.
func (r *revisions) listChangedInputs(path string) (paths []string) {
	for _, file := range r.changedFiles {
		if r.base.inputs[path].includes(file) || r.head.inputs[path].includes(file) {
			paths = append(paths, file.path)
		}
	}
	return paths
}

// isRead reports whether a source of t has file as an input. A plain file is its own source only if it has objects, or fails to parse.
func (r *revisions) isRead(t *tree, file changedFile) bool {
	return slices.ContainsFunc(r.results[t], func(result *renderedSource) bool {
		return t.inputs[result.Path].includes(file) && (result.objects != "" || result.err != nil || !t.hasFile(result.Path))
	})
}

// listUnreadFiles returns the head's files that are neither inputs, ignored nor inert.
func (r *revisions) listUnreadFiles() []string {
	if r.unreadFiles == nil {
		r.unreadFiles = slices.DeleteFunc(r.headFiles, func(path string) bool {
			return path == ConfigFileName || r.head.config.isIgnored(path) || r.isRead(r.head, changedFile{path: path}) || r.head.isInert(path)
		})
	}
	return r.unreadFiles
}

// mayAffectDirectory is false for a file outside the reviewed directory to which nothing in that leads.
func (r *revisions) mayAffectDirectory(file changedFile) bool {
	roots := slices.Concat(r.base.linkTargets, r.head.linkTargets, []string{"."})
	for _, current := range r.deployers[r.head] {
		roots = append(append(roots, current.path), current.inputs...)
	}
	return slices.ContainsFunc(roots, func(root string) bool { return isWithin(r.head.locate(file.path), r.head.locate(root)) }) ||
		r.isInput(file) || r.altersOutsideDeployment(file.path)
}

// isInput also counts the sources that are not rendered, such as a component that no kustomization includes.
func (r *revisions) isInput(file changedFile) bool {
	for _, t := range []*tree{r.base, r.head} {
		for _, inputs := range t.inputs {
			if inputs.includes(file) {
				return true
			}
		}
	}
	return false
}

// addFile adds a changed file that no source renders to Files or Omissions.
func (c *Comparison) addFile(r *revisions, changed changedFile) {
	path, latest := changed.path, r.head
	if _, err := os.Lstat(r.head.locate(path)); err != nil && !changed.isLink {
		latest = r.base
	}
	file := File{Path: path, OldPath: os.DevNull, NewPath: os.DevNull}
	for index, target := range []*string{&file.OldPath, &file.NewPath} {
		if t := []*tree{r.base, r.head}[index]; t.hasFile(path) {
			*target = t.locate(path)
			if position := slices.IndexFunc(t.config.Sources, func(stated source) bool { return t.resolveLinks(stated.Path) == t.resolveLinks(path) }); position >= 0 {
				file.Service = t.config.Sources[position].Service
			}
		}
	}
	switch {
	case file.Service != "":
		c.Files = append(c.Files, file)
	case path == ConfigFileName, r.oldConfig.isIgnored(path) && !r.isRead(latest, changed), !r.mayAffectDirectory(changed):
	case changed.isSubmodule:
		c.addOmission(path, "which is a submodule; review its commits in its own repository, and ignore it in %s", ConfigFileName)
	case r.isRead(latest, changed) && latest.hasPath(path), (r.isInertEdit(changed) || r.isUnusedText(changed)) && !r.isInput(changed), hasEqualValues(file):
	case r.altersOutsideDeployment(path):
		c.addOmission(path, "which is outside the reviewed directory, and may change how that is deployed; ignore it in %s if it is of another cluster", ConfigFileName)
	case !hasDocumentExtension(path) || changed.isLink || programPattern.MatchString(path):
		c.addOmission(path, "which twin does not render; %s", RemedyStateSource)
	case latest.findChartOfValues(path) != "":
		c.addOmission(path, "which may hold values of the chart %s, but no source reads it; in %s, add it to a source's `values`, or to `ignore`",
			latest.findChartOfValues(path), ConfigFileName)
	case !filepath.IsLocal(path) || strings.HasPrefix(path, ".") || strings.Contains(path, "/.") || r.head.config.isIgnored(path) ||
		slices.ContainsFunc(latest.components, func(component string) bool { return latest.inputs[component].includes(changed) }):
		c.addOmission(path, "which no source includes; %s", RemedyStateSource)
	case r.findOtherRenderer(path) != "":
		c.addOmission(path, "which %s passes to a chart that twin does not render with it; %s", r.findOtherRenderer(path), RemedyStateSource)
	default:
		c.Files = append(c.Files, file)
	}
}

// hasEqualValues reports whether two versions of a document differ only in comments or layout. A comment with a template's action is neither,
// nor is the order of names.
func hasEqualValues(file File) bool {
	var versions [2][]any
	var names [2][]string
	for index, path := range []string{file.OldPath, file.NewPath} {
		if path == os.DevNull || !hasDocumentExtension(path) {
			return false
		}
		data, err := spec.ReadDocument(path)
		if err == nil {
			versions[index], err = spec.ParseValues(path, data)
		}
		if err == nil {
			names[index], err = listNames(data)
		}
		if err != nil || templateActionPattern.Match(data) {
			return false
		}
	}
	return reflect.DeepEqual(versions[0], versions[1]) && slices.Equal(names[0], names[1])
}

// listNames returns the tag and text of each name of the mappings in data, in their order. Aliases are expanded, so spec.ParseValues must accept data.
func listNames(data []byte) (names []string, err error) {
	var visitNode func(node *yaml.Node)
	visitNode = func(node *yaml.Node) {
		if node.Alias != nil {
			visitNode(node.Alias)
		}
		for index, child := range node.Content {
			if node.Kind == yaml.MappingNode && index%2 == 0 {
				names = append(names, child.ShortTag()+" "+child.Value)
			}
			visitNode(child)
		}
	}
	for decoder := yaml.NewDecoder(bytes.NewReader(data)); ; {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return names, nil
		} else if err != nil {
			return nil, err
		}
		visitNode(&document)
	}
}

// mergeMovedFiles replaces the removal and the addition of a service's file in Files by one edit.
func (c *Comparison) mergeMovedFiles() {
	removals := map[string]int{}
	for index, file := range c.Files {
		if file.NewPath == os.DevNull {
			removals[file.GetServiceName()] = index
		}
	}
	for index, file := range c.Files {
		if position, isMoved := removals[file.GetServiceName()]; isMoved && file.OldPath == os.DevNull && file.NewPath != os.DevNull {
			c.Files[index].OldPath, c.Files[position] = c.Files[position].OldPath, File{}
			delete(removals, file.GetServiceName())
		}
	}
	c.Files = slices.DeleteFunc(c.Files, func(file File) bool { return file.Path == "" })
}

var templateActionPattern = regexp.MustCompile(`\{[{%]|#@`)

// checkDeployment adds an omission if a source with changed inputs is deployed otherwise than it is rendered.
func (c *Comparison) checkDeployment(r *revisions, before, after *renderedSource, changedInputs []string) {
	t, path := r.head, after.Path
	isChart, isDifferent, sources := t.isRenderedByHelm(after.source), before.output != after.output, append(slices.Clip(t.sources), after.source)
	for _, current := range r.deployers[t] {
		if !current.applies(t, path) {
			continue
		}
		editedFields := listDifferences(listFields(before.objects), listFields(after.objects))
		if isChart && !slices.ContainsFunc(sources, func(from source) bool { return from.Path == path && current.isMatchedBy(t, from) }) ||
			!isChart && slices.ContainsFunc(editedFields, current.altersObject) {
			c.addOmission(path, "which %s deploys with values or patches that twin does not apply; move them to a source's `values` in %s, or to a kustomization",
				current.name, ConfigFileName)
			return
		}
		if isChart && !slices.ContainsFunc(sources, func(from source) bool { return from.Path == path && current.hasReleaseOf(t, from) }) {
			c.addOmission(path, "whose templates depend on the release or namespace that %s gives it; state its `release` and `namespace` in %s", current.name, ConfigFileName)
			return
		}
		if current.hasVariables && slices.ContainsFunc(editedFields, func(edited field) bool { return strings.Contains(edited.value, "${") }) {
			c.addOmission(path, "in whose edited fields %s substitutes variables", current.name)
			return
		}
	}
	if isChart && !t.isStated(path) {
		if other := r.findOtherValues(path); other != "" {
			c.addOmission(path, "which is rendered with its default values, although %s may give it others; %s", other, RemedyStateSource)
			return
		}
	}
	if !maps.Equal(before.listConditionalFields(), after.listConditionalFields()) {
		c.addOmission(path, "in which a field differs that depends on an upgrade or on the cluster's APIs")
	} else if template := r.findUnrenderedTemplate(path, changedInputs, isDifferent); template != "" {
		c.addOmission(template, "whose result depends on the cluster, and may differ")
	}
}

// checkDeployerInputs adds an omission for each changed component that a deployer adds, even if a kustomization includes it too.
func (c *Comparison) checkDeployerInputs(r *revisions) {
	for _, current := range r.deployers[r.head] {
		for _, path := range current.inputs {
			if r.head.findKustomization(path) != "" && len(r.listChangedInputs(path)) > 0 {
				c.addOmission(path, "which %s adds to %s; twin applies only the components of a kustomization", current.name, current.path)
			}
		}
	}
}
