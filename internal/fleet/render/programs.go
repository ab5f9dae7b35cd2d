package render

import (
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// This file finds the lines of programs that decide what is deployed.

var (
	// definitionPattern matches a program that defines objects, and commandPattern a command that deploys them.
	definitionPattern = regexp.MustCompile(`\b(helm_release|kubectl_manifest|cdk8s|pulumi)|resource "kubernetes_|\buses:.*\b(k8s-deploy|k8s-bake|/helm@)`)
	commandPattern    = regexp.MustCompile(`\b(helm\b.{0,80}\b(upgrade|install|template)|kubectl\b.{0,80}\b(apply|create|replace|patch|set|scale|delete)|` +
		`kustomize\W+edit|argocd\W+app|helmfile|skaffold\W+(run|deploy))\b|\s--(set(-\w+)?|values)\b`)
	// versionFieldPattern and kindFieldPattern match the fields of each object. The apiVersion of another API's client is usually a date.
	versionFieldPattern = regexp.MustCompile(`apiVersion"?:\s*["'\x60]?[^\s"'\x60\d]`)
	kindFieldPattern    = regexp.MustCompile(`\b[Kk]ind\b`)
	// actionVersionPattern's group is a pipeline's use of an action, without its version.
	actionVersionPattern = regexp.MustCompile(`^(\W*uses:[^@]*)@.*`)
	commentPattern       = regexp.MustCompile(`^\s*($|#|//)`)
	// variablePattern's group is the name of a variable that a command reads, and assignmentPattern's that of one which a line sets.
	variablePattern   = regexp.MustCompile(`\$[{(\s]*(?:\w+\.)*(\w+)`)
	assignmentPattern = regexp.MustCompile(`(\w+)["']?\s*[:?+]?[:=]`)
	// scriptPattern matches the programs that share variables with the files that they name.
	scriptPattern = regexp.MustCompile(`\.((ba|z)?sh|ps1|mk|tf)$|(^|/)(Makefile|[Jj]ustfile|Jenkinsfile|Taskfile\.ya?ml|\.gitlab-ci\.yml|\.travis\.yml|cloudbuild\.yaml)$|` +
		`(^|/)\.(github|circleci)/.*\.ya?ml$`)
	scriptNamePattern = regexp.MustCompile(`[\w.-]+\.((ba|z)?sh|ps1|mk|py|rb|[cm]?[jt]s)\b`)
	includePattern    = regexp.MustCompile(`(^|[\s;])(source|\.|-?include)\s`)
	// modulePattern's group is the directory of a local module of Terraform.
	modulePattern = regexp.MustCompile(`\bsource\s*=\s*"(\.\.?/[^"]*)"`)
	// providerVersionsPattern matches the block in which Terraform pins its plugins.
	providerVersionsPattern = regexp.MustCompile(`\brequired_providers\s*\{([^{}]|\{[^{}]*\})*\}`)
	// hereDocumentPattern's group is the delimiter of the here-document that a line starts.
	hereDocumentPattern = regexp.MustCompile(`<<-?\s*["']?(\w+)`)
	// remoteModulePattern matches the use of any other module, which may deploy.
	remoteModulePattern = regexp.MustCompile(`(?ms)^\s*module\s+"?[\w-]+"?\s*\{.*?\bsource\s*=\s*"[^.]`)
)

// programFile holds the lines of a file, without comments.
type programFile struct {
	path  string
	lines []string
	// definesObjects is true if each line may alter an object.
	definesObjects, hasCommand bool
}

func (t *tree) readProgramFile(path string) *programFile {
	text := t.readText(path)
	if filepath.Ext(path) == ".tf" {
		text = providerVersionsPattern.ReplaceAllString(text, "")
	}
	lines := slices.DeleteFunc(strings.Split(strings.NewReplacer("\\\n", " ", "\\\r\n", " ").Replace(text), "\n"), commentPattern.MatchString)
	if scriptPattern.MatchString(path) {
		lines = joinHereDocuments(lines)
		text = strings.Join(slices.DeleteFunc(slices.Clone(lines), isDefiningHereDocument), "\n")
	}
	hasCommand := slices.ContainsFunc(lines, isDeployingLine)
	runsTool := !scriptPattern.MatchString(path) && (hasCommand || toolNamePattern.MatchString(text)) && executionPattern.MatchString(text)
	hasRemoteModule := filepath.Ext(path) == ".tf" && remoteModulePattern.MatchString(strings.Join(lines, "\n"))
	hasObject := versionFieldPattern.MatchString(text) && (scriptPattern.MatchString(path) || kindFieldPattern.MatchString(text))
	definesObjects := hasObject || definitionPattern.MatchString(text) || runsTool || hasRemoteModule || t.isInGenerator(path)
	if !definesObjects {
		for index, line := range lines {
			lines[index] = actionVersionPattern.ReplaceAllString(line, "$1")
		}
	}
	return &programFile{path, lines, definesObjects, hasCommand}
}

// joinHereDocuments makes one line of each here-document and its command.
func joinHereDocuments(lines []string) (joined []string) {
	for index := 0; index < len(lines); index++ {
		line := lines[index]
		if match := hereDocumentPattern.FindStringSubmatch(line); match != nil {
			length := max(slices.IndexFunc(lines[index:], func(other string) bool { return strings.TrimSpace(other) == match[1] }), 0)
			line, index = strings.Join(lines[index:index+length+1], "\n"), index+length
		}
		joined = append(joined, line)
	}
	return joined
}

func isDefiningHereDocument(line string) bool {
	return strings.Contains(line, "\n") && (definitionPattern.MatchString(line) || versionFieldPattern.MatchString(line))
}

func isDeployingLine(line string) bool {
	return commandPattern.MatchString(line) || isDefiningHereDocument(line)
}

// listLinkKeys returns the name of a script and of those that it names, or for Terraform, the directories of the file and of its modules.
func (f *programFile) listLinkKeys() []string {
	text := strings.Join(f.lines, "\n")
	keys := scriptNamePattern.FindAllString(filepath.Base(f.path)+"\n"+text, -1)
	if directory := filepath.Dir(f.path); filepath.Ext(f.path) == ".tf" {
		keys = append(keys, directory+"/")
		for _, match := range modulePattern.FindAllStringSubmatch(text, -1) {
			keys = append(keys, filepath.Join(directory, match[1])+"/")
		}
	}
	return keys
}

// listPrograms groups the scripts and the deploying modules of the repository that are not ignored. Those that share a link key, directly or through others, are one program.
func (t *tree) listPrograms() (programs [][]*programFile) {
	var files []*programFile
	filesByKey := map[string][]*programFile{}
	for _, path := range t.listFiles(t.getRootPath()) {
		isScript := scriptPattern.MatchString(path)
		if t.config.isIgnored(path) || !isScript && (!moduleExtensionPattern.MatchString(path) || testModulePattern.MatchString(path) || !mayDeploy(t.readText(path))) {
			continue
		}
		if file := t.readProgramFile(path); isScript || file.definesObjects {
			files = append(files, file)
			for _, key := range file.listLinkKeys() {
				filesByKey[key] = append(filesByKey[key], file)
			}
		}
	}
	isVisited := map[*programFile]bool{}
	for _, start := range files {
		var program []*programFile
		for queue := []*programFile{start}; len(queue) > 0; queue = queue[1:] {
			if file := queue[0]; !isVisited[file] {
				isVisited[file], program = true, append(program, file)
				for _, key := range file.listLinkKeys() {
					queue = append(queue, filesByKey[key]...)
					delete(filesByKey, key)
				}
			}
		}
		programs = append(programs, program)
	}
	return programs
}

// listDeployingLines returns the result of selectDeployingLines for a file of a program.
func (t *tree) listDeployingLines(path string) []string {
	if t.deployingLines == nil {
		t.deployingLines, t.programsByPath = map[string][]string{}, map[string][]*programFile{}
		isVisited := map[string]bool{}
		for _, program := range t.listPrograms() {
			maps.Copy(t.deployingLines, selectDeployingLines(program))
			for _, file := range program {
				if t.programsByPath[file.path] = program; moduleExtensionPattern.MatchString(file.path) {
					t.addModules(file.path, isVisited)
				}
			}
		}
	}
	if lines, isCached := t.deployingLines[path]; isCached {
		return lines
	}
	return selectDeployingLines([]*programFile{t.readProgramFile(path)})[path]
}

// findCompleteFiles marks the files of a deploying program in which any line may decide what is deployed: Terraform's, those that define objects,
// the scripts that deploy, and at any depth those that such a file includes, or names in a deploying command.
func findCompleteFiles(program []*programFile) map[*programFile]bool {
	queue := slices.DeleteFunc(slices.Clone(program), func(file *programFile) bool {
		return !file.definesObjects && filepath.Ext(file.path) != ".tf" && (!file.hasCommand || !scriptPattern.MatchString(file.path))
	})
	filesByName, isComplete := map[string][]*programFile{}, map[*programFile]bool{}
	for _, file := range program {
		filesByName[filepath.Base(file.path)] = append(filesByName[filepath.Base(file.path)], file)
	}
	for ; len(queue) > 0; queue = queue[1:] {
		isComplete[queue[0]] = true
		for _, line := range queue[0].lines {
			for _, name := range scriptNamePattern.FindAllString(line, -1) {
				if includePattern.MatchString(line) || isDeployingLine(line) {
					queue = append(queue, filesByName[name]...)
					delete(filesByName, name)
				}
			}
		}
	}
	return isComplete
}

// selectDeployingLines returns, by path, all the code of the files that findCompleteFiles marks.
// Of any other file, it returns the lines that deploy, include a script or run one that deploys, and those that set their variables, at any depth.
func selectDeployingLines(program []*programFile) map[string][]string {
	isDeployingName := map[string]bool{}
	for _, file := range program {
		if file.definesObjects || file.hasCommand {
			isDeployingName[filepath.Base(file.path)] = true
		}
	}
	if len(isDeployingName) == 0 {
		return nil
	}
	var queue []string
	assignments, isComplete := map[string][]string{}, findCompleteFiles(program)
	for _, file := range program {
		for _, line := range file.lines {
			if isComplete[file] || isDeployingLine(line) ||
				slices.ContainsFunc(scriptNamePattern.FindAllString(line, -1), func(name string) bool { return isDeployingName[name] || includePattern.MatchString(line) }) {
				queue = append(queue, line)
				continue
			}
			for _, match := range assignmentPattern.FindAllStringSubmatch(line, -1) {
				assignments[match[1]] = append(assignments[match[1]], line)
			}
		}
	}
	isSelected := map[string]bool{}
	for ; len(queue) > 0; queue = queue[1:] {
		isSelected[queue[0]] = true
		for _, match := range variablePattern.FindAllStringSubmatch(queue[0], -1) {
			queue = append(queue, assignments[match[1]]...)
			delete(assignments, match[1])
		}
	}
	linesByPath := map[string][]string{}
	for _, file := range program {
		linesByPath[file.path] = slices.DeleteFunc(file.lines, func(line string) bool { return !isSelected[line] })
	}
	return linesByPath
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
