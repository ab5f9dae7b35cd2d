package render

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// This file finds the modules of a deploying program in Python, JavaScript, Ruby or Go. Any of their lines may decide what is deployed.

var (
	moduleExtensionPattern = regexp.MustCompile(`\.(go|py|rb|[cm]?[jt]s)$`)
	testModulePattern      = regexp.MustCompile(`(^|/)test_[^/]*$|[._](test|spec)\.\w+$`)
	// executionPattern matches the libraries that run a command, and toolNamePattern the first item of a deploying one's arguments.
	executionPattern = regexp.MustCompile(`\b(subprocess|os\.system|child_process|os/exec|execa|zx|shelljs|Open3|ProcessBuilder|Process\.Start|Command::new|shell_exec)\b|\bsystem[( ]["']`)
	toolNamePattern  = regexp.MustCompile(`["'](helm|helmfile|kubectl|kustomize|argocd|skaffold)["']`)
	// pythonImportPattern's groups are the package after `from`, and the imported names.
	pythonImportPattern = regexp.MustCompile(`(?m)^\s*(?:from\s+([\w.]+)\s+)?import\s+(\([^)]*|.*)`)
	pythonNamePattern   = regexp.MustCompile(`[\w.]+`)
	// pathImportPattern's group is the module that JavaScript or Ruby imports.
	pathImportPattern = regexp.MustCompile(`\b(?:from|import|require|require_relative)[\s(]*["']([^"']+)["']`)
	goModulePattern   = regexp.MustCompile(`(?m)^module\s+(\S+)`)
	quotedPathPattern = regexp.MustCompile(`"([\w./-]+)"`)
)

// mayDeploy is a quick test that each text passes which definitionPattern, commandPattern or toolNamePattern takes for a tool's use.
func mayDeploy(text string) bool {
	return slices.ContainsFunc([]string{"helm", "kube", "kustomize", "argocd", "skaffold", "cdk8s", "pulumi", "apiVersion"}, func(name string) bool {
		return strings.Contains(text, name)
	})
}

// listImportedFiles returns the files of the repository that the module at path imports directly. For Go, those include its own package.
func (t *tree) listImportedFiles(path string) (paths []string) {
	text, directory := t.readText(path), filepath.Dir(path)
	var ancestors []string
	for current := directory; isWithin(t.locate(current), t.root); current = filepath.Join(current, "..") {
		ancestors = append(ancestors, current)
	}
	addFiles := func(directories []string, name string, suffixes ...string) {
		for _, current := range directories {
			for _, suffix := range suffixes {
				if candidate := t.normalizePath(filepath.Join(current, name+suffix)); isWithin(t.locate(candidate), t.root) && t.hasFile(candidate) {
					paths = append(paths, candidate)
				}
			}
		}
	}
	switch filepath.Ext(path) {
	case ".py":
		for _, match := range pythonImportPattern.FindAllStringSubmatch(text, -1) {
			for _, name := range append(pythonNamePattern.FindAllString(match[2], -1), "") {
				addFiles(ancestors, strings.Trim(strings.ReplaceAll(match[1]+"."+name, ".", "/"), "/"), ".py", "/__init__.py")
			}
		}
	case ".go":
		for _, packageDirectory := range append(t.listGoPackages(text, ancestors), directory) {
			for _, name := range t.listEntryNames(packageDirectory) {
				if filepath.Ext(name) == ".go" && !testModulePattern.MatchString(name) {
					addFiles([]string{packageDirectory}, name, "")
				}
			}
		}
	default:
		for _, match := range pathImportPattern.FindAllStringSubmatch(text, -1) {
			addFiles([]string{directory}, strings.TrimSuffix(match[1], ".js"), "", ".rb", ".js", ".ts", "/index.js", "/index.ts")
		}
	}
	return slices.DeleteFunc(paths, func(imported string) bool { return !moduleExtensionPattern.MatchString(imported) })
}

// listGoPackages returns the directories of the packages that text names, and that belong to a module in one of ancestors.
func (t *tree) listGoPackages(text string, ancestors []string) (directories []string) {
	for _, ancestor := range ancestors {
		if module := goModulePattern.FindStringSubmatch(t.readText(filepath.Join(ancestor, "go.mod"))); module != nil {
			for _, match := range quotedPathPattern.FindAllStringSubmatch(text, -1) {
				if rest, isLocal := strings.CutPrefix(match[1]+"/", module[1]+"/"); isLocal {
					directories = append(directories, filepath.Join(ancestor, rest))
				}
			}
		}
	}
	return directories
}

// addModules adds all lines of the module at path, and of those that it imports at any depth, to t.deployingLines.
func (t *tree) addModules(path string, isVisited map[string]bool) {
	if isVisited[path] || t.config.isIgnored(path) {
		return
	}
	isVisited[path], t.deployingLines[path] = true, t.readProgramFile(path).lines
	for _, imported := range t.listImportedFiles(path) {
		t.addModules(imported, isVisited)
	}
}
