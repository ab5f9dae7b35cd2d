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

// unstatedNamespace is what a chart gets if its source has no namespace. An object of it has none.
const unstatedNamespace = "default"

// renderSource returns the objects of a source as a sequence of JSON documents. It is empty for a file that is no manifest.
func (t *tree) renderSource(ctx context.Context, from source) (objects string, err error) {
	var output []byte
	switch {
	case t.findKustomization(from.Path) != "":
		output, err = t.runKustomize(ctx, from.Path)
	case t.isChart(from.Path):
		if objects, err = t.renderChart(ctx, from); err == nil {
			objects, err = t.addConditionalObjects(ctx, from, objects)
		}
	default:
		if output, err = spec.ReadDocument(t.locate(from.Path)); err == nil && (from.Service != "" || !objectPattern.Match(output)) {
			return "", nil
		}
	}
	if err == nil && output != nil {
		objects, err = convertObjects(output, from.Namespace, "")
	}
	if err != nil && ctx.Err() == nil {
		err = spec.Errorf("", 0, "%s does not render at %s: %s", from.Path, t.revision, strings.ReplaceAll(err.Error(), t.directory+"/", ""))
	}
	return objects, err
}

func (t *tree) runKustomize(ctx context.Context, directory string) ([]byte, error) {
	if _, err := exec.LookPath("kustomize"); err != nil {
		if _, err := exec.LookPath("kubectl"); err == nil {
			return runProgram(ctx, t.locate(directory), offlineEnvironment, "kubectl", "kustomize", "--enable-helm", ".")
		}
	}
	return runProgram(ctx, t.locate(directory), offlineEnvironment, "kustomize", "build", "--enable-helm", ".")
}

// renderChart is renderSource for one run of `helm template`, with further flags.
func (t *tree) renderChart(ctx context.Context, chart source, flags ...string) (string, error) {
	output, err := t.runHelm(ctx, chart, flags)
	if err != nil {
		return "", err
	}
	if chart.Namespace == "" {
		return convertObjects(output, "", unstatedNamespace)
	}
	return convertObjects(output, chart.Namespace, "")
}

func (t *tree) runHelm(ctx context.Context, chart source, flags []string) ([]byte, error) {
	name := filepath.Base(chart.Path)
	if chart.Path == "." { // The name of a clone is arbitrary.
		name, _ = t.readMapping("Chart.yaml")["name"].(string)
	}
	arguments := append([]string{"template", "--skip-tests", "--include-crds", "--namespace=" + cmp.Or(chart.Namespace, unstatedNamespace)}, flags...)
	for _, path := range chart.Values {
		arguments = append(arguments, "--values="+t.locate(path))
	}
	arguments = append(arguments, "--", cmp.Or(chart.Release, strings.ToLower(strings.ReplaceAll(name, "_", "-"))), ".")
	output, err := runProgram(ctx, t.locate(chart.Path), offlineEnvironment, "helm", arguments...)
	if err == nil || !strings.Contains(err.Error(), "missing in charts/") {
		return output, err
	}
	t.dependencyMutex.Lock()
	defer t.dependencyMutex.Unlock()
	if _, err := runProgram(ctx, t.locate(chart.Path), offlineEnvironment, "helm", "dependency", "build"); err != nil {
		return nil, err
	}
	return runProgram(ctx, t.locate(chart.Path), offlineEnvironment, "helm", arguments...)
}

// convertObjects reads YAML or JSON as kubectl does. An object without a namespace, or with omittedNamespace, gets namespace.
func convertObjects(data []byte, namespace, omittedNamespace string) (string, error) {
	const sniffedBytes = 4096
	var output strings.Builder
	stream := kubernetesyaml.NewYAMLOrJSONDecoder(bytes.NewReader(bytes.ReplaceAll(data, []byte("\n\ufeff"), []byte("\n"))), sniffedBytes)
	for {
		var document json.RawMessage
		if err := stream.Decode(&document); errors.Is(err, io.EOF) {
			return output.String(), nil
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
		if fields["apiVersion"] == nil || fields["kind"] == nil {
			return "", errors.New("a document lacks apiVersion or kind")
		}
		setNamespace(fields, namespace, omittedNamespace)
		_ = json.NewEncoder(&output).Encode(fields) // Decoded JSON always encodes.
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
