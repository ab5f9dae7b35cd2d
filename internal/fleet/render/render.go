// Package render turns two git revisions into the Kubernetes objects that they apply, with the user's helm and kustomize.
// See journal/kubernetes-gate.md.
package render

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/manifest"
)

// Comparison holds both revisions of a directory.
type Comparison struct {
	Base, Head []manifest.Rendering
	// Files holds the documents that differ, and that may be an application's: they neither hold objects nor are read by a chart or a kustomization.
	Files []File
	// Omissions holds the other changed files and sources whose effect the renderings do not show.
	Omissions []manifest.Omission
	// SkippedSources holds those that render at neither revision, and of which no file differs.
	SkippedSources []string
	// ChangeFields is the member `change` of the head's ConfigFileName. It is not nil.
	ChangeFields map[string]json.RawMessage
	// Digest identifies the content of both revisions.
	Digest string
}

// File is a document of which both versions are on disk. One that a revision lacks is empty.
type File struct {
	Path, OldPath, NewPath string
	// Service is empty unless ConfigFileName states it.
	Service string
}

// GetServiceName returns the stated service, or else the file's name without its extension.
func (f File) GetServiceName() string {
	return cmp.Or(f.Service, strings.TrimSuffix(filepath.Base(f.Path), filepath.Ext(f.Path)))
}

// revisions is the state of one comparison. Both trees have the head's config.
type revisions struct {
	base, head *tree
	// oldConfig is the base's own. It is empty if that is invalid.
	oldConfig    config
	changedFiles []changedFile
	// headFiles lists the head's reviewed directory before any renderer has written to it. unreadFiles caches listUnreadFiles.
	headFiles, unreadFiles []string
	results                map[*tree][]*renderedSource
	deployers              map[*tree][]deployer
}

// CompareRevisions renders the part of two revisions that is in directory. It checks them out below temporaryDirectory, which must
// be empty. An error of a renderer is a *spec.InputError with its message.
func CompareRevisions(ctx context.Context, directory, base, head, temporaryDirectory string) (*Comparison, error) {
	r, err := checkOutRevisions(ctx, directory, base, head, temporaryDirectory)
	if err != nil {
		return nil, err
	}
	c := &Comparison{ChangeFields: map[string]json.RawMessage{}, Digest: computeDigest(r.base.id + r.head.id)}
	if err := c.discoverSources(r); err != nil {
		return nil, err
	}
	maps.Copy(c.ChangeFields, r.head.config.Change)
	if !slices.ContainsFunc(r.changedFiles, func(file changedFile) bool {
		return !r.isInertEdit(file) || r.isInput(file) || r.head.findEnclosingChart(file.path) != ""
	}) {
		return c, nil
	}
	r.base.outside, r.head.outside = r.base.findOutsideFiles(), r.head.findOutsideFiles()
	if r.results, err = r.renderSources(ctx, r.base.sources, r.head.sources); err != nil {
		return nil, err
	}
	for t, results := range r.results {
		for _, result := range results {
			r.deployers[t] = append(r.deployers[t], t.listDeployers(result.objects)...)
		}
		r.deployers[t] = append(r.deployers[t], t.outside.deployers...)
	}
	if err := cmp.Or(c.addRenderings(r), c.checkIncludedSources(ctx, r)); err != nil {
		return nil, err
	}
	c.checkDeployerInputs(r)
	for _, file := range r.changedFiles {
		c.addFile(r, file)
	}
	c.mergeMovedFiles()
	return c, nil
}

func computeDigest(text string) string { return fmt.Sprintf("%.16x", sha256.Sum256([]byte(text))) }

func checkOutRevisions(ctx context.Context, directory, base, head, temporaryDirectory string) (*revisions, error) {
	repo, err := openRepository(ctx, directory)
	if err == nil {
		temporaryDirectory, err = filepath.EvalSymlinks(temporaryDirectory)
	}
	if err != nil {
		return nil, err
	}
	var trees [2]*tree
	var errs [2]error
	var group errgroup.Group
	for index, revision := range []string{base, head} {
		root := filepath.Join(temporaryDirectory, []string{"base", "head"}[index])
		t := &tree{revision: revision, root: root, directory: filepath.Join(root, repo.prefix), valueNames: map[string]map[string]bool{}}
		trees[index] = t
		group.Go(func() error {
			if t.id, errs[index] = repo.resolveTree(ctx, revision); errs[index] == nil {
				errs[index] = repo.checkOut(ctx, t.id, t.root)
			}
			return nil
		})
	}
	if err := cmp.Or(group.Wait(), errs[1], errs[0]); err != nil {
		return nil, err
	}
	r := &revisions{base: trees[0], head: trees[1], headFiles: trees[1].listFiles("."), deployers: map[*tree][]deployer{}}
	r.changedFiles, err = repo.listChangedFiles(ctx, r.base.id, r.head.id)
	return r, err
}

// discoverSources finds those of both revisions under the head's config, and adds an omission if an edit of that alters the review.
func (c *Comparison) discoverSources(r *revisions) (err error) {
	if r.head.config, err = r.head.readConfig(); err != nil {
		return spec.Errorf("", 0, "at %s: %v", r.head.revision, err)
	}
	if r.oldConfig, err = r.base.readConfig(); err != nil {
		c.addOmission(ConfigFileName, "which is invalid at %s", r.base.revision)
	} else if !reflect.DeepEqual(r.oldConfig, r.head.config) {
		if description := describeConfigEdit(r.base, r.head, r.oldConfig); description != "" {
			c.addOmission(ConfigFileName, "whose edit %s", description)
		}
	}
	r.base.config = adaptConfig(r.base, r.head, r.oldConfig)
	if err := cmp.Or(r.head.discoverSources(), r.base.discoverSources()); err != nil {
		return err
	}
	separateIncludedSources(r.base, r.head)
	return nil
}

// renderedSource is the result of one source in one revision.
type renderedSource struct {
	source
	output
	err error
}

// findResult returns the version of a source among results, which are sorted by path, or nil.
func findResult(results []*renderedSource, from source) (found *renderedSource) {
	start, _ := slices.BinarySearchFunc(results, from.Path, func(result *renderedSource, path string) int { return cmp.Compare(result.Path, path) })
	for _, result := range results[start:] {
		if result.Path != from.Path {
			break
		} else if found == nil || result.getKey() == from.getKey() && !found.isEqual(from) {
			found = result
		}
	}
	return found
}

// renderSources returns the results by revision.
func (r *revisions) renderSources(ctx context.Context, oldSources, newSources []source) (map[*tree][]*renderedSource, error) {
	results := map[*tree][]*renderedSource{}
	for t, sources := range map[*tree][]source{r.base: oldSources, r.head: newSources} {
		for _, from := range sources {
			results[t] = append(results[t], &renderedSource{source: from})
		}
	}
	forEachResult := func(visit func(t, other *tree, result *renderedSource) func()) {
		var tasks []func()
		for t, other := range map[*tree]*tree{r.base: r.head, r.head: r.base} {
			for _, result := range results[t] {
				tasks = append(tasks, visit(t, other, result))
			}
		}
		var group errgroup.Group
		group.SetLimit(runtime.GOMAXPROCS(0))
		for _, task := range tasks {
			if task != nil && ctx.Err() == nil {
				group.Go(func() error { task(); return nil })
			}
		}
		_ = group.Wait() // Each result has its error.
	}
	forEachResult(func(t, _ *tree, result *renderedSource) func() {
		return func() { result.output, result.err = t.renderSource(ctx, result.source) }
	})
	forEachResult(func(t, other *tree, result *renderedSource) func() {
		if paired := findResult(results[other], result.source); result.err != nil || len(t.inputs[result.Path].charts) == 0 && t.findKustomization(result.Path) == "" ||
			paired != nil && paired.output == result.output && !t.readsClock(result.Path) {
			return nil
		}
		return func() { r.removeRandomness(ctx, t, result) }
	})
	return results, context.Cause(ctx)
}

var clockPattern = regexp.MustCompile(`\{\{[^}"]*\bnow\b|\{\{[^}]*[ (]now\s*(\||\)|-?\}\})`)

// readsClock reports whether a template of the source at path calls `now`.
func (t *tree) readsClock(path string) bool {
	for input := range t.inputs[path].isRead {
		if isTemplatePath(input) && clockPattern.MatchString(t.readText(input)) {
			return true
		}
	}
	return false
}

// removeRandomness renders a source again, and replaces the values that differ, so that a repeated review has the same change and its approval.
// They still differ between the revisions if an input does.
func (r *revisions) removeRandomness(ctx context.Context, t *tree, result *renderedSource) {
	if t.readsClock(result.Path) {
		time.Sleep(time.Second)
	}
	placeholder := "random"
	if len(r.listChangedInputs(result.Path)) > 0 {
		placeholder += "-" + computeDigest(t.id)[:12]
	}
	if repeated, err := t.renderSource(ctx, result.source); err == nil {
		result.objects = replaceRandomValues(result.objects, repeated.objects, placeholder)
		result.conditional = replaceRandomValues(result.conditional, repeated.conditional, placeholder)
	}
}

// addRenderings compares the results source by source. Only a source that the head breaks is an error.
func (c *Comparison) addRenderings(r *revisions) error {
	for _, after := range r.results[r.head] {
		before, changedInputs := findResult(r.results[r.base], after.source), r.listChangedInputs(after.Path)
		switch {
		case after.err == nil && (len(changedInputs) > 0 || before != nil && before.output != after.output):
			c.checkDeployment(r, cmp.Or(before, &renderedSource{}), after, changedInputs)
		case after.err == nil:
		case before == nil || before.err == nil || len(changedInputs) > 0 && strings.Contains(after.err.Error(), exec.ErrNotFound.Error()):
			return after.err
		case len(changedInputs) > 0:
			c.addOmission(after.Path, "which renders at neither revision: %v", after.err)
		default:
			c.SkippedSources = append(c.SkippedSources, after.Path)
		}
	}
	for _, before := range r.results[r.base] {
		if after := findResult(r.results[r.head], before.source); before.err != nil && (after == nil || after.err == nil) {
			c.addOmission(before.Path, "whose old objects are unknown, because it does not render at %s", r.base.revision)
		}
	}
	c.Base, c.Head = r.listRenderings(r.base, r.head), r.listRenderings(r.head, r.base)
	return nil
}

func (r *revisions) listRenderings(t, other *tree) (renderings []manifest.Rendering) {
	for _, result := range r.results[t] {
		rendering := manifest.Rendering{Source: result.Path, Objects: result.mergeObjects()}
		if result.err != nil || rendering.Objects == "" {
			continue
		}
		if position := slices.IndexFunc(r.deployers[t], func(current deployer) bool { return !current.isGenerated && current.applies(t, result.Path) }); position >= 0 {
			rendering.Unit = r.deployers[t][position].name
		} else if !t.hasFile(result.Path) && findResult(r.results[other], result.source) != nil {
			rendering.Unit = result.Path
		}
		renderings = append(renderings, rendering)
	}
	return renderings
}
