package render

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// This file lists the files that no renderer or GitOps tool reads, unless a chart or a kustomization names them.

var (
	prosePattern = regexp.MustCompile(`(?i)\.(md|mdx|markdown|rst|adoc|pdf|png|jpe?g|gif|webp|svg|ico|drawio|excalidraw|woff2?|ttf)$|` +
		`\.license\.txt$|(^|/)(readme|licen[cs]e|copying|notice|authors|contributors|maintainers|changelog|codeowners|owners(_aliases)?|dco)(\.txt|\.md\.gotmpl)?$`)
	// toolFilePattern matches the settings of editors, linters, bots and package managers.
	toolFilePattern = regexp.MustCompile(`(^|/)(\.(git(ignore|attributes|keep)|editorconfig|dockerignore|mailmap|[\w-]*lint[\w.-]*|prettier[\w.]*|pre-commit-config\.yaml|` +
		`golangci\.\w+|goreleaser\.ya?ml|readthedocs\.ya?ml|tool-versions|nvmrc|(python|go|node|ruby|java|terraform)-version)|biome\.json|buf(\.\w+)*\.(yaml|lock)|(swagger|openapi)\.(json|ya?ml)|\.?mise\.(toml|lock)|\.?renovate(rc)?(\.json5?)?|catalog-info\.yaml|mkdocs\.ya?ml|` +
		`go\.(mod|sum|work)|package(-lock)?\.json|tsconfig\.json|(yarn|Cargo|poetry|uv|Gemfile|flake)\.lock|pnpm-lock\.yaml|(Cargo|pyproject)\.toml|Gemfile|pom\.xml|` +
		`[\w-]*requirements[\w-]*\.(txt|in)|gradle(w|w\.bat|-wrapper\.\w+)|\.terraform\.lock\.hcl)$|(^|/)\.(vscode|idea|devcontainer|renovate)/|` +
		`(^|/)\.github/([^/]+|(ISSUE_TEMPLATE|renovate)/.*)$`)
	// programPattern matches source code, scripts and pipelines.
	programPattern = regexp.MustCompile(`\.(go|py|rb|rs|java|kts?|scala|cs|csproj|sln|c|cc|cpp|h|php|[cm]?[jt]sx?|vue|proto|html|s?css|sql|gradle|(ba|z)?sh|ps1|mk|tf)$|` +
		`(^|/)((Docker|Container)file[\w.-]*|Makefile|[Jj]ustfile|Jenkinsfile|Taskfile\.ya?ml|\.gitlab-ci\.yml|\.travis\.yml|cloudbuild\.yaml)$|(^|/)\.(github|circleci)/`)
	// definitionPattern matches a program that defines objects, and commandPattern a command that deploys them.
	definitionPattern = regexp.MustCompile(`\b(helm_release|kubectl_manifest|cdk8s|pulumi)|resource "kubernetes_|apiVersion"?:`)
	commandPattern    = regexp.MustCompile(`\b(helm\b.{0,80}\b(upgrade|install|template)|kubectl\b.{0,80}\b(apply|create|replace|patch|set|scale|delete)|` +
		`kustomize\W+edit|argocd\W+app|helmfile|skaffold\W+(run|deploy))\b|\s--(set(-\w+)?|values)\b`)
	commentPattern = regexp.MustCompile(`^\s*($|#|//)`)
	// variablePattern's group is the name of a variable that a command reads, and assignmentPattern's that of one which a line sets.
	variablePattern   = regexp.MustCompile(`\$[{(\s]*(?:\w+\.)*(\w+)`)
	assignmentPattern = regexp.MustCompile(`^\W*(?:(?:export|local|readonly|declare)\s+)?(\w+)\s*[:?+]?[:=]`)
)

// isInert reports whether path is prose, a tool's settings, or a program that does not deploy.
func (t *tree) isInert(path string) bool {
	if prosePattern.MatchString(path) || toolFilePattern.MatchString(path) {
		return true
	}
	return programPattern.MatchString(path) && len(t.listDeployingLines(path)) == 0
}

// listDeployingLines returns all the code of a program that defines objects. Of any other, it returns the commands that deploy,
// and the lines that set their variables.
func (t *tree) listDeployingLines(path string) []string {
	text := t.readText(path)
	lines := slices.DeleteFunc(strings.Split(strings.NewReplacer("\\\n", " ", "\\\r\n", " ").Replace(text), "\n"), commentPattern.MatchString)
	if definitionPattern.MatchString(text) || t.isInGenerator(path) {
		return lines
	}
	isCommand, isVariable := map[string]bool{}, map[string]bool{}
	for _, line := range lines {
		if isCommand[line] = commandPattern.MatchString(line); isCommand[line] {
			for _, match := range variablePattern.FindAllStringSubmatch(line, -1) {
				isVariable[match[1]] = true
			}
		}
	}
	return slices.DeleteFunc(lines, func(line string) bool {
		match := assignmentPattern.FindStringSubmatch(line)
		return !isCommand[line] && (match == nil || !isVariable[match[1]])
	})
}

// isInGenerator reports whether path is part of a project of Pulumi or cdk8s.
func (t *tree) isInGenerator(path string) bool {
	for filepath.IsLocal(path) && path != "." {
		if path = filepath.Dir(path); t.hasFile(filepath.Join(path, "Pulumi.yaml")) || t.hasFile(filepath.Join(path, "cdk8s.yaml")) {
			return true
		}
	}
	return false
}

// isInertEdit reports whether a file is inert, or a program that deploys as before.
func (r *revisions) isInertEdit(file changedFile) bool {
	if file.isSubmodule || file.isLink && !prosePattern.MatchString(file.path) {
		return false
	}
	if r.base.isInert(file.path) && r.head.isInert(file.path) {
		return true
	}
	return programPattern.MatchString(file.path) && slices.Equal(r.base.listDeployingLines(file.path), r.head.listDeployingLines(file.path))
}

// isUnusedText reports whether file is plain text whose name no unrendered file has. Another tool may read a version from one.
func (r *revisions) isUnusedText(file changedFile) bool {
	return filepath.Ext(file.path) == ".txt" && !file.isLink && !slices.ContainsFunc(r.listUnreadFiles(), func(path string) bool {
		return filepath.Ext(path) != ".txt" && strings.Contains(r.head.readText(path), filepath.Base(file.path))
	})
}
