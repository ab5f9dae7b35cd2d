package render

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	kubernetesyaml "k8s.io/apimachinery/pkg/util/yaml"

	"github.com/kobaltline/twin/api/spec"
)

// offlineEnvironment keeps the renderers from reading the context of a cluster, so that every machine renders the same.
var offlineEnvironment = []string{"KUBECONFIG=" + os.DevNull, "KUBERNETES_SERVICE_HOST="}

// objectPattern matches a file that is meant to hold a Kubernetes object, also if it does not parse.
var objectPattern = regexp.MustCompile(`(?s)\bapiVersion"?\s*:.*\b(metadata|items)"?\s*:|\b(metadata|items)"?\s*:.*\bapiVersion"?\s*:`)

var errNoManifest = errors.New("the first document lacks apiVersion and kind")

// unstatedNamespace is what a chart gets if its source has no namespace. An object of it has none.
const unstatedNamespace = "default"

// output holds the objects of a source, one JSON document on each line.
type output struct {
	objects string
	// conditional holds those of a chart in an upgrade, on a cluster with the APIs that it asks for. It is empty without such conditions.
	conditional string
}

// renderSource returns no objects for a file that is no manifest.
func (t *tree) renderSource(ctx context.Context, from source) (rendered output, err error) {
	var data []byte
	switch {
	case t.isRenderedByHelm(from):
		if rendered.objects, err = t.renderChart(ctx, from); err == nil {
			rendered.conditional = t.renderConditions(ctx, from, t.listConditionFlags(from))
		}
	case t.findKustomization(from.Path) != "":
		data, err = t.runKustomize(ctx, from.Path)
	default:
		if data, err = spec.ReadDocument(t.locate(from.Path)); err == nil && (from.Service != "" || !objectPattern.Match(data)) {
			return output{}, nil
		}
	}
	if err == nil && data != nil {
		rendered.objects, err = convertObjects(data, from.Namespace, "")
	}
	if errors.Is(err, errNoManifest) && t.hasFile(from.Path) { // such as values with extra objects
		return output{}, nil
	}
	if err != nil && ctx.Err() == nil {
		remedy := "correct it, or edit `sources` or `ignore`"
		if strings.Contains(err.Error(), "kubeVersion") {
			remedy = "state the cluster's `kube_version`"
		}
		err = spec.Errorf("", 0, "%s does not render at %s: %s; %s in %s", from.Path, t.revision,
			strings.NewReplacer(t.directory+"/", "", t.root+"/", "").Replace(err.Error()), remedy, ConfigFileName)
	}
	return rendered, err
}

// runKustomize lets a kustomization read any file of the repository, as Flux does.
func (t *tree) runKustomize(ctx context.Context, directory string) ([]byte, error) {
	program, arguments := "kustomize", []string{"build", "--enable-helm", "."}
	if _, err := exec.LookPath(program); err != nil {
		if _, err := exec.LookPath("kubectl"); err == nil {
			program, arguments[0] = "kubectl", "kustomize"
		}
	}
	if t.config.KubeVersion != "" {
		arguments = append(arguments, "--helm-kube-version="+t.config.KubeVersion)
	}
	data, err := runProgram(ctx, t.locate(directory), offlineEnvironment, program, arguments...)
	if err != nil && strings.Contains(err.Error(), "is not in or below") && t.readsOnlyRepository(directory, map[string]bool{}) {
		return runProgram(ctx, t.locate(directory), offlineEnvironment, program, append(arguments, "--load-restrictor=LoadRestrictionsNone")...)
	}
	return data, err
}

// renderChart is renderSource for one run of `helm template`, with further flags.
func (t *tree) renderChart(ctx context.Context, chart source, flags ...string) (string, error) {
	data, err := t.runHelm(ctx, chart, flags)
	if err != nil {
		return "", err
	}
	if chart.Namespace == "" {
		return convertObjects(data, "", unstatedNamespace)
	}
	return convertObjects(data, chart.Namespace, "")
}

func (t *tree) getReleaseName(chart source) string {
	name := filepath.Base(chart.Path)
	if chart.Path == "." { // The name of a clone is arbitrary.
		name, _ = t.readMapping("Chart.yaml")["name"].(string)
	}
	return cmp.Or(chart.Release, strings.ToLower(strings.ReplaceAll(name, "_", "-")))
}

func (t *tree) runHelm(ctx context.Context, chart source, flags []string) ([]byte, error) {
	arguments := append([]string{"template", "--skip-tests", "--include-crds", "--namespace=" + cmp.Or(chart.Namespace, unstatedNamespace)}, flags...)
	if t.config.KubeVersion != "" {
		arguments = append(arguments, "--kube-version="+t.config.KubeVersion)
	}
	for _, path := range chart.Values {
		arguments = append(arguments, "--values="+t.locate(path))
	}
	arguments = append(arguments, "--", t.getReleaseName(chart), ".")
	if err := t.buildDependencies(ctx, chart.Path); err != nil {
		return nil, err
	}
	return runProgram(ctx, t.locate(chart.Path), offlineEnvironment, "helm", arguments...)
}

// convertObjects reads YAML or JSON as kubectl does. An object without a namespace, or with omittedNamespace, gets namespace.
func convertObjects(data []byte, namespace, omittedNamespace string) (string, error) {
	const sniffedBytes = 4096
	var objects strings.Builder
	stream := kubernetesyaml.NewYAMLOrJSONDecoder(bytes.NewReader(bytes.ReplaceAll(data, []byte("\n\ufeff"), []byte("\n"))), sniffedBytes)
	for {
		var document json.RawMessage
		if err := stream.Decode(&document); errors.Is(err, io.EOF) {
			return objects.String(), nil
		} else if err != nil {
			return "", err
		}
		var fields map[string]any
		decoder := json.NewDecoder(bytes.NewReader(document))
		if decoder.UseNumber(); len(document) > 0 && decoder.Decode(&fields) != nil {
			return "", errors.New("a document is no mapping")
		} else if len(fields) == 0 {
			continue
		}
		if fields["apiVersion"] == nil && fields["kind"] == nil && objects.Len() == 0 {
			return "", errNoManifest
		} else if fields["apiVersion"] == nil || fields["kind"] == nil {
			return "", errors.New("a document lacks apiVersion or kind")
		}
		setNamespace(fields, namespace, omittedNamespace)
		_ = json.NewEncoder(&objects).Encode(fields) // Decoded JSON always encodes.
	}
}

func setNamespace(fields map[string]any, namespace, omittedNamespace string) {
	items, _ := fields["items"].([]any)
	for _, item := range items {
		member, _ := item.(map[string]any)
		setNamespace(member, namespace, omittedNamespace)
	}
	metadata, _ := fields["metadata"].(map[string]any)
	if stated, _ := metadata["namespace"].(string); metadata != nil && (stated == "" || stated == omittedNamespace) {
		if metadata["namespace"] = namespace; namespace == "" {
			delete(metadata, "namespace")
		}
	}
}
