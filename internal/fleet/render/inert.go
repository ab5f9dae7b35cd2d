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
	// documentationPathPattern matches the names of tools' files that an application's may have too, and documentationTextPattern the content of the former.
	documentationPathPattern = regexp.MustCompile(`(^|/)(swagger|openapi|mkdocs)\.\w+$`)
	documentationTextPattern = regexp.MustCompile(`\b(swagger|openapi|site_name|INHERIT)["']?\s*:`)
	// versionLinePattern matches the apiVersion of a YAML document, also of one that does not parse.
	versionLinePattern = regexp.MustCompile(`(?m)^apiVersion:.*`)
	backstagePattern   = regexp.MustCompile(`^\W*apiVersion\W+[\w.]*backstage\.io/`)
)

// isInert reports whether path is prose, a tool's settings, or a program that does not deploy.
func (t *tree) isInert(path string) bool {
	if prosePattern.MatchString(path) || t.isToolFile(path) {
		return true
	}
	return programPattern.MatchString(path) && len(t.listDeployingLines(path)) == 0
}

// isToolFile reports whether path has the name of a tool's settings, and no Kubernetes object. Backstage's entities only have the form of one.
func (t *tree) isToolFile(path string) bool {
	if isMatch := toolFilePattern.MatchString(path); !isMatch || !hasDocumentExtension(path) {
		return isMatch
	}
	text := t.readText(path)
	if text != "" && documentationPathPattern.MatchString(path) && !documentationTextPattern.MatchString(text) {
		return false
	}
	if !strings.Contains(text, "apiVersion") {
		return true
	}
	objects, _ := convertObjects([]byte(text), "", "") // versionLinePattern finds the objects of an invalid file.
	return !slices.ContainsFunc(slices.AppendSeq(versionLinePattern.FindAllString(text, -1), strings.Lines(objects)), func(line string) bool {
		return !backstagePattern.MatchString(line)
	})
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
