package manifest

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

func formatObject(apiVersion, kind, fields string) string {
	return "{apiVersion: " + apiVersion + ", kind: " + kind + ", metadata: {name: cart}, spec: {" + fields + "}}"
}

func TestDiffNamesTheCapacityFieldsThatItCannotTranslate(t *testing.T) {
	const target, selector = "scaleTargetRef: {kind: Deployment, name: cart}, ", "selector: {matchLabels: {app: cart}}, "
	const template = "template: {spec: {containers: [{name: proxy, resources: {limits: {cpu: 60m}}}]}}"
	formatAutoscaler := func(fields string) string {
		return formatObject("autoscaling/v2", "HorizontalPodAutoscaler", target+"maxReplicas: 9, "+fields)
	}
	for text, expected := range map[string]string{
		formatAutoscaler("metrics: [{type: ContainerResource, containerResource: {name: cpu, target: {averageUtilization: 60}}}]"):  "hpa.metrics",
		formatAutoscaler("metrics: [{type: Resource, resource: {name: cpu, target: {type: AverageValue, averageValue: 60m}}}]"):     "hpa.metrics",
		formatAutoscaler("metrics: [{type: Resource, resource: {name: cpu, target: {type: Utilization, averageUtilization: 60}}}]"): "",
		formatAutoscaler("behavior: {scaleUp: {stabilizationWindowSeconds: 60}}"):                                                   "hpa.behavior.scaleUp.stabilizationWindowSeconds",
		formatAutoscaler("behavior: {scaleDown: {stabilizationWindowSeconds: 60}}"):                                                 "",
		formatObject("keda.sh/v1alpha1", "ScaledObject", target+"triggers: [{type: cpu, metadata: {value: '60'}}]"):                 "scaledobject.cart.spec.triggers",
		formatObject("apps/v1", "ReplicaSet", "replicas: 60"):                                                                       "replicaset.cart.spec.replicas",
		formatObject("apps.kruise.io/v1alpha1", "CloneSet", template):                                                               "cloneset.cart.spec.template.spec.containers.proxy.resources.limits.cpu",
		formatObject("apps.kruise.io/v1alpha1", "CloneSet", "template: {spec: {containers: [{name: app, image: 'app:60'}]}}"):       "",
		formatObject("helm.toolkit.fluxcd.io/v2", "HelmRelease", "values: {replicaCount: 60}"):                                      "helmrelease.cart.spec.values.replicaCount",
		formatObject("batch/v1", "Job", template):                                                                                   "job.cart.spec.template.spec.containers.proxy.resources.limits.cpu",
		formatObject("apps/v1", "Deployment", template):                                                                             "resources of proxy, which may be a sidecar in a patch",
		formatObject("apps/v1", "Deployment", selector+template):                                                                    "",
		formatObject("apps/v1", "Deployment", "replicas: 60"):                                                                       "",
	} {
		assertUnmodelledFields(t, text, strings.Replace(text, "60", "600", 1), expected)
	}
}

func TestArgoRolloutIsAWorkload(t *testing.T) {
	text := formatObject("argoproj.io/v1alpha1", "Rollout", "replicas: 12, template: {spec: {containers: [{name: app}]}}")
	testsupport.AssertEqual(t, "change", diffTexts(t, text, strings.Replace(text, "12", "1", 1), "cart"), `{"set":{"replicas":1},"previous":{"cart":{"replicas":12}}}`)
}

func TestDiffNamesTheWorkloadFieldsThatTheModelCannotRepresent(t *testing.T) {
	original := formatObject("apps/v1", "Deployment", "selector: {}, template: {spec: {resources: {limits: {cpu: 4}}, containers: [{name: cart, "+
		"resources: {requests: {cpu: 1}}, livenessProbe: {failureThreshold: 30}, startupProbe: {failureThreshold: 20}}]}}")
	for _, test := range []struct{ from, to, expected string }{
		{"cpu: 4", "cpu: 50m", "pod.resources.limits.cpu"},
		{"20", "4", "startupProbe.failureThreshold"},
		{"20", "25", ""},
		{"30", "40", ""},
	} {
		assertUnmodelledFields(t, original, strings.Replace(original, test.from, test.to, 1), test.expected)
	}
}

func TestDiffReportsANewlyMissingCPURequest(t *testing.T) {
	app := buildContainer("cart", "")
	for containers, expected := range map[string]spec.Value{
		app + ", {name: logs}": "true", "{name: cart}": "true", app + ", {name: logs, resources: {limits: {cpu: 1}}}": "",
		"{name: cart, resources: {requests: {cpu: '0'}}}": "true", app + ", {name: logs, resources: {requests: {cpu: 0}}}": "",
	} {
		change := testsupport.RequireValue(computeDiff(t, buildDeployment(app), buildDeployment(containers), ""))
		testsupport.AssertEqual(t, containers, change.GetEdit("cart", "").Set[spec.MissingRequestKey], expected)
	}
}

func assertUnmodelledFields(t *testing.T, oldText, newText, expected string) {
	t.Helper()
	change, err := computeDiff(t, oldText, newText, "cart")
	if err != nil || change == nil {
		t.Errorf("there is no change, and the error is %v, for %s", err, newText)
	} else if actual := change.GetEdit("cart", "").Set[spec.UnmodelledFieldsKey]; strings.Trim(string(actual), `"`) != expected {
		t.Errorf("the unmodelled fields are %q; expected %q for %s", actual, expected, newText)
	}
}

func TestNewObjectNeedsAnApprovalUnlessItIsListed(t *testing.T) {
	workload := buildDeployment(buildContainer("cart", "")) + "\n---\n"
	for added, expected := range map[string]string{
		formatObject("kafka.strimzi.io/v1beta2", "KafkaTopic", "replicas: 3"):                               "the new KafkaTopic cart",
		formatObject("networking.k8s.io/v1", "NetworkPolicy", "podSelector: {}"):                            "the new NetworkPolicy cart",
		formatObject("autoscaling.k8s.io/v1", "VerticalPodAutoscaler", "updatePolicy: {updateMode: 'Off'}"): "",
		formatObject("autoscaling.k8s.io/v1", "VerticalPodAutoscaler", "updatePolicy: {updateMode: Auto}"):  "the new VerticalPodAutoscaler cart",
		formatObject("v1", "ResourceQuota", "hard: {pods: 2}"):                                              "the new ResourceQuota cart",
		formatObject("example.com/v1", "Scaler", "scaleTargetRef: {name: cart}"):                            "the new Scaler cart",
		formatObject("monitoring.coreos.com/v1", "ServiceMonitor", "sampleLimit: 1"):                        "",
		formatObject("v1", "ServiceAccount", ""):                                                            "",
	} {
		assertUnmodelledFields(t, workload, workload+added, expected)
	}
}

func TestAnyEditOfAnotherObjectNeedsAnApproval(t *testing.T) {
	for _, test := range []struct{ apiVersion, kind, fields, expected string }{
		{"example.com/v1", "Database", "voters: 12", "voters"},
		{"example.com/v1", "Database", "heap: 12Gi", "heap"},
		{"example.com/v1", "Database", "instanceType: m12", "instanceType"},
		{"example.com/v1", "Database", "pools: [{zone: a, servers: 12}, {zone: b, servers: 3}]", "pools"},
		{"example.com/v1", "Machine", "image: node-12", "image"},
		{"v1", "ResourceQuota", "hard: {pods: 12}", "hard.pods"},
		{"v1", "Service", "ports: [{port: 80, targetPort: 12}]", "ports"},
		{"networking.istio.io/v1", "VirtualService", "http: [{timeout: 12ms}]", "http"},
		{"karpenter.sh/v1", "NodePool", "disruption: {budgets: [{nodes: 12%}]}", "disruption.budgets"},
		{"helm.toolkit.fluxcd.io/v2", "HelmRelease", "chart: {spec: {version: v12}}", "chart.spec.version"},
	} {
		for _, workload := range []string{"", buildDeployment(buildContainer("cart", "")) + "\n---\n"} {
			text := formatObject(test.apiVersion, test.kind, test.fields)
			edited, expected := formatObject(test.apiVersion, test.kind, strings.Replace(test.fields, "12", "1", 1)), strings.ToLower(test.kind)+".cart.spec."+test.expected
			assertUnmodelledFields(t, workload+text, workload+edited, expected)
			assertUnmodelledFields(t, workload+edited, workload+text, expected)
		}
	}
}

func TestShorterProbeOfASidecarNeedsAnApproval(t *testing.T) {
	formatDeployment := func(probe string) string {
		return buildDeployment(buildContainer("cart", "") + ", {name: proxy, " + probe + "}")
	}
	for probe, expected := range map[string]string{
		"startupProbe: {grpc: {port: 1}, failureThreshold: 1}":                    "pod.containers.proxy.startupProbe.failureThreshold",
		"startupProbe: {grpc: {port: 1}}":                                         "pod.containers.proxy.startupProbe.failureThreshold",
		"startupProbe: {grpc: {port: 1}, failureThreshold: 30, periodSeconds: 1}": "pod.containers.proxy.startupProbe.periodSeconds",
		"startupProbe: {grpc: {port: 1}, failureThreshold: 60}":                   "",
		"image: proxy": "",
		"startupProbe: {grpc: {port: 1}, failureThreshold: 600, periodSeconds: 1}": "",
		"livenessProbe: {grpc: {port: 1}}": "pod.containers.proxy.livenessProbe.grpc.port, " +
			"pod.containers.proxy.startupProbe.failureThreshold, pod.containers.proxy.startupProbe.grpc.port",
	} {
		assertUnmodelledFields(t, formatDeployment("startupProbe: {grpc: {port: 1}, failureThreshold: 30}"), formatDeployment(probe), expected)
	}
}

func TestFirstProbeOfARunningContainerNeedsAnApproval(t *testing.T) {
	for _, probe := range []string{"livenessProbe", "startupProbe", "readinessProbe"} {
		const containers = "{name: cart}, {name: proxy}"
		for name, prefix := range map[string]string{"cart": "", "proxy": "pod.containers.proxy."} {
			probed := strings.Replace(containers, name, name+", "+probe+": {grpc: {port: 1}}", 1)
			assertUnmodelledFields(t, buildDeployment(containers), buildDeployment(probed), prefix+probe+".grpc.port")
		}
	}
}

func TestRequestOfAnUntranslatedTargetNeedsAnApproval(t *testing.T) {
	const target = ", target: {type: Utilization, averageUtilization: 80}}}"
	const suffix = ", to which the autoscaler's target refers"
	const cpu, memory = "{type: Resource, resource: {name: cpu" + target, "{type: Resource, resource: {name: memory" + target
	for _, test := range []struct{ metrics, resources, expected string }{
		{memory, "requests: {memory: 100Mi}", "resources.requests.memory" + suffix},
		{memory, "limits: {memory: 100Mi}", "resources.requests.memory" + suffix},
		{memory, "requests: {memory: 50Mi, cpu: 100m}, limits: {memory: 100Mi}", ""},
		{cpu + ", " + memory, "requests: {memory: 100Mi, cpu: 100m}", "resources.requests.memory" + suffix},
		{"{type: ContainerResource, containerResource: {name: cpu, container: cart" + target, "requests: {cpu: 100m}", "resources.requests.cpu" + suffix},
		{"{type: External}", "requests: {memory: 100Mi, cpu: 100m}", ""},
	} {
		text := buildDeployment("{name: cart, resources: {"+test.resources+"}}") + "\n---\n" +
			formatObject("autoscaling/v2", "HorizontalPodAutoscaler", "scaleTargetRef: {name: cart}, maxReplicas: 9, metrics: ["+test.metrics+"]")
		assertUnmodelledFields(t, text, strings.ReplaceAll(text, "100", "400"), test.expected)
	}
}

func TestDiffReportsASlowerReadinessProbe(t *testing.T) {
	for fields, expected := range map[string][2]spec.Value{
		"initialDelaySeconds: 1200": {"1205", ""}, "initialDelaySeconds: 1": {}, "periodSeconds: 60, successThreshold: 3": {"150", "145"},
	} {
		for _, containers := range []string{"{name: cart, readinessProbe: {FIELDS}}", "{name: cart}, {name: proxy, readinessProbe: {FIELDS}}"} {
			text := buildDeployment(containers)
			change := testsupport.RequireValue(computeDiff(t, strings.Replace(text, "FIELDS", "initialDelaySeconds: 5", 1), strings.Replace(text, "FIELDS", fields, 1), ""))
			set := change.GetEdit("cart", "").Set
			testsupport.AssertEqual(t, fields, [2]spec.Value{set["pod.readiness_delay"], set["pod.added_readiness_delay"]}, expected)
		}
	}
}

func TestUpdateThatMayStopAllPodsDoesNotOverlap(t *testing.T) {
	for _, test := range []struct {
		replicas, limit string
		expected        [2]spec.Value
	}{
		{"replicas: 1, ", "1", [2]spec.Value{"false", ""}}, {"replicas: 2, ", "1", [2]spec.Value{}}, {"replicas: 2, ", "2", [2]spec.Value{"false", "false"}},
		{"", "1", [2]spec.Value{}}, {"", "100%", [2]spec.Value{"false", "false"}}, {"replicas: 1, ", "50%", [2]spec.Value{}},
	} {
		text := formatObject("apps/v1", "Deployment", test.replicas+"strategy: {rollingUpdate: {maxUnavailable: 0}}")
		set := testsupport.RequireValue(computeDiff(t, text, strings.Replace(text, "0", test.limit, 1), "")).GetEdit("cart", "").Set
		testsupport.AssertEqual(t, test.replicas+test.limit, [2]spec.Value{set["restart_overlaps"], set["restart_waits_for_ready"]}, test.expected)
	}
}

func TestFirstCPUTargetNeedsThePodsRequest(t *testing.T) {
	autoscaler := formatObject("autoscaling/v1", "HorizontalPodAutoscaler", "scaleTargetRef: {name: cart}, maxReplicas: 9, targetCPUUtilizationPercentage: 60")
	assertUnmodelledFields(t, "", autoscaler, "the first CPU target, because the file lacks the pods' requests")
	workload := buildDeployment("{name: cart, resources: {requests: {cpu: 100m}}}") + "\n---\n"
	set := testsupport.RequireValue(computeDiff(t, workload, workload+autoscaler, "")).GetEdit("cart", "").Set
	testsupport.AssertEqual(t, "target, its capacity and unmodelled fields", [3]spec.Value{set[targetCPUKey], set[spec.AssumedCoresKey], set[spec.UnmodelledFieldsKey]}, [3]spec.Value{"0.6", "0.1"})
}

func TestMigrationToAScaledObjectKeepsTheAutoscaler(t *testing.T) {
	scaledObject := "---\n" + formatObject("keda.sh/v1alpha1", "ScaledObject", "scaleTargetRef: {name: cart}")
	set := testsupport.RequireValue(computeDiff(t, testDeployment+testAutoscaler, testDeployment+scaledObject, "")).GetEdit("cart", "").Set
	testsupport.AssertEqual(t, "keys", [3]spec.Value{set[autoscalerEnabledKey], set["replicas"], set[spec.UnmodelledFieldsKey]},
		[3]spec.Value{"", "", "the new ScaledObject cart"})
}

func TestStatingANamespaceNeedsOnlyAnApproval(t *testing.T) {
	stated := testDeployment + testAutoscaler + strings.Replace(testConfigMap, "name: flags", "name: flags, namespace: shop", 1)
	omitted := strings.ReplaceAll(stated, ", namespace: shop", "")
	for _, versions := range [][2]string{{stated, omitted}, {omitted, stated}} {
		assertUnmodelledFields(t, versions[0], versions[1], "configmap.flags.metadata.omits_namespace, hpa.metadata.omits_namespace, metadata.omits_namespace")
	}
	assertDiffsContain(t, []diffCase{
		{omitted, strings.Replace(stated, "cart:1.9", "cart:2", 1), `"set":{"image":"cart:2",`},
		{stated, strings.ReplaceAll(stated, "shop", "blog"), "it is new"},
	})
}

func TestFileModeOfAVolumeIsOctal(t *testing.T) {
	assertDiffsContain(t, []diffCase{
		{testDeployment, strings.Replace(testDeployment, "0644", "0440", 1), `"set":{"pod.volumes.data.configMap.defaultMode":288}`},
		{testDeployment, strings.Replace(testDeployment, "0644", "420, items: [{key: a, mode: 0400}]", 1), `"set":{"pod.volumes.data.configMap.items":[{"key":"a","mode":256}]}`},
	})
}

func TestInitialReplicasDoNotDecideAnUpdateStrategy(t *testing.T) {
	formatDeployment := func(strategy string) string {
		return formatObject("apps/v1", "Deployment", "replicas: 2, strategy: {"+strategy+"}")
	}
	autoscaler := "\n---\n" + formatObject("autoscaling/v1", "HorizontalPodAutoscaler", "scaleTargetRef: {name: cart}, minReplicas: 3, maxReplicas: 9")
	two, three := formatDeployment("rollingUpdate: {maxUnavailable: 2}"), formatDeployment("rollingUpdate: {maxUnavailable: 3}")
	assertDiffsContain(t, []diffCase{
		{two, formatDeployment("type: Recreate"), `"restart_overlaps":false,"restart_waits_for_ready":false`},
		{formatDeployment("") + autoscaler, two + autoscaler, `"spec.strategy.rollingUpdate.maxUnavailable":2}`},
	})
	assertUnmodelledFields(t, two+autoscaler, three+autoscaler, strategyName)
}

func TestDiffReportsASlowerStartupProbe(t *testing.T) {
	text := buildDeployment("{name: cart, startupProbe: {initialDelaySeconds: 5, periodSeconds: 2}}")
	assertDiffsContain(t, []diffCase{
		{text, strings.Replace(text, "Seconds: 5", "Seconds: 1200", 1), `"pod.readiness_delay":1201`},
		{text, strings.Replace(text, "Seconds: 2", "Seconds: 1200", 1), `"pod.added_readiness_delay":599`},
	})
}

func TestAutoscalerOfOnlyMemoryIsNotEnabled(t *testing.T) {
	memory := strings.Replace(testAutoscaler, "name: cpu", "name: memory", 1)
	assertDiffsContain(t, []diffCase{
		{testDeployment, testDeployment + memory, `"set":{"autoscaler.enabled":false`},
		{testDeployment + memory, testDeployment + testAutoscaler, `"set":{"autoscaler.enabled":true`},
	})
}

func TestDiffNamesEditsOfPlacementAndOfInjectedSidecars(t *testing.T) {
	const zone, spread = "nodeSelector: {topology.kubernetes.io/zone: a}, ", "topologySpreadConstraints: [{maxSkew: 1}], "
	const affinity = "affinity: {nodeAffinity: {requiredDuringSchedulingIgnoredDuringExecution: {nodeSelectorTerms: [{}]}}}, "
	formatDeployment := func(annotations, fields string) string {
		return formatObject("apps/v1", "Deployment", "selector: {}, template: {metadata: {annotations: {"+annotations+"}}, spec: {"+fields+"containers: [{name: cart}]}}")
	}
	for _, test := range []struct{ from, to, expected string }{
		{"", zone, "pod.nodeSelector.topology.kubernetes.io/zone"},
		{"", affinity, "pod.affinity.nodeAffinity.requiredDuringSchedulingIgnoredDuringExecution.nodeSelectorTerms"},
		{spread, "", "pod.topologySpreadConstraints"},
		{zone, "", "pod.nodeSelector.topology.kubernetes.io/zone"},
		{"tolerations: [{key: a}, {key: b}], ", "tolerations: [{key: b}], ", "pod.tolerations"},
		{"tolerations: [{key: a}], ", "tolerations: [{key: b}, {key: a}], ", "pod.tolerations"},
		{"nodeSelector: {kubernetes.io/os: linux}, ", "nodeSelector: {kubernetes.io/os: windows}, ", "pod.nodeSelector.kubernetes.io/os"},
		{"topologySpreadConstraints: [], ", spread, "pod.topologySpreadConstraints"},
		{"", "tolerations: [], securityContext: {}, ", ""},
	} {
		assertUnmodelledFields(t, formatDeployment("", test.from), formatDeployment("", test.to), test.expected)
	}
	const limit = "sidecar.istio.io/proxyCPULimit"
	for annotation, expected := range map[string]string{limit + ": 10m": "pod.metadata.annotations." + limit, "a: b": "pod.metadata.annotations." + limit, limit + ": '2'": "pod.metadata.annotations." + limit} {
		assertUnmodelledFields(t, formatDeployment(limit+": '1'", ""), formatDeployment(annotation, ""), expected)
	}
}

func TestRemovalOfTheLastReadinessGateIsNamed(t *testing.T) {
	const readiness, startup = "readinessProbe: {tcpSocket: {port: 80}}, ", "startupProbe: {tcpSocket: {port: 80}}, "
	formatDeployment := func(probes, sidecar string) string {
		return formatObject("apps/v1", "Deployment", "selector: {}, template: {spec: {containers: [{"+probes+"name: cart}, "+sidecar+"]}}")
	}
	assertUnmodelledFields(t, formatDeployment(readiness, ""), formatDeployment("", ""), "the missing readinessProbe")
	assertUnmodelledFields(t, formatDeployment(readiness+startup, ""), formatDeployment(startup, ""), "")
	assertUnmodelledFields(t, formatDeployment("", "{"+readiness+"name: proxy}"), formatDeployment("", "{name: proxy}"), "")
}

func TestDiffHasTheAnnotationsThatControllersActOn(t *testing.T) {
	annotate := func(text, annotation string) string {
		return strings.Replace(text, "name: cart}", "name: cart, annotations: {"+annotation+"}}", 1)
	}
	const paused = "autoscaling.keda.sh/paused-replicas"
	scaler, ingress := formatObject("keda.sh/v1alpha1", "ScaledObject", "maxReplicaCount: 9"), formatObject("networking.k8s.io/v1", "Ingress", "")
	assertUnmodelledFields(t, scaler, annotate(scaler, paused+": '0'"), "scaledobject.cart.metadata.annotations."+paused)
	assertUnmodelledFields(t, ingress, annotate(ingress, "nginx.ingress.kubernetes.io/limit-rps: '1'"), "ingress.cart.metadata.annotations.nginx.ingress.kubernetes.io/limit-rps")
	assertUnmodelledFields(t, ingress, annotate(ingress, "traefik.io/router.tls: 'true', traefik.io/router.tls.options: a"),
		"ingress.cart.metadata.annotations.traefik.io/router:tls, ingress.cart.metadata.annotations.traefik.io/router:tls:options")
	for _, text := range []string{ingress, formatObject("apps/v1", "Deployment", "")} {
		change, err := computeDiff(t, text, annotate(text, "note: a, argocd.argoproj.io/sync-wave: '1', kubernetes.io/change-cause: b"), "cart")
		if change != nil || err != nil {
			t.Errorf("descriptive annotations give the change %v and the error %v; expected neither", change, err)
		}
	}
}

func TestRemovalOfAServiceIsNamed(t *testing.T) {
	deployment := formatObject("apps/v1", "Deployment", "replicas: 2")
	exposed := deployment + "\n---\n" + formatObject("v1", "Service", "type: ClusterIP")
	assertUnmodelledFields(t, exposed, deployment, "the removed Service cart")
	assertUnmodelledFields(t, deployment, exposed, "")
	assertUnmodelledFields(t, exposed, strings.Replace(exposed, "ClusterIP", "NodePort", 1), "service.cart.spec.type")
}

func TestDiffNamesWhatFitsFewerPodsOnANode(t *testing.T) {
	formatWorkload := func(kind, podFields, containerFields string) string {
		return formatObject("apps/v1", kind, "selector: {}, template: {spec: {"+podFields+"containers: [{name: cart, "+containerFields+"}]}}")
	}
	for _, test := range []struct{ kind, podFields, containerFields, expected string }{
		{"Deployment", "", "ports: [{containerPort: 80, hostPort: 80}]", "ports"},
		{"Deployment", "", "ports: [{name: http, containerPort: 80, hostPort: 80}]", "ports.http.containerPort, ports.http.hostPort, ports.http.name"},
		{"Deployment", "initContainers: [{name: init, ports: [{containerPort: 80, hostPort: 80}]}], ", "", "pod.initContainers.init.name, pod.initContainers.init.ports"},
		{"Deployment", "hostNetwork: true, ", "", "pod.hostNetwork"},
		{"DaemonSet", "hostNetwork: true, ", "ports: [{containerPort: 80, hostPort: 80}]", "pod.hostNetwork, ports"},
		{"Deployment", "schedulingGates: [{name: a}], ", "", "pod.schedulingGates.a.name"},
		{"Deployment", "", "resources: {limits: {nvidia.com/gpu: 1}}", "resources.limits.nvidia.com/gpu"},
	} {
		assertUnmodelledFields(t, formatWorkload(test.kind, "", ""), formatWorkload(test.kind, test.podFields, test.containerFields), test.expected)
	}
}
