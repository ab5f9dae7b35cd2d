package manifest

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/kobaltline/twin/internal/push/configfile"
	"github.com/kobaltline/twin/test/testsupport"
)

// realisticManifest states no default value, so that removing a field changes what runs.
const realisticManifest = `
apiVersion: v1
kind: List
items:
- apiVersion: apps/v1
  kind: Deployment
  metadata: {name: cart, namespace: shop}
  spec:
    replicas: 4
    strategy: {type: RollingUpdate, rollingUpdate: {maxSurge: 1}}
    template:
      metadata: {labels: {app: cart}}
      spec:
        terminationGracePeriodSeconds: 45
        initContainers:
        - {name: migrate, image: "migrate:1"}
        - {name: logs, image: "logs:1", restartPolicy: Always, resources: {limits: {cpu: 3, memory: 64}}}
        containers:
        - {name: proxy, image: "envoy:1", resources: {requests: {cpu: 2}, limits: {cpu: 20, memory: 128}}}
        - name: cart
          image: "cart:1"
          args: [serve, --verbose]
          env: [{name: HOST, value: db}, {name: URL, value: "$(HOST)"}, {name: MODE, valueFrom: {configMapKeyRef: {name: flags, key: mode}}}]
          resources: {requests: {cpu: 4, memory: 512}, limits: {cpu: 8, memory: 1024}}
          livenessProbe: {httpGet: {path: /live}, initialDelaySeconds: 7, periodSeconds: 20, failureThreshold: 5, timeoutSeconds: 3}
          startupProbe: {httpGet: {path: /live}, initialDelaySeconds: 2, periodSeconds: 5, failureThreshold: 12}
- apiVersion: autoscaling/v2
  kind: HorizontalPodAutoscaler
  metadata: {name: cart}
  spec:
    scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: cart}
    minReplicas: 3
    maxReplicas: 30
    behavior: {scaleDown: {stabilizationWindowSeconds: 60}}
    metrics:
    - {type: Resource, resource: {name: cpu, target: {type: Utilization, averageUtilization: 50}}}
- apiVersion: apps/v1
  kind: StatefulSet
  metadata: {name: db}
  spec: {replicas: 3, template: {spec: {containers: [{name: db, image: "db:1", resources: {requests: {cpu: 2}}, livenessProbe: {initialDelaySeconds: 9}}]}}}
- {apiVersion: v1, kind: ConfigMap, metadata: {name: flags, namespace: shop}, data: {mode: fast, kind: plain}}
- {apiVersion: v1, kind: ConfigMap, metadata: {name: db, namespace: shop}, data: {pool: large}}
- {apiVersion: v1, kind: ConfigMap, metadata: {name: db, namespace: staging}, data: {pool: small}}
- {apiVersion: example.com/v1, kind: IPAllowList, metadata: {name: cart}, spec: {ranges: [10.0.0.0/8]}}
- {apiVersion: networking.istio.io/v1, kind: VirtualService, metadata: {name: cart}, spec: {http: [{name: api, timeout: 1s}, {name: rest, timeout: 2s}]}}
`

// formatDiff returns the JSON of the change without its name, or the error's message without its directory.
func formatDiff(t *testing.T, oldText, newText, service string) string {
	directory := t.TempDir()
	oldPath, newPath := filepath.Join(directory, "old"), filepath.Join(directory, "new")
	testsupport.RequireNoError(t, os.WriteFile(oldPath, []byte(oldText), 0o600))
	testsupport.RequireNoError(t, os.WriteFile(newPath, []byte(newText), 0o600))
	change, err := DiffFiles(oldPath, newPath, service, configfile.CheckEdit)
	if err != nil {
		return strings.ReplaceAll(err.Error(), directory, "")
	}
	if change != nil {
		change.Name = ""
		removePreviousResources(t, change)
	}
	return string(testsupport.RequireValue(json.Marshal(change)))
}

// listMutations returns copies of tree with one edit each, by a description of the edit.
func listMutations(tree any) map[string]any {
	mutations := map[string]any{}
	switch tree := tree.(type) {
	case int:
		mutations[" + 1"], mutations[" - 1"] = tree+1, tree-1
	case string:
		mutations[" extended"] = tree + "x"
	case map[string]any:
		for name, member := range tree {
			edited := listMutations(member)
			edited[" removed"] = nil
			for description, value := range edited {
				copied := maps.Clone(tree)
				copied[name] = value
				mutations["."+name+description] = copied
			}
		}
	case []any:
		for index, item := range tree {
			mutations[fmt.Sprintf("[%d] removed", index)] = slices.Concat(tree[:index], tree[index+1:])
			if index > 0 {
				mutations[fmt.Sprintf("[%d] moved first", index)] = slices.Concat([]any{item}, tree[:index], tree[index+1:])
			}
			for description, value := range listMutations(item) {
				mutations[fmt.Sprintf("[%d]%s", index, description)] = slices.Concat(tree[:index], []any{value}, tree[index+1:])
			}
		}
	}
	return mutations
}

func TestEveryMutationOfAManifestAltersItsDiff(t *testing.T) {
	for _, otherEdit := range [][2]string{
		{"", ""}, {"cart:1", "cart:2"}, {"cpu: 8", "cpu: 6"}, {"cpu: 20", "cpu: 10"}, {"periodSeconds: 20", "periodSeconds: 4"}, {"Utilization: 50", "Utilization: 900"},
	} {
		edited := strings.Replace(realisticManifest, otherEdit[0], otherEdit[1], 1)
		unmutated := formatDiff(t, realisticManifest, edited, "")
		testsupport.AssertEqual(t, "validity of "+unmutated, json.Valid([]byte(unmutated)), true)
		var list map[string]any
		testsupport.RequireNoError(t, yaml.Unmarshal([]byte(edited), &list))
		objects := list["items"].([]any)
		for index, original := range objects {
			for description, mutated := range listMutations(original) {
				objects[index] = mutated
				newText := string(testsupport.RequireValue(json.Marshal(list)))
				if !strings.HasPrefix(description, ".metadata") && formatDiff(t, realisticManifest, newText, "") == unmutated {
					t.Errorf("beside the edit %q, the diff omits items[%d]%s", otherEdit[1], index, description)
				}
			}
			objects[index] = original
		}
	}
}

func TestDiffGivesEachEditItsServiceAndMeaning(t *testing.T) {
	store := "---" + strings.ReplaceAll(testDeployment, "cart", "store")
	unsized := strings.Replace(testDeployment, "replicas: 4", "paused: false", 1)
	const otherObjects = "\n---\n{apiVersion: v1, kind: ConfigMap, metadata: {name: flags}, data: {mode: slow}}" +
		"\n---\n{apiVersion: v1, kind: ServiceAccount, metadata: {name: reader}}"
	for _, test := range []struct{ text, from, to, expected string }{
		{testDeployment + store, "store:1.9", "store:2", `{"services":["store"],"set":{"image":"store:2"}`},
		{testDeployment + store, store, "", `{"services":["store"],"set":{"autoscaler.enabled":false,"replicas":0}}`},
		{store, "store:1.9", "store:2", `{"services":["cart"]`},
		{testDeployment + store + otherObjects, "slow", "safe", `{"services":["cart"],"set":{"configmap.flags.mode":"safe"}`},
		{testDeployment + strings.Replace(store, "configMap: {name: store", "configMap: {name: flags", 1) + otherObjects, "slow", "safe", `{"services":["store"]`},
		{testDeployment + otherObjects, "reader", "writer", `"unset":["serviceaccount.reader.apiVersion"`},
		{unsized, "paused: false", "paused: false\n  replicas: 1", `"set":{"replicas":1}}`},
		{unsized + testAutoscaler, "Ref: {kind: Deployment", "Ref: {kind: StatefulSet", `"autoscaler.enabled":false`},
		{testDeployment, "Deployment", "DaemonSet", "its kind changes"},
		{testDeployment, "replicas: 4", "replicas: 04", `spec.replicas is "04"`},
		{testDeployment, "1500m", "750m", `"multiply":{"autoscaler.target_cpu":2,"cpu_cost":2}}`},
		{testDeployment, "limits: {cpu: 500m", "limits: {cpu: 125m", `"multiply":{"autoscaler.target_cpu":2.5,"cpu_cost":4,"injected_cpu_request":1.6}`},
		{testDeployment, "limits: {cpu: 500m", "limits: {cpu: 2", `"set":{"pod.containers.proxy.resources.limits.cpu":2,"pod.cpu_request":2.5},"multiply":{"autoscaler.target_cpu":2.5,"injected_cpu_request":0.4},"previous"`},
		{testDeployment, "env: [", "env: [{name: FIRST, value: a}, ", `"set":{"env.FIRST":"a"}}`},
		{strings.Replace(testDeployment, "- name: cart", "- name: app", 1), "Seconds: 30", "Seconds: 5", `"set":{"repair.startup_grace":"5s"}`},
		{"concurrency: 200", "200", "10", `"previous":{"cart":{"concurrency":200}}`},
		{"request_timeout: 30", "30", "30s", `"set":{"request_timeout":"30s"},"from_file":true}`},
		{"load_shedding: on", ": on", ": off", `"set":{"load_shedding":false}`},
		{"maintenance: on", ": on", ": off", "YAML readers disagree"},
		{"upstreams: {a.example: 1}", "1", "1, b.example: 2", `nested as ["upstreams" "b" "example"]`},
		{"upstreams: {a.example: 1}", "1", "2", `"set":{"upstreams.a.example":2}`},
		{"{a.b: 1}", "a.b: 1", "a: {b: 1}", "another spelling"},
		{"{apiVersion: kubelet.config.k8s.io/v1beta1, kind: KubeletConfiguration, maxPods: 110}", "110", "50", `"set":{"maxPods":50}`},
	} {
		if actual := formatDiff(t, test.text, strings.Replace(test.text, test.from, test.to, 1), "cart"); !strings.Contains(actual, test.expected) {
			t.Errorf("%.40q -> %q gives %s; expected %s", test.from, test.to, actual, test.expected)
		}
	}
}
