package manifest

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/configfile"
	"github.com/kobaltline/twin/test/testsupport"
)

const (
	testDeployment = `
apiVersion: apps/v1
kind: Deployment
metadata: {name: cart, namespace: shop, resourceVersion: "7"}
spec:
  replicas: 4
  template:
    spec:
      containers:
      - {name: proxy, image: envoy:1, resources: {limits: {cpu: 500m}}}
      - name: cart
        image: cart:1.9
        env: [{name: POOL, value: "10"}, {name: MODE, value: fast}]
        resources: {requests: {cpu: 500m}, limits: {cpu: 1500m, memory: 1Gi}}
        livenessProbe: {httpGet: {path: /live}, initialDelaySeconds: 30}
      volumes: [{name: data, configMap: {name: cart, defaultMode: 0644}}]
`
	testAutoscaler = `
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {name: cart-hpa, namespace: shop}
spec:
  scaleTargetRef: {kind: Deployment, name: cart}
  maxReplicas: 10
  metrics: [{type: Resource, resource: {name: cpu, target: {type: Utilization, averageUtilization: 50}}}]
`
	testConfigMap   = "---\n{apiVersion: v1, kind: ConfigMap, metadata: {name: flags}, data: {search: 'off'}}"
	testApplication = `{"db": {"pool": 10, "ratio": 1.0}, "origins": ["a"], "legacy": true, "request_timeout": "2s"}`
)

func computeDiff(t *testing.T, oldText, newText, service string) (*spec.Change, error) {
	oldPath, newPath := filepath.Join(t.TempDir(), "old"), filepath.Join(t.TempDir(), "new")
	testsupport.RequireNoError(t, os.WriteFile(oldPath, []byte(oldText), 0o600))
	testsupport.RequireNoError(t, os.WriteFile(newPath, []byte(newText), 0o600))
	return DiffFiles(oldPath, newPath, service, configfile.CheckEdit)
}

// diffTexts returns the JSON of the change, or the error's message.
func diffTexts(t *testing.T, oldText, newText, service string) string {
	change, err := computeDiff(t, oldText, newText, service)
	if err != nil {
		return err.Error()
	}
	if change != nil {
		testsupport.AssertEqual(t, "start of the name", strings.HasPrefix(change.Name, "cart: "+change.ListKeys()[0]), true)
		change.Name = ""
		removePreviousResources(t, change)
	}
	return strings.Replace(string(testsupport.RequireValue(json.Marshal(change))), `"services":["cart"],`, "", 1)
}

// removePreviousResources checks that exactly the edits with factors state the old resources, and removes those.
func removePreviousResources(t *testing.T, change *spec.Change) {
	for _, service := range change.Services.Names {
		previous := change.Previous[service]
		testsupport.AssertEqual(t, "has the previous resources", previous[spec.OldResourcesKey] != "", len(change.GetEdit(service, "").Multiply) > 0)
		delete(previous, spec.NewResourcesKey)
		if delete(previous, spec.OldResourcesKey); len(previous) == 0 {
			delete(change.Previous, service)
		}
	}
}

func TestDiffTranslatesEachDifference(t *testing.T) {
	both := strings.Replace(testDeployment, "replicas: 4", "paused: false", 1) + testAutoscaler
	for _, test := range []struct{ text, from, to, expected string }{
		{both, `"7"`, `"8"`, `null`},
		{both, "cpu: 1500m, memory: 1Gi", "cpu: 1.5, memory: 1024Mi", `null`},
		{both, "Seconds: 30", "Seconds: 30, periodSeconds: 10", `null`},
		{both, "cart:1.9", "cart:1.10", `{"set":{"image":"cart:1.10"},"previous":{"cart":{"image":"cart:1.9"}}}`},
		{both, "envoy:1", "envoy:2", `{"set":{"pod.containers.proxy.image":"envoy:2"},"previous":{"cart":{"pod.containers.proxy.image":"envoy:1"}}}`},
		{both, `"10"}, {name: MODE, value: fast}`, `"20"}`,
			`{"set":{"env.POOL":"20"},"unset":["env.MODE"],"previous":{"cart":{"env.MODE":"fast","env.POOL":"10"}}}`},
		{strings.Replace(both, "MODE", "PASSWORD", 1), "fast", "slow", `{"set":{"env.PASSWORD":"slow"}}`},
		{both, "Seconds: 30", "Seconds: 5, timeoutSeconds: 3", `{"set":{"repair.probe_timeout":"3s","repair.startup_grace":"5s"},"previous":{"cart":{"repair.probe_timeout":"1s","repair.startup_grace":"30s"}}}`},
		{both, "livenessProbe:", "startupProbe: {failureThreshold: 30}\n        livenessProbe:", `{"set":{"repair.startup_grace":"4m30s"},"previous":{"cart":{"repair.startup_grace":"30s"}}}`},
		{both, "1Gi", "512Mi", `{"multiply":{"memory_limit":0.5}}`},
		{both, "1500m", "500m", `{"multiply":{"autoscaler.target_cpu":3,"cpu_cost":3},"previous":{"cart":{"autoscaler.target_cpu":0.333333}}}`},
		{both, "Utilization: 50", "Utilization: 70", `{"multiply":{"autoscaler.target_cpu":1.4},"previous":{"cart":{"autoscaler.target_cpu":0.333333}}}`},
		{testDeployment + testAutoscaler, testAutoscaler, "", `{"set":{"autoscaler.enabled":false,"replicas":4},"previous":{"cart":{"autoscaler.enabled":true}}}`},
		{both + testConfigMap, "'off'", "'on'", `{"set":{"configmap.flags.search":"on"},"previous":{"cart":{"configmap.flags.search":"off"}}}`},
		{testDeployment, "replicas: 4", "replicas: 0", `{"set":{"replicas":0},"previous":{"cart":{"replicas":4}}}`},
		{testDeployment, "1500m", "500m", `{"multiply":{"autoscaler.target_cpu":3,"cpu_cost":3}}`},
		{testDeployment, testDeployment, "", `{"set":{"autoscaler.enabled":false,"replicas":0}}`},
		{testAutoscaler, "Utilization: 50", "Utilization: 70", `{"multiply":{"assumed_cpu_cores":1,"autoscaler.target_cpu":1.4}}`},
		{testAutoscaler, "maxReplicas: 10", "maxReplicas: 20\n  minReplicas: 2", `{"set":{"autoscaler.max_hosts":20,"autoscaler.min_hosts":2},"previous":{"cart":{"autoscaler.max_hosts":10,"autoscaler.min_hosts":1}}}`},
	} {
		testsupport.AssertEqual(t, test.to, diffTexts(t, test.text, strings.Replace(test.text, test.from, test.to, 1), ""), test.expected)
	}
}

func TestInverseDiffStatesTheResourcesThatItRestores(t *testing.T) {
	const original = testDeployment + testAutoscaler
	diffPrevious := func(oldText, newText string) spec.Settings {
		return testsupport.RequireValue(computeDiff(t, oldText, newText, "")).Previous["cart"]
	}
	for from, to := range map[string]string{"limits: {cpu: 500m}": "limits: {cpu: 100m}", "1Gi": "3Gi", "Utilization: 50": "Utilization: 70"} {
		edited := strings.Replace(original, from, to, 1)
		forward, inverse := diffPrevious(original, edited), diffPrevious(edited, original)
		testsupport.AssertEqual(t, "resources after the inverse of "+to, inverse[spec.NewResourcesKey], forward[spec.OldResourcesKey])
		testsupport.AssertEqual(t, "the resources differ after "+to, forward[spec.NewResourcesKey] != forward[spec.OldResourcesKey], true)
	}
}

func TestDiffOfApplicationFilesKeepsValuesAsWritten(t *testing.T) {
	actual := diffTexts(t, testApplication, "db: {pool: 10, ratio: 1.10, replica: {}}\norigins: [a, b]\nrequest_timeout: 1500ms", "cart")
	testsupport.AssertEqual(t, "change", actual,
		`{"set":{"db.ratio":1.10,"db.replica":{},"origins":["a","b"],"request_timeout":"1500ms"},"unset":["legacy"],"from_file":true,`+
			`"previous":{"cart":{"db.ratio":1.0,"legacy":true,"origins":["a"],"request_timeout":"2s"}}}`)
}

func TestDiffNamesWhatAChangeCannotHold(t *testing.T) {
	twoWorkloads := testDeployment + "---" + strings.ReplaceAll(testDeployment, "cart", "web")
	for _, test := range []struct{ oldText, newText, service, expected string }{
		{testApplication, "a: 1", "", "pass --service"},
		{"a: 1", "a: !Ref b", "cart", "the new value of a is null, has a YAML tag"},
		{"a: 1", "a: [010]", "cart", "not in plain decimal form"},
		{"a: 1", "request_timeout: 30", "cart", "not a duration with a unit"},
		{"a: 1", "max-retries: 3", "cart", "another spelling"},
		{"a: 1", "{a.b: 1, a: {b: 2}}", "cart", "a.b appears twice"},
		{"a: 1", "a=2", "cart", "one YAML or JSON document"},
		{testDeployment, strings.Replace(testDeployment, "Deployment", "deployment", 1), "", `its new kind "deployment" is not one of`},
		{testDeployment, strings.Replace(testDeployment, "apiVersion", "apiversion", 1), "", "document 1 lacks apiVersion or kind"},
		{"", testDeployment, "", `workload "cart": it is new`},
		{testDeployment, strings.Replace(testDeployment, "1Gi", "1GB", 1), "", `limits.memory is "1GB"`},
		{twoWorkloads, strings.ReplaceAll(twoWorkloads, "1.9", "2"), "cart", `the workloads ["cart" "web"] differ`},
	} {
		if actual := diffTexts(t, test.oldText, test.newText, test.service); !strings.Contains(actual, test.expected) {
			t.Errorf("got %q; expected an error with %q", actual, test.expected)
		}
	}
}
