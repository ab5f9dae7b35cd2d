package manifest

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

const reviewedDeployment = `{apiVersion: apps/v1, kind: Deployment, metadata: {name: cart}, spec: {replicas: 4, selector: {matchLabels: {app: cart}},
  template: {metadata: {labels: {app: cart, version: v1}}, spec: {containers: [{name: cart, image: "cart:1", envFrom: [{configMapRef: {name: flags}}]}]}}}}`

// convertToJSON returns a sequence of JSON documents for YAML ones.
func convertToJSON(texts ...string) (converted string) {
	for _, document := range testsupport.RequireValue(spec.ParseValues("", []byte(strings.Join(texts, "\n---\n")))) {
		converted += string(testsupport.RequireValue(json.Marshal(document)))
	}
	return converted
}

// newFleet takes the namespace of each service.
func newFleet(t *testing.T, namespaces map[string]string) *snapshot.Fleet {
	description := snapshottest.Fleet{ConfigYAML: "imported:\n"}
	for name, namespace := range namespaces {
		description.Services = append(description.Services, snapshottest.Service{Name: name, HostCount: 4, CPU: 0.3})
		description.ConfigYAML += fmt.Sprintf("  %s: {pod.namespace: %s}\n", name, namespace)
	}
	return &snapshottest.New(t, description).Fleet
}

func TestWorkloadIsTheServiceOfItsNamespace(t *testing.T) {
	for _, test := range []struct {
		services            map[string]string
		namespace, expected string
	}{
		{map[string]string{"cart": "shop"}, "", "cart: image"},
		{map[string]string{"cart": "shop"}, "shop", "cart: image"},
		{map[string]string{"cart": "shop"}, "staging", "cart.staging: pod.workload_change"},
		{map[string]string{"cart.shop": "shop"}, "", "cart.shop: image"},
		{map[string]string{"cart.shop": "shop", "cart.blog": "blog"}, "blog", "cart.blog: image"},
		{map[string]string{"cart.shop": "shop", "cart.blog": "blog"}, "", "state its namespace"},
		{map[string]string{"deployment.cart": "shop", "cart": "shop"}, "shop", "deployment.cart: image"},
		{map[string]string{"web": "shop"}, "", "cart: pod.workload_change"},
	} {
		base := strings.Replace(reviewedDeployment, "{name: cart}", "{name: cart, namespace: '"+test.namespace+"'}", 1)
		change, _, err := ReviewObjects(convertToJSON(base), convertToJSON(strings.Replace(base, "cart:1", "cart:2", 1)), nil, nil, newFleet(t, test.services))
		if err == nil && change.Name != test.expected || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%+v gives %+v, %v", test, change, err)
		}
	}
}

func TestNoPublicValueOfAReviewDependsOnASecret(t *testing.T) {
	fleet := newFleet(t, map[string]string{"web": "shop"})
	const configMap = "{apiVersion: v1, kind: ConfigMap, metadata: {name: web}, data: {config: a, config.xml: '<password>CHANGEME</password>'}}"
	withPassword := strings.Replace(reviewedDeployment, "image: ", "env: [{name: DB_PASSWORD, value: CHANGEME}], image: ", 1)
	web := strings.ReplaceAll(reviewedDeployment, "cart", "web")
	for _, test := range []struct{ base, head []string }{
		{nil, []string{withPassword}},
		{[]string{web, strings.NewReplacer("config: a", "config: b", "CHANGEME", "old").Replace(configMap)}, []string{web, configMap}},
	} {
		var digests, publicEdits []string
		for _, password := range []string{"summer", "winter"} {
			head := strings.ReplaceAll(convertToJSON(test.head...), "CHANGEME", password)
			change, _, err := ReviewObjects(convertToJSON(test.base...), head, nil, nil, fleet)
			testsupport.RequireNoError(t, err)
			digests, publicEdits = append(digests, change.Digest()), append(publicEdits, fmt.Sprint(fleet.Config.RedactChange(change).GetEdit(change.Services.Names[0], "")))
		}
		if digests[0] == digests[1] || publicEdits[0] != publicEdits[1] {
			t.Errorf("two passwords give the digests %q and the public edits %q; expected only the first to differ", digests, publicEdits)
		}
	}
}

func TestBindingCoversOnlyTheReviewedEdit(t *testing.T) {
	head := strings.Replace(reviewedDeployment, "cart:1", "cart:2", 1)
	_, bindings, err := ReviewObjects(convertToJSON(reviewedDeployment), convertToJSON(head), nil, nil, newFleet(t, map[string]string{"cart": "shop"}))
	testsupport.RequireNoError(t, err)
	// Each case alters the cluster's old object, its new one, or both.
	for _, test := range []struct {
		oldText, newText               string
		altersOld, altersNew, expected bool
	}{
		{"", "", false, false, true},
		{"namespace: shop", "namespace: staging", true, true, false},
		{"replicas: 4", "replicas: 9", true, true, true},
		{"replicas: 4", "replicas: 9", true, false, false},
		{"replicas: 4", "replicas: 9", false, true, false},
		{"cart:1", "cart:0", true, false, false},
		{"containers:", "priorityClassName: high, containers:", true, true, true},
		{"containers:", "priorityClassName: high, containers:", false, true, false},
		{"containers:", "automountServiceAccountToken: false, containers:", false, true, false},
		{"containers:", "terminationGracePeriodSeconds: 0, containers:", false, true, false},
		{"containers:", "fieldOfALaterRelease: 1, containers:", false, true, false},
		{"containers:", "terminationGracePeriodSeconds: 30, hostPID: false, containers:", false, true, true},
		{"envFrom:", "imagePullPolicy: Always, envFrom:", true, true, true},
		{"envFrom:", "imagePullPolicy: Always, envFrom:", false, true, false},
		{"namespace: shop", "namespace: shop, annotations: {note: a}", false, true, true},
		{"namespace: shop", "namespace: shop, annotations: {keel.sh/policy: all}", false, true, false},
	} {
		parse := func(text string, isAltered bool) *Object {
			if text = strings.Replace(text, "{name: cart}", "{name: cart, namespace: shop}", 1); isAltered {
				text = strings.Replace(text, test.oldText, test.newText, 1)
			}
			return testsupport.RequireValue(ParseObject(convertToJSON(text)))
		}
		edit := CompareObjects(parse(reviewedDeployment, test.altersOld), parse(head, test.altersNew))
		testsupport.AssertEqual(t, fmt.Sprintf("%+v", test), bindings[0].Covers(&edit, nil), test.expected)
	}
}

func TestFurtherObjectsDoNotHideAnEdit(t *testing.T) {
	fleet := newFleet(t, map[string]string{"cart": "shop", "idle": "shop"})
	review := func(base, head []string) (*spec.Change, []Binding, error) {
		return ReviewObjects(convertToJSON(base...), convertToJSON(head...), nil, nil, fleet)
	}
	withCount := func(text, count string) string { return strings.Replace(text, "replicas: 4", "replicas: "+count, 1) }
	namespaced := strings.Replace(reviewedDeployment, "{name: cart}", "{name: cart, namespace: shop}", 1)
	if _, _, err := review([]string{reviewedDeployment, namespaced}, []string{withCount(reviewedDeployment, "1"), withCount(namespaced, "5")}); err == nil {
		t.Error("two edits of one service are merged")
	}
	const rollout = "{apiVersion: argoproj.io/v1alpha1, kind: Rollout, metadata: {name: idle}, spec: {workloadRef: {name: cart}}}"
	change, _, err := review([]string{reviewedDeployment, rollout}, []string{withCount(reviewedDeployment, "1"), rollout})
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "services beside a Rollout", change.Services.Names, []string{"cart"})

	formatAutoscaler := func(target string, maximum int) string {
		return fmt.Sprintf("{apiVersion: autoscaling/v2, kind: HorizontalPodAutoscaler, metadata: {name: a, namespace: shop}, spec: {scaleTargetRef: {name: %s}, maxReplicas: %d}}", target, maximum)
	}
	_, bindings, err := review([]string{formatAutoscaler("idle", 9)}, []string{formatAutoscaler("idle", 1)})
	testsupport.RequireNoError(t, err)
	for _, target := range []string{"idle", "cart"} {
		parse := func(maximum int) *Object {
			return testsupport.RequireValue(ParseObject(convertToJSON(formatAutoscaler(target, maximum))))
		}
		testsupport.AssertEqual(t, "covers the autoscaler of "+target, bindings[0].Covers(new(CompareObjects(parse(9), parse(1))), nil), target == "idle")
	}
}

func TestObjectBelongsToTheServiceOfItsName(t *testing.T) {
	const release = "{apiVersion: helm.toolkit.fluxcd.io/v2, kind: HelmRelease, metadata: {name: search}, spec: {values: {image: {tag: a}}}}"
	for _, context := range []string{"", reviewedDeployment} {
		change, _, err := ReviewObjects(convertToJSON(context, release), convertToJSON(context, strings.Replace(release, "tag: a", "tag: b", 1)), nil, nil,
			newFleet(t, map[string]string{"cart": "shop", "search": "shop"}))
		testsupport.RequireNoError(t, err)
		testsupport.AssertEqual(t, "name", change.Name, "search: helmrelease.search.spec.values.image.tag")
	}
}

func TestSelectionHasTheContextOfAnEditAndNoOtherWorkload(t *testing.T) {
	const flags = "{apiVersion: v1, kind: ConfigMap, metadata: {name: flags}, data: {search: a}}"
	other := strings.NewReplacer("cart", "blog", "flags", "other", "version", "build").Replace(reviewedDeployment)
	context := Rendering{Source: "context", Objects: convertToJSON(reviewedDeployment, other,
		formatObject("v1", "ResourceQuota", "hard: {pods: 9}"), formatObject("autoscaling/v2", "HorizontalPodAutoscaler", "scaleTargetRef: {name: cart}, maxReplicas: 9"),
		"{apiVersion: v1, kind: Service, metadata: {name: blog}, spec: {selector: {app: blog}}}",
		"{apiVersion: v1, kind: Service, metadata: {name: pinned}, spec: {selector: {version: v1}}}",
		"{apiVersion: v1, kind: Secret, metadata: {name: unused}, data: {a: b}}")}
	selection := testsupport.RequireValue(SelectObjects([]Rendering{context, {Source: "flags", Objects: convertToJSON(flags)}},
		[]Rendering{context, {Source: "flags", Objects: convertToJSON(strings.Replace(flags, "search: a", "search: b", 1))}}))
	var names []string
	for _, selected := range testsupport.RequireValue(decodeJSONObjects("", selection.Head)) {
		names = append(names, selected.formatName())
	}
	slices.Sort(names)
	testsupport.AssertEqual(t, "objects", names, []string{"ConfigMap flags", "Deployment cart", "HorizontalPodAutoscaler cart", "ResourceQuota cart", "Service pinned"})
	testsupport.AssertEqual(t, "changed", selection.ChangedObjects, []string{"ConfigMap flags"})
}

func TestUnreadMetadataNeedsNoEnvelope(t *testing.T) {
	withContainerField := func(field string) string {
		return strings.Replace(reviewedDeployment, "envFrom:", field+", envFrom:", 1)
	}
	for text, expected := range map[string]string{
		reviewedDeployment: spec.InertMetadataPrefix + "labels.version",
		strings.Replace(reviewedDeployment, "app: cart, version: v1}", "app: cart}, annotations: {example.com/commit: v1}", 1): spec.InertMetadataPrefix + "annotations.example.com/commit",
		strings.Replace(reviewedDeployment, "app: cart, version: v1}", "app: cart}, annotations: {checksum/secret: v1}", 1):    "pod.metadata.annotations.checksum/secret",
		strings.Replace(reviewedDeployment, "app: cart, version: v1}", "app: cart}, annotations: {mode: v1}", 1):               "pod.metadata.annotations.mode",
		withContainerField(`env: [{name: A, valueFrom: {fieldRef: {fieldPath: "metadata.labels['version']"}}}]`):               "pod.metadata.labels.version",
		withContainerField(`env: [{name: A, valueFrom: {fieldRef: {fieldPath: "metadata.labels['app']"}}}]`):                   spec.InertMetadataPrefix + "labels.version",
		strings.Replace(reviewedDeployment, "matchLabels: {app: cart}", "matchLabels: {version: v0}", 1) + "\n---\n" +
			"{apiVersion: v1, kind: Service, metadata: {name: cart}, spec: {selector: {version: v2}}}": "pod.metadata.labels.version",
	} {
		change := testsupport.RequireValue(computeDiff(t, text, strings.Replace(text, ": v1}", ": v2}", 1), ""))
		testsupport.AssertEqual(t, "first key", change.ListKeys()[0], expected)
		testsupport.AssertEqual(t, "has an envelope", len(new(spec.FleetConfig).ListOpaqueKeys(change)) > 0, !strings.HasPrefix(expected, spec.InertMetadataPrefix))
	}
}

func BenchmarkParseObject(b *testing.B) {
	const stored = `{apiVersion: apps/v1, kind: Deployment, metadata: {name: cart, namespace: shop, annotations: {deployment.kubernetes.io/revision: "1"},
  managedFields: [{manager: kubectl, fieldsV1: {"f:spec": {"f:replicas": {}, "f:selector": {}, "f:template": {"f:metadata": {"f:labels": {"f:app": {}}}}}}}]},
  spec: {progressDeadlineSeconds: 600, replicas: 4, revisionHistoryLimit: 10, selector: {matchLabels: {app: cart}},
  strategy: {type: RollingUpdate, rollingUpdate: {maxSurge: 25%, maxUnavailable: 25%}}, template: {metadata: {labels: {app: cart}}, spec: {
  dnsPolicy: ClusterFirst, restartPolicy: Always, schedulerName: default-scheduler, securityContext: {}, terminationGracePeriodSeconds: 30,
  containers: [{name: cart, image: "cart:1", imagePullPolicy: IfNotPresent, resources: {limits: {cpu: "1", memory: 1Gi}},
  terminationMessagePath: /dev/termination-log, terminationMessagePolicy: File,
  livenessProbe: &probe {failureThreshold: 3, httpGet: {path: /, port: 80, scheme: HTTP}, periodSeconds: 10, successThreshold: 1, timeoutSeconds: 1}, readinessProbe: *probe}]}}}}`
	text := convertToJSON(stored)
	for b.Loop() {
		testsupport.RequireValue(ParseObject(text))
	}
}

// BenchmarkWideReview edits the image of each of 1,000 workloads, which have a ConfigMap and a Service.
func BenchmarkWideReview(b *testing.B) {
	var base string
	fleet := &snapshot.Fleet{}
	for index := range 1000 {
		name := fmt.Sprintf("cart-%04d", index)
		fleet.Services = append(fleet.Services, snapshot.Service{Name: name})
		base += strings.NewReplacer("cart", name, "flags", name+"-flags").Replace(convertToJSON(reviewedDeployment,
			"{apiVersion: v1, kind: ConfigMap, metadata: {name: flags}, data: {a: b}}", formatObject("v1", "Service", "selector: {app: cart}")))
	}
	head := strings.NewReplacer(`:1"`, `:2"`, `"version":"v1"`, `"version":"v2"`).Replace(base)
	for b.Loop() {
		selection := testsupport.RequireValue(SelectObjects([]Rendering{{Source: "all", Objects: base}}, []Rendering{{Source: "all", Objects: head}}))
		_, _, err := ReviewObjects(selection.Base, selection.Head, nil, nil, fleet)
		testsupport.RequireNoError(b, err)
	}
}

func TestGuessedOwnerAndUsedSecretNeedAnApproval(t *testing.T) {
	const (
		application = "{apiVersion: argoproj.io/v1alpha1, kind: Application, metadata: {name: search, namespace: argocd}, spec: {source: {helm: {valuesObject: {image: {tag: old}}}}}}"
		job         = `{apiVersion: batch/v1, kind: Job, metadata: {name: a}, spec: {template: {spec: {containers: [{name: a, image: "cart:1", args: [old]}]}}}}`
		account     = "{apiVersion: v1, kind: ServiceAccount, metadata: {name: a}, imagePullSecrets: [{name: cart}]}"
	)
	for _, test := range []struct {
		base, head    string
		needsApproval bool
	}{
		{application, strings.Replace(application, "old", "new", 1), true},
		{job, strings.Replace(job, "old", "new", 1), false},
		{strings.Replace(job, "cart:1", "other:1", 1), strings.Replace(job, "cart:1", "other:2", 1), true},
		{account + "\n---\n{apiVersion: v1, kind: Secret, metadata: {name: cart}, data: {a: b}}", account, true},
	} {
		change, _, err := ReviewObjects(convertToJSON(reviewedDeployment, test.base), convertToJSON(reviewedDeployment, test.head), nil, nil, newFleet(t, map[string]string{"cart": "shop"}))
		testsupport.RequireNoError(t, err)
		testsupport.AssertEqual(t, "approval of "+test.head, slices.Contains(change.ListKeys(), spec.UnmodelledFieldsKey), test.needsApproval)
	}
}

func TestEditThatNoKeyCanHoldNeedsAnApproval(t *testing.T) {
	base := strings.Replace(reviewedDeployment, "version: v1", "tier: a, tier.example/b: c", 1)
	change, bindings, err := ReviewObjects(convertToJSON(base), convertToJSON(strings.Replace(base, "tier: a", "tier: b", 1)), nil, nil, newFleet(t, map[string]string{"cart": "shop"}))
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "events", change.ListWorkloadChanges(), map[string]string{"cart": spec.WorkloadUnreviewed})
	testsupport.AssertEqual(t, "binding count", len(bindings), 1)
}
