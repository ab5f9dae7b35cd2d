package render

import (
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
	Template *struct{ Spec deployerSpec }
}

var (
	deployerGroupPattern = regexp.MustCompile(`"apiVersion":"(argoproj\.io|(kustomize|helm)\.toolkit\.fluxcd\.io)/`)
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
		if object.Spec.Template != nil {
			object.Spec = object.Spec.Template.Spec
		}
		identity := readIdentity(line)
		for _, from := range append(object.Spec.Sources, object.Spec.Source, object.Spec.deployerSource) {
			if found, isLocal := t.readDeployer(from); isLocal {
				found.name = identity.Kind + " " + identity.Metadata.Name
				deployers = append(deployers, found)
			}
		}
	}
	return deployers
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

// isMatchedBy reports whether a source renders its chart with all values that the deployer gives it.
func (d *deployer) isMatchedBy(t *tree, chart source) bool {
	paths := append([]string{filepath.Join(chart.Path, "values.yaml")}, chart.Values...)
	var documents []any
	for _, path := range paths {
		documents = append(documents, t.readMapping(path))
	}
	values := listValues(documents...)
	for path, value := range d.values {
		if values[path] != value {
			return false
		}
	}
	return len(d.alteredKinds) == 0 &&
		!slices.ContainsFunc(d.inputs, func(path string) bool { return t.hasPath(path) && !slices.Contains(paths, path) })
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
	rest, hasPrefix := strings.CutPrefix(path, d.path)
	return path == d.path || (d.path == "." || hasPrefix && rest[0] == '/') && t.findKustomization(d.path) == "" && !t.isChart(d.path) && !t.isChart(path)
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
	for _, path := range r.listUnreadFiles() {
		text := t.readText(path)
		if strings.Contains(text, filepath.Base(target)) && !sampleValuesPattern.MatchString(path) && valuesOptionPattern.MatchString(text) &&
			slices.ContainsFunc(pathPattern.FindAllString(text, -1), func(named string) bool {
				return filepath.Join(filepath.Dir(path), named) == target || filepath.Join(t.root, named) == t.locate(target)
			}) {
			return path
		}
	}
	return ""
}
