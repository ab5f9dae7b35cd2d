package manifest

import (
	"strings"
	"testing"
)

// editCase replaces the first from in text with to. expected names the fields that need an approval.
type editCase struct{ text, from, to, expected string }

func assertEditsNeedApprovals(t *testing.T, cases []editCase) {
	t.Helper()
	for _, test := range cases {
		assertUnmodelledFields(t, test.text, strings.Replace(test.text, test.from, test.to, 1), test.expected)
	}
}

// formatPods returns a complete Deployment. Each argument is a list of fields, which may be empty.
func formatPods(labels, podFields, containerFields string) string {
	return formatObject("apps/v1", "Deployment", "selector: {}, template: {metadata: {labels: {"+labels+"}}, spec: {containers: [{name: cart, "+
		containerFields+"}], "+podFields+"}}") + "\n---\n"
}

func TestLabelThatMayIdentifyPodsNeedsAnApproval(t *testing.T) {
	text := formatPods("tier: front, app.kubernetes.io/version: v1, team: a, shard: s1, git-sha: c1", "", "")
	assertEditsNeedApprovals(t, []editCase{
		{text, "front", "back", "pod.metadata.labels.tier"},
		{text, "tier: front, ", "", "pod.metadata.labels.tier"},
		{text, "s1", "s2", "pod.metadata.labels.shard"},
		{text, "c1", "c2", ""},
		{text + formatObject("projectcalico.org/v3", "NetworkPolicy", `selector: "team == 'a'"`), "team: a", "team: b", "pod.metadata.labels.team"},
		{text, "version: v1", "version: v2", ""},
		{text, "team: a", "team: b, zone: c", ""},
		{"{replicaCount: 2, podLabels: {tier: front}}", "front", "back", "podLabels.tier"},
	})
}

func TestConfigDataThatOthersNeedIsNotCovered(t *testing.T) {
	const config, secret = "{apiVersion: v1, kind: ConfigMap, metadata: {name: flags}, data: {first: a1, second: b1}}", "{apiVersion: v1, kind: Secret, metadata: {name: key}}"
	plain := formatPods("", "", "")
	referring := formatPods("", "", "env: [{name: A, valueFrom: {configMapKeyRef: {name: flags, key: first}}}]") + config
	assertEditsNeedApprovals(t, []editCase{
		{referring, "a1", "a2", ""},
		{referring, ", second: b1", "", ""},
		{referring, "first: a1, ", "", "configmap.flags.first"},
		{referring, "key: first", "key: second", ""},
		{referring, "key: first", "key: third", "the key third, which ConfigMap flags lacks"},
		{referring, "key: first", "key: third, optional: true", ""},
		{referring, "name: flags, key: first", "name: elsewhere, key: third", ""},
		{formatPods("", "volumes: [{name: a, configMap: {name: flags, items: [{key: first}]}}]", "") + config, "key: first", "key: third", "the key third, which ConfigMap flags lacks"},
		{strings.Replace(referring, "key: first", "key: first, optional: true", 1), "first: a1, ", "", ""},
		{formatPods("", "volumes: [{name: a, configMap: {name: flags, items: [{key: first}]}}]", "") + config, "first: a1, ", "", "configmap.flags.first"},
		{strings.Replace(referring, "data: {first", "immutable: true, data: {first", 1), "a1", "a2", "configmap.flags.first"},
		{strings.Replace(referring, "second", "first.yaml", 1), "a1", "a2", ""},
		{plain + secret, secret, "", ""},
		{formatPods("", "imagePullSecrets: [{name: key}]", "") + secret, secret, "", "the removed Secret key"},
		{plain + formatObject("networking.k8s.io/v1", "Ingress", "tls: [{secretName: key}]") + "\n---\n" + secret, secret, "", "the removed Secret key"},
		{formatObject("gateway.networking.k8s.io/v1", "Gateway", "listeners: [{tls: {certificateRefs: [{name: key}]}}]") + "\n---\n" + secret, secret, "", "the removed Secret key"},
		{formatObject("helm.toolkit.fluxcd.io/v2", "HelmRelease", "valuesFrom: [{kind: ConfigMap, name: flags}]") + "\n---\n" + config, "a1", "a2", "configmap.flags.first"},
		{strings.Replace(config, "flags", "flags, namespace: ingress-nginx", 1), "a1", "a2", "configmap.flags.first"},
		{testDeployment + "---\n" + strings.Replace(config, "flags", "flags, namespace: proxies", 1), "a1", "a2", "configmap.flags.first"},
	})
}

func TestObjectThatActsOnRunningPodsIsNotCovered(t *testing.T) {
	plain, rule := formatPods("", "", ""), formatObject("monitoring.coreos.com/v1", "PrometheusRule", "interval: 1m")
	scaled := plain + formatObject("keda.sh/v1alpha1", "ScaledObject", "scaleTargetRef: {name: cart}") + "\n---\n"
	const route = "{apiVersion: route.openshift.io/v1, kind: Route, metadata: {name: cart, labels: {shard: public}}}"
	const kustomization = "{apiVersion: kustomize.config.k8s.io/v1beta1, kind: Kustomization, configMapGenerator: [{name: first, literals: [A=1]}, {name: second}]}"
	autoscaled := plain + formatObject("autoscaling/v2", "HorizontalPodAutoscaler", "maxReplicas: 9, scaleTargetRef: {apiVersion: 'apps/v1', kind: Deployment, name: cart}")
	daemon := strings.NewReplacer("Deployment", "DaemonSet", "selector: {}", "updateStrategy: {rollingUpdate: {maxUnavailable: 5}}, selector: {}").Replace(plain)
	addScrapeAnnotation := strings.NewReplacer("labels: {}", "annotations: {prometheus.io/scrape: 'true'}").Replace
	assertEditsNeedApprovals(t, []editCase{
		{daemon, ": 5", ": 20", "the update strategy, which stops more pods together than a stage"},
		{daemon, ": 5", ": 2", ""},
		{daemon, ": 5", ": 10%", ""},
		{addScrapeAnnotation(plain), "'true'", "'false'", ""},
		{addScrapeAnnotation(scaled), "'true'", "'false'", "pod.metadata.annotations.prometheus.io/scrape"},
		{autoscaled, "'apps/v1'", "extensions/v1beta1", "hpa.scaleTargetRef.apiVersion"},
		{autoscaled, "'apps/v1'", "apps/v1beta2", ""},
		{route, "public", "internal", "route.cart.metadata.labels.shard"},
		{route, "public", "public, app: cart", ""},
		{kustomization, "A=1", "A=2", ""},
		{kustomization, ", {name: second}", "", "configMapGenerator"},
		{plain, plain, plain + formatObject("serving.knative.dev/v1", "Service", ""), "the new Service cart"},
		{plain, plain, plain + formatObject("v1", "Service", "externalIPs: [192.0.2.1]"), "the new Service cart"},
		{plain, plain, plain + "{apiVersion: v1, kind: ServiceAccount, metadata: {name: default}}", "the new ServiceAccount default"},
		{plain + rule, "1m", "9m", ""},
		{scaled + rule, "1m", "9m", "prometheusrule.cart.spec.interval"},
		{plain, "apps/v1", "apps/v1beta2", "apiVersion"},
		{strings.Replace(plain, "apps/v1", "apps/v1beta2", 1), "v1beta2", "v1", ""},
		{plain, "name: cart}", "name: cart, finalizers: [a]}", "metadata.finalizers"},
		{plain, "name: cart}", "name: cart, annotations: {kustomize.toolkit.fluxcd.io/force: enabled}}", "metadata.annotations.kustomize.toolkit.fluxcd.io/force"},
	})
}

func TestStatedDefaultIsNoEdit(t *testing.T) {
	service := formatObject("v1", "Service", "selector: {app: cart}, ports: [{port: 80}]")
	omitted := formatPods("", "", "ports: [{containerPort: 80}], readinessProbe: {httpGet: {port: 80}}") + service
	stated := formatPods("", "hostNetwork: false, dnsPolicy: ClusterFirst, restartPolicy: Always",
		"ports: [{containerPort: 80, protocol: TCP}], readinessProbe: {httpGet: {port: 80, scheme: HTTP}}") + strings.Replace(service, "80}]", "80, protocol: TCP}], type: ClusterIP", 1)
	assertDiffsContain(t, []diffCase{{omitted, stated, "null"}, {stated, omitted, "null"}})
	assertEditsNeedApprovals(t, []editCase{
		{stated, "hostNetwork: false", "hostNetwork: true", "pod.hostNetwork"},
		{stated, "TCP", "UDP", "ports"},
		{formatPods("", "initContainers: [{name: wait}]", ""), "name: wait", "name: wait, restartPolicy: Always", "pod.initContainers.wait.restartPolicy"},
	})
}

func TestStartupProbeThatRepeatsTheLivenessProbeIsCovered(t *testing.T) {
	text := formatPods("", "", "livenessProbe: {grpc: {port: 1}, initialDelaySeconds: 60}")
	assertEditsNeedApprovals(t, []editCase{
		{text, "liveness", "startupProbe: {grpc: {port: 1}, failureThreshold: 30}, liveness", ""},
		{text, "liveness", "startupProbe: {grpc: {port: 2}, failureThreshold: 30}, liveness", "startupProbe.grpc.port"},
		{text, "liveness", "startupProbe: {grpc: {port: 1}, failureThreshold: 4}, liveness", "startupProbe.grpc.port"},
	})
}

func TestPatchEditsItsBase(t *testing.T) {
	patch := formatObject("apps/v1", "Deployment", "template: {spec: {containers: [{name: cart, resources: {limits: {cpu: 1}}}]}}")
	assertEditsNeedApprovals(t, []editCase{
		{patch, "resources:", "readinessProbe: null, resources:", "readinessProbe.$patch"},
		{patch, "template:", "replicas: null, template:", "spec.replicas.$patch"},
		{patch, "containers:", "tolerations: [], containers:", "pod.tolerations"},
		{patch, "containers:", "hostNetwork: false, containers:", "pod.hostNetwork"},
		{patch, "{cpu: 1}", "{}", "resources.limits.cpu, for which a patch leaves that of its base"},
		{"spec: {replicas: 6}", "6", "1", "spec.replicas"},
	})
}

func TestUntranslatedWorkloadHasItsUpdateStrategy(t *testing.T) {
	const values = "{web: {replicas: 6, strategy: {type: Recreate}, image: w1}, jobs: {replicas: 1, strategy: {type: Recreate}, image: j1}}"
	assertEditsNeedApprovals(t, []editCase{
		{values, "w1", "w2", strategyName},
		{values, "j1", "j2", ""},
		{formatObject("apps.openshift.io/v1", "DeploymentConfig", "replicas: 6, strategy: {type: Recreate}, template: {spec: {containers: [{name: a, image: w1}]}}"), "w1", "w2", strategyName},
	})
}
