package manifest

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

// EditChecker returns an error unless an agent that writes values, which are JSON text or empty for a removal, turns a
// file with oldContent into one with newContent.
type EditChecker func(oldContent, newContent []byte, values map[string]string) error

// diffApplicationFiles is DiffFiles for files that are not Kubernetes manifests.
func diffApplicationFiles(oldFile, newFile file, service string, checkEdit EditChecker) (*spec.Change, error) {
	before, oldErr := readApplicationFile(oldFile)
	after, newErr := readApplicationFile(newFile)
	if err := cmp.Or(oldErr, newErr); err != nil {
		return nil, err
	}
	escapeOwnKeys(before.fields, after.fields)
	isChartValues := oldFile.isChartValues(before) || newFile.isChartValues(after)
	if isChartValues {
		for _, workload := range []*Workload{before, after} {
			for name := range workload.fields {
				workload.sources[name] = fieldSource{&object{isChartValues: true}, name}
			}
		}
		checkEdit = func(_, _ []byte, _ map[string]string) error { return nil } // No host has the file.
	}
	for _, fields := range []map[string]any{before.fields, after.fields} {
		for name, value := range fields {
			// The type of a built-in key decides what a spelling such as `off` means.
			if text, isUnportable := value.(spec.Unportable); isUnportable && spec.IsBuiltInKey(name) {
				fields[name] = string(text)
			}
		}
	}
	change, err := diffWorkloads(Workloads{{}: before}, Workloads{{}: after}, service)
	if err == nil {
		err = checkEdit(oldFile.content, newFile.content, listWrittenValues(change, service))
	}
	if err != nil {
		return nil, newFile.wrapError(err)
	}
	if change != nil {
		change.IsFromFile = !isChartValues
	}
	return change, nil
}

var (
	chartFilePattern = regexp.MustCompile(`(^|[-._])values([-._].*)?\.ya?ml$|^(Chart|kustomization|helmfile)\.ya?ml$`)
	// chartMarkPattern matches the usual names under which a chart takes the count, size, placement and probes of pods.
	chartMarkPattern = regexp.MustCompile(`(^|\.)(\w*[rR]eplicaCount|(min|max)Replicas|resources\.(limits|requests)|resourcesPreset|autoscaling\.enabled|` +
		`nodeSelector|tolerations|(node|pod|podAnti)Affinity|topologySpreadConstraints|podDisruptionBudget|(liveness|readiness|startup)Probe)(\.|$)`)
	chartImagePattern = regexp.MustCompile(`(^|\.)(image\.(repository|tag|pullPolicy)|(deploy|deployment|spec)\.replicas|` +
		`ingress\.(enabled|className|hosts|annotations)|pod(Annotations|Labels|SecurityContext)|(full)?nameOverride|imagePull(Policy|Secrets)|extraEnv\w*|` +
		`serviceAccount\.create|persistence\.storageClass|terminationGracePeriodSeconds)(\.|$)`)
)

// isChartValues reports whether the file, whose fields are in content, is known to be the input of a tool that renders objects. A pipeline's
// copy may have any name. Any other file may be such an input too, which the verdict judges by spec.Change.IsFromFile.
func (f file) isChartValues(content *Workload) bool {
	return chartFilePattern.MatchString(filepath.Base(f.path)) || filepath.Base(filepath.Dir(f.path)) == "values" || isInChart(f.path) ||
		strings.HasPrefix(getMember[string](f.getFirstTree(), "apiVersion"), "kustomize.config.k8s.io/") ||
		slices.ContainsFunc(slices.Collect(maps.Keys(content.fields)), func(name string) bool {
			section, isCount := strings.CutSuffix(name, ".replicas")
			return chartMarkPattern.MatchString(name) || chartImagePattern.MatchString(name) || isCount && hasTree(content.fields, section+".image")
		})
}

// isInChart reports whether a directory above path has a Chart.yaml.
func isInChart(path string) bool {
	directory, _ := filepath.Abs(path) // Without a working directory, the file could not have been read.
	for directory != filepath.Dir(directory) {
		directory = filepath.Dir(directory)
		if _, err := os.Stat(filepath.Join(directory, "Chart.yaml")); err == nil {
			return true
		}
	}
	return false
}

// escapeOwnKeys escapes the name of a built-in key if its old value is none of that key, and its new one is neither that nor a mapping.
func escapeOwnKeys(before, after map[string]any) {
	isBuiltInValue := func(name string, value any) bool { return spec.IsValidValue(name, spec.Value(formatScalar(value))) }
	for name, oldValue := range maps.Clone(before) {
		escaped := spec.EscapeKey(name)
		if _, isEscaped := spec.UnescapeKey(escaped); !isEscaped || isBuiltInValue(name, oldValue) || hasTree(before, escaped) || hasTree(after, escaped) {
			continue
		}
		if newValue, exists := after[name]; exists && !isBuiltInValue(name, newValue) {
			after[escaped] = newValue
		} else if hasTree(after, name) {
			continue
		}
		before[escaped] = oldValue
		delete(before, name)
		delete(after, name)
	}
}

// listWrittenValues returns the JSON text that an agent writes for each key of change, which may be nil.
func listWrittenValues(change *spec.Change, service string) map[string]string {
	values := map[string]string{}
	if change == nil {
		return values
	}
	edit := change.GetEdit(service, "")
	for _, key := range edit.Unset {
		values[key] = ""
	}
	for key, value := range edit.Set {
		encoded, _ := value.MarshalJSON() // Valid JSON and strings always encode.
		values[key] = string(encoded)
	}
	return values
}

func readApplicationFile(source file) (*Workload, error) {
	if len(source.documents) > 1 || len(source.documents) == 1 && source.getFirstTree() == nil {
		return nil, spec.Errorf(source.path, 0, "expected Kubernetes manifests, or one YAML or JSON document of `name: value` entries")
	}
	workload, fields := newWorkload(), newFieldSet(source.getFirstTree(), false)
	maps.Copy(workload.fields, fields.values)
	return workload, source.wrapError(fields.err)
}
