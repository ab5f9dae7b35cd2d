package render

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"sigs.k8s.io/yaml"
)

// deployer is an object of Argo CD or Flux that reads files of the repository.
type deployer struct {
	// path is the directory that it applies, or empty if that is elsewhere.
	name, path string
	// alteredKinds holds patterns of the kinds of the directory's objects that it alters. An empty one matches all.
	alteredKinds []string
	// hasVariables is true if it substitutes ${NAME} in them.
	hasVariables bool
	// inputs holds the components and the files of values that it adds.
	inputs []string
	// values holds its own values for a chart, by their paths.
	values map[string]string
	// release and namespace are those that it gives a chart. They may be templates.
	release, namespace string
	// isGenerated is true if path is one of the directories that a template may stand for.
	isGenerated bool
}

// deployerSource has the fields of an Application's source, and of the spec of a Kustomization or a HelmRelease.
type deployerSource struct {
	Path                                                                               string
	Chart                                                                              json.RawMessage
	Helm, Kustomize                                                                    map[string]any
	Components                                                                         []string
	Patches, PatchesStrategicMerge, PatchesJSON6902, Images, ValuesFrom, PostRenderers []any
	Values, PostBuild, Plugin                                                          map[string]any
}

type deployerSpec struct {
	deployerSource
	Source   deployerSource
	Sources  []deployerSource
	Template *struct {
		Metadata struct{ Name string }
		Spec     deployerSpec
	}
	Destination                                 struct{ Namespace string }
	ReleaseName, TargetNamespace, TemplatePatch string
}

var (
	deployerGroupPattern = regexp.MustCompile(`"apiVersion":"(argoproj\.io|(kustomize|helm)\.toolkit\.fluxcd\.io)/`)
	actionPattern        = regexp.MustCompile(`(?s)\{\{.*?\}\}`)
	patchedSourcePattern = regexp.MustCompile(`\bsources?\b`)
	// releaseFieldPattern's group is the field of the release that an action reads.
	releaseFieldPattern = regexp.MustCompile(`\.Release\.(Name|Namespace)\b`)
	// decisionPattern matches an action that compares a value, uses it as a key, or assigns it. The test for a chart's own name, as in `helm create`, is none.
	decisionPattern = regexp.MustCompile(`\b(eq|ne|index|get|dig|pluck|has(Key|Prefix|Suffix)?|regexMatch|Files)\b|\bcontains\s+["|.]|:=\s*\$?\.Release\.`)
	// overrideNames are the members of an Application's `helm` and `kustomize` that alter objects, except values.
	overrideNames = []string{"fileParameters", "patches", "components", "images", "replicas", "namePrefix", "nameSuffix"}
)

// listDeployers returns those among objects that read files of the revision.
func (t *tree) listDeployers(objects string) (deployers []deployer) {
	for line := range strings.Lines(objects) {
		if !deployerGroupPattern.MatchString(line) {
			continue
		}
		var object struct{ Spec deployerSpec }
		_ = json.Unmarshal([]byte(line), &object) // A field of another type is skipped.
		identity, fields := readIdentity(line), object.Spec
		release, namespace := identity.Metadata.Name, identity.Metadata.Namespace
		if fields.Template != nil {
			release, fields = fields.Template.Metadata.Name, fields.Template.Spec
		} else if fields.TargetNamespace != "" {
			release = fields.TargetNamespace + "-" + release
		}
		for _, from := range append(fields.Sources, fields.Source, fields.deployerSource) {
			releaseName, _ := from.Helm["releaseName"].(string)
			template := from.Path
			for _, from.Path = range t.expandPathTemplate(template) {
				found, isLocal := t.readDeployer(from)
				found.name, found.isGenerated = identity.Kind+" "+identity.Metadata.Name, from.Path != template
				found.release = cmp.Or(releaseName, fields.ReleaseName, release)
				found.namespace = cmp.Or(fields.Destination.Namespace, fields.TargetNamespace, namespace)
				if patchedSourcePattern.MatchString(object.Spec.TemplatePatch) {
					found.alteredKinds = []string{""}
				}
				if isLocal {
					deployers = append(deployers, found)
				}
			}
		}
	}
	return deployers
}

// expandPathTemplate returns template, and the directories of sources that it matches if each of its actions stands for any text.
// All are relative to the repository.
func (t *tree) expandPathTemplate(template string) []string {
	paths, literals := []string{template}, actionPattern.Split(filepath.Clean(template), -1)
	if len(literals) == 1 {
		return paths
	}
	for index, literal := range literals {
		literals[index] = regexp.QuoteMeta(literal)
	}
	pattern := regexp.MustCompile("^" + strings.Join(literals, ".*") + "$")
	for path := range t.inputs {
		if hasDocumentExtension(path) {
			path = filepath.Dir(path)
		}
		if path, _ = filepath.Rel(t.root, t.locate(path)); pattern.MatchString(path) { // Both are absolute.
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

func (t *tree) readDeployer(from deployerSource) (found deployer, isLocal bool) {
	var chart struct {
		Spec struct {
			Chart       string
			ValuesFiles []string
		}
	}
	_ = json.Unmarshal(from.Chart, &chart) // Argo CD's is the name of a remote chart.
	locate := func(path string) string {
		relative, _ := filepath.Rel(t.directory, filepath.Join(t.root, path)) // Both are absolute.
		return relative
	}
	found.path, found.hasVariables = locate(from.Path+chart.Spec.Chart), len(from.PostBuild) > 0
	if len(slices.Concat(from.PatchesStrategicMerge, from.PatchesJSON6902, from.Images, from.ValuesFrom, from.PostRenderers)) > 0 ||
		from.Plugin != nil || slices.ContainsFunc(overrideNames, func(name string) bool { return from.Helm[name] != nil || from.Kustomize[name] != nil }) {
		found.alteredKinds = []string{""}
	}
	found.addPatches(from.Patches)
	var inline map[string]any
	text, _ := from.Helm["values"].(string)
	_ = yaml.Unmarshal([]byte(text), &inline) // Argo CD deploys nothing with invalid values.
	found.values = listValues(inline, from.Helm["valuesObject"], from.Values)
	parameters, _ := from.Helm["parameters"].([]any)
	for _, item := range parameters {
		parameter, _ := item.(map[string]any)
		found.values[fmt.Sprint(".", parameter["name"])] = fmt.Sprint(parameter["value"])
	}
	for _, path := range chart.Spec.ValuesFiles {
		found.inputs = append(found.inputs, locate(path))
	}
	for _, path := range from.Components {
		found.inputs = append(found.inputs, filepath.Join(found.path, path))
		fields := t.readMapping(t.findKustomization(filepath.Join(found.path, path)))
		patches, _ := fields["patches"].([]any)
		if found.addPatches(patches); fields == nil || slices.ContainsFunc(slices.Collect(maps.Keys(fields)), func(name string) bool {
			return !slices.Contains([]string{"apiVersion", "kind", "metadata", "resources", "patches"}, name)
		}) {
			found.alteredKinds = append(found.alteredKinds, "")
		}
	}
	visitScalars("", []any{from.Helm["valueFiles"], from.Kustomize["components"]}, func(_ string, scalar any) {
		path, _ := scalar.(string)
		if _, fromRoot, _ := strings.Cut(path, "/"); strings.HasPrefix(path, "$") || strings.HasPrefix(path, "/") {
			found.inputs = append(found.inputs, locate(fromRoot))
		} else if path != "" {
			found.inputs = append(found.inputs, filepath.Join(found.path, path))
		}
	})
	if (from.Path == "" || !t.hasPath(found.path)) && (chart.Spec.Chart == "" || !t.isChart(found.path)) {
		found.path = ""
	}
	return found, found.path != "" || slices.ContainsFunc(found.inputs, t.hasPath)
}

// listValues returns the scalars of documents by their paths. A later document overrides an earlier one.
func listValues(documents ...any) map[string]string {
	values := map[string]string{}
	for _, document := range documents {
		own := map[string]string{}
		visitScalars("", document, func(path string, scalar any) { own[path] += fmt.Sprint(scalar) })
		maps.Copy(values, own)
	}
	delete(values, "")
	return values
}

// isMatchedBy reports whether a source renders its chart with the values that the deployer gives it.
// The source may have further ones only if the deployer reads a file that the repository lacks.
func (d *deployer) isMatchedBy(t *tree, chart source) bool {
	defaultsPath := filepath.Join(chart.Path, "values.yaml")
	readValues := func(paths []string) map[string]string {
		documents := []any{t.readMapping(defaultsPath)}
		for _, path := range paths {
			documents = append(documents, t.readMapping(path))
		}
		return listValues(documents...)
	}
	rendered, deployed := readValues(chart.Values), d.values
	if !slices.ContainsFunc(d.inputs, func(path string) bool { return !t.hasPath(path) }) {
		deployed = readValues(d.inputs)
		if maps.Copy(deployed, d.values); len(deployed) != len(rendered) {
			return false
		}
	}
	for path, value := range deployed {
		if rendered[path] != value {
			return false
		}
	}
	return len(d.alteredKinds) == 0 &&
		!slices.ContainsFunc(d.inputs, func(path string) bool {
			return t.hasPath(path) && path != defaultsPath && !slices.Contains(chart.Values, path)
		})
}

// hasReleaseOf is false if a template decides by the release's name or namespace, and the source renders its chart with another than the deployer's.
// A stated one is accepted for a template.
func (d *deployer) hasReleaseOf(t *tree, chart source) bool {
	isEqual := map[string]bool{
		"Name":      d.release == t.getReleaseName(chart) || chart.Release != "" && actionPattern.MatchString(d.release),
		"Namespace": d.namespace == "" || d.namespace == cmp.Or(chart.Namespace, unstatedNamespace) || chart.Namespace != "" && actionPattern.MatchString(d.namespace),
	}
	templates := t.readTemplates(chart.Path)
	readsOtherRelease := templates.buildIncluderMatcher(func(text string) bool {
		return slices.ContainsFunc(releaseFieldPattern.FindAllStringSubmatch(text, -1), func(match []string) bool { return !isEqual[match[1]] })
	})
	texts := slices.Collect(maps.Values(templates))
	for input := range t.inputs[chart.Path].isRead {
		if !isTemplatePath(input) { // A template may evaluate values and other files.
			texts = append(texts, t.readText(input))
		}
	}
	for _, text := range texts {
		for _, action := range actionPattern.FindAllString(text, -1) {
			if decisionPattern.MatchString(action) && readsOtherRelease(action) {
				return false
			}
		}
	}
	return true
}

func (d *deployer) addPatches(patches []any) {
	for _, item := range patches {
		patch, _ := item.(map[string]any)
		target, _ := patch["target"].(map[string]any)
		kind, _ := target["kind"].(string)
		d.alteredKinds = append(d.alteredKinds, kind)
	}
}

// altersObject reports whether the deployer may alter the object of a field.
func (d *deployer) altersObject(edited field) bool {
	return slices.ContainsFunc(d.alteredKinds, func(pattern string) bool {
		isMatch, err := regexp.MatchString(pattern, edited.object.Kind)
		return isMatch || err != nil
	})
}

// applies reports whether the deployer applies the source at path.
func (d *deployer) applies(t *tree, path string) bool {
	return path == d.path || d.path != "" && isWithin(t.locate(path), t.locate(d.path)) && t.findKustomization(d.path) == "" && !t.isChart(d.path) && !t.isChart(path)
}

var (
	valuesOptionPattern = regexp.MustCompile(`(?i)values|--set|\bset(Value\w*)?\b\s*[:{=]|\s-f\s`)
	pathPattern         = regexp.MustCompile(`[\w.-]*(/[\w.-]+)+|[\w.-]+\.(ya?ml|json)`)
	// sampleValuesPattern matches the values of a chart's tests and examples.
	sampleValuesPattern = regexp.MustCompile(`(^|/)(ci|tests?|examples?)/`)
)

// findOtherValues returns a file that no source reads, and that may give a chart other values than its defaults, or "".
func (r *revisions) findOtherValues(chart string) string {
	for _, path := range r.listUnreadFiles() {
		if !sampleValuesPattern.MatchString(path) && hasDocumentExtension(strings.TrimSuffix(path, ".gotmpl")) && !programPattern.MatchString(path) && r.head.mayHoldValues(path, chart) {
			return path
		}
	}
	return r.findOtherRenderer(chart)
}

// findOtherRenderer returns the input of a tool such as Helmfile, or a deployer, that passes values and names target, or "".
func (r *revisions) findOtherRenderer(target string) string {
	t := r.head
	for _, current := range r.deployers[t] {
		if slices.Contains(current.inputs, target) {
			return current.name
		}
	}
	for _, path := range slices.Concat(r.listUnreadFiles(), t.outside.callers) {
		text := t.readText(path)
		if strings.Contains(text, filepath.Base(t.locate(target))) && !sampleValuesPattern.MatchString(path) && valuesOptionPattern.MatchString(text) &&
			slices.ContainsFunc(pathPattern.FindAllString(text, -1), func(named string) bool {
				return t.normalizePath(filepath.Join(filepath.Dir(path), named)) == target || filepath.Join(t.root, named) == t.locate(target)
			}) {
			return path
		}
	}
	return ""
}
