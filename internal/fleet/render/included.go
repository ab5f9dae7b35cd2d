package render

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strings"
)

// This file checks the sources that others include. Such a source may also be applied on its own, as production is beside a preview that extends it.

// checkIncludedSources renders those that may be deployed, and whose inputs differ.
func (c *Comparison) checkIncludedSources(ctx context.Context, r *revisions) error {
	sources := slices.DeleteFunc(slices.Clone(r.head.includedSources), func(included source) bool {
		return r.base.inputs[included.Path] == nil || len(r.listChangedInputs(included.Path)) == 0 || r.isBase(included) && !r.isKnownToBeDeployed(included)
	})
	results, err := r.renderSources(ctx, sources, sources)
	for index, included := range sources {
		before, after := results[r.base][index], results[r.head][index]
		omissionCount := len(c.Omissions)
		if before.err == nil && after.err == nil {
			c.checkIncludedSource(r, before, after)
		}
		if len(c.Omissions) == omissionCount && r.isKnownToBeDeployed(included) {
			c.checkDeployment(r, before, after, r.listChangedInputs(included.Path))
		}
	}
	return err
}

// basePattern matches the path up to the last directory of bases in it.
var basePattern = regexp.MustCompile(`(?i)^(.*/)?_?bases?(/|$)`)

// isBase reports whether included is in a directory of bases with an includer outside that, and is no overlay of a sibling.
func (r *revisions) isBase(included source) bool {
	t, directory := r.head, basePattern.FindString(included.Path)
	for path := range t.inputs[included.Path].isNamed {
		if kustomization := t.findKustomization(path); kustomization != "" && !isWithin(t.locate(path), t.locate(t.resolveLinks(included.Path))) &&
			path != included.Path && !slices.Contains(t.components, path) {
			return false
		}
	}
	return directory != "" && slices.ContainsFunc(t.includers[included.Path], func(includer string) bool { return !isWithin(t.locate(includer), t.locate(directory)) })
}

// isKnownToBeDeployed reports whether a deployer or a deploying command names included.
func (r *revisions) isKnownToBeDeployed(included source) bool {
	t := r.head
	return slices.ContainsFunc(r.deployers[t], func(current deployer) bool { return current.path == included.Path }) ||
		t.isChart(included.Path) && r.findOtherRenderer(included.Path) != "" ||
		slices.ContainsFunc(slices.Concat(r.listUnreadFiles(), t.outside.callers), func(path string) bool {
			return programPattern.MatchString(path) && slices.Contains(t.listNamedPaths(path, strings.Join(t.listDeployingLines(path), "\n")), included.Path)
		})
}

// checkIncludedSource adds an omission if a field of an included source differs, and no source that includes it shows that.
// An includer with edits of its own must show the same value.
func (c *Comparison) checkIncludedSource(r *revisions, before, after *renderedSource) {
	type location struct{ kind, namespace, path, value string }
	const anyValue = "\x00"
	isShown, includedInputs := map[location]bool{}, r.listChangedInputs(after.Path)
	for _, includer := range r.results[r.head] {
		if !slices.Contains(r.head.includers[after.Path], includer.Path) {
			continue
		}
		previous := cmp.Or(findResult(r.results[r.base], includer.source), &renderedSource{})
		hasOwnEdit := slices.ContainsFunc(r.listChangedInputs(includer.Path), func(path string) bool { return !slices.Contains(includedInputs, path) })
		for _, edited := range listDifferences(listFields(previous.objects), listFields(includer.objects)) {
			if !hasOwnEdit || strings.HasPrefix(edited.path, ".metadata.") || strings.HasSuffix(strings.ToLower(edited.path), "name") { // An includer renames objects.
				edited.value = anyValue
			}
			isShown[location{edited.object.Kind, edited.object.Metadata.Namespace, edited.path, edited.value}] = true
			isShown[location{edited.object.Kind, "", edited.path, edited.value}] = true
		}
	}
	if slices.ContainsFunc(listDifferences(listFields(before.objects), listFields(after.objects)), func(edited field) bool {
		kind, namespace := edited.object.Kind, edited.object.Metadata.Namespace
		return !isShown[location{kind, namespace, edited.path, edited.value}] && !isShown[location{kind, namespace, edited.path, anyValue}]
	}) {
		c.addOmission(after.Path, "whose edit no source that includes it shows; state it in %s if it is deployed on its own, or else ignore it", ConfigFileName)
	}
}
