package manifest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

const (
	strategyName = "the update strategy, which stops more pods together than a stage"
	// sizedDeployment has a label, a volume and a probe of each kind that the list of covered fields distinguishes.
	sizedDeployment = `
apiVersion: apps/v1
kind: Deployment
metadata: {name: cart, labels: {team: a}}
spec:
  replicas: 8
  revisionHistoryLimit: 3
  selector: {matchLabels: {app: cart}}
  template:
    metadata: {labels: {app: cart, track: stable, release: r1}, annotations: {checksum/config: c1, karpenter.sh/do-not-disrupt: "true"}}
    spec:
      serviceAccountName: reader
      initContainers: [{name: migrate, image: "migrate:1", resources: {limits: {memory: 64Mi}}}]
      containers:
      - name: cart
        image: cart:1
        args: [--fast]
        env: [{name: POOL, value: "10"}]
        ports: [{containerPort: "${PORT}"}]
        resources: {requests: {cpu: 250m, memory: 1Gi}, limits: {cpu: 1}}
        readinessProbe: {httpGet: {path: /ready}, timeoutSeconds: 5}
        volumeMounts: [{name: config, mountPath: /etc/cart}, {name: data, mountPath: /data}]
      volumes: [{name: config, configMap: {name: cart-a1}}, {name: data, persistentVolumeClaim: {claimName: first}}]
---
{apiVersion: v1, kind: Service, metadata: {name: cart}, spec: {selector: {track: stable}}}
---
{apiVersion: v1, kind: ConfigMap, metadata: {name: cart-a1}, data: {mode: slow}}
---
`
)

func TestOnlyListedFieldsOfAWorkloadAreCovered(t *testing.T) {
	for _, test := range []struct{ from, to, expected string }{
		{"cart:1", "cart:2", ""}, {"migrate:1", "migrate:2", ""}, {"--fast", "--slow", ""}, {`"10"`, `"20"`, ""}, {"slow", "safe", ""},
		{"cart-a1", "cart-b2", ""}, {"/etc/cart", "/etc/app", ""}, {"r1", "r2", ""}, {"c1", "c2", ""}, {"Limit: 3", "Limit: 1", ""},
		{"timeoutSeconds: 5", "timeoutSeconds: 9", ""}, {"64Mi", "128Mi", ""}, {"memory: 1Gi", "memory: 512Mi", ""},
		{"timeoutSeconds: 5", "timeoutSeconds: 1", "readinessProbe.timeoutSeconds"},
		{"/ready", "/deep", "readinessProbe.httpGet.path"},
		{"64Mi", "32Mi", "pod.initContainers.migrate.resources.limits.memory"},
		{"64Mi}}", "64Mi}}, ports: [{containerPort: 1, hostPort: 1}]", "pod.initContainers.migrate.ports"},
		{"limits: {cpu: 1", "limits: {ephemeral-storage: 1Mi, cpu: 1", "resources.limits.ephemeral-storage"},
		{"image: cart:1", "image: cart:2\n        securityContext: {privileged: null}", ""},
		{"team: a}", "team: a}, annotations: {lb.example/balancer-name: b}", "metadata.annotations.lb.example/balancer-name"},
		{"reader", "writer", "pod.serviceAccountName"},
		{"serviceAccountName:", "futureField: 1\n      serviceAccountName:", "pod.futureField"},
		{"first", "second", "pod.volumes.data.persistentVolumeClaim.claimName"},
		{"/data", "/other", "volumeMounts.data.mountPath"},
		{"track: stable,", "track: canary,", "pod.metadata.labels.track"},
		{`"true"`, `"false"`, "pod.metadata.annotations.karpenter.sh/do-not-disrupt"},
		{"team: a}", "team: a}, annotations: {downscaler/uptime: never}", "metadata.annotations.downscaler/uptime"},
		{"{name: cart-a1}, data", "{name: cart-b2}, data", "the removed ConfigMap cart-a1"},
		{"replicas: 8", "replicas: 8\n  paused: true", "spec.paused"},
	} {
		assertUnmodelledFields(t, sizedDeployment, strings.ReplaceAll(sizedDeployment, test.from, test.to), test.expected)
	}
}

func TestUnchangedContextDecidesWhatAnEditMeans(t *testing.T) {
	verticalAutoscaler := formatObject("autoscaling.k8s.io/v1", "VerticalPodAutoscaler", "targetRef: {name: cart}")
	formatLimitRange := func(fields string) string {
		return formatObject("v1", "LimitRange", "limits: [{type: Container, "+fields+"}]")
	}
	setField := func(field string) string {
		return strings.Replace(sizedDeployment, "revisionHistoryLimit: 3", field, 1)
	}
	autoscaled := sizedDeployment + formatObject("autoscaling/v1", "HorizontalPodAutoscaler", "scaleTargetRef: {name: cart}, maxReplicas: 20")
	for _, test := range []struct{ text, from, to, expected string }{
		{sizedDeployment + verticalAutoscaler, "250m", "1", "resources under VerticalPodAutoscaler cart"},
		{sizedDeployment + verticalAutoscaler, "cart:1", "cart:2", ""},
		{sizedDeployment + strings.Replace(verticalAutoscaler, "Ref: {name: cart", "Ref: {name: web", 1), "250m", "1", ""},
		{sizedDeployment + formatLimitRange("default: {cpu: 100m}"), ", limits: {cpu: 1}", "", "resources under LimitRange cart"},
		{sizedDeployment + formatLimitRange("default: {cpu: 100m}, max: {cpu: 2}"), "cpu: 1}", "cpu: 2}", ""},
		{sizedDeployment + formatLimitRange("max: {cpu: 2}"), "cpu: 1}", "cpu: 3}", "resources under LimitRange cart"},
		{sizedDeployment + formatObject("v1", "ResourceQuota", "hard: {pods: 9}"), "replicas: 8", "replicas: 12", "resources under ResourceQuota cart"},
		{setField("strategy: {type: Recreate}"), "cart:1", "cart:2", strategyName},
		{setField("strategy: {type: Recreate}"), "replicas: 8", "replicas: 9", ""},
		{setField("strategy: {rollingUpdate: {maxUnavailable: 50%}}"), "cart:1", "cart:2", strategyName},
		{setField("strategy: {rollingUpdate: {maxUnavailable: 2}}"), "cart:1", "cart:2", ""},
		{setField("strategy: {rollingUpdate: {maxUnavailable: 2}}"), "able: 2", "able: 3", strategyName},
		{strings.Replace(setField("strategy: {rollingUpdate: {maxUnavailable: 1}}"), "replicas: 8", "", 1), "able: 1", "able: 9", strategyName},
		{sizedDeployment + "{apiVersion: v1, kind: ConfigMap, metadata: {name: coredns, namespace: kube-system}, data: {ttl: t30}}", "t30", "t0", "configmap.coredns.ttl"},
		{setField("paused: true"), "cpu: 1}", "cpu: 2}", "resources of a paused, partitioned or manual update"},
		{autoscaled, "replicas: 8", "", "spec.replicas"},
	} {
		assertUnmodelledFields(t, test.text, strings.Replace(test.text, test.from, test.to, 1), test.expected)
	}
	assertUnmodelledFields(t, sizedDeployment, strings.Replace(autoscaled, "replicas: 8", "", 1), "spec.replicas")
	assertDiffsContain(t, []diffCase{
		{autoscaled, strings.Replace(autoscaled, "cart:1", "cart:2", 1), `"pod.applied_replicas":8`},
		{sizedDeployment, strings.Replace(sizedDeployment, "250m", "16", 1), `"pod.cpu_request":16`},
		{sizedDeployment, strings.Replace(sizedDeployment, "64Mi", "2Gi", 1), `"pod.memory_request":2147483648`},
		{sizedDeployment, strings.Replace(sizedDeployment, "250m", "-1", 1), "resources.requests.cpu is negative"},
		{sizedDeployment, strings.Replace(sizedDeployment, "250m", "1e-2000000000", 1), `requests.cpu is "1e-2000000000"`},
		{sizedDeployment, strings.Replace(sizedDeployment, "250m", "'1e2000000000'", 1), `requests.cpu is "1e2000000000"`},
	})
}

func writeDirectory(t *testing.T, texts ...string) string {
	directory := t.TempDir()
	for index, text := range texts {
		testsupport.RequireNoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index, ".yaml")), []byte(text), 0o600))
	}
	return directory
}

func TestEditGoesToTheCopyThatRunsThePods(t *testing.T) {
	for controller, expected := range map[string]string{
		formatObject("flagger.app/v1beta1", "Canary", "targetRef: {name: cart}"):                                       "cart-primary",
		"{apiVersion: argoproj.io/v1alpha1, kind: Rollout, metadata: {name: live}, spec: {workloadRef: {name: cart}}}": "live",
	} {
		text := sizedDeployment + controller
		for _, service := range []string{"", "cart"} {
			change := testsupport.RequireValue(computeDiff(t, text, strings.Replace(text, "cpu: 1}", "cpu: 500m}", 1), service))
			testsupport.AssertEqual(t, "cpu_cost of "+expected, change.GetEdit(expected, "").Multiply[cpuCostKey], 2*spec.One)
		}
		workloads := testsupport.RequireValue(LoadWorkloads(writeDirectory(t, text)))
		testsupport.AssertEqual(t, "main container of "+expected, workloads[WorkloadID{Name: expected}].Pod.Containers[0].Name, "cart")
	}
}

func TestLoadedWorkloadHasItsContext(t *testing.T) {
	workload := testsupport.RequireValue(LoadWorkloads(writeDirectory(t, testDeployment, strings.Replace(testAutoscaler, "name: cpu", "name: memory", 1),
		formatObject("autoscaling.k8s.io/v1", "VerticalPodAutoscaler", "targetRef: {name: cart}"))))[WorkloadID{"shop", "cart"}]
	settings := workload.Settings
	testsupport.AssertEqual(t, "keys", [3]spec.Value{settings[spec.ResizedKey], settings[spec.MemoryTargetKey], settings[spec.ManifestReplicasKey]}, [3]spec.Value{"true", "true", "4"})
}

func TestLoadedWorkloadHasThePoliciesOfOtherFiles(t *testing.T) {
	keys := []string{spec.SelectedLabelsKey, spec.QuotaKey, spec.DefaultedKey, spec.BoundedKey, spec.BulkUpdateKey}
	for text, expected := range map[string]string{
		sizedDeployment: "track,,,,",
		sizedDeployment + formatObject("networking.istio.io/v1", "DestinationRule", "subsets: [{labels: {release: r1}}, {labels: {app: web}}]"): "release track,,,,",
		sizedDeployment + formatObject("v1", "ResourceQuota", "hard: {limits.memory: 9Gi}"):                                                     "track,true,,,",
		sizedDeployment + formatObject("v1", "LimitRange", "limits: [{type: Container, default: {cpu: 1}}]"):                                    "track,,true,,",
		sizedDeployment + formatObject("v1", "LimitRange", "limits: [{type: Pod, max: {cpu: 1}}]"):                                              "track,,true,true,",
		sizedDeployment + formatObject("v1", "LimitRange", "limits: [{type: PersistentVolumeClaim, max: {storage: 1Gi}}]"):                      "track,,,,",
		strings.Replace(sizedDeployment, "revisionHistoryLimit: 3", "strategy: {type: Recreate}", 1):                                            "track,,,,true",
	} {
		var values []string
		for _, key := range keys {
			values = append(values, string(testsupport.RequireValue(LoadWorkloads(writeDirectory(t, text)))[WorkloadID{Name: "cart"}].Settings[key]))
		}
		testsupport.AssertEqual(t, fmt.Sprint(keys), strings.Join(values, ","), expected)
	}
}

func TestDirectoryWithAKustomizationIsRefused(t *testing.T) {
	directory := writeDirectory(t, testDeployment)
	const kustomization = "{apiVersion: kustomize.config.k8s.io/v1beta1, kind: Kustomization, configMapGenerator: [{name: cart, envs: [cart.env]}]}"
	testsupport.RequireNoError(t, os.WriteFile(filepath.Join(directory, "kustomization.yaml"), []byte(kustomization), 0o600))
	if _, err := DiffFiles(directory, directory, "", nil); err == nil || !strings.Contains(err.Error(), "kustomize build") {
		t.Errorf("the error is %v; expected one that names kustomize build", err)
	}
}

func TestDirectoriesAreComparedAsSets(t *testing.T) {
	store, nodePool := strings.ReplaceAll(testDeployment, "cart", "store"), "{apiVersion: karpenter.sh/v1, kind: NodePool, metadata: {name: all, namespace: other}, spec: {weight: 1}}"
	original := writeDirectory(t, testDeployment, store, nodePool)
	moved := testsupport.RequireValue(DiffFiles(original, writeDirectory(t, nodePool+"\n---"+store+"---"+testDeployment), "", nil))
	testsupport.AssertEqual(t, "change of moved objects", moved, nil)
	change := testsupport.RequireValue(DiffFiles(original, writeDirectory(t, strings.Replace(nodePool, "t: 1", "t: 2", 1), store, testDeployment), "", nil))
	for _, service := range []string{"cart", "store"} {
		testsupport.AssertEqual(t, service, change.GetEdit(service, "").Set[spec.UnmodelledFieldsKey], "nodepool.all.spec.weight")
	}
}

func TestChartValuesAreJudgedLikeManifests(t *testing.T) {
	const values = "{replicaCount: 6, image: {repository: web, tag: v1}, env: {POOL: p1}, podAnnotations: {a.example/owner: o1}, " +
		"config: {mode: m1}, worker: {env: e1, count: 3}, nodeSelector: {env: n1}}"
	for from, expected := range map[string]string{
		"v1": "", "p1": "", "o1": "", "m1": "", "6": "replicaCount", "3": "worker.count", "e1": "worker.env", "n1": "nodeSelector.env",
	} {
		edited := strings.Replace(values, from, "1", 1)
		assertUnmodelledFields(t, values, edited, expected)
		if expected != "" {
			expected = "helmrelease.cart.spec.values." + expected
		}
		assertUnmodelledFields(t, formatObject("helm.toolkit.fluxcd.io/v2", "HelmRelease", "values: "+values), formatObject("helm.toolkit.fluxcd.io/v2", "HelmRelease", "values: "+edited), expected)
	}
	const kustomization = "{apiVersion: kustomize.config.k8s.io/v1beta1, kind: Kustomization, replicas: [{name: web, count: 6}], images: [{name: web, newTag: r7}]}"
	assertUnmodelledFields(t, kustomization, strings.Replace(kustomization, "r7", "r8", 1), "")
	assertUnmodelledFields(t, kustomization, strings.Replace(kustomization, "6", "1", 1), ".replicas")
	assertUnmodelledFields(t, "{image: a, pool: {size: 6}}", "{image: b, pool: {size: 1}}", "")
}

func TestObjectThatExceedsTheLimitsOfAChangeIsADigest(t *testing.T) {
	schema := strings.Repeat("{properties: {a: ", 20) + "{type: integer}" + strings.Repeat("}}", 20)
	for _, versions := range []string{"[{name: v1, schema: " + schema + "}]", "[" + schema + "]"} {
		text := sizedDeployment + formatObject("apiextensions.k8s.io/v1", "CustomResourceDefinition", "versions: "+versions)
		assertDiffsContain(t, []diffCase{
			{text, strings.Replace(text, "replicas: 8", "replicas: 9", 1), `"set":{"replicas":9},`},
			{text, strings.Replace(text, "integer", "string", 1), `"customresourcedefinition.cart.sha256"`},
			{text, strings.Replace(text, "integer", "string", 1), `"pod.unmodelled_fields":"customresourcedefinition.cart.spec.versions`},
		})
	}
}

func TestInitContainerIsNeverTheMainOne(t *testing.T) {
	patch := formatObject("apps/v1", "Deployment", "template: {spec: {initContainers: [{name: wait}]}}")
	assertUnmodelledFields(t, patch, strings.Replace(patch, "wait", "poll", 1), "pod.initContainers.poll.name, pod.initContainers.wait.name")
}

func TestCommentedJSONIsCompared(t *testing.T) {
	assertDiffsContain(t, []diffCase{{"{\n// pool\n\"Pool\": {\"Size\": 10}}", "{\n// pool\n\"Pool\": {\"Size\": 20}}", `"set":{"Pool.Size":20}`}})
}
