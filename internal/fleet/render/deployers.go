package render

import (
	"encoding/json"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// deployer is an object of Argo CD or Flux that applies a directory of the repository.
type deployer struct {
	name, path string
	// alteredKinds holds patterns of the kinds of the directory's objects that it alters. An empty one matches all.
	alteredKinds []string
	// hasVariables is true if it substitutes ${NAME} in them.
	hasVariables bool
	// inputs holds the components and the files of values that it adds.
	inputs []string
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
	// overrideNames are the members of an Application's `helm` and `kustomize` that alter objects.
	overrideNames = []string{"values", "valuesObject", "valueFiles", "parameters", "fileParameters", "patches", "components", "images", "replicas", "namePrefix", "nameSuffix"}
)

// listDeployers returns those among objects whose directory the revision has.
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
	if len(slices.Concat(from.PatchesStrategicMerge, from.PatchesJSON6902, from.Images, from.ValuesFrom, from.PostRenderers))+len(from.Values)+len(chart.Spec.ValuesFiles) > 0 ||
		from.Plugin != nil || slices.ContainsFunc(overrideNames, func(name string) bool { return from.Helm[name] != nil || from.Kustomize[name] != nil }) {
		found.alteredKinds = []string{""}
	}
	found.addPatches(from.Patches)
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
	return found, from.Path != "" && t.hasPath(found.path) || chart.Spec.Chart != "" && t.isChart(found.path)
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
	return path == d.path || t.findKustomization(d.path) == "" && !t.isChart(d.path) && !t.isChart(path) && isWithin(t.locate(path), t.locate(d.path))
}

var (
	valuesOptionPattern = regexp.MustCompile(`(?i)values|--set|\bset(Value\w*)?\b\s*[:{=]|\s-f\s`)
	pathPattern         = regexp.MustCompile(`[\w.-]*(/[\w.-]+)+`)
	// sampleValuesPattern matches the values of a chart's tests and examples.
	sampleValuesPattern = regexp.MustCompile(`(^|/)(ci|tests?|examples?)/`)
)

// findOtherValues returns a file that no source reads, and that may give a chart other values than its defaults, or "".
// That is a document like its values, or the input of a tool such as Helmfile that has the chart's path.
func (r *revisions) findOtherValues(chart string) string {
	t := r.head
	for _, path := range r.listUnreadFiles() {
		if sampleValuesPattern.MatchString(path) {
			continue
		}
		if hasDocumentExtension(strings.TrimSuffix(path, ".gotmpl")) && !programPattern.MatchString(path) && t.mayHoldValues(path, chart) {
			return path
		}
		text := t.readText(path)
		if strings.Contains(text, filepath.Base(chart)) && valuesOptionPattern.MatchString(text) && slices.ContainsFunc(pathPattern.FindAllString(text, -1), func(named string) bool {
			return filepath.Join(filepath.Dir(path), named) == chart || filepath.Join(t.root, named) == t.locate(chart)
		}) {
			return path
		}
	}
	return ""
}
