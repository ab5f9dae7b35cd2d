package render

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// This file finds what deploys the reviewed directory from elsewhere in the repository.

// outsideFiles holds such files of one revision.
type outsideFiles struct {
	deployers []deployer
	// objectsByPath holds the objects from which deployers were read.
	objectsByPath map[string]string
	// callers holds the programs and the inputs of tools such as Helmfile that name the directory, and arguments the files that they consist of or pass on.
	callers, arguments []string
}

var (
	wordPattern = regexp.MustCompile(`[\w./-]+`)
	// variablePrefixPattern's group is the part of a path that precedes a variable, and shellVariablePattern matches a variable without braces.
	variablePrefixPattern = regexp.MustCompile(`([\w./-]*\w/)\$`)
	shellVariablePattern  = regexp.MustCompile(`\$\w+`)
	deployerGroupDomains  = []string{"argoproj.io/", "toolkit.fluxcd.io/"}
)

// listNamedPaths returns each word of text, which is of the file at path, as a path from that file and from the root of the repository.
func (t *tree) listNamedPaths(path, text string) (paths []string) {
	for _, word := range wordPattern.FindAllString(shellVariablePattern.ReplaceAllString(text, " "), -1) {
		paths = append(paths, t.normalizePath(filepath.Join(filepath.Dir(path), word)), t.normalizePath(filepath.Join(t.getRootPath(), word)))
	}
	return paths
}

// isReviewed reports whether path is in the reviewed directory, or is a stated source.
func (t *tree) isReviewed(path string) bool { return filepath.IsLocal(path) || t.isStated(path) }

// namesDirectoryByVariable reports whether text has a path such as charts/$APP, which may be that of the reviewed directory or of a source.
func (t *tree) namesDirectoryByVariable(path, text string) bool {
	return slices.ContainsFunc(variablePrefixPattern.FindAllStringSubmatch(shellVariablePattern.ReplaceAllString(text, "$$"), -1), func(match []string) bool {
		return slices.ContainsFunc(t.listNamedPaths(path, match[1]), func(named string) bool {
			return named == ".." || slices.ContainsFunc(t.config.Sources, func(stated source) bool { return filepath.Dir(stated.Path) == named })
		})
	})
}

func (t *tree) findOutsideFiles() (found outsideFiles) {
	if t.directory == t.root {
		return found
	}
	found.objectsByPath = map[string]string{}
	names := []string{filepath.Base(t.directory)}
	for _, stated := range t.config.Sources {
		names = append(names, filepath.Base(stated.Path))
	}
	for _, path := range t.listFiles(t.getRootPath()) {
		isProgram := programPattern.MatchString(path)
		if filepath.IsLocal(path) || t.config.isIgnored(path) || prosePattern.MatchString(path) || slices.Contains(kustomizationNames, filepath.Base(path)) {
			continue
		}
		text := t.readText(path)
		isInText := func(part string) bool { return strings.Contains(text, part) }
		if hasDocumentExtension(path) && !isProgram && slices.ContainsFunc(deployerGroupDomains, isInText) {
			if objects, err := convertObjects([]byte(text), "", ""); err == nil {
				found.addDeployers(t, path, objects)
				continue
			}
		}
		hasVariablePath := scriptPattern.MatchString(path) && t.namesDirectoryByVariable(path, text)
		if !hasVariablePath && !slices.ContainsFunc(names, isInText) || t.isInert(path) || !isProgram && !valuesOptionPattern.MatchString(text) || !hasVariablePath &&
			!slices.ContainsFunc(t.listNamedPaths(path, text), func(named string) bool { return t.isReviewed(named) && t.hasPath(named) }) {
			continue
		}
		if found.callers = append(found.callers, path); isProgram {
			text = strings.Join(t.listDeployingLines(path), "\n")
			for _, file := range t.programsByPath[path] {
				found.arguments = append(found.arguments, file.path)
			}
		}
		for _, named := range t.listNamedPaths(path, text) {
			if isWithin(t.locate(named), t.root) && t.hasFile(named) {
				found.arguments = append(found.arguments, named)
			}
		}
	}
	return found
}

// addDeployers adds those among objects, which the file at path has, that apply a source or read a reviewed file.
func (f *outsideFiles) addDeployers(t *tree, path, objects string) {
	sources := slices.Concat(t.sources, t.includedSources)
	for line := range strings.Lines(objects) {
		deployers := slices.DeleteFunc(t.listDeployers(line), func(current deployer) bool {
			return !slices.ContainsFunc(current.inputs, t.isReviewed) && !slices.ContainsFunc(sources, func(from source) bool { return current.applies(t, from.Path) })
		})
		if len(deployers) > 0 {
			f.deployers, f.objectsByPath[path] = append(f.deployers, deployers...), f.objectsByPath[path]+line
		}
	}
}

// altersOutsideDeployment reports whether the edit of the file at path may change how the reviewed directory is deployed.
func (r *revisions) altersOutsideDeployment(path string) bool {
	before, after := &r.base.outside, &r.head.outside
	return before.objectsByPath[path] != after.objectsByPath[path] || slices.Contains(slices.Concat(before.callers, before.arguments, after.callers, after.arguments), path)
}
