package render

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"sigs.k8s.io/yaml"

	"github.com/kobaltline/twin/api/spec"
)

// dependency is an entry of a chart's Chart.yaml or requirements.yaml.
type dependency struct{ Name, Repository string }

// listMissingDependencies returns those that the chart's directory `charts` lacks.
func (t *tree) listMissingDependencies(chart string) (missing []dependency) {
	for _, name := range []string{"Chart.yaml", "requirements.yaml"} {
		var metadata struct{ Dependencies []dependency }
		_ = yaml.Unmarshal([]byte(t.readText(filepath.Join(chart, name))), &metadata) // Helm reports what is wrong with it.
		missing = append(missing, metadata.Dependencies...)
	}
	entries, _ := os.ReadDir(t.locate(filepath.Join(chart, "charts"))) // The directory is optional.
	return slices.DeleteFunc(missing, func(required dependency) bool {
		return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
			version, isArchive := strings.CutPrefix(entry.Name(), required.Name+"-")
			return isArchive && strings.IndexAny(strings.TrimPrefix(version, "v"), "0123456789") == 0 ||
				t.readMapping(filepath.Join(chart, "charts", entry.Name(), "Chart.yaml"))["name"] == required.Name
		})
	})
}

// findLocalPath returns the directory of a dependency of chart, if it is no download.
func (d dependency) findLocalPath(chart string) (path string, isLocal bool) {
	path, isLocal = strings.CutPrefix(d.Repository, "file://")
	return filepath.Join(chart, path), isLocal
}

// dependencyBuild lets the releases and the dependents of a chart share one `helm dependency build`.
type dependencyBuild struct {
	once sync.Once
	err  error
}

// buildDependencies builds the missing dependencies of a chart, after those of its local dependencies.
func (t *tree) buildDependencies(ctx context.Context, chart string, dependents ...string) error {
	if slices.Contains(dependents, chart) {
		return spec.Errorf("", 0, "the chart %s depends on itself", chart)
	}
	missing := t.missingDependencies[chart]
	for _, required := range missing {
		if path, isLocal := required.findLocalPath(chart); isLocal {
			if err := t.buildDependencies(ctx, path, append(slices.Clip(dependents), chart)...); err != nil {
				return err
			}
		}
	}
	if len(missing) == 0 {
		return nil
	}
	stored, _ := t.dependencyBuilds.LoadOrStore(chart, &dependencyBuild{})
	build := stored.(*dependencyBuild)
	build.once.Do(func() {
		_, build.err = runProgram(ctx, t.locate(chart), offlineEnvironment, "helm", "dependency", "build")
		if build.err != nil && strings.Contains(build.err.Error(), "no repository definition") {
			build.err = t.buildWithRepositories(ctx, chart, missing)
		}
	})
	return build.err
}

// buildWithRepositories adds the repositories of dependencies, which a Chart.lock requires, to a temporary copy of the user's list.
func (t *tree) buildWithRepositories(ctx context.Context, chart string, dependencies []dependency) error {
	directory, err := os.MkdirTemp(filepath.Dir(t.root), "helm-")
	if err != nil {
		return err
	}
	listPath := filepath.Join(directory, "repositories.yaml")
	userPath, err := runProgram(ctx, directory, nil, "helm", "env", "HELM_REPOSITORY_CONFIG")
	if err != nil {
		return err
	}
	list, _ := os.ReadFile(strings.TrimSpace(string(userPath))) // The file is optional.
	if err := os.WriteFile(listPath, list, 0o600); err != nil {
		return err
	}
	environment := append([]string{"HELM_REPOSITORY_CONFIG=" + listPath, "HELM_REPOSITORY_CACHE=" + directory}, offlineEnvironment...)
	for index, required := range dependencies {
		if strings.HasPrefix(required.Repository, "http") && !strings.Contains(string(list), strings.TrimSuffix(required.Repository, "/")) {
			if _, err := runProgram(ctx, directory, environment, "helm", "repo", "add", fmt.Sprint("twin-", index), required.Repository); err != nil {
				return err
			}
		}
	}
	_, err = runProgram(ctx, t.locate(chart), environment, "helm", "dependency", "build")
	return err
}
