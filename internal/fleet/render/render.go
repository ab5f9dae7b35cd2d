// Package render turns two git revisions into the Kubernetes objects that they apply, with the user's helm and kustomize.
// See journal/kubernetes-gate.md.
package render

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/manifest"
)

// Comparison holds both revisions of a directory.
type Comparison struct {
	Base, Head []manifest.Rendering
	// Files holds the documents that differ, and that neither hold objects nor are read by a chart or a kustomization.
	Files []File
	// SkippedSources holds those that render at neither revision, and of which no file differs.
	SkippedSources []string
	// ChangeFields is the member `change` of the head's ConfigFileName. It is not nil.
	ChangeFields map[string]json.RawMessage
}

// File is a document of which both versions are on disk. One that a revision lacks is empty.
type File struct {
	Path, OldPath, NewPath string
	// Service is empty unless ConfigFileName states it.
	Service string
	// Chart is a chart of which the file may hold values, or empty.
	Chart string
}

// CompareRevisions renders the part of two revisions that is in directory. It checks them out below temporaryDirectory, which must
// be empty. An error of a renderer is a *spec.InputError with its message.
func CompareRevisions(ctx context.Context, directory, base, head, temporaryDirectory string) (*Comparison, error) {
	trees, changedPaths, err := checkOutRevisions(ctx, directory, base, head, temporaryDirectory)
	if err != nil {
		return nil, err
	}
	comparison := &Comparison{ChangeFields: map[string]json.RawMessage{}}
	maps.Copy(comparison.ChangeFields, trees[1].config.Change)
	if len(changedPaths) == 0 {
		return comparison, nil
	}
	if err := comparison.renderSources(ctx, trees, changedPaths); err != nil {
		return nil, err
	}
	for _, path := range changedPaths {
		comparison.addFile(trees, path)
	}
	return comparison, nil
}

func checkOutRevisions(ctx context.Context, directory, base, head, temporaryDirectory string) (trees [2]*tree, changedPaths []string, err error) {
	repo, err := openRepository(ctx, directory)
	if err == nil {
		temporaryDirectory, err = filepath.EvalSymlinks(temporaryDirectory)
	}
	if err != nil {
		return trees, nil, err
	}
	var ids [2]string
	var errs [2]error
	var group errgroup.Group
	for index, revision := range []string{base, head} {
		root := filepath.Join(temporaryDirectory, []string{"base", "head"}[index])
		t := &tree{revision: revision, root: root, directory: filepath.Join(root, repo.prefix)}
		trees[index] = t
		group.Go(func() error {
			if ids[index], errs[index] = repo.resolveTree(ctx, revision); errs[index] == nil {
				errs[index] = t.load(ctx, repo, ids[index])
			}
			return nil
		})
	}
	if err := cmp.Or(group.Wait(), errs[1], errs[0]); err != nil {
		return trees, nil, err
	}
	trees[0].removeIncludedSources(trees[1])
	trees[1].removeIncludedSources(trees[0])
	changedPaths, err = repo.listChangedFiles(ctx, ids[0], ids[1])
	return trees, changedPaths, err
}

func (t *tree) load(ctx context.Context, repo repository, id string) error {
	if err := repo.checkOut(ctx, id, t.root); err != nil {
		return err
	}
	if err := t.loadConfig(); err != nil {
		return spec.Errorf("", 0, "at %s: %v", t.revision, err)
	}
	return t.discoverSources()
}

// renderedSource is the result of one source in one revision.
type renderedSource struct {
	source
	objects string
	err     error
}

func (c *Comparison) renderSources(ctx context.Context, trees [2]*tree, changedPaths []string) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var results [2][]*renderedSource
	headResults := map[string][]*renderedSource{}
	for _, index := range []int{1, 0} {
		for _, from := range trees[index].sources {
			// One rendering serves both revisions, so that a chart with random values does not differ in every review.
			position := slices.IndexFunc(headResults[from.Path], func(other *renderedSource) bool { return reflect.DeepEqual(other.source, from) })
			if index == 0 && position >= 0 && !trees[1].mayDependOn(from, changedPaths) {
				results[0] = append(results[0], headResults[from.Path][position])
				continue
			}
			result := &renderedSource{source: from}
			if results[index] = append(results[index], result); index == 1 {
				headResults[from.Path] = append(headResults[from.Path], result)
			}
			group.Go(func() error {
				result.objects, result.err = trees[index].renderSource(ctx, from)
				return ctx.Err()
			})
		}
	}
	if err := group.Wait(); err != nil {
		return context.Cause(ctx)
	}
	for index, target := range []*[]manifest.Rendering{&c.Base, &c.Head} {
		for _, result := range results[index] {
			switch isShared := result.err != nil && slices.Contains(results[1-index], result); {
			case result.err != nil && !isShared:
				return cmp.Or(findError(results[1], result.Path), result.err)
			case result.err != nil && index == 1:
				c.SkippedSources = append(c.SkippedSources, result.Path)
			case result.objects != "":
				*target = append(*target, manifest.Rendering{Source: result.Path, Objects: result.objects})
			}
		}
	}
	return nil
}

// findError returns the first error of the sources at path.
func findError(results []*renderedSource, path string) (err error) {
	for _, result := range results {
		if result.Path == path {
			err = cmp.Or(err, result.err)
		}
	}
	return err
}

// addFile adds a changed path to Files, unless a source renders it or it is no document of the reviewed directory.
func (c *Comparison) addFile(trees [2]*tree, path string) {
	file := File{Path: path, OldPath: os.DevNull, NewPath: os.DevNull}
	for index, target := range []*string{&file.OldPath, &file.NewPath} {
		t := trees[index]
		if !t.hasFile(path) {
			continue
		}
		*target = t.locate(path)
		if position := slices.IndexFunc(t.config.Sources, func(stated source) bool { return stated.Path == path }); position >= 0 {
			file.Service = t.config.Sources[position].Service
		}
		hasObjects := slices.ContainsFunc([][]manifest.Rendering{c.Base, c.Head}[index], func(rendering manifest.Rendering) bool { return rendering.Source == path })
		if hasObjects || t.isReferenced[path] && file.Service == "" || t.isReadByChart(path) {
			return
		}
		file.Chart = cmp.Or(file.Chart, t.findChartOfValues(path))
	}
	isHidden := strings.HasPrefix(path, ".") || strings.Contains(path, "/.")
	if file.Service != "" || !isHidden && hasDocumentExtension(path) && !trees[1].config.isIgnored(path) {
		c.Files = append(c.Files, file)
	}
}
